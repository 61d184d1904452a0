#include "trees/tasks/initial_conditions.h"

#include <fmt/format.h>

#include <numbers>

#include "dataflow/formats/hdf5.h"
#include "dataflow/formats/snapshot_output.h"
#include "dataflow/tables/units.h"
#include "trees/files/input.h"
#include "trees/mesh/lpt.h"

namespace epocharray::trees {
namespace {

using std::numbers::pi;

constexpr char kLengthUnit[] = "Mpc/h", kVelocityUnit[] = "km/s", kMassUnit[] = "10**10 solMass/h";
constexpr double kHubbleConstant = 100;
constexpr int kDarkMatter = 1;
constexpr std::uint64_t kMostSide = 1 << 14;
constexpr double kMostRedshift = 1e4;
/// A table's k may be rounded by this much, and still reach the lattice's.
constexpr double kRoundingOfK = 1e-5;
constexpr std::size_t kRowsPerWrite = 1 << 13;

/// A row of the output. A snapshot has no `mass`, since its header tells that.
struct [[gnu::packed]] Particle {
  std::uint64_t id;
  double position[3];
  float velocity[3];
  double mass;
};

void check_options(const LptTask& task) {
  if (task.side < 2 || task.side > kMostSide)
    throw UsageError(fmt::format("--side must be from 2 to {}, not {}", kMostSide, task.side));
  if (!(task.box > 0 && std::isnormal(task.box * task.box * task.box)))
    throw UsageError(fmt::format("--box must be a length above 0, not {}", task.box));
  if (!(task.redshift >= 0 && task.redshift <= kMostRedshift)) {
    throw UsageError(
        fmt::format("--redshift must be from 0 to {}, not {}", kMostRedshift, task.redshift));
  }
  if (task.order != 1 && task.order != 2)
    throw UsageError(fmt::format("--order must be 1 or 2, not {}", task.order));
}

/// With GADGET's units, and its velocities, which are the peculiar ones over the root of a.
Cosmology cosmology_of(const LptTask& task) {
  const GivenCosmology& given = task.cosmology;
  if (!given.omega_matter || !given.hubble_parameter)
    throw UsageError("--cosmology needs both Om and h, as in Om=0.31,h=0.68");
  std::optional<Cosmology> cosmology = Cosmology{.scale_factor = 1 / (1 + task.redshift),
                                                 .hubble_parameter = *given.hubble_parameter,
                                                 .velocity_exponent = 0.5,
                                                 .hubble_constant = kHubbleConstant,
                                                 .peculiar_unit = kVelocityUnit};
  complete_cosmology(given, cosmology);
  if (cosmology->omega_lambda < 0)
    throw UsageError("the universe is flat, so in --cosmology, Om and Or may add up to at most 1");
  if (cosmology->dark_energy_w0 + cosmology->dark_energy_wa >= 0) {
    throw UsageError(
        "in --cosmology, w0 + wa must be below 0, or matter never dominates the early universe");
  }
  return *cosmology;
}

TableHeader header_of(const LptTask& task, const std::string& power_origin) {
  const auto in_cgs = [](const char* unit) { return parse_unit(unit).value().in_cgs; };
  const double constant = kGravitationalConstant.in_cgs * in_cgs(kMassUnit) / in_cgs(kLengthUnit) /
                          std::pow(in_cgs(kVelocityUnit), 2);
  const Cosmology cosmology = cosmology_of(task);
  const double critical_density = 3 * kHubbleConstant * kHubbleConstant / (8 * pi * constant);
  const double mass = cosmology.omega_matter * critical_density * std::pow(task.box / task.side, 3);
  TableHeader header{
      .is_snapshot = true,
      .box = Position{task.box, task.box, task.box},
      .gravitational_constant = constant,
      .units_of_constant = std::array<std::string, 3>{kLengthUnit, kVelocityUnit, kMassUnit},
      .cosmology = cosmology,
      .kinds = {
          {.type = kDarkMatter, .rows = task.side * task.side * task.side, .common_mass = mass}}};
  header.settings = {{"lpt_power", power_origin},
                     {"lpt_redshift", task.redshift},
                     {"lpt_order", 1.0 * task.order},
                     {"lpt_seed", fmt::to_string(task.seed)},
                     {"lpt_fixed", fmt::to_string(task.fixed)},
                     {"lpt_paired", fmt::to_string(task.paired)}};
  return header;
}

void check_covers_lattice(const mesh::PowerTable& power, const std::string& origin,
                          const LptTask& task) {
  const std::uint64_t most_waves = (task.side - 1) / 2;
  const double least = 2 * pi / task.box, most = least * std::sqrt(3.0) * most_waves;
  if (power.least_k() <= least * (1 + kRoundingOfK) && power.most_k() >= most * (1 - kRoundingOfK))
    return;
  throw UsageError(
      fmt::format("{}: its k reach from {:.4g} to {:.4g} h/Mpc, but this --box and --side need "
                  "{:.4g} to {:.4g}",
                  origin, power.least_k(), power.most_k(), least, most));
}

OutputTable create_output(Job& job, const Destination& output, const TableHeader& header,
                          bool is_snapshot) {
  const std::uint64_t rows = header.kinds[0].rows;
  if (!is_snapshot) {
    return {job,
            output,
            rows,
            {{"id", "<u8"},
             {"position", "<f8", {3}, kLengthUnit},
             {"velocity", "<f4", {3}, header.has_root_of_a() ? "" : kVelocityUnit},
             {"mass", "<f8", {}, kMassUnit}},
            header};
  }
  const Columns columns{
      {"ParticleIDs", "<u8"}, {"Coordinates", "<f8", {3}}, {"Velocities", "<f4", {3}}};
  return {job, output, rows, columns, header, std::nullopt, [&](const std::string& path) {
            return create_snapshot(
                path, {header, {columns}, nullptr, kLengthUnit, kVelocityUnit, kMassUnit});
          }};
}

/// Turns a tile of displacements into the first `bytes` of each of its particles.
void write_particles(const fft::Tile& tile, std::uint64_t side, const TableHeader& header,
                     std::size_t bytes, const OutputTable::Sink& sink) {
  const Cosmology& cosmology = header.cosmology.value();
  const Space space(header.box.value());
  const double a = cosmology.scale_factor, spacing = space.length(0) / side;
  const double speed = std::sqrt(a) * kHubbleConstant * cosmology.contents().hubble_ratio(a);
  std::vector<std::byte> rows;
  const auto add_line = [&](std::uint64_t x, std::uint64_t y) {
    for (std::uint64_t z = 0; z < side; ++z) {
      Position position{x * spacing, y * spacing, z * spacing};
      for (int axis = 0; axis < 3; ++axis) position[axis] += tile.real_line(axis, x, y)[z];
      position = space.wrap(position);
      Particle particle{.id = (x * side + y) * side + z + 1, .mass = header.kinds[0].common_mass};
      for (int axis = 0; axis < 3; ++axis) {
        particle.position[axis] = position[axis];
        particle.velocity[axis] = static_cast<float>(speed * tile.real_line(axis + 3, x, y)[z]);
      }
      std::ranges::copy(std::as_bytes(std::span(&particle, 1)).first(bytes),
                        std::back_inserter(rows));
    }
  };
  fft::for_each_run(tile, side, kRowsPerWrite / side, [&](const fft::Region& run) {
    rows.clear();
    for (std::uint64_t x = run.first[0]; x < run.end(0); ++x) {
      for (std::uint64_t y = run.first[1]; y < run.end(1); ++y) add_line(x, y);
    }
    sink((run.first[0] * side + run.first[1]) * side, rows);
  });
}

}  // namespace

LptOutcome run_lpt(Job& job, const LptTask& task) {
  check_options(task);
  const auto table = task.power.empty() ? nullptr : open_table(job, task.power);
  const std::string origin = table ? table->origin : "the given spectrum";
  const TableHeader header = header_of(task, origin);
  const Cosmology& cosmology = header.cosmology.value();
  const bool is_snapshot =
      !task.output.is_array && format_of(task.output.name).create == create_hdf5;
  if (table) check_keeps_input(task.output, *table);
  const mesh::PowerTable power(table ? mesh::read_power_rows(job, *table) : task.power_rows,
                               origin);
  check_covers_lattice(power, origin, task);
  mesh::Growth growth = mesh::growth_at(cosmology.contents(), cosmology.scale_factor);
  if (task.order == 1) growth.second = growth.second_rate = 0;
  const LptOutcome outcome{header.kinds[0].rows, header.kinds[0].common_mass, power.sigma_8(),
                           growth.first, growth.first_rate / growth.first};
  begin_task(
      job,
      fmt::format("initial conditions into '{}' (side {}, box {}, order {}, seed {}{}{}, h {})",
                  task.output.name, task.side, task.box, task.order, task.seed,
                  task.fixed ? ", fixed" : "", task.paired ? ", paired" : "",
                  cosmology.hubble_parameter),
      {fmt::format("{}: k from {:.4g} to {:.4g} h/Mpc, and sigma_8 = {:.4f}", origin,
                   power.least_k(), power.most_k(), outcome.sigma_8),
       fmt::format("with Omega_m = {}{}, the growth factor at z = {} is {:.6g} of today's",
                   cosmology.omega_matter, describe_beyond_lcdm(cosmology.contents()),
                   task.redshift, growth.first)},
      task.explain);
  const std::size_t bytes = is_snapshot ? offsetof(Particle, mass) : sizeof(Particle);
  check_writable(job, task.output);
  check_room(job, task.output, 1.0 * outcome.points * bytes, "--side");

  const fft::Grid grid(
      job, "_lpt",
      {.lengths = {task.side, task.side, task.side}, .fields = mesh::Displacements::kFields});
  const mesh::Displacements displacements(
      grid, {power, task.box, task.seed, task.fixed, task.paired}, growth);
  create_output(job, task.output, header, is_snapshot)
      .write(grid.schedule(fft::Domain::space),
             [&](Phase&, std::uint64_t item, const OutputTable::Sink& sink) {
               write_particles(displacements.get(item), task.side, header, bytes, sink);
             });
  displacements.drop();
  return outcome;
}

}  // namespace epocharray::trees
