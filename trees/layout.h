// The sizes into which work on a set of points is cut.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::trees {

/// Fixed once and saved, so that all phases agree on it however many workers later run them.
struct Layout {
  std::uint64_t points = 0;
  /// One for each worker that there was at first. See Schedule.
  std::uint64_t lanes = 1;
  std::uint64_t machines = 1;
  std::uint64_t threads_per_lane = 1;
  /// The memory that each thread may take out of the cache to sort in.
  std::uint64_t thread_bytes = 0;
  /// A bucket is a box of space whose points one thread sorts in memory.
  std::uint64_t buckets = 1;
  std::uint64_t max_bucket_points = 0;
  /// The unit of loading and of sweeps. A power of two, so that items are whole blocks or extents.
  std::uint64_t item_points = 1;
  /// One point in this many is sampled.
  std::uint64_t sample_stride = 1;

  std::uint64_t threads() const { return lanes * threads_per_lane; }
  std::uint64_t samples() const { return ceil_div(points, sample_stride); }
  std::uint64_t items() const { return ceil_div(points, item_points); }
  Range item(std::uint64_t index) const {
    return {index * item_points, std::min((index + 1) * item_points, points)};
  }

  static constexpr std::uint64_t ceil_div(std::uint64_t a, std::uint64_t b) {
    return (a + b - 1) / b;
  }
};

/// Collective: a small phase.
Layout plan_layout(Job& job, const std::string& name, std::uint64_t points);

}  // namespace epocharray::trees
