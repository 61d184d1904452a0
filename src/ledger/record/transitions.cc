#include "ledger/record/transitions.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "ledger/record/drains.h"
#include "ledger/record/end_ranks.h"
#include "ledger/record/exclusion.h"
#include "ledger/record/full_disks.h"
#include "ledger/record/incarnation.h"
#include "ledger/record/listed_hosts.h"
#include "ledger/record/quorum.h"
#include "ledger/record/retry_limit.h"
#include "ledger/record/sick_leave.h"

namespace epocharray {
namespace {

constexpr size_t kMaxCauseBytes = 4096;
constexpr int kMaxSuspicions = 64;
/// A lease lasts half the failure timeout. It is kept short because the first commit after a loss
/// must wait for the lost worker's lease, whereas a lease that expires early only delays checkouts.
constexpr int kLeasesPerTimeout = 2;
constexpr int kShortLeasesPerTimeout = 5;

void set_cause(wire::LedgerRecord& record, const Cause& cause) {
  record.clear_cause();
  record.mutable_cause()->set_kind(static_cast<uint32_t>(cause.kind));
  record.mutable_cause()->set_message(cause.message.substr(0, kMaxCauseBytes));
  record.mutable_cause()->set_has_lost_data(cause.has_lost_data);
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

/// Notes that members may still hold leases. The only exceptions are a process that has registered,
/// and so has given its lease up, and one that its launcher knows to have ended.
void note_old_leases(wire::LedgerRecord& record,
                     std::span<const wire::Registration> registrations) {
  std::set<uint64_t> without_lease;
  for (const wire::Registration& each : registrations) {
    without_lease.insert(each.member().process());
    without_lease.insert(each.ended_processes().begin(), each.ended_processes().end());
  }
  const bool are_short = record.short_lease_ms() != 0 && !record.has_long_leases();
  const uint32_t lease_ms = are_short ? record.short_lease_ms() : record.lease_ms();
  for (const wire::Member& member : record.members()) {
    if (!without_lease.contains(member.process())) {
      record.set_old_lease_ms(std::max(record.old_lease_ms(), lease_ms));
    }
  }
}

bool has_newcomer(const wire::LedgerRecord& record, std::span<const wire::Member> members) {
  std::set<uint64_t> known;
  for (const wire::Member& member : record.members()) known.insert(member.process());
  return std::ranges::any_of(members, [&](auto& each) { return !known.contains(each.process()); });
}

/// Short leases take more renewals, which pays only if the job could go on without a machine.
void choose_leases(wire::LedgerRecord& record, const Settings& settings) {
  const auto part_of_timeout = [&](int parts) {
    return std::clamp<int64_t>(settings.failure_timeout.count() / parts, 1, kLongestLease.count());
  };
  const bool begins_short =
      settings.adapts_timeouts && machines_of_members(record).size() >= kMachinesToSpareOne;
  record.set_lease_ms(part_of_timeout(kLeasesPerTimeout));
  record.set_short_lease_ms(begins_short ? part_of_timeout(kShortLeasesPerTimeout) : 0);
  record.clear_has_long_leases();
}

/// The job was alive when the waiting launches asked to join, so they now belong to it. That holds
/// even if they are the only ones to register in the next view change.
void adopt_waiting_launches(wire::LedgerRecord& record) {
  for (const uint64_t launch : record.waiting_launches()) add_launch(record, launch);
}

void forget_joiners(wire::LedgerRecord& record) {
  record.clear_waiting();
  record.clear_unfit();
  record.clear_waiting_launches();
  record.clear_launches_without_room();
}

void close_job(wire::LedgerRecord& record, const std::optional<Cause>& failure) {
  record.set_generation(record.generation() + 1);
  record.set_state(wire::LedgerRecord::ENDED);
  record.clear_cause();
  if (failure) {
    set_cause(record, *failure);
    note_old_leases(record, {});
  } else if (!record.members().empty()) {
    confirm_drains(record);
    record.mutable_last_members()->Swap(record.mutable_members());
  }
  record.clear_members();
  record.clear_filled_workers();
  call_off_drains(record, "the job has ended first");
  adopt_waiting_launches(record);
  forget_joiners(record);
  retire_job(record);
}

/// A run that only lacked machines, room or descriptors is not over: its hosts may be on their way
/// back. One that has missed all of its commits can't know that it must resume.
wire::Run::State state_after(const std::optional<Cause>& failure) {
  if (!failure) return wire::Run::FINISHED;
  const bool is_to_be_resumed = failure->worth_retrying() ||
                                failure->kind == ErrorKind::data_unavailable ||
                                failure->kind == ErrorKind::out_of_disk ||
                                failure->message.find(kNoDescriptors) != std::string::npos;
  return is_to_be_resumed ? wire::Run::UNFINISHED : wire::Run::FAILED;
}

/// Returns a cause that is worth retrying if the next attempt may have room, or else `cause`.
Cause look_for_room(wire::LedgerRecord& record, const Cause& cause, WorkerId reporter) {
  const bool keeps_leavers =
      refuse_moving_drains(record, "too little disk would stay: " + cause.message);
  const std::optional<Cause> spared =
      !keeps_leavers && cause.full_disk ? spare_full_disk(record, cause, reporter) : std::nullopt;
  // A sick machine slows all others, so a large job first tries without it.
  const bool is_recalled = (!spared || misses_room_of_sick(record)) && recall_sick_for_good(record);
  const char* const remedy = is_recalled     ? "a sick machine is taken back: "
                             : keeps_leavers ? "a drain is refused: "
                                             : nullptr;
  if (remedy != nullptr) return {ErrorKind::epoch_aborted, remedy + cause.message};
  if (!spared) record.clear_filled_workers();
  return spared.value_or(cause);
}

/// Shorter names first, so that worker 9 comes before worker 10.
auto natural_order(const wire::Identity& identity) {
  return std::tuple(identity.machine().size(), std::string_view(identity.machine()),
                    identity.name().size(), std::string_view(identity.name()));
}

}  // namespace

void start_view_change(wire::LedgerRecord& record, const Cause& cause, WorkerId reporter) {
  if (record.state() == wire::LedgerRecord::ENDED) record.clear_sick_leaves();
  record.clear_last_members();
  if (cause.suspected != WorkerId::none && !cause.was_disconnected) {
    record.set_timeout_aborts(record.timeout_aborts() + 1);
  }
  record.set_generation(record.generation() + 1);
  record.set_state(wire::LedgerRecord::OPEN);
  const Cause told =
      cause.kind == ErrorKind::out_of_disk ? look_for_room(record, cause, reporter) : cause;
  set_cause(record, told);
  if (told.origin != Cause::Origin::cluster) {
    add_failed_attempt(record, told.origin == Cause::Origin::worker ? reporter : WorkerId::none);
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
    suspicion.set_was_early(cause.was_early);
    suspicion.set_generation(record.generation());
  }
}

void finish_view_change(wire::LedgerRecord& record, std::vector<wire::Registration> registrations,
                        const Settings& settings, uint64_t random) {
  std::sort(registrations.begin(), registrations.end(),
            [](const wire::Registration& a, const wire::Registration& b) {
              return natural_order(a.identity()) < natural_order(b.identity());
            });
  const bool is_same_job = std::ranges::any_of(
      registrations, [&](const auto& each) { return is_of_job(record, each.launch()); });
  choose_job(record, registrations, settings, random);
  std::vector<wire::Member> members = assign_identities(record, registrations);
  note_old_leases(record, registrations);
  std::erase_if(members, [&](const wire::Member& member) {
    return is_drained_for_good(record, member_identity(record, member).machine());
  });
  leave_out_unfit(record, members);
  exclude_failing_workers(record, members);
  for (wire::Member& member : members) member.clear_unreached();
  leave_out_added_hosts_that_block(record, members);
  leave_out_sick(record, members);
  if (!settings.leaves_two_copies) call_off_drains(record, "this job moves no copies");
  apply_drains(record, members);

  is_same_job ? note_absent_members(record, members) : record.clear_absences();
  if (record.cause().has_lost_data() && has_newcomer(record, members))
    record.mutable_cause()->clear_has_lost_data();
  record.mutable_members()->Assign(members.begin(), members.end());
  begin_authorship(record);
  if (member_identity(record, members.front()).machine() !=
      member_identity(record, members.back()).machine()) {
    record.set_copies(2);
  }
  forget_joiners(record);
  record.clear_liveness_probe();
  choose_leases(record, settings);
  record.set_state(wire::LedgerRecord::RUNNING);
}

bool request_to_join(wire::LedgerRecord& record, const Settings& settings, bool is_fit) {
  if (is_drained(record, settings.machine)) return false;
  if (find_sick_leave(record, settings.machine) != nullptr) return false;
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

void commit(wire::LedgerRecord& record, uint64_t map_digest, bool is_guest) {
  record.set_commit_generation(record.generation());
  record.set_commit_epoch(record.commit_epoch() + 1);
  record.set_map_digest(map_digest);
  record.clear_old_lease_ms();
  if (needs_quorums(record)) *record.mutable_commit_machines() = machines_of_members(record);
  save_run(record, is_guest);
  record.clear_suspicions();
  record.clear_timeout_aborts();
  record.clear_absences();
  record.clear_failed_attempts();
  record.clear_filled_workers();
  adopt_waiting_launches(record);
  if (drain_awaits_commit(record)) {
    note_copies_moved(record);
    start_view_change(record, {ErrorKind::epoch_aborted, "a machine is being drained"});
    return record.mutable_cause()->set_is_for_drain(true);
  }
  for (const std::string& name : record.waiting()) {
    if (absl::c_linear_search(record.unfit(), name)) continue;
    return start_view_change(record, {ErrorKind::epoch_aborted, "worker " + name + " is joining"});
  }
}

void end_job(wire::LedgerRecord& record, const std::optional<Cause>& failure) {
  if (runs_saved_run(record) && record.saved_run().state() != wire::Run::FINISHED) {
    record.mutable_saved_run()->set_state(state_after(failure));
  }
  const bool has_job_committed = record.has_job_committed();
  const bool has_visit_committed = record.has_visit_committed();
  close_job(record, failure);
  if (failure) return;
  // A replay of the end needs these. Any other job clears them.
  record.set_has_job_committed(has_job_committed);
  record.set_has_visit_committed(has_visit_committed);
  if (!runs_saved_run(record)) return;
  record.mutable_saved_run()->clear_has_succeeded();
  *record.mutable_finished_launches() = record.ended_launches();
  record.clear_unsaved_commands();
}

bool replay_end(wire::LedgerRecord& record, uint64_t generation) {
  if (record.generation() != generation + 1 || record.last_members().empty()) return false;
  EA_CHECK(record.state() == wire::LedgerRecord::ENDED && record.launches().empty());
  record.mutable_members()->Swap(record.mutable_last_members());
  record.mutable_launches()->Swap(record.mutable_ended_launches());
  start_view_change(record, {ErrorKind::epoch_aborted, "the program's end is replayed"});
  return true;
}

void turn_away(wire::LedgerRecord& record, std::span<const wire::Registration> registrations,
               const Cause& cause) {
  for (const wire::Registration& each : registrations) add_launch(record, each.launch());
  close_job(record, cause);
}

void take_back(wire::LedgerRecord& record) {
  restore_displaced_job(record);
  forget_joiners(record);
  start_view_change(record, {ErrorKind::epoch_aborted, "a job that was silent is back"});
}

}  // namespace epocharray
