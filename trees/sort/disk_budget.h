// How much of the points may be written anew before their old copy has to go.
#pragma once

#include "epocharray/job.hpp"
#include "trees/passes/layout.h"
#include "trees/passes/schedule.h"

namespace epocharray::trees {

/// Keeps a pass that rewrites the points within three times their size on disk, both copies
/// counted. What blocks take there depends on how they compress, so it is measured. The output is
/// expected to take about what the input does.
class DiskBudget {
 public:
  /// Collective: a small phase. The pass makes the points from `input`; `kept` outlasts it.
  DiskBudget(Job& job, const Layout& layout, std::span<const RawArray> input,
             std::span<const RawArray> kept = {});

  /// Whether the input may stay until all of the output is written.
  bool has_room_for_both() const;
  /// For a pass that discards its input as it goes: as few phases as will do, but at least two, so
  /// that a failure costs no more than half of it.
  Schedule schedule(std::uint64_t items) const;

 private:
  double output() const;

  std::uint64_t lanes_;
  // One copy of each, as a share of the points before compression.
  double input_;
  double kept_;
};

}  // namespace epocharray::trees
