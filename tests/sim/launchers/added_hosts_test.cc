// An operator who only ever repeats one command, also on hosts that it does not list.
#include <gtest/gtest.h>

#include "ledger/record/listed_hosts.h"
#include "sim/launchers/sim_hosts.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Hosts come and go at random. Between two commits, one disk may be wiped or put back.
class OneCommand {
 public:
  explicit OneCommand(uint64_t seed) : world_(seed), hosts_(world_, 5, /*verbose=*/false) {
    listed_.resize(random_.between(2, 3));
    launch(listed_);
    EXPECT_TRUE(goes_on());
  }

  /// Returns the first promise that was broken.
  std::string run() {
    for (int step = 0; step < 12 && hosts_.breach().empty(); ++step) {
      const std::string host = random_.pick(random_.percent(60) ? listed_ : all_);
      if (!backups_.contains(host)) backups_[host] = folder(host);
      if (random_.percent(40)) restart_all();
      hosts_.crash(host);
      if (hosts_.store(0).commit_began > harmed_at_ && random_.percent(70)) {
        folder(host) = random_.percent(50) ? backups_[host] : Folder();
        harmed_at_ = world_.now();
        ++harmed_disks;
      }
      random_.percent(30) ? restart_all() : launch_some();
      goes_on();
    }
    return hosts_.breach();
  }

  int harmed_disks = 0;

 private:
  Folder& folder(const std::string& host) { return hosts_.at(host).folders[0]; }

  void launch(const std::vector<std::string>& names) {
    for (const std::string& host : names) hosts_.launch(host, {.listed = listed_});
  }
  void launch_some() {
    for (const std::string& host : all_) {
      if (random_.percent(50)) launch({host});
    }
  }
  /// The added hosts stay silent.
  void restart_all() {
    for (const std::string& host : all_)
      random_.percent(50) ? hosts_.crash(host) : hosts_.stop_launcher(host);
    launch(listed_);
  }
  bool goes_on() {
    const Duration since = world_.now();
    return world_.run_until([&] { return hosts_.store(0).commit_began > since; }, 30s);
  }

  World world_;
  Random& random_ = world_.random();
  Hosts hosts_;
  const std::vector<std::string> all_ = hosts_.names();
  std::vector<std::string> listed_ = all_;
  std::map<std::string, Folder> backups_;
  Duration harmed_at_{};
};

TEST(AddedHosts, NoCommitIsLostAndNoSecondStoreBegins) {
  constexpr int kSeeds = 100;
  int harmed_disks = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    OneCommand job(seed);
    EXPECT_EQ(job.run(), "") << "seed " << seed;
    harmed_disks += job.harmed_disks;
  }
  EXPECT_GT(harmed_disks, 2 * kSeeds) << "the jobs must commit between the faults";
}

/// Hosts a and b are in every list. Each launcher lists any others besides, and so a host may be
/// struck off without a drain. A disk is harmed only once both have taken part in a commit.
class ChangingLists {
 public:
  explicit ChangingLists(uint64_t seed) : world_(seed), hosts_(world_, 4, /*verbose=*/false) {}

  std::string run() {
    for (int step = 0; step < 16 && hosts_.breach().empty(); ++step) {
      for (const std::string& host : hosts_.names()) {
        if (random_.percent(host <= "b" ? 90 : 40)) hosts_.launch(host, {.listed = any_list()});
      }
      const Duration since = world_.now();
      world_.run_until([&] { return hosts_.store(0).commit_began > since; }, 30s);
      is_mended_ |= hosts_.store(0).commit_began > since && is_in_commit("a") && is_in_commit("b");
      for (const std::string& host : hosts_.names()) {
        if (random_.percent(host <= "b" ? 30 : 50)) hosts_.stop_launcher(host);
      }
      if (is_mended_ && random_.percent(40)) harm(random_.percent(50) ? "a" : "b");
    }
    return hosts_.breach();
  }

  int harmed_disks = 0;

