// Each error says what went wrong, and loses nothing.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <vector>

#include "program.h"

namespace epocharray::test {
namespace {

TEST(Errors, AnOverlapNamesTheBytesAndTheRivalAndLeavesNoTrace) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "shared", 12);
  const uint64_t taken = 10 * array.records_per_extent() + 5;
  const Range before{0, taken};
  const Range after{taken + 2, array.size()};
  if (job.rank() == 0) {
    fill(array, {taken, taken + 2}, 1);
    raise_flag("claimed");
  } else if (job.rank() == 1) {
    wait_for_flag("claimed");
    const auto refusal = throws<Overlap>("'shared'", std::to_string(taken * 8 + 8), "rank 0");
    const Range clash{taken + 1, taken + 3};
    const Range batch[] = {{0, 9}, clash};
    const std::vector<uint64_t> ones(array.size(), 1);
    EXPECT_THAT([&] { array.write(clash); }, refusal);
    EXPECT_THAT([&] { array.overwrite(clash); }, refusal);
    EXPECT_THAT([&] { array.discard(clash); }, refusal);
    EXPECT_THAT([&] { array.write_batch(batch); }, refusal);
    EXPECT_THROW(array.put(0, ones), Overlap);
    EXPECT_TRUE(holds(array, all_of(array), 0));
    raise_flag("refused");
  } else {
    wait_for_flag("refused");
    fill(array, job.rank() == 2 ? before : after, 2);
  }
  job.sync();
  EXPECT_TRUE(holds(array, before, 2));
  EXPECT_TRUE(holds(array, {before.end, after.begin}, 1));
  EXPECT_TRUE(holds(array, after, 2));
}

TEST(Errors, PinningTooMuchIsRefusedAtOnceAndTheEpochGoesOn) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 32 * job.size());
  const Range mine = part_of(array, job.rank(), job.size());
  const auto exhausted = throws<CacheExhausted>("worker machine-");
  std::vector<Range> blocks;
  for (uint64_t index = mine.begin; index < mine.end; index = blocks.back().end) {
    blocks.push_back(array.block_of(index));
  }
  std::vector<Checkout<uint64_t>> held;
  EXPECT_THAT(
      [&] {
        for (const Range block : blocks) held.push_back(array.write(block));
      },
      exhausted);
  EXPECT_EQ(held.size(), job.pinnable_bytes() / job.block_bytes());
  EXPECT_THAT([&] { array.read(blocks.back()); }, exhausted);
  held.clear();
  EXPECT_THAT([&] { array.read_batch(blocks); }, exhausted);
  EXPECT_THAT([&] { array.overwrite_batch(blocks); }, exhausted);
  EXPECT_THAT([&] { array.write_batch({&mine, 1}); }, exhausted);
  EXPECT_TRUE(holds(array, mine, 0));
  fill(array, mine, 1);
  job.sync();
  EXPECT_TRUE(holds(array, all_of(array), 1));
}

TEST(Errors, APutOrDiscardIsAllOrNothingWhileAnotherThreadFillsTheCache) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", job.size()),
              other = array_of_extents(job, "b", 32);
  const Range part = part_of(array, job.rank(), job.size()), mine{part.begin + 1, part.end - 1};
  std::jthread hog([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::vector<Checkout<const uint64_t>> held;
      try {
        for (uint64_t index = 0;; index += job.block_bytes() / sizeof(uint64_t))
          held.push_back(other.read({index, index + 1}));
      } catch (const CacheExhausted&) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    }
  });
  const auto tries = [](const auto& call) {
    try {
      return call(), true;
    } catch (const CacheExhausted&) {
      return false;
    }
  };
  std::vector<uint64_t> found(mine.size());
  for (uint64_t round = 1, saved = 0; round <= 100; ++round) {
    const std::vector<uint64_t> words(mine.size(), round % 2 * round);
    if (tries([&] { words[0] == 0 ? array.discard(mine) : array.put(mine.begin, words); }))
      saved = words[0];
    while (!tries([&] { array.get(mine.begin, found); })) std::this_thread::yield();
    ASSERT_EQ(std::ranges::count(found, saved), found.size()) << "in round " << round;
  }
  hog = {};
  job.sync();
}

