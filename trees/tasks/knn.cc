#include "trees/knn/knn.h"

#include <fmt/format.h>

#include <cmath>

#include "trees/files/input.h"
#include "trees/passes/arrays.h"
#include "trees/tasks/inputs.h"

namespace epocharray::trees {
namespace {

SearchSettings settings_of(const KnnTask& task) { return {task.k, task.references.name.empty()}; }

Columns columns_of(const KnnTask& task, const std::string& unit = "") {
  if (task.kth_only) return {{"distances", "<f8", {}, unit}};
  return {{"ids", "<i8", {uint64_t(task.k)}}, {"distances", "<f8", {uint64_t(task.k)}, unit}};
}

/// The queries, and the references if those are others.
std::vector<PointDecoder> open_inputs(Job& job, const KnnTask& task) {
  std::vector<PointDecoder> inputs;
  inputs.emplace_back(open_table(job, task.queries.name), task.queries.columns);
  if (task.references.name.empty()) return inputs;
  inputs.emplace_back(open_table(job, task.references.name), task.references.columns);
  if (inputs[0].is_on_sky() != inputs[1].is_on_sky()) {
    throw UsageError(fmt::format("of {} and {}, one has directions and the other positions",
                                 inputs[0].table().origin, inputs[1].table().origin));
  }
  if (!inputs[0].units().length.empty() && !inputs[1].units().length.empty()) {
    inputs[1].convert_lengths_to(inputs[0].units().length);
  }
  return inputs;
}

std::vector<std::string> explanation_of(const std::vector<PointDecoder>& inputs,
                                        const KnnTask& task) {
  std::vector<std::string> lines;
  for (const PointDecoder& input : inputs) {
    lines.push_back(explain_input(input, task.open_boundaries));
  }
  if (inputs.front().units().length.empty() != inputs.back().units().length.empty()) {
    lines.push_back(
        "only one input has a unit of length, and the other is taken to be in the same");
  }
  return lines;
}

/// Each record is the query's id, and then its row of the output.
RawArray search(Job& job, const Tree& queries, const Tree& references, const KnnTask& task,
                bool in_degrees) {
  const uint64_t words = 1 + row_bytes(columns_of(task)) / sizeof(uint64_t);
  const RawArray records =
      fresh_array(job, {"_knn.results", queries.points.size(), uint32_t(words * sizeof(uint64_t))});
  find_neighbours(
      job, queries, references, settings_of(task), [&](const Batch& batch, NeighbourSearch& found) {
        std::vector<uint64_t> rows;
        rows.reserve(batch.points.size() * words);
        for (size_t i = 0; i < batch.points.size(); ++i) {
          const auto neighbours = found.neighbours(i).last(task.kth_only ? 1 : task.k);
          rows.push_back(batch.points[i].id);
          for (const Neighbour& neighbour : neighbours) {
            if (!task.kth_only) rows.push_back(neighbour.id);
          }
          for (const Neighbour& neighbour : neighbours) {
            const double distance = std::sqrt(neighbour.squared_distance);
            rows.push_back(
                std::bit_cast<uint64_t>(in_degrees ? degrees_of_chord(distance) : distance));
          }
        }
        records.put(batch.first, std::as_bytes(std::span(rows)));
      });
  return records;
}

/// Loads all inputs before it sorts any, and leaves nothing behind if one has a bad row.
std::vector<Tree> build_trees(Job& job, const std::vector<PointDecoder>& inputs,
                              const OutputTable& output) {
  std::vector<LoadedPoints> sets;
  try {
    for (const PointDecoder& input : inputs) {
      sets.push_back(load_points(job, sets.empty() ? "_knn.queries" : "_knn.references", input));
    }
  } catch (const UnusableRow&) {
    for (const LoadedPoints& set : sets) set.drop();
    output.abandon();
    throw;
  }
  std::vector<Tree> trees;
  for (const LoadedPoints& set : sets) trees.push_back(build_tree(job, set, kNeighbourTreeShape));
  return trees;
}

}  // namespace

KnnOutcome run_knn(Job& job, const KnnTask& task) {
  const std::vector<PointDecoder> inputs = open_inputs(job, task);
  const KnnOutcome outcome{inputs.front().table().rows, inputs.front().is_on_sky()};
  const TableReader& references = inputs.back().table();
  check_k(settings_of(task), outcome.rows > 0 ? references.rows : UINT64_MAX, references.origin);
  for (const PointDecoder& input : inputs) check_spares_input(task.output, input.table());

  begin_task(
      job,
      fmt::format("knn of '{}' among '{}' into '{}' (k {}, only the kth {})", task.queries.name,
                  task.references.name, task.output.name, task.k, task.kth_only),
      explanation_of(inputs, task), task.explain);
  const OutputTable output(
      job, task.output, outcome.rows,
      columns_of(task, outcome.in_degrees ? "deg" : inputs.front().units().length));
  const std::vector<Tree> trees = build_trees(job, inputs, output);
  const RawArray records = search(job, trees.front(), trees.back(), task, outcome.in_degrees);
  for (const Tree& tree : trees) tree.drop();
  output.sort_from(records, sizeof(uint64_t), trees.front().layout);
  return outcome;
}

}  // namespace epocharray::trees
