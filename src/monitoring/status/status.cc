#include "monitoring/status/status.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>

#include "base/files.h"

namespace epocharray {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SetAsideFolder, path, bytes)

constexpr std::array kMarginNames{"nothing", "pretend_machine", "machine", "rack"};

void to_json(nlohmann::json& to, Margin margin) { to = kMarginNames.at(size_t(margin)); }

void from_json(const nlohmann::json& from, Margin& margin) {
  const auto name = std::ranges::find(kMarginNames, from.get<std::string>());
  margin = name == kMarginNames.end() ? Margin::nothing : Margin(name - kMarginNames.begin());
}

namespace monitoring {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointStatus, folder, epoch, saved_unix_s, failures, error,
                                   has_stopped_job)
}  // namespace monitoring
}  // namespace epocharray

namespace epocharray::monitoring {
namespace {

using namespace std::chrono_literals;

/// Below this, an estimate of the time left is only noise.
constexpr double kLeastFractionForEstimate = 0.02;

bool is_member(const WorkerState& worker, const WorkerState& foremost) {
  return worker.generation == foremost.generation && worker.stage != Stage::starting &&
         worker.stage != Stage::stopped;
}

/// Among the workers in the latest generation and epoch, this prefers one that is alive, then one
/// that knows of an abort, and then the one with the freshest news.
const WorkerState* foremost_of(const std::vector<WorkerState>& workers) {
  const auto found = std::ranges::max_element(workers, {}, [](const WorkerState& worker) {
    return std::tuple(worker.generation, worker.epoch, worker.stage != Stage::stopped,
                      !is_silent(worker), worker.stage == Stage::recovering, -worker.silent_s);
  });
  return found == workers.end() ? nullptr : &*found;
}

/// The silent workers, and those for which the others wait in a sync.
///
/// Workers send their updates at different moments. So one that seems to be an epoch behind is only
/// late with its update, and is ignored. A silent worker always counts, whatever its last stage
/// was.
std::vector<size_t> laggards(const std::vector<WorkerState>& workers, const WorkerState& foremost) {
  Stage earliest = Stage::left;
  Stage latest = Stage::computing;
  std::vector<size_t> result;
  std::vector<size_t> current;
  for (size_t index = 0; index < workers.size(); ++index) {
    const WorkerState& worker = workers[index];
    if (!is_member(worker, foremost) || worker.stage == Stage::left) continue;
    if (is_silent(worker)) {
      result.push_back(index);
    } else if (worker.epoch == foremost.epoch) {
      current.push_back(index);
      earliest = std::min(earliest, worker.stage);
      latest = std::max(latest, worker.stage);
    }
  }
  const bool sync_has_begun = latest != Stage::computing;
  const bool even_the_last_is_waiting = earliest == Stage::drained || earliest == Stage::prepared;
  if (!sync_has_begun || even_the_last_is_waiting) return result;
  // Computing and draining both come before the first round, so either holds it up.
  const Stage holding_up = std::max(earliest, Stage::draining);
  std::ranges::copy_if(current, std::back_inserter(result),
                       [&](size_t index) { return workers[index].stage <= holding_up; });
  return result;
}

std::vector<AwaitedMachine> awaited_by(const std::vector<WorkerState>& workers,
                                       const WorkerState& foremost) {
  if (!foremost.awaited_by_job.empty() && !is_silent(foremost)) return foremost.awaited_by_job;
  std::vector<AwaitedMachine> all;
  for (const WorkerState& worker : workers) {
    const AwaitedMachine& own = worker.awaited;
    if (own.workers == 0 || !is_member(worker, foremost) || is_silent(worker)) continue;
    const auto same = std::ranges::find_if(all, [&](const AwaitedMachine& other) {
      return other.machine == own.machine && other.part == own.part;
    });
    if (same == all.end()) {
      all.push_back(own);
    } else {
      ++same->workers;
      same->seconds = std::max(same->seconds, own.seconds);
    }
  }
  std::ranges::sort(all, std::greater(), [](const AwaitedMachine& each) {
    return std::pair(each.workers, each.seconds);
  });
  return all;
}

/// A count of copies holds only while all members of its generation are there.
bool does_count_hold(const Status& status, const WorkerState& foremost, int workers_seen) {
  if (status.exit_code) {
    // A job that has failed may have lost members, but a shortage that it knew of still stands.
    // Some workers' last updates may have left before they heard why it failed.
    const bool is_fresh = std::ranges::any_of(status.workers, [&](const WorkerState& worker) {
      return worker.generation == foremost.generation && !worker.is_count_stale;
    });
    return *status.exit_code == 0 || (is_fresh && foremost.copies < 2);
  }
  if (!status.silent_hosts.empty() && workers_seen < foremost.members) return false;
  return std::ranges::none_of(status.workers, [&](const WorkerState& worker) {
    return worker.generation == foremost.generation && worker.stage != Stage::left &&
           (worker.is_count_stale || worker.stage == Stage::stopped || is_silent(worker));
  });
}

std::string state_of(const Status& status, const WorkerState& foremost) {
  if (status.exit_code && status.is_drained) return "drained";
  if (status.exit_code && status.checkpoint.has_stopped_job) return "stopped";
  if (status.exit_code) return *status.exit_code == 0 ? "succeeded" : "failed";
  if (foremost.stage <= Stage::recovering) return name_of(foremost.stage);
  // Nobody leaves before all have come to the last barrier.
  if (foremost.stage == Stage::left) return "finishing";
  const bool syncing = std::ranges::any_of(status.workers, [&](const WorkerState& worker) {
    return is_member(worker, foremost) && worker.epoch == foremost.epoch &&
           worker.stage > Stage::computing;
  });
  return syncing ? "syncing" : "running";
}

}  // namespace

uint64_t WorkerState::disk_bytes() const {
  const auto found = counters.find("disk_bytes");
  return found == counters.end() ? 0 : found->second;
}

std::chrono::milliseconds update_period(size_t workers_in_job) {
  return std::clamp<std::chrono::milliseconds>(workers_in_job * 5ms, 250ms, 2s);
}

bool is_silent(const WorkerState& worker) {
  return worker.silent_s * 1s > 1s + 2 * update_period(worker.members);
}

std::optional<double> hit_rate(const Traffic& traffic) {
  if (traffic.hits + traffic.misses == 0) return std::nullopt;
  return double(traffic.hits) / double(traffic.hits + traffic.misses);
}

void Status::add_host(Status other) {
  // One host may have been asked under two names.
  if (other.workers.empty() ||
      std::ranges::count(workers, other.workers[0].name, &WorkerState::name) != 0) {
    return;
  }
  // The job's own facts come from one host: one that is still at work if there is any, or else one
  // that saw the job succeed.
  const auto authority = [](const Status& status) {
    return std::tuple(!status.workers.empty(), !status.is_drained, !status.exit_code,
                      status.exit_code == 0, status.history.total().epochs);
  };
  if (authority(other) > authority(*this)) {
    program = std::move(other.program);
    started_unix_s = other.started_unix_s;
    seconds = other.seconds;
    exit_code = other.exit_code;
    is_drained = other.is_drained;
    outcome = std::move(other.outcome);
    history = std::move(other.history);
  }
  shared_disk |= other.shared_disk;
  const auto recency = [](const CheckpointStatus& of) { return std::pair(of.epoch, of.failures); };
  if (recency(other.checkpoint) >= recency(checkpoint)) checkpoint = other.checkpoint;
  std::ranges::move(other.set_aside, std::back_inserter(set_aside));
  std::ranges::move(other.workers, std::back_inserter(workers));
  if (other.recent_s == 0) return;
  // Hosts measure over windows of nearly the same length.
  recent_s = std::max(recent_s, other.recent_s);
  recent_traffic += other.recent_traffic;
}

Summary::Summary(const Status& status) {
  if (const WorkerState* found = foremost_of(status.workers)) foremost = *found;
  state = state_of(status, foremost);
  uint64_t items_done = 0;
  uint64_t items = 0;
  for (const WorkerState& worker : status.workers) {
    // Once the job has ended all have stopped, and the last generation's figures stand.
    const bool counts =
        status.exit_code ? worker.generation == foremost.generation : is_member(worker, foremost);
    if (!counts) continue;
    ++workers_seen;
    repairing = repairing || worker.repairing;
    if (worker.repairing) foremost.copies = worker.copies;
    disk_bytes += worker.disk_bytes();
    disk_quota_bytes += worker.disk_quota_bytes;
    if (worker.epoch != foremost.epoch) continue;
    if (worker.copies == 1) foremost.copies = std::min(foremost.copies, 1);
    items_done += worker.items_done;
    items += worker.items;
  }
  // The repairs of workers that are not seen may be unfinished.
  if (foremost.awaits_repairs && workers_seen < foremost.members) {
    foremost.copies = std::min(foremost.copies, 1);
  }
  are_copies_known = does_count_hold(status, foremost, workers_seen);
  if (!are_copies_known) foremost.copies = 0;
  // Rebuilt copies are durable only with the next commit.
  if (foremost.copies < 2 || foremost.awaits_repairs) foremost.survives = Margin::nothing;
  if (status.exit_code || foremost.stage < Stage::computing) return;
  waiting_for = laggards(status.workers, foremost);
  awaited = awaited_by(status.workers, foremost);

  const PhaseName name(foremost.phase);
  if (items == 0 && name.parts == 1) return;
  const double of_part = items == 0 ? 0 : double(items_done) / double(items);
  fraction_done = (double(name.part - 1) + of_part) / double(name.parts);
  if (*fraction_done >= kLeastFractionForEstimate) {
    seconds_left = foremost.phase_s * (1 - *fraction_done) / *fraction_done;
  }
}

using nlohmann::json;

// nlohmann's macro for enums makes a static table, which exit() destroys under a worker's threads.
constexpr std::array kStageNames{"starting",  "recovering", "computing", "draining", "drained",
                                 "preparing", "prepared",   "left",      "stopped"};
static_assert(kStageNames.size() == size_t(Stage::stopped) + 1);

void to_json(json& to, Stage stage) { to = kStageNames.at(size_t(stage)); }

void from_json(const json& from, Stage& stage) {
  const auto name = std::ranges::find(kStageNames, from.get<std::string>());
  stage = name == kStageNames.end() ? Stage::starting : Stage(name - kStageNames.begin());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SmallCalls, count, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, hits, misses, disk_read_bytes, disk_written_bytes,
                                   fetched_bytes)

void to_json(json& to, const Account& account) {
  to = {{"phase", account.phase}, {"epochs", account.epochs}, {"traffic", account.traffic}};
  for (size_t use = 0; use < kUses; ++use) to["seconds"][kUseNames[use]] = account.seconds[use];
  to["usage"] = account.usage.values;
  to["small_calls"] = account.small_calls;
}

void from_json(const json& from, Account& account) {
  account = {from.at("phase"), from.at("epochs"), {}, from.at("traffic")};
  for (size_t use = 0; use < kUses; ++use) {
    account.seconds[use] = from.at("seconds").at(kUseNames[use]);
  }
  from.at("usage").get_to(account.usage.values);
  from.at("small_calls").get_to(account.small_calls);
}

void to_json(json& to, const CheckoutTimes& times) {
  to = json::array();
  for (const CheckoutSlice& slice : times.slices) {
    to.push_back({{"unix_s", slice.unix_s},
                  {"seconds", slice.seconds},
                  {"checkouts", slice.checkouts},
                  {"waited", slice.waited()},
                  {"waits", slice.waits},
                  {"p99_ms", 1e3 * slice.wait_s_exceeded_by(slice.checkouts / 100)},
                  {"p99_of_waits_ms", 1e3 * slice.wait_s_exceeded_by(slice.waited() / 100)},
                  {"max_ms", 1e3 * slice.wait_s_exceeded_by(0)},
                  {"interrupted", slice.interrupted},
                  {"longest_interrupted_s", slice.longest_interrupted_s}});
  }
}

void from_json(const json& from, CheckoutTimes& times) {
  for (const json& slice : from) {
    times.add({slice.at("unix_s"), slice.at("seconds"), slice.at("checkouts"), slice.at("waits"),
               slice.at("interrupted"), slice.at("longest_interrupted_s")});
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Straggler, worker, epochs, delay_s, machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HotBlock, block, phase, requests)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Abort, generation, unix_s, phase, cause, lost_s, recovery_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(History, timeline, phases, stragglers, slow_machines, hot_blocks,
                                   aborts, earlier_aborts, checkouts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunProgress, words, fraction_done, seconds_left)
NLOHMANN_JSON_SERIALIZE_ENUM(SickMachine::State, {{SickMachine::State::relieved, "relieved"},
                                                  {SickMachine::State::out, "out"},
                                                  {SickMachine::State::recovered, "recovered"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SickMachine, machine, part, slowdown, state,
                                                seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TotalWait, machine, part, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AwaitedMachine, machine, part, seconds, workers)
// A folder may have the status of an earlier version, which lacks some of these.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WorkerState, name, is_count_stale, stage, silent_s,
                                                rank, members, machines, copies, derived_arrays,
                                                survives, generation, epoch, phase, phase_s,
                                                trouble, repairing, awaits_repairs, run, items_done,
                                                items, disk_quota_bytes, traffic, counters,
                                                sick_machines, drained_machines, awaited,
                                                awaited_by_job, total_waits, weight)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Update, state, news)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Status, program, started_unix_s, seconds, outcome, workers,
                                   silent_hosts, recent_traffic, recent_s, history)

namespace {

/// Names and causes come from users, and need not be UTF-8.
std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

template <class T>
json or_null(const std::optional<T>& value) {
  return value ? json(*value) : json();
}

/// The slowest 1% of the checkouts that waited, in the time before an abort and in that after it.
json waits_around(const Abort& abort, const CheckoutTimes& checkouts) {
  constexpr double kSpanSeconds = 20;
  json waits = json::object();
  for (const auto& [name, from] : {std::pair("p99_of_waits_before_ms", abort.unix_s - kSpanSeconds),
                                   std::pair("p99_of_waits_after_ms", abort.unix_s)}) {
    const CheckoutSlice span = checkouts.waits_between(from, from + kSpanSeconds);
    if (span.waited() > 0) waits[name] = 1e3 * span.wait_s_exceeded_by(span.waited() / 100);
  }
  return waits;
}

}  // namespace

std::string name_of(Stage stage) { return json(stage); }

const char* treatment_of(const SickMachine& sick) {
  constexpr std::array kWords{"gets less data and work", "taken out of the job", "back at work"};
  return kWords.at(static_cast<size_t>(sick.state));
}

size_t count_slow(std::span<const SickMachine> machines) {
  return machines.size() -
         std::ranges::count(machines, SickMachine::State::recovered, &SickMachine::state);
}

std::string to_line(const Update& update) { return dump(update); }

std::string to_line(const Status& status) {
  const Summary summary(status);
  const WorkerState& job = summary.foremost;
  json waiting_for = json::array();
  for (const size_t index : summary.waiting_for) waiting_for.push_back(status.workers[index].name);
  json all = status;
  for (size_t index = 0; index < status.history.aborts.size(); ++index) {
    all["history"]["aborts"][index].update(
        waits_around(status.history.aborts[index], status.history.checkouts));
  }
  all.update({{"state", summary.state},
              {"exit_code", or_null(status.exit_code)},
              {"phase", job.phase},
              {"epoch", job.epoch},
              {"generation", job.generation},
              {"members", job.members},
              {"machines", job.machines},
              {"copies", job.copies},
              {"derived_arrays", job.derived_arrays},
              {"survives", job.survives},
              {"copies_known", summary.are_copies_known},
              {"shared_disk", status.shared_disk},
              {"checkpoint", status.checkpoint},
              {"set_aside", status.set_aside},
              {"repairing", summary.repairing},
              {"sick_machines", job.sick_machines},
              {"trouble", job.trouble},
              {"awaited", summary.awaited},
              {"total_waits", job.total_waits},
              {"fraction_done", or_null(summary.fraction_done)},
              {"seconds_left", or_null(summary.seconds_left)},
              {"run", job.run.words.empty() ? json() : json(job.run)},
              {"hit_rate", or_null(hit_rate(status.recent_traffic))},
              {"disk_bytes", summary.disk_bytes},
              {"disk_quota_bytes", summary.disk_quota_bytes},
              {"waiting_for", waiting_for}});
  return dump(all);
}

std::optional<Update> parse_update(std::string_view line) try {
  return json::parse(line).get<Update>();
} catch (const json::exception&) {
  return std::nullopt;
}

std::optional<Status> parse_status(std::string_view line) try {
  const json all = json::parse(line);
  auto status = all.get<Status>();
  status.shared_disk = all.value("shared_disk", false);
  status.checkpoint = all.value("checkpoint", status.checkpoint);
  status.set_aside = all.value("set_aside", status.set_aside);
  status.is_drained = all.at("state") == "drained";
  if (!all.at("exit_code").is_null()) status.exit_code = all.at("exit_code").get<int>();
  return status;
} catch (const json::exception&) {
  return std::nullopt;
}

bool has_foreign_status_file(const std::filesystem::path& folder) {
  const std::string text = read_file(folder / kStatusFile).value_or("");
  // A power loss may leave the file empty or full of zeros, and other versions have other keys.
  return text.find_first_not_of('\0') != std::string::npos &&
         text.find(R"("history":{"aborts":)") == std::string::npos;
}

}  // namespace epocharray::monitoring
