// What the program's own threads may change: a write names its attempt.
#include <future>
#include <thread>

#include "epocharray/epocharray.h"
#include "program.h"

namespace epocharray::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Change = std::function<void()>;

auto on_own_thread(const auto& work) { return std::async(std::launch::async, work).get(); }

std::vector<Change> every_change(const Words& array, const Reductions& sums, uint64_t index) {
  const Range one{index, index + 1};
  const Home home{one, 0};
  return {[=] { array.write(one)[0] += 1; },
          [=] { array.overwrite(one)[0] = 7; },
          [=] {
            array.write_batch({&one, 1})[0][0] = 7;
          },
          [=] {
            array.overwrite_batch({&one, 1})[0][0] = 7;
          },
          [=] { array.set(index, 7); },
          [=] {
            array.scatter(std::array{index + 2, index}, std::array<uint64_t, 2>{7, 7});
          },
          [=] { array.discard(one); },
          [=] {
            array.place({&home, 1});
          },
          [=] {
            array.place_backups({&home, 1});
          },
          [=] { array.resize(array.size() + 1); },
          [=] { array.drop(); },
          [=] { sums.sum("n", 1); },
          [=] { sums.max("most", 1.5); },
          [=] { sums.gather("all", index, index); },
          [=] { sums.set_attribute("changed", "yes"); }};
}

void expect_ones(Job& job, const Words& array) {
  job.phase("check", [&](Phase&) {
    for (int rank = 0; rank < job.size(); ++rank) EXPECT_EQ(array.get(4 * rank), 1);
  });
  EXPECT_FALSE(job.attribute("changed"));
}

TEST(Attempts, AnAbortedAttemptsWorkChangesNothingInTheRetryOrLater) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 4 * job.size());
  std::vector<Change> old_work;
  const auto expect_refused = [&] {
    for (const Change& change : old_work) EXPECT_THROW(on_own_thread(change), EpochAborted);
  };
  int attempts = 0;
  const Results results = job.phase("add", [&](Phase& phase) {
    const auto changes = every_change(phase.on(array), phase.reductions(), 4 * job.rank());
    if (++attempts == 1) {
      old_work = changes;
      phase.accumulate(array, sum);  // A barrier, so that all workers lose the same attempt.
      throw EpochAborted("once more");
    }
    on_own_thread(changes.front());
    on_own_thread([sums = phase.reductions()] { sums.sum("n", 1); });
    expect_refused();
  });
  EXPECT_EQ(attempts, 2);
  EXPECT_THAT(results.names(), testing::ElementsAre("n"));
  EXPECT_EQ(results.integer("n"), job.size());
  expect_refused();
  job.phase("later", [&](Phase&) { expect_refused(); });
  expect_ones(job, array);
}

TEST(Attempts, AChangeThatNamesNoneIsRefusedAndSoIsTheSync) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 4 * job.size());
  job.recover();
  const auto refused = ThrowsMessage<UsageError>(HasSubstr("`mine = phase."));
  for (const Change& change : every_change(array, job, 4 * job.rank())) {
    EXPECT_THAT([&] { on_own_thread(change); }, refused);
    EXPECT_THAT([&] { job.sync(); }, refused);
  }
  for (const Change& take : {Change([&] { job.on(array); }), Change([&] { job.reductions(); })}) {
    EXPECT_THAT([&] { on_own_thread(take); }, throws<UsageError>("Call it in the phase's body"));
    EXPECT_THAT([&] { job.sync(); }, throws<UsageError>("Call it in the phase's body"));
  }
  EXPECT_TRUE(job.sync().names().empty());
  EXPECT_EQ(on_own_thread([&] { return array.get(4 * job.rank()); }), 0);
}

TEST(Attempts, AHandleEndsWithItsEpochButStillReads) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 4 * job.size());
  job.recover();
  const Words mine = job.on(array);
  const auto changes = every_change(mine, job.reductions(), 4 * job.rank());
  job.recover();  // Nothing is wrong, so the attempt goes on.
  on_own_thread(changes.front());
  job.sync();
  for (const Change& change : changes) EXPECT_THROW(change(), UsageError);
  EXPECT_TRUE(job.sync().names().empty());
  EXPECT_EQ(mine.get(4 * job.rank()), 1);
}

