// Which of two stores a job may run on.
#include "ledger/agent/peer_table.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

TEST(PeerTable, OnlyTheLatestStoreWinsOverOneThatIsAheadOfTheCheckpoint) {
  constexpr uint64_t kLarger = 1, kSmaller = 3, kAbsent = 5;
  const std::vector<std::string> hosts{"a", "b", "c", "d", "e"};
  for (const bool is_superseded : {false, true}) {
    std::vector<LauncherStatus> answers;
    answers.reserve(hosts.size());
    for (const std::string& host : hosts) {
      answers.push_back(
          {.host = host, .store = host < "d" ? kLarger : kSmaller, .is_superseded = is_superseded});
    }
    for (const uint64_t latest : {uint64_t{0}, kLarger, kSmaller, kAbsent}) {
      PeerTable peers(hosts);
      peers.set_latest_store(latest);
      peers.update(hosts, answers, Duration(), answers.front(), 0);
      const bool larger_wins = latest == 0 || latest == kLarger || is_superseded;
      EXPECT_EQ(peers.is_contested(kLarger), !larger_wins) << latest;
      EXPECT_EQ(peers.outvotes(kSmaller), larger_wins) << latest;
      EXPECT_TRUE(peers.is_contested(kSmaller));
    }
  }
}

}  // namespace
}  // namespace epocharray
