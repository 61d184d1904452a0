#include "cluster/metadata/metadata.h"

#include <gtest/gtest.h>

#include "base/malformed.h"
#include "base/run_list.h"

namespace epocharray {
namespace {

constexpr uint32_t kBlockBytes = 4096;
constexpr uint64_t kExtentBytes = uint64_t{kBlockBytes} * kExtentBlocks;
constexpr Placement kPlacement{WorkerId{1}, WorkerId{2}};
const uint64_t kFirst = raw(extent_of(block_at(ArrayId{1}, 0)));

wire::Outcome phase_named(const std::string& name) {
  wire::Outcome outcome;
  outcome.mutable_step()->set_kind(wire::Step::PHASE);
  outcome.mutable_step()->set_name(name);
  return outcome;
}

wire::Delta editing(wire::Edit::Kind kind, uint64_t bytes, uint64_t run = 1) {
  wire::Delta delta;
  delta.set_run(run);
  *delta.mutable_outcome() = phase_named("edit");
  wire::Edit& edit = *delta.mutable_outcome()->mutable_step()->add_edits();
  edit.set_kind(kind);
  edit.mutable_array()->set_id(1);
  edit.mutable_array()->set_name("a");
  edit.mutable_array()->set_record_bytes(1);
  edit.mutable_array()->set_size(bytes);
  return delta;
}

wire::Delta moving(wire::Delta delta, uint64_t begin, uint64_t end, Placement to = kPlacement) {
  RunWriter moves;
  moves.add({begin, end, to.packed()});
  delta.set_moves(moves.finish());
  return delta;
}

wire::Outcome setting(const std::string& name, const std::string& value) {
  wire::Outcome outcome = phase_named("set");
  wire::Attribute& attribute = *outcome.add_attributes();
  attribute.set_name(name);
  attribute.set_value(value);
  return outcome;
}

TEST(Catalogue, ACopySharesWhatNeitherHasChanged) {
  Catalogue original;
  original.apply(editing(wire::Edit::CREATE, 1).outcome());
  original.apply(setting("b:key", "1"));

  Catalogue copy = original;
  EXPECT_EQ(&copy.arrays(), &original.arrays());
  copy.apply(editing(wire::Edit::DROP, 0).outcome());
  EXPECT_EQ(&copy.attributes(), &original.attributes());
  copy.apply(setting("b:key", "2"));

  EXPECT_EQ(copy.find("a"), nullptr);
  EXPECT_EQ(copy.attribute("b:key"), "2");
  EXPECT_NE(original.find("a"), nullptr);
  EXPECT_EQ(original.attribute("b:key"), "1");
}

TEST(Catalogue, ItsBytesFollowTheAttributesThatComeAndGo) {
  Catalogue catalogue;
  catalogue.apply(editing(wire::Edit::CREATE, 1).outcome());
  for (const char* name : {"a:key", "gone", "kept"}) catalogue.apply(setting(name, "long value"));
  catalogue.apply(setting("kept", "short"));
  catalogue.apply(setting("gone", ""));
  catalogue.apply(editing(wire::Edit::DROP, 0).outcome());

  Catalogue expected;
  expected.apply(setting("kept", "short"));
  EXPECT_EQ(catalogue.attributes(), expected.attributes());
  EXPECT_EQ(catalogue.bytes(), expected.bytes());
  EXPECT_GE(catalogue.bytes(), catalogue.encode().ByteSizeLong());
}

class MetadataTest : public testing::Test {
 protected:
  MetadataTest() {
    metadata_.apply(moving(editing(wire::Edit::CREATE, 10 * kExtentBytes), kFirst, kFirst + 8));
  }
  int64_t owned() const { return metadata_.map().tally().owned(kPlacement.owner); }

