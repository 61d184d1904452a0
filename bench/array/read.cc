#include <deque>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kWordsVerified = 8;
constexpr std::array kCounters{"loads", "disk_reads", "peer_fetches"};

std::function<uint64_t(Random&)> block_source(const Job& job, const Words& array,
                                              const ReadOptions& options) {
  const uint64_t blocks = block_count(array);
  if (options.pattern == "zipf") return Zipf(blocks, options.seed);
  if (options.pattern == "uniform") return [blocks](Random& random) { return random() % blocks; };
  // Everyone scans the whole array, from a place of their own.
  return [blocks, next = own_blocks(job, array).begin](Random&) mutable { return next++ % blocks; };
}

/// One worker's reads. They go on from one phase to the next with the same sequence of blocks.
class Reader {
 public:
  Reader(const Job& job, const Words& array, const ReadOptions& options)
      : job_(job),
        array_(array),
        options_(options),
        random_(scramble(options.seed) + job.rank()),
        next_block_(block_source(job, array, options)) {}

  void run(Phase& phase, double seconds) {
    const CounterWatch counters(job_);
    const Stopwatch watch;
    Latencies latencies;
    int64_t operations = 0;
    for (double before = 0; before < seconds; ++operations) {
      read_next();
      const double now = watch.seconds();
      latencies.record(now - std::exchange(before, now));
    }
    phase.sum("rate", static_cast<double>(operations) / watch.seconds());
    phase.sum("operations", operations);
    latencies.contribute(phase, "latencies");
    counters.contribute(phase, kCounters);
  }

 private:
  void read_next() {
    while (coming_.size() <= options_.prefetch) {
      coming_.push_back(next_block_(random_));
      if (options_.prefetch > 0) array_.prefetch(block_range(array_, coming_.back()));
    }
    const Range range = block_range(array_, coming_.front());
    coming_.pop_front();
    const uint64_t place = random_() % (range.size() / kWordsVerified) * kWordsVerified;
    verify(array_.read(range).span().subspan(place, kWordsVerified), options_.seed,
           range.begin + place);
  }

  const Job& job_;
  const Words& array_;
  const ReadOptions& options_;
  Random random_;
  const std::function<uint64_t(Random&)> next_block_;
  std::deque<uint64_t> coming_;
};

}  // namespace

Figures read(Job& job, const ReadOptions& options) {
  const Words array =
      create(job, "bench-read", std::max<uint64_t>(1, options.bytes / job.block_bytes()));
  write_version(job, array, options.seed);
  Reader reader(job, array, options);
  // The caches start out with what was written last, which no pattern would have put there.
  job.phase("warm up", [&](Phase& phase) { reader.run(phase, options.seconds / 2); });
  const Results results =
      job.phase("read", [&](Phase& phase) { reader.run(phase, options.seconds); });
  array.drop();

  const double rate = results.real("rate");
  const auto per_operation = [&](const char* name) {
    return static_cast<double>(results.integer(name)) /
           static_cast<double>(results.integer("operations"));
  };
  const Latencies latencies(results, "latencies");
  const auto block_mb = static_cast<double>(job.block_bytes()) / 1e6;
  return {{"pattern", options.pattern},
          {"prefetch", options.prefetch},
          {"bytes", options.bytes},
          {"ops_per_s", rate},
          {"mb_per_s", rate * block_mb},
          {"p50_us", latencies.quantile_seconds(0.5) * 1e6},
          {"p99_us", latencies.quantile_seconds(0.99) * 1e6},
          // A block that had to be prefetched was no hit.
          {"hit_rate", std::max(0.0, 1 - per_operation("loads"))},
          {"disk_mb_per_s", rate * per_operation("disk_reads") * block_mb},
          {"peer_fetches_per_s", rate * per_operation("peer_fetches")}};
}

}  // namespace epocharray::bench
