#include <fmt/format.h>

#include <cstring>

#include "dataflow/shuffle/sorted_records.h"
#include "trees/knn/knn.h"
#include "trees/resident/searches.h"
#include "trees/tasks/input_trees.h"
#include "trees/tasks/kept_columns.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kRowsPerWrite = 1 << 16;

struct Row {
  std::uint64_t row, reference_row;
  double distance;
};

Columns match_columns(const Distances& distances) {
  return {{"row", "<i8"}, {"reference_row", "<i8"}, {"distance", "<f8", {}, distances.unit()}};
}

void write_rows(std::uint64_t first, std::span<const Match> matches,
                const OutputTable::Sink& sink) {
  std::vector<Row> rows;
  for (std::size_t done = 0; done < matches.size(); done += rows.size()) {
    rows.clear();
    for (const Match& match :
         matches.subspan(done, std::min(kRowsPerWrite, matches.size() - done))) {
      rows.push_back({match.id, match.reference_id, match.distance});
    }
    sink(first + done, std::as_writable_bytes(std::span(rows)));
  }
}

/// Also checks the task's options.
JoinedRows rows_of(const MatchTask& task, const OpenedInputs& inputs) {
  if (task.unmatched && !task.nearest) throw UsageError("--unmatched needs --nearest");
  return joined_rows_of(inputs, task.references,
                        {.columns = match_columns(Distances(inputs)),
                         .row_word = 0,
                         .first_reference_word = 1,
                         .may_lack_references = task.unmatched});
}

TableHeader header_of(const MatchTask& task, const OpenedInputs& inputs) {
  TableHeader header;
  if (std::isfinite(task.radius)) header.settings["radius"] = task.radius * inputs.length_factor;
  header.settings["matches"] = task.nearest ? "nearest" : "all";
  return header;
}

// ---- All pairs

/// Returns the number of pairs. Returns nothing if there was no room for them, and a resume has
/// found room since: the trees have been dropped by then, so the search must begin again.
std::optional<std::uint64_t> write_matches(Job& job, const MatchTask& task,
                                           const OpenedInputs& inputs,
                                           std::optional<JoinedOutput>& joined,
                                           std::uint64_t bytes_per_pair) {
  const Distances distances(inputs);
  const InputTrees trees(job, "_match", inputs, kSearchTreeShape);
  const Matches matches(job, "_match.pairs", trees.points(),
                        trees.has_references() ? &trees.references() : nullptr,
                        distances.radius_in_tree(task.radius));
  if (task.input.explain) {
    task.input.explain(
        fmt::format("there are {} pairs, of {} bytes each", matches.size(), bytes_per_pair));
  }
  const std::uint64_t epoch_before = job.epoch();
  if (const double bytes = 1.0 * matches.size() * bytes_per_pair;
      !has_room(job, task.output, bytes)) {
    matches.abandon();
    trees.drop();
    require_room(
        job, task.output, bytes, /*was_replayed=*/job.epoch() == epoch_before,
        fmt::format(
            "{}: {} pairs take {:.3g} GB, for which its disk has no room. Is --radius right?",
            task.output.name, matches.size(), bytes / 1e9));
    return std::nullopt;
  }
  std::optional<OutputTable> output;
  if (!joined)
    output.emplace(job, task.output, matches.size(), match_columns(distances),
                   header_of(task, inputs));
  const Array<Match> found = matches.store(std::bind_front(&Distances::for_user, &distances));
  trees.drop();

  SortedRecords<Match> sorted(job, found, trees.points().layout);
  const auto produce = [&](Phase&, std::uint64_t bucket, const OutputTable::Sink& sink) {
    sorted.read(bucket, [&](std::uint64_t first, std::span<const Match> some) {
      write_rows(first, some, sink);
    });
  };
  if (joined) {
    joined->take(matches.size(), sorted.schedule(), produce);
  } else {
    output->write(sorted.schedule(), produce);
  }
  sorted.drop();
  if (joined) joined->write(trees.points().layout);
  return matches.size();
}

// ---- The nearest reference

/// Turns a point's nearest neighbour into the end of its Row.
class Nearest {
 public:
  struct Result {
    std::uint64_t reference_row = UINT64_MAX;
    double distance = NAN;
  };

  Nearest(const MatchTask& task, const OpenedInputs& inputs)
      : settings{.k = 1, .exclude_self = task.references.name.empty()},
        distances_(inputs),
        limit_(squared_limit(distances_.radius_in_tree(task.radius))) {}

  bool can_be_among(std::uint64_t references) const {
    return references > (settings.exclude_self ? 1 : 0);
  }
  Result of(const Neighbour& neighbour) const {
    if (neighbour.squared_distance > limit_) return {};
    return {neighbour.id, distances_.for_user(neighbour.squared_distance)};
  }

  const SearchSettings settings;

 private:
  Distances distances_;
  double limit_;
};

