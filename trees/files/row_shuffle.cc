#include "trees/files/row_shuffle.h"

#include <fmt/format.h>

#include "dataflow/formats/file_writer.h"
#include "dataflow/shuffle/runs.h"
#include "trees/sort/sort_plan.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kNumberBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kPlaceBytes = sizeof(std::uint32_t);
/// Fewer and larger buckets would have larger pieces, but the threads could not share the work
/// evenly.
constexpr std::uint64_t kBucketsPerThread = 3;
/// Everybody waits at the end of a phase, so a short output has only one.
constexpr std::uint64_t kBucketsPerThreadAndPhase = 4;
constexpr std::uint64_t kMaxPhases = 4;
constexpr std::uint64_t kCopyAhead = 32;
constexpr std::uint32_t kNoRecord = UINT32_MAX;

std::uint64_t row_of(const std::byte* record) {
  std::uint64_t row = 0;
  std::memcpy(&row, record, sizeof(row));
  return row;
}

/// The rows of one bucket. A bucket's records and their index must fit in the memory that a first
/// sort has. Within that limit, the buckets are made so few that the shuffle takes one level.
std::uint64_t bucket_rows_for(const Job& job, const Layout& layout, std::uint64_t record_bytes) {
  const std::uint64_t bytes = SortPlan(layout, job.block_bytes() / sizeof(Point)).thread_bytes;
  const std::uint64_t fitting = std::max<std::uint64_t>(1, bytes / (record_bytes + kPlaceBytes));
  const std::uint64_t rows = std::max<std::uint64_t>(1, layout.rows()), threads = layout.threads();
  const std::uint64_t wanted =
      std::min(kBucketsPerThread * threads,
               Shuffle::most_buckets_in_one_level(job, layout, layout.item_points * record_bytes));
  const bool is_long = std::min(fitting, rows / wanted) >= 8 * FileWriter::kAlignment;
  const std::uint64_t unit = is_long ? FileWriter::kAlignment : 1;
  const std::uint64_t needed = ceil_div(rows, fitting / unit * unit);
  // Every thread gets equally many, if there are enough for that.
  const std::uint64_t buckets =
      std::max(wanted, needed) <= threads
          ? std::max(wanted, needed)
          : threads * std::max(wanted / threads, ceil_div(needed, threads));
  return ceil_div(ceil_div(rows, buckets), unit) * unit;
}

/// The sweep needs the cache too.
Layout with_half_the_memory(Layout layout) {
  layout.thread_bytes /= 2;
  return layout;
}

[[noreturn]] void refuse_ids(std::uint64_t rows, const std::string& symptom) {
  throw UsageError(fmt::format(
      "{}: to be written in the input's order, every point needs one result, and their ids must be "
      "0 to {}",
      symptom, rows - 1));
}

}  // namespace

RowShuffle::RowShuffle(Job& job, const std::string& name, const Tree& tree,
                       std::uint32_t result_bytes)
    : job_(job),
      layout_(tree.layout),
      record_bytes_(kNumberBytes + result_bytes),
      bucket_rows_(bucket_rows_for(job, layout_, record_bytes_)),
      shuffle_(job, with_half_the_memory(layout_),
               {name, std::uint32_t(record_bytes_), layout_.items(), layout_.item_points, buckets(),
                router()}),
      open_items_(job.threads()),
      scratch_(std::in_place, job, bucket_rows_ * (record_bytes_ + kPlaceBytes)) {}

RowShuffle::RowShuffle(Job& job, const RawArray& records, const Layout& layout)
    : job_(job),
      layout_(layout),
      record_bytes_(records.info().record_bytes),
      bucket_rows_(bucket_rows_for(job, layout_, record_bytes_)),
      shuffle_(
          shuffle_array(job, records.name() + ".by_row", records, layout, buckets(), router())),
      scratch_(std::in_place, job, bucket_rows_ * (record_bytes_ + kPlaceBytes)) {}

std::uint64_t RowShuffle::buckets() const {
  return std::max<std::uint64_t>(1, ceil_div(layout_.rows(), bucket_rows_));
}

Router RowShuffle::router() const {
  return [bytes = record_bytes_, bucket_rows = bucket_rows_, rows = layout_.rows()](
             std::span<const std::byte> records, std::span<std::uint32_t> to) {
    for (std::size_t i = 0; i < to.size(); ++i) {
      const std::uint64_t row = row_of(&records[i * bytes]);
      if (row >= rows) refuse_ids(rows, fmt::format("a point has the id {}", row));
      to[i] = row / bucket_rows;
    }
  };
}

