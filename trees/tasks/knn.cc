#include "trees/knn/knn.h"

#include <fmt/format.h>

#include <cmath>

#include "trees/resident/searches.h"
#include "trees/tasks/in_process.h"
#include "trees/tasks/input_trees.h"
#include "trees/tasks/kept_columns.h"
#include "trees/tasks/tasks.h"

namespace epocharray::trees {
namespace {

SearchSettings settings_of(const KnnTask& task) { return {task.k, task.references.name.empty()}; }

Columns columns_of(const KnnTask& task, const std::string& unit = "") {
  if (task.kth_only) return {{"distances", "<f8", {}, unit}};
  return {{"ids", "<i8", {uint64_t(task.k)}}, {"distances", "<f8", {uint64_t(task.k)}, unit}};
}

JoinedRows rows_of(const KnnTask& task, const OpenedInputs& inputs) {
  if (task.kth_only && !task.references.columns.keep.empty())
    throw UsageError("--kth-only writes no neighbours, and so takes no --reference-keep");
  return joined_rows_of(inputs, task.references,
                        {.columns = columns_of(task, Distances(inputs).unit()),
                         .axis = task.k,
                         .may_lack_references = inputs.points().on_skipped() != nullptr});
}

/// A query's result on its way to the output: its distances, and then its neighbours' ids. Those
/// take four bytes each if they fit, which saves a quarter of the traffic.
class ResultCodec {
 public:
  ResultCodec(const KnnTask& task, uint64_t references, bool in_degrees)
      : distances_(task.kth_only ? 1 : task.k),
        ids_(task.kth_only ? 0 : task.k),
        has_short_ids_(references <= UINT32_MAX),
        in_degrees_(in_degrees) {}

  uint32_t bytes() const {
    return distances_ * sizeof(double) +
           ids_ * (has_short_ids_ ? sizeof(uint32_t) : sizeof(uint64_t));
  }

  void encode(std::span<const Neighbour> neighbours, std::byte* result) const {
    for (const Neighbour& neighbour : neighbours.last(distances_)) {
      const double distance = std::sqrt(neighbour.squared_distance);
      put(result, in_degrees_ ? degrees_of_chord(distance) : distance);
    }
    for (const Neighbour& neighbour : neighbours.first(ids_)) {
      has_short_ids_ ? put(result, uint32_t(neighbour.id)) : put(result, neighbour.id);
    }
  }

  /// A row has its ids first.
  void decode(const std::byte* result, std::byte* row) const {
    const std::byte* ids = result + distances_ * sizeof(double);
    for (size_t i = 0; i < ids_; ++i)
      put(row, has_short_ids_ ? take<uint32_t>(ids) : take<uint64_t>(ids));
    std::memcpy(row, result, distances_ * sizeof(double));
  }

 private:
  static void put(std::byte*& to, auto value) {
    std::memcpy(std::exchange(to, to + sizeof(value)), &value, sizeof(value));
  }
  template <class T>
  static T take(const std::byte*& from) {
    T value;
    std::memcpy(&value, std::exchange(from, from + sizeof(T)), sizeof(T));
    return value;
  }

