#include "commit/commit_confirmation.h"

#include <algorithm>

#include "ledger/record/ledger_record.h"
#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

/// The workers whose answers, with this machine's own record, confirm a commit.
std::vector<WorkerId> whom_to_ask(const Roster& roster, WorkerId self,
                                  const wire::LedgerRecord& record) {
  const std::optional<WorkerId> parent = roster.parent(self);
  if (!parent && roster.machines() == 1) return {};
  std::vector asked{parent ? *parent : roster.members_on(roster.machines_to_ask(0)[0]).front().id};
  if (roster.place_on_machine(self) != 0 || !needs_quorums(record)) return asked;
  // A disk is not put back under a running worker, so every member counts as marked.
  const Quorums quorums(machines_of_members(record));
  MachineNames machines{roster.machine_name(self), roster.machine_name(asked.front())};
  for (const int machine : roster.machines_to_ask(roster.member(self).machine)) {
    if (quorums.is_quorum(machines, machines)) break;
    const WorkerId worker = roster.members_on(machine).front().id;
    if (machines.insert(roster.machine_name(worker)).second) asked.push_back(worker);
  }
  return asked;
}

}  // namespace

CommitConfirmation::CommitConfirmation(Context& context, Peers& peers, Store& store,
                                       const wire::LedgerRecord& record)
    : context_(context),
      peers_(peers),
      store_(store),
      asked_(whom_to_ask(peers.roster(), peers.self(), record)) {}

Task<> CommitConfirmation::confirm() {
  if (peers_.roster().place_on_machine(peers_.self()) != 0) co_return;
  TaskGroup steps(context_.loop);
  steps.spawn(record_locally());
  for (const WorkerId worker : asked_) steps.spawn(ask(worker));
  co_await steps.wait();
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
