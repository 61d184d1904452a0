#include "ledger/record/exclusion.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

namespace epocharray {
namespace {

constexpr int kSuspicionsForExclusion = 3;
constexpr int kErrorsForExclusion = 2;

using Workers = std::set<uint32_t>;

const std::string& machine_of(const wire::LedgerRecord& record, uint32_t worker) {
  return record.identities(static_cast<int>(worker) - 1).machine();
}

const wire::Member* find(const std::vector<wire::Member>& members, uint32_t worker) {
  const auto found = std::find_if(members.begin(), members.end(),
                                  [&](auto& member) { return member.worker() == worker; });
  return found == members.end() ? nullptr : &*found;
}

/// If an error ended the last generation, returns the workers of every machine that has had several
/// errors. A machine's workers share its memory and its disk. All such machines are excluded at
/// once, or each would rejoin at the abort that the next one causes. But the job can't go on with
/// one machine. If only one would be left, those whose errors are older get another try.
Workers machines_with_errors(const wire::LedgerRecord& record,
                             const std::vector<wire::Member>& members) {
  const auto& attempts = record.failed_attempts();
  if (attempts.empty() || attempts.rbegin()->generation() != record.generation()) return {};
  std::map<std::string, int> errors;
  for (const wire::FailedAttempt& attempt : attempts) {
    if (find(members, attempt.worker()) != nullptr) ++errors[machine_of(record, attempt.worker())];
  }
  std::set<std::string> spared;
  for (const wire::Member& member : members) {
    const std::string& machine = machine_of(record, member.worker());
    if (errors[machine] < kErrorsForExclusion) spared.insert(machine);
  }
  const uint32_t latest = attempts.rbegin()->worker();
  const bool only_latest = spared.size() == 1 && latest != 0;
  Workers workers;
  for (const wire::Member& member : members) {
    const std::string& machine = machine_of(record, member.worker());
    if (!spared.contains(machine) && (!only_latest || machine == machine_of(record, latest))) {
      workers.insert(member.worker());
    }
  }
  return workers;
}

/// A worker that is back as a new process after each suspicion, or that its own machine suspects.
Workers failing_worker(const wire::LedgerRecord& record, const std::vector<wire::Member>& members) {
  std::map<uint32_t, int> counts;
  for (const wire::Suspicion& suspicion : record.suspicions()) {
    const wire::Member* suspected = find(members, suspicion.suspected());
    if (suspected == nullptr) continue;
    const bool by_neighbour =
        find(members, suspicion.reporter()) != nullptr &&
        machine_of(record, suspicion.reporter()) == machine_of(record, suspicion.suspected());
    if ((by_neighbour || suspected->process() != suspicion.suspected_process()) &&
        ++counts[suspected->worker()] == kSuspicionsForExclusion) {
      return {suspected->worker()};
    }
  }
  return {};
}

/// What is known of a machine that took part in a partial partition.
struct Suspect {
  Suspect(const wire::LedgerRecord& record, const std::vector<wire::Member>& members,
          const std::string& machine) {
    for (const wire::Member& member : members) {
      if (machine_of(record, member.worker()) != machine) continue;
      workers.insert(member.worker());
      has_commit |= member.has_commit();
      unreached = std::max(unreached, member.unreached());
    }
    for (const wire::Exclusion& exclusion : record.exclusions()) {
      if (workers.contains(exclusion.worker())) last_excluded = exclusion.generation();
    }
  }

  /// Its count of partial partitions, with more added for what else speaks against it.
  int weigh(int partial_partitions) const {
    // It has just come back, and holds nothing that the job would miss.
    if (last_excluded != 0 && !has_commit) return partial_partitions + kSuspicionsForExclusion - 1;
    // It can't reach other machines either, besides the one that it is cut off from.
    return partial_partitions + (unreached > 1 ? 1 : 0);
  }

