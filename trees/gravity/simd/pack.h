// Up to 16 target cells, one in each lane, which interact with each source together.
//
// A source's numbers are broadcast, so nothing is ever gathered, transposed or summed across lanes.
#pragma once

#include "trees/gravity/simd/evaluation.h"
#include "trees/gravity/simd/law.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// What a target cell takes over from its pack.
struct Target {
  const Cell* cell = nullptr;
  float local[kLocalTerms] = {};  ///< The field of every source that has been dealt with.
  float strength = 0;             ///< An estimate of the acceleration of its points.
  float discount = 1;             ///< A factor on its tolerances, where errors add up.
  float assumed = 0;              ///< The largest `strength` of this cell and the cells above it.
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

constexpr int slices_for(int lanes) { return kRegisters == 1 ? 1 : (lanes + kWidth - 1) / kWidth; }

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
    const T gap = squared * inverse_root(squared) - radii;
    return at_most(need, (squared - softening_squared * tuning::kSofteningDiscount) * gap);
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
    reach_ = kRimMargin * radius_ + kResolution * rough_length(view_.position);

    const float per_radius = reciprocal(around.radius);
    Lanes offset[3];
    view_.separate(Interaction::of(around, origin, kAllLanes), offset);
    for (Lanes& part : offset) part = part * per_radius;
    shift_local<kOrder>(parent.local, around.radius, offset, radius_ * per_radius, local_);
  }

  int size() const { return cells_.size(); }
  const Cell& origin() const { return origin_; }
  const Viewpoints& view() const { return view_; }
  const Lanes& radius() const { return radius_; }
  const Lanes& strictness() const { return strictness_; }

  /// Sets the error that one interaction may have to `share` of an estimate of each lane's
  /// acceleration, from the field so far and the masses of the `sources` that are left.
  void set_tolerance(Interactions sources, float share, const Evaluation& evaluation) {
    Lanes pull[3] = {local_[1], local_[2], local_[3]};
    if (evaluation.far_images) {
      add_far_images(*evaluation.far_images, origin_, view_, far_images_);
      for (int axis = 0; axis < 3; ++axis) pull[axis] = pull[axis] + far_images_[1 + axis];
      is_periodic_ = true;
    }
    Lanes gross = 0.0f;
    for (const Interaction& interaction : sources) {
      const Cell& source = *interaction.source;
      Lanes away[3];
      const Lanes blur = radius_ * radius_ + (source.spread * source.spread + 1e-24f);
      const Lanes inverse = inverse_root(view_.separate(interaction, away) + blur);
      const Lanes strength = select(interaction.lanes, source.mass * inverse * inverse, 0.0f);
      unroll<0, 3>([&](auto a) EA_INLINE { pull[a] = pull[a] - strength * (away[a] * inverse); });
      gross = gross + strength * (rough_length(away) * inverse);
    }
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
        inverse_root(evaluation.tolerance * share * strength_ * discount_ + kLeastTolerance);
  }

  EA_INLINE Mask far_enough(const Interaction& interaction) const {
    const Cell& source = *interaction.source;
    Lanes away[3];
    const Lanes squared = view_.separate(interaction, away), size = reach_ + source.spread;
    // A clump may arrive in dozens of parts. The lane's own series errs alike for all of them.
    const Mask is_clump = at_most(source.spread, tuning::kClumpSize * radius_) &
                          at_most(tuning::kClumpPull * strength_ * squared, source.mass);
    const Lanes weight = select(is_clump, tuning::kClumpWeight, 1.0f) * source.error_coefficient;
    const Lanes need = strictness_ * weight * size * (reach_ + source.radius);
    return Viewpoints::far_enough(squared, view_.softening_squared,
                                  reach_ + kRimMargin * source.radius, need);
  }
  /// The lanes that are too large for it to pay to open the source.
  EA_INLINE Mask large_beside(const Cell& source) const {
    return at_most(source.radius, radius_ * (1 / tuning::kOpeningRatio));
  }

  /// Multipole to local.
  void add_fields(Interactions interactions, bool refined) {
    with_law(softening_, refined, [&]<class Law>(const Law& law) {
      in_chunks(interactions, kStaged, [&](Interactions some) {
        for (int part = 0; part < slices_for(size()); ++part) {
          if constexpr (Law::kSpline) {
            const SplineSplit split(some, view_.slice(part).position, softening_);
            if (!split.beyond().empty()) add_in_stages(law, part, split.beyond());
            if (!split.within().empty()) add_within_spline(part, split.within());
          } else {
            add_in_stages(law, part, some);
          }
        }
      });
    });
  }

  Target target(int lane) const {
    Target result{.cell = cells_[lane],
                  .strength = strength_[lane],
                  .discount = discount_[lane],
                  .assumed = std::max(assumed_, strength_[lane])};
    for (int i = 0; i < kLocalTerms; ++i) result.local[i] = local_[i][lane];
    // In a periodic box, the discounts of large cells make up for part of an overestimate.
    float slack = is_periodic_ ? std::sqrt(discount_[lane]) : 1;
    // That share of the strength only lowers the tolerance, and is no part of the estimate.
    if (radius_[lane] <= 0) slack /= tuning::kCoincidentShare;
    result.weakest = std::max(weakest_, slack * strength_[lane] * (1 / tuning::kWeakRatio));
    for (int i = 0; i < 4 && is_periodic_; ++i) result.far_images[i] = far_images_[i][lane];
    return result;
  }

 private:
  static constexpr std::size_t kStaged = SplineSplit::kMost;
  struct Staged {
    Register u[3];
    Register weight[2];  // For ranks 3 and 4.
  };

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

  /// In three loops, whose sums each fit in the registers.
  template <class Law>
  EA_INLINE void add_in_stages(const Law& law, int part, Interactions interactions) {
    Staged staged[kStaged];
    add_low_ranks(law, part, interactions, staged);
    add_rank<3>(part, {staged, interactions.size()});
    add_rank<4>(part, {staged, interactions.size()});
  }

  [[gnu::noinline]] void add_within_spline(int part, Interactions interactions) {
    const Slice slice = view_.slice(part);
    Register sum[kLocalTerms] = {};
    PowerSums<3, Register> third;
    PowerSums<4, Register> fourth;
    for (const Interaction& interaction : interactions) {
      Register away[3];
      const SplineDistance distance(slice.separate(interaction, away),
                                    spline_reach(softening_.with(*interaction.source)));
      const Register inverse =
          select(interaction.lanes >> part * kWidth, distance.inverse, Register{});
      const SplineSighting<Register> seen(*interaction.source, away, inverse, distance.q);
      const Register angle = radius_.part[part] * inverse, weight = seen.pull * angle;
      seen.add_field(sum);
      seen.add_tide(weight, sum + terms_through(1));
      const Register* factors = seen.factors.of;
      third.add_weighted([&](int j) EA_INLINE { return weight * angle * factors[j]; }, seen.u);
      fourth.add_weighted([&](int j) EA_INLINE { return weight * angle * angle * factors[j]; },
                          seen.u);
    }
    const auto add = [&](int term, Register value) EA_INLINE { sum[term] += value; };
    third.for_each_term(add);
    fourth.for_each_term(add);
    for (int i = 0; i < kLocalTerms; ++i) local_[i].part[part] += sum[i];
  }

  template <class Law>
  [[gnu::noinline]] void add_low_ranks(const Law& law, int part, Interactions interactions,
                                       Staged* staged) {
    constexpr bool kRefined = Law::kRefined;
    const Slice slice = view_.slice(part);
    const Register radius = radius_.part[part];
    Register sum[terms_through(2)] = {}, isotropic{};
    for (const Interaction& interaction : interactions) {
      Register away[3];
      const Register root =
          inverse_root<kRefined>(slice.separate(interaction, away, law.added(*interaction.source)));
      const Register inverse = select(interaction.lanes >> part * kWidth, root, Register{});
      const Sighting<Register> seen(*interaction.source, away, inverse);
      const Register angle = radius * inverse, weight = seen.pull * angle;
      *staged++ = {{seen.u[0], seen.u[1], seen.u[2]}, {weight * angle, weight * angle * angle}};
      seen.add_tide(weight, sum + terms_through(1), isotropic);
      seen.add_field(sum);
    }
    unroll<0, 3>([&](auto i) EA_INLINE { sum[kTerm<i, i>] = 2 * sum[kTerm<i, i>] + isotropic; });
    unroll<0, terms_through(2)>([&](auto i) EA_INLINE {
      if constexpr (kRefined && i < 4) {
        add_compensated(local_[i].part[part], lost_[i].part[part], sum[i]);
      } else {
        local_[i].part[part] += sum[i];
      }
    });
  }

  template <int Rank>
  [[gnu::noinline]] void add_rank(int part, std::span<const Staged> staged) {
    PowerSums<Rank, Register> sums;
    for (const Staged& source : staged) sums.add(source.weight[Rank - 3], source.u);
    sums.for_each_term([&](int term, Register value)
                           EA_INLINE { local_[term].part[part] += value; });
  }

  std::span<const Cell* const> cells_;
  const Cell& origin_;
  const Softening& softening_;
  float assumed_;
  float weakest_;
  bool is_periodic_ = false;
  Viewpoints view_;
  Lanes radius_;
  Lanes reach_;  // The radius, and what rounding may have moved the centre by.
  Lanes strength_ = 0.0f;
  Lanes discount_ = 1.0f;
  Lanes far_images_[4] = {0.0f, 0.0f, 0.0f, 0.0f};
  Lanes strictness_ = 0.0f;  // 1 / sqrt(tolerance). Until it is set, only geometry counts.
  Lanes local_[kLocalTerms];
  Lanes lost_[4] = {0.0f, 0.0f, 0.0f, 0.0f};  // Of the potential and the acceleration.
};

}  // namespace
}  // namespace epocharray::trees::gravity
