// The part of the force that the mesh leaves out, on one register of targets.
#pragma once

#include "trees/gravity/simd/columns.h"
#include "trees/gravity/simd/law.h"

namespace epocharray::trees::gravity {
namespace {

template <Kernel kKernel>
class ShortRangeSum {
 public:
  /// The lanes hold the targets from `first` on, or if `is_lone` that one alone.
  EA_INLINE ShortRangeSum(const PairLaw& law, const FloatPoints& targets, std::size_t first,
                          bool is_lone)
      : law_(law) {
    const auto load = [&](const std::vector<float>& column) EA_INLINE {
      return is_lone ? splat(column[first]) : load_register(&column[first]);
    };
    length_ = load(targets.length);
    unroll<0, 3>([&](auto axis) EA_INLINE {
      at_[axis] = load(targets.position[axis]);
      low_[axis] = trees::fold(at_[axis], kSmaller);
      high_[axis] = trees::fold(at_[axis], kLarger);
    });
  }

  /// Each source pulls on all lanes.
  EA_INLINE void add(const FloatPoints& sources) {
    add_near<1>(sources, [](const float* from) EA_INLINE { return splat(*from); });
  }

  /// For a lone target. Each lane takes other sources, and all end with the total.
  EA_INLINE void add_across_lanes(const FloatPoints& sources) {
    add_near<kWidth>(sources, [](const float* from) EA_INLINE { return load_register(from); });
    const auto add_up = [](Register& sum) EA_INLINE { sum = splat(trees::fold(sum, kAdd)); };
    unroll<0, 4>([&](auto i) EA_INLINE { add_up(sum_[i]); });
    add_up(coincident_);
    add_up(tide_);
  }

  /// Stores kCount lanes, from the result's `lane` on.
  template <int kCount>
  EA_INLINE void store(ShortRange& result, int lane) const {
    constexpr std::size_t kBytes = kCount * sizeof(float);
    const auto store = [&](float* to, Register from)
                           EA_INLINE { __builtin_memcpy(to + lane, &from, kBytes); };
    unroll<0, 4>([&](auto i) EA_INLINE { store(result.field[i], sum_[i]); });
    store(result.coincident, coincident_);
    store(result.tide, tide_);
  }

 private:
  /// A pair is a long chain of operations, so this many are worked on side by side.
  static constexpr int kAbreast = 2;
  static constexpr std::size_t kChunk = 1024;

  /// Sources are first tested against the targets' box, a register of them at a time. Those that
  /// pass are added kStep at a time, as `load` gives them.
  template <int kStep>
  EA_INLINE void add_near(const FloatPoints& sources, const auto& load) {
    std::uint32_t places[kChunk + kWidth];
    for (std::size_t chunk = 0; chunk < sources.count; chunk += kChunk) {
      std::uint32_t* end = places;
      for (std::size_t first = chunk; first < std::min(chunk + kChunk, sources.count);
           first += kWidth) {
        const Mask near = near_lanes(sources, first);
        if constexpr (kStep == 1) {
          store_compressed(near, lane_numbers() + static_cast<int>(first), end);
          end += __builtin_popcount(near);
        } else {
          *end = first;
          end += near != 0;
        }
      }
      std::fill_n(end, kAbreast, sources.count);  // The padding is beyond the reach.
      for (const std::uint32_t* some = places; some < end; some += kAbreast)
        add_abreast(sources, some, load);
    }
  }

  EA_INLINE Mask near_lanes(const FloatPoints& sources, std::size_t first) const {
    Register gap[3];
    unroll<0, 3>([&](auto axis) EA_INLINE {
      const Register position = load_register(&sources.position[axis][first]);
      gap[axis] = position - kSmaller(kLarger(position, splat(low_[axis])), splat(high_[axis]));
    });
    return at_most(squared_length(gap, Register{}), splat(1));
  }

  struct Pair {
    Register toward[3], squared, mass, length;
    Register potential, pull;  // Of a unit mass: the whole, and then what the mesh leaves out.
  };

  EA_INLINE void add_abreast(const FloatPoints& sources, const std::uint32_t* places,
                             const auto& load) {
    Pair pairs[kAbreast];
    Mask close = 0;
    unroll<0, kAbreast>([&](auto n) EA_INLINE {
      Pair& pair = pairs[n];
      const std::uint32_t place = places[n];
      unroll<0, 3>([&](auto i)
                       EA_INLINE { pair.toward[i] = load(&sources.position[i][place]) - at_[i]; });
      const Register squared = pair.squared = squared_length(pair.toward, Register{});
      pair.mass = load(&sources.mass[place]);
      pair.length = kLarger(length_, load(&sources.length[place]));
      pair.potential = inverse_root<true>(
          kKernel == Kernel::plummer ? squared + power<2>(pair.length) : squared);
      pair.pull = power<3>(pair.potential);
      close |= at_most(squared, splat(law_.close_squared));
    });
    if (close != 0) [[unlikely]]
      unroll<0, kAbreast>([&](auto n) EA_INLINE { mend_close(pairs[n]); });
    Register s[kAbreast], smooth_potential[kAbreast], smooth_pull[kAbreast];
    unroll<0, kAbreast>([&](auto n) EA_INLINE {
      s[n] = (1 - law_.softening_squared) - pairs[n].squared;
      smooth_potential[n] = splat(law_.potential.back());
      smooth_pull[n] = splat(law_.pull.back());
    });
    unroll<0, Split::kDegree + 1>([&](auto i) EA_INLINE {
      unroll<0, kAbreast>([&](auto n) EA_INLINE {
        constexpr int kPower = Split::kDegree - decltype(i)::value;
        smooth_potential[n] = smooth_potential[n] * s[n] + law_.potential[kPower];
        if constexpr (kPower > 0) smooth_pull[n] = smooth_pull[n] * s[n] + law_.pull[kPower - 1];
      });
    });
    unroll<0, kAbreast>([&](auto n) EA_INLINE {
      const Pair& pair = pairs[n];
      const auto within = s[n] > 0;
      const Register pull = within ? pair.mass * (pair.pull - smooth_pull[n]) : 0;
      sum_[0] += within ? pair.mass * (pair.potential - smooth_potential[n]) : 0;
      unroll<0, 3>([&](auto axis) EA_INLINE { sum_[1 + axis] += pull * pair.toward[axis]; });
    });
  }

  EA_INLINE void mend_close(Pair& pair) {
    auto& [toward, squared, mass, length, potential, pull] = pair;
    if constexpr (kKernel == Kernel::spline) {
      const Register per_reach = 1 / (float{kSplineReach} * length),
                     inverse = kSmaller(per_reach, potential);
      const SplineFactors<1, Register> factors(squared * potential * per_reach);
      potential = inverse * factors.of[0];
      pull = power<3>(inverse) * factors.of[1];
    }
    const auto apart = squared > 0;
    potential = apart ? potential : 0;
    pull = apart ? pull : 0;
    coincident_ += apart ? 0 : splat(1);
    tide_ += squared <= law_.close_squared ? mass * pull : 0;
  }

  const PairLaw& law_;
  Register at_[3], length_;
  float low_[3], high_[3];  // The targets' box.
  Register sum_[4] = {}, coincident_{}, tide_{};
};

}  // namespace
}  // namespace epocharray::trees::gravity
