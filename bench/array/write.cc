#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kBlocksAhead = 16;
constexpr std::array kCounters{"claim_round_trips", "write_checkouts", "disk_writes"};

/// Every worker writes its own slice of every block, one checkout at a time.
void write_interleaved(Job& job, const Words& array, uint64_t key) {
  job.phase("write interleaved", [&](Phase&) {
    const Range slice = share_of(job, array.records_per_block());
    for (uint64_t block = 0; block < block_count(array) && !slice.empty(); ++block) {
      const uint64_t first = block_range(array, block).begin + slice.begin;
      fill(array.overwrite({first, first + slice.size()}).span(), key, first);
    }
  });
}

/// From the other end, so that the blocks come from the disks and not from their writers' caches.
void verify_all(Job& job, const Words& array, uint64_t key) {
  job.phase("verify", [&](Phase&) {
    const Range own = own_blocks(job, array);
    const auto mirrored = [&](uint64_t block) {
      return block_range(array, block_count(array) - 1 - block);
    };
    for (uint64_t block = own.begin; block < own.end; ++block) {
      if (block + kBlocksAhead < own.end) array.prefetch(mirrored(block + kBlocksAhead));
      const Range range = mirrored(block);
      verify(array.read(range).span(), key, range.begin);
    }
  });
}

}  // namespace

Figures write(Job& job, const WriteOptions& options) {
  const Words array =
      create(job, "bench-write", std::max<uint64_t>(1, options.bytes / job.block_bytes()));
  write_version(job, array, options.seed);

  const uint64_t key = options.seed + 1;
  const CounterWatch counters(job);
  const Stopwatch watch;
  const double cpu_seconds_before = cpu_seconds();
  if (options.pattern == "partitioned") {
    write_version(job, array, key);
  } else {
    write_interleaved(job, array, key);
  }
  const double seconds = watch.seconds();
  const double own_cpu_seconds = cpu_seconds() - cpu_seconds_before;
  const Results results = job.phase("report", [&](Phase& phase) {
    phase.max("seconds", seconds);
    phase.sum("cpu_seconds", own_cpu_seconds);
    counters.contribute(phase, kCounters);
  });
  verify_all(job, array, key);

  const auto total = [&](const char* name) { return static_cast<double>(results.integer(name)); };
  const auto blocks = static_cast<double>(block_count(array));
  const double mb = blocks * static_cast<double>(job.block_bytes()) / 1e6;
  array.drop();
  return {
      {"pattern", options.pattern},
      {"bytes", options.bytes},
      {"seconds", results.real("seconds")},
      {"mb_per_s", mb / results.real("seconds")},
      {"cpu_seconds_per_gb", results.real("cpu_seconds") / mb * 1e3},
      {"claim_round_trips_per_1000", 1000 * total("claim_round_trips") / total("write_checkouts")},
      {"disk_writes_per_block", total("disk_writes") / blocks}};
}

}  // namespace epocharray::bench
