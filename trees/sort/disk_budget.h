// How much of the points may be written anew before their old copy has to go.
#pragma once

#include "dataflow/passes/layout.h"
#include "dataflow/passes/schedule.h"
#include "epocharray/job.hpp"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// Keeps a pass that rewrites the points within three times their size on disk, both copies
/// counted. What blocks take there depends on how they compress, so it is measured. The output is
/// expected to take about what the input does.
class DiskBudget {
 public:
  /// What a pass finds on the disks, and what it adds.
  struct Rewrite {
    std::vector<RawArray> consumed;     ///< It writes these anew, and discards them as it goes.
    std::vector<RawArray> kept = {};    ///< It writes these anew too, but they stay to its end.
    std::vector<RawArray> beside = {};  ///< These only stay.
    double added_bytes = 0;             ///< For each point.
    /// Whether it may add far more than that. It then takes at least two phases, so that it can
    /// give up what it adds after the first.
    bool is_guess = false;
  };

  /// Collective: a small phase, unless the points are very few.
  DiskBudget(Job& job, const Layout& layout, const Rewrite& rewrite);

  /// Whether the input may stay until all of the output is written.
  bool has_room_for_both() const;
  /// Whether a moderate number of phases keeps the pass within the budget.
  bool is_possible() const;
  /// For a pass that discards its input as it goes: as few phases as will do, and about equal.
  Schedule schedule(std::uint64_t items) const;

 private:
  /// The share that is done after each phase, if none has more than `most` of the `waves`.
  std::vector<double> cut(double waves, double most) const;

  double least_phases_;
  double budget_;
  std::uint64_t shards_;
  std::uint64_t workers_;
  bool is_negligible_;
  // One copy of each, as a share of the points before compression.
  double input_ = 0;
  double kept_ = 0;
  double output_ = 0;
};

}  // namespace epocharray::trees
