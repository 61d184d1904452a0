#include "dataflow/passes/offsets.h"

#include <numeric>

#include "dataflow/passes/arrays.h"
#include "dataflow/passes/integers.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kLeastChunkParts = 16;
constexpr std::uint64_t kMostChunks = 4096;
/// The array is small, so all of its writers need connections to the same three workers: an
/// extent's arbiter and its two replicas. To have fewer writers, an item takes several chunks, with
/// up to this many parts in all, as long as there is still an item for every machine.
constexpr std::uint64_t kMostItemParts = 128;

std::uint64_t chunk_parts_for(std::uint64_t parts) {
  return kLeastChunkParts * (1 + parts / (kLeastChunkParts * kMostChunks));
}

}  // namespace

Offsets::Offsets(Array<std::uint64_t> ends, Totals totals)
    : ends_(std::move(ends)),
      parts_(ends_.size()),
      chunk_parts_(chunk_parts_for(parts_)),
      totals_(std::move(totals)) {}

Offsets::Offsets(Job& job, const std::string& name, std::uint64_t parts, const Measure& measure)
    : parts_(parts), chunk_parts_(chunk_parts_for(parts)) {
  const Results results = job.phase("count " + name, [&](Phase& phase) {
    const auto ends = fresh_array<std::uint64_t>(job, name, parts);
    const Chunks chunks = ends.chunks(chunk_parts_);
    const auto count = [&](std::uint64_t chunk) {
      ends.prefetch(chunks[chunk], Intent::overwrite);
      std::vector<std::uint64_t> sizes(chunks[chunk].size());
      measure(chunks[chunk], sizes);
      phase.max("largest", std::ranges::max(sizes));
      std::partial_sum(sizes.begin(), sizes.end(), sizes.begin());
      ends.put(chunks[chunk].begin, sizes);
      phase.gather("totals", chunk, sizes.back());
    };
    const std::uint64_t each = std::max<std::uint64_t>(
        1, std::min(chunks.count() / job.machines(), kMostItemParts / chunk_parts_));
    phase.for_each({.count = ceil_div(chunks.count(), each), .by_machine = true},
                   [&](std::uint64_t item) {
                     const std::uint64_t end = std::min((item + 1) * each, chunks.count());
                     for (std::uint64_t chunk = item * each; chunk < end; ++chunk) count(chunk);
                   });
  });
  ends_ = job.open<std::uint64_t>(name);
  totals_.largest = results.integer("largest");
  for (const std::uint64_t size : results.gathered<std::uint64_t>("totals")) {
    totals_.chunk_starts.push_back(totals_.chunk_starts.back() + size);
  }
}

std::uint64_t Offsets::start(std::uint64_t part) const {
  if (part == parts_) return total();
  return totals_.chunk_starts[part / chunk_parts_] +
         (part % chunk_parts_ == 0 ? 0 : ends_.get(part - 1));
}

std::uint64_t Offsets::holding(std::uint64_t index) const {
  const std::uint64_t chunk =
      std::ranges::upper_bound(totals_.chunk_starts, index) - totals_.chunk_starts.begin() - 1;
  Range left{chunk * chunk_parts_, std::min((chunk + 1) * chunk_parts_, parts_)};
  while (left.size() > 1) {
    const std::uint64_t middle = left.begin + left.size() / 2;
    (start(middle) <= index ? left.begin : left.end) = middle;
  }
  return left.begin;
}

}  // namespace epocharray::dataflow
