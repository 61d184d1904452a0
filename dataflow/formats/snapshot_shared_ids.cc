#include "dataflow/formats/snapshot_shared_ids.h"

#include <numeric>

#include "base/hash.h"
#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow::hdf5 {
namespace {

/// A bucket is sorted in memory that does not come out of the cache, so it is kept small.
constexpr std::uint64_t kBucketIds = 1 << 18;

/// The greatest that any bucket has is that of all ids.
enum class Repeats : std::uint8_t { none, only_between_pieces, within_a_piece };

Repeats sort_and_compare(std::span<IdInPiece> ids) {
  std::ranges::sort(ids);
  if (std::ranges::adjacent_find(ids) != ids.end()) return Repeats::within_a_piece;
  const bool are_distinct = std::ranges::adjacent_find(ids, {}, &IdInPiece::id) == ids.end();
  return are_distinct ? Repeats::none : Repeats::only_between_pieces;
}

/// An id that many particles have makes its bucket huge. So this stops at the first part that has
/// shown a repeat within a piece.
Repeats repeats_in(const Shuffle& shuffle, std::uint64_t bucket) {
  std::vector<IdInPiece> ids;
  Repeats found = Repeats::none;
  for (const std::uint64_t size = shuffle.size_of(bucket);
       ids.size() < size && found != Repeats::within_a_piece;) {
    const Range part{ids.size(), std::min(size, ids.size() + 2 * kBucketIds)};
    ids.resize(part.end);
    shuffle.read_part(bucket, part, std::as_writable_bytes(std::span(ids).subspan(part.begin)));
    found = sort_and_compare(ids);
  }
  return found;
}

Repeats compare_in_memory(const IdSource& source, std::uint64_t count, Windows& windows) {
  std::vector<IdInPiece> ids;
  ids.reserve(count);
  for (std::uint64_t item = 0; item < source.counts.size(); ++item)
    source.read(item, [&](auto some) { ids.insert(ids.end(), some.begin(), some.end()); });
  windows.release();
  return sort_and_compare(ids);
}

Repeats compare_in_job(Job& job, const IdSource& source, std::uint64_t count, Windows& windows) {
  const Layout layout = basic_layout(measure_cluster(job, "the ids"), count);
  const std::uint64_t items = source.counts.size(), buckets = count / kBucketIds + 1;
  const auto route = [buckets](std::span<const std::byte> bytes, std::span<std::uint32_t> to) {
    const auto* record = reinterpret_cast<const IdInPiece*>(bytes.data());
    for (std::uint32_t& bucket : to) bucket = scramble((record++)->id) % buckets;
  };
  Shuffle shuffle(
      job, layout,
      {"_ids", sizeof(IdInPiece), items, std::ranges::max(source.counts), buckets, route});
  const auto send = [&](Phase& phase, std::uint64_t item) {
    Shuffle::Writer writer(shuffle, phase, item);
    source.read(item, [&](auto some) { writer.add(std::as_bytes(some)); });
    writer.close();
  };
  shuffle.finish(job, run_pass(job, {.name = "shuffle the ids",
                                     .schedule = Schedule::even(items, layout.shards, 1),
                                     .body = send,
                                     .before_sync = [&](Phase&) { windows.release(); }}));
  const auto compare = [&](Phase& phase, std::uint64_t bucket) {
    phase.max("repeats", static_cast<int>(repeats_in(shuffle, bucket)));
  };
  const PassResults results = run_pass(job, {.name = "sort the ids",
                                             .schedule = Schedule::even(buckets, layout.shards, 1),
                                             .body = compare});
  job.phase("drop the ids", [&](Phase&) { shuffle.drop(); });
  return static_cast<Repeats>(results.integer("repeats", Reduce::max));
}

}  // namespace

bool only_pieces_share_ids(Job* job, const IdSource& source, Windows& windows) {
  const std::uint64_t count = std::reduce(source.counts.begin(), source.counts.end());
  const Repeats found = job != nullptr ? compare_in_job(*job, source, count, windows)
                                       : compare_in_memory(source, count, windows);
  return found == Repeats::only_between_pieces;
}

}  // namespace epocharray::dataflow::hdf5
