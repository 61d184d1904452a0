#include "api/save_timer.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{};

/// When a thread whose items all take this long stops.
Duration stopping_time(Duration item, Duration deadline, double eagerness) {
  SaveTimer timer;
  timer.begin_phase(kStart + deadline, eagerness);
  Time now = kStart;
  for (; !timer.should_stop_before(Stretch::item, now); now += item) {
    timer.begin_stretch(Stretch::item, now);
  }
  return now - kStart;
}

TEST(SaveTimer, AThreadBeginsNoStretchThatWouldEndTooLateButAlwaysDoesOne) {
  EXPECT_EQ(stopping_time(2s, 5s, 1), 4s);
  EXPECT_EQ(stopping_time(2s, 5s, 0.25), 6s);
  EXPECT_EQ(stopping_time(9s, 5s, 1), 9s);
  EXPECT_EQ(stopping_time(1s, 0s, 1), 1s);
}

TEST(SaveTimer, ShortStretchesGoOnWhenALongOneNoLongerFits) {
  SaveTimer timer;
  timer.begin_phase(kStart + 5s, 1);
  timer.begin_stretch(Stretch::last_safepoint, kStart);
  EXPECT_FALSE(timer.should_stop_before(Stretch::safepoint, kStart + 3s));
  timer.begin_stretch(Stretch::safepoint, kStart + 3s);
  EXPECT_FALSE(timer.should_stop_before(Stretch::safepoint, kStart + 3100ms));
  EXPECT_TRUE(timer.should_stop_before(Stretch::last_safepoint, kStart + 3100ms));
  EXPECT_DOUBLE_EQ(timer.seconds(), 3.1);
}

TEST(SaveTimer, OnlyWorkersThatShareCoresDifferInEagerness) {
  EXPECT_EQ(eagerness_of(0, 4, 1), 1);
  EXPECT_EQ(eagerness_of(0, 10, 0.2), 0.2);
  EXPECT_EQ(eagerness_of(4, 10, 0.2), 0.5);
  EXPECT_EQ(eagerness_of(9, 10, 0.2), 1);
}

TEST(SaveTimer, PhasesGrowWhereSavesAreCostly) {
  EXPECT_EQ(phase_length(5s, 0.1), 5s);
  EXPECT_EQ(phase_length(5s, 1), 20s);
  EXPECT_EQ(default_interval(5s, 1, 4, 1), 5s);
  EXPECT_EQ(default_interval(5s, 1, 256, 0.25), 10s);
  EXPECT_EQ(default_interval(5s, 2, 256, 1), 20s);
  EXPECT_EQ(default_interval(5s, 2, 256, 0.25), 40s);
}

}  // namespace
}  // namespace epocharray
