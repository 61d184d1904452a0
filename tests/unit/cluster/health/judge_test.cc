#include "cluster/health/judge.h"

#include <gmock/gmock.h>

#include "unit/ledger/record/records.h"

namespace epocharray::health {
namespace {

using wire::Sickness;

constexpr int kOdd = 2;

/// Five machines. The tests change what the odd one, or any other, shows in every period.
class Judge : public testing::Test {
 protected:
  Judge() {
    for (int machine = 0; machine < 5; ++machine) {
      Vitals& vitals = vitals_.emplace_back();
      vitals.set_machine(machine);
      vitals.set_call_share(machine == kOdd ? 3 : 1);
      vitals.set_sync_share(machine == kOdd ? 0.1 : 0.8);
      vitals.set_network_bytes_per_s(5e6);
      set_disk(machine, 0.1, 10e6);
    }
  }

  void set_disk(int machine, float share, float written_bytes) {
    vitals_[machine].set_disk_share(share);
    vitals_[machine].mutable_disk()->set_busy_s(share);
    vitals_[machine].mutable_disk()->set_written_bytes(written_bytes);
    vitals_[machine].mutable_disk()->set_requests(written_bytes / 65536);
  }

  float one_at_a_time(float bandwidth) const {
    return 1 / (1 / bandwidth + round_trip_s_ / (2 * kTransferBytes));
  }

  void pass(uint32_t periods) {
    for (; periods > 0; --periods) {
      std::vector<Vitals> vitals = vitals_;
      const Exam& exam = verdict_.exam();
      for (int machine = 0; machine < 5; ++machine) {
        if (exam.of_processor()) vitals[machine].set_processor_rate(processors_[machine]);
      }
      for (int index = 0; index < 2 && exam.of_link(); ++index) {
        const uint32_t self = exam.witnesses(index);
        vitals[self].set_suspect_bytes_per_s(std::min(links_[self], links_[exam.suspect()]));
        vitals[self].set_witness_bytes_per_s(
            std::min(links_[self], links_[exam.witnesses(1 - index)]));
        vitals[self].set_suspect_bandwidth(vitals[self].suspect_bytes_per_s());
        vitals[self].set_witness_bandwidth(vitals[self].witness_bytes_per_s());
        vitals[self].set_suspect_bytes_per_s(one_at_a_time(vitals[self].suspect_bandwidth()));
        vitals[self].set_witness_bytes_per_s(one_at_a_time(vitals[self].witness_bandwidth()));
      }
      if (exam.of_link() && is_one_path_cut_)
        vitals[exam.witnesses(0)].set_suspect_bytes_per_s(2 * kTransferBytes / 0.48F);
      exams_ += verdict_.has_exam();
      verdict_ = judge(verdict_, vitals, roster_);
    }
  }

  std::vector<Sickness::Part> relieved() const {
    std::vector<Sickness::Part> parts;
    for (const Chart& chart : verdict_.charts()) {
      if (chart.relief() > 0) parts.push_back(chart.sickness().part());
    }
    return parts;
  }
  void expect_sound() {
    pass(30);
    EXPECT_THAT(relieved(), testing::IsEmpty());
    EXPECT_FALSE(verdict_.has_removal());
  }
  void expect_removal(Sickness::Part part) {
    pass(kStrikesForRemoval + 2);
    EXPECT_THAT(relieved(), testing::ElementsAre(part));
    EXPECT_EQ(verdict_.removal().sickness().machine(),
              roster_.machine_name(roster_.members()[kOdd].id));
  }

