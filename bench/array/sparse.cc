#include <atomic>
#include <cmath>
#include <numeric>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kRowWords = 256 / 8;
using Row = std::array<uint64_t, kRowWords>;
constexpr uint64_t kRowsPerCall = 10'000;
/// Zipf's law repeats so much that it takes about this many draws for each distinct row.
constexpr uint64_t kDrawsPerRow = 3;
constexpr uint64_t kSumsPerItem = 1 << 16;
constexpr std::array kCounters{"disk_bytes_read", "disk_bytes_written", "scrubbed_bytes"};

uint64_t calls_for(uint64_t count, uint64_t per_call) { return (count + per_call - 1) / per_call; }

/// A value's part of a total that shows sums which were lost, repeated or added in the wrong place.
uint64_t weighted(uint64_t index, uint64_t value) { return value * (scramble(index) % 1024 + 1); }

/// An array of rows. A row's first word tells which epoch wrote it, and the rest follows from that.
class Rows {
 public:
  Rows(Job& job, const SparseOptions& options, uint64_t blocks) : job_(job), options_(options) {
    if (job.exists(kName)) job.open(kName).drop();
    rows_ = job.array<Row>(kName, blocks * job.block_bytes() / sizeof(Row));
    job.phase("write the rows", [&](Phase& phase) {
      phase.for_each(rows_.chunks(), [&](Range range) {
        std::vector<Row> rows;
        for (uint64_t index = range.begin; index < range.end; ++index) {
          rows.push_back(row_at(index, 0));
        }
        rows_.put(range.begin, rows);
      });
    });
  }

  Figures gather() const {
    const Zipf zipf(rows_.size(), options_.seed);
    const uint64_t calls = calls_for(share_of_rows(options_.gathered), kRowsPerCall);
    const Stopwatch watch;
    const Totals totals = count([&] {
      job_.phase("gather", [&](Phase& phase) {
        phase.for_each(calls, [&](uint64_t call) {
          Random random(word_at(options_.seed, call));
          std::vector<uint64_t> indices(kRowsPerCall);
          for (uint64_t& index : indices) index = zipf(random);
          gather_and_check(indices, 0);
        });
      });
    });
    const auto asked = static_cast<double>(calls * kRowsPerCall);
    return {{"gathered_rows_per_s", asked / watch.seconds()},
            {"gather_disk_bytes_over_asked",
             (totals.at("disk_bytes_read") - totals.at("scrubbed_bytes")) / (asked * sizeof(Row))}};
  }

  /// Blocks that are left with deltas are charged in full for the merge that is yet to come.
  Figures change() const {
    const Stopwatch watch;
    const Totals totals = count([&] {
      for (int epoch = 1; epoch <= options_.epochs; ++epoch) {
        for_rows_changed_in(epoch, "scatter", [&](std::span<const uint64_t> indices) {
          std::vector<Row> rows;
          for (const uint64_t index : indices) rows.push_back(row_at(index, epoch));
          rows_.scatter(indices, rows);
        });
      }
    });
    const double seconds = watch.seconds();
    for (const int epoch : {1, options_.epochs}) {
      for_rows_changed_in(epoch, "check the rows", [&](std::span<const uint64_t> indices) {
        gather_and_check(indices, epoch);
      });
    }
    const auto changed =
        static_cast<double>(options_.epochs * share_of_rows(options_.changed) * sizeof(Row));
    const double written = totals.at("disk_bytes_written");
    return {{"seconds_per_epoch", seconds / options_.epochs},
            {"written_bytes_over_changed", (written + totals.at("unmerged_bytes")) / changed},
            {"written_so_far_over_changed", written / changed}};
  }

