#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kHotBlocks = 64;
constexpr std::array kCounters{"redirects", "stampedes", "tree_fetches", "hedges"};

/// One worker's part. Each epoch has a set of blocks of its own, which rank 0 writes and so owns.
class HotReader {
 public:
  HotReader(Job& job, const Words& array) : job_(job), array_(array) {}

  void write_set(uint64_t set, uint64_t key) const {
    if (job_.rank() != 0) return;
    for (uint64_t block = set * kHotBlocks; block < (set + 1) * kHotBlocks; ++block) {
      write_block(array_, block, key);
    }
  }

  /// Collective.
  void rewrite_and_read(uint64_t set, uint64_t key) {
    // Peers that are quicker out of a sync fetch before this worker's next phase has begun, so the
    // blocks that it sends are counted over both phases.
    const CounterWatch counters(job_);
    job_.phase("rewrite", [&](Phase&) { write_set(set, key); });
    const Stopwatch epoch;
    job_.phase("read", [&](Phase&) { read_set(set, key); });
    seconds_ += epoch.seconds();
    reads_ += kHotBlocks;
    most_blocks_sent_ = std::max(most_blocks_sent_, counters.rise("blocks_sent"));
  }

  void report(const Phase& phase) const {
    const auto counters = job_.counters();
    waits_.contribute(phase, "waits");
    later_waits_.contribute(phase, "later waits");
    first_waits_.contribute(phase, "first waits");
    for (const char* name : kCounters) phase.sum(name, counters.at(name));
    phase.max("copies", counters.at("max_copies_sent"));
    phase.max("blocks", most_blocks_sent_);
    phase.max("aborts", counters.at("aborts"));
    phase.max("seconds", seconds_);
    phase.sum("reads", reads_);
  }

 private:
  void read_set(uint64_t set, uint64_t key) {
    for (uint64_t index = 0; index < kHotBlocks; ++index) {
      // All workers read in the same order, which read-ahead can't guess.
      const Range range = block_range(array_, set * kHotBlocks + permute(index, kHotBlocks, key));
      const Stopwatch wait;
      const Checkout<const uint64_t> words = array_.read(range);
      const double waited_s = wait.seconds();
      waits_.record(waited_s);
      if (index == 0) first_waits_.record(waited_s);
      if (set > 0) later_waits_.record(waited_s);
      verify(words.span(), key, range.begin);
    }
  }

  Job& job_;
  const Words& array_;
  Latencies waits_;
  Latencies first_waits_;  // For the first block of each epoch.
  Latencies later_waits_;  // After the first epoch, in which everyone has to connect to the owner.
  uint64_t most_blocks_sent_ = 0;
  uint64_t reads_ = 0;
  double seconds_ = 0;
};

}  // namespace

Figures hot(Job& job, const HotOptions& options) {
  // Large, though mostly unwritten, so that one worker's fair share can include all the hot blocks.
  const auto sets = static_cast<uint64_t>(options.epochs);
  const Words array = create(job, "bench-hot", kHotBlocks * sets << 16);
  HotReader reader(job, array);
  job.phase("write", [&](Phase&) {
    for (uint64_t set = 0; set < sets; ++set) reader.write_set(set, options.seed);
  });
  for (uint64_t set = 0; set < sets; ++set) reader.rewrite_and_read(set, options.seed + 1 + set);
  const Results results = job.phase("report", [&](Phase& phase) { reader.report(phase); });
  array.drop();

  const auto wait_ms = [&](const char* name, double fraction) {
    return Latencies(results, name).quantile_seconds(fraction) * 1e3;
  };
  Figures figures = {
      {"epochs", options.epochs},
      {"max_copies_sent", results.integer("copies")},
      {"max_blocks_sent", results.integer("blocks")},
      {"p50_ms", wait_ms("waits", 0.5)},
      {"p99_ms", wait_ms("waits", 0.99)},
      {"first_read_p50_ms", wait_ms("first waits", 0.5)},
      {"later_epochs_p99_ms", wait_ms("later waits", 0.99)},
      {"reads_per_s", static_cast<double>(results.integer("reads")) / results.real("seconds")},
      {"aborts", results.integer("aborts")}};
  for (const char* name : kCounters) figures[name] = results.integer(name);
  return figures;
}

}  // namespace epocharray::bench
