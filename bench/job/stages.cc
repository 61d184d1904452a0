#include "bench/job/stages.h"

#include <fmt/format.h>

#include <chrono>

namespace epocharray::bench {
namespace {

constexpr std::array kCounters{"disk_reads",
                               "disk_writes",
                               "peer_fetches",
                               "hedges",
                               "read_misses",
                               "prefetches_evicted_unused",
                               "steals",
                               "items_from_other_machines",
                               "disk_bytes_read",
                               "disk_bytes_written",
                               "bytes_fetched",
                               "network_bytes_between_machines",
                               "part_bytes_fetched",
                               "neighbour_copies",
                               "neighbour_file_reads",
                               "neighbour_fetches_awaited"};
/// With `read_misses`, these make up all checkouts.
constexpr std::array kCheckoutCounters{"read_hits", "write_checkouts"};

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

/// The job as it now stands, and the peaks of memory and disk so far.
void contribute_standing(const Phase& phase, const Job& job) {
  phase.max("generation", job.generation());
  phase.sum("workers", 1);
  phase.max("machines", job.machines());
  phase.sum("threads", job.threads());
  phase.sum("cache_bytes", job.cache_bytes());
  phase.max("rss_over_cache_bytes", std::int64_t(peak_rss_bytes() - job.cache_bytes()));
  const auto counters = job.counters();
  const std::uint64_t disk_bytes =
      std::max(counters.at("peak_disk_bytes"), counters.at("disk_bytes"));
  phase.sum("disk_bytes", disk_bytes);
  phase.max("worker_disk_bytes", disk_bytes);
}

}  // namespace

Stages::Stages(Job& job, std::function<void(const std::string&)> on_start,
               std::function<double()> probe_disk)
    : job_(job),
      on_start_(std::move(on_start)),
      probe_disk_(std::move(probe_disk)),
      reported_counters_(job),
      first_(report("start")),
      latest_(first_) {}

Results Stages::report(const std::string& name) {
  // The phase may be tried several times, and only the try that commits has reported anything.
  CounterWatch counters_now = reported_counters_;
  double cpu_seconds_now = reported_cpu_seconds_;
  is_replaying_ = true;
  Results results = job_.phase(name, [&](Phase& phase) {
    is_replaying_ = false;
    counters_now = CounterWatch(job_);
    cpu_seconds_now = cpu_seconds();
    reported_counters_.contribute(phase, kCounters);
    reported_counters_.contribute(phase, kCheckoutCounters);
    contribute_core_usage(phase, job_, reported_counters_);
    phase.sum("cpu_seconds", cpu_seconds_now - reported_cpu_seconds_);
    phase.max("unix_s", unix_seconds());
    contribute_standing(phase, job_);
  });
  reported_counters_ = std::move(counters_now);
  reported_cpu_seconds_ = cpu_seconds_now;
  return results;
}

void Stages::time(const std::string& name, const std::function<void()>& work) {
  if (disk_probes_.empty()) probe();
  run(name, false, work);
  probe();
}

void Stages::probe() {
  if (!probe_disk_) return;
  check("probe the disk", [&] {
    const Results results = job_.phase("probe the disk", [&](Phase& phase) {
      if (job_.rank() == 0) phase.max("mb_per_s", probe_disk_());
    });
    disk_probes_.push_back(results.real("mb_per_s"));
  });
}

void Stages::print(const std::string& name, const std::string& text) const {
  if (job_.rank() == 0 && !is_replaying_) fmt::print(stderr, "{}: {}\n", name, text);
}

void Stages::run(const std::string& name, bool is_check, const std::function<void()>& work) {
  const double started_unix_s = latest_.real("unix_s");
  if (!is_check) print(name, "started");
  if (on_start_) on_start_(name);
  work();
  latest_ = report("end of " + name);
  Stage& stage = stages_.emplace_back(Stage{name, is_check, started_unix_s});
  stage.seconds = latest_.real("unix_s") - started_unix_s;
  stage.cpu_seconds = latest_.real("cpu_seconds");
  stage.checkouts = latest_.integer("read_hits") + latest_.integer("read_misses") +
                    latest_.integer("write_checkouts");
  for (const char* counter : kCounters) stage.counters[counter] = latest_.integer(counter);
  stage.cores = CoreReport(latest_);
  stage.peak_disk_bytes = latest_.integer("disk_bytes");
  stage.rss_over_cache_bytes = latest_.integer("rss_over_cache_bytes");
  print(name, fmt::format("{:.2f} s{}", stage.seconds, is_check ? " (not counted)" : ""));
}

Stage Stages::total(std::string_view prefix) const {
  Stage total;
  for (const Stage& stage : stages_) {
    if (stage.is_check || !stage.name.starts_with(prefix)) continue;
    total.seconds += stage.seconds;
    total.cpu_seconds += stage.cpu_seconds;
    total.checkouts += stage.checkouts;
    for (const auto& [name, rise] : stage.counters) total.counters[name] += rise;
    total.cores += stage.cores;
  }
  return total;
}

double Stages::check_seconds() const {
  double seconds = 0;
  for (const Stage& stage : stages_) seconds += stage.is_check ? stage.seconds : 0;
  return seconds;
}

}  // namespace epocharray::bench
