// How long the program waited for its checkouts, by the time of day.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

namespace epocharray::monitoring {

/// The checkouts of a few seconds. A call that checks out several blocks at once counts as one
/// checkout.
struct CheckoutSlice {
  static constexpr int kBinsPerDoubling = 4;
  /// From a microsecond to over an hour.
  static constexpr int kBins = 32 * kBinsPerDoubling;
  static int bin_of(double wait_s);

  int64_t unix_s = 0;  ///< When it began: a multiple of `seconds`.
  int64_t seconds = 0;
  /// The checkouts that succeeded, and a histogram of the waits of those that had to wait.
  uint64_t checkouts = 0;
  std::map<int, uint64_t> waits;
  /// Those that ended in an abort instead. They have waited for the failure to be noticed.
  uint64_t interrupted = 0;
  double longest_interrupted_s = 0;

  uint64_t waited() const;
  /// The wait that no more than `count` checkouts exceeded, rounded up by at most a fifth.
  double wait_s_exceeded_by(uint64_t count) const;
};

/// A bounded series of slices. When there are too many, adjacent ones are merged into slices of
/// twice the length.
struct CheckoutTimes {
  static constexpr int64_t kShortestSliceSeconds = 4;
  static constexpr size_t kMaxSlices = 160;

  /// In order, all equally long, and without the empty ones.
  std::vector<CheckoutSlice> slices;

  /// The slice's length must be kShortestSliceSeconds times a power of two. Its start is rounded
  /// down.
  void add(const CheckoutSlice& slice);
  void add(const CheckoutTimes& other);
  /// The waits of all slices whose middle lies in this span of time, as one slice.
  CheckoutSlice waits_between(double from_unix_s, double to_unix_s) const;
};

}  // namespace epocharray::monitoring
