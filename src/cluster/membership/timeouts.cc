#include "cluster/membership/timeouts.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "ledger/record/drains.h"
#include "ledger/record/exclusion.h"
#include "ledger/record/quorum.h"
#include "ledger/record/runs.h"

namespace epocharray {
namespace {

/// This is more aborts than it takes to exclude one side of a partition, so that the doubling does
/// not slow that down.
constexpr uint32_t kTimeoutAbortsPerDoubling = 4;
constexpr uint32_t kMaxDoublings = 3;
/// Each doubling of the number of workers beyond this adds one window to the wait.
constexpr unsigned kFewWorkers = 16;

std::set<std::string_view> names_in(std::span<const wire::Registration> registrations) {
  std::set<std::string_view> names;
  for (const wire::Registration& registration : registrations)
    names.insert(registration.identity().name());
  return names;
}

size_t machines_with_missing_members(const wire::LedgerRecord& record,
                                     const std::set<std::string_view>& present) {
  std::set<std::string_view> machines;
  for (const wire::Member& member : record.members()) {
    const wire::Identity& identity = member_identity(record, member);
    if (!present.contains(identity.name())) machines.insert(identity.machine());
  }
  return machines.size();
}

bool joiners_are_in(const wire::LedgerRecord& record, const std::set<std::string_view>& present) {
  return std::ranges::all_of(record.waiting(),
                             [&](const std::string& name) { return present.contains(name); });
}

size_t count_of_job(const wire::LedgerRecord& record,
                    std::span<const wire::Registration> registrations) {
  return std::ranges::count_if(registrations, [&](const wire::Registration& registration) {
    return is_of_job(record, registration.launch());
  });
}

/// The job can do without one machine, so that case gets the shortest window. Two missing machines
/// may well hold both copies of something, and then finishing the view change early would gain
/// nothing. Also, the more workers there are, the likelier it is that some are just slow.
Duration recovery_window(const wire::LedgerRecord& record,
                         std::span<const wire::Registration> registrations,
                         const Settings& settings) {
  const Duration window = shortest_window(record, settings);
  // The job has lost its ledger, and all of its workers are starting again.
  if (record.members().empty()) return window + 2 * settings.failure_timeout;
  if (machines_with_missing_members(record, names_in(registrations)) <= 1) return window;
  return window * std::max<int>(1, std::bit_width(unsigned(record.members_size()) / kFewWorkers));
}

}  // namespace

Duration silence_timeout(const wire::LedgerRecord& record, const Settings& settings) {
  const uint32_t doublings =
      std::min(record.timeout_aborts() / kTimeoutAbortsPerDoubling, kMaxDoublings);
  return settings.failure_timeout * (1 << doublings);
}

Duration shortest_window(const wire::LedgerRecord& record, const Settings& settings) {
  return silence_timeout(record, settings) * 3 / 5;
}

size_t count_missing_workers(const wire::LedgerRecord& record,
                             std::span<const wire::Registration> registrations,
                             const Settings& settings) {
  std::map<std::string_view, int64_t> missing_by_host;
  size_t present = 0;
  for (const wire::Registration& each : registrations) {
    if (is_of_job(record, each.launch())) continue;
    ++present;
    --missing_by_host.try_emplace(each.identity().machine(), each.workers_on_host()).first->second;
  }
  const auto lack = [](size_t wanted, size_t found) { return wanted - std::min(wanted, found); };
  if (const uint32_t survivors = settings.checkpoint.surviving_workers)
    return lack(survivors, present);
  if (settings.listed_hosts == 0) return lack(expected_workers(record, settings), present);

  MachineNames awaited(record.listed_hosts().begin(), record.listed_hosts().end());
  // Added hosts that took part in the opening are starting their workers too.
  if (record.commit_epoch() == record.incarnation().base().epoch()) {
    for (const wire::Machine& witness : record.commit_machines()) awaited.insert(witness.name());
  }
  const size_t silent = std::ranges::count_if(awaited, [&](const std::string& host) {
    return !missing_by_host.contains(host) && !is_drained(record, host);
  });
  size_t missing =
      settings.workers_on_host *
      std::max(silent, lack(expected_machines(record, settings), missing_by_host.size()));
  for (const auto& [host, workers] : missing_by_host) missing += std::max<int64_t>(workers, 0);
  return missing;
}

bool all_registered(const wire::LedgerRecord& record,
                    std::span<const wire::Registration> registrations, const Settings& settings) {
  if (!continues_job(record, registrations, settings) &&
      (count_missing_workers(record, registrations, settings) > 0 ||
       count_of_job(record, registrations) > 0)) {
    return false;
  }
  const std::set<std::string_view> present = names_in(registrations);
  // With all members back, joiners that can't reach them would be left out anyway.
  const bool are_all_unfit =
      record.unfit_size() == record.waiting_size() && !follows_blocked_generation(record);
  return machines_with_missing_members(record, present) == 0 &&
         (are_all_unfit || joiners_are_in(record, present));
}

const wire::Member* silent_member(const wire::LedgerRecord& record) {
  const bool is_one_silence = record.suspicions_size() == 1 && record.suspicions(0).was_silent();
  return is_one_silence ? suspected_member(record) : nullptr;
}

const wire::Member* crashed_member(const wire::LedgerRecord& record) {
  const bool is_one_crash = record.suspicions_size() == 1 && !record.suspicions(0).was_silent();
  return is_one_crash ? suspected_member(record) : nullptr;
}

const wire::Member* suspected_member(const wire::LedgerRecord& record) {
  if (record.suspicions().empty()) return nullptr;
  const wire::Suspicion& suspicion = *record.suspicions().rbegin();
  if (suspicion.generation() != record.generation()) return nullptr;
  const auto found =
      std::ranges::find(record.members(), suspicion.suspected(), &wire::Member::worker);
  return found == record.members().end() ? nullptr : &*found;
}

const wire::Suspicion* early_suspicion(const wire::LedgerRecord& record) {
  if (record.suspicions().empty()) return nullptr;
  const wire::Suspicion& last = *record.suspicions().rbegin();
  return last.was_early() && last.generation() == record.generation() ? &last : nullptr;
}

bool all_registered_but(const wire::Member* absent, const wire::LedgerRecord& record,
                        std::span<const wire::Registration> registrations,
                        const Settings& settings) {
  if (absent == nullptr || !continues_job(record, registrations, settings)) return false;
  const std::set<std::string_view> present = names_in(registrations);
  const std::string& machine = member_identity(record, *absent).machine();
  // If one of that machine's workers is here, the others are only slow.
  const bool machine_is_up =
      std::ranges::any_of(registrations, [&](const wire::Registration& registration) {
        return registration.identity().machine() == machine;
      });
  for (const wire::Member& member : record.members()) {
    const wire::Identity& identity = member_identity(record, member);
    const bool is_excused = &member == absent || (!machine_is_up && identity.machine() == machine);
    if (!is_excused && !present.contains(identity.name())) return false;
  }
  return joiners_are_in(record, present);
}

/// Just over a twentieth of the timeout, which is how often a worker reads the ledger when its
/// parent is silent. A machine that was given up early gets less, since it is taken back at once
/// if it turns up before the next commit.
Duration grace_for_silent(const wire::LedgerRecord& record, const Settings& settings) {
  return Duration(settings.failure_timeout) / (early_suspicion(record) != nullptr ? 50 : 14);
}

Duration registration_window(const wire::LedgerRecord& record,
                             std::span<const wire::Registration> registrations,
                             const Settings& settings) {
  // All workers are starting again, and the replay would fail without one of them.
  if (const uint64_t ended = settings.replayed_barrier.generation;
      ended != 0 && record.generation() == ended + 2)
    return settings.start_timeout;
  if (continues_job(record, registrations, settings))
    return recovery_window(record, registrations, settings);
  // Finishing this view change would end the previous job. If that job has not ended by itself, its
  // workers may be alive, and need time to notice the view change.
  const Duration to_registration = 2 * settings.failure_timeout;
  const size_t of_job = count_of_job(record, registrations);
  const bool are_all_here = count_missing_workers(record, registrations, settings) == 0;
  const Duration window = are_all_here ? to_registration + shortest_window(record, settings)
                                       : Duration(settings.start_timeout);
  if (of_job == 0) return window;
  // Some workers of the previous job have registered. If they are alive, they must get to finish
  // the view change first, however short this worker's start timeout is.
  return std::max(window, to_registration + recovery_window(record, registrations, settings));
}

}  // namespace epocharray
