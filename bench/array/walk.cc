#include <cmath>
#include <deque>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kRowWords = 256 / 8;
constexpr uint64_t kLeastWords = 16 / 8;
constexpr uint64_t kMostWords = 512 / 8;
constexpr std::array kCounters{"read_misses",   "disk_bytes_read",   "scrubbed_bytes",
                               "network_bytes", "claim_round_trips", "claim_wait_ns"};
constexpr size_t kAnnouncedWrites = 32;

/// The last two bits of each word tell which stage has written it.
enum Stage : uint64_t { kLoaded, kWritten, kMixed, kStageMask };

/// One thread's way through the array. The walkers own stripes of 512 bytes in turn, so that they
/// write into the same blocks but never overlap.
class Walker {
 public:
  Walker(const Words& array, const WalkOptions& options, uint64_t id, uint64_t walkers, Stage stage)
      : array_(array),
        options_(options),
        id_(id),
        walkers_(walkers),
        stage_(stage),
        zipf_(array.size() / kRowWords, options.seed),
        random_(word_at(options.seed + stage, id)) {}

  static uint64_t word(const WalkOptions& options, uint64_t index, Stage stage) {
    const uint64_t mask = options.is_compressible ? UINT32_MAX : UINT64_MAX;
    return (word_at(options.seed, index) & mask & ~kStageMask) | stage;
  }

  /// The bytes that it finds decide where the next step goes.
  void read() {
    const uint64_t first = zipf_(random_) * kRowWords;
    const uint64_t block_end = block_range(array_, first / array_.records_per_block()).end;
    const uint64_t last_word = check({first, std::min(first + draw_words(), block_end)}, kLoaded);
    random_.discard(last_word >> 2 & 1);
  }

  void write() { write_at(draw_own_range()); }

  /// As `write`, for a program that knows its next writes.
  void write_announced() {
    while (announced_.size() <= kAnnouncedWrites) {
      array_.prefetch(announced_.emplace_back(draw_own_range()), Intent::overwrite);
    }
    write_at(announced_.front());
    announced_.pop_front();
  }

  /// Checks what `write` has written at this step of an equal walker.
  void check_write() { check(draw_own_range(), stage_); }

  void read_or_write() {
    if (std::bernoulli_distribution(options_.writes)(random_)) return write();
    read();
  }

 private:
  void write_at(Range range) {
    const Checkout<uint64_t> words = array_.overwrite(range);
    for (uint64_t index = range.begin; uint64_t & value : words) {
      value = word(options_, index++, stage_);
    }
  }

  uint64_t draw_words() { return kLeastWords + random_() % (kMostWords - kLeastWords + 1); }

  Range draw_own_range() {
    const uint64_t turns = array_.size() / kMostWords / walkers_;
    const uint64_t turn = zipf_(random_) * kRowWords / kMostWords / walkers_ % turns;
    const uint64_t first = (turn * walkers_ + id_) * kMostWords;
    return {first, first + draw_words()};
  }

  /// Returns the last word.
  uint64_t check(Range range, Stage earliest) const {
    uint64_t last = 0;
    for (uint64_t index = range.begin; const uint64_t value : array_.read(range)) {
      const auto stage = static_cast<Stage>(value & kStageMask);
      if (stage < earliest || stage > stage_ || value != word(options_, index, stage)) {
        throw std::runtime_error("wrong answer in word " + std::to_string(index));
      }
      last = value;
      ++index;
    }
    return last;
  }

  const Words& array_;
  const WalkOptions& options_;
  const uint64_t id_;
  const uint64_t walkers_;
  const Stage stage_;
  const Zipf zipf_;
  Random random_;
  std::deque<Range> announced_;
};

struct Costs {
  Totals totals;
  Latencies latencies;

  /// 0 if there was nothing to count.
  static double per(double amount, double count) { return count > 0 ? amount / count : 0; }
};

