// Swaps that no transition may make stop the process.
#include "ledger/record/invariants.h"

#include <gtest/gtest.h>

#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

/// A job of four machines has made one commit, in a ledger that comes from an opening.
wire::LedgerRecord committed_record() {
  wire::LedgerRecord record = running_record(registrations_of(4, 2));
  record.mutable_incarnation()->set_number(1);
  commit(record, 7);
  return record;
}

TEST(LedgerInvariants, MembersOfOneMachineStayInARow) {
  wire::LedgerRecord record = committed_record();
  check_record(record);
  record.mutable_members()->SwapElements(1, 2);
  EXPECT_DEATH(check_record(record), "is_first_of_machine");
}

TEST(LedgerInvariants, ACommitNeedsAQuorumOfTheOneBefore) {
  const auto commit_on = [](int machines) {
    wire::LedgerRecord from = committed_record();
    reassemble(from, registrations_of(machines, 2));
    wire::LedgerRecord to = from;
    commit(to, 8);
    check_swap(from, to);
  };
  commit_on(3);
  EXPECT_DEATH(commit_on(2), "why_no_quorum");
}

TEST(LedgerInvariants, OnlyACommitChangesItsListOfMachines) {
  const wire::LedgerRecord from = committed_record();
  wire::LedgerRecord to = from;
  start_view_change(to, {ErrorKind::epoch_aborted, "a test"});
  check_swap(from, to);
  to.mutable_commit_machines()->RemoveLast();
  EXPECT_DEATH(check_swap(from, to), "commit_machines");
}

}  // namespace
}  // namespace epocharray