  Workers workers;
  bool has_commit = false;
  uint32_t unreached = 0;
  uint64_t last_excluded = 0;  // A generation.
};

/// Returns the workers of the machine with the most partial partitions, if it has enough of them.
/// That machine is cut off from machines that are alive.
Workers cut_machine(const wire::LedgerRecord& record, const std::vector<wire::Member>& members) {
  std::map<std::string, int> partial_partitions;
  for (const wire::Suspicion& suspicion : record.suspicions()) {
    const wire::Member* suspected = find(members, suspicion.suspected());
    if (suspected == nullptr || suspected->process() != suspicion.suspected_process() ||
        find(members, suspicion.reporter()) == nullptr) {
      continue;
    }
    const std::string& reporting = machine_of(record, suspicion.reporter());
    if (reporting == machine_of(record, suspicion.suspected())) continue;
    ++partial_partitions[reporting];
    ++partial_partitions[machine_of(record, suspicion.suspected())];
  }

  // On a tie, exclude the machine that reaches fewer others, and then the one whose disks lack the
  // last commit. If that is a tie too, exclude the one that was excluded less recently. The two
  // sides then alternate, so if the job can't go on without one, the next exclusion tries the
  // other.
  std::optional<std::tuple<int, uint32_t, bool, int64_t>> worst;
  Workers excluded;
  for (const auto& [machine, count] : partial_partitions) {
    const Suspect suspect(record, members, machine);
    const std::tuple blame(suspect.weigh(count), suspect.unreached, !suspect.has_commit,
                           -static_cast<int64_t>(suspect.last_excluded));
    if (suspect.weigh(count) >= kSuspicionsForExclusion && blame > worst) {
      worst = blame;
      excluded = suspect.workers;
    }
  }
  return excluded;
}

void add_backoff(wire::LedgerRecord& record, uint32_t worker, bool is_for_cut) {
  auto& exclusions = *record.mutable_exclusions();
  const auto found = std::find_if(exclusions.begin(), exclusions.end(),
                                  [&](auto& exclusion) { return exclusion.worker() == worker; });
  wire::Exclusion& exclusion = found == exclusions.end() ? *exclusions.Add() : *found;
  exclusion.set_worker(worker);
  exclusion.set_backoffs(exclusion.backoffs() + 1);
  exclusion.set_generation(record.generation());
  if (!is_for_cut) return;
  exclusion.set_cuts(exclusion.cut_epoch() == record.commit_epoch() ? exclusion.cuts() + 1 : 1);
  exclusion.set_cut_epoch(record.commit_epoch());
}

}  // namespace

std::chrono::milliseconds back_off_after(uint32_t backoffs, const Settings& settings) {
  const auto doubled = settings.failure_timeout * (1 << std::min(backoffs, kMaxBackOffDoublings));
  return std::clamp(settings.unavailable_timeout / 2, std::chrono::milliseconds(1), doubled);
}

void exclude_failing_workers(wire::LedgerRecord& record, std::vector<wire::Member>& members) {
  Workers excluded = machines_with_errors(record, members);
  if (excluded.empty()) excluded = failing_worker(record, members);
  const bool is_for_cut = excluded.empty();
  if (is_for_cut) excluded = cut_machine(record, members);
  if (excluded.empty() || excluded.size() == members.size()) return;
  std::erase_if(members, [&](auto& member) { return excluded.contains(member.worker()); });
  for (const uint32_t worker : excluded) add_backoff(record, worker, is_for_cut);
  record.clear_suspicions();
}

bool is_in_repeated_partition(const wire::LedgerRecord& record, uint32_t worker) {
  if (record.suspicions_size() < 2) return false;
  const wire::Suspicion& latest = *record.suspicions().rbegin();
  return latest.reporter() == worker || latest.suspected() == worker;
}

uint32_t backoffs_of(const wire::LedgerRecord& record, const std::string& name) {
  for (const wire::Exclusion& exclusion : record.exclusions()) {
    const auto identity = static_cast<int>(exclusion.worker()) - 1;
    if (exclusion.generation() == record.generation() && identity >= 0 &&
        identity < record.identities_size() && record.identities(identity).name() == name) {
      return exclusion.backoffs();
    }
  }
  return 0;
}

}  // namespace epocharray