  size_t distances_, ids_;
  bool has_short_ids_, in_degrees_;
};

/// Drops the trees as soon as it can, and then calls `write(by_row, decode)`.
void search(Job& job, const InputTrees& trees, const KnnTask& task, const ResultCodec& codec,
            const auto& write) {
  const size_t bytes = codec.bytes();
  RowShuffle by_row(job, "_knn.results", trees.points(), bytes);
  std::vector<std::vector<std::byte>> buffers(job.threads());
  const auto send = [&](const Batch& batch, NeighbourSearch& found) {
    std::vector<std::byte>& results = buffers[Phase::thread_index()];
    results.resize(batch.points.size() * bytes);
    for (size_t i = 0; i < batch.points.size(); ++i)
      codec.encode(found.neighbours(i), &results[i * bytes]);
    by_row.add(batch, results);
  };
  const PassResults results =
      find_neighbours(job, trees.points(), trees.references(), settings_of(task), send);
  buffers.clear();
  trees.drop();
  by_row.finish(results);
  write(by_row, [&](const std::byte* record, std::byte* row) {
    codec.decode(record + sizeof(Point::id), row);
  });
}

InputTrees build_trees(Job& job, const OpenedInputs& inputs, const OutputTable& output) try {
  return {job, "_knn", inputs, kNeighbourTreeShape};
} catch (const UnusableRow&) {
  output.abandon();
  throw;
}

void search_in_memory(Threads& threads, const ResidentTrees& trees, const KnnTask& task,
                      const OpenedInputs& inputs, std::byte* output) {
  const std::uint64_t rows = trees.points().rows();
  const std::vector<std::byte> missing = missing_row(columns_of(task));
  const auto row_at = [&](std::uint64_t row) { return output + row * missing.size(); };
  for (std::uint64_t row = 0; row < rows && trees.points().size() < rows; ++row)
    std::ranges::copy(missing, row_at(row));
  const ResultCodec codec(task, inputs.references().table().rows, inputs.points().is_on_sky());
  const auto write = [&](std::span<const Point> points, NeighbourSearch& found) {
    std::vector<std::byte> results(points.size() * codec.bytes());
    for (size_t i = 0; i < points.size(); ++i)
      codec.encode(found.neighbours(i), &results[i * codec.bytes()]);
    // In a loop of their own, the rows' cache misses overlap.
    for (size_t i = 0; i < points.size(); ++i)
      codec.decode(&results[i * codec.bytes()], row_at(points[i].id));
  };
  find_neighbours(threads, trees.points(), trees.references(), settings_of(task), write);
}

}  // namespace

KnnOutcome run_knn(Job& job, const KnnTask& task) {
  const OpenedInputs opened =
      open_inputs(job, task.queries, task.references, without_lengths(task.input));
  const std::vector<PointDecoder>& inputs = opened.sets;
  KnnOutcome outcome{inputs.front().table().rows, inputs.front().is_on_sky()};
  const TableReader& references = inputs.back().table();
  check_k(settings_of(task), outcome.rows > 0 ? references.rows : UINT64_MAX, references.origin);
  for (const PointDecoder& input : inputs) check_keeps_input(task.output, input.table());

  const JoinedRows rows = rows_of(task, opened);
  begin_task(
      job,
      fmt::format("knn of '{}' among '{}' into '{}' (k {}, only the kth {})", task.queries.name,
                  task.references.name, task.output.name, task.k, task.kth_only),
      explanation_of(opened, rows, task.output), task.input.explain);
  const ResultCodec codec(task, references.rows, outcome.in_degrees);
  if (rows.keeps_columns()) {
    JoinedOutput output(job, task.output, rows, {}, /*only_matched=*/false);
    const InputTrees trees(job, "_knn", opened, kNeighbourTreeShape);
    search(job, trees, task, codec, [&](RowShuffle& by_row, const RowShuffle::Decode& decode) {
      output.take(outcome.rows, by_row, decode);
    });
    output.write(trees.points().layout);
  } else {
    const OutputTable output(job, task.output, outcome.rows, rows.columns());
    search(job, build_trees(job, opened, output), task, codec,
           std::bind_front(&OutputTable::write_rows, &output));
  }
  outcome.skipped_rows = *opened.skipped_rows;
  return outcome;
}

void run_knn(const Process& process, const KnnTask& task) {
  const OpenedInputs inputs =
      open_inputs(task.queries, task.references, without_lengths(task.input));
  const std::uint64_t rows = inputs.points().table().rows;
  const TableReader& references = inputs.references().table();
  check_k(settings_of(task), rows > 0 ? references.rows : UINT64_MAX, references.origin);
  const JoinedRows joined = rows_of(task, inputs);
  const ResidentTrees trees(process.threads, inputs, kNeighbourTreeShape);
  if (trees.points().size() > 0)
    check_k(settings_of(task), trees.references().size(), references.origin);

  make_joined_table(process, joined, {}, rows, /*only_matched=*/false, [&](std::byte* output) {
    search_in_memory(process.threads, trees, task, inputs, output);
  });
}

}  // namespace epocharray::trees
