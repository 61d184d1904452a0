#include <fmt/format.h>

#include <algorithm>

#include "monitoring/display/units.h"
#include "monitoring/display/views.h"

namespace epocharray::monitoring {
namespace {

constexpr size_t kMaxWorkerRows = 32;
constexpr size_t kMaxLaggardNames = 4;
constexpr size_t kMaxSickLines = 6;

std::string doing(const WorkerState& worker) {
  if (worker.stage > Stage::starting && worker.stage < Stage::left && is_silent(worker)) {
    return "silent for " + time_text(worker.silent_s);
  }
  return name_of(worker.stage);
}

std::string phase_text(const Summary& summary) {
  std::string text = summary.foremost.phase;
  if (summary.fraction_done) text += fmt::format(", {:.0f}% done", *summary.fraction_done * 100);
  if (summary.seconds_left) text += fmt::format(", {} left", time_text(*summary.seconds_left));
  return text;
}

std::string run_text(const RunProgress& run) {
  if (run.words.empty()) return "";
  return fmt::format("{}, {:.0f}% done{}", run.words, run.fraction_done * 100,
                     run.seconds_left < 0 ? "" : ", " + end_text(run.seconds_left));
}

std::string sync_text(const Status& status, const Summary& summary) {
  if (!summary.waiting_for.empty()) {
    return "waiting for " + laggards_text(status, summary, kMaxLaggardNames);
  }
  if (summary.state != "syncing") return "";
  return summary.workers_seen < summary.foremost.members
             ? "waiting for workers on other hosts, or for the ledger"
             : "all workers have done their part";
}

std::string traffic_text(const Status& status) {
  if (status.recent_s == 0) return "";
  const Traffic& recent = status.recent_traffic;
  const auto rate = [&](uint64_t bytes) { return bytes_text(double(bytes) / status.recent_s); };
  return fmt::format("hit rate {}; disks read {}/s and write {}/s; peers send {}/s",
                     percent_text(hit_rate(recent)), rate(recent.disk_read_bytes),
                     rate(recent.disk_written_bytes), rate(recent.fetched_bytes));
}

std::string aborts_text(const History& history) {
  if (history.aborts.empty()) return "";
  return fmt::format("{}; the latest: {}", history.aborts.size() + history.earlier_aborts,
                     history.aborts.back().cause);
}

/// If there are too many workers to list, those that need attention come first.
std::string worker_table(const Status& status, const Summary& summary) {
  std::vector<const WorkerState*> rows;
  size_t width = std::string_view("WORKER").size();
  for (const WorkerState& worker : status.workers) {
    rows.push_back(&worker);
    width = std::max(width, worker.name.size());
  }
  if (rows.size() > kMaxWorkerRows) {
    std::ranges::stable_partition(rows, [&](const WorkerState* worker) {
      return worker->stage < Stage::computing || worker->stage == Stage::stopped ||
             std::ranges::count(summary.waiting_for, worker - status.workers.data()) != 0;
    });
    rows.resize(kMaxWorkerRows);
  }
  const auto line = [&](const auto&... cells) {
    return fmt::format("{1:<{0}}  {2:<18}{3:>7}{4:>13}{5:>8}{6:>10}\n", width, cells...);
  };
  std::string table = line("WORKER", "DOING", "EPOCH", "ITEMS", "HITS", "DISK");
  for (const WorkerState* worker : rows) {
    table +=
        line(worker->name, doing(*worker), worker->epoch,
             worker->items == 0 ? "-" : fmt::format("{}/{}", worker->items_done, worker->items),
             percent_text(hit_rate(worker->traffic)), bytes_text(worker->disk_bytes()));
  }
  if (rows.size() < status.workers.size()) {
    table += fmt::format("and {} more: see --json\n", status.workers.size() - rows.size());
  }
  return table;
}

std::string checkpoint_text(const CheckpointStatus& checkpoint) {
  if (checkpoint.folder.empty()) return "";
  const double age_s = std::max(double(std::time(nullptr)) - checkpoint.saved_unix_s, 0.0);
  std::string last = checkpoint.saved_unix_s == 0
                         ? "no checkpoint yet in " + checkpoint.folder
                         : fmt::format("checkpoint {}@{}, {} ago", checkpoint.folder,
                                       checkpoint.epoch, time_text(age_s));
  if (checkpoint.error.empty()) return last;
  return fmt::format("{}; the last attempt FAILED: {}", last, checkpoint.error);
}

std::string set_aside_text(const std::vector<SetAsideFolder>& folders) {
  if (folders.empty()) return "";
  uint64_t bytes = 0;
  for (const SetAsideFolder& folder : folders) bytes += folder.bytes;
  const size_t more = folders.size() - 1;
  return fmt::format("{} in {}{}; `epocharray discard` frees old folders", bytes_text(bytes),
                     folders.front().path,
                     more == 0 ? "" : fmt::format(" and {} more (see --json)", more));
}

std::vector<std::string> sick_lines(std::span<const SickMachine> machines) {
  std::vector<std::string> lines;
  for (const SickMachine& sick : machines.first(std::min(machines.size(), kMaxSickLines))) {
    lines.push_back(fmt::format("{}: its {} was {:.0f} times as slow as the others'; {}",
                                sick.machine, sick.part, sick.slowdown, treatment_of(sick)));
  }
  if (const auto rest = machines.subspan(lines.size()); !rest.empty()) {
    lines.push_back(fmt::format("and {} more, of which {} still slow: see --json", rest.size(),
                                count_slow(rest)));
  }
  return lines;
}

std::string margin_text(Margin margin, bool is_disk_shared) {
  if (margin == Margin::nothing) return "no loss of a machine for certain";
  if (margin == Margin::pretend_machine)
    return "the loss of any one pretend machine, but not of this host";
  return fmt::format("the loss of any one {}, {}", margin == Margin::rack ? "rack" : "machine",
                     is_disk_shared ? "but not of the shared disk" : "with its disks");
}

}  // namespace

std::string laggards_text(const Status& status, const Summary& summary, size_t most_names) {
  std::vector<std::string> names;
  for (const size_t index : summary.waiting_for) {
    if (names.size() == most_names) break;
    names.push_back(
        fmt::format("{} ({})", status.workers[index].name, doing(status.workers[index])));
  }
  const size_t more = summary.waiting_for.size() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "),
                     more == 0 ? "" : fmt::format(" and {} more", more));
}