  /// Epochs that add to rows by Zipf's law. A row that is drawn several times has changed once.
  /// The rows' contents are of no further use afterwards.
  Figures accumulate() const {
    const uint64_t calls = calls_for(kDrawsPerRow * share_of_rows(options_.changed), kRowsPerCall);
    const Zipf zipf(rows_.size(), options_.seed);
    const auto draw = [&](int epoch, uint64_t call) {
      Random random(word_at(options_.seed + epoch, call));
      std::vector<uint64_t> indices(kRowsPerCall);
      for (uint64_t& index : indices) index = zipf(random);
      return indices;
    };
    std::vector<Row> ones(kRowsPerCall);
    for (Row& row : ones) row.fill(1);
    uint64_t expected = weighted_total();
    const Stopwatch watch;
    const Totals totals = count([&] {
      for (int epoch = 1; epoch <= options_.epochs; ++epoch) {
        job_.phase("accumulate rows", [&](Phase& phase) {
          const Accumulator<Row> sums = phase.accumulate(rows_, Reduce::sum);
          phase.for_each(calls, [&](uint64_t call) { sums.add(draw(epoch, call), ones); });
        });
      }
    });
    const double seconds = watch.seconds();
    double changed = 0;
    for (int epoch = 1; epoch <= options_.epochs; ++epoch) {
      std::vector<bool> is_changed(rows_.size());
      for (uint64_t call = 0; call < calls; ++call) {
        for (const uint64_t index : draw(epoch, call)) {
          is_changed[index] = true;
          expected += weighted(index, kRowWords);
        }
      }
      changed += static_cast<double>(std::ranges::count(is_changed, true) * sizeof(Row));
    }
    if (weighted_total() != expected) throw std::runtime_error("the rows' sums are wrong");
    const double written = totals.at("disk_bytes_written");
    return {{"accumulate_seconds_per_epoch", seconds / options_.epochs},
            {"accumulate_written_bytes_over_changed",
             (written + totals.at("unmerged_bytes")) / changed},
            {"accumulate_read_bytes_over_changed",
             (totals.at("disk_bytes_read") - totals.at("scrubbed_bytes")) / changed}};
  }

  void drop() const { rows_.drop(); }

 private:
  static constexpr const char* kName = "bench-sparse";

  uint64_t share_of_rows(double share) const {
    return static_cast<uint64_t>(std::ceil(share * static_cast<double>(rows_.size())));
  }

  Row row_at(uint64_t index, uint64_t epoch) const {
    Row row{epoch};
    fill(std::span(row).subspan(1), options_.seed + epoch, index * kRowWords);
    return row;
  }

  void gather_and_check(std::span<const uint64_t> indices, uint64_t least_epoch) const {
    std::vector<Row> rows(indices.size());
    rows_.gather(indices, rows);
    for (size_t place = 0; place < rows.size(); ++place) {
      if (rows[place] != row_at(indices[place], std::max(rows[place][0], least_epoch))) {
        throw std::runtime_error("wrong answer in row " + std::to_string(indices[place]));
      }
    }
  }

  /// A phase. The total wraps around.
  uint64_t weighted_total() const {
    const Results results = job_.phase("add up the rows", [&](Phase& phase) {
      phase.for_each(rows_.chunks(), [&](Range range) {
        uint64_t total = 0;
        for (uint64_t index = range.begin; const Row& row : rows_.read(range)) {
          total += weighted(index++, std::reduce(row.begin(), row.end()));
        }
        phase.sum("low", total & UINT32_MAX);
        phase.sum("high", total >> 32);
      });
    });
    return (static_cast<uint64_t>(results.integer("high")) << 32) + results.integer("low");
  }

  /// One phase. Each epoch changes other rows, which are spread evenly.
  void for_rows_changed_in(int epoch, std::string_view name,
                           const std::function<void(std::span<const uint64_t>)>& visit) const {
    const uint64_t changed = share_of_rows(options_.changed);
    job_.phase(name, [&](Phase& phase) {
      phase.for_each(calls_for(changed, kRowsPerCall), [&](uint64_t call) {
        std::vector<uint64_t> indices;
        const uint64_t end = std::min(changed, (call + 1) * kRowsPerCall);
        for (uint64_t drawn = call * kRowsPerCall; drawn < end; ++drawn) {
          indices.push_back(permute(drawn, rows_.size(), word_at(options_.seed, epoch)));
        }
        visit(indices);
      });
    });
  }

  /// What all workers have counted during `phases`, their syncs included.
  Totals count(const std::function<void()>& phases) const {
    const CounterWatch counters(job_);
    phases();
    const Results results = job_.phase("count", [&](Phase& phase) {
      counters.contribute(phase, kCounters);
      phase.sum("unmerged_bytes", job_.counters().at("unmerged_bytes"));
    });
    Totals totals{{"unmerged_bytes", static_cast<double>(results.integer("unmerged_bytes"))}};
    add_sums(totals, results, kCounters);
    return totals;
  }

