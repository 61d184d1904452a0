// Rare orders of events that the random seeds have found, each of which once left hosts waiting.
#include <gtest/gtest.h>

#include "sim/launchers/sim_hosts.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

void launch(Hosts& hosts, const Names& names, const LaunchOptions& options) {
  for (const std::string& host : names) hosts.launch(host, options);
}

/// Leaves a store on those hosts, and no launcher.
void make_store(Hosts& hosts, const Names& names) {
  launch(hosts, names, {.listed = names});
  hosts.world().run_for(10s);
  for (const std::string& host : names) hosts.stop_launcher(host);
}

bool all_get_to_work(Hosts& hosts, const Names& names) {
  const auto works = std::bind_front(&Hosts::is_working, &hosts);
  return hosts.world().run_until([&] { return std::ranges::all_of(names, works); }, 90s);
}

// Only one of the first eight listed hosts is left, and the others would leave each opening to it.
TEST(Stalls, AHostWhoseLedgerNobodyReachesLeavesTheOpeningToLaterHosts) {
  World world{1};
  Hosts hosts(world, 12, /*verbose=*/false);
  const Names others{"i", "j", "k", "l"}, left{"d", "e", "i", "j", "k", "l"};
  make_store(hosts, left);
  launch(hosts, left, {.listed = hosts.names(), .may_be_new = true});
  world.run_for(30s);
  for (const std::string& host : left) hosts.stop_launcher(host);
  hosts.at("d").is_cut_from_etcd = true;
  launch(hosts, {"d"}, {.listed = hosts.names()});
  launch(hosts, others, {.listed = hosts.names()});
  EXPECT_TRUE(all_get_to_work(hosts, others));
  EXPECT_EQ(hosts.breach(), "");
}

// The first opening takes effect, but the others hear of its ledger only amid a second one.
TEST(Stalls, APromiseToAnAbandonedOpeningKeepsNoHostOut) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    World world{seed};
    Hosts hosts(world, 5, /*verbose=*/false);
    const Names all = hosts.names();
    const auto record_of = [&](const std::string& host) {
      return hosts.at(host).folders[0].record;
    };
    make_store(hosts, all);
    launch(hosts, all, {.listed = all});
    ASSERT_TRUE(world.run_until([&] { return record_of("a").binding.number == 2; }, 10s));
    for (const std::string& host : all) hosts.cut("a", host);
    const auto has_promised = [&](const std::string& host) { return record_of(host).number == 3; };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(all, has_promised); }, 60s));
    for (const char* host : {"c", "d", "e"}) hosts.crash(host);
    hosts.heal();
    launch(hosts, all, {.listed = all});
    EXPECT_TRUE(all_get_to_work(hosts, all)) << seed;
    EXPECT_EQ(hosts.breach(), "");
  }
}

// After a reboot, the two hosts of the last commit open nothing until the third makes an offer.
TEST(Stalls, AHostGivesUpALedgerThatTheOthersHaveGoneBeyond) {
  World world{1};
  Hosts hosts(world, 3, /*verbose=*/false);
  const Names all = hosts.names();
  make_store(hosts, all);
  launch(hosts, all, {.listed = all});
  const HostRecord& first = hosts.at("a").folders[0].record;
  ASSERT_TRUE(world.run_until([&] { return first.binding.number == 2; }, 10s));
  for (const std::string& host : all) hosts.cut("a", host);
  const uint64_t epoch = hosts.store(0).epoch;
  ASSERT_TRUE(world.run_until([&] { return hosts.store(0).epoch > epoch + 3; }, 60s));
  for (const char* host : {"b", "c"}) hosts.crash(host);
  hosts.heal();
  launch(hosts, all, {.listed = all});
  EXPECT_TRUE(all_get_to_work(hosts, all));
  EXPECT_EQ(hosts.breach(), "");
}

TEST(Stalls, ADamagedOneOfTwoVotersKeepsItsVoteUntilThereIsAThird) {
  World world{1};
  Hosts hosts(world, 3, /*verbose=*/false);
  const Names all = hosts.names();
  launch(hosts, all, {.listed = all});
  world.run_for(10s);
  hosts.crash("c");
  hosts.launch("c", {.listed = all});
  hosts.at("c").is_cut_from_etcd = true;
  ASSERT_TRUE(world.run_until([&] { return hosts.voters(0).size() == 2; }, 10s));
  MemberFiles& member = hosts.at("b").folders[0].member;
  member.is_damaged = member.has_changed_record = true;
  world.run_for(4s);
  hosts.heal();
  EXPECT_TRUE(
      world.run_until([&] { return !member.is_damaged && hosts.healthy_voters(0) == 3; }, 30s));
  EXPECT_EQ(hosts.store(0).ledgers.size(), 1);
}

// From four voters to three, the leaver and a leader that dies just then would be half of them.
TEST(Stalls, LeaversTakeTheVotersNoLowerThanFourWhileThereAreSpares) {
  World world{1};
  Hosts hosts(world, 9, /*verbose=*/false);
  launch(hosts, hosts.names(), {.listed = hosts.names()});
  world.run_for(15s);
  const Names voters = hosts.voters(0);
  size_t fewest = voters.size();
  const auto have_left = [&] {
    if (const size_t now = hosts.voters(0).size(); now != 0) fewest = std::min(fewest, now);
    return hosts.try_to_leave(voters[1]) + hosts.try_to_leave(voters[2]) == 2;
  };
  ASSERT_TRUE(world.run_until(have_left, 30s));
  EXPECT_EQ(fewest, 4);
}

}  // namespace
}  // namespace epocharray::sim
