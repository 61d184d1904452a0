// Job::for_each, which saves its work as it goes.
#include <absl/cleanup/cleanup.h>
#include <dlfcn.h>
#include <fmt/format.h>

#include <chrono>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <future>
#include <numeric>
#include <thread>

#include "program.h"

namespace epocharray::test {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kItems = 480;
constexpr uint64_t kSteps = 10;

/// Items of three kinds, none of which may count twice or not at all.
class CountedItems {
 public:
  explicit CountedItems(Job& job)
      : job_(job),
        runs_(job.array<uint64_t>("runs", kItems)),
        steps_(job.array<uint64_t>("steps", kItems * kSteps)) {}

  /// `suspended` is called whenever the item has been.
  void run(Phase& phase, uint64_t item, const std::function<void()>& suspended) const {
    const auto count = [&] { runs_.set(item, runs_.get(item) + 1); };
    if (item % 3 == writes_first) count();
    for (uint64_t step = 0; step < kSteps; ++step) {
      phase.sum("steps", 1);
      if (item % 3 == repeats_writes)
        Phase::repeatable([&] { steps_.set(item * kSteps + step, 1); });
      std::this_thread::sleep_for(2ms);
      const uint64_t epoch = job_.epoch();
      Phase::safepoint();
      if (job_.epoch() == epoch) continue;
      EXPECT_NE(item % 3, writes_first);
      phase.sum(item % 3 == writes_last ? "suspended" : "suspended after a write", 1);
      suspended();
    }
    if (item % 3 != writes_first) count();
  }

  void check(const std::vector<Results>& phases) const {
    Totals totals;
    for (const Results& results : phases) {
      for (const char* name : {"steps", "suspended", "suspended after a write"}) {
        totals[name] += results.integer(name);
      }
    }
    EXPECT_EQ(totals["steps"], kItems * kSteps);
    EXPECT_GT(totals["suspended"], 0);
    EXPECT_GT(totals["suspended after a write"], 0);
    job_.phase("check", [&](Phase&) {
      for (uint64_t item = 0; item < kItems; ++item) {
        EXPECT_EQ(runs_.get(item), 1) << item;
        for (uint64_t step = 0; step < kSteps; ++step) {
          EXPECT_EQ(steps_.get(item * kSteps + step), item % 3 == repeats_writes) << item;
        }
      }
    });
  }

 private:
  enum Kind { writes_last, writes_first, repeats_writes };