  Metadata metadata_{kBlockBytes};
};

TEST_F(MetadataTest, AShrinkOrADropReleasesWhatIsCutOffEvenIfItWasJustWritten) {
  metadata_.apply(
      moving(editing(wire::Edit::SHRINK, 2 * kExtentBytes + 1), kFirst + 8, kFirst + 10));
  EXPECT_EQ(owned(), 3);
  metadata_.apply(editing(wire::Edit::DROP, 0));
  EXPECT_TRUE(metadata_.map().empty());
  EXPECT_EQ(metadata_.catalogue().find("a"), nullptr);
  EXPECT_EQ(metadata_.catalogue().unused_id(), ArrayId{2});
}

wire::Delta by_guest(wire::Delta delta, uint32_t array) {
  delta.set_run(9);
  delta.mutable_outcome()->mutable_step()->set_is_of_guest(true);
  delta.mutable_outcome()->mutable_step()->mutable_edits(0)->mutable_array()->set_id(array);
  return delta;
}

TEST_F(MetadataTest, AGuestsArraysAreItsOwnAndGoWithTheRunsNextCommit) {
  const uint64_t second = raw(extent_of(block_at(ArrayId{2}, 0)));
  EXPECT_THROW(metadata_.for_each_move(by_guest(editing(wire::Edit::DROP, 0), 1), [](auto...) {}),
               Malformed);
  metadata_.apply(by_guest(editing(wire::Edit::HIDE, 0), 1));
  metadata_.apply(
      moving(by_guest(editing(wire::Edit::CREATE, kExtentBytes), 2), second, second + 1));
  metadata_ = Metadata(kBlockBytes, metadata_.snapshot());
  EXPECT_EQ(owned(), 9);
  EXPECT_EQ(metadata_.guest(9)->catalogue().find("a")->id(), 2);
  EXPECT_EQ(metadata_.guest(9)->phases_saved_by(9), 2);
  EXPECT_EQ(metadata_.catalogue().find("a")->id(), 1);
  EXPECT_EQ(metadata_.phases_saved_by(1), 1);
  EXPECT_EQ(metadata_.commits_hidden_from(1), 2);
  EXPECT_EQ(metadata_.catalogue_changed_before(1)->unused_id(), ArrayId{3});

  metadata_.apply(editing(wire::Edit::GROW, 11 * kExtentBytes));
  EXPECT_EQ(owned(), 8);
  EXPECT_EQ(metadata_.guest(9), nullptr);
  EXPECT_EQ(metadata_.catalogue().arrays().size(), 1);
  EXPECT_EQ(metadata_.phases_saved_by(1), 2);
}

TEST_F(MetadataTest, AnArraysOwnAttributesAreDroppedWithIt) {
  wire::Delta setting = editing(wire::Edit::GROW, 11 * kExtentBytes);
  for (const char* name : {"a", "a:unit", "ab:unit", "a:b:unit"}) {
    wire::Attribute& attribute = *setting.mutable_outcome()->add_attributes();
    attribute.set_name(name);
    attribute.set_value("rad");
  }
  metadata_.apply(setting);
  metadata_.apply(editing(wire::Edit::DROP, 0));
  EXPECT_FALSE(metadata_.catalogue().attribute("a:unit"));
  EXPECT_EQ(metadata_.catalogue().attributes().size(), 3U);
}

TEST_F(MetadataTest, ANewRunForgetsThePhasesAndStartsFromThePresentCatalogue) {
  EXPECT_EQ(metadata_.catalogue_at_start_of(1).find("a"), nullptr);
  metadata_.apply(editing(wire::Edit::GROW, 11 * kExtentBytes, 2));
  const Metadata copy(kBlockBytes, metadata_.snapshot());
  EXPECT_EQ(copy.phases_saved_by(1), 0U);
  EXPECT_EQ(copy.phases_saved_by(2), 1U);
  EXPECT_EQ(copy.catalogue_at_start_of(2).find("a")->size(), 10 * kExtentBytes);
  EXPECT_EQ(copy.catalogue().find("a")->size(), 11 * kExtentBytes);
  EXPECT_EQ(copy.map().digest(), metadata_.map().digest());
}

TEST_F(MetadataTest, ALoopsStateReplacesItsEarlierPhasesAndHasTheCatalogue) {
  const auto save_loop = [&](uint64_t first_ordinal) {
    wire::Delta delta;
    delta.set_run(1);
    *delta.mutable_outcome() = phase_named("loop");
    delta.mutable_outcome()->mutable_step()->mutable_loop()->set_first_ordinal(first_ordinal);
    metadata_.apply(delta);
  };
  for (uint64_t step = 0; step < 1000; ++step) {
    save_loop(1);
    metadata_.apply(editing(wire::Edit::GROW, 11 * kExtentBytes + step));
  }
  const Metadata copy(kBlockBytes, metadata_.snapshot());
  EXPECT_LT(copy.bytes_saved_by(1), 200U);
  EXPECT_EQ(copy.phases_saved_by(1), 2001U);
  EXPECT_EQ(copy.saved_phase(0).step().name(), "edit");
  EXPECT_EQ(copy.saved_phase(2000).step().name(), "edit");
  const wire::LoopMark loop = copy.saved_phase(500).step().loop();
  EXPECT_EQ(loop.last_ordinal(), 1999U);
  EXPECT_EQ(loop.catalogue().arrays(0).size(), 11 * kExtentBytes + 998);
  EXPECT_THROW(save_loop(2002), Malformed);
}

TEST_F(MetadataTest, ASnapshotIsEncodedAsProtocolBuffersWouldDoIt) {
  const std::string bytes = metadata_.snapshot();
  wire::Snapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(bytes));
  EXPECT_NE(snapshot.saved_phases(), "");
  EXPECT_EQ(snapshot.SerializeAsString(), bytes);
}

TEST_F(MetadataTest, MovesOutsideEveryArrayAreMalformed) {
  EXPECT_THROW(metadata_.apply(moving({}, kFirst, kFirst + 11)), Malformed);
  EXPECT_THROW(metadata_.apply(moving({}, 0, kRunLimit)), Malformed);
  EXPECT_THROW(metadata_.apply(moving({}, kFirst, kFirst + 1, {WorkerId{1}, WorkerId{1}})),
               Malformed);
  EXPECT_THROW(metadata_.apply(editing(wire::Edit::GROW, UINT64_MAX)), Malformed);
  EXPECT_EQ(owned(), 8);
}

TEST(SavedPhases, ReturnsEachInAnyOrderAndStoresRepeatsOnce) {
  SavedPhases phases;
  const auto name_of = [](uint64_t ordinal) { return ordinal % 1000 == 0 ? "save" : "step"; };
  for (uint64_t ordinal = 0; ordinal < 5000; ++ordinal) {
    wire::Outcome outcome = phase_named(name_of(ordinal));
    outcome.mutable_step()->set_ordinal(ordinal);
    phases.append(outcome);
    if (ordinal == 2500) phases = SavedPhases(phases.encoded());
  }
  EXPECT_EQ(phases.count(), 5000U);
  EXPECT_LT(phases.encoded().size(), 300U);
  for (const uint64_t ordinal : {0, 1, 999, 1000, 4999, 3000, 2999, 0}) {
    EXPECT_EQ(phases.at(ordinal).step().name(), name_of(ordinal));
    EXPECT_EQ(phases.at(ordinal).step().ordinal(), ordinal);
  }
}

TEST(SavedPhases, ACutListIsMalformed) {
  SavedPhases phases;
  phases.append(phase_named("step"));
  for (size_t size = 1; size < phases.encoded().size(); ++size) {
    EXPECT_THROW(SavedPhases(phases.encoded().substr(0, size)), Malformed);
  }
}

TEST(Metadata, ARestoreChangesTheCopyOfTheLedgerAsItDoesTheLedger) {
  wire::LedgerCopy copy;
  copy.set_run(3);
  copy.set_generation(4);
  copy.add_unsaved_commands()->set_name("b");
  copy.add_finished_launches(6);
  for (const uint64_t resumed : {0, 5}) {
    Metadata metadata(kBlockBytes);
    metadata.set_ledger(copy);
    wire::Snapshot snapshot;
    ASSERT_TRUE(snapshot.ParseFromString(Metadata(kBlockBytes).snapshot()));
    snapshot.set_run(5);
    snapshot.mutable_ledger()->set_run(resumed);
    wire::Delta delta;
    delta.set_restored(snapshot.SerializeAsString());
    metadata.apply(delta);
    EXPECT_EQ(metadata.ledger().run(), resumed == 0 ? 3 : 5);
    EXPECT_EQ(metadata.ledger().generation(), 4);
    EXPECT_EQ(metadata.ledger().unsaved_commands_size(), 0);
    EXPECT_EQ(metadata.ledger().finished_launches_size(), 0);
  }
}

}  // namespace
}  // namespace epocharray
