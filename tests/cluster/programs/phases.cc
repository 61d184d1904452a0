// Phases, parallel loops, reductions and replay.
#include <fmt/format.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <numeric>
#include <thread>
#include <vector>

#include "program.h"

namespace epocharray::test {
namespace {

using testing::ElementsAre;

std::vector<uint64_t> numbers_below(uint64_t count) {
  std::vector<uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

TEST(Phases, EachItemOfEachLoopRunsOnce) {
  Job job = Job::join();
  const uint64_t counts[] = {0, 1, 3, 1000, 0, 17};
  const Results results = job.phase("loops", [&](Phase& phase) {
    for (size_t loop = 0; loop < std::size(counts); ++loop) {
      const auto home = [&](uint64_t item) { return int(item % (job.size() + 2)) - 1; };
      const Items items = loop % 2 == 0 ? Items{counts[loop]} : Items{counts[loop], home};
      phase.for_each(items, [&](uint64_t item) {
        EXPECT_LT(Phase::thread_index(), job.threads());
        phase.gather(std::to_string(loop), item, item);
      });
    }
  });
  for (size_t loop = 0; loop < std::size(counts); ++loop) {
    EXPECT_EQ(results.gathered<uint64_t>(std::to_string(loop)), numbers_below(counts[loop]));
  }
}

TEST(Phases, TheItemsOfAStuckWorkerAreStolenEvenFromTheRoot) {
  constexpr uint64_t kItems = 400;
  Job job = Job::join();
  const Results results = job.phase("steal", [&](Phase& phase) {
    std::atomic<uint64_t> ran = 0;
    phase.for_each(kItems, [&](uint64_t item) {
      for (int other = 1; job.rank() == 0 && other < job.size(); ++other) {
        wait_for_flag("finished " + std::to_string(other));
      }
      phase.gather("items", item, item);
      ++ran;
    });
    raise_flag("finished " + std::to_string(job.rank()));
    if (job.rank() == 0) phase.sum("by the root", ran.load());
  });
  EXPECT_EQ(results.gathered<uint64_t>("items"), numbers_below(kItems));
  EXPECT_LE(results.integer("by the root"), job.threads());
}

TEST(Phases, ChunksStartWhereTheirDataLives) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 8 * job.size());
  job.phase("place", [&](Phase&) { fill(array, part_of(array, job.rank() + 1, job.size()), 1); });
  const Results results = job.phase("visit", [&](Phase& phase) {
    std::atomic<int> started = 0;
    phase.for_each(array.chunks(array.records_per_extent()), [&](Range range) {
      // Nobody runs out of work, and so steals, before everybody has taken a first chunk.
      if (++started == 1) {
        EXPECT_EQ(array.home_of(range.begin), job.rank());
        raise_flag("started " + std::to_string(job.rank()));
      }
      for (int rank = 0; rank < job.size(); ++rank) {
        wait_for_flag("started " + std::to_string(rank));
      }
      phase.sum("records", range.size());
    });
  });
  EXPECT_EQ(uint64_t(results.integer("records")), array.size());
}

TEST(Phases, ReductionsAndAttributesReachEveryWorker) {
  Job job = Job::join();
  ASSERT_EQ(job.size(), 4);
  const Results results = job.phase("reduce", [&](Phase& phase) {
    const int rank = job.rank();
    phase.sum("sum", rank + 1);
    phase.sum("sum", 10);
    phase.min("min", -0.5 * rank);
    if (rank % 2 == 1) phase.max("max", -rank);
    EXPECT_THROW(phase.max("max", uint64_t{1} << 63), UsageError);
    phase.reduce("vector", Reduce::max, std::vector<int64_t>{rank, -rank});
    phase.gather("gathered", 10 - rank, char('a' + rank));
    if (rank > 1) phase.set_attribute("colour", "blue");
    EXPECT_EQ(job.attribute("colour"), std::nullopt);
  });
  EXPECT_EQ(results.integer("sum"), 50);
  EXPECT_EQ(results.real("min"), -1.5);
  EXPECT_EQ(results.integer("max"), -1);
  EXPECT_THAT(results.integers("vector"), ElementsAre(3, 0));
  EXPECT_EQ(results.gathered_bytes("gathered"), "dcba");
  EXPECT_EQ(results.integer("nobody's", 42), 42);
  EXPECT_THROW(results.real("sum"), UsageError);
  EXPECT_EQ(job.attribute("colour"), "blue");
  EXPECT_THAT(job.phase("clear", [](Phase& phase) { phase.set_attribute("colour", ""); }).names(),
              ElementsAre());
  EXPECT_EQ(job.attribute("colour"), std::nullopt);
}

TEST(Phases, AnExceptionOnOneWorkerRollsAllOfTheEpochBack) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 64);
  const Words doomed = job.array<uint64_t>("doomed", 1);
  const Range all = all_of(array);
  job.phase("fill", [&](Phase&) { fill(array, part_of(array, job.rank(), job.size()), 1); });
  const auto spoil = [&] {
    job.phase("spoil", [&](Phase& phase) {
      fill(array, part_of(array, job.rank() + 1, job.size()), 2);
      array.discard(part_of(array, job.rank() + 1, job.size()));
      array.resize(5);
      doomed.drop();
      job.array<int>("new", 1);
      phase.set_attribute("spoiled", "yes");
      if (job.rank() == 2) throw std::range_error("too far");
    });
  };
  if (job.rank() == 2) {
    EXPECT_THAT(spoil, throws<std::range_error>("too far"));
  } else {
    EXPECT_THAT(spoil, throws<JobFailed>("too far", "'spoil'"));
  }
  job.phase("check", [&](Phase&) {
    EXPECT_TRUE(holds(array, all, 1));
    EXPECT_EQ(doomed.get(0), 0U);
    EXPECT_FALSE(job.exists("new"));
    EXPECT_EQ(job.attribute("spoiled"), std::nullopt);
  });
}

