#include "rpc/call_times.h"

#include <gtest/gtest.h>

#include <optional>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

class CallTimesTest : public testing::Test, Loop {
 protected:
  Time now() const override { return now_; }
  uint64_t random() override { return 0; }
  std::unique_ptr<Pending> after(Duration, std::function<void()>) override { return nullptr; }

  std::optional<CallTimes::Timer> call() {
    return std::optional<CallTimes::Timer>(std::in_place, times_, 1, CallTimes::Kind::write);
  }
  Duration mean() {
    const std::vector<CallTimes::Reading> readings = times_.take(500ms);
    return readings.empty() ? Duration::zero() : readings.front().mean;
  }

  Time now_{};
  CallTimes times_{*this, 2};
};

TEST_F(CallTimesTest, ACallThatHangsShowsInEveryPeriodButNotAtOnce) {
  const auto hanging = call();
  now_ += 100ms;
  EXPECT_EQ(mean(), 0s);
  now_ += 900ms;
  EXPECT_EQ(mean(), 1s);
  now_ += 1s;
  EXPECT_EQ(mean(), 2s);
}

TEST_F(CallTimesTest, CallsThatHaveJustBegunDoNotLowerTheMean) {
  auto first = call();
  now_ += 800ms;
  const auto second = call();
  now_ += 100ms;
  first->note_answer();
  first.reset();
  EXPECT_EQ(mean(), 900ms);
}

// As when an extent moves away, with old and new writes in flight.
TEST_F(CallTimesTest, ACancelledCallCountsAgainstAMachineButNeverForIt) {
  auto old = call();
  now_ += 2s;
  old.reset();
  EXPECT_EQ(mean(), 2s);
  auto young = call();
  now_ += 10ms;
  young.reset();
  EXPECT_EQ(mean(), 0s);
}

}  // namespace
}  // namespace epocharray
