#include "api/told_ranks.h"

#include <gtest/gtest.h>

#include "unit/ledger/record/records.h"

namespace epocharray::detail {
namespace {

/// Three of four workers have made the last commit.
class ProgramsEnd : public testing::Test {
 protected:
  ProgramsEnd() { commit(record_, 0); }

  void assemble(std::initializer_list<int> workers) {
    std::vector<wire::Registration> some;
    for (const int index : workers) some.push_back(all_[index]);
    reassemble(record_, some);
  }
  ToldRanks::Place place() const {
    return {record_.generation(), 0, record_.members_size(), end_ranks_of(record_, {})};
  }
  /// Of a process that has just started, and skips all phases.
  int size_after_restart() const {
    ToldRanks told(place(), 0);
    told.tell_rank();
    return told.size_of_first_try();
  }

  std::vector<wire::Registration> all_ = registrations_of(4, 1);
  wire::LedgerRecord record_ = running_record(registrations_of(3, 1));
};

TEST_F(ProgramsEnd, ALostWorkerIsRememberedUntilItReturns) {
  assemble({0, 1});
  EXPECT_EQ(size_after_restart(), 3);
  EXPECT_EQ(ToldRanks(place(), 0).size_of_first_try(), 2) << "this program never asks";
  assemble({0, 1, 2});
  EXPECT_EQ(size_after_restart(), 3);
}

TEST_F(ProgramsEnd, AWorkerThatCameAndWentUnseenCounts) {
  ToldRanks told(place(), 0);
  told.begin_attempt();
  told.tell_rank();
  assemble({0, 1, 2, 3});
  assemble({0, 1, 2});
  told.move_to(place());
  EXPECT_EQ(told.size_of_first_try(), 4);
}

TEST_F(ProgramsEnd, AnotherWorkerDoesNotStandInForOneThatMayStillWrite) {
  assemble({0, 1, 3});
  EXPECT_EQ(size_after_restart(), 4);
}

TEST_F(ProgramsEnd, ALossBeforeTheLastPhaseDoesNotCount) {
  assemble({0, 1});
  ToldRanks told(place(), 0);
  told.begin_attempt();
  told.tell_rank();
  EXPECT_EQ(told.size_of_first_try(), 2);
  commit(record_, 0);
  EXPECT_EQ(size_after_restart(), 2);
}

}  // namespace
}  // namespace epocharray::detail
