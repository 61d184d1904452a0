#include "cluster/collectives/changes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/run_list.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Changes : public testing::Test {
 protected:
  Changes() {
    mine_.set_reporter(1);
    theirs_.set_reporter(2);
  }

  static wire::Reduction& add(wire::Changes& changes, const char* name, wire::Reduction::Kind kind,
                              std::initializer_list<int64_t> integers = {}) {
    wire::Reduction& reduction = *changes.mutable_outcome()->add_reductions();
    reduction.set_name(name);
    reduction.set_kind(kind);
    reduction.mutable_integers()->Assign(integers.begin(), integers.end());
    return reduction;
  }

  wire::Changes combined() const {
    wire::Changes all = mine_;
    combine(all, theirs_, roster_);
    finish(*all.mutable_outcome());
    return all;
  }

  const Roster roster_{running_record(registrations_of(2, 1))};
  wire::Changes mine_;
  wire::Changes theirs_;
};

TEST_F(Changes, ReductionsMeetByNameAndIntegersWrap) {
  add(mine_, "a", wire::Reduction::MIN, {1, 5});
  add(theirs_, "a", wire::Reduction::MIN, {2, -5});
  add(theirs_, "b", wire::Reduction::MAX, {-7});
  add(mine_, "c", wire::Reduction::SUM, {INT64_MAX});
  add(theirs_, "c", wire::Reduction::SUM, {1});
  add(mine_, "d", wire::Reduction::SUM, {4});
  std::vector<std::vector<int64_t>> values;
  const wire::Changes all = combined();
  for (const wire::Reduction& reduction : all.outcome().reductions()) {
    values.emplace_back(reduction.integers().begin(), reduction.integers().end());
  }
  EXPECT_THAT(values, ElementsAre(ElementsAre(1, -5), ElementsAre(-7), ElementsAre(INT64_MIN),
                                  ElementsAre(4)));
}

TEST_F(Changes, ANanWinsWhoeverGivesIt) {
  for (const auto kind : {wire::Reduction::MIN, wire::Reduction::MAX}) {
    add(mine_, kind == wire::Reduction::MIN ? "a" : "b", kind).add_reals(1);
    add(theirs_, kind == wire::Reduction::MIN ? "a" : "b", kind).add_reals(std::nan(""));
  }
  for (int order = 0; order < 2; ++order, std::swap(mine_, theirs_)) {
    const wire::Changes all = combined();
    EXPECT_THAT(all.outcome().reductions(0).reals(), ElementsAre(testing::IsNan()));
    EXPECT_THAT(all.outcome().reductions(1).reals(), ElementsAre(testing::IsNan()));
  }
}

TEST_F(Changes, AGatherDoesNotDependOnWhoArrivesFirst) {
  const auto give = [](wire::Reduction& reduction, uint64_t key, const char* bytes) {
    wire::Reduction::Part& part = *reduction.add_parts();
    part.set_key(key);
    part.set_bytes(bytes);
  };
  wire::Reduction& first = add(mine_, "g", wire::Reduction::GATHER);
  give(first, 2, "z");
  give(first, 1, "x");
  give(add(theirs_, "g", wire::Reduction::GATHER), 2, "y");
  for (int order = 0; order < 2; ++order, std::swap(mine_, theirs_)) {
    std::string joined;
    const wire::Changes all = combined();
    for (const auto& part : all.outcome().reductions(0).parts()) joined += part.bytes();
    EXPECT_EQ(joined, "xyz");
  }
}

TEST_F(Changes, ChangedBlocksAreUnited) {
  const auto blocks = [](uint64_t begin, uint64_t end) {
    RunWriter runs;
    runs.add({begin, end});
    return runs.finish();
  };
  mine_.set_blocks(blocks(5, 10));
  theirs_.set_blocks(blocks(8, 20));
  EXPECT_EQ(combined().blocks(), blocks(5, 20));
}