  Job& job_;
  const Words runs_;
  const Words steps_;
};

/// So many workers die, each just after a save in which an item of its own was suspended.
TEST(Driven, ALongLoopCountsEachItemOnce) {
  Job job = Job::join();
  const CountedItems items(job);
  const uint64_t first_epoch = job.epoch();
  const auto die_if_due = [&] {
    for (uint64_t death = 0; death < parameter("DEATHS"); ++death) {
      const bool is_due = job.epoch() > first_epoch + 2 * death;
      if (is_due && is_first_time(fmt::format("death {}", death))) std::raise(SIGKILL);
    }
  };
  const auto describe = [&] {
    Items described{.count = kItems, .by_machine = true};
    if (parameter("HOMES")) described.home = [&](uint64_t item) { return item % 7 % job.size(); };
    return described;
  };
  const std::vector<Results> phases = job.for_each(
      "count", describe, [&](Phase& phase, uint64_t item) { items.run(phase, item, die_if_due); },
      [](Phase& phase) { phase.max("ended", 1); });
  for (const Results& results : phases) EXPECT_EQ(results.integer("ended"), 1);
  items.check(phases);
}

/// Items are so long, until the test has drained some hosts, that no save would be due for a while.
TEST(Driven, ALongLoopOutlastsADrain) {
  Job job = Job::join();
  const Words runs = array_of_extents(job, "runs", 12);
  const uint64_t stride = runs.size() / kItems;
  job.phase("fill", [&](Phase&) { fill(runs, part_of(runs, job.rank(), job.size()), 1); });
  const auto body = [&](Phase&, uint64_t item) {
    say(fmt::format("began item {}", item));
    if (!std::filesystem::exists("drained.flag")) std::this_thread::sleep_for(2s);
    runs.set(item * stride, runs.get(item * stride) + 1);
  };
  job.for_each(
      "count", [] { return Items{.count = kItems}; }, body);
  job.phase("check", [&](Phase&) {
    for (uint64_t index = 0; index < runs.size(); ++index) {
      const bool is_counted = index % stride == 0 && index < kItems * stride;
      ASSERT_EQ(runs.get(index), word_at(index, 1) + (is_counted ? 1 : 0));
    }
  });
  EXPECT_EQ(job.counters().at("aborts"), 0);
}

/// The saves by the clock are too rare to help.
TEST(Driven, ALongLoopSavesBeforeTooManyItemsHaveBegun) {
  Job job = Job::join();
  const Words runs = job.array<uint64_t>("runs", kItems / 4);
  const uint64_t room = parameter("ROOM");
  const int64_t most = std::max<int64_t>(room, job.size());
  const auto describe = [&] {
    return Items{.count = runs.size(), .most_begun = [&](uint64_t saved) { return saved + room; }};
  };
  const auto body = [&](Phase& phase, uint64_t item) {
    Phase::overlap_saves([&] { std::this_thread::sleep_for(item % 5 * 2ms); });
    if (item == 20 && parameter("DEATHS") && is_first_time("death")) std::raise(SIGKILL);
    runs.set(item, runs.get(item) + 1);
    phase.sum("items", 1);
  };
  for (const Results& results : job.for_each("count", describe, body)) {
    EXPECT_LE(results.integer("items"), most);
  }
  job.phase("check", [&](Phase&) {
    for (uint64_t item = 0; item < runs.size(); ++item) EXPECT_EQ(runs.get(item), 1) << item;
  });
}

/// The last worker is slow, so the others need its part of the room.
TEST(Driven, TheRoomBetweenSavesGoesToTheWorkersThatUseIt) {
  constexpr uint64_t kCount = 160, kRoomEach = 8;
  Job job = Job::join();
  const bool is_slow = job.rank() == job.size() - 1;
  const uint64_t room = kRoomEach * job.size();
  const auto describe = [&] {
    return Items{.count = kCount, .most_begun = [&](uint64_t saved) { return saved + room; }};
  };
  const auto body = [&](Phase& phase, uint64_t) {
    std::this_thread::sleep_for(is_slow ? 100ms : 2ms);
    phase.sum("items", 1);
    phase.sum("items of the first", job.rank() == 0 ? 1 : 0);
  };
  int64_t items = 0, most_of_first = 0;
  for (const Results& results : job.for_each("count", describe, body)) {
    EXPECT_LE(results.integer("items"), room);
    if (items + room < kCount)  // From then on no quota is needed.
      most_of_first = std::max(most_of_first, results.integer("items of the first"));
    items += results.integer("items");
  }
  EXPECT_EQ(items, kCount);
  EXPECT_GT(most_of_first, kRoomEach);
}

/// The last worker's first item gets no CPU time, and ends only by being handed back. With WRITES
/// it has written by then. With THIEVES the others go on until it has been.
TEST(Driven, ASlowMachineHandsBackItsItem) {
  Job job = Job::join();
  const Words runs = job.array<uint64_t>("runs", kItems / 8);
  const Words marks = job.array<uint64_t>("marks", runs.size());
  const bool is_slow = job.rank() == job.size() - 1;
  const auto body = [&](Phase& phase, uint64_t item) {
    phase.sum("items", 1);
    if (parameter("WRITES")) Phase::repeatable([&] { marks.set(item, job.rank() + 1); });
    if (is_slow && is_first_time("stuck")) {
      const absl::Cleanup tell = [] { raise_flag("handed back"); };
      for (;; std::this_thread::sleep_for(200ms)) Phase::safepoint();
    }
    wait_for_flag("stuck");
    if (item == 0 && parameter("THIEVES")) wait_for_flag("handed back");
    for (const std::clock_t began = std::clock(); std::clock() < began + CLOCKS_PER_SEC / 50;) {
    }
    runs.set(item, runs.get(item) + 1);
  };
  const auto describe = [&] { return Items{.count = runs.size(), .may_hand_back = true}; };
  int64_t items = 0;
  for (const Results& save : job.for_each("count", describe, body)) items += save.integer("items");
  EXPECT_EQ(items, runs.size());
  job.phase("check", [&](Phase&) {
    for (uint64_t item = 0; item < runs.size(); ++item) EXPECT_EQ(runs.get(item), 1) << item;
  });
  EXPECT_EQ(job.counters().at("items_handed_back"), is_slow ? 1 : 0);
  EXPECT_EQ(job.counters().at("aborts"), 0);
}

/// A save is due at once, but the last worker's item can't be suspended. It ends only once the
/// first worker has run half of its own items.
TEST(Driven, ASaveThatWaitsForOneWorkerDoesNotStopTheOthers) {
  Job job = Job::join();
  const Words runs = job.array<uint64_t>("runs", kItems);
  const uint64_t share = kItems / job.size();
  const auto body = [&](Phase&, uint64_t item) {
    runs.set(item, runs.get(item) + 1);
    if (item == kItems - share) wait_for_flag("went on");
    if (item == share / 2) raise_flag("went on");
    std::this_thread::sleep_for(5ms);
  };
  const auto describe = [] { return Items{kItems}; };
  job.for_each("count", describe, body);
  job.phase("check", [&](Phase&) {
    for (uint64_t item = 0; item < kItems; ++item) EXPECT_EQ(runs.get(item), 1) << item;
  });
}

/// The first run fails near the end of the loop.
TEST(Driven, ALongLoopIsResumedInItsMiddle) {
  Job job = Job::join();
  const CountedItems items(job);
  std::atomic<uint64_t> begun = 0;
  const auto body = [&](Phase& phase, uint64_t item) {
    if (++begun > kItems / job.size() * 7 / 8 && is_first_time("fault")) {
      throw std::runtime_error("out of coffee");
    }
    items.run(phase, item, [] {});
  };
  items.check(job.for_each(
      "count", [] { return Items{kItems}; }, body));
  say(fmt::format("began {} items", begun.load()));
}

/// Items that read their input slowly in an overlap, and then consume it. The input is larger than
/// the caches, and no worker holds all of it.
class OverlappingItems {
 public:
  static constexpr uint64_t kCount = 192;
  static constexpr uint64_t kReads = 24;

