#include "commit/commit_confirmation.h"

#include <algorithm>

#include "ledger/record/ledger_record.h"
#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

/// A machine that is no confirmer hears of a commit one hop later. Among so few machines, that
/// would cost more than the fsyncs that it saves.
constexpr int kFewMachines = 4;
/// With more machines than this, so many record each commit, even where two racks of one machine
/// are a quorum.
constexpr int kFewestRecorders = 3;

/// The workers whose answers, with this machine's own record, confirm a commit. Apart from the
/// first, they are on machines for which `may_ask` is true.
std::vector<WorkerId> whom_to_ask(const Roster& roster, WorkerId self,
                                  const wire::LedgerRecord& record,
                                  const std::vector<bool>& may_ask) {
  const std::optional<WorkerId> parent = roster.parent(self);
  if (!parent && roster.machines() == 1) return {};
  std::vector asked{parent ? *parent : roster.members_on(roster.machines_to_ask(0)[0]).front().id};
  if (!needs_quorums(record)) return asked;
  // A disk is not put back under a running worker, so every member counts as marked.
  const Quorums quorums(machines_of_members(record));
  MachineNames machines{roster.machine_name(self), roster.machine_name(asked.front())};
  const int fewest = roster.machines() > kFewestRecorders ? kFewestRecorders : 0;
  for (const int machine : roster.machines_to_ask(roster.member(self).machine)) {
    if (std::ssize(machines) >= fewest && quorums.is_quorum(machines, machines)) break;
    if (!may_ask[machine]) continue;
    const WorkerId worker = roster.members_on(machine).front().id;
    if (machines.insert(roster.machine_name(worker)).second) asked.push_back(worker);
  }
  // Of only two racks, one may be a quorum by itself. A rebuild on the other must find the commit.
  const auto is_elsewhere = [&](WorkerId worker) { return !roster.same_rack(self, worker); };
  for (const int machine : roster.machines_to_ask(roster.member(self).machine)) {
    if (std::ranges::any_of(asked, is_elsewhere)) break;
    const WorkerId worker = roster.members_on(machine).front().id;
    if (may_ask[machine] && is_elsewhere(worker)) asked.push_back(worker);
  }
  return asked;
}

/// By machine. The confirmers are the root's machine, those that the root asks, and those through
/// which the news reaches them. They contain the root's quorum, so each finds a quorum among them.
std::vector<bool> choose_confirmers(const Roster& roster, const wire::LedgerRecord& record) {
  std::vector<bool> all(roster.machines(), true);
  if (roster.machines() <= kFewMachines) return all;
  std::vector<bool> is_confirmer(roster.machines());
  for (const WorkerId asked : whom_to_ask(roster, roster.members().front().id, record, all)) {
    for (std::optional worker = asked; worker; worker = roster.parent(*worker))
      is_confirmer[roster.member(*worker).machine] = true;
  }
  return is_confirmer;
}

}  // namespace

CommitConfirmation::CommitConfirmation(Context& context, Peers& peers, Rounds& rounds, Store& store,
                                       const wire::LedgerRecord& record)
    : context_(context),
      peers_(peers),
      rounds_(rounds),
      store_(store),
      has_confirmer_(choose_confirmers(peers.roster(), record)) {
  if (is_confirmer(peers.self()))
    asked_ = whom_to_ask(peers.roster(), peers.self(), record, has_confirmer_);
}

bool CommitConfirmation::is_confirmer(WorkerId worker) const {
  const Roster& roster = peers_.roster();
  return has_confirmer_[roster.member(worker).machine] && roster.place_on_machine(worker) == 0;
}

void CommitConfirmation::pass_on_commit() {
  const bool is_confirmed = !is_confirmer(peers_.self());
  rounds_.release([&](WorkerId child) { return is_confirmed || is_confirmer(child); });
}

Task<> CommitConfirmation::confirm() {
  if (!is_confirmer(peers_.self())) co_return;
  if (asked_.empty()) store_.confirm_commit();  // Its own record is all that it takes.
  TaskGroup steps(context_.loop);
  steps.spawn(record_locally());
  for (const WorkerId worker : asked_) steps.spawn(ask(worker));
  co_await steps.wait();
  rounds_.release([](WorkerId) { return true; });
}

Task<> CommitConfirmation::record_locally() {
  co_await store_.record_commit();
  recorded_ = peers_.stamp().epoch;
  answer_those_due();
}

Task<> CommitConfirmation::ask(WorkerId peer) {
  wire::Request request;
  request.mutable_confirm_commit();
  return peers_.tell(peer, std::move(request));
}

void CommitConfirmation::receive(Incoming call) {
  waiting_.push_back(std::move(call));
  answer_those_due();
}

void CommitConfirmation::answer_those_due() {
  for (Incoming& call : std::exchange(waiting_, {})) {
    if (recorded_ == Epoch{call.request().epoch()}) {
      call.reply();
    } else {
      waiting_.push_back(std::move(call));
    }
  }
}

bool shows_confirmed(const wire::LedgerRecord& record, Stamp commit, const std::string& machine) {
  // Every member's prepare record for the next commit names this one as its parent.
  if (record.commit_epoch() > raw(commit.epoch) || record.copies() == 1) return true;
  return record.state() == wire::LedgerRecord::RUNNING &&
         record.generation() > raw(commit.generation) && why_no_quorum(record).empty() &&
         std::ranges::any_of(record.members(), [&](const wire::Member& member) {
           return member.has_commit() && member_identity(record, member).machine() != machine;
         });
}

}  // namespace epocharray