TEST(Phases, WhatAReplayCouldNotRepeatIsRefused) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 10);
  job.phase("first", [&](Phase& phase) {
    array.get(0);
    EXPECT_THROW(job.sync(), UsageError);
    EXPECT_THROW(job.phase("nested", [](Phase&) {}), UsageError);
    phase.for_each(1, [&](uint64_t) { EXPECT_THROW(phase.for_each(1, {}), UsageError); });
  });
  EXPECT_THAT([&] { array.get(0); }, throws<UsageError>("outside a phase"));
  EXPECT_THAT([&] { job.sum("n", 1); }, throws<UsageError>("outside a phase"));
  EXPECT_THAT([&] { job.sync(); }, throws<UsageError>("not both"));
}

TEST(Phases, AContributionBeforeTheFirstIsRefusedAndNotDropped) {
  Job job = Job::join();
  job.array<double>("x", 10);
  job.set_attribute("x:units", "Mpc");
  EXPECT_THAT([&] { job.phase("first", [](Phase&) {}); }, throws<UsageError>("outside a phase"));
  job.sync();
  EXPECT_EQ(job.attribute("x:units"), "Mpc");
}

TEST(Phases, OneThatSwallowsAnExceptionAndSoSkipsItemsDoesNotCommit) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 16 * job.size());
  const auto swallowing = [](auto loop) {
    return [loop](Phase& phase) { EXPECT_THROW(loop(phase), std::runtime_error); };
  };
  const auto fail = [](auto) { throw std::runtime_error("an item failed"); };
  const auto over_items = [&](Phase& phase) { phase.for_each(1000, fail); };
  EXPECT_THROW(job.phase("items", swallowing(over_items)), Error);

  // Only the very last task fails, so no worker's queue has anything left.
  const uint64_t bad_record = array.size() - array.records_per_extent();
  const auto over_chunks = [&](Phase& phase) {
    try {
      phase.for_each(array.chunks(), [&](Range range) {
        if (range.begin == bad_record) fail(0);
      });
    } catch (const std::runtime_error&) {
    }
  };
  EXPECT_THAT([&] { job.phase("chunks", over_chunks); }, throws<Error>("for_each"));
}

