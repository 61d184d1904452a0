#include <deque>
#include <future>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

constexpr uint64_t kWordsVerified = 8;
constexpr std::array kCounters{"loads", "part_fetches", "disk_reads", "peer_fetches"};

using BlockSource = std::function<uint64_t(Random&)>;

/// The first blocks of the extents that the patterns "own" and "peer" let this worker read. Call it
/// in a phase. Only a trial read can show that an extent's backup is not here.
std::vector<uint64_t> chosen_extents(const Job& job, const Words& array, bool is_at_peer) {
  const auto machine_of = [&](int rank) { return rank * job.machines() / job.size(); };
  const auto comes_from_peer = [&](Range block) {
    const uint64_t before = job.counters().at("peer_fetches");
    array.read(block).release();
    return job.counters().at("peer_fetches") > before;
  };
  std::vector<uint64_t> extents;
  const uint64_t step = blocks_per_extent(array);
  for (uint64_t first = 0; first + step <= block_count(array); first += step) {
    const Range block = block_range(array, first);
    const int home = array.home_of(block.begin);
    if (is_at_peer ? machine_of(job.rank()) == 0 && machine_of(home) == 1 && comes_from_peer(block)
                   : home == job.rank()) {
      extents.push_back(first);
    }
  }
  return extents;
}

BlockSource block_source(const Job& job, const Words& array, const ReadOptions& options,
                         int thread) {
  const uint64_t blocks = block_count(array);
  if (options.pattern == "zipf") return Zipf(blocks, options.seed);
  if (options.pattern == "uniform") return [blocks](Random& random) { return random() % blocks; };
  // Everyone scans the whole array, from a place of their own.
  const Range own = own_blocks(job, array);
  const uint64_t first = own.begin + own.size() * thread / job.threads();
  return [blocks, next = first](Random&) mutable { return next++ % blocks; };
}

/// One thread's reads. They go on from one phase to the next with the same sequence of blocks.
class Reader {
 public:
  Reader(const Job& job, const Words& array, const ReadOptions& options, int thread,
         BlockSource source)
      : array_(array),
        options_(options),
        random_(scramble(options.seed) + job.rank() * job.threads() + thread),
        next_block_(std::move(source)) {}

  struct Tally {
    int64_t operations = 0;
    double per_second = 0;
    Latencies latencies;
  };

  Tally run(double seconds) {
    const Stopwatch watch;
    Tally tally;
    for (double before = 0; before < seconds; ++tally.operations) {
      read_next();
      const double now = watch.seconds();
      tally.latencies.record(now - std::exchange(before, now));
    }
    tally.per_second = static_cast<double>(tally.operations) / watch.seconds();
    return tally;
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
    const Range verified{range.begin + place, range.begin + place + kWordsVerified};
    const Range wanted = options_.is_small ? verified : range;
    verify(array_.read(wanted).span().subspan(verified.begin - wanted.begin, kWordsVerified),
           options_.seed, verified.begin);
  }

  const Words& array_;
  const ReadOptions& options_;
  Random random_;
  BlockSource next_block_;
  std::deque<uint64_t> coming_;
};

std::vector<Reader> make_readers(const Job& job, const Words& array, const ReadOptions& options) {
  BlockSource chosen;
  if (options.pattern == "own" || options.pattern == "peer") {
    std::vector<uint64_t> extents = chosen_extents(job, array, options.pattern == "peer");
    if (extents.empty()) return {};
    chosen = [extents = std::move(extents), blocks = blocks_per_extent(array)](Random& random) {
      const uint64_t first = extents[random() % extents.size()];
      return first + random() % blocks;
    };
  }
  std::vector<Reader> readers;
  readers.reserve(job.threads());
  for (int thread = 0; thread < job.threads(); ++thread) {
    readers.emplace_back(job, array, options, thread,
                         chosen ? chosen : block_source(job, array, options, thread));
  }
  return readers;
}

void run_readers(const Job& job, Phase& phase, std::span<Reader> readers, double seconds) {
  const CounterWatch counters(job);
  std::vector<std::future<Reader::Tally>> tallies;
  for (Reader& reader : readers) {
    tallies.push_back(std::async(std::launch::async, &Reader::run, &reader, seconds));
  }
  Reader::Tally total;
  for (auto& future : tallies) {
    const Reader::Tally tally = future.get();
    total.operations += tally.operations;
    total.per_second += tally.per_second;
    total.latencies += tally.latencies;
  }
  phase.sum("rate", total.per_second);
  phase.sum("operations", total.operations);
  total.latencies.contribute(phase, "latencies");
  counters.contribute(phase, kCounters);
}

}  // namespace

Figures read(Job& job, const ReadOptions& options) {
  if (options.pattern == "peer" && job.machines() < 3) {
    throw UsageError("with fewer than three machines, each holds a copy of every block");
  }
  const Words array =
      create(job, "bench-read", std::max<uint64_t>(1, options.bytes / job.block_bytes()));
  write_version(job, array, options.seed);
  std::vector<Reader> readers;
  const auto run = [&](Phase& phase, double seconds) {
    if (readers.empty()) readers = make_readers(job, array, options);
    run_readers(job, phase, readers, seconds);
  };
  // The caches start out with what was written last, which no pattern would have put there.
  job.phase("warm up", [&](Phase& phase) { run(phase, options.seconds / 2); });
  const double cpu_seconds_before = cpu_seconds();
  const Results results = job.phase("read", [&](Phase& phase) { run(phase, options.seconds); });
  // A worker that only serves has left that phase's function long before its work is done.
  const Results usage = job.phase("report", [&](Phase& phase) {
    phase.sum("cpu_seconds", cpu_seconds() - cpu_seconds_before);
  });
  array.drop();

  const double rate = results.real("rate");
  const auto per_operation = [&](const char* name) {
    return static_cast<double>(results.integer(name)) /
           static_cast<double>(results.integer("operations"));
  };
  const Latencies latencies(results, "latencies");
  const auto block_mb = static_cast<double>(job.block_bytes()) / 1e6;
  const double cold_gb = static_cast<double>(results.integer("loads")) * block_mb / 1e3;
  return {{"pattern", options.pattern},
          {"prefetch", options.prefetch},
          {"threads", job.threads()},
          {"bytes", options.bytes},
          {"ops_per_s", rate},
          {"mb_per_s", rate * block_mb},
          {"p50_us", latencies.quantile_seconds(0.5) * 1e6},
          {"p99_us", latencies.quantile_seconds(0.99) * 1e6},
          // A block that had to be prefetched was no hit.
          {"hit_rate", std::max(0.0, 1 - per_operation("loads") - per_operation("part_fetches"))},
          {"cold_mb_per_s", rate * per_operation("loads") * block_mb},
          {"cpu_seconds_per_gb", cold_gb > 0 ? usage.real("cpu_seconds") / cold_gb : 0},
          {"disk_mb_per_s", rate * per_operation("disk_reads") * block_mb},
          {"peer_fetches_per_s", rate * per_operation("peer_fetches")}};
}

}  // namespace epocharray::bench