  explicit OverlappingItems(Job& job)
      : job_(job),
        item_words_(kReads * job.block_bytes() / sizeof(uint64_t)),
        input_(job.array<uint64_t>("input", kCount * item_words_)),
        runs_(job.array<uint64_t>("runs", kCount)),
        steps_(job.array<uint64_t>("steps", kCount * kReads)) {
    job.phase("fill", [&](Phase& phase) {
      phase.for_each(input_.chunks(), [&](Range range) { fill(input_, range, 1); });
    });
  }

  /// An item's home is not where its input is, so that it is fetched.
  Items describe() const {
    return {.count = kCount, .home = [this](uint64_t item) {
              return input_.home_of((item + kCount / 2) % kCount * item_words_);
            }};
  }

  void run(Phase& phase, uint64_t item) const {
    const auto count = [&] { runs_.set(item, runs_.get(item) + 1); };
    Phase::overlap_saves([&] {
      for (uint64_t step = 0; step < kReads; ++step) {
        Phase::safepoint();
        read(item, step);
        phase.sum("reads", 1);
        if (item % 4 == repeats_writes)
          Phase::repeatable([&] { steps_.set(item * kReads + step, 1); });
        if (item % 16 == writes_within && step == kReads - 3) count();
      }
    });
    if (item % 16 != writes_within) count();
    input_.discard({item * item_words_, (item + 1) * item_words_});
  }

  void check(const std::vector<Results>& phases) const {
    int64_t reads = 0;
    for (const Results& results : phases) reads += results.integer("reads");
    EXPECT_EQ(reads, kCount * kReads);
    const Results results = job_.phase("check", [&](Phase&) {
      for (uint64_t item = 0; item < kCount; ++item) {
        EXPECT_EQ(runs_.get(item), 1) << item;
        for (uint64_t step = 0; step < kReads; ++step) {
          EXPECT_EQ(steps_.get(item * kReads + step), item % 4 == repeats_writes) << item;
        }
      }
      sum_counters(job_);
    });
    report(job_, totals_of(results));
  }

