// Whether hosts that start a job together may differ, given what each was launched with before.
#include "launcher/link/starts.h"

#include <gtest/gtest.h>

#include <deque>
#include <fstream>
#include <set>

#include "ledger/record/inputs.h"
#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

/// Three hosts. Each has a variable of its own, beside the parameter N.
class Starts : public testing::Test {
 protected:
  static constexpr uint32_t kNone = 0;

  void launch(int host, uint32_t value, Inputs::Digests Inputs::*kind = &Inputs::variables) {
    std::vector<Settings> workers{{.inputs = {.variables = {{"OWN", 2 * host + 1}}}}};
    if (value != kNone) (workers[0].inputs.*kind)["N"] = 2 * value + 1;
    note_start(folders_[host].path(), {}, workers);
    last_[host] = workers[0];
  }

  void succeed(const std::vector<int>& hosts, uint32_t value) {
    ++jobs_;
    for (const int host : hosts) {
      launch(host, value);
      note_success(folders_[host].path(), last_[host], jobs_);
    }
  }

  /// What keeps the hosts apart, whichever of them forms the job.
  std::string obstacles(const std::vector<uint32_t>& values,
                        Inputs::Digests Inputs::*kind = &Inputs::variables) {
    std::deque<wire::Inputs> inputs;
    std::vector<const wire::Inputs*> hosts;
    for (size_t host = 0; host < values.size(); ++host) {
      launch(int(host), values[host], kind);
      hosts.push_back(&inputs.emplace_back(encode_inputs(last_[host].inputs)));
    }
    std::set<std::string> found;
    for (wire::Inputs job : inputs) {
      allow_own_inputs(job, hosts);
      std::string names;
      for (const wire::Inputs& host : inputs) names = std::max(names, differences(job, host));
      found.insert(names);
    }
    EXPECT_EQ(found.size(), 1);
    return *found.begin();
  }

  TemporaryFolder folders_[3];
  Settings last_[3];
  uint64_t jobs_ = 0;
};

TEST_F(Starts, ALoopHasGoneOnAfterAKill) {
  launch(2, 1);
  EXPECT_EQ(obstacles({2, 1, 2}), "N");
  EXPECT_EQ(obstacles({2, 2, 2}), "");
}

TEST_F(Starts, SoHasOneThatAddsAVariable) {
  launch(1, kNone);
  EXPECT_EQ(obstacles({kNone, 1}), "N");
}

TEST_F(Starts, SoHasOneThatRewritesAFile) {
  launch(1, 1, &Inputs::files);
  EXPECT_EQ(obstacles({1, 2}, &Inputs::files), "N");
}

TEST_F(Starts, SoHasOneAfterATrial) {
  succeed({0, 1}, 1);
  launch(1, 1);
  EXPECT_EQ(obstacles({1, 2}), "N");
}

TEST_F(Starts, AHostHasMissedATurn) {
  succeed({0, 1, 2}, 1);
  succeed({0, 1}, 1);
  EXPECT_EQ(obstacles({2, 2, 1}), "N");
}

TEST_F(Starts, AHostBeginsItsLoopAgain) {
  succeed({0, 1, 2}, 1);
  succeed({0, 1}, 2);
  EXPECT_EQ(obstacles({3, 3, 1}), "N");
}

TEST_F(Starts, AHostChangesItsSettingAfterASuccess) {
  succeed({0, 1}, 1);
  EXPECT_EQ(obstacles({1, 2}), "");
  for (const int host : {0, 1}) note_success(folders_[host].path(), last_[host], 9);
  EXPECT_EQ(obstacles({1, 2}), "");
  EXPECT_EQ(obstacles({1, 2}), "") << "and keeps it after a failure";
}

TEST_F(Starts, EachHostGetsANewValueAtEachLaunch) {
  EXPECT_EQ(obstacles({kNone, kNone}), "");
  EXPECT_EQ(obstacles({1, 2}), "");
  EXPECT_EQ(obstacles({3, 4}), "");
}

}  // namespace
}  // namespace epocharray