/// Lets a walker on each thread of the job take `steps` steps. The totals are of all workers, with
/// the sync.
Costs run_stage(Job& job, const Words& array, const WalkOptions& options, Stage stage,
                uint64_t steps, void (Walker::*step)()) {
  const auto walkers = static_cast<uint64_t>(job.size()) * job.threads();
  const CounterWatch counters(job);
  const double cpu_before = cpu_seconds();
  const Stopwatch watch;
  const Results walked = job.phase("walk", [&](Phase& phase) {
    phase.for_each(walkers, [&](uint64_t id) {
      Walker walker(array, options, id, walkers, stage);
      Latencies latencies;
      for (uint64_t taken = 0; taken < steps; ++taken) {
        const Stopwatch lap;
        (walker.*step)();
        latencies.record(lap.seconds());
      }
      latencies.contribute(phase, "latencies");
    });
  });
  Costs costs{{{"seconds", watch.seconds()}, {"steps", static_cast<double>(steps * walkers)}},
              Latencies(walked, "latencies")};
  const Results counted = job.phase("count", [&](Phase& phase) {
    phase.sum("cpu_us", std::llround(1e6 * (cpu_seconds() - cpu_before)));
    counters.contribute(phase, kCounters);
  });
  add_sums(costs.totals, counted, kCounters);
  add_sums(costs.totals, counted, std::array{"cpu_us"});
  return costs;
}

}  // namespace

Figures walk(Job& job, const WalkOptions& options) {
  const auto blocks = static_cast<uint64_t>(options.array_over_cache *
                                            static_cast<double>(blocks_in_all_caches(job)));
  if (blocks * job.block_bytes() < kMostWords * sizeof(uint64_t) * job.size() * job.threads())
    throw UsageError("--array-over-cache leaves the array without a stripe for each thread");
  const Words array = create(job, "bench-walk", blocks);
  write_own_blocks(job, array, [&](std::span<uint64_t> words, uint64_t index) {
    for (uint64_t& value : words) value = Walker::word(options, index++, kLoaded);
  });

  const auto writes = static_cast<uint64_t>(std::ceil(options.writes * double(options.steps)));
  Totals read = run_stage(job, array, options, kLoaded, options.steps, &Walker::read).totals;
  Totals written = run_stage(job, array, options, kWritten, writes, &Walker::write).totals;
  run_stage(job, array, options, kWritten, writes, &Walker::check_write);
  Totals announced =
      run_stage(job, array, options, kWritten, writes, &Walker::write_announced).totals;
  Costs mixed = run_stage(job, array, options, kMixed, options.steps, &Walker::read_or_write);
  array.drop();

  const double misses = read["read_misses"];
  return {
      {"blocks", blocks},
      {"misses_per_read", misses / read["steps"]},
      {"cpu_us_per_miss", Costs::per(read["cpu_us"], misses)},
      {"disk_bytes_per_miss", Costs::per(read["disk_bytes_read"] - read["scrubbed_bytes"], misses)},
      {"network_bytes_per_miss", Costs::per(read["network_bytes"], misses)},
      {"cpu_us_per_small_write", Costs::per(written["cpu_us"], written["steps"])},
      {"claims_per_small_write", Costs::per(written["claim_round_trips"], written["steps"])},
      {"wait_us_per_small_write", Costs::per(written["claim_wait_ns"] / 1e3, written["steps"])},
      {"cpu_us_per_announced_write", Costs::per(announced["cpu_us"], announced["steps"])},
      {"wait_us_per_announced_write",
       Costs::per(announced["claim_wait_ns"] / 1e3, announced["steps"])},
      {"checkouts_per_s", mixed.totals["steps"] / mixed.totals["seconds"]},
      {"p50_us", mixed.latencies.quantile_seconds(0.5) * 1e6},
      {"p99_us", mixed.latencies.quantile_seconds(0.99) * 1e6}};
}

}  // namespace epocharray::bench
