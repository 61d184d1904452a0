// The pages in which the deltas of many blocks lie side by side.
#pragma once

#include "base/counters.h"
#include "storage/store/slot_pool.h"

namespace epocharray::store {

/// Counts the deltas on each page. To the SlotPool, each of these pages is a slot of its own.
class PageUsers {
 public:
  /// `first_use` is called for each page on which no other delta lies.
  void add(
      const BlockDelta& delta, SlotVisitor first_use = [](Slot) {});
  /// `unused` is called for each page on which no delta is left.
  void remove(const BlockDelta& delta, SlotVisitor unused);

  uint64_t deltas() const { return deltas_; }
  uint64_t pages() const { return users_.size(); }

 private:
  uint64_t deltas_ = 0;
  absl::btree_map<uint32_t, uint32_t> users_;
};

/// The pages of a store's committed and staged deltas.
class DeltaPages : public PageUsers {
 public:
  /// `counters` may be null.
  explicit DeltaPages(Counters* counters) : counters_(counters) {}

  /// For a store that has just been opened. `in_use` is called once for each page.
  void add_all(const Contents& contents, SlotVisitor in_use);
  /// Like `apply_changes`, but `unused` also gets the pages on which no delta is left.
  void apply(const Changes& changes, BlockTable& held, SlotVisitor unused);
  /// For a store whose files are being emptied.
  void clear();

 private:
  void set_unmerged_bytes(uint64_t bytes);

  Counters* counters_;
  uint64_t unmerged_bytes_ = 0;
};

/// Keeps their pages from being reused until the result has been called.
[[nodiscard]] std::function<void()> pin_deltas(SlotPool& slots, std::span<const BlockDelta> deltas);

/// Returns the delta's parts, or an empty buffer if they are corrupt or can't be read. Its pages
/// are pinned meanwhile.
Task<Buffer> read_delta(WatchedDisk& disk, SlotPool& slots, BlockDelta delta);

/// Neighbouring blocks have their small deltas on the same pages. This lets a scan read such a page
/// once, and not once for each block. Pages are kept only for a moment, so that the scrubber still
/// sees what is on the disk.
class SharedDeltaReads {
 public:
  /// `counters` may be null.
  SharedDeltaReads(Loop& loop, WatchedDisk& disk, SlotPool& slots, Counters* counters)
      : loop_(loop), disk_(disk), slots_(slots), counters_(counters) {}

  /// As `read_delta`.
  Task<Buffer> read(BlockDelta delta);
  /// Call it when pages have got new deltas.
  void forget() { recent_ = {}; }

 private:
  struct Read {
    explicit Read(Loop& loop) : begun(loop.now()), ended(loop) {}
    PageRun run;
    Time begun;
    bool is_over = false;
    Signal ended;
    Buffer pages;  ///< Empty if the read has failed or was cancelled.
  };

  Loop& loop_;
  WatchedDisk& disk_;
  SlotPool& slots_;
  Counters* counters_;
  std::array<std::shared_ptr<Read>, 64> recent_;  ///< Direct-mapped.
};

/// Writes the delta's pages from the start of `pages`. Returns false if the disk has no room.
Task<bool> write_delta(WatchedDisk& disk, SlotPool& slots, BlockDelta delta, Buffer pages);

/// Returns false if the parts are malformed.
[[nodiscard]] bool apply_delta(std::string_view parts, std::span<std::byte> block);

}  // namespace epocharray::store
