// What the workers do in step, on an array that compresses. Chance alone would never make them
// stampede, or write in strides, so relays and lock-aheads would go unchecked.
#pragma once

#include <random>

#include "operations.h"

namespace promises {

/// One item's share of that, in one attempt. For one thread.
class Crowd {
 public:
  static constexpr std::uint32_t kCellBytes = 128;

  struct Seat {
    std::uint64_t epoch;
    std::uint64_t item;
    std::uint64_t items;
  };
  Crowd(Operations& operations, const Cells& cells, Seat seat, std::uint64_t seed)
      : operations_(operations), cells_(cells), seat_(seat), random_(seed) {}

  /// All read the same few blocks, which some change in every epoch: a relay must pass on neither
  /// its own writes nor an earlier epoch's copy. Call it first, while the workers are together.
  void stampede();
  /// All take turns along one stretch. Some stop early, and some stray into others' turns, so that
  /// lock-aheads are recalled both before and after they are used.
  void interleave();
  /// Rewrites whole blocks, whose encoded forms thereby grow or shrink.
  void rewrite();
  /// Gathers ranges of any array that touch, overlap, or are whole blocks.
  void gather(const Cells& cells);

 private:
  std::uint64_t stretch_of(std::uint64_t epoch) const;
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }

  Operations& operations_;
  const Cells& cells_;
  const Seat seat_;
  std::mt19937_64 random_;
};

}  // namespace promises
