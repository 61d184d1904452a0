// One worker's random calls of one epoch, each checked against the model as it is made.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <random>

#include "model.h"

namespace epocharray::test {

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}
  uint64_t any() { return engine_() | 1; }
  uint64_t below(uint64_t limit) { return engine_() % limit; }
  bool one_in(uint64_t count) { return below(count) == 0; }
  /// From 1 to `most`, with small numbers as well represented as large ones.
  uint64_t length(uint64_t most) { return 1 + below(std::max<uint64_t>(1, most >> below(12))); }

 private:
  std::mt19937_64 engine_;
};

/// For any number of threads. Each call picks at random one of the API's ways to do what it says.
class RandomCalls {
 public:
  /// `committed` is copied, and then follows this worker's own writes, and nobody else's.
  RandomCalls(Job& job, Model committed);

  const RawArray& array(size_t index) const { return arrays_[index]; }

  /// The ranges must not be empty.
  void gather(Dice& dice, size_t array, const std::vector<Range>& ranges);
  void read(Dice& dice, size_t array, std::vector<Range> ranges);
  void write(Dice& dice, size_t array, std::vector<Range> ranges);
  void discard(size_t array, Range range);

  /// In the order in which writes of the same bytes were made.
  const std::vector<LoggedWrite>& log() const { return log_; }

 private:
  /// Keeps this worker's threads off each other's bytes, as the API demands, but not out of each
  /// other's blocks.
  class Turn;
  struct Busy {
    size_t array = 0;
    std::vector<Range> ranges;
  };

  bool can_pin(size_t array, std::span<const Range> ranges) const;
  void write_in_place(Dice& dice, size_t array, std::span<const Range> ranges, uint64_t version);
  void put(size_t array, Range range, uint64_t version);
  void logged(size_t array, std::span<const Range> ranges, uint64_t version,
              const std::function<void()>& call);

  const int rank_;
  Model model_;
  std::vector<RawArray> arrays_;

  std::mutex mutex_;
  std::condition_variable turn_ended_;
  std::list<Busy> busy_;
  std::vector<LoggedWrite> log_;
};

}  // namespace epocharray::test