TEST(Errors, MisusedArraysSayHow) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 10'000);
  const Range beyond{9'999, 10'001};
  const auto out_of_bounds = throws<UsageError>("out of bounds", "'a'");
  std::vector<uint64_t> two(2);
  EXPECT_THAT([&] { array.read(beyond); }, out_of_bounds);
  EXPECT_THAT([&] { array.write({5, 4}); }, out_of_bounds);
  EXPECT_THAT([&] { array.read_batch({&beyond, 1}); }, out_of_bounds);
  EXPECT_THAT([&] { array.put(UINT64_MAX, two); }, out_of_bounds);
  EXPECT_THAT([&] { array.get(beyond.begin, two); }, out_of_bounds);
  EXPECT_THAT([&] { array.discard(beyond); }, out_of_bounds);
  EXPECT_THAT([&] { array.prefetch(beyond); }, out_of_bounds);
  EXPECT_THAT([&] { array.read({0, 5'000}); }, throws<UsageError>("one block"));
  EXPECT_THAT([&] { job.open<double>("a"); }, throws<UsageError>("<u8", "<f8"));
  EXPECT_THAT([&] { job.array<uint64_t>("a", 5); }, throws<UsageError>("10000"));
  EXPECT_THAT([&] { job.open("b"); }, throws<UsageError>("no array 'b'"));
  EXPECT_THAT([&] { Words().read({0, 1}); }, throws<UsageError>("empty"));
  EXPECT_THAT([] { Job::join(); }, throws<UsageError>("already"));
  job.sync();
  EXPECT_THAT([&] { job.array<uint64_t>("", 1); }, throws<UsageError>("name"));
  EXPECT_THAT([&] { job.array({"b", 1, 1 << 30}); }, throws<UsageError>("a block"));
  EXPECT_THAT([&] { job.array<uint64_t>("b", UINT64_MAX); }, throws<UsageError>("blocks"));
  array.drop();
  EXPECT_THAT([&] { array.read({0, 1}); }, throws<UsageError>("dropped"));
  job.sync();
  EXPECT_TRUE(job.arrays().empty());
}

TEST(Errors, AnArrayCannotBeUsedOnceItsJobIsOver) {
  Words array;
  {
    Job job = Job::join();
    array = job.array<uint64_t>("a", 100);
    job.leave();
    EXPECT_THAT([&] { array.drop(); }, throws<UsageError>("after leave"));
    EXPECT_THAT([&] { job.array<uint64_t>("b", 1); }, throws<UsageError>("after leave"));
  }
  EXPECT_THAT([&] { array.read({0, 1}); }, throws<UsageError>("outlived"));
}

TEST(Errors, ASyncWithACheckoutHeldIsRefusedAndCanBeRepeated) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 100);
  auto checkout = array.write({uint64_t(job.rank()), job.rank() + 1U});
  job.sum("workers", 1);
  EXPECT_THAT([&] { job.sync(); }, throws<UsageError>("checkouts still held"));
  checkout[0] = 7;
  checkout.release();
  EXPECT_EQ(job.sync().integer("workers"), job.size());
  EXPECT_EQ(array.get(job.size() - 1), 7U);
}

TEST(Errors, WorkersThatDisagreeAtASyncAllHearOfItAndCanGoOn) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 100);
  job.sync();
  const auto expect_rollback = [&](const char* message, const std::function<void()>& disagree) {
    EXPECT_THAT(
        [&] {
          array.set(job.rank(), 1);
          disagree();
          job.sync();
        },
        throws<UsageError>(message));
    job.recover();
    EXPECT_EQ(array.size(), 100U);
    EXPECT_TRUE(holds(array, all_of(array), 0));
    job.sync();
  };
  expect_rollback("out of step", [&] { array.resize(200 + job.rank()); });
  expect_rollback("'n'", [&] { job.rank() == 1 ? job.max("n", 1) : job.sum("n", 1); });
  expect_rollback("'owner'", [&] { job.set_attribute("owner", std::to_string(job.rank())); });
  expect_rollback("4 MiB", [&] { job.gather_bytes("big", 0, std::vector<std::byte>(2 << 20)); });
}