  Job& job_;
  const SparseOptions& options_;
  Array<Row> rows_;
};

/// Calls `add(index, value)` for each sum of one item.
void draw_sums(uint64_t seed, uint64_t item, uint64_t words, const auto& add) {
  for (uint64_t sum = item * kSumsPerItem; sum < (item + 1) * kSumsPerItem; ++sum) {
    const uint64_t drawn = word_at(seed, sum);
    add(static_cast<uint64_t>(__uint128_t{drawn} * words >> 64), drawn % 256);
  }
}

/// The first worker adds in its own memory, on as many threads as the whole job has.
Results add_in_memory(Job& job, uint64_t seed, uint64_t items, uint64_t words) {
  return job.phase("add in memory", [&](Phase& phase) {
    if (job.rank() != 0) return;
    std::vector<std::atomic<uint64_t>> table(words);
    const int threads = job.size() * job.threads();
    const double seconds = seconds_in_threads(threads, [&](int thread) {
      for (uint64_t item = thread; item < items; item += threads) {
        draw_sums(seed, item, words, [&](uint64_t index, uint64_t value) {
          table[index].fetch_add(value, std::memory_order_relaxed);
        });
      }
    });
    uint64_t total = 0;
    for (uint64_t index = 0; index < words; ++index) total += weighted(index, table[index]);
    phase.sum("total", total);
    phase.sum("ns", std::llround(seconds * 1e9));
  });
}

/// As many sums as the array has words. The time includes the sync.
Figures accumulate(Job& job, uint64_t seed, uint64_t blocks) {
  const Words array = create(job, "bench-sparse-sums", blocks);
  const uint64_t words = array.size();
  const uint64_t items = calls_for(words, kSumsPerItem);
  const Results in_memory = add_in_memory(job, seed, items, words);
  const Stopwatch watch;
  job.phase("accumulate", [&](Phase& phase) {
    const Accumulator<uint64_t> sums = phase.accumulate(array, Reduce::sum);
    phase.for_each(items, [&](uint64_t item) {
      draw_sums(seed, item, words, [&](uint64_t index, uint64_t value) { sums.add(index, value); });
    });
  });
  const double seconds = watch.seconds();
  const Results found = job.phase("check the sums", [&](Phase& phase) {
    phase.for_each(blocks, [&](uint64_t block) {
      const Range range = block_range(array, block);
      uint64_t total = 0;
      for (uint64_t index = range.begin; const uint64_t value : array.read(range)) {
        total += weighted(index++, value);
      }
      phase.sum("total", total);
    });
  });
  if (found.integer("total") != in_memory.integer("total")) {
    throw std::runtime_error("the sums differ from those in memory");
  }
  array.drop();
  return {{"sums_per_s", static_cast<double>(items * kSumsPerItem) / seconds},
          {"accumulate_over_memory", seconds * 1e9 / static_cast<double>(in_memory.integer("ns"))}};
}

}  // namespace

Figures sparse(Job& job, const SparseOptions& options) {
  const auto blocks = static_cast<uint64_t>(options.array_over_cache *
                                            static_cast<double>(blocks_in_all_caches(job)));
  if (blocks == 0) throw UsageError("--array-over-cache leaves the array without a block");
  if (options.changed > 1) throw UsageError("--changed is a share of the rows, so at most 1");
  Figures figures{{"blocks", blocks}};
  if (options.only.empty() || options.only == "rows") {
    const Rows rows(job, options, blocks);
    figures.update(rows.gather());
    figures.update(rows.change());
    const Figures again = rows.gather();
    for (const auto& [key, value] : again.items()) figures["later_" + key] = value;
    rows.drop();
  }
  if (options.only.empty() || options.only == "row-sums") {
    const Rows rows(job, options, blocks);
    figures.update(rows.accumulate());
    rows.drop();
  }
  if (options.only.empty() || options.only == "sums")
    figures.update(accumulate(job, options.seed, blocks));
  return figures;
}

}  // namespace epocharray::bench