  const Roster roster_{running_record(registrations_of(5, 1))};
  std::vector<Vitals> vitals_;
  std::vector<float> links_ = std::vector<float>(5, 200e6);
  std::vector<float> processors_ = std::vector<float>(5, 1);
  float round_trip_s_ = 0;
  bool is_one_path_cut_ = false;
  Verdict verdict_;
  int exams_ = 0;
};

TEST_F(Judge, AMachineThatAllWaitForIsExaminedOnlyNowAndThenIfItIsSound) {
  expect_sound();
  EXPECT_THAT(exams_, testing::AllOf(testing::Gt(2), testing::Lt(12)));
}

TEST_F(Judge, ASlowLinkIsRelievedBeforeItIsTakenOut) {
  links_[kOdd] = 1e6;
  pass(1 + kStrikesForRelief);
  EXPECT_THAT(relieved(), testing::ElementsAre(Sickness::LINK));
  EXPECT_FALSE(verdict_.has_removal());
  expect_removal(Sickness::LINK);
  EXPECT_THAT(verdict_.removal().sickness().sound_rate(),
              testing::AllOf(testing::Gt(4e6), testing::Le(100e6)));
}

TEST_F(Judge, ALossyLinkIsFoundAlthoughTheWitnessesAreBusy) {
  links_.assign(5, 40e6);
  links_[kOdd] = 1e6;
  for (Vitals& vitals : vitals_) vitals.set_network_bytes_per_s(20e6);
  expect_removal(Sickness::LINK);
}

TEST_F(Judge, ANarrowLinkIsFoundAtAnyRoundTripAndMustWidenToReturn) {
  for (const float round_trip_s : {0.0F, 0.002F, 0.01F}) {
    for (const float narrow : {40e6F, 250e6F}) {
      verdict_ = {};
      round_trip_s_ = round_trip_s;
      links_.assign(5, 2000e6);
      links_[kOdd] = narrow / 3;
      for (Vitals& vitals : vitals_) vitals.set_network_bytes_per_s(narrow * 2 / 3);
      expect_removal(Sickness::LINK);
      EXPECT_THAT(verdict_.removal().sickness().sound_bandwidth(),
                  testing::AllOf(testing::Gt(2 * narrow), testing::Lt(1000e6)));
    }
  }
}

TEST_F(Judge, ANarrowLinkThatTheJobHardlyUsesIsLeftAlone) {
  links_.assign(5, 3000e6);
  links_[kOdd] = 125e6;
  expect_sound();
}

TEST_F(Judge, ACutOfOnePathIsNoSickness) {
  is_one_path_cut_ = true;
  expect_sound();
}

TEST_F(Judge, PausesOfOtherMachinesDoNotHideASlowLink) {
  links_[kOdd] = 1e6;
  for (int period = 0; period < 30 && !verdict_.has_removal(); ++period) {
    Vitals& paused = vitals_[(kOdd + 1 + period % 4) % 5];
    paused.set_was_paused(true);
    pass(1);
    paused.clear_was_paused();
  }
  EXPECT_EQ(verdict_.removal().sickness().part(), Sickness::LINK);
}

TEST_F(Judge, AMachineThatIsPausedAgainAndAgainIsTakenOut) {
  vitals_[kOdd].set_was_paused(true);
  vitals_[kOdd].set_lag_s(0.5);
  processors_[kOdd] = 0.1;
  expect_removal(Sickness::PROCESSOR);
}

TEST_F(Judge, ALinkThatIsFullOfAHotBlockIsSound) {
  links_[kOdd] = 1e6;
  vitals_[kOdd].set_network_bytes_per_s(120e6);
  expect_sound();
}

TEST_F(Judge, ALinkIsNotBlamedForAProgramThatCrowdsTheCores) {
  links_[kOdd] = 3e6;
  vitals_[kOdd].set_lag_s(0.02);
  expect_sound();
}

TEST_F(Judge, ADiskThatNeedsFarLongerForTheSameWorkIsTakenOut) {
  set_disk(kOdd, 1, 10e6);
  expect_removal(Sickness::DISK);
  EXPECT_FALSE(verdict_.may_abort());
  pass(2);
  EXPECT_TRUE(verdict_.may_abort());
}

TEST_F(Judge, ADiskThatIsFilledIsComparedWithTheOthersEarlierWrites) {
  for (const float written_bytes : {100e6F, 10e6F}) {
    verdict_ = {};
    for (int machine = 0; machine < 5; ++machine) {
      vitals_[machine].clear_disk();
      set_disk(machine, 0.1, 10e6);
    }
    pass(1);
    for (int machine = 0; machine < 5; ++machine) {
      set_disk(machine, 0.05, 0);
      if (machine != kOdd) vitals_[machine].mutable_disk()->set_read_bytes(written_bytes / 4);
    }
    set_disk(kOdd, 1, written_bytes);
    vitals_[kOdd].set_lacks_copies(true);
    written_bytes > 10e6 ? expect_sound() : expect_removal(Sickness::DISK);
  }
}

TEST_F(Judge, ADiskThatRelapsesInItsRefillGoesAtAThirdOfTheSpeed) {
  for (int machine = 0; machine < 5; ++machine) set_disk(machine, machine == kOdd ? 1 : 0.33, 1e7);
  vitals_[kOdd].set_lacks_copies(true);
  pass(30);
  EXPECT_FALSE(verdict_.has_removal());
  vitals_[kOdd].set_has_been_out(true);
  expect_removal(Sickness::DISK);
  EXPECT_TRUE(verdict_.may_abort());
}

TEST_F(Judge, ADiskOfAThirdOfTheSpeedIsOnlyRelievedAndNotForEver) {
  for (int machine = 0; machine < 5; ++machine) set_disk(machine, machine == kOdd ? 0.9 : 0.3, 1e7);
  pass(30);
  EXPECT_THAT(relieved(), testing::ElementsAre(Sickness::DISK));
  EXPECT_FALSE(verdict_.has_removal());
  set_disk(kOdd, 0, 0);
  pass(60);
  expect_sound();
}

TEST_F(Judge, ADiskWithMoreWorkOfAnyKindIsSound) {
  set_disk(kOdd, 1, 80e6);
  expect_sound();
  set_disk(kOdd, 1, 10e6);
  vitals_[kOdd].mutable_disk()->set_requests(2000);
  expect_sound();
}

TEST_F(Judge, ADiskIsNotBlamedForRequestsThatTrickleInOverASlowNetwork) {
  links_.assign(5, 1e6);
  set_disk(kOdd, 1, 10e6);
  expect_sound();
}

TEST_F(Judge, ASlowDiskThatIsMostlyIdleIsLeftAlone) {
  set_disk(kOdd, 0.4, 1e6);
  expect_sound();
}

TEST_F(Judge, AProcessorOfAThirdOfTheSpeedIsWorthHavingButNotOneOfATenth) {
  processors_[kOdd] = 0.33;
  expect_sound();
  verdict_ = {};
  processors_[kOdd] = 0.1;
  expect_removal(Sickness::PROCESSOR);
}

TEST_F(Judge, StallsAreBlamedOnTheProcessorUnlessTheProgramItselfCausesThem) {
  vitals_[kOdd].set_lag_s(0.04);
  set_disk(kOdd, 1, 10e6);
  expect_sound();
  verdict_ = {};
  processors_[kOdd] = 0.33;
  expect_removal(Sickness::PROCESSOR);
}

TEST_F(Judge, IfAllAreSlowNoneIs) {
  links_.assign(5, 1e5);
  processors_.assign(5, 0.01);
  for (int machine = 0; machine < 5; ++machine) set_disk(machine, 1, 1e5);
  expect_sound();
}

TEST_F(Judge, HiccupsAndPausesDoNotAddUp) {
  for (int hiccup = 0; hiccup < 20; ++hiccup) {
    set_disk(kOdd, hiccup % 4 < 2 ? 1 : 0.1, 10e6);
    pass(1);
  }
  set_disk(kOdd, 1, 10e6);
  vitals_[kOdd].set_was_paused(true);
  expect_sound();
}

TEST_F(Judge, AnHourOfUnsavedWorkIsNotGivenUpForAMinuteOfSickness) {
  links_[kOdd] = 1e6;
  vitals_[0].set_unsaved_periods(3600);
  pass(60);
  expect_removal(Sickness::LINK);
  EXPECT_FALSE(verdict_.may_abort());
  pass(840);
  EXPECT_TRUE(verdict_.may_abort());
}

TEST_F(Judge, AMachineIsOnlyDrainedWhileAnotherMachineLacksCopies) {
  links_[kOdd] = 1e6;
  vitals_[0].set_lacks_copies(true);
  vitals_[kOdd].set_lacks_copies(true);
  pass(30);
  EXPECT_FALSE(verdict_.may_abort());
  vitals_[0].set_lacks_copies(false);
  expect_removal(Sickness::LINK);
  EXPECT_TRUE(verdict_.may_abort());
}

}  // namespace
}  // namespace epocharray::health