TEST(Phases, OneWhoseHookThrowsDoesNotCommitThoughItGoesOn) {
  Job job = Job::join();
  const auto fail = [](uint64_t) -> int { throw std::runtime_error("no such file"); };
  const auto asking_on = [&](Phase& phase) {
    const Share share = phase.share(Items{.count = 40, .ahead = fail});
    for (bool has_more = true; has_more;) {
      try {
        has_more = share.next().has_value();
      } catch (const std::runtime_error& error) {
        if (dynamic_cast<const Error*>(&error) != nullptr) throw;
      }
    }
  };
  EXPECT_THAT([&] { job.phase("ahead", asking_on); }, throws<Error>("for_each"));
  const auto without_homes = [&](Phase& phase) {
    EXPECT_THROW(phase.for_each(Items{40, fail}, [](uint64_t) {}), std::runtime_error);
  };
  EXPECT_THAT([&] { job.phase("home", without_homes); }, throws<Error>("for_each"));
}

TEST(Phases, AnotherThreadMayLookAtTheJobMeanwhile) {
  Job job = Job::join();
  job.array<uint64_t>("a", 10);
  const std::jthread looking([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) {
      EXPECT_EQ(job.open("a").size(), 10U);
      EXPECT_NE(job.attribute("step"), "");
      EXPECT_LE(job.arrays().size(), 2U);
      EXPECT_LT(job.machine_of(job.rank()), job.machines());
      EXPECT_LE(job.epoch(), 100U);
    }
  });
  for (int step = 0; step < 10; ++step) {
    job.phase("step", [&](Phase& phase) { phase.set_attribute("step", std::to_string(step)); });
    job.array<uint64_t>("b", 1).drop();
  }
}

TEST(Phases, ABusyWorkerHearsOfEachThatFailed) {
  Job job = Job::join();
  const auto fail_on_rank_0 = [&](Phase&) {
    if (job.rank() == 0) throw std::runtime_error("damaged");
    while (job.counters().at("aborts") < 3)
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
  };
  for (int input = 0; input < 3; ++input) {
    EXPECT_THAT([&] { job.phase("load", fail_on_rank_0); }, throws<std::exception>("damaged"));
  }
  EXPECT_EQ(job.phase("load", [](Phase& phase) { phase.sum("n", 1); }).integer("n"), job.size());
}

TEST(Phases, AccumulatingOnOneWorkerBeforeALoopIsRefused) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 10);
  const auto body = [&](Phase& phase) {
    if (job.rank() == 0) phase.accumulate(array, Reduce::sum);
    phase.for_each(10, [](uint64_t) {});
  };
  EXPECT_THAT([&] { job.phase("add", body); }, throws<Error>("out of step", "accumulate"));
}

TEST(Phases, AHandleWhoseCreationWasRolledBackStaysDeadIfTheTypeChanges) {
  Job job = Job::join();
  Words words;
  bool has_handle = false;  // Another worker's failure may come before this one has made its own.
  const auto create_and_fail = [&](Phase&) {
    words = job.array<uint64_t>("a", 10);
    has_handle = true;
    throw std::runtime_error("no");
  };
  EXPECT_ANY_THROW(job.phase("words", create_and_fail));
  job.phase("reals", [&](Phase&) {
    job.array<double>("a", 10);
    EXPECT_THAT([&] { words.get(0); }, throws<UsageError>(has_handle ? "rolled back" : "empty"));
  });
}

TEST(Phases, ACreationThatIsLeftToTheNextPhaseOutlastsOneThatFails) {
  Job job = Job::join();
  job.phase("first", [](Phase&) {});
  const uint64_t epoch = job.epoch();
  const Words words(job.create_with_next_phase({"a", 100, sizeof(uint64_t)}));
  const RawArray other = job.create_with_next_phase({"b", 1, 1});
  EXPECT_THROW(job.create_with_next_phase({"b", 1, 1}), UsageError);
  EXPECT_ANY_THROW(job.phase("fail", [&](Phase&) { throw std::runtime_error("no"); }));
  EXPECT_EQ(words.size(), 100U);
  job.phase("fill", [&](Phase&) { fill(words, part_of(words, job.rank(), job.size()), 1); });
  EXPECT_EQ(job.epoch(), epoch + 1);
  job.create_with_next_phase({"c", 1, 1}).drop();
  job.phase("check", [&](Phase&) { EXPECT_TRUE(holds(words, all_of(words), 1)); });
  EXPECT_EQ(job.arrays().size(), 2U);
}

