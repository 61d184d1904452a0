#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/array/measure.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kHotBlocks = 64;
constexpr const char* kCounted[] = {"redirects", "stampedes", "tree_fetches", "hedges"};

}  // namespace

Figures hot(Job& job, const HotOptions& options) {
  // Large, though mostly unwritten, so that one worker's fair share can include all the hot blocks.
  const auto sets = static_cast<uint64_t>(options.epochs);
  const Words array = create(job, "bench-hot", kHotBlocks * sets << 16);
  const auto write_set = [&](uint64_t set, uint64_t key) {
    for (uint64_t block = set * kHotBlocks; block < (set + 1) * kHotBlocks; ++block) {
      const Range range = block_range(array, block);
      fill(array.overwrite(range).span(), key, range.begin);
    }
  };
  job.phase("write", [&](Phase&) {
    for (uint64_t set = 0; set < sets && job.rank() == 0; ++set) write_set(set, options.seed);
  });

  Latencies waits;
  Latencies first_waits;
  Latencies later_waits;  // After the epoch in which everyone first calls the owner.
  uint64_t blocks_sent = 0;
  double seconds = 0;
  for (uint64_t set = 0; set < sets; ++set) {
    const uint64_t key = options.seed + 1 + set;
    // Peers that are quicker out of a sync fetch before this worker's next phase has begun.
    const CounterWatch counters(job);
    job.phase("rewrite", [&](Phase&) {
      if (job.rank() == 0) write_set(set, key);
    });
    const Stopwatch epoch;
    job.phase("read", [&](Phase&) {
      for (uint64_t index = 0; index < kHotBlocks; ++index) {
        // All in the same order, and one that read-ahead can't guess.
        const Range range = block_range(array, set * kHotBlocks + permute(index, kHotBlocks, key));
        const Stopwatch wait;
        const Checkout<const uint64_t> words = array.read(range);
        const double waited_s = wait.seconds();
        waits.record(waited_s);
        if (index == 0) first_waits.record(waited_s);
        if (set > 0) later_waits.record(waited_s);
        verify(words.span(), key, range.begin);
      }
    });
    seconds += epoch.seconds();
    blocks_sent = std::max(blocks_sent, counters.rise("blocks_sent"));
  }

  const Results results = job.phase("report", [&](Phase& phase) {
    const auto counters = job.counters();
    waits.contribute(phase, "waits");
    later_waits.contribute(phase, "later waits");
    first_waits.contribute(phase, "first waits");
    for (const char* name : kCounted) phase.sum(name, counters.at(name));
    phase.max("copies", counters.at("max_copies_sent"));
    phase.max("blocks", blocks_sent);
    phase.max("aborts", counters.at("aborts"));
    phase.max("seconds", seconds);
    phase.sum("reads", kHotBlocks * sets);
  });
  array.drop();
  const Latencies all(results, "waits");
  Figures figures = {
      {"epochs", options.epochs},
      {"max_copies_sent", results.integer("copies")},
      {"max_blocks_sent", results.integer("blocks")},
      {"p50_ms", all.quantile_seconds(0.5) * 1e3},
      {"p99_ms", all.quantile_seconds(0.99) * 1e3},
      {"first_read_p50_ms", Latencies(results, "first waits").quantile_seconds(0.5) * 1e3},
      {"later_epochs_p99_ms", Latencies(results, "later waits").quantile_seconds(0.99) * 1e3},
      {"reads_per_s", static_cast<double>(results.integer("reads")) / results.real("seconds")},
      {"aborts", results.integer("aborts")}};
  for (const char* name : kCounted) figures[name] = results.integer(name);
  return figures;
}

}  // namespace epocharray::bench