 private:
  std::vector<std::string> any_list() {
    std::vector<std::string> listed = hosts_.names();
    std::erase_if(listed,
                  [&](const std::string& host) { return host > "b" && random_.percent(60); });
    return listed;
  }
  bool is_in_commit(const std::string& host) const {
    return Quorums(hosts_.store(0).record.commit_machines()).contains(host);
  }
  void harm(const std::string& host) {
    hosts_.crash(host);
    Folder& folder = hosts_.at(host).folders[0];
    const Folder backup = std::exchange(backups_[host], folder);
    folder = random_.percent(50) ? backup : Folder();
    for (const char* added : {"c", "d"}) hosts_.crash(added);
    is_mended_ = false;
    ++harmed_disks;
  }

  World world_;
  Random& random_ = world_.random();
  Hosts hosts_;
  std::map<std::string, Folder> backups_;
  bool is_mended_ = false;
};

TEST(AddedHosts, NorIfEachLauncherHasAListOfItsOwn) {
  constexpr int kSeeds = 100;
  int harmed_disks = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    ChangingLists job(seed);
    EXPECT_EQ(job.run(), "") << "seed " << seed;
    harmed_disks += job.harmed_disks;
  }
  EXPECT_GT(harmed_disks, kSeeds) << "the jobs must commit between the faults";
}

TEST(AddedHosts, AHostThatOnlyTheLostMachineListedIsAwaited) {
  for (const bool has_caught_up : {true, false}) {
    World world(1);
    Hosts hosts(world, 3, /*verbose=*/false);
    const auto goes_on = [&] {
      const Duration since = world.now();
      return world.run_until([&] { return hosts.store(0).commit_began > since; }, 60s);
    };
    const LaunchOptions two{.listed = {"a", "b"}}, three{.listed = hosts.names()};
    for (const std::string& host : two.listed) hosts.launch(host, two);
    ASSERT_TRUE(goes_on());
    for (const std::string& host : two.listed) hosts.stop_launcher(host);

    hosts.launch("a", three);
    hosts.launch("b", {.listed = two.listed, .is_mistyped = !has_caught_up});
    ASSERT_EQ(goes_on(), has_caught_up);
    hosts.stop_launcher("b");
    hosts.launch("c", three);
    ASSERT_TRUE(goes_on());

    for (const char* host : {"a", "c"}) hosts.stop_launcher(host);
    hosts.at("a").folders = {};
    for (const std::string& host : two.listed) hosts.launch(host, two);
    EXPECT_FALSE(goes_on());
    hosts.launch("c", two);
    EXPECT_TRUE(goes_on());
    EXPECT_EQ(hosts.breach(), "") << has_caught_up;
  }
}

/// As OneCommand, but the hosts may lie in racks, be drained, and all get other names. A whole rack
/// may lose its disks where there are three. Whenever all hosts are up and sound, the job must
/// commit.
class ChangingSite {
 public:
  explicit ChangingSite(uint64_t seed) : world_(seed), hosts_(world_, 12, /*verbose=*/false) {
    in_use_.resize(random_.between(4, 7));
    listed_.resize(random_.between(3, in_use_.size()));
    const size_t racks = random_.pick({0, 0, 3, 4});
    for (size_t place = 0; racks != 0 && place < in_use_.size(); ++place)
      hosts_.at(in_use_[place]).rack = std::to_string(place % racks);
    launch(listed_);
    expect_a_commit();
  }

  std::string run() {
    for (int step = 0; step < 8 && hosts_.breach().empty(); ++step) {
      if (is_mended() && random_.percent(50)) {
        stop_all();
        launch(in_use_);
        expect_a_commit();
        random_.percent(50) ? drain() : rename_and_start();
        continue;
      }
      lose_something();
      if (random_.percent(50)) stop_all();
      launch(listed_);
      if (random_.percent(50)) launch(in_use_);
      goes_on(30s);
    }
    return hosts_.breach();
  }

  std::map<std::string, int> counts;

 private:
  using Names = std::vector<std::string>;

  Folder& folder(const std::string& host) { return hosts_.at(host).folders[0]; }
  const wire::LedgerRecord& record() const { return hosts_.store(0).record; }
  bool is_mended() const { return hosts_.store(0).commit_began > harmed_at_; }

