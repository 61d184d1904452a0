// The storage behind the PieceLog.
#pragma once

#include <list>
#include <map>

#include "cache/cache.h"
#include "claims/spill_area.h"

namespace epocharray {

/// Packs runs of bytes into *segments* of a block's size, each of which lives until its last run is
/// released. They stay in memory while there is room: in a reserve, and for a short while in frames
/// borrowed from the cache. Beyond that they go to the SpillArea. It lives for one epoch, on the
/// loop.
class Segments {
 public:
  /// Where the bytes of one `put` begin.
  struct Run {
    uint32_t segment = 0;
    uint32_t offset = 0;
  };

  /// `reserve` has at least two buffers.
  Segments(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache, Scope& scope);

  /// How many bytes `put` can take now.
  uint32_t room() const { return filling_ ? segment_bytes_ - filled_bytes_ : 0; }
  /// Returns when that is not 0.
  Task<> make_room();
  Run put(std::span<const std::byte> bytes);

  /// Null if it has to be loaded first. Valid until the caller's next wait.
  const std::byte* find(Run run) const;
  Task<> load(Run run);
  void release(Run run);

  size_t count() const { return segments_.size(); }
  /// Whether it has borrowed so much that the messages under way may not fit any more.
  bool is_crowded() const;
  /// Once all runs are released: returns when it has stopped using the disk.
  Task<> close();

 private:
  struct Segment {
    Buffer buffer;                   // Empty if it is only on the disk.
    std::optional<BlockId> spilled;  // Where it is on the disk, if it is.
    uint32_t runs = 0;
    bool is_borrowed = false;
    bool is_busy = true;  // Being filled, written or read.
    Time idle_since{};
    std::optional<std::list<uint32_t>::iterator> place;  // In `idle_`.
  };

  Task<> give_buffer(Segment& segment);
  bool try_borrow(Segment& segment);
  std::optional<uint32_t> stale_segment() const;
  std::optional<uint32_t> least_needed_segment() const;
  Task<> evict(uint32_t number);
  Task<> repay_on_demand();
  void finish_filling();
  void make_idle(uint32_t number);
  void end_idleness(Segment& segment);
  void drop_buffer(Segment& segment);
  void drop_if_dead(uint32_t number);

  Context& context_;
  SpillArea& spill_;
  BufferPool& reserve_;
  Cache& cache_;
  const uint32_t segment_bytes_;
  std::map<uint32_t, Segment> segments_;
  std::list<uint32_t> idle_;  // Those that have a buffer and are not busy, longest idle first.
  std::optional<uint32_t> filling_;
  uint32_t filled_bytes_ = 0;
  uint32_t next_number_ = 0;
  size_t borrowed_frames_ = 0;
  bool is_repaying_ = false;
  Signal changed_;
};

}  // namespace epocharray
