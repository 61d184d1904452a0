#include <atomic>
#include <latch>
#include <thread>

#include "bench/array/benchmarks.h"
#include "bench/array/data.h"
#include "bench/measure/stopwatch.h"

namespace epocharray::bench {
namespace {

constexpr int kThreads = 16;
constexpr int kStepsPerClockReading = 4096;

template <class Step>
double steps_per_second(double seconds, Step step) {
  const Stopwatch watch;
  double steps = 0;
  for (; watch.seconds() < seconds; steps += kStepsPerClockReading) {
    for (int index = 0; index < kStepsPerClockReading; ++index) step();
  }
  return steps / watch.seconds();
}

}  // namespace

Figures hit(Job& job, const HitOptions& options) {
  const Words array = create(job, "bench-hit", 1);
  write_version(job, array, options.seed);
  const Range block = block_range(array, 0);
  const uint64_t expected = word_at(options.seed, 0);

  const Results results = job.phase("hit", [&](Phase& phase) {
    if (job.rank() != 0) return;
    std::atomic<bool> wrong = false;
    const auto hits_per_second = [&] {
      return steps_per_second(options.seconds, [&] {
        if (array.read(block)[0] != expected) wrong = true;
      });
    };
    std::atomic<int> counter = 0;
    phase.sum("atomic", steps_per_second(options.seconds, [&] { ++counter, --counter; }));
    phase.sum("alone", hits_per_second());
    {
      std::latch start(kThreads);
      std::vector<std::jthread> threads;
      for (int index = 0; index < kThreads; ++index) {
        threads.emplace_back([&, sums = phase.reductions()] {
          start.arrive_and_wait();
          sums.sum("together", hits_per_second());
        });
      }
    }
    if (wrong) throw std::runtime_error("a hit gave a wrong answer");
  });
  array.drop();
  return {{"ns", 1e9 / results.real("alone")},
          {"scaling_16_threads", results.real("together") / results.real("alone")},
          {"atomic_inc_dec_ns", 1e9 / results.real("atomic")}};
}

}  // namespace epocharray::bench
