// Loops of phases, which forget their earlier steps.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "program.h"

namespace epocharray::test {
namespace {

struct Count {
  uint64_t steps = 0;
  uint64_t total = 0;
  int64_t workers = 0;
};

std::string name_at(uint64_t step) { return fmt::format("after step {}", step); }

/// Moves a number on to a new array, so that a wrong catalogue or a step too many would show.
void take_step(Job& job, Count& count) {
  const Words before = job.open<uint64_t>(name_at(count.steps));
  const Words after = Words(job.create_with_next_phase(
      {name_at(++count.steps), 1, sizeof(uint64_t), record_type<uint64_t>()}));
  const Results results = job.phase("step", [&](Phase& phase) {
    phase.for_each(1, [&](uint64_t) {
      after.set(0, before.get(0) + 1);
      phase.sum("number", after.get(0));
      phase.gather_bytes("ballast", 0, std::vector<std::byte>(parameter("BALLAST")));
    });
    phase.sum("workers", 1);
    if (count.steps == parameter("STEP") && job.rank() == 3 && is_first_time("fault")) {
      say(fmt::format("victim {}", getpid()));
      std::raise(int(parameter("SIGNAL")));
    }
  });
  before.drop();
  count.total += results.integer("number");
  count.workers = results.integer("workers");
  say(fmt::format("took step {} with {} workers", count.steps, count.workers));
}

/// STEPS steps in an inner loop of three, and then more until all four workers are back.
TEST(Driven, Loop) {
  Job job = Job::join();
  job.array<uint64_t>(name_at(0), 1);
  Count count;
  const auto goes_on = [&] { return count.steps < parameter("STEPS") || count.workers < 4; };
  job.loop(parameter("RENAME") == 0 ? "outer" : "other", count, goes_on, [&] {
    const uint64_t end = count.steps + 3;
    job.loop(
        "inner", count, [&] { return count.steps < end; }, [&] { take_step(job, count); });
    job.set_progress(fmt::format("{} steps taken", count.steps), count.steps, parameter("STEPS"));
  });
  EXPECT_EQ(count.total, count.steps * (count.steps + 1) / 2);
  ASSERT_EQ(job.arrays().size(), 1U);
  EXPECT_EQ(job.arrays()[0].name, name_at(count.steps));
  say(fmt::format("ended at step {}", count.steps));
}

TEST(Loops, AnExceptionLeavesTheLoopAndPhasesMayFollow) {
  Job job = Job::join();
  int steps = 0;
  const auto step = [&] {
    job.phase("step", [&](Phase&) { EXPECT_THROW(job.loop("inside", {}), UsageError); });
    if (++steps == 3) throw std::range_error("enough");
  };
  EXPECT_THROW(job.loop(
                   "endless", steps, [] { return true; }, step),
               std::range_error);
  job.loop(
      "empty", steps, [] { return false; }, step);
  EXPECT_EQ(job.phase("after", [&](Phase& phase) { phase.max("steps", steps); }).integer("steps"),
            3);
}

}  // namespace
}  // namespace epocharray::test
