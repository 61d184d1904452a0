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
    const Velocity64 velocity =
        has_remainders_ ? velocity64_of(state)
                        : Velocity64{state.velocity[0], state.velocity[1], state.velocity[2]};
    const auto to = [&](int axis) {
      return before.position[axis] + rounded_product(velocity[axis], dt_);
    };
    const Position position{to(0), to(1), to(2)};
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
