// Small reads and writes in every order and by every call, each compared with a bound on its time.
//
// The bound of a case is five times the time to rewrite, or read, the blocks that it touches, plus
// three bare round trips for each call and fifty cache hits for each record of one worker. Cases
// that go in order get no round trips. All of those times are measured in the same run.
#include <fmt/format.h>

#include <numeric>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/round_trip.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr double kArrayOverCache = 1.9;
constexpr double kBlockTimes = 5;
constexpr double kRoundTripsPerCall = 3;
constexpr double kHitsPerRecord = 50;

/// Limits on what one worker reads or writes, so that a case takes less than a second.
constexpr uint64_t kMostRecords = 250'000;
constexpr uint64_t kMostBytes = 16 << 20;
constexpr double kSecondsOfRoundTrips = 0.1;
constexpr uint64_t kBatchRecords = 10'000;
constexpr uint64_t kBatchBytes = 4 << 20;
constexpr uint64_t kBlocksAhead = 16;

constexpr std::array kRecordBytes{8U, 64U, 1000U, 20'000U};

/// `shuffled` fills a part of the array in random order, and `random` is spread thinly over all.
enum class Order { in_order, round_robin, shuffled, random };
constexpr std::array kOrderNames{"in order", "round-robin", "shuffled", "random"};
enum class Method { write, scatter, accumulate, read, gather };
constexpr std::array kMethodNames{"write", "scatter", "accumulate", "read", "gather"};

struct Case {
  uint32_t record_bytes;
  Order order;
  Method method;

  bool is_write() const { return method <= Method::accumulate; }
  bool is_single() const { return method == Method::write || method == Method::read; }
  std::string name() const {
    return fmt::format("{} {} B {}", kMethodNames[int(method)], record_bytes,
                       kOrderNames[int(order)]);
  }
};

/// What the bounds are made of, in seconds.
struct Yardsticks {
  double round_trip = 0;
  double hit = 0;
  double sync = 0;
  double block_read = 0;  ///< For one worker, while all read with prefetch.
};

/// Collective. A phase with its sync, as the slowest worker saw it.
double timed_phase(Job& job, const std::string& name, const std::function<void(Phase&)>& body) {
  job.phase("line up", [](Phase&) {});
  const Stopwatch watch;
  job.phase(name, body);
  const double seconds = watch.seconds();
  return job.phase("report", [&](Phase& phase) { phase.max("seconds", seconds); }).real("seconds");
}

/// An array of records that consist of words, and the cases on it.
class Patterns {
 public:
  Patterns(Job& job, const PatternsOptions& options, uint32_t record_bytes, uint64_t blocks)
      : job_(job), options_(options), words_(record_bytes / sizeof(uint64_t)) {
    if (job.exists(kName)) job.open(kName).drop();
    array_ = job.array({kName, blocks * (job.block_bytes() / record_bytes), record_bytes,
                        fmt::format("({},)<u8", words_)});
    std::vector<uint64_t> all(blocks);
    std::iota(all.begin(), all.end(), 0);
    job.phase("fill", [&](Phase&) { rewrite(all); });
    yardsticks_.sync = timed_phase(job, "sync", [](Phase&) {});
    const double scan = timed_phase(job, "scan", [&](Phase&) { verify_blocks(all, {}, 0); });
    yardsticks_.block_read = scan * job.size() / double(blocks);
    yardsticks_.hit = time_hits();
    yardsticks_.round_trip = bare_round_trip_seconds(job);
  }

  const Yardsticks& yardsticks() const { return yardsticks_; }
  void drop() const { array_.drop(); }

  Figures run(const Case& test) {
    const uint64_t count = records_per_worker(test);
    const uint64_t batch =
        test.is_single() ? 1 : std::min(kBatchRecords, kBatchBytes / test.record_bytes);
    const std::vector<uint64_t> own = indices_of(test.order, job_.rank(), count);
    std::vector<bool> is_touched(array_.size());
    for (int rank = 0; rank < job_.size(); ++rank) {
      for (const uint64_t index : indices_of(test.order, rank, count)) is_touched[index] = true;
    }
    const std::vector<uint64_t> blocks = blocks_with(is_touched);
    const uint64_t key = options_.seed + ++versions_;

    const CounterWatch counters(job_);
    const double seconds = timed_phase(job_, test.name(), [&](Phase& phase) {
      if (test.is_write()) return write(phase, test.method, own, batch, key);
      read(test.method, own, batch);
    });
    const std::array traffic{"network_bytes"};
    const Results sums =
        job_.phase("count", [&](Phase& phase) { counters.contribute(phase, traffic); });

    double block_seconds = 0;
    if (test.is_write()) {
      job_.phase("verify", [&](Phase&) { verify_blocks(blocks, is_touched, key); });
      block_seconds = timed_phase(job_, "rewrite", [&](Phase&) { rewrite(blocks); });
    } else {
      const uint64_t reads = blocks_read(own, test.order == Order::in_order ? count : batch);
      block_seconds = yardsticks_.sync + double(reads) * yardsticks_.block_read;
    }
    const uint64_t calls = test.order == Order::in_order ? 0 : (count + batch - 1) / batch;
    const double bound = kBlockTimes * block_seconds +
                         kRoundTripsPerCall * double(calls) * yardsticks_.round_trip +
                         kHitsPerRecord * double(count) * yardsticks_.hit;
    const auto records = double(count * job_.size());
    return {{"name", test.name()},
            {"records", count * job_.size()},
            {"seconds", seconds},
            {"bound_seconds", bound},
            {"network_bytes_per_record", double(sums.integer("network_bytes")) / records}};
  }

 private:
  static constexpr const char* kName = "bench-patterns";

  uint64_t records_per_worker(const Case& test) const {
    auto count = double(std::min(kMostRecords, kMostBytes / test.record_bytes));
    if (test.is_single() && test.order != Order::in_order) {
      count = std::min(count, kSecondsOfRoundTrips / yardsticks_.round_trip);
    }
    if (test.method == Method::gather && test.order >= Order::shuffled) {
      count = std::min<double>(count, 2 * kBatchRecords);  // Each call reads thousands of blocks.
    }
    return std::clamp<uint64_t>(uint64_t(count * options_.scale), 1, array_.size() / job_.size());
  }

  std::vector<uint64_t> indices_of(Order order, int rank, uint64_t count) const {
    const uint64_t workers = job_.size();
    const uint64_t seed = options_.seed + versions_;
    // That part was last written by the worker whose rank is half the job's size away.
    const uint64_t others_part = (rank + workers / 2) % workers * (array_.size() / workers);
    std::vector<uint64_t> indices(count);
    for (uint64_t step = 0; step < count; ++step) {
      const uint64_t interleaved = step * workers + rank;
      indices[step] = order == Order::in_order      ? others_part + step
                      : order == Order::round_robin ? interleaved
                      : order == Order::shuffled    ? permute(interleaved, count * workers, seed)
                                                    : permute(interleaved, array_.size(), seed);
    }
    return indices;
  }

  Range records_of(uint64_t block) const {
    return array_.block_of(block * array_.records_per_block());
  }

  std::vector<uint64_t> blocks_with(const std::vector<bool>& records) const {
    const uint64_t per_block = array_.records_per_block();
    std::vector<uint64_t> blocks;
    for (uint64_t index = 0; index < records.size(); ++index) {
      if (!records[index]) continue;
      blocks.push_back(index / per_block);
      index = records_of(blocks.back()).end - 1;
    }
    return blocks;
  }

  /// The sum, over the calls, of how many blocks each touches.
  uint64_t blocks_read(std::span<const uint64_t> indices, uint64_t batch) const {
    std::vector<std::pair<uint64_t, uint64_t>> touches;
    for (uint64_t at = 0; at < indices.size(); ++at) {
      touches.emplace_back(at / batch, indices[at] / array_.records_per_block());
    }
    std::ranges::sort(touches);
    return std::unique(touches.begin(), touches.end()) - touches.begin();
  }

  // ---- What is timed

  void write(Phase& phase, Method method, std::span<const uint64_t> indices, uint64_t batch,
             uint64_t key) const {
    const RawAccumulator sums =
        method == Method::accumulate ? phase.accumulate(array_, sum) : RawAccumulator();
    std::vector<uint64_t> words(batch * words_);
    for (; !indices.empty(); indices = indices.subspan(batch)) {
      batch = std::min<uint64_t>(batch, indices.size());
      for (uint64_t at = 0; at < batch * words_; ++at) {
        const uint64_t word = indices[at / words_] * words_ + at % words_;
        words[at] = word_at(key, word);
        if (method == Method::accumulate) words[at] -= word_at(options_.seed, word);
      }
      const auto records = std::as_bytes(std::span(words).first(batch * words_));
      if (method == Method::write) array_.put(indices[0], records);
      if (method == Method::scatter) array_.scatter(indices.first(batch), records);
      if (method == Method::accumulate) sums.add(indices.first(batch), records);
    }
  }

  void read(Method method, std::span<const uint64_t> indices, uint64_t batch) const {
    if (method == Method::read) {
      for (const uint64_t index : indices) {
        verify(array_.read({index, index + 1}).as<const uint64_t>().span(), options_.seed,
               index * words_);
      }
      return;
    }
    std::vector<uint64_t> words(batch * words_);
    for (; !indices.empty(); indices = indices.subspan(batch)) {
      batch = std::min<uint64_t>(batch, indices.size());
      array_.gather(indices.first(batch),
                    std::as_writable_bytes(std::span(words).first(batch * words_)));
      for (uint64_t at = 0; at < batch; ++at) {
        verify(std::span(words).subspan(at * words_, words_), options_.seed, indices[at] * words_);
      }
    }
  }

  // ---- The yardsticks, and the checks

  /// Puts the first version back into this worker's share of the blocks.
  void rewrite(std::span<const uint64_t> blocks) const {
    const Range share = share_of(job_, blocks.size());
    for (uint64_t at = share.begin; at < share.end; ++at) {
      if (at + kBlocksAhead < share.end) {
        array_.prefetch(records_of(blocks[at + kBlocksAhead]), Intent::overwrite);
      }
      const Range records = records_of(blocks[at]);
      fill(array_.overwrite(records).as<uint64_t>().span(), options_.seed, records.begin * words_);
    }
  }

  /// Reads another worker's share of the blocks. The records that `is_written` marks must be of
  /// version `key`, and all others of the first version.
  void verify_blocks(std::span<const uint64_t> blocks, const std::vector<bool>& is_written,
                     uint64_t key) const {
    const Range share = share_of(job_, blocks.size());
    const auto mirrored = [&](uint64_t at) { return records_of(blocks[blocks.size() - 1 - at]); };
    for (uint64_t at = share.begin; at < share.end; ++at) {
      if (at + kBlocksAhead < share.end) array_.prefetch(mirrored(at + kBlocksAhead));
      const Range records = mirrored(at);
      const Checkout<const uint64_t> words = array_.read(records).as<const uint64_t>();
      // If `is_written` is empty, this scan is being timed, so it checks one record of each block.
      const uint64_t end = is_written.empty() ? records.begin + 1 : records.end;
      for (uint64_t index = records.begin; index < end; ++index) {
        verify(words.span().subspan((index - records.begin) * words_, words_),
               !is_written.empty() && is_written[index] ? key : options_.seed, index * words_);
      }
    }
  }

  double time_hits() const {
    constexpr int kHits = 1'000'000;
    const Results results = job_.phase("time hits", [&](Phase& phase) {
      const Range block = records_of(0);
      array_.read(block);
      const Stopwatch watch;
      for (int hit = 0; hit < kHits; ++hit) array_.read(block);
      phase.sum("seconds", watch.seconds() / kHits / job_.size());
    });
    return results.real("seconds");
  }

  Job& job_;
  const PatternsOptions& options_;
  const uint64_t words_;  // In a record.
  RawArray array_;
  Yardsticks yardsticks_;
  uint64_t versions_ = 0;
};

std::vector<Case> cases_of(uint32_t record_bytes, const PatternsOptions& options) {
  std::vector<Case> cases;
  for (size_t method = 0; method < kMethodNames.size(); ++method) {
    for (size_t order = 0; order < kOrderNames.size(); ++order) {
      const Case test{record_bytes, Order(order), Method(method)};
      if (test.name().find(options.only) != std::string::npos) cases.push_back(test);
    }
  }
  return cases;
}

}  // namespace

