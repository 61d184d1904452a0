#include "api/save_gate.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <thread>

#include "epocharray/errors.hpp"
#include "io/task.h"

namespace epocharray {
namespace {

using namespace std::literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Item = std::function<void()>;

struct Abort {};

/// The test's thread is the saver. Thread N runs item N, and then has no more.
class SaveGateTest : public testing::Test {
 protected:
  ~SaveGateTest() override { gate.end_loop(); }

  void begin(const std::vector<Item>& items) {
    gate.begin_loop(static_cast<int>(items.size()));
    SaveGate::enter_as_saver();
    for (int index = 0; const Item& item : items) {
      threads_.emplace_back([this, item, index = index++] { work(index, item); });
    }
  }
  void start(const std::vector<Item>& items) {
    begin(items);
    resume();
  }
  std::vector<uint64_t> resume(bool are_mine = true) {
    const std::vector<uint64_t> kept = gate.resume([&](uint64_t) { return are_mine; });
    gate.begin_phase();
    return kept;
  }
  void finish() { EXPECT_TRUE(gate.wait_until(std::chrono::steady_clock::now() + 60s)); }
  void end() {
    gate.end_loop();
    threads_.clear();
  }
  /// Waits until an item has met the abort, as the saver does.
  void stop() {
    EXPECT_THROW(finish(), Abort);
    gate.stop(abort);
  }
  void read_and_meet_abort() {
    if (!gate.outlast(abort)) throw Abort();
  }

  const std::exception_ptr abort = std::make_exception_ptr(Abort());
  SaveGate gate{{.timeout = 200ms, .on_wait = [](Duration) {}}};
  std::atomic<int> finished = 0;

 private:
  void work(int index, const Item& item) {
    gate.enter(index);
    for (bool is_first = true; gate.wait_for_turn(); is_first = false) {
      if (!is_first) {
        gate.note_ran_out();
        continue;
      }
      try {
        gate.begin_item(index);
        item();
        gate.finish_item();
        ++finished;
      } catch (...) {
        gate.fail(std::current_exception());
      }
      gate.end_item();
    }
  }

