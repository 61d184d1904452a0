// What `nbody` writes: the bodies of an input at another time, in the input's order.
#pragma once

#include "trees/files/output.h"
#include "trees/files/point_decoder.h"

namespace epocharray::trees {

/// In the units of the input, and with its convention for velocities. The mass is a Point's.
struct Body {
  Position position{};
  Velocity velocity{};
  float mass = 0;
  /// Only for an output with forces. They include G.
  std::array<double, 3> acceleration{};
  double potential = 0;
};

/// One output of a run. A snapshot that goes to HDF5 is written as a snapshot.
class BodyOutput {
 public:
  /// In a sweep. `bodies` start as copies of the batch's points.
  using Complete = std::function<void(const Batch& batch, std::span<Body> bodies)>;

  /// Collective. `input` must outlive it. `header` starts as `input.header()`; the caller sets its
  /// time or scale factor, and the box and G that the run has used. A path that can't be written is
  /// found out here, so a run that doesn't know its last time yet should make one first, and
  /// abandon it.
  BodyOutput(Job& job, const Destination& destination, const PointDecoder& input,
             const TableHeader& header, bool with_forces = false);

  /// Collective. Writes all rows by a sweep, which leaves the tree as it is, and gives the file its
  /// name. `complete` may convert the velocities, and add the forces. Returns the sweep's results.
  PassResults write(const Tree& tree, const Complete& complete = nullptr) const;
  /// Collective. Removes the partial file.
  void abandon() const { output_.abandon(); }

 private:
  void write_rows(RowShuffle& by_row) const;
  std::size_t body_bytes() const;

  Job& job_;
  const PointDecoder& input_;
  bool with_forces_;
  OutputTable output_;
};

}  // namespace epocharray::trees
