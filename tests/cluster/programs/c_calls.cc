// What only the C interface does.
#include <epocharray/epocharray.h>

#include <future>
#include <numeric>
#include <thread>

#include "program.h"

namespace epocharray::test {
namespace {

TEST(CCalls, CheckoutsThatAFailedBodyLeavesStopNoSync) {
  static ea_job* job;
  static ea_array* array;
  ASSERT_EQ(ea_join(&job), EA_OK);
  ASSERT_EQ(ea_create(job, "a", 100, 8, "<u8", &array), EA_OK);
  const ea_phase_body body = [](ea_phase*, void*) {
    if (ea_rank(job) != 0 || !is_first_time("abort")) return EA_OK;
    ea_checkout* checkout = nullptr;
    void* data = nullptr;
    EXPECT_EQ(ea_check_out(array, 0, 1, EA_READ, &checkout, &data), EA_OK);
    EXPECT_EQ(ea_check_out(array, 1, 2, EA_WRITE, &checkout, &data), EA_OK);
    return EA_EPOCH_ABORTED;
  };
  EXPECT_EQ(ea_run_phase(job, "retried", body, nullptr), EA_OK) << ea_last_error();
  const int64_t one = 1;
  EXPECT_EQ(ea_reduce_integers(job, "n", static_cast<ea_reduce>(3), &one, 1), EA_USAGE_ERROR);
  EXPECT_THAT(ea_last_error(), testing::HasSubstr("EA_SUM"));
  ea_close(array);
  EXPECT_EQ(ea_leave(job), EA_OK);
}

/// A job of the C interface, with an array that is larger than the cache.
class CAttempts : public testing::Test {
 protected:
  static constexpr uint64_t kBlocks = 1024, kPerBlock = 512;
  using Body = std::function<void(ea_phase*)>;

  void SetUp() override {
    ASSERT_EQ(ea_join(&job), EA_OK);
    ASSERT_EQ(ea_create(job, "a", kBlocks * kPerBlock, 8, "<u8", &array), EA_OK);
    ASSERT_EQ(ea_create(job, "barrier", 1, 8, "<u8", &barrier), EA_OK);
    run([&](ea_phase*) {
      std::vector<uint64_t> words(ea_records(array));
      std::iota(words.begin(), words.end(), 0);
      return ea_rank(job) == 0 ? ea_put(array, 0, words.size(), words.data()) : EA_OK;
    });
  }

  void TearDown() override {
    run([&](ea_phase*) {
      expect_unchanged();
      return EA_OK;
    });
    ea_close(array);
    ea_close(barrier);
    EXPECT_EQ(ea_leave(job), EA_OK);
  }

  void run(std::function<ea_status(ea_phase*)> body) const {
    const ea_phase_body call = [](ea_phase* phase, void* context) {
      return (*static_cast<decltype(body)*>(context))(phase);
    };
    EXPECT_EQ(ea_run_phase(job, "phase", call, &body), EA_OK) << ea_last_error();
  }

  /// All workers run `first`, lose that attempt, and run `retry`.
  void abort_between(const Body& first, const Body& retry) const {
    int attempts = 0;
    run([&](ea_phase* phase) {
      (++attempts == 1 ? first : retry)(phase);
      if (attempts > 1) return EA_OK;
      ea_accumulator* accumulator = nullptr;
      ea_accumulate(job, barrier, EA_SUM, &accumulator);
      ea_close_accumulator(accumulator);
      return EA_EPOCH_ABORTED;
    });
  }

  struct Held {
    ea_checkout* checkout = nullptr;
    uint64_t* words = nullptr;
  };
  static Held check_out(const ea_array* handle, uint64_t block, ea_intent intent) {
    Held held;
    void* data = nullptr;
    EXPECT_EQ(ea_check_out(handle, block * kPerBlock, (block + 1) * kPerBlock, intent,
                           &held.checkout, &data),
              EA_OK);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(data) % 256, 0U);
    held.words = static_cast<uint64_t*>(data);
    return held;
  }

  /// It reuses every free frame of the cache, and calls `meanwhile` while it holds each block.
  void expect_unchanged(const std::function<void()>& meanwhile = [] {}) const {
    for (uint64_t block = 0; block < kBlocks; ++block) {
      const Held held = check_out(array, block, EA_READ);
      meanwhile();
      EXPECT_EQ(held.words[0], block * kPerBlock);
      ea_release(held.checkout);
    }
  }

