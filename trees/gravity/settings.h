// What goes into a force evaluation, and what comes out. The gravitational constant is 1.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

namespace epocharray::trees::gravity {

/// How a close pair's attraction is softened. For both, the length is the Plummer-equivalent one,
/// as in GADGET's parameter files: a unit mass has a potential of -1 / length at its own place.
enum class Kernel {
  plummer,  ///< A pair attracts as if it were one length apart in a fourth dimension.
  spline,   ///< Monaghan and Lattanzio's cubic spline, which is exactly Newtonian from 2.8 lengths.
};

/// The softening length of the points whose ids run from `first_id` up to the next kind's.
struct KindSoftening {
  std::uint64_t first_id = 0;
  double length = 0;
  /// A limit that may change from step to step on one tree, as a physical length does in comoving
  /// coordinates. Kinds whose limits are equal must stay so.
  double at_most = std::numeric_limits<double>::infinity();

  double limited() const { return length < at_most ? length : at_most; }
};

struct Settings {
  static constexpr double kFinestAccuracy = 1e-5;
  static constexpr double kCoarsestAccuracy = 0.1;
  static constexpr int kMostLengths = 8;  ///< The most distinct softening lengths.

  /// The length for all points that `kinds` does not cover. If it is 0, coincident points ignore
  /// each other.
  double softening = 0;
  /// A bound on the rms of |error| / |acceleration|. The solver aims at about 0.6 of it, measures
  /// the error on a sample, and works more finely where that is above 0.85 of it.
  double accuracy = 1e-3;
  Kernel kernel = Kernel::plummer;
  /// In ascending order of `first_id`. A pair of points with unequal lengths uses the larger. If
  /// there are kinds, the tree must have been built for these settings: see MultipoleSummarizer.
  std::vector<KindSoftening> kinds = {};
  /// In a box, the pull of the far images is right only to 0.02 x `accuracy` of the mean density
  /// times the side. A solver then starts five times sooner. It is off since weak forces would miss
  /// their accuracy. Substeps turn it on, since a smooth error cancels between their kicks
  /// (journal/individual-steps.md).
  bool has_coarse_images = false;
  /// The points are the fast part of a system that has been judged as a whole. So it does not
  /// matter if their pulls on each other are too weak for float32, or too weak to bind them.
  bool is_part = false;
};

/// Which calls of a solver measure their error. By default all do.
struct Rotation {
  /// Whether the last forces on nearly these positions were well within their accuracy, without a
  /// second try. In a large tree, calls that show no sign of trouble then take turns.
  bool is_trusted = false;
  std::uint64_t turn = 0;  ///< One more than for those forces.
};

/// What all other points do to one.
struct Force {
  static constexpr char kRecordType[] = "[('acceleration', '<f4', (3,)), ('potential', '<f4')]";

  std::array<float, 3> acceleration{};
  float potential = 0;
};

/// How much a solver has done. An interaction is 16 pairs of a source cell and a target.
struct Work {
  std::uint64_t far_interactions = 0;    ///< Multipole to local, for leaves and larger cells.
  std::uint64_t near_interactions = 0;   ///< Multipole to local, for groups.
  std::uint64_t point_interactions = 0;  ///< Multipole to point.
  std::uint64_t group_pairs = 0;         ///< Point to point.
  std::uint64_t close_points = 0;        ///< Summed in float64, since a neighbour was too close.
  std::uint64_t weak_points = 0;         ///< Redone, since their force nearly cancelled.
  std::uint64_t wide_leaves = 0;         ///< Solved in parts, since they have so many sources.
  std::uint64_t split_calls = 0;         ///< Calls that were split for the same reason.
  /// In calls that ran again, since most of their forces cancelled.
  std::uint64_t repeated_points = 0;
  std::uint64_t measured_points = 0;  ///< Solved by a Reference too, to measure the error.
  /// The points that the calls' first samples stand for, and the sum of their squared errors as
  /// those samples estimate it, in units of the accuracy. That is before any call runs again.
  std::uint64_t surveyed_points = 0, surveyed_squares = 0;
  std::uint64_t missed_points = 0;   ///< In calls that ran again, since that error was too large.
  std::uint64_t walked_points = 0;   ///< Left to the Reference, since no try was good enough.
  std::uint64_t mesh_points = 0;     ///< Solved with a mesh instead of multipoles.
  std::uint64_t overflow_bytes = 0;  ///< Of cells that had no room in the solver's memory.

  std::uint64_t interactions() const {
    return far_interactions + near_interactions + point_interactions + group_pairs;
  }
};

}  // namespace epocharray::trees::gravity