TEST(Driven, AResultTooLargeToSendIsRefused) {
  Job job = Job::join();
  if (job.rank() == 1) job.gather_bytes("big", 0, std::vector<std::byte>(257 << 20));
  EXPECT_THAT([&] { job.sync(); }, throws<UsageError>("4 MiB"));
}

TEST(Driven, AForkedChildCannotUseTheJobButMayEnd) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 100);
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);  // A child that hangs must not outlive the test.
    const Job ends_in_the_child = std::move(job);
    EXPECT_THAT([&] { array.get(0); }, throws<UsageError>("forked"));
    return;
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  job.sync();
}

/// Writes on until some call throws: nothing says in which one a full disk is noticed.
void overfill(Job& job, const Words& array) {
  fill(array, part_of(array, job.rank(), job.size()), 2);
  job.sync();
}

TEST(Driven, OutOfDisk) {
  Job job = Job::join();
  job.sync();
  // Arrays of one extent for each worker, until there is no room for another.
  const auto name = [](int number) { return "a" + std::to_string(number); };
  int count = 0;
  const auto fill_the_disks = [&] {
    for (;; ++count) overfill(job, array_of_extents(job, name(count), job.size()));
  };
  EXPECT_THAT(fill_the_disks, throws<OutOfDisk>("machine-", "quota", "need"));
  job.recover();
  ASSERT_GT(count, 4);
  EXPECT_FALSE(job.exists(name(count)));
  for (int number = 0; number < count; ++number) {
    const Words array = job.open<uint64_t>(name(number));
    EXPECT_TRUE(holds(array, all_of(array), 2));
    if (number > 0) array.drop();
  }
  job.sync();
  const Words fresh = array_of_extents(job, "fresh", job.size() * (count / 2));
  overfill(job, fresh);
  EXPECT_TRUE(holds(fresh, all_of(fresh), 2));
}

/// Only rank 0 lets the exception end its job.
TEST(Driven, OutOfDiskIsNamedAsTheCauseOfTheJobsEnd) {
  const auto program = [] {
    Job job = Job::join();
    const Words array = array_of_extents(job, "a", 1000);
    const int rank = job.rank();
    for (;;) {
      try {
        job.recover();
        if (rank == 0) fill(array, all_of(array), 1);
        job.sync();
      } catch (const OutOfDisk&) {
        if (rank == 0) throw;
      } catch (const EpochAborted&) {
      } catch (const Fenced&) {
      }
    }
  };
  EXPECT_THAT(program, throws<Error>("out of disk"));
}

TEST(Driven, OutOfDiskInAPhase) {
  Job job = Job::join();
  const Words array = array_of_extents(job, "a", 1000);
  int attempts = 0;
  const auto body = [&](Phase& phase) {
    ++attempts;
    phase.for_each(array.chunks(), [&](Range range) { fill(array, range, 1); });
  };
  EXPECT_THROW(job.phase("too much", body), OutOfDisk);
  EXPECT_LE(attempts, 1);
  job.phase("less", [&](Phase&) { EXPECT_TRUE(holds(array, {0, 100'000}, 0)); });
}

/// The last worker dies, or is stopped until the others have gone on without it.
TEST(Driven, LostWorker) {
  Job job = Job::join();
  const Words array = job.array<uint64_t>("a", 100'000);
  const bool is_victim = job.rank() == job.size() - 1;
  while (job.attribute("step") != "2") {
    try {
      job.recover();
      const uint64_t step = std::stoi(job.attribute("step").value_or("0"));
      if (step == 2) break;
      EXPECT_TRUE(holds(array, all_of(array), step));
      fill(array, part_of(array, job.rank(), job.size()), step + 1);
      if (step == 1 && is_victim && is_first_time("fault")) {
        say("victim " + std::to_string(getpid()));
        std::raise(int(parameter("SIGNAL")));
        array.get(0);
        ADD_FAILURE() << "a worker that the job has left behind could still read";
      }
      job.set_attribute("step", std::to_string(step + 1));
      job.sync();
    } catch (const EpochAborted& error) {
      say(std::string("EpochAborted: ") + error.what());
    } catch (const Fenced& error) {
      say(std::string("Fenced: ") + error.what());
    }
  }
  say("finished");
  wait_for_flag("go on");
}

}  // namespace
}  // namespace epocharray::test
