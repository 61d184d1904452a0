// A job that holds still while ../test_watching.py looks at it.
#include <csignal>
#include <thread>

#include "program.h"

namespace epocharray::test {
namespace {

constexpr uint64_t kItems = 40;
constexpr uint64_t kHeldItem = 7;
constexpr uint64_t kHotBlock = 5;

TEST(Driven, Watched) {
  Job job = Job::join();
  const Words words = array_of_extents(job, "<words>", 8);
  job.phase("fill", [&](Phase& phase) {
    phase.for_each(words.chunks(), [&](Range range) { fill(words, range, 1); });
  });
  job.phase("crowd", [&](Phase&) {
    EXPECT_TRUE(holds(words, words.block_of(kHotBlock * words.records_per_block()), 1));
  });
  job.phase("share a block", [&](Phase&) { words.set(job.rank(), 0); });
  job.phase("dawdle 1/2", [](Phase&) {});
  job.phase("dawdle 2/2", [&](Phase& phase) {
    phase.for_each(kItems, [](uint64_t item) {
      if (item != kHeldItem) return;
      say("holding");
      wait_for_flag("go on");
    });
  });
}

TEST(Driven, SmallCalls) {
  Job job = Job::join();
  const Words words = job.array<uint64_t>("words", 20 * job.cache_bytes() / sizeof(uint64_t));
  job.phase("fill", [&](Phase&) { fill(words, part_of(words, job.rank(), job.size()), 1); });
  std::vector<uint64_t> indices(3000);
  for (uint64_t at = 0; at < indices.size(); ++at) {
    indices[at] = word_at(at, 1) % (words.size() / job.size()) * job.size() + job.rank();
  }
  std::vector<uint64_t> values(indices.size());
  job.phase("get singly", [&](Phase&) {
    for (const uint64_t index : indices) words.get(index);
  });
  job.phase("gather", [&](Phase&) { words.gather(indices, values); });
  job.phase("write singly", [&](Phase&) {
    for (const uint64_t index : indices) words.write({index, index + 1})[0] += 1;
  });
  job.phase("scatter", [&](Phase&) { words.scatter(indices, values); });
}

TEST(Driven, ReadsThroughAFailure) {
  Job job = Job::join();
  const Words words = array_of_extents(job, "words", 8);
  job.phase("fill", [&](Phase&) { fill(words, part_of(words, job.rank(), job.size()), 1); });
  const uint64_t generation = job.generation();
  job.phase("read", [&](Phase&) {
    for (uint64_t read = 0; read < parameter("READS"); ++read) words.get(read % words.size());
    if (job.generation() != generation || !is_first_time("pass " + std::to_string(job.rank()))) {
      return;
    }
    if (job.rank() == 1) std::raise(SIGKILL);
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) words.get(0);
  });
}

}  // namespace
}  // namespace epocharray::test