Figures patterns(Job& job, const PatternsOptions& options) {
  const auto blocks = uint64_t(kArrayOverCache * double(blocks_in_all_caches(job)));
  Figures figures = {{"scale", options.scale}, {"cases", Figures::array()}};
  double worst_write = 0;
  double worst_read = 0;
  for (const uint32_t record_bytes : kRecordBytes) {
    const std::vector<Case> cases = cases_of(record_bytes, options);
    if (cases.empty() || record_bytes > job.block_bytes()) continue;
    Patterns patterns(job, options, record_bytes, blocks);
    for (const Case& test : cases) {
      const Figures& row = figures["cases"].emplace_back(patterns.run(test));
      double& worst = test.is_write() ? worst_write : worst_read;
      worst = std::max(worst, row["seconds"].get<double>() / row["bound_seconds"].get<double>());
    }
    figures["round_trip_us"] = patterns.yardsticks().round_trip * 1e6;
    figures["hit_ns"] = patterns.yardsticks().hit * 1e9;
    patterns.drop();
  }
  if (figures["cases"].empty()) throw UsageError("no case has '" + options.only + "' in its name");
  figures["worst_write_over_bound"] = worst_write;
  figures["worst_read_over_bound"] = worst_read;
  return figures;
}

}  // namespace epocharray::bench
