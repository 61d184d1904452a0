#include "trees/exchange/directory.h"

#include "trees/passes/arrays.h"

namespace epocharray::trees {
namespace {

constexpr char kSizes[] = "runs.sizes";
constexpr char kBounds[] = "runs.rows";

/// Adds a range, and keeps them all ascending and apart.
void unite(std::vector<Range>& ranges, Range added) {
  std::erase_if(ranges, [&](Range range) {
    const bool meets = range.begin <= added.end && added.begin <= range.end;
    if (meets) added = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
    return meets;
  });
  ranges.insert(std::ranges::lower_bound(ranges, added.begin, {}, &Range::begin), added);
}

}  // namespace

Directory::Directory(Job& job, const std::string& name, const Shape& shape)
    : shape_(shape),
      rows_(fresh_array<Piece>(job, name, shape.runs * shape.row_pieces)),
      sizes_(shape.buckets),
      runs_of_(ceil_div(shape.buckets, kBucketsPerStripe)) {}

void Directory::put(Phase& phase, std::uint64_t run, std::span<const Piece> row) const {
  rows_.put(run * shape_.row_pieces, row);
  std::vector<std::int64_t> sizes(shape_.buckets);
  // Each stripe's first run, negated so that one maximum serves, and the run after its last.
  std::vector<std::int64_t> bounds(2 * stripes(), -static_cast<std::int64_t>(shape_.runs));
  for (const Piece& piece : row) {
    sizes[piece.bucket] = piece.records;
    const std::size_t stripe = piece.bucket / kBucketsPerStripe;
    bounds[2 * stripe] = -static_cast<std::int64_t>(run);
    bounds[2 * stripe + 1] = static_cast<std::int64_t>(run) + 1;
  }
  phase.reduce(kSizes, Reduce::sum, sizes);
  phase.reduce(kBounds, Reduce::max, bounds);
}

void Directory::take_in(const PassResults& results) {
  for (const Results& phase : results.phases) {
    const auto sizes = phase.integers(kSizes), bounds = phase.integers(kBounds);
    for (std::size_t bucket = 0; bucket < sizes.size(); ++bucket) sizes_[bucket] += sizes[bucket];
    for (std::size_t stripe = 0; 2 * stripe < bounds.size(); ++stripe) {
      const std::int64_t begin = -bounds[2 * stripe], end = bounds[2 * stripe + 1];
      if (begin < end) unite(runs_of_[stripe], {std::uint64_t(begin), std::uint64_t(end)});
    }
  }
}

std::uint64_t Directory::most_scan_bytes() const {
  std::uint64_t most_rows = 0;
  for (const std::vector<Range>& ranges : runs_of_) {
    std::uint64_t rows = 0;
    for (const Range runs : ranges) rows += runs.size();
    most_rows = std::max(most_rows, rows);
  }
  return most_rows * shape_.row_pieces * sizeof(Piece);
}

}  // namespace epocharray::trees
