// The constants of the error control, fitted on the main job's points: journal/gravity-errors.md.
// They trade time for accuracy. No value of them can make a source be missed or counted twice.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace epocharray::trees::gravity::tuning {

/// The accuracy that the solver aims at. At a coarse one, a point's error could be nearly as large
/// as its neighbours' forces, and would then hide that its own pulls cancel.
inline double aim_for(double accuracy) {
  return std::min(accuracy, 3e-3 * std::pow(accuracy / 3e-3, 0.2));
}
/// A lower tolerance makes for more interactions, so the total error falls more slowly than the
/// tolerance does.
inline double tolerance_for(double accuracy) {
  return 1e-3 * std::pow(aim_for(accuracy) / 1e-3, 1.75);
}
/// A factor on the tolerance. Among few points, a point's neighbours contribute more of its force,
/// and errors are larger.
inline double share_among(double points) {
  return std::clamp(std::pow(points / 1e6, 0.15), 0.5, 1.0);
}
/// The factor in a periodic box, where all pulls partly cancel.
inline double periodic_share_among(double points) { return 0.5 * std::pow(share_among(points), 2); }

/// A factor on how many sources may be open at once. The near field grows with the accuracy.
inline double room_for(double accuracy) { return std::sqrt(1e-3 / aim_for(accuracy)); }

// The estimated error that one interaction may have, in units of tolerance x |acceleration|, for
// each level of targets. The estimate is far above the typical error, hence factors above 1.
inline constexpr float kRegionShare = 2.0f;
inline constexpr float kLeafShare = 8.0f;
inline constexpr float kGroupShare = 21.0f;
inline constexpr float kPointShare = 8.0f;
/// The same, if the distance is that to the box of a group and not to its points.
inline constexpr float kBoxShare = 24.0f;
/// A source whose radius is below this share of a group's is also tested against the group's
/// points.
inline constexpr float kSmallBesideBox = 0.5f;
/// For walk_points. It is lower than kPointShare, because in a group each point also benefits from
/// the sources that are opened for nearer points.
inline constexpr float kLonePointShare = 0.5f;
/// A factor for the groups of a leaf that is solved in parts. Their points lie so far apart that
/// one estimate of the acceleration serves them badly.
inline constexpr float kWideShare = 0.25f;
/// Coincident points all have the same error, so the rms does not average it out. Their tolerance
/// is multiplied by this.
inline constexpr float kCoincidentShare = 0.02f;

/// If more than kManyRepeats of a call's points repeat a position, cells are lumpier than the
/// estimate expects, and the tolerance is multiplied by kRepeatsShare.
inline constexpr double kManyRepeats = 0.2;
inline constexpr float kRepeatsShare = 0.4f;

/// The share of the squared softening that does not count as distance in that estimate.
inline constexpr float kSofteningDiscount = 0.95f;
/// Multipoles are taken as Newtonian while the square of softening / r is below this.
/// They then err by about a quarter of it.
inline float newtonian_for(float tolerance) { return std::max(1e-6f, 0.2f * tolerance); }
/// Errors are larger near the joints of the spline. The tolerance of cells smaller than its reach
/// is multiplied by this.
inline constexpr float kSplineShare = 0.25f;
/// How much more a source counts in the error estimate if all of its mass lies on a line, or in a
/// plane.
inline constexpr float kNeedleWeight = 8.0f;
inline constexpr float kSheetWeight = 1.0f;
/// And more again if it is very flat, as a few points or clumps are.
inline constexpr float kFlatWeight = 3.0f;
/// The same for its skew: the squares of its third moments, over the cube of its second.
inline constexpr float kSkewWeight = 2.0f;
/// A source with less skew than this is smooth or part of a lattice. Its error then has the same
/// sign as its neighbours' errors, and they add up.
inline constexpr float kRegularSkew = 5e-4f;
inline constexpr float kRegularWeight = 0.8f;
/// Where an acceleration is below kDiskShare of the sum of the near pulls' magnitudes, as in a
/// disk, the tolerance falls with the square of the acceleration. That extra factor is at least
/// kLeastDiskDiscount.
inline constexpr float kDiskShare = 1.0f;
inline constexpr float kLeastDiskDiscount = 0.2f;
/// A factor on the tolerances of targets whose radius is at most kSoftenedReach Plummer lengths.
inline constexpr float kSoftenedShare = 0.25f;
inline constexpr float kSoftenedReach = 12.0f;

/// A source counts kClumpWeight times if its spread is at most kClumpSize of the target's radius,
/// and it gives at least kClumpPull of the acceleration.
inline constexpr float kClumpWeight = 5.0f;
inline constexpr float kClumpSize = 0.25f;
inline constexpr float kClumpPull = 0.01f;

/// For the tolerance, an acceleration counts as at most this many times the potential over the
/// distance of the sources.
inline constexpr float kMostOverPotential = 1;