 private:
  enum Kind { repeats_writes = 1, writes_within = 2 };

  /// The checkout is held for long enough to meet saves and aborts.
  void read(uint64_t item, uint64_t step) const {
    const Range block = input_.block_of(item * item_words_ + step * item_words_ / kReads);
    const auto words = input_.read(block);
    std::this_thread::sleep_for(4ms);
    EXPECT_EQ(words[0], word_at(block.begin, 1)) << item;
  }

  Job& job_;
  const uint64_t item_words_;
  const Words input_;
  const Words runs_;
  const Words steps_;
};

/// The test outside may kill or pause a machine after so many items have begun.
TEST(Driven, ItemsGoOnThroughSavesAndAborts) {
  Job job = Job::join();
  const OverlappingItems items(job);
  const auto body = [&](Phase& phase, uint64_t item) {
    say("began an item");
    items.run(phase, item);
  };
  const auto describe = [&] {
    Items described = items.describe();
    described.is_cpu_bound = parameter("CPU_BOUND");
    return described;
  };
  items.check(job.for_each("overlap", describe, body));
  say(fmt::format("waited for a core {} times", job.counters().at("waits_for_core")));
}

/// Nobody can tell whose helper a thread is, or hold back what it does.
TEST(Driven, AnItemIsNotSuspendedAfterItsHelperHadAnEffect) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("helped", kItems);
  for (const bool writes : {true, false}) {
    const auto body = [&](Phase& phase, uint64_t item) {
      const auto help = [&, mine = phase.on(array), sums = phase.reductions()] {
        writes ? mine.set(item, 1) : sums.sum("helped", 1);
      };
      std::async(std::launch::async, help).get();
      const uint64_t epoch = job.epoch();
      for (uint64_t step = 0; step < kSteps; ++step) {
        std::this_thread::sleep_for(2ms);
        Phase::safepoint();
      }
      EXPECT_EQ(job.epoch(), epoch);
    };
    const auto describe = [] { return Items{kItems / 4}; };
    EXPECT_GT(job.for_each("help", describe, body).size(), 1);
  }
}

/// The last worker dies while each of the others is in an overlap, and the recovery gives their
/// items to other workers. The items count on threads of their own, as they end,
/// through the retry's handle.
TEST(Driven, TheHelperOfAnItemThatMustEndCountsNothing) {
  Job job = Job::join();
  const Words input = job.array<uint64_t>("input", 1);
  std::optional<Reductions> sums;
  const auto describe = [&] {
    sums = job.reductions();
    const int shift = job.size() == 4 ? 0 : 1;
    return Items{4, [&job, shift](uint64_t item) { return int(item + shift) % job.size(); }};
  };
  const auto body = [&](Phase&, uint64_t item) {
    const auto read_until_the_abort = [&] {
      raise_flag(fmt::format("began {}", item));
      for (int other = 0; other < 4 && item == 3; ++other) {
        wait_for_flag(fmt::format("began {}", other));
      }
      if (item == 3) std::raise(SIGKILL);
      for (;; std::this_thread::sleep_for(2ms)) input.get(0);
    };
    if (is_first_time(fmt::format("item {}", item))) {
      EXPECT_THROW(Phase::overlap_saves(read_until_the_abort), EpochAborted);
    }
    std::async(std::launch::async, [&] { sums->sum("items", 1); }).get();
  };
  int64_t items = 0;
  for (const Results& save : job.for_each("count", describe, body)) items += save.integer("items");
  EXPECT_EQ(items, 4);
}