MatchOutcome write_nearest(Job& job, const MatchTask& task, const OpenedInputs& inputs,
                           JoinedOutput& output) {
  constexpr char kMatched[] = "match.matched";
  const Nearest nearest(task, inputs);
  const InputTrees trees(job, "_match", inputs, kNeighbourTreeShape);
  RowShuffle by_row(job, "_match.results", trees.points(), sizeof(Nearest::Result));
  const auto send = [&](const Batch& batch, NeighbourSearch* found) {
    std::vector<Nearest::Result> results(batch.points.size());
    std::int64_t matched = 0;
    for (std::size_t i = 0; found != nullptr && i < results.size(); ++i) {
      results[i] = nearest.of(found->neighbours(i)[0]);
      matched += results[i].reference_row != UINT64_MAX ? 1 : 0;
    }
    batch.phase.sum(kMatched, matched);
    by_row.add(batch, std::as_bytes(std::span(results)));
  };
  const PassResults sent =
      nearest.can_be_among(trees.references().layout.points)
          ? find_neighbours(
                job, trees.points(), trees.references(), nearest.settings,
                [&](const Batch& batch, NeighbourSearch& found) { send(batch, &found); })
          : sweep(job, "match nothing", trees.points(),
                  [&](const Batch& batch) { send(batch, nullptr); });
  trees.drop();
  by_row.finish(sent);
  output.take(inputs.points().table().rows, by_row, [](const std::byte* record, std::byte* row) {
    std::memcpy(row, record, sizeof(Row));
  });
  output.write(trees.points().layout);
  return {std::uint64_t(sent.integer(kMatched, Reduce::sum)), *inputs.skipped_rows};
}

void list_nearest(Threads& threads, const ResidentTrees& trees, const Nearest& nearest, Row* rows) {
  for (std::uint64_t row = 0; row < trees.points().rows(); ++row)
    rows[row] = {row, UINT64_MAX, NAN};
  if (!nearest.can_be_among(trees.references().size())) return;
  find_neighbours(threads, trees.points(), trees.references(), nearest.settings,
                  [&](std::span<const Point> points, NeighbourSearch& found) {
                    for (std::size_t i = 0; i < points.size(); ++i) {
                      const auto [reference_row, distance] = nearest.of(found.neighbours(i)[0]);
                      rows[points[i].id] = {points[i].id, reference_row, distance};
                    }
                  });
}

}  // namespace

MatchOutcome run_match(Job& job, const MatchTask& task) {
  check_length("--radius", task.radius);
  const OpenedInputs inputs = open_inputs(job, task.points, task.references, task.input);
  for (const PointDecoder& input : inputs.sets) check_keeps_input(task.output, input.table());
  const JoinedRows rows = rows_of(task, inputs);
  std::vector<std::string> lines = explanation_of(inputs, rows, task.output);
  if (task.nearest) {
    lines.push_back(fmt::format("each row gets only its nearest match, and {} if it has none",
                                task.unmatched ? "-1" : "is left out"));
  }
  begin_task(job,
             fmt::format("match of '{}' with '{}' into '{}' (radius {})", task.points.name,
                         task.references.name, task.output.name, task.radius),
             lines, task.input.explain);
  std::optional<JoinedOutput> joined;
  if (task.nearest || rows.keeps_columns()) {
    joined.emplace(job, task.output, rows, header_of(task, inputs),
                   task.nearest && !task.unmatched);
  } else {
    check_writable(job, task.output);
  }
  if (task.nearest) return write_nearest(job, task, inputs, *joined);

  for (const std::uint64_t skipped_before = *inputs.skipped_rows;;
       *inputs.skipped_rows = skipped_before) {
    if (const auto pairs = write_matches(job, task, inputs, joined, row_bytes(rows.columns())))
      return {*pairs, *inputs.skipped_rows};
  }
}

void run_match(const Process& process, const MatchTask& task) {
  check_length("--radius", task.radius);
  const OpenedInputs inputs = open_inputs(task.points, task.references, task.input);
  const Distances distances(inputs);
  const JoinedRows joined = rows_of(task, inputs);
  const ResidentTrees trees(process.threads, inputs, kSearchTreeShape);
  if (task.nearest) {
    return make_joined_table(process, joined, header_of(task, inputs), trees.points().rows(),
                             !task.unmatched, [&](std::byte* rows) {
                               list_nearest(process.threads, trees, Nearest(task, inputs),
                                            reinterpret_cast<Row*>(rows));
                             });
  }
  const ResidentMatches matches(process.threads, trees.points(),
                                trees.has_references() ? &trees.references() : nullptr,
                                distances.radius_in_tree(task.radius));
  make_joined_table(
      process, joined, header_of(task, inputs), matches.size(), /*only_matched=*/false,
      [&](std::byte* output) {
        const OutputTable::Sink copy = [&](std::uint64_t first, std::span<std::byte> rows) {
          std::ranges::copy(rows, output + first * sizeof(Row));
        };
        matches.list(std::bind_front(&Distances::for_user, &distances),
                     [&](std::uint64_t first, auto some) { write_rows(first, some, copy); });
      });
}

}  // namespace epocharray::trees