/// A source is opened, rather than handed down, for targets below this share of its radius.
inline constexpr float kOpeningRatio = 0.7f;

/// A point's near field is summed in float64 if rounding may have used this share of the accuracy.
inline constexpr float kRoundingShare = 0.2f;
/// One source alone is summed in float64 if it may use this part of that share.
inline constexpr float kOneSourceShare = 0.3f;
/// A pair takes the processor's estimate of a square root as it is, if that errs by at most this
/// share of the accuracy, and the pair pulls by at most kMostRoughPull of the acceleration. So a
/// binary or a planet keeps all its digits. Below kLeastRoughPull, too many would be done twice.
inline constexpr float kRoughRootShare = 0.25f;
inline constexpr float kMostRoughPull = 0.5f;
inline constexpr float kLeastRoughPull = 0.15f;
/// So would they if the spline reached further than this share of a group's radius.
inline constexpr float kMostRoughReach = 0.5f;
/// A smaller set is summed mostly by pairs, whose error would show, and gains nothing from speed.
inline constexpr std::uint64_t kLeastPointsForRoughRoots = 4096;
/// A point is redone if its acceleration was overestimated by this factor.
inline constexpr float kWeakRatio = 5.0f;
/// It is also redone if it is below this in the solver's units, where float32 loses light sources.
inline constexpr float kFaintest = 1e-22f;
/// The error that float32 leaves in the pull of a cell, with a margin.
inline constexpr double kRoundingOfCells = 0x1p-22;
/// Even float64 leaves an error of this share of the pulls that make up an acceleration.
inline constexpr double kRoundingOfPulls = 1e-14;
/// A whole call is repeated if its accelerations were overestimated by this factor, as an rms.
inline constexpr float kOverestimate = 1.4f;
/// In that rms, no point's factor counts as more than this.
inline constexpr float kMostOverestimate = 8.0f;

// The measurement of the error: journal/gravity-measured.md.
/// The tolerances of the walks that an error is measured against, as shares of the solver's.
inline constexpr double kWalkShares[] = {0x1p-2, 0x1p-5, 0x1p-8, 0x1p-11, 0x1p-14};
/// A call can pass on one walk with this share. Only its rejection needs the others.
inline constexpr double kSampleWalkShare = 1;
/// The accuracy that a call's weak points are redone with, if they are that share of its points.
/// Where they are few it is coarser, yet they add at most 0.02 to the mean squared error, in units
/// of the accuracy. Beyond 0.01, an error could hide that a point's pulls cancel.
inline double accuracy_for_weak(double accuracy, double share) {
  return std::max(accuracy, std::min({accuracy * std::sqrt(0.02 / share), 8 * accuracy, 0.01}));
}
/// Two forces agree if they differ by at most this share of the accuracy.
inline constexpr double kAgreement = 0.7;
/// A call's first sample has one point in kPointsPerSample, but at least kLeastSample, and at least
/// the call's share of kWholeSample.
inline constexpr std::uint64_t kPointsPerSample = 680;
inline constexpr std::uint64_t kLeastSample = 6;
inline constexpr std::uint64_t kWholeSample = 192;
/// The sample doubles until its rms error is below these shares of the accuracy, of which there is
/// one for each size: journal/gravity-sample.md.
inline constexpr double kPassingShares[] = {0.65, 0.7, 0.8, 0.85};
/// From the second size on, an error of this many times the accuracy needs no more evidence.
inline constexpr double kFailingShare = 2;
/// Calls take turns at measuring while a step's pooled error is below this share of the accuracy.
/// That is before any call has run again, and includes the walks' own error.
inline constexpr double kTrustedShare = 0.7;
/// Then one stretch of kPointsPerTurn in so many is measured, which leaves at least kWholeSample.
inline std::uint64_t rotation_period_for(std::uint64_t points) {
  return std::clamp<std::uint64_t>(points / (kPointsPerSample * kWholeSample), 1, 8);
}
inline constexpr std::uint64_t kPointsPerTurn = 1 << 14;
/// Factors on the tolerance, for the tries of a call. After the last, every point gets a walk.
inline constexpr float kTries[] = {1, 1.0f / 8, 1.0f / 64};
/// Near a lump of mass, a mesh errs by a share of the lump's pull. A point is redone if that pull
/// is this many times its acceleration.
inline constexpr double kMeshNeutralRatio = 10;
/// Its error is typically 0.15 of the accuracy times that ratio, and at worst 2.3. So the mildest
/// stay as they are, while the squares of their ratios add up to this share of the call's points.
inline constexpr double kMildNeutralShare = 0.1;
/// If a call has more of the others, as on the node of a plane wave, they are redone only if a
/// sample shows that they would add over kNeutralShare of the squared accuracy to its mean squared
/// error.
inline constexpr std::size_t kFewNeutralPoints = 128;
inline constexpr std::uint64_t kNeutralSample = 8;
inline constexpr double kNeutralShare = 0.25;
/// A mesh is measured once, on so many points, against one whose reach is so many cells.
inline constexpr std::uint64_t kMeshSample = 256;
inline constexpr double kWitnessReach = 13;
/// Unless its error is below kClearShare of the accuracy, so many finer ones are tried. The last
/// may use kPassingShare.
inline constexpr double kClearShare = 0.6;
inline constexpr double kPassingShare = 0.8;
inline constexpr int kMostFinerMeshes = 2;

