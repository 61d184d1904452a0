// Finds how often the commonest of a million keys occurs. It shuffles the keys into buckets that
// each fit in memory, so the same program would work on far more keys than that.
#include <dataflow/shuffle/shuffle.h>

#include <cstdio>
#include <epocharray/epocharray.hpp>
#include <unordered_map>

namespace ea = epocharray;
using namespace ea::dataflow;
using Key = std::uint64_t;

constexpr std::uint64_t kBuckets = 16;

void route(std::span<const std::byte> records, std::span<std::uint32_t> buckets) {
  const Key* keys = reinterpret_cast<const Key*>(records.data());
  for (std::size_t i = 0; i < buckets.size(); ++i) buckets[i] = mix(keys[i]) % kBuckets;
}

int main() {
  auto job = ea::Job::join();
  auto keys = job.array<Key>("keys", 1'000'000);
  job.phase("fill", [&](ea::Phase& phase) {
    phase.for_each(keys.chunks(), [&](ea::Range range) {
      std::uint64_t index = range.begin;
      for (Key& key : keys.overwrite(range)) {
        key = index * index % 1000;
        ++index;
      }
    });
  });

  const Layout layout = basic_layout(measure_cluster(job, "keys"), keys.size());
  const Shuffle by_key = shuffle_array(job, "by_key", keys, layout, kBuckets, route);
  const ea::Results results = job.phase("count", [&](ea::Phase& phase) {
    phase.for_each(kBuckets, [&](std::uint64_t bucket) {
      std::vector<Key> arrived(by_key.size_of(bucket));
      by_key.read(bucket, std::as_writable_bytes(std::span(arrived)));
      std::unordered_map<Key, std::int64_t> counts;
      std::int64_t most = 0;
      for (const Key key : arrived) most = std::max(most, ++counts[key]);
      phase.max("most", most);
    });
  });
  by_key.drop();
  if (job.rank() == 0) std::printf("the commonest key occurs %ld times\n", results.integer("most"));
}