TEST_F(Changes, IntegersCountAsRealsBesideThoseAndAnEmptySumFitsAnyLength) {
  add(mine_, "a", wire::Reduction::MAX, {3});
  add(theirs_, "a", wire::Reduction::MAX).add_reals(2.5);
  for (const char* name : {"b", "c"}) add(mine_, name, wire::Reduction::SUM, {0});
  add(theirs_, "b", wire::Reduction::SUM).mutable_reals()->Resize(2, 0.5);
  add(theirs_, "c", wire::Reduction::SUM, {INT64_MAX, 2});
  for (int order = 0; order < 2; ++order, std::swap(mine_, theirs_)) {
    const wire::Outcome all = combined().outcome();
    EXPECT_THAT(all.reductions(0).reals(), ElementsAre(3.0));
    EXPECT_THAT(all.reductions(1).reals(), ElementsAre(0.5, 0.5));
    EXPECT_THAT(all.reductions(2).integers(), ElementsAre(INT64_MAX, 2));
    EXPECT_EQ(all.reductions(0).integers_size() + all.reductions(1).integers_size(), 0);
  }
}

TEST_F(Changes, AnIntegerThatARealWouldRoundIsRefusedBesideOne) {
  add(mine_, "a", wire::Reduction::SUM, {(int64_t{1} << 53) + 1});
  add(theirs_, "a", wire::Reduction::SUM).add_reals(0);
  EXPECT_THAT([&] { combined(); }, ThrowsMessage<UsageError>(HasSubstr("'a'")));
}

TEST_F(Changes, ContributionsOfDifferentLengthsAreRefused) {
  add(mine_, "a", wire::Reduction::SUM, {1, 2});
  add(theirs_, "a", wire::Reduction::SUM, {1});
  EXPECT_THAT([&] { combined(); }, ThrowsMessage<UsageError>(HasSubstr("'a'")));
}

TEST_F(Changes, OnlyPhasesAreRefusedWhenTheRunHasSavedTooMuch) {
  wire::Outcome& outcome = *mine_.mutable_outcome();
  EXPECT_NO_THROW(check_room_to_save(outcome, kMaxSavedBytes + 1));
  outcome.mutable_step()->set_kind(wire::Step::PHASE);
  outcome.mutable_step()->set_name("drift");
  const size_t room_for_it = kMaxSavedBytes - outcome.ByteSizeLong();
  EXPECT_NO_THROW(check_room_to_save(outcome, room_for_it));
  EXPECT_THAT([&] { check_room_to_save(outcome, room_for_it + 1); },
              ThrowsMessage<UsageError>(HasSubstr("'drift'")));
}

TEST_F(Changes, TheCatalogueCannotGrowPastItsLimitButCanShrink) {
  const auto setting = [](const char* name, size_t bytes) {
    wire::Outcome outcome;
    wire::Attribute& attribute = *outcome.add_attributes();
    attribute.set_name(name);
    attribute.mutable_value()->resize(bytes);
    return outcome;
  };
  Catalogue catalogue;
  catalogue.apply(setting("large", kMaxCatalogueBytes - 1000));
  EXPECT_NO_THROW(check_room_in_catalogue(setting("more", 900), catalogue));
  EXPECT_THAT([&] { check_room_in_catalogue(setting("more", 1000), catalogue); },
              ThrowsMessage<UsageError>(HasSubstr("attributes")));
  catalogue.apply(setting("older", 5000));
  EXPECT_NO_THROW(check_room_in_catalogue(setting("older", 4000), catalogue));
}

TEST_F(Changes, ALongListOfChangedBlocksIsShortenedAndLosesNone) {
  const uint64_t end = 4 * (kMaxChangedBlocksBytes - 1000);
  RunWriter mine, theirs;
  for (uint64_t block = 0; block < end; block += 4) {
    mine.add(block);
    theirs.add(block + 2);
  }
  mine_.set_blocks(mine.finish());
  theirs_.set_blocks(theirs.finish());
  const wire::Changes all = combined();
  EXPECT_LE(all.blocks().size(), kMaxChangedBlocksBytes);
  RunReader changed(all.blocks());
  uint64_t block = 0;
  while (changed.contains(block)) block += 2;
  EXPECT_EQ(block, end);
}

TEST_F(Changes, WorkersAtDifferentStepsAreBothNamed) {
  theirs_.mutable_outcome()->mutable_step()->set_kind(wire::Step::LEAVE);
  EXPECT_THAT([&] { combined(); },
              ThrowsMessage<UsageError>(AllOf(HasSubstr("w1 on machine m0 is at a sync"),
                                              HasSubstr("w2 on machine m1 is at the end"))));
}

}  // namespace
}  // namespace epocharray
