#include "commit/commit_confirmation.h"

#include <algorithm>

#include "ledger/record/ledger_record.h"

namespace epocharray {

CommitConfirmation::CommitConfirmation(Context& context, Peers& peers, Store& store)
    : context_(context), peers_(peers), store_(store) {}

Task<> CommitConfirmation::confirm() {
  const Roster& roster = peers_.roster();
  const std::optional<WorkerId> parent = roster.parent(peers_.self());
  TaskGroup steps(context_.loop);
  if (roster.place_on_machine(peers_.self()) == 0) steps.spawn(record_locally());
  if (parent) {
    steps.spawn(ask(*parent));
  } else if (roster.machines() > 1) {
    steps.spawn(ask(roster.members_on(1).front().id));
  }
  co_await steps.wait();
  confirmed_ = peers_.stamp().epoch;
  answer_those_due();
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
    const bool is_local = peers_.roster().same_machine(call.from(), peers_.self());
    if ((is_local ? confirmed_ : recorded_) == Epoch{call.request().epoch()}) {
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
         record.generation() > raw(commit.generation) &&
         std::ranges::any_of(record.members(), [&](const wire::Member& member) {
           return member.has_commit() && member_identity(record, member).machine() != machine;
         });
}

}  // namespace epocharray