/// The last worker dies between two phases, and the others then want memory.
TEST(Driven, ScratchBetweenPhases) {
  Job job = Job::join();
  job.phase("first", [](Phase&) {});
  if (job.rank() == job.size() - 1 && is_first_time("fault")) std::raise(SIGKILL);
  while (job.generation() == 1 && job.counters().at("aborts") == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  const Scratch scratch = job.scratch(4 * job.block_bytes());
  job.phase("second", [&](Phase&) { scratch[0] = std::byte{1}; });
}

/// The last worker stops itself before it has taken its scratch, and the others take steps.
TEST(Driven, ScratchBeforeTheFirstSync) {
  Job job = Job::join();
  const int workers = static_cast<int>(parameter("WORKERS"));
  if (job.rank() == workers - 1 && is_first_time("fault")) {
    say(fmt::format("victim {}", getpid()));
    std::raise(SIGSTOP);
  }
  const Scratch scratch = job.scratch(4 * job.block_bytes());
  while (!job.attribute("all are here")) {
    try {
      const uint64_t steps = std::stoull(job.attribute("steps").value_or("0"));
      ASSERT_EQ(steps, job.epoch());
      if (job.rank() == 0) job.set_attribute("steps", std::to_string(steps + 1));
      if (job.size() == workers) job.set_attribute("all are here", "yes");
      job.sync();
      say("saved a step");
    } catch (const EpochAborted&) {
      job.recover();
    } catch (const Fenced&) {
      job.recover();
    }
  }
}

TEST(Phases, WorkersThatCutAnArrayDifferentlyAreRefused) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 1000);
  const auto refused = throws<UsageError>("different items");
  const Chunks chunks = array.chunks(334 + job.rank());  // Three on every worker.
  const auto with_for_each = [&](Phase& phase) { phase.for_each(chunks, [](Range) {}); };
  const auto with_share = [&](Phase& phase) {
    for (const Share share = phase.share(chunks); share.next();) continue;
  };
  EXPECT_THAT([&] { job.phase("for_each", with_for_each); }, refused);
  EXPECT_THAT([&] { job.phase("share", with_share); }, refused);
  job.phase("whole",
            [&](Phase& phase) { phase.for_each(array.chunks(1000 + job.rank()), [](Range) {}); });
}

TEST(Phases, WhatAThreadContributesDuringASyncCountsOrIsRefused) {
  Job job = Job::join();
  for (int step = 0; step < 20; ++step) {
    int64_t given = 0;
    std::atomic<bool> has_given = false;
    std::jthread thread([&, mine = job.reductions()] {
      try {
        for (;; has_given = true) {
          mine.sum("n", 1);
          ++given;
        }
      } catch (const UsageError&) {
      }
    });
    while (!has_given) std::this_thread::yield();
    const int64_t counted = job.sync().integer("n");
    thread.join();
    // What slipped into the next epoch is missing from its handle's own.
    job.sum("given", given);
    EXPECT_EQ(counted, job.sync().integer("given"));
  }
}

TEST(Phases, OneRetryIsEnoughWithTheLibrarysOwnThreads) {
  Job job = Job::join();
  int attempts = 0;
  job.phase("add", [&](Phase& phase) {
    ++attempts;
    phase.for_each(100, [&](uint64_t) { phase.sum("n", 1); });
    if (job.rank() == 1 && attempts == 1) throw EpochAborted("once more");
  });
  EXPECT_LE(attempts, 2);
}

/// Run it with one worker, since several would differ in the order of their arrays.
TEST(Driven, ThreadsCreateArraysAtOnce) {
  Job job = Job::join();
  for (int round = 0; round < 100; ++round) {
    const size_t before = job.arrays().size();
    try {
      job.phase("create", [&](Phase& phase) {
        phase.for_each(
            16, [&](uint64_t item) { job.array<uint64_t>(fmt::format("{}.{}", round, item), 1); });
      });
      ASSERT_EQ(job.arrays().size(), before + 16);
    } catch (const UsageError& error) {
      ASSERT_THAT(error.what(), testing::HasSubstr("at once"));
    }
  }
}

