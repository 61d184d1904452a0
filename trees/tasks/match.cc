#include <fmt/format.h>

#include "dataflow/shuffle/sorted_records.h"
#include "trees/pairs/matches.h"
#include "trees/tasks/input_trees.h"
#include "trees/tasks/searches.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kRowsPerWrite = 1 << 16;

struct Row {
  std::uint64_t row, reference_row;
  double distance;
};

void write_rows(std::uint64_t first, std::span<const Match> matches, const Distances& distances,
                const OutputTable::Sink& sink) {
  std::vector<Row> rows;
  for (std::size_t done = 0; done < matches.size(); done += rows.size()) {
    rows.clear();
    for (const Match& match :
         matches.subspan(done, std::min(kRowsPerWrite, matches.size() - done))) {
      rows.push_back({match.id, match.reference_id, distances.for_user(match.squared_distance)});
    }
    sink(first + done, std::as_writable_bytes(std::span(rows)));
  }
}

}  // namespace

MatchOutcome run_match(Job& job, const MatchTask& task) {
  if (!(task.radius >= 0)) throw UsageError(fmt::format("--radius can't be {}", task.radius));
  const OpenedInputs inputs = open_inputs(job, task.points, task.references, task.input);
  const Distances distances(inputs);
  for (const PointDecoder& input : inputs.sets) check_spares_input(task.output, input.table());
  begin_task(job,
             fmt::format("match of '{}' with '{}' into '{}' (radius {})", task.points.name,
                         task.references.name, task.output.name, task.radius),
             inputs.explanation, task.input.explain);
  check_writable(job, task.output);

  const InputTrees trees(job, "_match", inputs, kSearchTreeShape);
  const Matches matches(job, "_match.pairs", trees.points(),
                        trees.has_references() ? &trees.references() : nullptr,
                        distances.in_tree(task.radius));
  if (task.input.explain) {
    task.input.explain(
        fmt::format("there are {} pairs, of {} bytes each", matches.size(), sizeof(Row)));
  }
  if (const double bytes = 1.0 * matches.size() * sizeof(Row); !has_room(job, task.output, bytes)) {
    matches.abandon();
    trees.drop();
    throw UsageError(fmt::format(
        "{}: {} pairs take {:.3g} GB, for which its disk has no room. Is --radius right?",
        task.output.name, matches.size(), bytes / 1e9));
  }
  const OutputTable output(
      job, task.output, matches.size(),
      {{"row", "<i8"}, {"reference_row", "<i8"}, {"distance", "<f8", {}, distances.unit()}});
  const Array<Match> found = matches.store();
  trees.drop();

  SortedRecords<Match> sorted(job, found, trees.points().layout);
  output.write(sorted.schedule(), [&](Phase&, std::uint64_t bucket, const OutputTable::Sink& sink) {
    sorted.read(bucket, [&](std::uint64_t first, std::span<const Match> some) {
      write_rows(first, some, distances, sink);
    });
  });
  sorted.drop();
  return {matches.size(), *inputs.skipped_rows};
}

}  // namespace epocharray::trees
