#include "monitoring/status/status.h"

#include <algorithm>

namespace epocharray::observe {
namespace {

using namespace std::chrono_literals;

/// Below this, an estimate of the time left is only noise.
constexpr double kLeastFractionForEstimate = 0.02;

bool is_member(const WorkerState& worker, const WorkerState& foremost) {
  return worker.generation == foremost.generation && worker.stage != Stage::starting &&
         worker.stage != Stage::stopped;
}

/// Of those in the latest epoch it prefers one that is alive, then one that knows of an abort, and
/// then the one with the freshest news.
const WorkerState* foremost_of(const std::vector<WorkerState>& workers) {
  const auto found = std::ranges::max_element(workers, {}, [](const WorkerState& worker) {
    return std::tuple(worker.generation, worker.epoch, worker.stage != Stage::stopped,
                      !is_silent(worker), worker.stage == Stage::recovering, -worker.silent_s);
  });
  return found == workers.end() ? nullptr : &*found;
}

/// The silent workers, and those for which the others wait in a sync.
///
/// Updates are not taken at the same moment, so a worker that seems an epoch behind is only late
/// with its news, unless it has gone silent. Then its stage says nothing either.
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

std::string state_of(const Status& status, const WorkerState& foremost) {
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
    return std::tuple(!status.workers.empty(), !status.exit_code, status.exit_code == 0,
                      status.history.total().epochs);
  };
  if (authority(other) > authority(*this)) {
    program = std::move(other.program);
    started_unix_s = other.started_unix_s;
    seconds = other.seconds;
    exit_code = other.exit_code;
    outcome = std::move(other.outcome);
    history = std::move(other.history);
  }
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
    items_done += worker.items_done;
    items += worker.items;
  }
  if (status.exit_code || foremost.stage < Stage::computing) return;
  waiting_for = laggards(status.workers, foremost);

  const PhaseName name(foremost.phase);
  if (items == 0 && name.parts == 1) return;
  const double of_part = items == 0 ? 0 : double(items_done) / double(items);
  fraction_done = (double(name.part - 1) + of_part) / double(name.parts);
  if (*fraction_done >= kLeastFractionForEstimate) {
    seconds_left = foremost.phase_s * (1 - *fraction_done) / *fraction_done;
  }
}

}  // namespace epocharray::observe
