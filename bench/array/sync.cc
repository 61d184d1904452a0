#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/latencies.h"
#include "bench/measure/stopwatch.h"
#include "bench/measure/usage.h"

namespace epocharray::bench {
namespace {

/// Few enough that a phase's claims take no memory to speak of.
constexpr uint64_t kExtentsPerPhase = 4096;
/// A writer asks for its claims this far ahead, each time that it has used up half of them.
constexpr uint64_t kExtentsAhead = 64;

constexpr std::array kSteps{"sync_drain_us", "sync_prepare_us", "sync_commit_us", "sync_ledger_us",
                            "sync_confirm_us"};
constexpr std::array kCalls{"ledger_calls", "fsyncs"};

/// Writes the first block of every extent, so that the whole map is in use.
void own_every_extent(Job& job, const Words& array, uint64_t key) {
  const uint64_t stride = blocks_per_extent(array);
  const uint64_t extents = (block_count(array) + stride - 1) / stride;
  const auto workers = static_cast<uint64_t>(
      job.phase("count the workers", [](Phase& phase) { phase.sum("all", 1); }).integer("all"));
  for (uint64_t first = 0; first < extents; first += kExtentsPerPhase * workers) {
    job.phase("fill the map", [&](Phase&) {
      const Range own = share_of(job, std::min(kExtentsPerPhase * workers, extents - first));
      for (uint64_t extent = first + own.begin; extent < first + own.end; ++extent) {
        const uint64_t ahead =
            std::min(extent + kExtentsAhead, first + own.end) * array.records_per_extent();
        if ((extent - first - own.begin) % (kExtentsAhead / 2) == 0) {
          array.prefetch({extent * array.records_per_extent(), std::min(ahead, array.size())},
                         Intent::overwrite);
        }
        write_block(array, extent * stride, key);
      }
    });
  }
}

Figures quantiles_ms(const Latencies& times) {
  return {{"p50", times.quantile_seconds(0.5) * 1e3},
          {"p90", times.quantile_seconds(0.9) * 1e3},
          {"p99", times.quantile_seconds(0.99) * 1e3}};
}

}  // namespace

Figures sync(Job& job, const SyncOptions& options) {
  if (options.changed > options.blocks) throw UsageError("--changed is more than --blocks");
  const Words array = create(job, "bench-sync", options.blocks);
  own_every_extent(job, array, options.seed);

  const auto changed_block = [&](int sync, uint64_t index) {
    return permute(index, options.blocks, options.seed + sync);
  };
  Latencies latencies, claims, prepares;
  std::map<std::string, Latencies> steps;
  uint64_t link_bytes = 0;
  const CounterWatch all_syncs(job);
  for (int sync = 1; sync <= options.syncs; ++sync) {
    const std::map<std::string, uint64_t> before = job.counters();
    const Stopwatch watch;
    job.phase("sync", [&](Phase&) {
      for (uint64_t index = (job.rank() + sync) % job.size(); index < options.changed;
           index += job.size()) {
        const Stopwatch claim;
        write_block(array, changed_block(sync, index), options.seed + sync);
        claims.record(claim.seconds());
      }
    });
    latencies.record(watch.seconds());
    const std::map<std::string, uint64_t> after = job.counters();
    const auto rise = [&](const std::string& name) { return after.at(name) - before.at(name); };
    link_bytes = std::max(link_bytes, rise("sync_link_bytes"));
    if (job.rank() == 0) {
      for (const std::string step : {"drain", "commit", "ledger", "confirm"})
        steps[step].record(double(rise("sync_" + step + "_us")) / 1e6);
    }
    prepares.record(double(rise("sync_prepare_us")) / 1e6);
  }

  const Results results = job.phase("verify", [&](Phase& phase) {
    if (job.rank() == 0) all_syncs.contribute(phase, kSteps);
    all_syncs.contribute(phase, kCalls);
    const Range own = share_of(job, options.changed);
    for (uint64_t index = own.begin; index < own.end; ++index) {
      const Range range = block_range(array, changed_block(options.syncs, index));
      verify(array.read(range).span(), options.seed + options.syncs, range.begin);
    }
    latencies.contribute(phase, "latencies");
    claims.contribute(phase, "claims");
    prepares.contribute(phase, "prepares");
    phase.max("link_bytes", link_bytes);
    phase.max("rss", peak_rss_bytes());
  });
  array.drop();
  const Latencies all(results, "latencies");
  Figures root_mean;
  for (const char* step : kSteps)
    root_mean[step] = results.integer(step) / std::max(options.syncs, 1);
  // The slowest worker's prepare sets the pace, so among a hundred it is the p99 that counts.
  Figures steps_ms{{"writers_checkout", quantiles_ms(Latencies(results, "claims"))},
                   {"all_workers_prepare", quantiles_ms(Latencies(results, "prepares"))}};
  for (const auto& [step, times] : steps) steps_ms["root_" + step] = quantiles_ms(times);
  return {{"blocks", options.blocks},
          {"changed", options.changed},
          {"syncs", options.syncs},
          {"p50_ms", all.quantile_seconds(0.5) * 1e3},
          {"p99_ms", all.quantile_seconds(0.99) * 1e3},
          {"root_mean", root_mean},
          {"steps_ms", steps_ms},
          {"ledger_calls_per_sync", double(results.integer("ledger_calls")) / options.syncs},
          {"fsyncs_per_sync", double(results.integer("fsyncs")) / options.syncs},
          {"max_bytes_per_link", results.integer("link_bytes")},
          {"peak_rss_mib", static_cast<double>(results.integer("rss")) / (1 << 20)}};
}

}  // namespace epocharray::bench
