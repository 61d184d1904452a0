#include "dataflow/shuffle/directory.h"

#include "dataflow/passes/arrays.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kLeastStripeBuckets = 16;
constexpr std::uint64_t kMostStripes = 1024;

/// A reduction's name is the array's name and one of these suffixes, since one pass may fill
/// several shuffles.
constexpr char kRecords[] = ".records";
constexpr char kPieces[] = ".pieces";
constexpr char kLongestRow[] = ".longest_row";
constexpr char kBounds[] = ".rows";

/// Adds a range, and merges it with those that it touches. The ranges stay in ascending order.
void unite(std::vector<Range>& ranges, Range added) {
  std::erase_if(ranges, [&](Range range) {
    const bool meets = range.begin <= added.end && added.begin <= range.end;
    if (meets) added = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
    return meets;
  });
  ranges.insert(std::ranges::lower_bound(ranges, added.begin, {}, &Range::begin), added);
}

}  // namespace

void Directory::create(Job& job, const std::string& name, const Shape& shape) {
  fresh_array<Piece>(job, name, shape.runs * shape.row_pieces);
}

Directory::Directory(Job& job, const std::string& name, const Shape& shape)
    : shape_(shape),
      rows_(job.open<Piece>(name)),
      stripe_buckets_(kLeastStripeBuckets *
                      (1 + shape.buckets / (kLeastStripeBuckets * kMostStripes))),
      runs_of_(ceil_div(shape.buckets, stripe_buckets_)) {}

void Directory::put(Phase& phase, std::uint64_t run, std::span<const Piece> row) const {
  rows_.put(run * shape_.row_pieces, row);
  std::uint64_t records = 0;
  // For each stripe, the range of the runs that have pieces for it. The start of the range is
  // negated, so that one reduction by maximum finds both ends.
  std::vector<std::int64_t> bounds(2 * runs_of_.size(), -static_cast<std::int64_t>(shape_.runs));
  for (const Piece& piece : row) {
    if (piece.bucket == Piece::kGap) continue;
    records += piece.records;
    const std::size_t stripe = piece.bucket / stripe_buckets_;
    bounds[2 * stripe] = -static_cast<std::int64_t>(run);
    bounds[2 * stripe + 1] = static_cast<std::int64_t>(run) + 1;
  }
  phase.sum(rows_.name() + kRecords, records);
  phase.sum(rows_.name() + kPieces, row.size());
  phase.max(rows_.name() + kLongestRow, row.size());
  phase.reduce(rows_.name() + kBounds, Reduce::max, bounds);
}

std::vector<Directory::Piece> Directory::row(std::uint64_t run) const {
  std::vector<Piece> row(shape_.row_pieces);
  rows_.get(run * shape_.row_pieces, row);
  row.erase(std::ranges::find(row, 0U, &Piece::records), row.end());
  return row;
}

void Directory::take_in(const PassResults& results) {
  total_records_ += results.integer(rows_.name() + kRecords, Reduce::sum);
  total_pieces_ += results.integer(rows_.name() + kPieces, Reduce::sum);
  longest_row_ = std::max<std::uint64_t>(longest_row_,
                                         results.integer(rows_.name() + kLongestRow, Reduce::max));
  for (const Results& phase : results.phases) {
    const auto bounds = phase.integers(rows_.name() + kBounds);
    for (std::size_t stripe = 0; 2 * stripe < bounds.size(); ++stripe) {
      const std::int64_t begin = -bounds[2 * stripe], end = bounds[2 * stripe + 1];
      if (begin < end) unite(runs_of_[stripe], {std::uint64_t(begin), std::uint64_t(end)});
    }
  }
}

/// The unused ends of rows are left out if they take whole blocks.
void Directory::prefetch(Range runs) const {
  const std::uint64_t width = shape_.row_pieces;
  if (width - longest_row_ < rows_.records_per_block()) {
    return rows_.prefetch({runs.begin * width, runs.end * width});
  }
  std::vector<Range> starts;
  for (std::uint64_t run = runs.begin; run < runs.end; ++run) {
    starts.push_back({run * width, run * width + longest_row_});
  }
  rows_.prefetch(starts);
}

std::uint64_t Directory::most_scan_bytes() const {
  std::uint64_t most_rows = 0;
  for (const std::vector<Range>& ranges : runs_of_) {
    std::uint64_t rows = 0;
    for (const Range runs : ranges) rows += runs.size();
    most_rows = std::max(most_rows, rows);
  }
  return most_rows * std::min(shape_.row_pieces, longest_row_ + rows_.records_per_block()) *
         sizeof(Piece);
}

}  // namespace epocharray::dataflow