  ea_job* job = nullptr;
  ea_array* array = nullptr;
  ea_array* barrier = nullptr;
};

TEST_F(CAttempts, AThreadKeepsItsCheckoutsThroughAnAbort) {
  std::promise<void> holds, may_end;
  std::jthread thread;
  Held read, write;
  const auto first = [&](ea_phase*) {
    ea_array* mine = nullptr;
    EXPECT_EQ(ea_on(job, array, &mine), EA_OK);
    thread = std::jthread([&, mine, block = ea_rank(job)] {
      read = check_out(mine, 9, EA_READ);
      write = check_out(mine, block, EA_OVERWRITE);
      holds.set_value();
      may_end.get_future().wait();
      ea_release(read.checkout);
      ea_release(write.checkout);
      ea_close(mine);
    });
    holds.get_future().wait();
  };
  abort_between(first, [&](ea_phase*) {
    expect_unchanged([&] { write.words[0] = 7; });
    EXPECT_EQ(read.words[0], 9 * kPerBlock);
    may_end.set_value();
  });
}

/// It may have handed the checkout to a thread.
TEST_F(CAttempts, TheBodysWriteStaysValidMemory) {
  Held write;
  abort_between([&](ea_phase*) { write = check_out(array, ea_rank(job), EA_WRITE); },
                [&](ea_phase*) {
                  expect_unchanged([&] { write.words[0] = 7; });
                  ea_release(write.checkout);
                });
}

TEST_F(CAttempts, TheBodysReadKeepsItsBytesUntilItIsReleased) {
  Held read;
  const auto expect_held = [&] { ASSERT_EQ(read.words[0], 9 * kPerBlock); };
  abort_between([&](ea_phase*) { read = check_out(array, 9, EA_READ); },
                [&](ea_phase*) { expect_unchanged(expect_held); });
  // Later syncs pass the read. They show rank 0's writes, and the read shows none of another
  // worker.
  for (const uint64_t value : {uint64_t{7}, 9 * kPerBlock}) {
    run([&](ea_phase*) {
      return ea_rank(job) == 0 ? ea_put(array, 9 * kPerBlock, 9 * kPerBlock + 1, &value) : EA_OK;
    });
    run([&](ea_phase*) {
      const Held later = check_out(array, 9, EA_READ);
      EXPECT_EQ(later.words[0], value);
      ea_release(later.checkout);
      if (ea_rank(job) != 0) expect_held();
      return EA_OK;
    });
  }
  ea_release(read.checkout);
}

TEST_F(CAttempts, TheReadOfAThreadThatHasEndedStopsNoSync) {
  abort_between([&](ea_phase*) { std::thread([&] { check_out(array, 0, EA_READ); }).join(); },
                [](ea_phase*) {});
}

TEST_F(CAttempts, AnOldPhaseGivesNoItemOfTheRetry) {
  ea_phase *old = nullptr, *ended = nullptr;
  uint64_t begin = 0, end = 0;
  const auto retry = [&](ea_phase* phase) {
    EXPECT_EQ(ea_share_items(ended = phase, 90), EA_OK);
    std::thread([&] { EXPECT_EQ(ea_next(old, &begin, &end), EA_EPOCH_ABORTED); }).join();
    EXPECT_EQ(ea_share_items(old, 90), EA_EPOCH_ABORTED);
    int64_t items = 0;
    while (ea_next(phase, &begin, &end) == EA_OK && begin < end) ++items;
    ea_reduce_integers(job, "items", EA_SUM, &items, 1);
  };
  abort_between([&](ea_phase* phase) { ea_share_items(old = phase, 90); }, retry);
  int64_t items = 0;
  EXPECT_EQ(ea_integers(job, "items", &items, 1, nullptr), EA_OK);
  EXPECT_EQ(items, 90);
  EXPECT_EQ(ea_next(ended, &begin, &end), EA_USAGE_ERROR);
}

TEST(CCalls, OnlyTheBodysThreadAsksForItems) {
  ea_job* job = nullptr;
  ASSERT_EQ(ea_join(&job), EA_OK);
  const ea_phase_body body = [](ea_phase* phase, void*) {
    uint64_t begin = 0, end = 0;
    ea_status status = ea_share_items(phase, 100);
    std::thread([&] { EXPECT_NE(ea_next(phase, &begin, &end), EA_OK); }).join();
    while (status == EA_OK && (status = ea_next(phase, &begin, &end)) == EA_OK && begin < end) {
    }
    return status;
  };
  EXPECT_NE(ea_run_phase(job, "count", body, nullptr), EA_OK);
  EXPECT_THAT(ea_last_error(), testing::HasSubstr("ea_for_each"));
  EXPECT_EQ(ea_leave(job), EA_OK);
}

TEST_F(CAttempts, ForEachRunsEachItemOnceOnAllThreadsThroughAnAbort) {
  const ea_item_body count = [](uint64_t begin, uint64_t end, void* context) {
    auto* const own = static_cast<ea_job*>(context);
    if (begin == 500 && is_first_time("item 500")) return EA_EPOCH_ABORTED;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    std::vector<int64_t> counts(1000 + ea_threads(own));
    std::fill(&counts[begin], &counts[end], 1);
    counts[1000 + ea_thread_index()] = 1;
    return ea_reduce_integers(own, "counts", EA_SUM, counts.data(), counts.size());
  };
  run([&](ea_phase* phase) { return ea_for_each(phase, 1000, count, job); });
  std::vector<int64_t> counts(1000 + ea_threads(job));
  EXPECT_EQ(ea_integers(job, "counts", counts.data(), counts.size(), nullptr), EA_OK);
  EXPECT_THAT(std::vector(counts.begin(), counts.begin() + 1000), testing::Each(1));
  EXPECT_THAT(counts, testing::Each(testing::Gt(0)));
  EXPECT_FALSE(is_first_time("item 500"));
}

TEST_F(CAttempts, ForEachChunkCoversTheArrayAndItsItemsNeedNoHandle) {
  const ea_item_body flip = [](uint64_t begin, uint64_t end, void* context) {
    const auto* const own = static_cast<ea_array*>(context);
    std::vector<uint64_t> words(end - begin);
    const ea_status status = ea_get(own, begin, end, words.data());
    for (uint64_t& word : words) word = ~word;
    return status != EA_OK ? status : ea_put(own, begin, end, words.data());
  };
  run([&](ea_phase* phase) { return ea_for_each_chunk(phase, array, 7001, flip, array); });
  run([&](ea_phase*) {
    std::vector<uint64_t> words(ea_records(array));
    const ea_status status = ea_get(array, 0, words.size(), words.data());
    for (uint64_t i = 0; i < words.size() && !HasFailure(); ++i) EXPECT_EQ(words[i], ~i);
    return status;
  });
  run([&](ea_phase* phase) { return ea_for_each_chunk(phase, array, 0, flip, array); });
}

TEST_F(CAttempts, AnItemThatFailsFailsItsPhaseWhateverTheBodyReturns) {
  static constexpr ea_item_body kItem = [](uint64_t item, uint64_t, void*) {
    return item == 42 ? ea_error("no such file") : EA_OK;
  };
  const ea_phase_body body = [](ea_phase* phase, void* hides_it) {
    const ea_status status = ea_for_each(phase, 100, kItem, nullptr);
    return hides_it != nullptr ? EA_OK : status;
  };
  EXPECT_EQ(ea_run_phase(job, "tell", body, nullptr), EA_JOB_FAILED);
  EXPECT_THAT(ea_last_error(), testing::HasSubstr("no such file"));
  EXPECT_NE(ea_run_phase(job, "hide", body, job), EA_OK);
  EXPECT_THAT(ea_last_error(), testing::HasSubstr("for_each"));
}

TEST(CCalls, ALoopThatIsLeftEarlyMustSaySo) {
  ea_job* job = nullptr;
  ASSERT_EQ(ea_join(&job), EA_OK);
  const ea_phase_body body = [](ea_phase* phase, void* says_so) {
    const ea_status status = ea_share_items(phase, 1000);
    return status == EA_OK && says_so != nullptr ? ea_skip_remaining_items(phase) : status;
  };
  EXPECT_EQ(ea_run_phase(job, "search", body, job), EA_OK);
  EXPECT_NE(ea_run_phase(job, "count", body, nullptr), EA_OK);
  EXPECT_THAT(ea_last_error(), testing::HasSubstr("ea_skip_remaining_items"));
  EXPECT_EQ(ea_leave(job), EA_OK);
}

TEST(CCalls, WritesMayBeDroppedOnPurpose) {
  ea_job* job = nullptr;
  ASSERT_EQ(ea_join(&job), EA_OK);
  EXPECT_EQ(ea_set_attribute(job, "unit", "kpc"), EA_OK);
  EXPECT_EQ(ea_leave_without_saving(job), EA_OK);
}

TEST(Driven, FailsWithoutACause) {
  ea_job* job = nullptr;
  ASSERT_EQ(ea_join(&job), EA_OK);
  ea_fail(job, nullptr);
}

}  // namespace
}  // namespace epocharray::test
