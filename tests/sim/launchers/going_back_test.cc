// Jobs with --may-go-back, whose launchers leave a store that is given up, and make one new store.
#include <gtest/gtest.h>

#include "sim/launchers/sim_hosts.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

constexpr uint64_t kSeeds = 12;

struct Job {
  Job(uint64_t seed, int count) : world(seed), hosts(world, count, /*verbose=*/false) {
    for (const std::string& host : all) hosts.launch(host, options);
    world.run_for(20s);
    EXPECT_TRUE(commits_on(all));
  }

  const Hosts::Store& store() const { return hosts.store(0); }
  std::string take_a_survivor() {
    const std::string host = world.random().pick(survivors);
    std::erase(survivors, host);
    return host;
  }
  Names lose(size_t count) {
    Names lost;
    while (lost.size() < count) hosts.crash(lost.emplace_back(take_a_survivor()));
    hosts.lose_data(0);
    return lost;
  }
  void cut_off(const Names& group) {
    for (const std::string& one : group) {
      for (const std::string& other : all) {
        if (std::ranges::count(group, other) == 0) hosts.cut(one, other);
      }
    }
  }
  bool gives_up(size_t stores) {
    return world.run_until([&] { return store().going_back.given_up.size() == stores; }, 200s);
  }
  bool commits_on(const Names& machines, Duration limit = 90s) {
    const uint64_t epoch = store().epoch;
    return world.run_until(
        [&] { return store().epoch > epoch && store().machines == machines.size(); }, limit);
  }

  World world;
  Hosts hosts;
  const Names all = hosts.names();
  Names survivors = all;
  const LaunchOptions options{.listed = all, .may_go_back = true};
};

TEST(GoingBack, LeavesOneNewStoreWhichTheLostHostsJoinWithoutTheirOldDisks) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Job job(seed, 5 + int(seed % 8));
    const uint64_t old_store = job.store().id;
    const Names lost = job.lose(2);
    ASSERT_TRUE(job.gives_up(1));
    // They may return before there is a new store, and be the first in --hosts.
    if (seed % 2 == 0) {
      ASSERT_TRUE(job.commits_on(job.survivors, 20s));
    }
    job.world.run_for(job.world.random().between(0s, 3s));
    for (const std::string& host : lost) job.hosts.launch(host, job.options);
    ASSERT_TRUE(job.commits_on(job.all));
    for (const std::string& host : job.all) {
      const Folder& folder = job.hosts.at(host).folders[0];
      ASSERT_EQ(folder.set_aside.size(), 1);
      EXPECT_EQ(folder.set_aside[0].store(), old_store);
    }
    EXPECT_EQ(job.hosts.breach(), "");
  }
}

TEST(GoingBack, OutlastsAFaultOnTheWay) {
  for (uint64_t seed = 1; seed <= 3 * kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Job job(seed, 7 + int(seed % 6));
    job.lose(2);
    ASSERT_TRUE(job.gives_up(1));
    job.world.run_for(job.world.random().between(0ms, 4000ms));
    Names victims{job.take_a_survivor()};
    if (seed % 3 == 0) job.hosts.crash(victims[0]);
    if (seed % 3 == 1) job.hosts.pause(victims[0]);
    if (seed % 3 == 2) job.cut_off(victims);
    EXPECT_TRUE(job.commits_on(job.survivors));
    job.hosts.heal();
    job.hosts.launch(victims[0], job.options);
    job.survivors.push_back(victims[0]);
    EXPECT_TRUE(job.commits_on(job.survivors));
    EXPECT_EQ(job.hosts.breach(), "");
  }
}

// Both sides have the option, and each lacks data. Only that with the ledger gives the store up,
// and the other makes no store of its own, although it reads the same head.
TEST(GoingBack, IsLeftToOneSideOfAPartition) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Job job(seed, 6 + int(seed % 7));
    const Names voters = job.hosts.voters(0);
    Names with_ledger(voters.begin(), voters.begin() + std::ssize(voters) / 2 + 1), others;
    for (const std::string& host : job.all) {
      if (std::ranges::count(with_ledger, host) == 0) others.push_back(host);
    }
    job.cut_off(others);
    job.hosts.lose_data(0);
    ASSERT_TRUE(job.gives_up(1));
    std::ranges::sort(with_ledger);
    EXPECT_EQ(job.store().going_back.survivors, with_ledger);
    EXPECT_TRUE(job.commits_on(with_ledger));
    job.world.run_for(40s);
    job.hosts.heal();
    EXPECT_TRUE(job.commits_on(job.all));
    EXPECT_EQ(job.hosts.breach(), "");
  }
}

TEST(GoingBack, OutlastsTwoAndThenThreeLostVoters) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Job job(seed, 9 + int(seed % 4));
    for (const size_t count : {2, 3}) {
      const Names voters = job.hosts.voters(0);
      for (size_t index = 0; index < count; ++index) {
        job.hosts.crash(voters[index]);
        std::erase(job.survivors, voters[index]);
      }
      job.hosts.lose_data(0);
      ASSERT_TRUE(job.gives_up(count - 1));
      ASSERT_TRUE(job.commits_on(job.survivors, 30s));
    }
    EXPECT_EQ(job.hosts.breach(), "");
  }
}

TEST(GoingBack, NeedsTheLiveLedger) {
  Job job(1, 12);
  const Names voters = job.hosts.voters(0);
  for (size_t index = 0; 2 * index < voters.size(); ++index) job.hosts.crash(voters[index]);
  job.hosts.lose_data(0);
  job.world.run_for(400s);
  EXPECT_TRUE(job.store().going_back.given_up.empty());
  for (const std::string& host : job.all)
    EXPECT_TRUE(job.hosts.at(host).folders[0].set_aside.empty());
  EXPECT_EQ(job.hosts.breach(), "");
}

}  // namespace
}  // namespace epocharray::sim
