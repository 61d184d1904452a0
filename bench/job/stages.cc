#include "bench/job/stages.h"

#include <fmt/format.h>

#include <chrono>
#include <ctime>

#include "bench/array/measure.h"

namespace epocharray::bench {
namespace {

constexpr const char* kCounters[] = {"disk_reads",   "disk_writes",     "peer_fetches",
                                     "hedges",       "read_misses",     "prefetches_evicted_unused",
                                     "steals",       "disk_bytes_read", "disk_bytes_written",
                                     "bytes_fetched"};

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace

Stages::Stages(Job& job, std::function<void(const std::string&)> on_start)
    : job_(job), on_start_(std::move(on_start)), first_(report("start")), latest_(first_) {}

Results Stages::report(const std::string& name) {
  Stage now = reported_;
  is_replaying_ = true;
  Results results = job_.phase(name, [&](Phase& phase) {
    is_replaying_ = false;
    auto counters = job_.counters();
    now.cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    now.checkouts = counters["read_hits"] + counters["read_misses"] + counters["write_checkouts"];
    for (const char* counter : kCounters) {
      now.counters[counter] = counters[counter];
      phase.sum(counter, now.counters[counter] - reported_.counters[counter]);
    }
    phase.max("unix_s", unix_seconds());
    phase.sum("cpu_seconds", now.cpu_seconds - reported_.cpu_seconds);
    phase.sum("checkouts", now.checkouts - reported_.checkouts);

    phase.max("generation", job_.generation());
    phase.sum("workers", 1);
    phase.max("machines", job_.machines());
    phase.sum("threads", job_.threads());
    phase.sum("cache_bytes", job_.cache_bytes());
    phase.max("rss_over_cache_bytes", std::int64_t(peak_rss_bytes() - job_.cache_bytes()));
    const std::uint64_t disk_bytes = std::max(counters["peak_disk_bytes"], counters["disk_bytes"]);
    phase.sum("disk_bytes", disk_bytes);
    phase.max("worker_disk_bytes", disk_bytes);
  });
  reported_ = now;
  return results;
}

void Stages::run(const std::string& name, bool is_check, const std::function<void()>& work) {
  const auto print = [&](const std::string& text) {
    if (job_.rank() == 0 && !is_replaying_) fmt::print(stderr, "{}: {}\n", name, text);
  };
  const double started_unix_s = latest_.real("unix_s");
  if (!is_check) print("started");
  if (on_start_) on_start_(name);
  work();
  latest_ = report("end of " + name);
  Stage& stage = stages_.emplace_back(Stage{name, is_check, started_unix_s});
  stage.seconds = latest_.real("unix_s") - started_unix_s;
  stage.cpu_seconds = latest_.real("cpu_seconds");
  stage.checkouts = latest_.integer("checkouts");
  for (const char* counter : kCounters) stage.counters[counter] = latest_.integer(counter);
  stage.peak_disk_bytes = latest_.integer("disk_bytes");
  stage.rss_over_cache_bytes = latest_.integer("rss_over_cache_bytes");
  print(fmt::format("{:.2f} s{}", stage.seconds, is_check ? " (not counted)" : ""));
}

Stage Stages::total(std::string_view prefix) const {
  Stage total;
  for (const Stage& stage : stages_) {
    if (stage.is_check || !stage.name.starts_with(prefix)) continue;
    total.seconds += stage.seconds;
    total.cpu_seconds += stage.cpu_seconds;
    total.checkouts += stage.checkouts;
  }
  return total;
}

double Stages::check_seconds() const {
  double seconds = 0;
  for (const Stage& stage : stages_) seconds += stage.is_check ? stage.seconds : 0;
  return seconds;
}

}  // namespace epocharray::bench
