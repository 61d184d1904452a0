#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "monitoring/display/views.h"

namespace epocharray::monitoring {
namespace {

std::string label(const char* name, std::string value) {
  boost::replace_all(value, "\\", "\\\\");
  boost::replace_all(value, "\"", "\\\"");
  boost::replace_all(value, "\n", "\\n");
  return fmt::format("{{{}=\"{}\"}}", name, value);
}

/// Most of a worker's counters only grow. The gauges are those that hold a current value or a
/// maximum.
bool is_gauge(const std::string& counter) {
  return counter.starts_with("max_") || counter.ends_with("disk_bytes") ||
         counter == "tree_neighbours";
}

/// Prometheus wants times in seconds.
struct Metric {
  explicit Metric(const std::string& counter) : name(counter) {
    for (const auto& [unit, seconds] :
         {std::pair("_ms", 1e-3), std::pair("_us", 1e-6), std::pair("_ns", 1e-9)}) {
      if (!counter.ends_with(unit)) continue;
      boost::replace_last(name, unit, "_seconds");
      scale = seconds;
    }
    if (!is_gauge(counter)) name += "_total";
  }

  std::string name;
  double scale = 1;
};

class Page {
 public:
  /// By Prometheus's convention, the names of counters end in _total.
  void family(const std::string& name, std::string_view help) {
    name_ = "epocharray_" + name;
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }
  void sample(const std::string& labels, double value) {
    text_ += fmt::format("{}{} {}\n", name_, labels, value);
  }
  void single(const std::string& name, std::string_view help, double value) {
    family(name, help);
    sample("", value);
  }
  const std::string& text() const { return text_; }

 private:
  std::string name_;
  std::string text_;
};

void add_job(Page& page, const Status& status, const Summary& summary) {
  const WorkerState& job = summary.foremost;
  page.single("epoch", "The syncs that the store has committed.", double(job.epoch));
  page.single("generation", "Rises with each abort and each change of members.",
              double(job.generation));
  page.single("members", "The workers of the whole job.", job.members);
  page.single("machines", "The machines of the whole job.", job.machines);
  page.single("copies", "The fewest copies of a block that are known to be within reach.",
              job.copies);
  page.single("repairing", "1 while this host rebuilds lost copies.", summary.repairing);
  page.single("recovering", "1 while no generation is running.", job.stage <= Stage::recovering);
  page.family("phase_done_ratio", "How much of the present phase is done.");
  page.sample(label("phase", PhaseName(job.phase).whole), summary.fraction_done.value_or(0));
  page.family("time_seconds_total", "What the job's average thread has spent its time on.");
  const Account total = status.history.total();
  for (size_t use = 0; use < kUses; ++use) {
    page.sample(label("use", kUseNames[use]), total.seconds[use]);
  }
}

void add_sick_machines(Page& page, const std::vector<SickMachine>& machines) {
  page.single("sick_machines", "The machines that get less work, or are out, for being slow.",
              double(count_slow(machines)));
  if (machines.empty()) return;
  page.family("machine_slowdown_ratio",
              "Of a machine that has been sick. 1 once it has recovered.");
  for (const SickMachine& sick : machines) {
    page.sample(label("machine", sick.machine),
                sick.state == SickMachine::State::recovered ? 1 : sick.slowdown);
  }
}

void add_waits(Page& page, const Summary& summary) {
  const auto labels = [](const auto& wait) {
    std::string text = label("machine", wait.machine);
    text.back() = ',';
    return text + label("part", wait.part).substr(1);
  };
  if (!summary.awaited.empty())
    page.family("awaiting_workers", "How many workers wait for that part of that machine.");
  for (const AwaitedMachine& each : summary.awaited) page.sample(labels(each), each.workers);
  const std::vector<TotalWait>& totals = summary.foremost.total_waits;
  if (!totals.empty())
    page.family("awaited_seconds_total", "How long the job's average worker has waited for it.");
  for (const TotalWait& each : totals) page.sample(labels(each), each.seconds);
}

void add_checkpoints(Page& page, const CheckpointStatus& checkpoint) {
  if (checkpoint.folder.empty()) return;
  page.single("checkpoint_epoch", "That of the last checkpoint.", double(checkpoint.epoch));
  page.single("checkpoint_timestamp_seconds", "When it was saved, or 0.", checkpoint.saved_unix_s);
  page.single("checkpoint_failing", "1 if the last attempt at a checkpoint failed.",
              !checkpoint.error.empty());
  page.single("checkpoint_failures_total", "Failed attempts.", double(checkpoint.failures));
}

void add_workers(Page& page, const Status& status, const Summary& summary) {
  const auto each = [&](const std::string& name, std::string_view help, const auto& value_of) {
    page.family("worker_" + name, help);
    for (size_t index = 0; index < status.workers.size(); ++index) {
      const WorkerState& worker = status.workers[index];
      page.sample(label("worker", worker.name), double(value_of(worker, index)));
    }
  };
  each("silent_seconds", "Since the launcher last heard from it.",
       [](const WorkerState& worker, size_t) { return worker.silent_s; });
  each("holds_up_sync", "1 if other workers are waiting for it in a sync.",
       [&](const WorkerState&, size_t index) {
         return std::ranges::count(summary.waiting_for, index);
       });
  each("weight_ratio", "Its machine's part of an even share of the copies. Below 1 if it is slow.",
       [](const WorkerState& worker, size_t) { return worker.weight; });
  each("disk_quota_bytes", "Its --disk.",
       [](const WorkerState& worker, size_t) { return worker.disk_quota_bytes; });
  for (const auto& counter : summary.foremost.counters) {
    const std::string& name = counter.first;
    const Metric metric(name);
    each(metric.name, "See the counters in docs/reference.md.",
         [&](const WorkerState& worker, size_t) {
           return worker.counters.contains(name) ? double(worker.counters.at(name)) * metric.scale
                                                 : 0;
         });
  }
}

}  // namespace

std::string metrics_text(const Status& status) {
  const Summary summary(status);
  Page page;
  add_job(page, status, summary);
  add_sick_machines(page, summary.foremost.sick_machines);
  add_waits(page, summary);
  add_checkpoints(page, status.checkpoint);
  add_workers(page, status, summary);
  return page.text();
}

}  // namespace epocharray::monitoring
