// The drift of a step, arranged for loops over many points.
#pragma once

#include "trees/remainders.h"

namespace epocharray::trees {

/// It is small, so that a loop can keep a copy in registers. `space` must outlive it.
class Drift {
 public:
  enum class End {
    usual,  ///< Inside the usual box.
    anywhere,
    unusable
  };

  /// Most points are expected to end inside `usual`.
  Drift(const Space& space, double dt, bool has_remainders, const Box& usual = kUsableBox)
      : space_(&space), usual_(space.clip(usual)), dt_(dt), has_remainders_(has_remainders) {}

  /// `state` is the point's after its kick. `into` must not be `before`.
  [[gnu::always_inline]] End move(const Point& before, const PointState& state, Point& into) const {
    // An array of velocities would pass through memory, and stall the loads that follow.
    double x = state.velocity[0], y = state.velocity[1], z = state.velocity[2];
    if (has_remainders_) {
      const Velocity64 exact = velocity64_of(state);
      x = exact[0];
      y = exact[1];
      z = exact[2];
    }
    const auto to = [&](int axis, double velocity) {
      return before.position[axis] + rounded_product(velocity, dt_);
    };
    const Position position{to(0, x), to(1, y), to(2, z)};
    into = {before.id, position, state.velocity, before.mass, state.neighbourhood, state.user};
    if (usual_.surrounds(position)) [[likely]]
      return End::usual;
    into.position = space_->wrap(into.position);
    return is_usable(into.position) ? End::anywhere : End::unusable;
  }

 private:
  const Space* space_;
  Box usual_;
  double dt_;
  bool has_remainders_;
};

}  // namespace epocharray::trees
