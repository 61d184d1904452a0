// Which slot holds which block. That takes twelve bytes of memory for each block, about 75 for each
// extent, and 48 for each delta.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <bit>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "io/disk.h"

namespace epocharray::store {

/// Consecutive pages of the blocks file.
struct PageRun {
  uint32_t first = 0;
  uint32_t pages = 0;

  uint32_t end() const { return first + pages; }
  friend bool operator==(const PageRun&, const PageRun&) = default;
};

/// A set of pages, kept as runs that are as long as they can be. A run takes about 24 bytes, and
/// every operation takes logarithmic time.
class PageRuns {
 public:
  uint64_t pages() const { return pages_; }
  bool empty() const { return pages_ == 0; }

  /// None of these pages may be in the set.
  void insert(PageRun run);
  /// All of these pages must be in the set.
  void erase(PageRun run);

  /// The shortest run with at least `pages` pages. Among equally long runs, the lowest.
  std::optional<PageRun> best_fit(uint32_t pages) const;
  /// Among equally long runs, the highest. The result has no pages if the set is empty.
  PageRun longest() const;

 private:
  void add(PageRun run);
  void remove(PageRun run);

  uint64_t pages_ = 0;
  absl::btree_map<uint32_t, uint32_t> pages_by_first_;
  absl::btree_set<std::pair<uint32_t, uint32_t>> by_length_;  ///< Keyed by length, then first page.
};

/// The limit on the size of the blocks file: 16 TiB.
constexpr uint32_t kMaxPages = UINT32_MAX;

/// The place of one encoded block in the blocks file. No two slots share a page.
struct Slot {
  uint32_t first_page = 0;
  uint32_t bytes = 0;

  uint64_t offset() const { return first_page * kPageBytes; }
  PageRun run() const {
    return {first_page, static_cast<uint32_t>(round_up_to_page(bytes) / kPageBytes)};
  }
  friend auto operator<=>(const Slot&, const Slot&) = default;
};

/// The blocks file begins with pages that tell which manifest it belongs to (folder_guard.h).
constexpr size_t kLabelPages = 2;
constexpr Slot kLabelSlot{0, kLabelPages* kPageBytes};

struct Location {
  Slot slot;
  uint32_t checksum = 0;
  friend bool operator==(const Location&, const Location&) = default;
};

/// The longest chain of deltas that the format allows. Format 5 had at most four.
constexpr size_t kMaxDeltas = 16;
constexpr uint32_t kDeltaZones = 256;
using Zones = std::bitset<kDeltaZones>;

/// The place of a *delta*: parts (codec/parts.h) that lie over a stored block. The deltas of one
/// epoch lie back to back, and so share pages.
struct BlockDelta {
  /// The block is divided into equal zones, and a bit is set for each that the delta touches. A
  /// small read can then pass over most deltas.
  Zones zones;
  uint32_t first_page = 0;
  uint32_t bytes = 0;
  uint32_t checksum = 0;
  uint16_t offset_in_page = 0;
  uint8_t position = 0;  ///< The block's, in its extent.
  uint8_t kept = 0;      ///< So many of the block's older deltas stay. This one replaces the rest.

  uint64_t offset() const { return first_page * kPageBytes + offset_in_page; }
  uint64_t pages() const { return round_up_to_page(uint64_t{offset_in_page} + bytes) / kPageBytes; }
};
using DeltaVisitor = absl::FunctionRef<void(const BlockDelta&)>;

/// The blocks of one extent, or an epoch's changes to them.
class ExtentBlocks {
 public:
  BlockMask stored() const { return stored_; }
  /// The blocks that become zeros. Empty unless this object holds an epoch's changes.
  BlockMask zeroed() const { return zeroed_; }
  /// The locations of the stored blocks, in the order of their positions.
  std::span<const Location> locations() const { return locations_; }

  std::optional<Location> find(uint32_t position) const;
  /// Each of these returns the slot that the block had before.
  std::optional<Slot> put(uint32_t position, Location location);
  std::optional<Slot> erase(uint32_t position);
  std::optional<Slot> put_zeros(uint32_t position);

  /// In the order of their positions, and each block's from the oldest on. Among an epoch's
  /// changes, a block has at most one, and is then neither stored nor zeroed.
  std::span<const BlockDelta> deltas() const { return deltas_; }
  std::span<const BlockDelta> deltas_of(uint32_t position) const;
  BlockMask with_deltas() const;
  /// It becomes its block's newest.
  void add_delta(const BlockDelta& delta);
  /// Removes all but the block's `kept` oldest deltas.
  void cut_deltas(uint32_t position, size_t kept, DeltaVisitor removed);

 private:
  size_t index_of(uint32_t position) const;

  BlockMask stored_ = 0;
  BlockMask zeroed_ = 0;
  absl::InlinedVector<Location, 1> locations_;
  std::vector<BlockDelta> deltas_;
};

/// Ordered, so that the same history always gives the same files.
using BlockTable = absl::btree_map<ExtentId, ExtentBlocks>;
using SlotVisitor = absl::FunctionRef<void(Slot)>;

/// What one epoch does to the held extents, in the order in which it is done.
struct Changes {
  std::vector<ExtentId> dropped;
  std::vector<ExtentId> gained;
  BlockTable staged;
};

/// Used both by a commit and by the replay of its record. `unused` is called for every slot, old or
/// staged, that `held` does not name afterwards, and `unused_delta` for every such delta.
void apply_changes(
    const Changes& changes, BlockTable& held, SlotVisitor unused = [](Slot) {},
    DeltaVisitor unused_delta = [](const BlockDelta&) {});

std::vector<ExtentId> extents_in(const BlockTable& table);
BlockMask stored_in(const BlockTable& table, ExtentId extent);
std::optional<Location> locate(const BlockTable& table, BlockId block);
std::span<const BlockDelta> deltas_in(const BlockTable& table, BlockId block);
/// These leave out the pages of deltas.
void for_each_slot(const ExtentBlocks& blocks, SlotVisitor visit);
void for_each_slot(const BlockTable& table, SlotVisitor visit);
void for_each_delta(const BlockTable& table, DeltaVisitor visit);
void for_each_page(const BlockDelta& delta, SlotVisitor visit);

template <class F>
void for_each_position(BlockMask mask, F visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<uint32_t>(std::countr_zero(mask)));
}

/// What a store has on its disk: the last commit, and the epoch that may follow it.
struct Contents {
  StoreId id = StoreId::none;
  uint32_t block_bytes = 0;
  Stamp committed;
  BlockTable held;
  /// The commit that `changes` would become, once their prepare record is durable.
  std::optional<Stamp> prepared;
  Changes changes;
};

}  // namespace epocharray::store
