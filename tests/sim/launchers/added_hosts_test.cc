// An operator who only ever repeats one command, also on hosts that it does not list.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace epocharray::sim
