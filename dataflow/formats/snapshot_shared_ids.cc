#include "dataflow/formats/snapshot_shared_ids.h"

#include <numeric>

#include "base/hash.h"
#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow::hdf5 {
namespace {

/// A bucket is sorted in memory that does not come out of the cache, so it is kept small.
constexpr std::uint64_t kBucketIds = 1 << 18;

/// It sorts `ids`, and leaves out the repeats within a piece.
bool are_shared(std::vector<IdInPiece>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return std::ranges::adjacent_find(ids, {}, &IdInPiece::id) != ids.end();
}

/// An id that many particles have makes its bucket huge, so this reads a part at a time.
bool are_shared_in(const Shuffle& shuffle, std::uint64_t bucket) {
  std::vector<IdInPiece> ids;
  const std::uint64_t size = shuffle.size_of(bucket);
  for (std::uint64_t first = 0; first < size; first += 2 * kBucketIds) {
    const Range part{first, std::min(size, first + 2 * kBucketIds)};
    ids.resize(ids.size() + part.size());
    shuffle.read_part(bucket, part, std::as_writable_bytes(std::span(ids).last(part.size())));
    if (are_shared(ids)) return true;
  }
  return false;
}

bool compare_in_memory(const IdSource& source, std::uint64_t count, Windows& windows) {
  std::vector<IdInPiece> ids;
  ids.reserve(count);
  for (std::uint64_t item = 0; item < source.counts.size(); ++item)
    source.read(item, [&](auto some) { ids.insert(ids.end(), some.begin(), some.end()); });
  windows.release();
  return are_shared(ids);
}

bool compare_in_job(Job& job, const IdSource& source, std::uint64_t count, Windows& windows) {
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
    phase.max("repeats", static_cast<int>(are_shared_in(shuffle, bucket)));
  };
  const PassResults results = run_pass(job, {.name = "sort the ids",
                                             .schedule = Schedule::even(buckets, layout.shards, 1),
                                             .body = compare});
  job.phase("drop the ids", [&](Phase&) { shuffle.drop(); });
  return results.integer("repeats", Reduce::max) != 0;
}

}  // namespace

bool do_pieces_share_ids(Job* job, const IdSource& source, Windows& windows) {
  const std::uint64_t count = std::reduce(source.counts.begin(), source.counts.end());
  return job != nullptr ? compare_in_job(*job, source, count, windows)
                        : compare_in_memory(source, count, windows);
}

}  // namespace epocharray::dataflow::hdf5
