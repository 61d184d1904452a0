// Which of two stores a job may run on.
#include "ledger/agent/peer_table.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

TEST(PeerTable, NoCountOfHostsChoosesBetweenTwoStoresButAJobAtWorkDoes) {
  constexpr uint64_t kLarger = 1, kSmaller = 3;
  const std::vector<std::string> hosts{"a", "b", "c", "d", "e"};
  for (const bool is_at_work : {false, true}) {
    std::vector<LauncherStatus> answers;
    for (const std::string& host : hosts) {
      answers.push_back({.host = host, .store = host < "d" ? kLarger : kSmaller});
      if (is_at_work && host >= "d") answers.back().state = LauncherState::ready;
    }
    PeerTable peers(hosts);
    peers.update(hosts, answers, Duration(), answers.front(), 0);
    EXPECT_TRUE(peers.is_contested(kLarger));
    EXPECT_EQ(peers.is_contested(kSmaller), !is_at_work);
    EXPECT_EQ(peers.best_known_store(), is_at_work ? kSmaller : kLarger);
  }
}

}  // namespace
}  // namespace epocharray