std::string awaited_text(const Summary& summary, size_t most_machines) {
  std::vector<std::string> texts;
  for (const AwaitedMachine& each : summary.awaited) {
    if (texts.size() == most_machines) break;
    texts.push_back(fmt::format("the {} {} {} ({} worker{}, {})", each.part,
                                each.part == "link" ? "to" : "on", each.machine, each.workers,
                                each.workers == 1 ? "" : "s", time_text(each.seconds)));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::string status_text(const Status& status) {
  const Summary summary(status);
  const WorkerState& job = summary.foremost;
  std::string text;
  const auto add = [&](const char* label, const std::string& value) {
    if (!value.empty()) text += fmt::format("{:<9}{}\n", label, value);
  };
  add("program", status.program);
  add("state", fmt::format("{}, after {}", summary.state, time_text(status.seconds)));
  add("cause", status.exit_code.value_or(0) != 0 ? status.outcome : job.trouble);
  add("run", run_text(job.run));
  add("phase", phase_text(summary));
  add("sync", sync_text(status, summary));
  add("awaits", awaited_text(summary, kMaxLaggardNames));
  if (job.members != 0) {
    add("epoch", fmt::format("{}, in generation {}", job.epoch, job.generation));
    add("members",
        fmt::format("{} on {}{}", count_text(job.members, "worker"),
                    count_text(job.machines, "machine"),
                    summary.workers_seen < job.members
                        ? fmt::format("; the figures are those of {}", summary.workers_seen)
                        : ""));
    add("copies", !summary.are_copies_known ? "unknown, until all members have reported"
                  : job.copies == 0         ? "none of some blocks"
                  : summary.repairing
                      ? "1 of some blocks, until those are rebuilt"
                      : fmt::format("{} of each block{}", job.copies,
                                    status.shared_disk ? ", on a disk that the hosts share" : ""));
    if (!status.exit_code && summary.are_copies_known)
      add("survives", margin_text(job.survives, status.shared_disk));
    if (job.derived_arrays > 0) {
      add("derived",
          fmt::format("{} of the arrays, with one copy and a recipe", job.derived_arrays));
    }
    add("disk", fmt::format("{} of {}", bytes_text(summary.disk_bytes),
                            bytes_text(summary.disk_quota_bytes)));
  }
  add("saved", checkpoint_text(status.checkpoint));
  add("aside", set_aside_text(status.set_aside));
  add("lately", traffic_text(status));
  add("aborts", aborts_text(status.history));
  for (const std::string& line : sick_lines(job.sick_machines)) add("sick", line);
  add("silent", fmt::format("{}", fmt::join(status.silent_hosts, ", ")));
  return text + "\n" + worker_table(status, summary);
}

}  // namespace epocharray::monitoring
