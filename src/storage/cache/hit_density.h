// Learns from the running program which blocks are worth keeping. A block's *hit density* is the
// number of hits that it can be expected to yield per unit of time that it occupies a frame, as in
// the LHD (least hit density) policy.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace epocharray {

/// The cache's clock. It advances by a tick each time that 1/kTicksPerCache of the cache's frames
/// have received a new block. It wraps, so use only differences.
using Ticks = uint32_t;
constexpr Ticks kTicksPerCache = 32;
/// Longer ages and intervals are not told apart.
constexpr Ticks kHorizon = 8 * kTicksPerCache;

/// How a block came to be in the cache for a use.
enum class Arrival : uint8_t {
  demand,     ///< Somebody was waiting for it.
  prefetch,   ///< It came ahead of its first use, which does not count as a reuse.
  overwrite,  ///< It was not fetched.
  none,       ///< It was in the cache already.
};

/// All that is known of a block's uses.
struct AccessHistory {
  static constexpr uint8_t kOften = 2;

  /// Uses in consecutive ticks are one burst, and no reuse.
  void add_use(Ticks now, Arrival how);

  Ticks last_use = 0;
  /// A running mean of the time between its bursts.
  uint16_t interval = kHorizon;
  uint8_t reuses = 0;               ///< Up to kOften.
  Arrival arrival = Arrival::none;  ///< At the start of its last burst.
};

/// Sorts blocks into a few *kinds* by their access history, and measures how often the blocks of
/// each kind and age are used. A sweep with a halo, a loop, a scan and popular blocks each give
/// that table a different shape, so no rule has to recognise these patterns
/// (journal/cache-policy.md).
class HitDensity {
 public:
  HitDensity();

  /// The samples. `count_waiting` records that blocks with this history have spent `ticks` waiting
  /// for a use. `count_use` records that one of them was used.
  void count_waiting(const AccessHistory& accesses, Ticks now, float ticks) {
    cell(accesses, now).waited += ticks;
  }
  void count_use(const AccessHistory& accesses, Ticks now) { cell(accesses, now).uses += 1; }
  /// Call it once a tick.
  void end_tick();

  /// The block's hit density, from 0 to 1: the expected hits per tick, if the block is kept until
  /// it is used, or else until the age at which evicting it is best.
  float density(const AccessHistory& accesses, Ticks now) const {
    return cells_[kind_of(accesses)][span_of(now - accesses.last_use)].density;
  }

 private:
  /// Ages fall into spans that grow by about half each.
  static constexpr size_t kSpans = 16;
  /// A kind is an Arrival and a *reuse class*: never reused, or once or often at about some
  /// interval.
  static constexpr size_t kSpansPerReuseClass = 2;
  static constexpr size_t kReuseClasses = 1 + AccessHistory::kOften * kSpans / kSpansPerReuseClass;
  static constexpr size_t kKinds = 4 * kReuseClasses;

  struct Cell {
    float uses = 0;
    float waited = 0;
    float density = 0;
  };

  static size_t span_of(Ticks age);
  static size_t kind_of(const AccessHistory& accesses);
  static Ticks typical_interval(size_t kind);
  Cell& cell(const AccessHistory& accesses, Ticks now) {
    const size_t kind = kind_of(accesses);
    has_new_samples_[kind] = true;
    return cells_[kind][span_of(now - accesses.last_use)];
  }
  void learn(size_t kind);

  std::array<std::array<Cell, kSpans>, kKinds> cells_{};
  std::array<bool, kKinds> has_new_samples_{};
  Ticks ticks_ = 0;
};

/// The access histories of blocks that have left the cache, so that a block is recognised even if
/// it never stays until its next use. The list has a fixed size, and forgets the oldest histories.
/// On rare occasions it takes one block for another, which at worst costs a poor choice of victim.
class GhostList {
 public:
  explicit GhostList(size_t blocks);

  void remember(BlockId block, AccessHistory accesses, Ticks now);
  /// Returns the block's history, and removes it from the list.
  std::optional<AccessHistory> recall(BlockId block);
  /// Counts a tick of waiting for the remembered blocks, estimated from a sample that differs with
  /// each tick. A tick's work is cut into `steps` parts, of which this call does part `step`.
  void count_waiting(HitDensity& hit_density, Ticks now, size_t step, size_t steps) const;

 private:
  struct Slot {
    uint32_t fingerprint = 0;  ///< 0 if it is free.
    AccessHistory accesses;
  };
  using Bucket = std::array<Slot, 8>;

  Bucket& bucket_of(BlockId block);

  std::vector<Bucket> buckets_;
};

}  // namespace epocharray
