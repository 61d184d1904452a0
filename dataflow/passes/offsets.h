// Running totals of many sizes, such as where each bucket's points start.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// The prefix sums of the sizes of consecutive *parts*. There may be millions of parts, so the sums
/// lie in an array and are read through the cache. A worker keeps only a few thousand of them in
/// its own memory. A copy refers to the same array. Thread-safe.
class Offsets {
 public:
  /// Fills in the sizes of some consecutive parts. It is called in a phase, from many threads.
  using Measure = std::function<void(Range parts, std::span<std::uint64_t> sizes)>;

  /// What a worker keeps beside the array. A *chunk* is the parts that one thread measures.
  struct Totals {
    std::vector<std::uint64_t> chunk_starts{0};
    std::uint64_t largest = 0;
  };

  Offsets() = default;
  /// Reopens offsets that were computed earlier.
  Offsets(Array<std::uint64_t> ends, Totals totals);
  /// Collective: one phase, which makes the array `name`.
  Offsets(Job& job, const std::string& name, std::uint64_t parts, const Measure& measure);

  const std::string& name() const { return ends_.name(); }
  const Totals& totals() const { return totals_; }
  std::uint64_t total() const { return totals_.chunk_starts.back(); }
  std::uint64_t largest() const { return totals_.largest; }

  /// These read the array, and so work only inside a phase. `start` also accepts the number of
  /// parts, and then returns the total.
  std::uint64_t start(std::uint64_t part) const;
  Range operator[](std::uint64_t part) const { return {start(part), start(part + 1)}; }
  /// The part whose range contains `index`, which must be below the total.
  std::uint64_t holding(std::uint64_t index) const;

  /// Collective.
  void drop() const { ends_.drop(); }
  const RawArray& array() const { return ends_; }

 private:
  Array<std::uint64_t> ends_;  // Each counts from its chunk's start.
  std::uint64_t parts_ = 0;
  std::uint64_t chunk_parts_ = 1;
  Totals totals_;
};

}  // namespace epocharray::dataflow
