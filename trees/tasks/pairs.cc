#include <fmt/format.h>

#include "trees/tasks/input_trees.h"
#include "trees/tasks/searches.h"

namespace epocharray::trees {
namespace {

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

}  // namespace

PairsOutcome run_pairs(Job& job, const PairsTask& task) {
  PairBins bins{task.edges};
  bins.check();
  const OpenedInputs inputs = open_inputs(job, task.points, task.references, task.input);
  const Distances distances(inputs);
  for (double& edge : bins.edges) edge = distances.in_tree(edge);
  bins.weighted = inputs.points().has_weights();
  for (const PointDecoder& input : inputs.sets) check_spares_input(task.output, input.table());
  begin_task(job,
             fmt::format("pairs of '{}' and '{}' into '{}' (edges {})", task.points.name,
                         task.references.name, task.output.name, fmt::join(task.edges, ",")),
             inputs.explanation, task.input.explain);
  if (!task.output.name.empty()) check_writable(job, task.output);

  const InputTrees trees(job, "_pairs", inputs,
                         {kSearchTreeShape.leaf_points, bins.weighted ? &weight_sums() : nullptr});
  const PairTotals totals = trees.has_references()
                                ? count_pairs(job, trees.points(), trees.references(), bins)
                                : count_pairs(job, trees.points(), bins);
  trees.drop();
  const std::string& unit =
      task.input.length_unit.empty() ? distances.unit() : task.input.length_unit;
  if (!task.output.name.empty()) write_bins(job, task, totals, unit);
  return {totals, trees.points().layout.points, trees.references().layout.points, inputs.space,
          *inputs.skipped_rows};
}

}  // namespace epocharray::trees
