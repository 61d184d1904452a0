#include "base/ids.h"
#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kArrayOverCaches = 4;
constexpr uint64_t kTenths = 10;
/// Each epoch rewrites a tenth of the reused blocks, and those must miss once. With three touches
/// in an epoch, the best possible hit rate is 96.7%.
constexpr int kTouchesPerEpoch = 3;
constexpr uint64_t kScanAheadBlocks = 8;
constexpr uint64_t kWordsVerified = 8;
/// The disks' growth is measured from their size after this many epochs.
constexpr int kSettlingEpochs = 10;
constexpr std::array kCounters{"prefetches", "prefetches_evicted_unused"};
constexpr std::array kLoadSums{"hits", "touches"};

/// One worker's reads and writes. The array's tenths are rewritten in turn, each with the number
/// of the epoch as its key.
class Load {
 public:
  Load(Job& job, const Words& array, const PressureOptions& options)
      : job_(job), array_(array), options_(options), blocks_(block_count(array)) {}

  void run(Phase& phase, int epoch) {
    const auto cache_blocks = static_cast<double>(job_.cache_bytes() / job_.block_bytes());
    const auto pinned = static_cast<uint64_t>(cache_blocks * options_.pinned);
    const auto reused = static_cast<uint64_t>(cache_blocks * options_.reused);
    const auto chosen = [&](uint64_t index) {
      return permute(index, blocks_, options_.seed + job_.rank());
    };
    std::vector<Checkout<const uint64_t>> pins;
    for (uint64_t index = 0; index < pinned; ++index) pins.push_back(read(chosen(index), epoch));
    int64_t hits = 0;
    for (int touch = 0; touch < kTouchesPerEpoch; ++touch) {
      for (uint64_t index = pinned; index < pinned + reused; ++index) {
        hits += array_.cached(block_range(array_, chosen(index)).begin) ? 1 : 0;
        read(chosen(index), epoch);
      }
      scan(static_cast<uint64_t>(2 * cache_blocks), epoch);
    }
    rewrite(epoch);
    phase.sum("hits", hits);
    phase.sum("touches", kTouchesPerEpoch * reused);
  }

 private:
  Checkout<const uint64_t> read(uint64_t block, int epoch) const {
    const Range range = block_range(array_, block);
    Checkout<const uint64_t> words = array_.read(range);
    int written = epoch - 1;  // The latest committed epoch that rewrote its tenth, or 0.
    while (written > 0 && written % kTenths != block / (blocks_ / kTenths)) --written;
    const uint64_t place = scramble(block + epoch) % (range.size() - kWordsVerified);
    verify(words.span().subspan(place, kWordsVerified), options_.seed + written,
           range.begin + place);
    return words;
  }

  void scan(uint64_t count, int epoch) {
    const uint64_t start = own_blocks(job_, array_).begin + scanned_;
    for (uint64_t step = 0; step < count + kScanAheadBlocks; ++step) {
      if (step < count) array_.prefetch(block_range(array_, (start + step) % blocks_));
      if (step >= kScanAheadBlocks) read((start + step - kScanAheadBlocks) % blocks_, epoch);
    }
    scanned_ += count;
  }

  void rewrite(int epoch) const {
    const uint64_t tenth = blocks_ / kTenths;
    const Range own = share_of(job_, tenth, blocks_per_extent(array_));
    for (uint64_t block = own.begin; block < own.end; ++block) {
      write_block(array_, epoch % kTenths * tenth + block, options_.seed + epoch);
    }
  }

  Job& job_;
  const Words& array_;
  const PressureOptions& options_;
  const uint64_t blocks_;
  uint64_t scanned_ = 0;
};

void create_or_drop_second(Job& job, uint64_t blocks, uint64_t key) {
  const std::string name = "bench-pressure-second";
  if (job.exists(name)) return job.open(name).drop();
  const Words second = create(job, name, blocks);
  const Range own = own_blocks(job, second);
  for (uint64_t block = own.begin; block < own.end; ++block) {
    fill(second.overwrite(block_range(second, block)).span(), key, block);
  }
}

}  // namespace

Figures pressure(Job& job, const PressureOptions& options) {
  const uint64_t tenth =
      (kArrayOverCaches * blocks_in_all_caches(job) / kTenths + kExtentBlocks - 1) / kExtentBlocks *
      kExtentBlocks;
  const Words array = create(job, "bench-pressure", tenth * kTenths);
  write_version(job, array, options.seed);

  Load load(job, array, options);
  Totals totals;
  double settled_disk = 0;
  double peak_disk = 0;
  const Stopwatch watch;
  for (int epoch = 1; epoch <= options.epochs + 1; ++epoch) {
    // An epoch's use of the disk is known only in the next one, so a last epoch runs without load.
    const Results results = job.phase("pressure", [&](Phase& phase) {
      const CounterWatch counters(job);
      phase.sum("disk", job.counters().at("prepared_disk_bytes"));
      if (epoch > options.epochs) return;
      load.run(phase, epoch);
      create_or_drop_second(job, tenth, options.seed + epoch);
      counters.contribute(phase, kCounters);
    });
    add_sums(totals, results, kCounters);
    add_sums(totals, results, kLoadSums);
    peak_disk = std::max(peak_disk, static_cast<double>(results.integer("disk")));
    if (epoch <= kSettlingEpochs + 1) settled_disk = peak_disk;
  }
  const double seconds = watch.seconds();
  for (const ArrayInfo& info : job.arrays()) {
    if (info.name.starts_with("bench-pressure")) job.open(info.name).drop();
  }
  const auto live_bytes = static_cast<double>((kTenths + 1) * tenth * job.block_bytes());
  return {{"epochs", options.epochs},
          {"pinned", options.pinned},
          {"reused", options.reused},
          {"seconds", seconds},
          {"reused_hit_rate", totals["hits"] / std::max(1.0, totals["touches"])},
          {"wasted_prefetch",
           totals["prefetches_evicted_unused"] / std::max(1.0, totals["prefetches"])},
          {"disk_growth", peak_disk / settled_disk - 1},
          {"peak_disk_over_array", peak_disk / live_bytes}};
}

}  // namespace epocharray::bench
