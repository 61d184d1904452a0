// Multipole to local: what far sources add to the Taylor series of a few targets.
#pragma once

#include "trees/gravity/simd/cell_columns.h"
#include "trees/gravity/simd/law.h"

namespace epocharray::trees::gravity {
namespace {

/// The sources are in the lanes, so those are full however few the targets are. Sources are loaded
/// a chunk at a time, and each target then goes through the chunk.
class SeriesSum {
 public:
  struct Series {
    float centre[3];  ///< From the origin of the sources' offsets.
    float radius;
    float* terms;  ///< kLocalTerms of them, which are added to.
  };

  /// The index of a target is its lane in `sources`.
  void add(const Selection& sources, std::span<const Series> targets, const Softening& softening) {
    float lost[kLanes][terms_through(1)] = {};
    for (std::size_t first = 0; first < sources.size(); first += kMostBlocks * kWidth) {
      load_chunk(sources, first, softening);
      with_law(softening, [&](const auto& law) {
        for (std::size_t i = 0; i < targets.size(); ++i)
          add_chunk(law, targets[i], Integers{} + (1 << i), lost[i]);
      });
    }
  }

 private:
  /// About what stays in the first cache. A sum of more terms would also gather rounding errors.
  static constexpr int kMostBlocks = 384 / kWidth;

  struct Block {
    CellColumns cells;
    Register offset[3];
    Integers targets;
    Register softening;  // The length.
  };
  using Blocks = std::span<const Block* const>;
  struct Staged {
    Bearing<Register> bearing;
    Products<Register> products;
    Register weight[2];  // For ranks 3 and 4.
  };

  [[gnu::noinline]] void load_chunk(const Selection& sources, std::size_t first,
                                    const Softening& softening) {
    for (count_ = 0; count_ < kMostBlocks && first < sources.size(); first += kWidth) {
      Block& block = blocks_[count_++];
      const Cell* cells[kWidth];
      Register head[4];
      load_columns(
          [&](int lane) EA_INLINE {
            const Interaction& interaction = sources[first + lane];
            cells[lane] = interaction.source;
            return &interaction.offset;
          },
          head);
      unroll<0, 3>([&](auto i) EA_INLINE { block.offset[i] = head[i]; });
      block.targets = sources.lanes_from(first);
      const auto cell_of = [&](int lane) EA_INLINE -> const Cell& { return *cells[lane]; };
      block.cells.load_sizes(cell_of);
      block.cells.load_moments(cell_of);
      block.softening = splat(softening.own());
      for (int lane = 0; softening.has_kinds && lane < kWidth; ++lane)
        block.softening[lane] = softening.with(*cells[lane]);
    }
  }

  EA_INLINE static Register separate(const Series& target, const Block& block, Register (&away)[3],
                                     Register softening_squared = Register{}) {
    unroll<0, 3>([&](auto i) EA_INLINE { away[i] = target.centre[i] - block.offset[i]; });
    return squared_length(away, softening_squared);
  }

  /// `bit` marks the target's sources. `lost` is for the sums of its potential and acceleration.
  template <class Law>
  [[gnu::noinline]] void add_chunk(const Law& law, const Series& target, Integers bit,
                                   float* lost) {
    const Block *beyond[kMostBlocks], *within[kMostBlocks];
    std::size_t beyond_count = 0, within_count = 0;
    for (const Block& block : std::span(blocks_, count_)) {
      const Mask wanted = sharing(block.targets, bit);
      bool softened = false;
      if constexpr (Law::kSpline) {
        Register away[3];
        softened = wanted &
                   at_most(separate(target, block, away), power<2>(spline_reach(block.softening)));
        within[within_count] = &block;
        within_count += softened;
      }
      beyond[beyond_count] = &block;
      beyond_count += (wanted != 0) & !softened;
    }
    // In three loops, whose sums each fit in the registers.
    Register sums[kLocalTerms];
    Staged staged[kMostBlocks];
    sum_low_ranks(law, target, bit, {beyond, beyond_count}, staged, sums);
    sum_rank<3>({staged, beyond_count}, sums);
    sum_rank<4>({staged, beyond_count}, sums);
    if (within_count > 0) add_within_spline(target, bit, {within, within_count}, sums);
    add_lanes(sums, target.terms, lost);
  }

