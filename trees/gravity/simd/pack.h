// Up to 16 target cells, which go down the source tree together.
#pragma once

#include "trees/gravity/simd/evaluation.h"
#include "trees/gravity/simd/series_sum.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// What a target cell takes over from its pack.
struct Target {
  const Cell* cell = nullptr;
  float local[kLocalTerms] = {};  ///< The field of every source that has been dealt with.
  float strength = 0;             ///< An estimate of the acceleration of its points.
  float most_strength = 0;   ///< A limit on `strength` in tolerances, for the potential's sake.
  float discount = 1;        ///< A factor on its tolerances, where errors add up.
  float assumed = 0;         ///< The largest `strength` of this cell and the cells above it.
  float weakest = 0;         ///< Points whose accelerations are below this need lower tolerances.
  float far_images[4] = {};  ///< The far images' field at its centre, which `local` lacks.
};

/// One register's worth of Viewpoints. Loops with many live values go through the lanes in such
/// slices, since all 16 at once would not fit in the registers without AVX-512.
struct Slice {
  Register position[3];

  /// As Viewpoints::separate.
  EA_INLINE Register separate(const Interaction& interaction, Register (&away)[3],
                              Register softening_squared = Register{}) const {
    unroll<0, 3>([&](auto i) EA_INLINE { away[i] = position[i] - interaction.offset[i]; });
    return squared_length(away, softening_squared);
  }
};

/// Where the lanes are: cells, or the points of a group.
struct Viewpoints {
  Lanes position[3];
  Lanes softening_squared;

  /// Puts 1 to 16 cells in the lanes, and returns their radii. Unused lanes repeat the first.
  Lanes place(std::span<const Cell* const> cells, const Cell& origin) {
    Lanes radius = 0.0f;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Cell& cell = *cells[lane < cells.size() ? lane : 0];
      for (int axis = 0; axis < 3; ++axis) {
        position[axis].set(lane, cell.centre[axis] - origin.centre[axis]);
      }
      radius.set(lane, cell.radius);
    }
    return radius;
  }

  EA_INLINE Slice slice(int part) const {
    return {{position[0].part[part], position[1].part[part], position[2].part[part]}};
  }

  /// Sets `away` to the positions minus the source's centre. Returns their softened squares.
  EA_INLINE Lanes separate(const Interaction& interaction, Lanes (&away)[3]) const {
    unroll<0, 3>([&](auto i) EA_INLINE { away[i] = position[i] - interaction.offset[i]; });
    return squared_length(away, softening_squared);
  }

  /// The opening test of a multipole. Let r be the distance, R the sum of the two radii, and s the
  /// sum of the target's radius and the source's spread. The series converges if R < r, and its
  /// remainder is estimated as mass / (r - R)^2 x (s / r)^2 x (R / r)^2. That is within a tolerance
  /// if r^2 (r - R) >= s R sqrt(mass / tolerance). The right-hand side is `need`.
  ///
  /// Within the softening length errors add up instead of averaging out, so r^2 is discounted.
  template <class T>
  EA_INLINE static Mask far_enough(const T& squared, const T& softening_squared, const T& radii,
                                   const T& need) {
    return at_most(need, room(squared, softening_squared, radii));
  }
  /// The left-hand side.
  template <class T>
  EA_INLINE static T room(const T& squared, const T& softening_squared, const T& radii) {
    const T gap = squared * inverse_root(squared) - radii;
    return (squared - softening_squared * tuning::kSofteningDiscount) * gap;
  }
};

[[gnu::noinline]] void add_far_images(const FarImages& images, const Cell& origin,
                                      const Viewpoints& view, Lanes* field) {
  for (int part = 0; part < kRegisters; ++part) {
    Register sum[4] = {};
    images.add_field<float>(origin.centre, view.slice(part).position, sum);
    for (int i = 0; i < 4; ++i) field[i].part[part] += sum[i];
  }
}

/// Keeps a tolerance of 0 from making a `need` infinite.
constexpr float kLeastTolerance = 1e-30f;

class Pack {
 public:
  /// `cells` are 1 to 16 parts of `parent`, and must outlive the pack. `origin` is close to them.
  Pack(std::span<const Cell* const> cells, const Target& parent, const Cell& origin,
       const Softening& softening)
      : cells_(cells),
        origin_(origin),
        softening_(softening),
        assumed_(parent.assumed),
        weakest_(parent.weakest) {
    const Cell& around = *parent.cell;
    view_.softening_squared = power<2>(softening.own());
    radius_ = view_.place(cells, origin);
    largest_radius_ = fold(radius_, kLarger);
    reach_ = kRimMargin * radius_ + kResolution * rough_length(view_.position);

    const float per_radius = reciprocal(around.radius);
    Lanes offset[3];
    view_.separate(Interaction::of(around, origin, kAllLanes), offset);
    for (Lanes& part : offset) part = part * per_radius;
    Lanes terms[kLocalTerms];
    shift_local(parent.local, around.radius, offset, radius_ * per_radius, terms);
    set_series(terms);
  }