// One thread goes through all batches of an item, in order. If an abort has left the thread with an
// open writer, its next item replaces that writer.
void RowShuffle::add(Phase& phase, std::uint64_t first, std::span<const std::uint64_t> ids,
                     std::span<const std::byte> results) const {
  const std::uint64_t result_bytes = record_bytes_ - kNumberBytes;
  if (results.size() != ids.size() * result_bytes) {
    throw UsageError(fmt::format("a batch of {} points was given {} results", ids.size(),
                                 results.size() / result_bytes));
  }
  const std::uint64_t item = first / layout_.item_points;
  auto& [writer, next_point] = open_items_[Phase::thread_index()];
  if (first == layout_.item(item).begin) {
    writer.emplace(shuffle_, phase, item);
  } else if (!writer || first != next_point) {
    refuse_ids(layout_.rows(), "a batch was given no results, or was given them twice");
  }
  next_point = first + ids.size();
  for (std::size_t i = 0; i < ids.size();) {
    const std::span<std::byte> room = writer->append(ids.size() - i);
    for (std::size_t at = 0; at < room.size(); at += record_bytes_, ++i) {
      std::memcpy(&room[at], &ids[i], kNumberBytes);
      std::memcpy(&room[at + kNumberBytes], &results[i * result_bytes], result_bytes);
    }
  }
  if (next_point < layout_.item(item).end) return;
  writer->close();
  writer.reset();
}

void RowShuffle::add(const Batch& batch, std::span<const std::byte> results) const {
  std::vector<std::uint64_t> ids(batch.points.size());
  std::ranges::transform(batch.points, ids.begin(), &Point::id);
  add(batch.phase, batch.first, ids, results);
}

void RowShuffle::finish(const PassResults& results) { shuffle_.finish(job_, results); }

Schedule RowShuffle::schedule() const {
  const std::uint64_t phases = buckets() / (layout_.threads() * kBucketsPerThreadAndPhase);
  return Schedule::even(buckets(), layout_.shards,
                        std::clamp<std::uint64_t>(phases, 1, kMaxPhases));
}

void RowShuffle::read(std::uint64_t bucket, std::span<const std::byte> missing_row,
                      const Decode& decode, const Sink& sink) const {
  const std::uint64_t row_bytes = missing_row.size();
  const std::uint64_t first = bucket * bucket_rows_;
  const std::uint64_t count = std::min(bucket_rows_, layout_.rows() - first);
  const std::uint64_t arrived = shuffle_.size_of(bucket);
  if (arrived > count || arrived + layout_.skipped_rows < count) {
    refuse_ids(layout_.rows(),
               fmt::format("rows {} to {} have {} results", first, first + count - 1, arrived));
  }
  const auto places = scratch_->get<std::uint32_t>(count);
  const auto records = scratch_->get<std::byte>(arrived * record_bytes_, places.size_bytes());
  shuffle_.read(bucket, records);
  std::ranges::fill(places, kNoRecord);
  for (std::uint32_t i = 0; i < arrived; ++i) {
    __builtin_prefetch(&records[std::min(i + kCopyAhead, arrived - 1) * record_bytes_]);
    places[row_of(&records[i * record_bytes_]) - first] = i;
  }
  if (std::uint64_t(std::ranges::count(places, kNoRecord)) != count - arrived) {
    const auto gap = std::ranges::find(places, kNoRecord);
    refuse_ids(layout_.rows(), fmt::format("row {} has no result", first + (gap - places.begin())));
  }

  const std::uint64_t step = FileWriter::rows_per_write(row_bytes);
  std::vector<std::byte> rows;
  for (std::uint64_t done = 0; done < count; done += step) {
    const std::uint64_t end = std::min(done + step, count);
    rows.resize((end - done) * row_bytes);
    for (std::uint64_t i = done; i < end; ++i) {
      if (const std::uint32_t later = places[std::min(i + kCopyAhead, count - 1)];
          later != kNoRecord) {
        dataflow::prefetch_record(records.subspan(later * record_bytes_, record_bytes_));
      }
      std::byte* row = &rows[(i - done) * row_bytes];
      if (places[i] == kNoRecord) {
        std::ranges::copy(missing_row, row);
      } else {
        decode(&records[places[i] * record_bytes_], row);
      }
    }
    sink(first + done, rows);
  }
}

void RowShuffle::drop() {
  scratch_.reset();
  job_.phase("drop the results", [&](Phase&) { shuffle_.drop(); });
}

}  // namespace epocharray::trees
