#include "worker/setup.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

constexpr uint64_t kRun = 7;
constexpr Epoch kEpoch{1};

wire::Edit creation(const std::string& name, uint32_t id) {
  wire::Edit edit;
  edit.set_kind(wire::Edit::CREATE);
  edit.mutable_array()->set_name(name);
  edit.mutable_array()->set_id(id);
  edit.mutable_array()->set_record_bytes(8);
  return edit;
}

TEST(Replay, APhaseThatSetsOneAttributeCopiesNoOther) {
  Replay replay(kRun, Metadata(4096), [](const Catalogue&) {});
  const auto set = [&](const char* name) {
    wire::Outcome outcome;
    outcome.add_attributes()->set_name(name);
    outcome.mutable_attributes(0)->set_value("1");
    replay.committed(outcome);
  };
  set("old");
  const std::string* old = &replay.catalogue().attributes().at("old");
  set("new");
  replay.roll_back();
  EXPECT_EQ(&replay.catalogue().attributes().at("old"), old);
  EXPECT_EQ(replay.catalogue().attribute("new"), "1");
}

/// A creation is worked out in one visit to the loop, and passed over in the next. Between the two,
/// another thread may ask for an attribute.
TEST(SavedSetup, ACreationThatACatchUpOvertakesIsStillPassedOver) {
  wire::Delta delta;
  delta.set_run(kRun);
  wire::Outcome& outcome = *delta.mutable_outcome();
  *outcome.mutable_step()->add_edits() = creation("a", 1);
  outcome.set_setup_edits(1);
  outcome.mutable_own_sync();
  Metadata metadata(4096);
  metadata.apply(delta);

  Replay replay(kRun, metadata, [](const Catalogue&) {});
  epocharray::Setup setup(replay, metadata, kRun, kEpoch);
  ASSERT_EQ(replay.catalogue().find("a"), nullptr);
  const wire::Edit on_its_way = creation("a", raw(replay.catalogue().unused_id()));
  setup.catch_up(metadata, kEpoch);
  EXPECT_TRUE(setup.pass_over(on_its_way, metadata, kEpoch));
  EXPECT_FALSE(setup.pass_over(creation("b", 2), metadata, kEpoch));
}

}  // namespace
}  // namespace epocharray
