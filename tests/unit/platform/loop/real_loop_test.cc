#include "platform/loop/real_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <future>
#include <latch>
#include <thread>
#include <vector>

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class RealLoopTest : public testing::Test {
 protected:
  ~RealLoopTest() override {
    loop_.enter([&] { timers_.clear(); });
  }
  void after(Duration delay, std::function<void()> callback) {
    timers_.push_back(loop_.after(delay, std::move(callback)));
  }
  void finish() { finished_.set_value(); }
  bool finishes() { return finished_.get_future().wait_for(60s) == std::future_status::ready; }

  std::promise<void> finished_;
  std::vector<int> events_;
  RealLoop loop_;
  std::vector<std::unique_ptr<Pending>> timers_;
};

TEST_F(RealLoopTest, ANearerTimerOvertakesAFartherOneAndIsNotEarly) {
  const Time start = loop_.now();
  loop_.enter([&] {
    after(Duration::max(), [&] { events_.push_back(0); });
    after(1h, [&] { events_.push_back(0); });
    after(10ms, [&] { events_.push_back(1); });
    after(30ms, [&] {
      events_.push_back(2);
      finish();
    });
  });
  ASSERT_TRUE(finishes());
  EXPECT_GE(loop_.now() - start, 30ms);
  EXPECT_THAT(events_, ElementsAre(1, 2));
}

TEST_F(RealLoopTest, ACallbackMayCancelItselfAndATimerThatIsAlreadyDue) {
  loop_.enter([&] {
    after(0ms, [&] {
      timers_[0].reset();
      timers_[1].reset();
      events_.push_back(1);
    });
    after(0ms, [&] { events_.push_back(2); });
    after(5ms, [&] { finish(); });
  });
  ASSERT_TRUE(finishes());
  EXPECT_THAT(events_, ElementsAre(1));
}

TEST_F(RealLoopTest, CancellingTheEarliestTimerDoesNotLoseTheNext) {
  loop_.enter([&] {
    after(1ms, [&] { events_.push_back(1); });
    after(20ms, [&] { finish(); });
    timers_[0].reset();
  });
  ASSERT_TRUE(finishes());
  EXPECT_TRUE(events_.empty());
}

TEST_F(RealLoopTest, EndOfTurnWorkRunsOnceAndAfterTheReadyTasks) {
  Signal signal(loop_);
  Scope scope;
  RealLoop::EndOfTurn work(loop_, [&] { events_.push_back(2); });
  const auto task = [&]() -> Task<> {
    co_await signal.wait();
    events_.push_back(1);
    work.schedule();
  };
  loop_.enter([&] {
    scope.spawn(task());
    work.schedule();
    signal.notify_all();
  });
  EXPECT_THAT(events_, ElementsAre(1, 2));
}

TEST_F(RealLoopTest, ItsThreadTakesNoSignals) {
  sigset_t blocked;
  // Not from a timer, whose callback is left to this thread if that still holds the lock.
  boost::asio::post(loop_.context(), [&] {
    pthread_sigmask(SIG_SETMASK, nullptr, &blocked);
    finish();
  });
  ASSERT_TRUE(finishes());
  EXPECT_TRUE(sigismember(&blocked, SIGINT));
}

Task<> run_off_loop(Loop& loop, std::function<void()> work, std::function<void()> then) {
  OffLoop running(loop, 1 << 20, std::move(work));
  co_await running.done();
  then();
}

TEST_F(RealLoopTest, OffloadedWorkLeavesTheLockFreeAndAllOfItIsDone) {
  constexpr int kPieces = 200;
  int done = 0;
  Scope tasks;
  const auto take_lock = [&] { std::thread([&] { loop_.enter([] {}); }).join(); };
  loop_.enter([&] { tasks.spawn(run_off_loop(loop_, take_lock, [] {})); });
  loop_.enter([&] {
    for (int piece = 0; piece < kPieces; ++piece) {
      tasks.spawn(run_off_loop(
          loop_, [] {},
          [&] {
            if (++done == kPieces) finish();
          }));
    }
  });
  EXPECT_TRUE(finishes());
  loop_.enter([&] { tasks.clear(); });
}

TEST_F(RealLoopTest, AThreadOfTheProgramTakesBulkWorkOnlyWhileItWaits) {
  const auto may_go_on = std::make_shared<std::latch>(1);
  for (size_t index = 0; index < loop_.io_threads(); ++index) {
    boost::asio::post(loop_.context(index), [may_go_on] { may_go_on->wait(); });
  }
  Latch done;
  std::thread::id runner;
  Scope tasks;
  const auto work = [&] { runner = std::this_thread::get_id(); };
  loop_.enter([&] { tasks.spawn(run_off_loop(loop_, work, [&] { done.open(); })); });
  EXPECT_FALSE(done.is_open());
  loop_.help_until(done);
  EXPECT_EQ(runner, std::this_thread::get_id());
  may_go_on->count_down();
  loop_.enter([&] { tasks.spawn(run_off_loop(loop_, work, [&] { finish(); })); });
  ASSERT_TRUE(finishes());
  EXPECT_NE(runner, std::this_thread::get_id());
  loop_.enter([&] { tasks.clear(); });
}

