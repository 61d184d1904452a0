// A launcher must find the few hosts that are left of a long list, wherever they stand in it.
#include <gtest/gtest.h>

#include "sim/launchers/sim_hosts.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// A store on three hosts, which are listed among `count`. The others are down.
class FewHostsLeft {
 public:
  FewHostsLeft(int count, int first_left) : hosts_(world_, count, /*verbose=*/false) {
    listed_ = hosts_.names();
    const std::vector left(listed_.begin() + first_left, listed_.begin() + first_left + 3);
    for (const std::string& host : left) hosts_.launch(host, {.listed = left});
    world_.run_for(10s);
    for (const std::string& host : left) hosts_.stop_launcher(host);
    for (const std::string& host : left)
      hosts_.launch(host, {.listed = listed_, .may_be_new = true});
    world_.run_for(60s);
    for (const std::string& host : left) EXPECT_TRUE(hosts_.is_working(host));
  }

  /// Starts the last listed host with an empty folder, and takes it away again.
  void expect_last_host_to_join() {
    Host& last = hosts_.at(listed_.back());
    last.folders = {};
    hosts_.launch(last.name, {.listed = listed_});
    world_.run_until([&] { return hosts_.is_working(last.name) || !last.error.empty(); }, 200s);
    EXPECT_TRUE(hosts_.is_working(last.name)) << last.error;
    hosts_.crash(last.name);
    world_.run_for(15s);
    EXPECT_EQ(hosts_.breach(), "");
  }

 private:
  World world_{1};
  Hosts hosts_;
  std::vector<std::string> listed_;
};

TEST(Search, AWipedHostFindsTheLastThreeOfTwentySixEveryTime) {
  FewHostsLeft job(26, 12);
  for (int time = 0; time < 200; ++time) job.expect_last_host_to_join();
}

TEST(Search, AWipedHostFindsTheLastThreeOfFourHundred) {
  for (const int first_left : {20, 120, 220, 320})
    FewHostsLeft(400, first_left).expect_last_host_to_join();
}

// A promise for an opening that then fails would keep it out of a ledger with a lower number.
TEST(Search, ACoordinatorPromisesLast) {
  World world(1);
  Hosts hosts(world, 4, /*verbose=*/false);
  const std::vector<std::string> all = hosts.names();
  const auto number_on = [&](const std::string& host) {
    return hosts.at(host).folders[0].record.number;
  };
  for (const std::string& host : all) hosts.launch(host, {.listed = all});
  ASSERT_TRUE(world.run_until([&] { return number_on("a") != 0; }, 10s));
  for (const std::string& host : all) EXPECT_EQ(number_on(host), 1) << host;
}

}  // namespace
}  // namespace epocharray::sim