  void lose_something() {
    const std::string victim = random_.pick(in_use_), rack = hosts_.at(victim).rack;
    hosts_.crash(victim);
    if (!is_mended() || random_.percent(30)) return;
    // In a job that does without racks, that rack has every host.
    const bool is_rack = !rack.empty() && rack != record().ignored_rack() &&
                         group_by_rack(record().commit_machines()).size() >= 3;
    for (const std::string& host : in_use_) {
      if (host != victim && !(is_rack && hosts_.at(host).rack == rack)) continue;
      hosts_.crash(host);
      folder(host) = {};
    }
    harmed_at_ = world_.now();
    ++counts[is_rack ? "lost racks" : "lost disks"];
  }

  void drain() {
    const std::string leaver = random_.pick(in_use_);
    MachineList staying;
    for (const wire::Machine& machine : record().commit_machines()) {
      if (machine.name() != leaver) *staying.Add() = machine;
    }
    if (staying.size() < 2 || share_one_rack(staying) || !can_be_found(staying, record()))
      return;  // It is refused.
    world_.run_until([&] { return hosts_.try_to_leave(leaver); }, 30s);
    hosts_.stop_launcher(leaver);
    std::erase(in_use_, leaver);
    expect_a_commit();
    hosts_.complete_drain(leaver);
    std::erase(free_names_, leaver);
    expect_a_commit();
    folder(leaver) = {};
    ++counts["drains"];
  }

  void rename_and_start() {
    if (random_.percent(50)) {
      rename();
      launch(in_use_, /*is_mistyped=*/true);
      world_.run_for(random_.between(0s, 3s));
    }
    rename();
    launch(in_use_);
    expect_a_commit();
    ++counts["renamings"];
  }

  /// A new name may be another host's old one. The new --hosts leaves the drained hosts out.
  void rename() {
    stop_all();
    std::vector<std::tuple<Folder, std::string, bool>> machines;
    for (const std::string& host : in_use_) {
      machines.emplace_back(std::exchange(folder(host), {}), hosts_.at(host).rack,
                            std::ranges::count(listed_, host) != 0);
    }
    in_use_ = listed_ = {};
    Names unused = free_names_;
    for (const auto& [disk, rack, is_listed] : machines) {
      const std::string name = random_.pick(unused);
      std::erase(unused, name);
      folder(name) = disk;
      hosts_.at(name).rack = rack;
      hosts_.at(name).marks_in_memory = {};
      in_use_.push_back(name);
      if (is_listed) listed_.push_back(name);
    }
    do_without_racks_if_refused();
  }

  /// A new list is refused if it has just one host outside a rack. The operator does as told.
  void do_without_racks_if_refused() {
    std::map<std::string, size_t> in_rack;
    for (const std::string& host : listed_) ++in_rack[hosts_.at(host).rack];
    const auto is_single = [](const auto& rack) { return rack.second == 1; };
    if (in_rack.size() != 2 || std::ranges::count_if(in_rack, is_single) != 1) return;
    for (const std::string& host : in_use_) hosts_.at(host).rack = "0";
  }

  void launch(const Names& names, bool is_mistyped = false) {
    for (const std::string& host : names) {
      if (std::ranges::count(in_use_, host) != 0)
        hosts_.launch(host, {.listed = listed_, .is_mistyped = is_mistyped});
    }
  }
  void stop_all() {
    for (const std::string& host : in_use_)
      random_.percent(50) ? hosts_.crash(host) : hosts_.stop_launcher(host);
  }
  bool goes_on(Duration limit) {
    const Duration since = world_.now();
    return world_.run_until([&] { return hosts_.store(0).commit_began > since; }, limit);
  }
  void expect_a_commit() {
    if (!goes_on(90s)) hosts_.report("the job does not go on");
  }

  World world_;
  Random& random_ = world_.random();
  Hosts hosts_;
  /// Those of no drained host, those that machines have now, and those of --hosts.
  Names free_names_ = hosts_.names();
  Names in_use_ = free_names_;
  Names listed_ = free_names_;
  Duration harmed_at_{};
};

TEST(AddedHosts, NorAmongDrainsRenamingsAndLostRacks) {
  constexpr int kSeeds = 100;
  std::map<std::string, int> totals;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    ChangingSite site(seed);
    EXPECT_EQ(site.run(), "") << "seed " << seed;
    for (const auto& [name, count] : site.counts) totals[name] += count;
  }
  for (const char* name : {"drains", "renamings", "lost disks", "lost racks"})
    EXPECT_GT(totals[name], kSeeds / 2) << name;
}

}  // namespace
}  // namespace epocharray::sim