TEST_F(RealLoopTest, CancellingATaskWaitsForItsWorkOrKeepsItFromBeginning) {
  Scope tasks;
  const auto never = [] { FAIL(); };
  loop_.enter([&] {
    tasks.spawn(run_off_loop(loop_, never, never));
    tasks.clear();
  });

  bool has_ended = false;
  const auto slow_work = [&] {
    finish();
    std::this_thread::sleep_for(20ms);
    has_ended = true;
  };
  const std::jthread worker(
      [&] { loop_.enter([&] { tasks.spawn(run_off_loop(loop_, slow_work, [] {})); }); });
  ASSERT_TRUE(finishes());
  loop_.enter([&] {
    tasks.clear();
    EXPECT_TRUE(has_ended);
  });
}

TEST_F(RealLoopTest, TimersFireWhileOtherThreadsHogTheLock) {
  int ticks = 0;
  std::function<void()> tick = [&] { ++ticks < 200 ? after(0ms, tick) : finish(); };
  std::vector<std::jthread> hogs;
  for (int i = 0; i < 4; ++i) {
    hogs.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        loop_.enter([&] {
          const auto cancelled = loop_.after(1ms, [] { FAIL(); });
          std::this_thread::sleep_for(200us);
        });
      }
    });
  }
  loop_.enter(tick);
  EXPECT_TRUE(finishes());
}

/// The holder keeps the lock until the other thread has left both of its actions.
TEST_F(RealLoopTest, ActionsThatFindTheLockTakenRunInOrderAndTheirOutcomeComesBack) {
  std::jthread other;
  Latch has_dispatched;
  loop_.enter([&] {
    other = std::jthread([&] {
      EXPECT_FALSE(loop_.try_enter([] { FAIL(); }));
      loop_.dispatch([&] { events_.push_back(2); });
      loop_.dispatch([&] { events_.push_back(3); });
      has_dispatched.open();
      EXPECT_EQ(&loop_.enter([&]() -> auto& { return events_; }), &events_);
    });
    has_dispatched.wait();
    std::this_thread::sleep_for(10ms);
    events_.push_back(1);
  });
  other.join();
  EXPECT_THAT(events_, ElementsAre(1, 2, 3));

  loop_.enter([&] {
    other = std::jthread([&] { EXPECT_THROW(loop_.enter([] { throw 7; }), int); });
    std::this_thread::sleep_for(10ms);
  });
}

Task<> run_in_background(RealLoop& loop, std::function<void()> action) {
  co_await InBackground(loop);
  action();
}

/// The next turn races with the I/O thread's, which must not be lost if it finds the lock taken.
TEST_F(RealLoopTest, ATaskInTheBackgroundGoesOnInAnIoThread) {
  Scope tasks;
  for (int round = 0; round < 2000; ++round) {
    Latch finished;
    const auto check = [&] {
      EXPECT_TRUE(loop_.own_io_thread());
      loop_.after_unlock([&] { finished.open(); });
    };
    loop_.enter([&] { tasks.spawn(run_in_background(loop_, check)); });
    for (int turn = 0; turn < round % 200; ++turn) loop_.enter([] {});
    const Time deadline = loop_.now() + 60s;
    while (!finished.wait_for(1s)) ASSERT_LT(loop_.now(), deadline) << "in round " << round;
  }
}

/// Each burst ends with no further turn to come, so a forgotten action or callback would hang it.
TEST(RealLoop, NothingIsForgottenWhenManyThreadsLeaveActionsAndWork) {
  constexpr int kThreads = 4;
  constexpr int kPiecesEach = 12;
  RealLoop loop(3);
  Scope tasks;
  for (int burst = 0; burst < 2000; ++burst) {
    Latch finished;
    int left = kThreads * kPiecesEach;
    const auto count = [&] {
      if (--left == 0) loop.after_unlock([&] { finished.open(); });
    };
    const auto start = [&] {
      for (int piece = 0; piece < kPiecesEach; ++piece)
        tasks.spawn(run_off_loop(
            loop, [] {}, count));
    };
    std::vector<std::jthread> threads;
    for (int index = 0; index < kThreads; ++index) {
      threads.emplace_back([&, index] { index % 2 ? loop.dispatch(start) : loop.enter(start); });
    }
    const Time deadline = loop.now() + 60s;
    while (!finished.wait_for(1s)) ASSERT_LT(loop.now(), deadline) << "in burst " << burst;
  }
}

}  // namespace
}  // namespace epocharray
