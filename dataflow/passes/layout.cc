#include "dataflow/passes/layout.h"

#include <bit>

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kMaxThreadBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kItemsPerThread = 16;
constexpr std::uint64_t kMinItemRecords = 1 << 10;

}  // namespace

void count_worker(Job& job, Phase& phase) {
  phase.sum("workers", 1);
  phase.max("machines", job.machines());
  phase.sum("threads", job.threads());
  phase.min("neighbours", job.counters().at("max_neighbours"));
  phase.min("worker_bytes", job.pinnable_bytes() / 2);
  phase.min("thread_bytes", job.pinnable_bytes() / 2 / job.threads());
}

std::optional<ClusterSize> cluster_size_in(const Job& job, const Results& results) {
  const auto saved = [&](const char* what) -> std::uint64_t { return results.integer(what); };
  if (saved("workers") == 0) return std::nullopt;
  return ClusterSize{saved("workers"),
                     saved("machines"),
                     saved("threads"),
                     saved("worker_bytes"),
                     saved("thread_bytes"),
                     job.block_bytes(),
                     (saved("neighbours") + 1) * saved("machines") == saved("workers")};
}

ClusterSize measure_cluster(Job& job, const std::string& name) {
  const Results sizes = job.phase("plan " + name, [&](Phase& phase) { count_worker(job, phase); });
  return cluster_size_in(job, sizes).value();
}

Layout basic_layout(const ClusterSize& cluster, std::uint64_t points) {
  Layout layout{.points = points,
                .shards = cluster.machines_act_as_one ? cluster.machines : cluster.workers,
                .machines = cluster.machines,
                .workers = cluster.workers};
  layout.threads_per_shard = ceil_div(cluster.threads, layout.shards);
  layout.thread_bytes = std::min(cluster.thread_bytes, kMaxThreadBytes);
  layout.item_points =
      std::bit_floor(std::max(points / (cluster.threads * kItemsPerThread), kMinItemRecords));
  return layout;
}

}  // namespace epocharray::dataflow
