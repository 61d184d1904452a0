// A member of etcd that has a sound log and a damaged database must fool no client.
#include <gmock/gmock.h>

#include "fake_etcd.h"
#include "launcher/link/secret.h"
#include "ledger/backends/etcd_ledger.h"
#include "ledger_harness.h"

namespace epocharray {
namespace {

using Database = FakeEtcd::Database;

void lose_last_write(Database& database) { database.pop_back(); }

void change_every_value(Database& database) {
  for (auto& [key, entry] : database.back()) {
    std::string value = etcd::bytes_at(entry, "value");
    value.back() ^= 1;
    entry["value"] = etcd::encode(value);
  }
}

std::string value_of(const ClusterStatus& status) {
  const Json request = create_ledger_request("", status, "", 0);
  return etcd::bytes_at(request.at("success").at(0).at("request_put"), "value");
}

void set_status(FakeEtcd& etcd, size_t member, const std::string& value) {
  etcd.damage(member, [&](Database& database) {
    database.push_back(database.back());
    database.back()[Settings().etcd_prefix + kStatusKey] = {
        {"value", etcd::encode(value)}, {"mod_revision", std::to_string(database.size())}};
  });
}

Settings begin_with_one_member(const FakeEtcd& etcd) { return settings_for({etcd.url(0)}); }

/// The parameter is the damaged member. Clients begin with member 0.
class DamagedMember : public testing::TestWithParam<size_t> {
 protected:
  Settings settings() const { return settings_for({etcd_.url(0), etcd_.url(1), etcd_.url(2)}); }

  FakeEtcd etcd_;
  BlockingLedger root_{settings()};
  BlockingLedger other_{settings()};
  const Ledger::Version running_ = root_.swap(0, "running").version;
};

TEST_P(DamagedMember, DoesNotLetASwapWinThatTheOthersRefuse) {
  ASSERT_TRUE(other_.swap(running_, "view change").won);
  etcd_.damage(GetParam(), lose_last_write);
  EXPECT_FALSE(root_.swap(running_, "commit").won);
  EXPECT_EQ(root_.read(running_).record, "view change");
  EXPECT_EQ(BlockingLedger(settings()).read().record, "view change");
}

TEST_P(DamagedMember, DoesNotSayThatTheRecordIsUnchanged) {
  ASSERT_TRUE(other_.swap(running_, "view change").won);
  etcd_.damage(GetParam(), lose_last_write);
  EXPECT_EQ(root_.read(running_).record, "view change");
}

TEST_P(DamagedMember, DoesNotPassOffAChangedValue) {
  ASSERT_EQ(root_.post("worker", "registration"), "");
  etcd_.damage(GetParam(), change_every_value);
  EXPECT_EQ(other_.read().record, "running");
  EXPECT_THAT(root_.registrations().values, testing::ElementsAre("registration"));
}

TEST_P(DamagedMember, DoesNotPassOffAWriteThatNobodyMade) {
  etcd_.damage(GetParam(), [](Database& database) {
    database.push_back(database.back());
    database.back().begin()->second["mod_revision"] = std::to_string(database.size());
  });
  EXPECT_EQ(other_.read().version, running_);
}

TEST_P(DamagedMember, DoesNotStopTheWrites) {
  ASSERT_TRUE(root_.swap(running_, "0").won);
  etcd_.damage(GetParam(), lose_last_write);
  for (int count = 0; count < 5; ++count) {
    const Ledger::Reading reading = other_.read();
    ASSERT_EQ(reading.record, std::to_string(count));
    EXPECT_TRUE(other_.swap(reading.version, std::to_string(count + 1)).won);
  }
}

TEST_P(DamagedMember, IsCaughtByTheChecksumIfItIsTheOnlyEndpoint) {
  etcd_.damage(GetParam(), change_every_value);
  etcd_.set_voters(1);
  BlockingLedger ledger(settings_for({etcd_.url(GetParam())}));
  EXPECT_THAT(ledger.read().error, testing::HasSubstr("damaged"));
}

TEST_P(DamagedMember, DoesNotPassOffAChangedStatus) {
  const Json request = create_ledger_request("", {.reconfiguring = true}, "", 0);
  const std::string sound = etcd::bytes_at(request["success"][0]["request_put"], "value");
  for (size_t member = 0; member < 3; ++member) {
    std::string value = sound;
    if (member == GetParam()) value[value.find("reconfiguring")] ^= 1;
    set_status(etcd_, member, value);
  }
  EXPECT_FALSE(root_.allows_commits());
}

INSTANTIATE_TEST_SUITE_P(EachOfThree, DamagedMember, testing::Values(0, 1, 2));

/// The parameter says whether the first call after the growth is a swap.
class LoneVoter : public testing::TestWithParam<bool> {};

TEST_P(LoneVoter, IsNotBelievedAloneFromTheMomentThatItHasOthers) {
  FakeEtcd etcd;
  etcd.set_voters(1);
  BlockingLedger root(begin_with_one_member(etcd)), other(begin_with_one_member(etcd));
  const Ledger::Version running = root.swap(0, "running").version;
  ASSERT_TRUE(other.swap(running, "view change").won);
  etcd.set_voters(3);
  etcd.damage(0, lose_last_write);
  if (GetParam()) {
    EXPECT_FALSE(root.swap(running, "commit").won);
  }
  EXPECT_EQ(root.read(running).record, "view change");
}

INSTANTIATE_TEST_SUITE_P(ReadOrSwap, LoneVoter, testing::Bool());

TEST(FaultTolerance, RestsOnNoVoterOutsideTheJobThatWasNotSeenSinceItsViewChange) {
  FakeEtcd etcd;
  BlockingLedger ledger(begin_with_one_member(etcd));
  const auto allows_commits_on = [&](const std::set<std::string>& machines) {
    ledger.enter([&](auto& opened) { opened->note_machines(machines); });
    return ledger.allows_commits();
  };
  const ClusterStatus one_down{.members = {{1, "a"}, {2, "b"}, {3, "c"}, {4, "d"}, {5, "e"}},
                               .tolerance = 1,
                               .healthy_voters = 4,
                               .hosts_down = {"e"}};
  set_status(etcd, 0, value_of(one_down));
  EXPECT_TRUE(allows_commits_on({"a", "b", "c", "d"}));
  EXPECT_FALSE(allows_commits_on({"a", "b", "c"}));
  EXPECT_FALSE(ledger.allows_commits());
  set_status(etcd, 0,
             value_of(one_down));  // The controller has looked again, and d's member is well.
  EXPECT_TRUE(ledger.allows_commits());
}

TEST(ConfirmedReads, AreNotStarvedByWrites) {
  FakeEtcd etcd;
  BlockingLedger ledger(settings_for({etcd.url(0), etcd.url(1), etcd.url(2)}));
  etcd.keep_writing(etcd::put(Settings().etcd_prefix + "/notices/worker", "registration"));
  ledger.read();
  EXPECT_THAT(ledger.registrations().values, testing::ElementsAre("registration"));
}

}  // namespace
}  // namespace epocharray
