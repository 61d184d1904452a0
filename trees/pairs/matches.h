// All pairs of points within a radius, as in a cross-match. They need not fit in memory.
#pragma once

#include <cmath>
#include <compare>

#include "dataflow/passes/offsets.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// Matches are ordered by query, then nearest first, and then by reference.
struct Match {
  static constexpr char kRecordType[] =
      "[('id', '<u8'), ('distance', '<f8'), ('reference_id', '<u8')]";

  std::uint64_t id;
  double distance;
  std::uint64_t reference_id;

  friend auto operator<=>(const Match&, const Match&) = default;
  static void sort(std::span<Match> matches);
};

/// The pairs for which the root of Space::squared_distance is at most `radius`. They are counted
/// first, which is quick however many there are, so the caller can see whether it has room for
/// them.
class Matches {
 public:
  /// Collective: a sweep that counts. The trees must outlive this object. Without `references` it
  /// matches different points of the one tree, each pair once and with the lower id first.
  Matches(Job& job, const std::string& name, const Tree& queries, const Tree* references,
          double radius);

  /// Turns a squared distance into the one that is stored and sorted by. It must not be negative.
  using Measure = std::function<double(double squared)>;

  std::uint64_t size() const { return offsets_.total(); }

  /// Collective. Call exactly one of these two. `store` is a sweep that makes the array `name`,
  /// with the pairs in no particular order. SortedRecords can sort them.
  Array<Match> store(const Measure& measure = [](double squared) {
    return std::sqrt(squared);
  }) const;
  void abandon() const { offsets_.drop(); }

 private:
  Job& job_;
  std::string name_;
  const Tree& queries_;
  const Tree* references_;
  double radius_;
  Offsets offsets_;  // Where each item's pairs start.
};

}  // namespace epocharray::trees
