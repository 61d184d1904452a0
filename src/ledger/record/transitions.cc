#include "ledger/record/transitions.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <set>

#include "ledger/record/exclusion.h"
#include "ledger/record/incarnation.h"
#include "ledger/record/retry_limit.h"

namespace epocharray {
namespace {

constexpr size_t kMaxCauseBytes = 4096;
constexpr int kMaxSuspicions = 64;
/// A lease lasts half the failure timeout. It is kept short because the first commit after a loss
/// must wait for the lost worker's lease, whereas a lease that expires early only delays checkouts.
constexpr int kLeasesPerTimeout = 2;
/// The list grows by one for each launcher's folder that has left the store, or was emptied.
constexpr size_t kMaxEarlierLaunches = 4096;

void set_cause(wire::LedgerRecord& record, const Cause& cause) {
  record.mutable_cause()->set_kind(static_cast<uint32_t>(cause.kind));
  record.mutable_cause()->set_message(cause.message.substr(0, kMaxCauseBytes));
}

void add_failed_attempt(wire::LedgerRecord& record, WorkerId worker) {
  if (record.failed_attempts_size() >= kMaxFailedAttempts) {
    record.mutable_failed_attempts()->DeleteSubrange(0, 1);
  }
  wire::FailedAttempt& attempt = *record.add_failed_attempts();
  attempt.set_worker(raw(worker));
  attempt.set_generation(record.generation());
}

/// Gives each registered worker its old identity or a new one.
std::vector<wire::Member> assign_identities(wire::LedgerRecord& record,
                                            std::span<const wire::Registration> registrations) {
  std::map<std::string, int> identities;
  for (int index = 0; index < record.identities_size(); ++index) {
    identities[record.identities(index).name()] = index;
  }
  std::vector<wire::Member> members;
  for (const wire::Registration& registration : registrations) {
    const auto [entry, is_new] =
        identities.try_emplace(registration.identity().name(), record.identities_size());
    *(is_new ? record.add_identities() : record.mutable_identities(entry->second)) =
        registration.identity();
    members.push_back(registration.member());
    members.back().set_worker(entry->second + 1);
  }
  return members;
}

/// Notes that processes which are not among `staying` may still hold leases.
void note_old_leases(wire::LedgerRecord& record, std::span<const wire::Member> staying) {
  std::set<uint64_t> processes;
  for (const wire::Member& member : staying) processes.insert(member.process());
  for (const wire::Member& member : record.members()) {
    if (!processes.contains(member.process())) {
      record.set_old_lease_ms(std::max(record.old_lease_ms(), record.lease_ms()));
    }
  }
}

/// Retires the launches of the record's job, so that none of its workers can join a later job,
/// however long it was paused. Of the launches with one launcher id, only the latest can be alive,
/// so only that one is remembered.
void retire_launches(wire::LedgerRecord& record) {
  std::set<uint32_t> launcher_ids;
  for (const uint64_t launch : record.launches()) launcher_ids.insert(launcher_id_of(launch));
  std::vector<uint64_t> earlier(record.ended_launches().begin(), record.ended_launches().end());
  earlier.insert(earlier.end(), record.earlier_launches().begin(), record.earlier_launches().end());
  std::erase_if(earlier,
                [&](uint64_t launch) { return launcher_ids.contains(launcher_id_of(launch)); });
  earlier.resize(std::min(earlier.size(), kMaxEarlierLaunches));
  record.mutable_earlier_launches()->Assign(earlier.begin(), earlier.end());
  *record.mutable_ended_launches() = record.launches();
  record.clear_launches();
  record.clear_resuming_launches();
}

/// The hosts of a job that is being resumed arrive one by one, and some may be cut off again before
/// the rest are there. Their launches don't belong to the job that died, so they are not retired,
/// and can rejoin.
void retire_all_but_resuming_launches(wire::LedgerRecord& record) {
  const auto resuming = record.resuming_launches();
  auto& launches = *record.mutable_launches();
  launches.erase(
      std::remove_if(launches.begin(), launches.end(),
                     [&](uint64_t each) { return absl::c_linear_search(resuming, each); }),
      launches.end());
  if (!launches.empty()) retire_launches(record);
  launches = resuming;
  *record.mutable_resuming_launches() = resuming;
}

void add_launch(wire::LedgerRecord& record, uint64_t launch) {
  if (!is_of_job(record, launch)) record.add_launches(launch);
}

/// The job was alive when the waiting launches asked to join, so they now belong to it. That holds
/// even if they are the only ones to register in the next view change.
void adopt_waiting_launches(wire::LedgerRecord& record) {
  for (const uint64_t launch : record.waiting_launches()) add_launch(record, launch);
}

/// Whether these workers can start a job of their own: one of them must have the last commit.
/// Before the first commit there is none to have, but a job that was started on several machines
/// must still have workers on two.
bool can_take_over(const wire::LedgerRecord& record,
                   std::span<const wire::Registration> registrations, const Settings& finisher) {
  return std::ranges::any_of(registrations, [&](const wire::Registration& registration) {
    if (record.commit_epoch() > 0) return registration.member().has_commit();
    return finisher.expected_machines == 1 ||
           registration.identity().machine() != registrations.front().identity().machine();
  });
}

/// Whether these are hosts of the record's job that its members died too early to admit. The run
/// has no phases to replay yet, so they can go on with it, and the members may return. A second
/// launch on a member's host is someone running the command again, which begins another job.
bool are_late_hosts(const wire::LedgerRecord& record,
                    std::span<const wire::Registration> registrations) {
  return std::ranges::all_of(registrations, [&](const wire::Registration& registration) {
    return registration.job() != 0 && registration.job() == record.uncommitted_job() &&
           !registration.resume() &&
           std::ranges::count(record.launches(), launcher_id_of(registration.launch()),
                              launcher_id_of) == 0;
  });
}

/// Decides whether these workers go on with the record's job, or begin one of their own.
void choose_run(wire::LedgerRecord& record, std::span<const wire::Registration> registrations,
                const Settings& finisher, uint64_t random) {
  if (!continues_job(record, registrations, finisher) && !are_late_hosts(record, registrations)) {
    // Workers that can't take over can only wait. Leave the record's run as it is, since the
    // unfinished job may yet come back and take them in.
    if (!can_take_over(record, registrations, finisher) && !record.launches().empty()) return;
    const bool resume = std::ranges::any_of(registrations, &wire::Registration::resume);
    if (!resume || record.run() == 0) {
      record.set_run(random | 1);
      record.set_uncommitted_job(registrations.front().job());
      record.clear_resuming_launches();
    }
    // Another command has resumed the run, so the first one's hosts may no longer go on with it.
    if (record.uncommitted_job() != registrations.front().job()) record.clear_uncommitted_job();
    retire_all_but_resuming_launches(record);  // Any that are left are of a job that died.
    record.clear_suspicions();
    record.clear_timeout_aborts();
    record.clear_exclusions();
    record.clear_failed_attempts();
  }
  for (const wire::Registration& registration : registrations) {
    if (is_of_job(record, registration.launch())) continue;
    record.add_launches(registration.launch());
    if (registration.resume()) record.add_resuming_launches(registration.launch());
  }
}

/// Shorter names first, so that worker 9 comes before worker 10.
auto natural_order(const wire::Identity& identity) {
  return std::tuple(identity.machine().size(), std::string_view(identity.machine()),
                    identity.name().size(), std::string_view(identity.name()));
}

}  // namespace

void start_view_change(wire::LedgerRecord& record, const Cause& cause, WorkerId reporter) {
  if (cause.suspected != WorkerId::none && !cause.was_disconnected) {
    record.set_timeout_aborts(record.timeout_aborts() + 1);
  }
  record.set_generation(record.generation() + 1);
  record.set_state(wire::LedgerRecord::OPEN);
  set_cause(record, cause);
  if (cause.origin != Cause::Origin::cluster) {
    add_failed_attempt(record, cause.origin == Cause::Origin::worker ? reporter : WorkerId::none);
  }
  for (const wire::Member& member : record.members()) {
    if (member.worker() != raw(cause.suspected)) continue;
    if (record.suspicions_size() == kMaxSuspicions) {
      record.mutable_suspicions()->DeleteSubrange(0, 1);
    }
    wire::Suspicion& suspicion = *record.add_suspicions();
    suspicion.set_reporter(raw(reporter));
    suspicion.set_suspected(member.worker());
    suspicion.set_suspected_process(member.process());
    suspicion.set_was_silent(!cause.was_disconnected);
    suspicion.set_generation(record.generation());
  }
}

void finish_view_change(wire::LedgerRecord& record, std::vector<wire::Registration> registrations,
                        const Settings& settings, uint64_t random) {
  std::sort(registrations.begin(), registrations.end(),
            [](const wire::Registration& a, const wire::Registration& b) {
              return natural_order(a.identity()) < natural_order(b.identity());
            });
  choose_run(record, registrations, settings, random);
  std::vector<wire::Member> members = assign_identities(record, registrations);
  // Whoever has registered has given up its lease, even if it is now excluded.
  note_old_leases(record, members);
  exclude_failing_workers(record, members);

  record.mutable_members()->Assign(members.begin(), members.end());
  begin_authorship(record);
  if (member_identity(record, members.front()).machine() !=
      member_identity(record, members.back()).machine()) {
    record.set_copies(2);
  }
  record.clear_waiting();
  record.clear_unfit();
  record.clear_waiting_launches();
  record.clear_liveness_probe();
  record.set_lease_ms(std::max<uint32_t>(1, settings.failure_timeout.count() / kLeasesPerTimeout));
  record.set_state(wire::LedgerRecord::RUNNING);
}

bool request_to_join(wire::LedgerRecord& record, const Settings& settings, bool is_fit) {
  const bool is_new = !absl::c_linear_search(record.waiting(), settings.name);
  auto& unfit = *record.mutable_unfit();
  const auto entry = std::find(unfit.begin(), unfit.end(), settings.name);
  if (!is_new && (!is_fit || entry == unfit.end())) return false;
  if (is_new) record.add_waiting(settings.name);
  if (!absl::c_linear_search(record.waiting_launches(), settings.launch)) {
    record.add_waiting_launches(settings.launch);
  }
  if (entry != unfit.end()) unfit.erase(entry);
  if (!is_fit) record.add_unfit(settings.name);
  return true;
}

void commit(wire::LedgerRecord& record, uint64_t map_digest) {
  record.set_commit_generation(record.generation());
  record.set_commit_epoch(record.commit_epoch() + 1);
  record.set_map_digest(map_digest);
  record.clear_old_lease_ms();
  record.clear_uncommitted_job();
  record.clear_resuming_launches();
  record.clear_suspicions();
  record.clear_timeout_aborts();
  record.clear_failed_attempts();
  adopt_waiting_launches(record);
  for (const std::string& name : record.waiting()) {
    if (absl::c_linear_search(record.unfit(), name)) continue;
    return start_view_change(record, {ErrorKind::epoch_aborted, "worker " + name + " is joining"});
  }
}

void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure) {
  record.set_generation(record.generation() + 1);
  record.set_state(wire::LedgerRecord::ENDED);
  record.clear_cause();
  record.clear_uncommitted_job();
  if (failure) {
    set_cause(record, *failure);
    note_old_leases(record, {});
  }
  record.clear_members();
  record.clear_waiting();
  record.clear_unfit();
  adopt_waiting_launches(record);
  record.clear_waiting_launches();
  retire_launches(record);
}

}  // namespace epocharray