/// One thread takes turns at the work of both attempts, as an event loop's does.
TEST(Attempts, AThreadThatRunsTheRetrysItemsDoesNoOldWork) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 4 * job.size());
  std::optional<Share> old_share;
  std::vector<Change> old_work;
  job.phase("add", [&](Phase& phase) {
    const Share share = phase.share(Items{uint64_t(job.size())});
    if (!old_share) {
      old_share = share;
      old_work = every_change(phase.on(array), phase.reductions(), 4 * job.rank());
      phase.accumulate(array, sum);  // A barrier, as above.
      throw EpochAborted("once more");
    }
    while (const auto item = share.next()) {
      on_own_thread([&, mine = phase.on(array)] {
        EXPECT_THROW(old_share->next(), EpochAborted);
        mine.write({4 * *item, 4 * *item + 1})[0] += 1;
        for (const Change& change : old_work) EXPECT_THROW(change(), EpochAborted);
      });
    }
  });
  expect_ones(job, array);
}

/// Counts the items, and throws in the first if it `fails`.
void count_items(const Share& share, const Reductions& sums, bool fails) {
  while (const auto item = share.next()) {
    if (fails) throw std::runtime_error("this item's file can't be read");
    sums.sum("done", 1);
  }
}

TEST(Attempts, OnlyTheBodysThreadTakesFromAShare) {
  Job job = Job::join();
  for (const bool fails : {true, false}) {
    const auto body = [&](Phase& phase) {
      const Share share = phase.share(Items{100});
      std::async(std::launch::async, count_items, share, phase.reductions(), fails).wait();
      count_items(share, phase, false);
    };
    EXPECT_THAT([&] { job.phase("count", body); }, throws<Error>("ea_for_each"));
  }
}

TEST(Attempts, ASecondLoopOverAShareHidesNoException) {
  Job job = Job::join();
  const auto in_two_loops = [&](Phase& phase) {
    const Share share = phase.share(Items{100});
    for (const bool fails : {true, false})
      std::async(std::launch::deferred, count_items, share, phase.reductions(), fails).wait();
  };
  EXPECT_THAT([&] { job.phase("count", in_two_loops); }, throws<Error>("inside the loop"));
  const auto catching_inside = [&](Phase& phase) {
    const Share share = phase.share(Items{100});
    while (const auto item = share.next()) {
      try {
        if (*item == 42) throw std::out_of_range("no such file");
      } catch (const std::out_of_range&) {
        continue;
      }
      phase.sum("done", 1);
    }
  };
  EXPECT_EQ(job.phase("count", catching_inside).integer("done"), 99);
}

TEST(Attempts, ASecondLoopOverAShareHidesNoBreak) {
  Job job = Job::join();
  using Loop = std::function<void(const Share&)>;
  const std::vector<Loop> left_early{[](const Share& share) {
                                       while (const std::optional<uint64_t> item = share.next())
                                         break;
                                     },
                                     [](const Share& share) {
                                       while (const auto item = share.next()) break;
                                     },
                                     [](const Share& share) {
                                       for (auto item = share.next(); item; item = share.next())
                                         break;
                                     },
                                     [](const Share& share) {
                                       for (int taken = 0;
                                            const std::optional<uint64_t> item = share.next();) {
                                         if (++taken == 2) break;
                                       }
                                     }};
  for (const Loop& first : left_early) {
    const auto body = [&](Phase& phase) {
      const Share share = phase.share(Items{100});
      first(share);
      count_items(share, phase, false);
    };
    EXPECT_THAT([&] { job.phase("count", body); }, throws<Error>("feeds one loop"));
  }
}

TEST(Attempts, OneLoopMayAskAShareFromSeveralLines) {
  Job job = Job::join();
  const auto with_a_skip = [](Phase& phase) {
    const Share share = phase.share(Items{100});
    auto item = share.next();
    while (item) {
      if (*item % 2 == 0) {
        item = share.next();
        continue;
      }
      phase.sum("done", 1);
      item = share.next();
    }
  };
  EXPECT_EQ(job.phase("count", with_a_skip).integer("done"), 50);
}

/// A thread has them from the aborted attempt, and ends them only after the retry's body.
TEST(Attempts, ASyncWaitsForTheCheckoutsOfOldWork) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 4 * job.size());
  job.phase("fill", [&](Phase&) { array.set(4 * job.rank() + 1, 1); });
  std::promise<void> is_retried;
  std::future<void> old_thread;
  job.phase("add", [&](Phase& phase) {
    const Range one{4ul * job.rank(), 4ul * job.rank() + 1};
    if (old_thread.valid()) {
      array.write(one)[0] += 1;
      return is_retried.set_value();
    }
    auto end_late = [&, read = array.read(one), write = array.write(one)]() mutable {
      is_retried.get_future().wait();
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      write[0] = 7;
      write.release();
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      read.release();
    };
    old_thread = std::async(std::launch::async, std::move(end_late));
    phase.accumulate(job.array<uint64_t>("barrier", 1), sum);
    throw EpochAborted("once more");
  });
  expect_ones(job, array);
}