  EA_INLINE static void add_lanes(const Register* sums, float* terms, float* lost) {
    float totals[(kLocalTerms + kLanes - 1) / kLanes * kLanes];
    unroll<0, std::size(totals) / kLanes>([&](auto some) EA_INLINE {
      Register rows[kLanes];
      unroll<0, kLanes>([&](auto i) EA_INLINE {
        rows[i] = sums[std::min<int>(some * kLanes + i, kLocalTerms - 1)];
      });
      const Lanes folded = fold_rows(rows, kAdd);
      __builtin_memcpy(totals + some * kLanes, &folded, sizeof folded);
    });
    constexpr int kField = terms_through(1);
    for (int i = 0; i < kField; ++i) add_compensated(terms[i], lost[i], totals[i]);
    unroll<kField, kLocalTerms>([&](auto i) EA_INLINE { terms[i] += totals[i]; });
  }

  template <class Law>
  [[gnu::noinline]] static void sum_low_ranks(const Law& law, const Series target, Integers bit,
                                              Blocks blocks, Staged* staged, Register* sums) {
    Register nearest{};
    for (Staged* next = staged; const Block* block : blocks) {
      Register away[3];
      const Register root =
          inverse_root<true>(separate(target, *block, away, law.added(block->softening)));
      const Register inverse = (block->targets & bit) == 0 ? Register{} : root;
      nearest = kLarger(nearest, inverse);
      next->bearing.set(away, inverse);
      next->products.set(next->bearing.u);
      ++next;
    }
    Register sum[terms_through(2)] = {}, isotropic{};
    with_constant(law.needs_traces(nearest), [&](auto traces) EA_INLINE {
      for (const Block* block : blocks) {
        Staged& source = *staged++;
        const Sighting<traces, Register, CellColumns> seen(block->cells, source.bearing);
        const Register angle = target.radius * source.bearing.inverse, weight = seen.pull * angle;
        source.weight[0] = weight * angle;
        source.weight[1] = weight * angle * angle;
        seen.add_tide(weight, sum + terms_through(1), isotropic);
        seen.add_field(sum);
      }
    });
    unroll<0, 3>([&](auto i) EA_INLINE { sum[kTerm<i, i>] = 2 * sum[kTerm<i, i>] + isotropic; });
    unroll<0, terms_through(2)>([&](auto i) EA_INLINE { sums[i] = sum[i]; });
  }

  template <int Rank>
  [[gnu::noinline]] static void sum_rank(std::span<const Staged> staged, Register* sums) {
    PowerSums<Rank, Register> powers;
    const auto add = [&]<int kBegin, int kEnd>() EA_INLINE {
      for (const Staged& source : staged) {
        const auto weight_of = [&](int) EA_INLINE { return source.weight[Rank - 3]; };
        powers.template add<kBegin, kEnd>(weight_of, source.bearing.u, source.products);
      }
    };
    // The 22 sums of rank 4 need two loops if there are only 16 registers.
    constexpr int kEnd = terms_through(Rank);
    constexpr int kCut = Rank == 4 && kWidth < kLanes ? kTerm<0, 0, 1, 1> : kEnd;
    add.template operator()<0, kCut>();
    add.template operator()<kCut, kEnd>();
    unroll<terms_through(Rank - 1), terms_through(Rank)>([&](auto i)
                                                             EA_INLINE { sums[i] = Register{}; });
    powers.for_each_term([&](int term, Register value) EA_INLINE { sums[term] += value; });
  }

  [[gnu::noinline]] static void add_within_spline(const Series& target, Integers bit, Blocks blocks,
                                                  Register* sums) {
    PowerSums<3, Register> third;
    PowerSums<4, Register> fourth;
    for (const Block* block : blocks) {
      Register away[3];
      const SplineDistance distance(separate(target, *block, away), spline_reach(block->softening));
      const Register inverse = (block->targets & bit) != 0 ? distance.inverse : Register{};
      const SplineSighting seen(block->cells, away, inverse, distance.q);
      const Register angle = target.radius * inverse, weight = seen.pull * angle;
      seen.add_field(sums);
      seen.add_tide(weight, sums + terms_through(1));
      const Register* factors = seen.factors.of;
      Products<Register> products;
      products.set(seen.u);
      third.add([&](int j) EA_INLINE { return weight * angle * factors[j]; }, seen.u, products);
      fourth.add([&](int j) EA_INLINE { return weight * angle * angle * factors[j]; }, seen.u,
                 products);
    }
    const auto add = [&](int term, Register value) EA_INLINE { sums[term] += value; };
    third.for_each_term(add);
    fourth.for_each_term(add);
  }

  int count_ = 0;
  Block blocks_[kMostBlocks];
};

}  // namespace
}  // namespace epocharray::trees::gravity
