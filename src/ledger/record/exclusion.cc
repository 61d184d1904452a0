#include "ledger/record/exclusion.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "ledger/record/ledger_record.h"
#include "ledger/record/quorum.h"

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

/// Returns the workers of `machine`, unless fewer than two other machines would be left.
Workers workers_to_spare(const std::string& machine, const wire::LedgerRecord& record,
                         const std::vector<wire::Member>& members) {
  Workers workers;
  std::set<std::string_view> others;
  for (const wire::Member& member : members) {
    const std::string& own = machine_of(record, member.worker());
    if (own == machine) workers.insert(member.worker());
    if (own != machine) others.insert(own);
  }
  return others.size() < 2 ? Workers() : workers;
}

/// Counts a crash whenever a suspected worker is back as a new process, or its own machine suspects
/// it. Returns a worker that has had several, or else all workers of a machine that has.
Workers crashing_workers(const wire::LedgerRecord& record,
                         const std::vector<wire::Member>& members) {
  std::map<uint32_t, int> by_worker;
  std::map<std::string, int> by_machine;
  for (const wire::Suspicion& suspicion : record.suspicions()) {
    const wire::Member* suspected = find(members, suspicion.suspected());
    if (suspected == nullptr) continue;
    const std::string& machine = machine_of(record, suspected->worker());
    const bool by_neighbour = find(members, suspicion.reporter()) != nullptr &&
                              machine_of(record, suspicion.reporter()) == machine;
    if (!by_neighbour && suspected->process() == suspicion.suspected_process()) continue;
    if (++by_worker[suspected->worker()] == kSuspicionsForExclusion) return {suspected->worker()};
    if (++by_machine[machine] != kSuspicionsForExclusion) continue;
    if (Workers all = workers_to_spare(machine, record, members); !all.empty()) return all;
  }
  return {};
}

/// The machines that must be out together with this one for a cut to end: those of its rack that
/// the other side can't reach either.
MachineNames side_of(const std::string& machine, const wire::LedgerRecord& record,
                     const std::vector<wire::Member>& members, const Quorums& quorums) {
  for (const wire::Member& prober : members) {
    if (!is_in_repeated_partition(record, prober.worker())) continue;
    const std::set<uint64_t> unreached(prober.unreached().begin(), prober.unreached().end());
    MachineNames side;
    for (const wire::Member& member : members) {
      const std::string& other = machine_of(record, member.worker());
      if (unreached.contains(member.process()) && quorums.is_one_rack({machine, other}))
        side.insert(other);
    }
    if (side.contains(machine)) return side;
  }
  return {machine};
}

/// What is known of one side of a partial partition.
struct Suspect {
  Suspect(const wire::LedgerRecord& record, const std::vector<wire::Member>& members,
          const MachineNames& side) {
    for (const wire::Member& member : members) {
      if (!side.contains(machine_of(record, member.worker()))) continue;
      workers.insert(member.worker());
      has_commit |= member.has_commit();
      unreached = std::max(unreached, member.unreached_size());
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
  int unreached = 0;
  uint64_t last_excluded = 0;  // A generation.
};

/// Returns the workers of the side with the most partial partitions, if it has enough of them.
/// That side is cut off from machines that are alive.
Workers cut_machine(const wire::LedgerRecord& record, const std::vector<wire::Member>& members) {
  std::map<std::string, int> by_machine;
  for (const wire::Suspicion& suspicion : record.suspicions()) {
    const wire::Member* suspected = find(members, suspicion.suspected());
    if (suspected == nullptr || suspected->process() != suspicion.suspected_process() ||
        find(members, suspicion.reporter()) == nullptr) {
      continue;
    }
    const std::string& reporting = machine_of(record, suspicion.reporter());
    if (reporting == machine_of(record, suspicion.suspected())) continue;
    ++by_machine[reporting];
    ++by_machine[machine_of(record, suspicion.suspected())];
  }
  if (by_machine.empty()) return {};
  const Quorums quorums(machines_of_members(record));
  std::map<MachineNames, int> partial_partitions;
  for (const auto& [machine, count] : by_machine)
    partial_partitions[side_of(machine, record, members, quorums)] += count;

  // On a tie, exclude the side that reaches fewer others, and then the one whose disks lack the
  // last commit. If that is a tie too, exclude the one that was excluded less recently. The two
  // sides then alternate, so if the job can't go on without one, the next exclusion tries the
  // other.
  std::optional<std::tuple<int, int, bool, int64_t>> worst;
  Workers excluded;
  for (const auto& [side, count] : partial_partitions) {
    const Suspect suspect(record, members, side);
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

void leave_out_unfit(const wire::LedgerRecord& record, std::vector<wire::Member>& members) {
  if (follows_blocked_generation(record)) return;
  std::set<uint64_t> old_processes, staying;
  std::set<std::string_view> spared, unfit;
  for (const wire::Member& member : record.members()) {
    old_processes.insert(member.process());
    spared.insert(machine_of(record, member.worker()));
  }
  // A machine's workers probe at different times, so one may not know yet that a cut has ended.
  std::set<std::string_view> fit(record.waiting().begin(), record.waiting().end());
  for (const std::string& name : record.unfit()) fit.erase(name);
  for (const wire::Member& member : members) {
    if (old_processes.contains(member.process())) staying.insert(member.process());
    const wire::Identity& identity = member_identity(record, member);
    if (fit.contains(identity.name())) spared.insert(identity.machine());
  }
  // A probe of a process that has since died says nothing about the link.
  for (const wire::Member& member : members) {
    const std::string& machine = machine_of(record, member.worker());
    const auto stays = [&](uint64_t process) { return staying.contains(process); };
    if (!spared.contains(machine) && std::ranges::any_of(member.unreached(), stays))
      unfit.insert(machine);
  }
  std::erase_if(members, [&](const wire::Member& member) {
    return unfit.contains(machine_of(record, member.worker()));
  });
}

void exclude_failing_workers(wire::LedgerRecord& record, std::vector<wire::Member>& members) {
  Workers excluded = machines_with_errors(record, members);
  if (excluded.empty()) excluded = crashing_workers(record, members);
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
