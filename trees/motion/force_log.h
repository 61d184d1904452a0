// The log of what one step does to the points of one bucket: about five bytes for each.
//
// A force is right to a part in a few thousand, so its low bits are noise, and the forces on
// neighbouring points are nearly equal. So a step rounds each group of accelerations to a common
// unit before it kicks, and the log holds their offsets. Replaying it gives the step's own bits on
// any processor, since that takes only exactly rounded arithmetic.
//
// A log is 64-bit words: a header, and then bits from the lowest of each word on.
//   section:  count (32), is_scattered (1), [a place (32) for each point], groups of 16 points
//   group:    the unit's biased float32 exponent (8), and then either
//             - if that is 0: three float32 for each point; or
//             - wide (5), and for each axis: the least multiple of the unit + 2^(wide - 1) (wide),
//               width (5), and each point's offset from that multiple (width).
// A section that is not scattered goes on where the last such section ended. The places of a
// scattered one count from the end of all of those.
#pragma once

#include <vector>

#include "trees/kick_law.h"
#include "trees/space.h"

namespace epocharray::trees {

/// All numbers of a step besides the accelerations.
struct StepFactors {
  KickLaw law;
  double dt = 0;
  double migration_dt = 0;  ///< The drift by which the migrants were chosen.
  std::uint64_t drifts_with_remainders = 0;
};

struct ForceLogHeader {
  static constexpr std::uint64_t kVersion = 1;

  std::uint64_t version = 0;  ///< 0 where no log has been written.
  std::uint64_t words = 0;    ///< With the header.
  std::uint64_t points = 0;
  std::uint64_t scattered_points = 0;
  StepFactors factors;
};

inline constexpr std::uint64_t kLogHeaderWords = sizeof(ForceLogHeader) / sizeof(std::uint64_t);
/// No log is longer than its header and this, even if each point is a section.
inline constexpr std::uint64_t kMostLogWordsPerPoint = 5;
/// The rms of the error of rounding, over the acceleration, is at most this share of the accuracy.
inline constexpr double kRoundingShareOfAccuracy = 0.125;

/// About how many bytes a log takes for each point.
double usual_log_bytes(double accuracy);

class ForceLogWriter {
 public:
  /// `accuracy` is the bound on the forces' rms relative error. `points` is only a hint.
  ForceLogWriter(const StepFactors& factors, double accuracy, std::uint64_t points);

  /// Rounds the accelerations of the next points, and logs them. Points that follow each other
  /// should be close together. Scattered points have `places`.
  void add(std::span<Acceleration> accelerations, std::span<const std::uint32_t> places = {});
  /// The whole log. It is valid while this object lives.
  std::span<const std::uint64_t> finish();

 private:
  void add_group(std::span<Acceleration> group);
  void put(std::uint64_t value, int bits);

  ForceLogHeader header_;
  int kept_bits_;
  std::vector<std::uint64_t> words_;
  std::uint64_t open_word_ = 0;
  int open_bits_ = 0;
};

/// The first kLogHeaderWords must be given. Throws UsageError if a later release has written it.
ForceLogHeader header_of(std::span<const std::uint64_t> log);
/// The rounded accelerations, of as many points as the header says.
void read_accelerations(std::span<const std::uint64_t> log, std::span<Acceleration> into);
/// Kicks and drifts the points as the step did. `workspace` has room for as many.
void replay_log(std::span<const std::uint64_t> log, const Space& space, std::span<Point> points,
                std::span<Acceleration> workspace);

}  // namespace epocharray::trees
