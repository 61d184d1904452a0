// From the velocities that a cosmological snapshot stores to peculiar ones.
#pragma once

#include "trees/files/point_decoder.h"

namespace epocharray::trees {

class PeculiarVelocities {
 public:
  /// A `completed` cosmology replaces the header's, and has its H0 in the input's units already.
  explicit PeculiarVelocities(const PointDecoder& input,
                              const std::optional<Cosmology>& completed = std::nullopt);

  /// What a decoded velocity is multiplied by, and the unit that it then has.
  double factor() const { return factor_; }
  const std::string& unit() const { return unit_; }
  /// The header's cosmology, for an output with those velocities. Its H0 is in the units of the
  /// columns that are read, or 0 if the header's units don't convert to those.
  const std::optional<Cosmology>& cosmology() const { return cosmology_; }

 private:
  double factor_ = 1;
  std::string unit_;
  std::optional<Cosmology> cosmology_;
};

}  // namespace epocharray::trees
