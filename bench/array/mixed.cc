#include <cmath>
#include <deque>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/array/loss_trace.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr double kSecondsPerSync = 10;
constexpr uint64_t kReadWords = 1024 / 8;
constexpr uint64_t kWriteWords = 4096 / 8;
/// How many operations ahead a worker knows what it will do. A tenth of them may miss.
constexpr size_t kLookAhead = 256;
constexpr std::array kCounters{"loads", "peer_fetches", "part_fetches", "disk_reads",
                               "network_bytes"};
constexpr std::array kRoundSums{"checkouts", "refused", "cpu_us"};

/// Each KiB starts with a tag that says which worker wrote it in which round, and the rest follows
/// from that tag. So any read can be checked, and a read that sees another worker's uncommitted
/// write is caught.
uint64_t tag_of(uint64_t round, int rank) { return round << 32 | static_cast<uint32_t>(rank); }
uint64_t round_of(uint64_t tag) { return tag >> 32; }

void fill_tagged(std::span<uint64_t> words, uint64_t first, uint64_t seed, uint64_t tag) {
  fill(words, seed + tag, first);
  for (size_t place = 0; place < words.size(); place += kReadWords) {
    words[place] = tag ^ word_at(seed, first + place);
  }
}

struct Operation {
  uint64_t block = 0;
  uint64_t place = 0;
  bool is_write = false;
};

/// One worker's part of one round.
class Round {
 public:
  Round(Job& job, const Words& array, uint64_t seed, uint64_t round)
      : array_(array),
        seed_(seed),
        tag_(tag_of(round, job.rank())),
        random_(scramble(seed + tag_)),
        zipf_(block_count(array), seed),
        own_(own_blocks(job, array)),
        window_(std::min(own_.size(), job.cache_bytes() / job.block_bytes() / 2)),
        window_start_((round - 1) * window_ / 10) {}

  void run(Phase& phase, double seconds, std::optional<LossTrace>& trace) {
    const Stopwatch watch;
    Latencies latencies;
    int64_t checkouts = 0;
    int64_t refused = 0;
    for (double before = 0; before < seconds;) {
      while (coming_.size() < kLookAhead) plan();
      try {
        perform(coming_.front());
        ++checkouts;
      } catch (const Overlap&) {
        ++refused;  // Another worker has written this page of a popular block in this round.
      }
      coming_.pop_front();
      const double now = watch.seconds();
      latencies.record(now - std::exchange(before, now));
      if (trace) trace->note_request();
    }
    if (trace) trace->contribute(phase);
    phase.sum("checkouts", checkouts);
    phase.sum("refused", refused);
    latencies.contribute(phase, "latencies");
  }

 private:
  void plan() {
    Operation operation;
    operation.is_write = random_() % 100 == 0;
    operation.block = random_() % 10 == 0 || window_ == 0
                          ? zipf_(random_)
                          : own_.begin + (window_start_ + random_() % window_) % own_.size();
    const uint64_t words = operation.is_write ? kWriteWords : kReadWords;
    operation.place = random_() % (array_.records_per_block() / words) * words;
    const uint64_t first = block_range(array_, operation.block).begin + operation.place;
    array_.prefetch({first, first + words}, operation.is_write ? Intent::overwrite : Intent::read);
    coming_.push_back(operation);
  }

  void perform(const Operation& operation) const {
    const uint64_t first = block_range(array_, operation.block).begin + operation.place;
    if (operation.is_write) {
      return fill_tagged(array_.overwrite({first, first + kWriteWords}).span(), first, seed_, tag_);
    }
    const Checkout<const uint64_t> words = array_.read({first, first + kReadWords});
    const uint64_t tag = words[0] ^ word_at(seed_, first);
    verify(words.span().subspan(1), seed_ + tag, first + 1);
    if (round_of(tag) >= round_of(tag_) && tag != tag_) {
      throw std::runtime_error("a read saw another worker's write before the sync");
    }
  }

  const Words& array_;
  const uint64_t seed_;
  const uint64_t tag_;
  Random random_;
  const Zipf zipf_;
  const Range own_;
  const uint64_t window_;
  const uint64_t window_start_;
  std::deque<Operation> coming_;
};

}  // namespace

Figures mixed(Job& job, const MixedOptions& options) {
  const auto blocks = static_cast<uint64_t>(options.array_over_cache *
                                            static_cast<double>(blocks_in_all_caches(job)));
  if (blocks == 0) throw UsageError("--array-over-cache leaves the array without a block");
  const bool was_restarted = job.was_under_way();
  if (options.loses_machine && !was_restarted && job.machines() < 3)
    throw UsageError("--lose-machine needs three machines, so that two are left");
  const Words array = create(job, "bench-mixed", blocks);
  const Stopwatch loading;
  write_own_blocks(job, array, [&](std::span<uint64_t> words, uint64_t first) {
    fill_tagged(words, first, options.seed, 0);
  });
  const double load_seconds = loading.seconds();

  Totals totals;
  Latencies latencies;
  Figures rates = Figures::array();
  Figures of_loss = Figures::object();
  const Stopwatch watch;
  const auto rounds = static_cast<uint64_t>(std::ceil(options.seconds / kSecondsPerSync));
  for (uint64_t round = 1; round <= rounds; ++round) {
    const Stopwatch lap;
    const double cpu_before = cpu_seconds();
    const double seconds = options.seconds / static_cast<double>(rounds);
    std::optional<LossTrace> trace;
    if (options.loses_machine && round == rounds && !was_restarted) trace.emplace(job, seconds);
    const Results results = job.phase("mixed", [&](Phase& phase) {
      const CounterWatch counters(job);
      Round(job, array, options.seed, round).run(phase, seconds, trace);
      counters.contribute(phase, kCounters);
      phase.sum("cpu_us", std::llround(1e6 * (cpu_seconds() - cpu_before)));
      phase.max("rss", std::max(peak_rss_bytes(), job.cache_bytes()) - job.cache_bytes());
    });
    if (options.loses_machine && round == rounds) of_loss = LossTrace::figures_of(results);
    add_sums(totals, results, kCounters);
    add_sums(totals, results, kRoundSums);
    totals["rss"] = static_cast<double>(results.integer("rss"));
    latencies += Latencies(results, "latencies");
    rates.push_back(std::round(static_cast<double>(results.integer("checkouts")) / lap.seconds()));
  }
  const double seconds = watch.seconds();
  array.drop();
  Figures figures{
      {"blocks", blocks},
      {"load_seconds", load_seconds},
      {"seconds", seconds},
      {"checkouts_per_s", totals["checkouts"] / seconds},
      {"checkouts_per_s_by_round", rates},
      {"hit_rate", 1 - (totals["loads"] + totals["part_fetches"]) / totals["checkouts"]},
      {"p50_us", latencies.quantile_seconds(0.5) * 1e6},
      {"p99_us", latencies.quantile_seconds(0.99) * 1e6},
      {"peer_fetches_per_s", totals["peer_fetches"] / seconds},
      {"part_fetches_per_s", totals["part_fetches"] / seconds},
      {"network_bytes_per_checkout", totals["network_bytes"] / totals["checkouts"]},
      {"cpu_us_per_checkout", totals["cpu_us"] / totals["checkouts"]},
      {"sync_seconds", seconds - options.seconds},
      {"disk_reads_per_s", totals["disk_reads"] / seconds},
      {"refused_per_s", totals["refused"] / seconds},
      {"rss_over_cache_mib", totals["rss"] / (1 << 20)}};
  figures.update(of_loss);
  return figures;
}

}  // namespace epocharray::bench