  int size() const { return cells_.size(); }
  const Cell& origin() const { return origin_; }
  const Viewpoints& view() const { return view_; }
  const Lanes& radius() const { return radius_; }
  const Lanes& strictness() const { return strictness_; }

  /// Sets the error that one interaction may have to `share` of an estimate of each lane's
  /// acceleration, from the field so far and the masses of the `sources` that are left.
  void set_tolerance(Interactions sources, float share, const Evaluation& evaluation) {
    Lanes pull[3] = {inherited_pull_[0], inherited_pull_[1], inherited_pull_[2]};
    if (evaluation.far_images) {
      add_far_images(*evaluation.far_images, origin_, view_, far_images_);
      for (int axis = 0; axis < 3; ++axis) pull[axis] = pull[axis] + far_images_[1 + axis];
      is_periodic_ = true;
    }
    Lanes gross = 0.0f;
    for (int part = 0; part < slices_for(size()); ++part)
      add_rough_pulls(sources, part, pull, gross);
    // Where the pulls cancel at a cell's centre, they don't elsewhere in it.
    strength_ = max(rough_length(pull), 1e-2f * gross);
    if (evaluation.far_images) {
      account_for_cancellation(gross, evaluation);
    } else {
      // In a disk the pulls mostly cancel, and more sources come near the tolerance.
      const Lanes cancelling = tuning::kDiskShare * gross;
      discount_ = min(
          max(strength_ * power<2>(inverse_root(cancelling)), tuning::kLeastDiskDiscount), 1.0f);
    }
    strength_ = strength_ * select(at_most(radius_, 0.0f), tuning::kCoincidentShare, 1.0f);
    if (softening_.kernel == Kernel::spline) {
      const Mask softened = at_most(radius_, spline_reach(std::ranges::max(softening_.with_kind)));
      discount_ = discount_ * select(softened, tuning::kSplineShare, 1.0f);
    } else {
      const Mask softened = at_most(radius_, tuning::kSoftenedReach * softening_.own());
      discount_ = discount_ * select(softened, tuning::kSoftenedShare, 1.0f);
    }
    strictness_ =
        inverse_root(evaluation.tolerance * share * min(strength_, most_strength_) * discount_ +
                     kLeastTolerance);
  }

  /// A source that is too close to a target smaller than itself is opened, where `may_open` is not
  /// 0. The targets that could have taken it whole then get its children too, which costs little
  /// more. A source that is too close to a larger target is instead handed down whole to that
  /// target's children. Its parts might each pass the test, and yet their errors would add up.
  EA_INLINE Verdict judge(const Candidates& sources, Integers may_open) const {
    const CellColumns& cells = sources.cells;
    const Register softening_squared = view_.softening_squared.part[0];
    const Register rim = kRimMargin * cells.radius, opened = tuning::kOpeningRatio * cells.radius;
    const Register clump_size = cells.spread * (1 / tuning::kClumpSize);
    const Register clump_mass = cells.mass * (1 / tuning::kClumpPull);
    const Register clump_weight = cells.error_coefficient * tuning::kClumpWeight;
    Integers far{}, large{}, bit = Integers{} + 1;
    with_constant(at_most(clump_size, splat(largest_radius_)) != 0, [&](auto has_clumps) EA_INLINE {
      for (int lane = 0; lane < size(); ++lane, bit += bit) {
        Register away[3];
        unroll<0, 3>([&](auto i)
                         EA_INLINE { away[i] = view_.position[i][lane] - sources.offset[i]; });
        const Register squared = squared_length(away, softening_squared),
                       radii = rim + reach_[lane];
        Register weight = cells.error_coefficient;
        // A clump may arrive in dozens of parts. The target's series errs alike for all of them.
        if constexpr (has_clumps) {
          weight = ((clump_size <= radius_[lane]) & (strength_[lane] * squared <= clump_mass))
                       ? clump_weight
                       : weight;
        }
        const Register need = strictness_[lane] * weight * (cells.spread + reach_[lane]) * radii;
        mark_at_most(need, Viewpoints::room(squared, softening_squared, radii), bit, far);
        mark_at_most(opened, splat(radius_[lane]), bit, large);
      }
    });
    far &= sources.targets;
    const Integers opening = sources.targets & ~far & ~large & may_open;
    const Integers going_on = opening != 0 ? far | opening : 0;
    return {far & ~going_on, sources.targets & ~(far | opening), going_on};
  }

  /// Multipole to local. Returns the number of interactions, as Work counts them.
  std::uint64_t add_fields(const Selection& sources, SeriesSum& sum) {
    SeriesSum::Series targets[kLanes];
    for (int lane = 0; lane < size(); ++lane) {
      const Lanes* at = view_.position;
      targets[lane] = {{at[0][lane], at[1][lane], at[2][lane]}, radius_[lane], local_[lane]};
    }
    sum.add(sources, {targets, cells_.size()}, softening_);
    return (sources.size() * size() + kLanes - 1) / kLanes;
  }