// In a periodic box. Precisions are errors of the acceleration, in units of the mean density times
// the longest side: journal/gravity-periodic.md.
/// What float32 allows.
inline constexpr double kFinestPrecision = 1e-7;
/// What is asked of the finest far images. No sample can measure their error, and on a line or a
/// sheet of even points it is ten times what was asked.
inline constexpr double kFinestFarPrecision = 1e-8;
/// The precision of the far images in a call's first run, as a share of the accuracy.
inline constexpr double kCoarseFarShare = 0.02;
/// The part of the allowed error that the far images may use.
inline constexpr double kFarShare = 0.2;
/// The tide of the far images and the background, over the mean density.
inline constexpr float kFarTide = 8;
/// The part of the allowed error that may go to taking their field as uniform across a group.
inline constexpr float kUniformFarShare = 1;
/// Enough for the worst case, in which all mass lies on a corner.
inline int far_degree_for(double precision) { return std::ceil(-3 * std::log10(precision) - 2); }
/// The largest radius of a cell that is represented by its multipole, over the longest side.
inline double far_cell_for(double precision) { return 3 * std::pow(precision, 0.25); }
/// Weaker accelerations than this are not distinguished from 0. The unit is the pull of a mean mass
/// at the mean spacing.
inline constexpr double kLeastPull = 0.02;
/// The same with the limit of float32, over the mean density.
inline double least_acceleration(double spacing, double longest_side, double accuracy) {
  return std::max(kLeastPull * spacing, 2 * kFinestPrecision / accuracy * longest_side);
}
/// Where an acceleration is less than this share of the sum of its pulls' magnitudes, so many cells
/// are near the tolerance that the tolerance must fall faster than the acceleration.
inline constexpr float kCancellingShare = 0.7f;
/// How much more a source counts in the error estimate for each face of the box that it lies on.
inline constexpr float kFaceWeight = 1.4f;
/// kFaceWeight applies to sources whose spread is at most this share of the box.
inline constexpr double kWidestCutClump = 0.1;
/// A factor on the tolerance of a repeated run, which knows the accelerations from the run before.
inline constexpr float kRepeatShare = 0.12f;
inline constexpr int kMostRepeats = 4;
/// The tidal field of the surrounding points at the mean density, in units of that density. The
/// rounding error that it causes is tolerated, since otherwise no lattice would pass the check.
inline constexpr float kMeanTide = 100;

// The mesh, in a periodic box that is even enough: journal/gravity-periodic.md.
inline constexpr std::uint64_t kLeastMeshPoints = 1000;
/// The reach is in cells, or in mean spacings of the points if those are wider.
inline double mesh_reach_for(double accuracy) { return 1.5 - std::log10(accuracy); }
inline double mesh_sharpness_for(double accuracy) { return 4.5 - 2.5 * std::log10(accuracy); }
/// A mesh is made unless more than 40% of the points are in groups of this many times the mean
/// density.
inline constexpr double kClumpDensity = 6;
/// A call uses the mesh if the density within reach of its points is at most this many times the
/// mean.
inline constexpr double kMostCrowding = 8;
/// By how much squared Plummer lengths may differ, over the accuracy and the squared mean spacing.
inline constexpr double kNeglectedSoftening = 1;

// The prefetcher expects a source to be opened for a leaf if they are closer than kPrefetchOwnReach
// radii of the leaf plus kPrefetchReach of the source. A source's size here is its radius over the
// leaf's.
inline constexpr float kPrefetchOwnReach = 0.6f;
inline constexpr float kPrefetchReach = 1.7f;
inline constexpr float kPrefetchSmallest = 0.25f;
/// For sources of at least this size, the reach is kPrefetchLargeReach instead; and in one of every
/// kPrefetchFarPeriod walks it is kPrefetchFarReach.
inline constexpr float kPrefetchLarge = 5.0f;
inline constexpr float kPrefetchLargeReach = 1.1f;
inline constexpr float kPrefetchFarReach = 2.7f;
inline constexpr int kPrefetchFarPeriod = 16;
/// It does not look into a source of at most so many points if all of those are cached.
inline constexpr std::uint64_t kPrefetchWholePoints = 4096;

}  // namespace epocharray::trees::gravity::tuning