/// The last worker stops itself within an item, and the others finish the loop without it.
TEST(Driven, ScratchInAnItemOfALoopThatHasEnded) {
  Job job = Job::join();
  const bool is_victim = job.rank() == 2;
  const auto body = [&](Phase&, uint64_t) {
    if (!is_victim) return wait_for_flag("stopped");
    Phase::overlap_saves([&] {
      if (!is_first_time("stopped")) return;
      say(fmt::format("victim {}", getpid()));
      std::raise(SIGSTOP);
      std::this_thread::sleep_for(300ms);  // Meanwhile the worker learns of the abort.
      job.scratch(job.block_bytes());
    });
  };
  const auto describe = [] { return Items{3}; };
  job.for_each("items", describe, body);
  say("the loop has ended");
  const auto count = [](Phase& phase) { phase.sum("workers", 1); };
  while (job.phase("wait", count).integer("workers") < 3) std::this_thread::sleep_for(50ms);
}

/// With FAIL, it fails after its first save.
TEST(Driven, ALongLoopOfSoManyItems) {
  Job job = Job::join();
  const auto body = [&](Phase&, uint64_t) {
    while (parameter("FAIL") != 0 && job.epoch() == 0) {
      std::this_thread::sleep_for(2ms);
      Phase::safepoint();
    }
    if (parameter("FAIL") != 0) throw std::runtime_error("out of coffee");
  };
  const auto describe = [] { return Items{parameter("ITEMS")}; };
  job.for_each("count", describe, body);
}

/// The second loop's count is in a cached block, and is gone by the end of the run.
TEST(Driven, TwoLongLoopsThatEnd) {
  Job job = Job::join();
  const Words count = job.array<uint64_t>("count", 1);
  const auto set_count = [&](uint64_t value) {
    job.phase("set",
              [&](Phase& phase) { phase.for_each(1, [&](uint64_t) { count.set(0, value); }); });
  };
  const auto body = [](Phase&, uint64_t) {};
  const auto from_outside = [] { return Items{parameter("ITEMS")}; };
  job.for_each("given", from_outside, body);
  set_count(5);
  job.phase("cache it", [&](Phase&) { count.get(0); });
  const auto from_array = [&]() noexcept { return Items{count.get(0)}; };
  job.for_each("stored", from_array, body);
  set_count(0);
}