  Target target(int lane) const {
    Target result{.cell = cells_[lane],
                  .strength = strength_[lane],
                  .most_strength = most_strength_[lane],
                  .discount = discount_[lane],
                  .assumed = std::max(assumed_, strength_[lane])};
    std::copy_n(local_[lane], kLocalTerms, result.local);
    // In a periodic box, the discounts of large cells make up for part of an overestimate.
    float slack = is_periodic_ ? std::sqrt(discount_[lane]) : 1;
    // That share of the strength only lowers the tolerance, and is no part of the estimate.
    if (radius_[lane] <= 0) slack /= tuning::kCoincidentShare;
    result.weakest = std::max(weakest_, slack * strength_[lane] * (1 / tuning::kWeakRatio));
    for (int i = 0; i < 4 && is_periodic_; ++i) result.far_images[i] = far_images_[i][lane];
    return result;
  }

 private:
  static constexpr int kLocalRows = (kLocalTerms + 3) / 4;

  /// Adds the sources' pulls as blurred points, and their sizes to `gross`, for one slice.
  /// Also sets `most_strength_`, which keeps the potential accurate: it follows the potential over
  /// the sources' distance, whatever a light neighbour adds to the acceleration.
  EA_INLINE void add_rough_pulls(Interactions sources, int part, Lanes (&pull)[3], Lanes& gross) {
    const Slice slice = view_.slice(part);
    const Register blur = view_.softening_squared.part[0] + power<2>(radius_.part[part]) + 1e-24f;
    Register sums[3] = {}, sizes{}, masses{}, depth{};
    for (const Interaction& interaction : sources) {
      const Cell& source = *interaction.source;
      Register away[3];
      const Register inverse =
          inverse_root(slice.separate(interaction, away, blur + power<2>(splat(source.spread))));
      const Register mass =
          select(interaction.lanes >> part * kWidth, splat(source.mass), Register{});
      const Register strength = mass * inverse * inverse;
      masses += mass;
      depth += mass * inverse;
      const Bearing bearing(away, inverse);
      unroll<0, 3>([&](auto i) EA_INLINE { sums[i] -= strength * bearing.u[i]; });
      sizes += strength * sum_of_sizes(bearing.u);
    }
    unroll<0, 3>([&](auto i) EA_INLINE { pull[i].part[part] += sums[i]; });
    gross.part[part] += float{kLengthOverSizes} * sizes;
    const Register potential = kLarger(inherited_potential_.part[part], Register{}) + depth;
    most_strength_.part[part] = masses > 0
                                    ? tuning::kMostOverPotential * potential * (depth / masses)
                                    : splat(std::numeric_limits<float>::max());
  }

  /// Gives each lane its row of `local_`.
  EA_INLINE void set_series(const Lanes* terms) {
    unroll<0, 3>([&](auto axis) EA_INLINE { inherited_pull_[axis] = terms[1 + axis]; });
    inherited_potential_ = terms[0];
    for (int part = 0; part < slices_for(size()); ++part) {
      for (int row = 0; row < kLocalRows; ++row) {
        Register columns[4];
        unroll<0, 4>([&](auto i) EA_INLINE {
          columns[i] = terms[std::min(4 * row + i, kLocalTerms - 1)].part[part];
        });
        const Rows rows(columns);
        unroll<0, kWidth>([&](auto lane) EA_INLINE {
          const FourFloats four = rows.of(lane);
          __builtin_memcpy(&local_[part * kWidth + lane][4 * row], &four, sizeof four);
        });
      }
    }
  }

  /// In a box that is nearly uniform, the pulls cancel to far less than the estimate shows, so use
  /// the accelerations of the last run.
  void account_for_cancellation(const Lanes& gross, const Evaluation& evaluation) {
    for (int lane = 0; lane < size(); ++lane) {
      const float strength = std::min(strength_[lane], evaluation.found_strength(*cells_[lane]));
      strength_.set(lane, strength);
      const float cancelling = tuning::kCancellingShare * gross[lane];
      if (strength < cancelling) discount_.set(lane, std::sqrt(strength / cancelling));
    }
  }

  std::span<const Cell* const> cells_;
  const Cell& origin_;
  const Softening& softening_;
  float assumed_;
  float weakest_;
  float largest_radius_;
  bool is_periodic_ = false;
  Viewpoints view_;
  Lanes radius_;
  Lanes reach_;  // The radius, and what rounding may have moved the centre by.
  Lanes strength_ = 0.0f, most_strength_ = 0.0f;
  Lanes discount_ = 1.0f;
  Lanes far_images_[4] = {0.0f, 0.0f, 0.0f, 0.0f};
  Lanes strictness_ = 0.0f;  // 1 / sqrt(tolerance). Until it is set, only geometry counts.
  Lanes inherited_potential_, inherited_pull_[3];
  float local_[kLanes][4 * kLocalRows];
};

}  // namespace
}  // namespace epocharray::trees::gravity
