// Tells the cells how their mass is divided among the kinds.
#pragma once

#include <memory_resource>

#include "trees/gravity/softening.h"

namespace epocharray::trees::gravity {

class Mixer {
 public:
  /// `kinds` must outlive this, and this the cells.
  Mixer(const Kinds& kinds, Kernel kernel, const Units& units);

  Softening softening_for(int kind) const;
  Mix mix_of(const KindShares& shares, int kind) const;

  /// Only cells of several kinds take any `memory`.
  void describe(Cell& cell, const KindShares& shares, std::pmr::memory_resource& memory) const;
  /// For the cells and bunches that a PatchExpander has just made of `points`.
  void describe_patch(std::span<Cell> cells, std::span<Bunch> bunches,
                      std::span<const SourcePoint> points, std::pmr::memory_resource& memory) const;

 private:
  using Mixes = std::array<Mix, Settings::kMostLengths>;

  const Kinds& kinds_;
  Kernel kernel_;
  std::array<double, Settings::kMostLengths> lengths_{};  // In the solver's units.
  std::array<Mixes, Settings::kMostLengths> pure_{};      // For a cell of each single kind.
};

}  // namespace epocharray::trees::gravity