/// One worker misbehaves in the way that HOW picks, and nobody catches anything.
TEST(Driven, Misbehaviour) {
  enum How { throws_in_loop, other_phase, other_items, ends_early, throws_between, holds_checkout };
  Job job = Job::join();
  const Words array = job.open<uint64_t>("kept");
  const auto is = [&](How how) { return job.rank() == 1 && parameter("HOW") == how; };
  job.phase("first", [](Phase&) {});
  if (is(ends_early)) return;
  if (is(throws_between)) throw std::runtime_error("no such file");
  Checkout<const uint64_t> kept;
  job.phase(is(other_phase) ? "astray" : "second", [&](Phase& phase) {
    fill(array, part_of(array, job.rank(), job.size()), 99);
    if (is(holds_checkout)) kept = array.read({0, 1});
    phase.for_each(is(other_items) ? 99 : 100, [&](uint64_t item) {
      if (item == 57 && parameter("HOW") == throws_in_loop) throw std::runtime_error("bad item");
    });
  });
}

/// The workers call exit(CODE) with the Job alive: all at the end, or one in the middle of a loop.
TEST(Driven, Exit) {
  // The library's threads get time to make their statics, and then to trip over their remains.
  static constexpr std::chrono::milliseconds kTwoUpdates{2100};
  std::atexit([] {
    std::this_thread::sleep_for(kTwoUpdates);
    say("the program's own handler ran");
  });
  Job job = Job::join();
  std::this_thread::sleep_for(kTwoUpdates);
  const int code = int(parameter("CODE"));
  job.phase("only", [&](Phase& phase) {
    phase.for_each(100, [&](uint64_t item) {
      if (item == 57 && parameter("IN_LOOP") != 0) std::exit(code);
    });
  });
  std::exit(code);
}

/// Six steps, each of which builds on the last one's array and result, and edits the catalogue.
/// In step STEP, worker 1 raises SIGNAL, or all throw; the first time only.
TEST(Driven, Steps) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("steps", parameter("WORDS", 200'000));
  int64_t total = 0;
  for (uint64_t step = 1; step <= 6; ++step) {
    const Words extra = job.array<uint64_t>("extra", step);
    const Results results =
        job.phase(fmt::format("step {}", step + parameter("RENAME")), [&](Phase& phase) {
          if (job.rank() == 0) say(fmt::format("running step {}", step));
          phase.for_each(array.chunks(), [&](Range range) {
            for (uint64_t& word : array.write(range)) word += step + total % 7;
            phase.sum("total", array.get(range.begin));
          });
          phase.set_attribute("step", std::to_string(step));
          if (step != parameter("STEP") || job.rank() != 1 || !is_first_time("fault")) return;
          if (parameter("SIGNAL") == 0) throw std::runtime_error("out of coffee");
          std::raise(int(parameter("SIGNAL")));
        });
    total += results.integer("total");
    EXPECT_EQ(job.attribute("step"), std::to_string(step));
    EXPECT_EQ(extra.size(), step);
    extra.drop();
  }
  say(fmt::format("total {}", total));
}

/// Tries one candidate after another under the same name. The first fails.
TEST(Driven, GoesOnAfterAFailedPhase) {
  Job job = Job::join();
  int accepted = 0;
  for (int candidate = 1; candidate <= 3 && accepted == 0; ++candidate) {
    try {
      job.phase("try", [&](Phase&) {
        if (candidate == 1) throw JobFailed("no good");
      });
      accepted = candidate;
    } catch (const Error& error) {
      say(error.what());
    }
  }
  say(fmt::format("accepted {}", accepted));
}

TEST(Driven, WaitsForItsFlag) {
  Job job = Job::join();
  job.phase("wait", [&](Phase&) {
    say("waiting");
    wait_for_flag(fmt::format("job {}", parameter("JOB")));
  });
}

}  // namespace
}  // namespace epocharray::test