TEST(Attempts, AnItemOfALongLoopLeavesNoWorkToItsRetry) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 4 * job.size());
  std::optional<Words> old;
  const auto body = [&](Phase& phase, uint64_t item) {
    const Range one{4 * item, 4 * item + 1};
    if (item == 0 && is_first_time("item 0")) {
      old = phase.on(array);
      throw EpochAborted("once more");
    }
    on_own_thread([&, mine = phase.on(array)] { mine.write(one)[0] += 1; });
  };
  const auto before_sync = [&](Phase&) {
    if (old) EXPECT_THROW(on_own_thread([&] { old->set(0, 7); }), EpochAborted);
  };
  job.for_each(
      "add", [&] { return Items{uint64_t(job.size())}; }, body, before_sync);
  expect_ones(job, array);
}

/// Rank 0 gets an old handle's EpochAborted after a write, while nothing else is wrong.
TEST(Attempts, RecoverRollsBackAfterAnOldHandlesAbort) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 1);
  const bool is_first = job.rank() == 0;
  job.recover();
  job.sync();
  const Words old = job.on(array);
  // Workers that disagree on an attribute roll the epoch back.
  job.set_attribute("rank", std::to_string(job.rank()));
  EXPECT_THROW(job.sync(), Error);
  for (bool has_tried = false;;) {
    try {
      job.recover();
      if (is_first) array.write({0, 1})[0] += 1;
      if (is_first && !std::exchange(has_tried, true)) old.set(0, 7);
      job.sync();
      break;
    } catch (const EpochAborted&) {
    }
  }
  EXPECT_EQ(array.get(0), 1);
}

TEST(Attempts, ABodyInCThatReturnsAThreadsRefusalShowsTheRemedy) {
  ea_job* job = nullptr;
  const ea_phase_body body = [](ea_phase*, void* job) {
    return on_own_thread([&] { return ea_set_attribute(static_cast<ea_job*>(job), "a", "b"); });
  };
  ASSERT_EQ(ea_join(&job), EA_OK);
  EXPECT_NE(ea_run_phase(job, "set", body, job), EA_OK);
  EXPECT_THAT(ea_last_error(), HasSubstr("ea_open_reductions"));
  ea_leave(job);
}

TEST(Attempts, HandlesInC) {
  struct State {
    ea_job* job = nullptr;
    ea_array *array = nullptr, *old = nullptr;
    ea_reductions* old_sums = nullptr;
  } state;
  static constexpr int64_t kOne = 1;
  const ea_phase_body body = [](ea_phase*, void* context) {
    State& state = *static_cast<State*>(context);
    ea_array* mine = nullptr;
    ea_reductions* sums = nullptr;
    EXPECT_EQ(ea_on(state.job, state.array, &mine), EA_OK);
    EXPECT_EQ(ea_open_reductions(state.job, &sums), EA_OK);
    if (state.old == nullptr) {
      state.old = mine;
      state.old_sums = sums;
      ea_accumulator* barrier = nullptr;
      ea_accumulate(state.job, state.array, EA_SUM, &barrier);
      ea_close_accumulator(barrier);
      return EA_EPOCH_ABORTED;
    }
    const uint64_t rank = ea_rank(state.job);
    on_own_thread([&] {
      EXPECT_EQ(ea_put(state.old, rank, rank + 1, &kOne), EA_EPOCH_ABORTED);
      EXPECT_EQ(ea_reduce_integers_on(state.old_sums, "n", EA_SUM, &kOne, 1), EA_EPOCH_ABORTED);
      EXPECT_EQ(ea_put(mine, rank, rank + 1, &kOne), EA_OK);
      EXPECT_EQ(ea_reduce_integers_on(sums, "n", EA_SUM, &kOne, 1), EA_OK);
    });
    ea_close(mine);
    ea_close_reductions(sums);
    return EA_OK;
  };
  ASSERT_EQ(ea_join(&state.job), EA_OK);
  ASSERT_EQ(ea_create(state.job, "a", ea_size(state.job), 8, "<i8", &state.array), EA_OK);
  EXPECT_EQ(ea_run_phase(state.job, "add", body, &state), EA_OK);
  int64_t count = 0;
  EXPECT_EQ(ea_integers(state.job, "n", &count, 1, nullptr), EA_OK);
  EXPECT_EQ(count, ea_size(state.job));
  ea_close(state.array);
  ea_close(state.old);
  ea_close_reductions(state.old_sums);
  EXPECT_EQ(ea_leave(state.job), EA_OK);
}

}  // namespace
}  // namespace epocharray::test
