#include "bench/failover/failover.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "launcher/link/launcher_link.h"
#include "launcher/link/store_folder.h"
#include "launcher/local_cluster.h"

namespace epocharray::bench {
namespace {

using namespace std::chrono_literals;
using nlohmann::ordered_json;

constexpr const char* kCommit = "commit";
constexpr const char* kResumption = "resumption";
constexpr auto kPollPeriod = 10ms;

/// The steady clock is the same for all processes of a host.
double now_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void note(const std::filesystem::path& timeline, const std::string& event) {
  std::ofstream(timeline, std::ios::app) << fmt::format("{:.4f} {}\n", now_s(), event);
}

std::vector<double> times_of(const std::filesystem::path& timeline, const std::string& event) {
  std::vector<double> times;
  std::ifstream lines(timeline);
  double time = 0;
  for (std::string name; lines >> time >> std::ws && std::getline(lines, name);) {
    if (name == event) times.push_back(time);
  }
  return times;
}

void watch_counters(const std::stop_token& stop, Job& job, const std::filesystem::path& timeline) {
  for (auto before = job.counters(); !stop.stop_requested();) {
    std::this_thread::sleep_for(kPollPeriod);
    auto after = job.counters();
    if (after["syncs"] > before["syncs"]) note(timeline, kCommit);
    if (after["generations_joined"] > before["generations_joined"]) note(timeline, kResumption);
    before = std::move(after);
  }
}

ordered_json result_of(const LocalCluster& cluster) {
  const Outcome outcome = cluster.wait();
  if (outcome.result.empty()) throw std::runtime_error("the job failed: " + outcome.cause);
  return ordered_json::parse(outcome.result);
}

/// The job's own time from halfway through the stage of the loss to its end.
double seconds_after_loss(const ordered_json& figures, const std::string& stage_of_loss) {
  double seconds = 0;
  for (const auto& [stage, time] : figures["phases"].items()) {
    if (seconds > 0) seconds += time.get<double>();
    if (stage == stage_of_loss) seconds = time.get<double>() / 2;
  }
  return seconds;
}

/// Stops the machine's workers `seconds_into_stage` after that stage has begun, and destroys the
/// machine once the others have gone on without it. Returns the time at which it fell silent.
double lose_machine(LocalCluster& cluster, int machine, const std::filesystem::path& timeline,
                    const std::string& stage_of_loss, double seconds_into_stage) {
  const auto wait_for = [&](const std::string& event) {
    while (times_of(timeline, event).empty()) {
      if (cluster.wait_for(kPollPeriod)) {
        throw std::runtime_error(
            fmt::format("the job ended before its {}: {}", event, cluster.wait().cause));
      }
    }
  };
  wait_for(stage_of_loss);
  std::this_thread::sleep_for(std::chrono::duration<double>(
      times_of(timeline, stage_of_loss).front() + seconds_into_stage - now_s()));
  for (const WorkerStatus& worker : cluster.workers()) {
    if (worker.pid != 0 && worker.settings.machine == machine_name(machine)) {
      kill(worker.pid, SIGSTOP);
    }
  }
  const double lost_s = now_s();
  wait_for(kResumption);
  cluster.destroy_machine(machine);
  return lost_s;
}

}  // namespace

ordered_json failover_worker(Job& job, MainJobOptions options,
                             const std::filesystem::path& timeline) {
  std::jthread watcher;
  if (job.rank() == 0) {
    options.on_stage = [&](const std::string& stage) { note(timeline, stage); };
    watcher = std::jthread(watch_counters, std::ref(job), timeline);
  }
  ordered_json figures = run_main_job(job, options);
  const Results repair = job.phase("report the repair", [&](Phase& phase) {
    phase.max("ms", job.counters().at("max_repair_ms"));
    phase.sum("parts", job.counters().at("parts_remade"));
  });
  figures["repair_seconds"] = static_cast<double>(repair.integer("ms")) / 1000;
  figures["parts_remade"] = repair.integer("parts");
  return figures;
}

ordered_json failover(JobOptions options, const std::string& stage_of_loss) {
  const int machines = options.machines.value_or(options.default_machines);
  if (machines < 3) throw UsageError("failover needs three machines, so that two are left");
  const std::filesystem::path timeline =
      std::filesystem::temp_directory_path() / fmt::format("epocharray-timeline-{}", getpid());
  const Finally remove_timeline([&] { std::filesystem::remove(timeline); });
  options.program.push_back(timeline);
  options.prints_result = false;

  const ordered_json clean = result_of(LocalCluster(options));
  std::filesystem::remove(timeline);
  LocalCluster cluster(options);
  const double lost_s = lose_machine(cluster, machines - 1, timeline, stage_of_loss,
                                     clean["phases"][stage_of_loss].get<double>() / 2);
  const ordered_json faulty = result_of(cluster);

  std::vector<double> commits = times_of(timeline, kCommit);
  std::erase_if(commits, [&](double time) { return time > lost_s; });
  const auto same = [&](const char* key) { return clean[key] == faulty[key]; };
  const double extra_s = faulty["seconds"].get<double>() - clean["seconds"].get<double>();
  const double share_s = seconds_after_loss(clean, stage_of_loss) / (machines - 1);
  return {{"ok", clean["ok"] == true && faulty["ok"] == true && same("neighbour_digest")},
          {"same_motion", same("motion_digest")},
          {"stage_of_loss", stage_of_loss},
          {"parts_remade", faulty["parts_remade"]},
          {"seed", clean["seed"]},
          {"workers", clean["workers"]},
          {"machines", machines},
          {"cache", clean["cache"]},
          {"points", clean["points"]},
          {"failure_timeout_seconds",
           std::chrono::duration<double>(options.worker.failure_timeout).count()},
          {"clean_seconds", clean["seconds"]},
          {"remaining_seconds", seconds_after_loss(clean, stage_of_loss)},
          {"extra_seconds", extra_s},
          {"extra_beyond_share_seconds", extra_s - share_s},
          {"redone_seconds", lost_s - commits.back()},
          {"resume_seconds", times_of(timeline, kResumption).back() - lost_s},
          {"repair_seconds", faulty["repair_seconds"]},
          {"clean_phases", clean["phases"]},
          {"faulty_phases", faulty["phases"]}};
}

}  // namespace epocharray::bench