  std::vector<std::jthread> threads_;
};

TEST_F(SaveGateTest, AnOverlapGoesOnDuringASaveButItsWriteWaits) {
  std::latch begun(1), closed(1), computed(1);
  std::atomic<bool> has_written = false;
  start({[&] {
    SaveGate::overlap([&] {
      begun.count_down();
      closed.wait();
      SaveGate::safepoint();
      computed.count_down();
      gate.before_write();
      has_written = true;
    });
  }});
  begun.wait();
  EXPECT_THAT(gate.close(), ElementsAre(0));
  closed.count_down();
  computed.wait();
  std::this_thread::sleep_for(20ms);
  EXPECT_FALSE(has_written);
  gate.begin_phase();
  finish();
  EXPECT_TRUE(has_written);
}

TEST_F(SaveGateTest, AnExceptionLeavesAnOverlapOnlyAfterTheSave) {
  std::latch begun(1), closed(1);
  std::atomic<bool> has_gone_on = false;
  start({[&] {
    const auto work = [&] {
      begun.count_down();
      closed.wait();
      throw std::domain_error("no convergence");
    };
    EXPECT_THROW(SaveGate::overlap(work), std::domain_error);
    has_gone_on = true;
  }});
  begun.wait();
  EXPECT_THAT(gate.close(), ElementsAre(0));
  closed.count_down();
  std::this_thread::sleep_for(100ms);
  EXPECT_FALSE(has_gone_on);
  gate.begin_phase();
  finish();
  EXPECT_EQ(finished, 1);
}

TEST_F(SaveGateTest, ASaveWaitsForAnOverlapOnceAnotherWorkerHasSpoiledOne) {
  std::latch begun(1);
  const Item item = [&] {
    SaveGate::overlap([&] {
      begun.count_down();
      std::this_thread::sleep_for(100ms);
    });
  };
  begin({item});
  gate.stop(std::make_exception_ptr(EpochAborted("rolled back: "s + SaveGate::kSpoiledSave)));
  resume();
  begun.wait();
  EXPECT_THAT(gate.close(), IsEmpty());
}

TEST_F(SaveGateTest, ASaveWaitsForAnOverlapWhoseHelperHasWritten) {
  std::latch written(1);
  start({[&] {
    SaveGate::overlap([&] {
      std::async(std::launch::async, [&] { gate.before_write(); }).get();
      written.count_down();
      std::this_thread::sleep_for(20ms);
      SaveGate::safepoint();
    });
  }});
  written.wait();
  EXPECT_THAT(gate.close(), IsEmpty());
  EXPECT_EQ(finished, 1);
}

TEST_F(SaveGateTest, AWriteUnderTheProgramsLockDoesNotDeadlockWithASave) {
  std::mutex programs;
  std::latch ready(2);
  start({[&] {
           SaveGate::overlap([&] {
             const std::lock_guard lock(programs);
             ready.arrive_and_wait();
             std::this_thread::sleep_for(50ms);
             gate.before_write();
           });
         },
         [&] {
           ready.arrive_and_wait();
           const std::lock_guard lock(programs);
         }});
  ready.wait();
  EXPECT_THAT(gate.close(), IsEmpty());
  EXPECT_EQ(finished, 2);
}

TEST_F(SaveGateTest, OnlyAnItemThatHasLostNothingOutlastsAnAbort) {
  std::latch ready(5);
  const auto item = [&](Item before) {
    return [&, before] {
      SaveGate::overlap([&] {
        before();
        SaveGate::safepoint();
        ready.arrive_and_wait();
        read_and_meet_abort();
      });
    };
  };
  const Item write = [&] { gate.before_write(); };
  start({item([] {}), item(write), item([&] { SaveGate::repeatable(write); }),
         item([&] { gate.before_looking_at_job(); }), item(SaveGate::note_interrupted)});
  stop();
  EXPECT_THAT(resume(), ElementsAre(0));
  finish();
  EXPECT_EQ(finished, 1);
}

TEST_F(SaveGateTest, AnItemThatGoesToAnotherWorkerEndsEvenIfItCatchesTheAbort) {
  start({[&] {
    EXPECT_THROW(SaveGate::overlap([&] { read_and_meet_abort(); }), Abort);
    EXPECT_THROW(gate.before_write(), Abort);
  }});
  stop();
  EXPECT_THAT(resume(/*are_mine=*/false), IsEmpty());
  finish();
  EXPECT_EQ(finished, 0);
}

TEST_F(SaveGateTest, AnExceptionThatFollowsFromAnAbortDoesNotOutlastIt) {
  std::latch begun(1), stopped(1);
  const Item meets_abort = [&] {
    begun.wait();
    const Finally tell([&] { stopped.count_down(); });
    SaveGate::overlap([&] {
      SaveGate::repeatable([&] { gate.before_write(); });
      gate.fail(abort);
      for (;; std::this_thread::sleep_for(1ms)) SaveGate::safepoint();
    });
  };
  const Item gives_up = [&] {
    SaveGate::overlap([&] {
      begun.count_down();
      stopped.wait();
      throw std::runtime_error("another item has failed");
    });
  };
  start({meets_abort, gives_up});
  stop();
  EXPECT_THAT(resume(), IsEmpty());
  finish();
}

TEST_F(SaveGateTest, AReadUnderTheProgramsLockDoesNotDeadlockWithARecovery) {
  std::mutex programs;
  std::latch ready(2);
  const Item item = [&] {
    SaveGate::overlap([&] {
      ready.arrive_and_wait();
      const std::lock_guard lock(programs);
      read_and_meet_abort();
    });
  };
  start({item, item});
  stop();
  EXPECT_THAT(resume(), IsEmpty());
}

TEST_F(SaveGateTest, OnlyACleanItemIsHandedBackAndItMayNotWriteAfterwards) {
  std::latch begun(4), told(1);
  const auto item = [&](const Item& before, const Item& expect) {
    return [&, before, expect] {
      before();
      begun.count_down();
      told.wait();
      expect();
    };
  };
  const Item write = [&] { gate.before_write(); };
  start({item(write,
              [&] {
                SaveGate::safepoint();
                EXPECT_FALSE(gate.was_handed_back());
              }),
         item([&] { SaveGate::repeatable(write); },
              [&] {
                bool has_released = false;
                EXPECT_THROW(SaveGate::safepoint([&] { has_released = true; }), EpochAborted);
                EXPECT_TRUE(has_released && gate.was_handed_back());
              }),
         item([] {},
              [&] {
                EXPECT_THROW(SaveGate::overlap([] {}), EpochAborted);
                EXPECT_TRUE(gate.was_handed_back());
              }),
         item([] {},
              [&] {
                EXPECT_THROW(SaveGate::safepoint(), EpochAborted);
                write();
                EXPECT_THROW(gate.was_handed_back(), EpochAborted);
              })});
  begun.wait();
  for (int thread = 0; thread < 4; ++thread) gate.set_hand_back(thread, {true, true});
  told.count_down();
  finish();
}

TEST_F(SaveGateTest, AnItemThatHasWrittenIsHandedBackOnlyIfThatIsAskedFor) {
  std::latch begun(1), told(1);
  start({[&] {
    SaveGate::repeatable([&] { gate.before_write(); });
    begun.count_down();
    told.wait();
    EXPECT_NO_THROW(SaveGate::safepoint());
  }});
  begun.wait();
  gate.set_hand_back(0, {.if_unwritten = true});
  told.count_down();
  finish();
}

TEST_F(SaveGateTest, ADearSaveCountsInALaterLoopUnlessThatOverlapsItsSaves) {
  const auto wait_s_of_loop = [&](bool overlaps, Duration save) {
    std::atomic<bool> has_begun = false, is_over = false;
    const Item work = [&] {
      for (has_begun = true; !is_over; std::this_thread::sleep_for(1ms)) SaveGate::safepoint();
    };
    start({[&] { overlaps ? SaveGate::overlap(work) : work(); }});
    while (!has_begun) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(3s * gate.times().phase_s + 20ms);
    if (save > 0s) {
      gate.close();
      std::this_thread::sleep_for(save);
      gate.begin_phase();
    }
    const double wait_s = gate.times().last_wait_s;
    is_over = true;
    finish();
    end();
    return wait_s;
  };
  EXPECT_GT(wait_s_of_loop(false, 2100ms), 2);
  EXPECT_EQ(wait_s_of_loop(true, 0s), 0);
  EXPECT_GT(wait_s_of_loop(false, 0s), 2);
  gate.note_sync_at_end(9s);
  gate.note_sync_at_end(1s);  // Of a short loop in between.
  EXPECT_EQ(wait_s_of_loop(false, 0s), 9);
}

TEST_F(SaveGateTest, NorWithADescribeThatTakesThatLock) {
  std::mutex programs;
  start({[&] {
    SaveGate::overlap([&] {
      const std::lock_guard lock(programs);
      read_and_meet_abort();
    });
  }});
  stop();
  gate.begin_describing();
  { const std::lock_guard lock(programs); }
  EXPECT_THAT(resume(), IsEmpty());
  finish();
  EXPECT_EQ(finished, 0);
}

}  // namespace
}  // namespace epocharray