/// The loop's count comes both from outside and from an array, which is gone by the end of the run.
TEST(Driven, ALongLoopThatIsDescribedByAnArrayEnds) {
  Job job = Job::join();
  const Words table = job.array<uint64_t>("table", 10'000);
  const uint64_t edge = table.records_per_block();
  job.phase("set", [&](Phase&) {
    if (job.rank() != 0) return;
    for (uint64_t index = 0; index < edge + 2; ++index) table.set(index, index % 7);
  });
  const auto describe = [&] {
    const std::vector<Range> ranges{{edge - 2, edge + 2}, {5, 5}, {1, 3}};
    std::vector<uint64_t> values(12);
    table.get(edge - 2, std::span(values).first(4));
    table.gather(std::vector<uint64_t>{6, 2}, std::span(values).subspan(4, 2));
    table.get_scattered(ranges, std::span(values).last(6));
    for (const auto& part : table.read_batch(ranges)) values.push_back(part[0]);
    values.push_back(table.get(3));
    return Items{std::accumulate(values.begin(), values.end(), uint64_t{parameter("ITEMS")})};
  };
  const auto nothing = [](Phase&, uint64_t) {};
  for (const Results& save : job.for_each("mixed", describe, nothing)) {
    EXPECT_THAT(save.names(), testing::IsEmpty());
  }
  // These can't be checked, and so must not be refused.
  const auto by_size = [&] {
    try {
      return Items{table.get(job.size()) * 0 + 4};
    } catch (const UsageError&) {
      return Items{0};
    }
  };
  const auto reads_all = [&] {
    std::vector<uint64_t> all(table.size());
    table.get(0, all);
    return Items{all[6]};
  };
  job.for_each("by size", by_size, nothing);
  job.for_each("reads all", reads_all, nothing);
  table.drop();
}

/// Item 0 stays in its overlap until a `before_sync` has begun.
TEST(Driven, BeforeSyncWritesOnAnotherThreadWhileAnItemOverlaps) {
  static constexpr uint64_t kCount = 20;
  Job job = Job::join();
  const Words counts = job.array<uint64_t>("counts", kCount);
  std::atomic<bool> has_save_begun = false;
  std::mutex mutex;
  std::vector<uint64_t> done;
  const auto describe = [&] {
    done.clear();
    return Items{kCount};
  };
  const auto body = [&](Phase&, uint64_t item) {
    Phase::overlap_saves([&] {
      while (item == 0 && !has_save_begun) {
        std::this_thread::sleep_for(1ms);
      }
    });
    const std::lock_guard lock(mutex);
    done.push_back(item);
  };
  const auto before_sync = [&](Phase& phase) {
    has_save_begun = true;
    const auto flush = [&, mine = phase.on(counts), sums = phase.reductions()] {
      sums.sum("n", done.size());
      for (const uint64_t item : std::exchange(done, {})) mine.write({item, item + 1})[0] += 1;
    };
    std::async(std::launch::async, flush).get();
  };
  int64_t items = 0;
  for (const Results& save : job.for_each("flush", describe, body, before_sync)) {
    items += save.integer("n");
  }
  EXPECT_EQ(items, kCount);
  job.phase("check", [&](Phase& phase) {
    phase.for_each(kCount, [&](uint64_t item) { EXPECT_EQ(counts.get(item), 1); });
  });
}

TEST(Driven, ALongLoopThatIsDescribedByALargeArrayEnds) {
  Job job = Job::join();
  const Words table = job.array<uint64_t>("table", 100'000);
  const auto set_last = [&](uint64_t value) {
    job.phase("set", [&](Phase&) {
      if (job.rank() == 0) table.set(table.size() - 1, value);
    });
  };
  set_last(7);
  const auto describe = [&] {
    std::vector<uint64_t> all(table.size());
    table.get(0, all);
    EXPECT_EQ(all.back(), 7);
    return Items{all.back() + parameter("ITEMS")};
  };
  job.for_each("large", describe, [](Phase&, uint64_t) {});
  set_last(7 + parameter("CHANGE"));
}

/// The first items last for twenty saves, and each of those lists every other item by itself.
TEST(Driven, ALongLoopKeepsOnlyItsLatestListOfItems) {
  static constexpr uint64_t kCount = 10'000, kSaves = 20;
  Job job = Job::join();
  const auto describe = [] { return Items{.count = kCount, .by_machine = true}; };
  const auto saves = job.for_each("wait", describe, [&](Phase&, uint64_t) {
    while (job.epoch() < kSaves) {
      std::this_thread::sleep_for(2ms);
      Phase::safepoint();
    }
  });
  for (const Results& save : saves) EXPECT_THAT(save.names(), testing::IsEmpty());
}

/// The loop needs two more threads. See ../failing_threads.cc.
TEST(Driven, ALongLoopWhoseThreadsCannotAllStartThrows) {
  Job job = Job::join();
  const auto limit_threads = reinterpret_cast<void (*)(int)>(dlsym(RTLD_DEFAULT, "limit_threads"));
  ASSERT_NE(limit_threads, nullptr);
  const auto describe = [] { return Items{100}; };
  const auto loop = [&] { job.for_each("work", describe, [](Phase&, uint64_t) {}); };
  for (const int threads : {0, 1}) {
    limit_threads(threads);
    EXPECT_THROW(loop(), std::system_error);
  }
  limit_threads(-1);
  loop();
}

TEST(LongLoops, AShortOrEmptyOneIsOnePhaseAndSafepointsDoNothingElsewhere) {
  Job job = Job::join();
  for (const uint64_t count : {0, 1, 100}) {
    const auto phases = job.for_each(
        "short", [&] { return Items{count}; },
        [](Phase& phase, uint64_t) { phase.sum("items", 1); });
    ASSERT_EQ(phases.size(), 1);
    EXPECT_EQ(phases[0].integer("items"), count);
  }
  job.phase("plain", [&](Phase& phase) {
    phase.for_each(10, [](uint64_t) { Phase::safepoint(); });
    const auto nested = [&] {
      job.for_each(
          "nested", [] { return Items{1}; }, [](Phase&, uint64_t) {});
    };
    EXPECT_THAT(nested, throws<UsageError>("inside a phase"));
  });
}

}  // namespace
}  // namespace epocharray::test
