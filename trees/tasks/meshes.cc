#include "trees/tasks/meshes.h"

#include <fmt/format.h>

#include <bit>

#include "dataflow/tables/units.h"
#include "trees/fft/grid_output.h"
#include "trees/mesh/spectrum.h"
#include "trees/tasks/given_cosmology.h"
#include "trees/tasks/peculiar_velocities.h"

namespace epocharray::trees {
namespace {

using Dynamics = PointDecoder::Dynamics;
using Settings = decltype(TableHeader::settings);

constexpr std::uint64_t kMostCells = 1 << 14, kMostCellsOfMap = 1 << 16;
/// Weights whose sum is less than this of their magnitudes' have cancelled, but for rounding.
constexpr double kLeastNetWeight = 1e-12;

void check_cells(std::uint64_t cells, std::uint64_t least, std::uint64_t most) {
  if (cells < least || cells > most)
    throw UsageError(fmt::format("--cells must be from {} to {}, not {}", least, most, cells));
}

mesh::Scheme scheme_named(const std::string& name) {
  if (name == "ngp") return mesh::Scheme::ngp;
  if (name == "cic") return mesh::Scheme::cic;
  if (name == "tsc") return mesh::Scheme::tsc;
  throw UsageError(fmt::format("--scheme must be ngp, cic or tsc, not '{}'", name));
}

std::optional<int> axis_named(const std::string& name, const char* option) {
  if (name.empty()) return std::nullopt;
  if (name == "x" || name == "y" || name == "z") return name[0] - 'x';
  throw UsageError(fmt::format("{} must be x, y or z, not '{}'", option, name));
}

OpenedInputs open_in_box(Job& job, const PointInput& points, const PointInput& references,
                         InputOptions options, Dynamics dynamics) {
  if (!points.columns.weight.empty() && !points.columns.mass.empty())
    throw UsageError("a weight replaces the mass, so give either --weight or --mass");
  options.weighs_by_mass = true;
  OpenedInputs inputs = open_inputs(job, points, references, without_lengths(options), dynamics);
  if (!inputs.space.periodic()) {
    throw UsageError(inputs.points().table().origin +
                     (inputs.points().is_on_sky()
                          ? ": it has directions on the sky, but a mesh needs positions in a box"
                          : ": a mesh fills a periodic box. Give its length with --box"));
  }
  for (const PointDecoder& set : inputs.sets) {
    if (!set.doubts().mass) continue;
    throw UsageError(fmt::format(
        "{0}: it is unclear which column has the masses. Name it with --{1}weight, or give "
        "--{1}weight 1 to count the points",
        set.table().origin, &set == &inputs.points() ? "" : "reference-"));
  }
  return inputs;
}

/// What an output records of its input's space and time, with the command's own `settings`.
TableHeader header_of(const OpenedInputs& inputs, Settings settings) {
  const PointDecoder& points = inputs.points();
  TableHeader header{.box = inputs.space.lengths(), .cosmology = points.table().header.cosmology};
  if (header.cosmology) header.cosmology = PeculiarVelocities(points).cosmology();
  if (!points.units().length.empty()) header.units_of_constant = {points.units().length, "", ""};
  const auto weight_of = [&](std::size_t set) {
    const std::string& weight = inputs.origins[set].columns.weight;
    return weight.empty() ? "the mass" : weight;
  };
  settings["weight"] = weight_of(0);
  if (inputs.sets.size() > 1) settings["reference_weight"] = weight_of(1);
  header.settings = std::move(settings);
  return header;
}

std::string unit_of_weights(const OpenedInputs& inputs) {
  const PointDecoder& points = inputs.points();
  const std::string& weight = inputs.origins[0].columns.weight;
  if (weight.empty()) return points.units().mass;
  const std::optional<std::size_t> column = find_column(points.table().columns, weight);
  return column ? points.unit_of(*column) : "";
}

/// How far a point seems to move along the line of sight, for each unit of its velocity as read.
double shift_per_velocity(const PointDecoder& set) {
  const std::string& origin = set.table().origin;
  if (set.columns_of(PointDecoder::Role::velocity).empty())
    throw UsageError(origin + ": --redshift-space needs velocities. Name them with --velocity");
  const PeculiarVelocities peculiar(set);
  const std::optional<Cosmology>& cosmology = peculiar.cosmology();
  if (!cosmology || !(cosmology->omega_matter > 0 && cosmology->hubble_constant > 0)) {
    throw UsageError(origin +
                     ": --redshift-space needs a header with the redshift, Omega_m and the units, "
                     "as a snapshot or a catalogue of its haloes has");
  }
  const double a = cosmology->scale_factor;
  if (!is_flat(*cosmology))
    throw UsageError(origin + ": --redshift-space needs a flat universe, which its header lacks");
  return peculiar.factor() /
         (a * cosmology->hubble_constant * cosmology->contents().hubble_ratio(a));
}

/// If one of the inputs is refused, nothing is left of the others.
std::vector<mesh::Deposit> deposit_all(const fft::Grid& grid, const OpenedInputs& inputs,
                                       std::span<const mesh::Assignment> assignments) {
  std::vector<mesh::Deposit> deposits;
  const auto drop = [&] { std::ranges::for_each(deposits, &mesh::Deposit::drop); };
  for (std::size_t set = 0; set < inputs.sets.size(); ++set) {
    try {
      deposits.emplace_back(grid, set == 0 ? "_power.points" : "_power.references",
                            inputs.sets[set], assignments[set]);
    } catch (const UnusableRow&) {
      drop();
      throw;
    }
    const mesh::WeightSums& sums = deposits.back().sums();
    if (std::abs(sums.plain) > kLeastNetWeight * sums.absolute && std::isnormal(sums.squared))
      continue;
    drop();
    throw UsageError(fmt::format(
        "{}: {}, so it has no density contrast", inputs.sets[set].table().origin,
        deposits.back().points() == 0 ? "it has no points" : "its weights add up to 0"));
  }
  return deposits;
}

void write_bins(Job& job, const Destination& output, const PowerOutcome& outcome,
                const TableHeader& header) {
  const mesh::SpectrumBins& bins = outcome.bins;
  const std::string volume = product_of_units({{outcome.unit, 3}});
  Columns columns{{"k", "<f8", {}, product_of_units({{outcome.unit, -1}})},
                  {"power", "<f8", {}, volume},
                  {"modes", "<i8"},
                  {"shot_noise", "<f8", {}, volume}};
  const bool has_multipoles = !bins.quadrupole.empty();
  if (has_multipoles) {
    for (const char* name : {"quadrupole", "hexadecapole"})
      columns.push_back({name, "<f8", {}, volume});
  }
  const auto produce = [&](Phase&, std::uint64_t, const OutputTable::Sink& sink) {
    std::vector<double> rows;
    for (std::size_t i = 0; i < bins.k.size(); ++i) {
      rows.insert(rows.end(), {bins.k[i], bins.power[i], std::bit_cast<double>(bins.modes[i]),
                               bins.shot_noise});
      if (has_multipoles) rows.insert(rows.end(), {bins.quadrupole[i], bins.hexadecapole[i]});
    }
    sink(0, std::as_writable_bytes(std::span(rows)));
  };
  OutputTable(job, output, bins.k.size(), columns, header).write(Schedule::even(1, 1, 1), produce);
}

}  // namespace

MeshOutcome run_mesh(Job& job, const MeshTask& task) {
  mesh::Assignment assignment{.scheme = scheme_named(task.scheme)};
  std::optional<int> projected = axis_named(task.project, "--project");
  const OpenedInputs inputs = open_in_box(job, task.points, {}, task.input, Dynamics::masses);
  const PointDecoder& input = inputs.points();
  if (input.is_in_plane() && projected.value_or(2) != 2)
    throw UsageError(input.table().origin + ": its points lie in a plane, so leave out --project");
  if (input.is_in_plane()) projected = 2;
  const std::uint64_t n = task.cells;
  check_cells(n, 1, projected ? kMostCellsOfMap : kMostCells);
  if (projected) assignment.axes = {*projected == 0 ? 1 : 0, *projected, *projected == 2 ? 1 : 2};
  const std::vector<std::uint64_t> shape(projected ? 2 : 3, n);
  const Column column{"mass", "<f8", {shape.begin() + 1, shape.end()}, unit_of_weights(inputs)};
  fft::check_holds_grid(task.output, column);
  check_keeps_input(task.output, input.table());
  Settings settings{{"cells", 1.0 * n}, {"scheme", task.scheme}};
  if (projected) settings["project"] = std::string(1, "xyz"[*projected]);
  begin_task(job,
             fmt::format("a mesh of '{}' into '{}' ({} cells, {}, along '{}')", task.points.name,
                         task.output.name, n, task.scheme, task.project),
             inputs.explanation, task.input.explain);
  check_writable(job, task.output);
  check_room(job, task.output, 1.0 * n * column.bytes(), "--cells");

  const fft::Grid grid(job, "_mesh", {{n, projected ? 1 : n, n}});
  const mesh::Deposit deposit(grid, "_mesh.points", input, assignment);
  fft::write_grid(grid, task.output, column, header_of(inputs, settings), [&](std::uint64_t item) {
    const fft::Tile tile = grid.tile(fft::Domain::space, item);
    deposit.fill(item, tile, 0);
    return tile;
  });
  deposit.drop();
  return {deposit.points(), *inputs.skipped_rows, shape, deposit.sums().plain};
}

PowerOutcome run_power(Job& job, const PowerTask& task) {
  const mesh::Assignment plain{scheme_named(task.scheme), task.interlace};
  const std::optional<int> line_of_sight = axis_named(task.redshift_space, "--redshift-space");
  const std::uint64_t n = task.cells;
  check_cells(n, 2, kMostCells);
  if (!line_of_sight && !task.points.columns.velocity.empty())
    throw UsageError("--velocity is only for --redshift-space");
  const OpenedInputs inputs = open_in_box(job, task.points, task.references, task.input,
                                          line_of_sight ? Dynamics::if_clear : Dynamics::masses);
  if (inputs.points().is_in_plane())
    throw UsageError(inputs.points().table().origin + ": a spectrum needs three coordinates");
  std::vector<std::string> explanation = inputs.explanation;
  std::vector<mesh::Assignment> assignments;
  for (const PointDecoder& set : inputs.sets) {
    check_keeps_input(task.output, set.table());
    assignments.push_back(plain);
    if (!line_of_sight) continue;
    const double shift = assignments.back().shift_per_velocity[*line_of_sight] =
        shift_per_velocity(set);
    explanation.push_back(fmt::format("{}: each point moves along {} by {:.6g} times its velocity",
                                      set.table().origin, task.redshift_space, shift));
  }
  Settings settings{{"cells", 1.0 * n},
                    {"scheme", task.scheme},
                    {"interlace", task.interlace ? "true" : "false"}};
  if (line_of_sight) settings["redshift_space"] = task.redshift_space;
  begin_task(job,
             fmt::format("the spectrum of '{}' and '{}' into '{}' ({} cells, {}{})",
                         task.points.name, task.references.name, task.output.name, n, task.scheme,
                         task.interlace ? ", interlaced" : ""),
             explanation, task.input.explain);
  if (!task.output.name.empty()) check_writable(job, task.output);

  const int fields = static_cast<int>(inputs.sets.size()) * (task.interlace ? 2 : 1);
  const fft::Grid grid(job, "_power", {.lengths = {n, n, n}, .fields = fields});
  const std::vector<mesh::Deposit> deposits = deposit_all(grid, inputs, assignments);
  PowerOutcome outcome{mesh::measure_spectrum(grid, deposits, plain, inputs.space, line_of_sight),
                       deposits.front().points(),
                       deposits.back().points(),
                       *inputs.skipped_rows,
                       inputs.space.lengths(),
                       inputs.points().units().length};
  if (!task.output.name.empty()) write_bins(job, task.output, outcome, header_of(inputs, settings));
  return outcome;
}

}  // namespace epocharray::trees
