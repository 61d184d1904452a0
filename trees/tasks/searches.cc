#include "trees/tasks/searches.h"

#include <fmt/format.h>

#include <cmath>

#include "trees/files/carried.h"
#include "trees/files/joined_rows.h"
#include "trees/files/row_lookup.h"
#include "trees/fof/fof.h"
#include "trees/resident/searches.h"
#include "trees/tasks/group_catalogue.h"
#include "trees/tasks/in_process.h"
#include "trees/tasks/input_trees.h"

namespace epocharray::trees {
namespace {

void write_catalogue(fof::Groups& groups, const GroupCatalogue& catalogue,
                     const OutputTable& output) {
  const auto produce = [&](Phase& phase, std::uint64_t item, const OutputTable::Sink& sink) {
    groups.list(phase, item, [&](std::uint64_t first, std::span<fof::Group> some) {
      catalogue.put_in_users_terms(some);
      sink(first, std::as_writable_bytes(some));
    });
  };
  groups.finish(output.write(groups.schedule(), produce));
}

void write_bins(Job& job, const PairsTask& task, const PairTotals& totals,
                const std::string& unit) {
  const bool weighted = !totals.weights.empty();
  Columns columns{{"lower", "<f8", {}, unit}, {"upper", "<f8", {}, unit}};
  if (weighted) columns.push_back({"counts", "<f8"});
  columns.push_back({weighted ? "unweighted" : "counts", "<i8"});
  std::vector<std::int64_t> words;
  for (std::size_t bin = 0; bin < totals.pairs.size(); ++bin) {
    words.push_back(std::bit_cast<std::int64_t>(task.edges[bin]));
    words.push_back(std::bit_cast<std::int64_t>(task.edges[bin + 1]));
    if (weighted) words.push_back(std::bit_cast<std::int64_t>(totals.weights[bin]));
    words.push_back(totals.pairs[bin]);
  }
  OutputTable(job, task.output, totals.pairs.size(), columns)
      .write(Schedule::even(1, 1, 1), [&](Phase&, std::uint64_t, const OutputTable::Sink& sink) {
        std::vector<std::int64_t> copy = words;
        sink(0, std::as_writable_bytes(std::span(copy)));
      });
}

/// In the unit of the options.
std::optional<Position> box_for_user(const PairsTask& task, const OpenedInputs& inputs) {
  if (!inputs.space.periodic()) return std::nullopt;
  if (const std::vector<double>& given = task.input.box; !given.empty())
    return Position{given.front(), given[given.size() / 2], given.back()};
  Position box = inputs.space.lengths();
  for (double& length : box) length /= inputs.length_factor;
  return box;
}

PairBins bins_in_tree(const PairsTask& task, const OpenedInputs& inputs) {
  PairBins bins{task.edges};
  const Distances distances(inputs);
  // Edges that differ may round to one length, above all the chords of angles near 180 degrees.
  for (double last = 0; double& edge : bins.edges)
    last = edge = std::max(distances.edge_in_tree(edge), last);
  bins.weighted = inputs.points().has_weights();
  return bins;
}

TreeShape shape_with_weights(const PointDecoder& input) {
  return {kSearchTreeShape.leaf_points, input.has_weights() ? &weight_sums() : nullptr};
}

TreeRecipe recipe_of(const OpenedInputs& inputs) {
  const PointDecoder& input = inputs.points();
  return {inputs.origins[0].columns,   inputs.options.box,
          inputs.options.open,         input.on_skipped() != nullptr,
          input.units().length,        inputs.options.length_unit,
          /*keeps_bad_dynamics=*/true, inputs.options.is_unit_implied};
}

}  // namespace

void check_length(std::string_view option, double length) {
  if (!(length >= 0)) throw UsageError(fmt::format("{} can't be {}", option, length));
}

FofOutcome run_fof(Job& job, const FofTask& task) {
  check_length("--link", task.link);
  const OpenedInputs inputs =
      open_inputs(job, task.points, {}, task.input, PointDecoder::Dynamics::if_clear);
  const PointDecoder& input = inputs.points();
  check_group_outputs(job, task.output, input.table());
  const GroupCatalogue catalogue(inputs, task.link);
  begin_task(job,
             fmt::format("fof of '{}' into '{}' (link {}, at least {} members)", task.points.name,
                         task.output.name, task.link, task.min_members),
             catalogue.explanation(), task.input.explain);
  check_writable(job, task.output);

  const InputTrees trees(job, "_fof", inputs, kSearchTreeShape);
  fof::Groups groups(job, "_fof", trees.points(),
                     {Distances(inputs).radius_in_tree(task.link), task.min_members});
  trees.drop();
  const OutputTable output(job, task.output, input.table().rows, {{"group", "<i8"}},
                           catalogue.header(),
                           Companion{kGroupsTable, groups.size(), catalogue.columns()});
  write_catalogue(groups, catalogue, output.companion());
  write_group_numbers(job, groups, trees.points(), output);
  return {input.table().rows, groups.size(), groups.largest(), *inputs.skipped_rows};
}

std::vector<double> logarithmic_edges(const std::vector<double>& ends, int bins) {
  constexpr int kMostBins = 1'000'000;
  if (bins < 1 || bins > kMostBins)
    throw UsageError(fmt::format("--log-bins must be from 1 to {}, not {}", kMostBins, bins));
  if (ends.size() != 2 || !(0 < ends[0] && ends[0] < ends[1] && std::isfinite(ends[1])))
    throw UsageError(
        "with --log-bins, --edges takes only the lowest edge, above 0, and the highest");
  std::vector<double> edges{ends[0]};
  const double low = std::log10(ends[0]), span = std::log10(ends[1]) - low;
  for (int bin = 1; bin < bins; ++bin) edges.push_back(std::pow(10.0, low + span * bin / bins));
  edges.push_back(ends[1]);
  return edges;
}

PairsOutcome run_pairs(Job& job, const PairsTask& task) {
  PairBins{task.edges}.check();
  const OpenedInputs inputs = open_inputs(job, task.points, task.references, task.input);
  const Distances distances(inputs);
  const PairBins bins = bins_in_tree(task, inputs);
  for (const PointDecoder& input : inputs.sets) check_keeps_input(task.output, input.table());
  begin_task(job,
             fmt::format("pairs of '{}' and '{}' into '{}' (edges {})", task.points.name,
                         task.references.name, task.output.name, fmt::join(task.edges, ",")),
             inputs.explanation, task.input.explain);
  if (!task.output.name.empty()) check_writable(job, task.output);

  const InputTrees trees(job, "_pairs", inputs, shape_with_weights(inputs.points()));
  const PairTotals totals = trees.has_references()
                                ? count_pairs(job, trees.points(), trees.references(), bins)
                                : count_pairs(job, trees.points(), bins);
  trees.drop();
  const std::string& unit =
      inputs.options.length_unit.empty() ? distances.unit() : inputs.options.length_unit;
  if (!task.output.name.empty()) write_bins(job, task, totals, unit);
  return {totals,
          trees.points().layout.points,
          trees.references().layout.points,
          box_for_user(task, inputs),
          unit,
          *inputs.skipped_rows};
}

TreeOutcome run_tree(Job& job, const TreeTask& task) {
  const std::string stem = prepare_to_save(job, task.name);
  const OpenedInputs inputs = open_inputs(job, task.points, {}, without_lengths(task.input),
                                          PointDecoder::Dynamics::if_clear);
  const PointDecoder& input = inputs.points();
  const auto carried = columns_to_keep(input.shared_table(), task.carried, task.points.columns);
  std::vector<std::string> lines = inputs.explanation;
  if (carried) {
    RowLookup::check_fits(job, *carried);
    lines.push_back(fmt::format("it carries {}", fmt::join(task.carried, ", ")));
  }
  begin_task(job, fmt::format("a tree of '{}' called '{}'", task.points.name, task.name), lines,
             task.input.explain);
  const Tree tree = build_tree(job, load_points(job, stem, input), shape_with_weights(input));
  if (carried) carry(job, carried_of(tree), tree, *carried);
  save_tree(job, task.name, tree, input.shared_table(), recipe_of(inputs));
  return {tree.layout.points, *inputs.skipped_rows};
}

void run_fof(const Process& process, const FofTask& task) {
  check_length("--link", task.link);
  const OpenedInputs inputs =
      open_inputs(task.points, {}, task.input, PointDecoder::Dynamics::if_clear);
  const PointDecoder& input = inputs.points();
  const ResidentTrees trees(process.threads, inputs, kSearchTreeShape);
  const std::uint64_t rows = input.table().rows;
  const GroupCatalogue catalogue(inputs, task.link);
  std::byte* const numbers =
      process.make_table(rows, {{"group", "<i8"}}, catalogue.header()).data();
  std::byte* listed = nullptr;
  const auto begin = [&](std::uint64_t groups) {
    listed = process.make_table(groups, catalogue.columns(), catalogue.header()).data();
  };
  const auto write = [&](std::uint64_t first, std::span<fof::Group> some) {
    catalogue.put_in_users_terms(some);
    std::ranges::copy(std::as_bytes(some), listed + first * sizeof(fof::Group));
  };
  find_groups(process.threads, trees.points(),
              {Distances(inputs).radius_in_tree(task.link), task.min_members}, begin, write,
              {reinterpret_cast<std::int64_t*>(numbers), rows});
}

PairTotals run_pairs(const Process& process, const PairsTask& task) {
  PairBins{task.edges}.check();
  const OpenedInputs inputs = open_inputs(task.points, task.references, task.input);
  const ResidentTrees trees(process.threads, inputs, shape_with_weights(inputs.points()));
  return count_pairs(process.threads, trees.points(),
                     trees.has_references() ? &trees.references() : nullptr,
                     bins_in_tree(task, inputs));
}

HeldInput run_tree(const Process& process, const TreeTask& task) {
  const OpenedInputs inputs = open_inputs(task.points, {}, without_lengths(task.input));
  // In memory every column is at hand, so these are only checked.
  columns_to_keep(inputs.points().shared_table(), task.carried, task.points.columns);
  const ResidentTrees trees(process.threads, inputs, kSearchTreeShape);
  return {inputs.points().shared_table(), recipe_of(inputs), trees.shared_points()};
}

}  // namespace epocharray::trees
