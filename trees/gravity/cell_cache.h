// The cells that a solver has opened so far.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <vector>

#include "trees/gravity/images.h"
#include "trees/gravity/slot_pool.h"
#include "trees/gravity/softening.h"

namespace epocharray::trees::gravity {

/// A count of cells above the leaves, and of leaves.
struct CellCounts {
  std::size_t nodes = 0;
  std::size_t leaves = 0;
};

/// Reads nodes and points through a TreeReader when a cell is first opened. Not thread-safe.
///
/// Opening a cell may close the least recently used ones. So that pointers stay valid, the cache
/// pins every cell that is opened. A *call* is the work between one `start` and the next. A cell is
/// pinned either for the whole call, or briefly: until the next `pin_briefly` or `pin_for_call`.
class CellCache {
 public:
  /// If more are pinned at once, some may have to go on the heap.
  static constexpr CellCounts kRoom{8500, 580};

  static std::size_t memory_bytes();

  /// `reader` and `memory`, which has at least `memory_bytes()`, must outlive this. The tree must
  /// not change.
  CellCache(TreeReader& reader, const Settings& settings, LeafExpander expander,
            std::span<std::byte> memory);

  /// Begins a call, which unpins all cells. Returns the root of each kind.
  std::span<const Cell> start();
  /// Both unpin the cells that were pinned briefly, and set for how long the next cells are pinned.
  void pin_briefly() { pin_until(++now_); }
  void pin_for_call() { pin_until(++now_ | kEndOfCall); }
  /// How many cells are pinned in the current mode (briefly, or for the call). The count does not
  /// depend on which cells were open before.
  const CellCounts& pinned() const { return pinned_[pinned_until_ != now_]; }
  std::size_t overflow_bytes() const { return nodes_.overflow_bytes() + leaves_.overflow_bytes(); }

  const Units& units() const { return units_; }
  Softening softening_for(int kind) const;
  /// Null in open space.
  Images* images() { return images_ ? &*images_ : nullptr; }
  /// Where the tree and its near images lie. In open space there is only the first.
  std::span<const Position> shifts() const { return shifts_; }

  /// The two children of a cell that is not a group.
  const Cell* open(const Cell& cell) {
    const bool is_new = cell.stored & (cell.last_use < pinned_until_);
    CellCounts& pinned = pinned_[pinned_until_ != now_];
    pinned.nodes += is_new & (cell.leaf_points == 0);
    pinned.leaves += is_new & (cell.leaf_points > 0);
    cell.last_use = std::max(cell.last_use, pinned_until_);
    return cell.children ? cell.children : load_children(cell);
  }
  /// Calls `visit` for each child, and pins the children only meanwhile.
  void for_each_child(const Cell& cell, const auto& visit) {
    const absl::Cleanup unpin = [&, last_use = std::exchange(cell.last_use, UINT64_MAX)] {
      cell.last_use = std::max(last_use, now_ - 1);
    };
    const Cell* children = cell.children ? cell.children : load_children(cell);
    visit(children[0]);
    visit(children[1]);
  }
  /// The points of the leaf that `cell` is or lies in, until the next call on this cache. If
  /// it is mixed, they are as Kinds::select gives them.
  std::span<const SourcePoint> leaf_points(const Cell& cell) {
    if (!cell.is_mixed) return reader_.read_sources(*cell.node);
    kinds_.select(reader_.read_sources(*cell.node), cell.kind, selected_);
    return selected_;
  }
  /// Multipole::residual of each of the cell's children, in the solver's units. Cells have no room
  /// for it, so it is read again, and only below a heap.
  std::array<std::optional<Position>, 2> residuals_below(const Cell& cell);
  /// The children of a cell above the leaves. Null if they are being fetched, or have no room.
  const Cell* open_if_resident(const Cell& cell) {
    const bool can_open =
        cell.children || (reader_.request_contents(*cell.node) && make_room(nodes_));
    return can_open ? open(cell) : nullptr;
  }
  /// Whether `open` would return without waiting.
  bool is_resident(const Cell& cell) { return cell.children || reader_.has_contents(*cell.node); }
  /// Starts to fetch what opening a stored cell will need.
  void fetch(const Cell& cell) { reader_.request_contents(*cell.node); }
  /// Whether nothing below a stored cell is likely to need a fetch.
  bool is_all_resident(const Cell& cell) { return reader_.keep_subtree(*cell.node); }
  /// Like `fetch`, for a leaf. Does nothing if the leaf is open, or was requested or used recently.
  void request(const Cell& leaf) {
    if (leaf.children || leaf.last_use + kCallsBetweenRequests * kTicksPerCall > now_) return;
    leaf.last_use = now_;
    fetch(leaf);
  }

 private:
  static constexpr std::uint64_t kTicksPerCall = 1 << 26;
  static constexpr std::uint64_t kEndOfCall = kTicksPerCall - 1;
  /// One batch of a step makes about six calls, counting those that prefetch for later batches.
  static constexpr std::uint64_t kCallsBetweenRequests = 16;

  struct NodeSlot {
    Cell cells[2];
    Node nodes[2];
    const Cell* parent;
  };
  struct LeafSlot {
    Cell cells[2 * groups_for(kLeafPoints) - 2];
    const Cell* parent;
    Group groups[groups_for(kLeafPoints)];
  };

  void pin_until(std::uint64_t tick) {
    pinned_until_ = tick;
    pinned_[0] = {};
  }
  bool make_room(auto& pool) {
    return pool.make_room(now_, [this](const Cell& cell) { close(cell); });
  }
  void close(const Cell& cell);
  const Cell* expand(const Cell& leaf);
  const Cell* load_children(const Cell& cell);
  void load_nodes(int kind, std::uint64_t first, std::span<Node> nodes, Cell* cells);

  TreeReader& reader_;
  const Kinds kinds_;
  const Kernel kernel_;
  LeafExpander expander_;
  Units units_;
  std::optional<Images> images_;
  std::vector<Position> shifts_{Position{}};
  SlotPool<NodeSlot> nodes_;
  SlotPool<LeafSlot> leaves_;
  Node root_nodes_[Settings::kMostLengths];
  std::vector<Cell> roots_;
  /// A cell is pinned while its `last_use` is at least `now_`. No cell's is later than its
  /// parent's.
  std::uint64_t now_ = kCallsBetweenRequests * kTicksPerCall;
  std::uint64_t pinned_until_ = now_;
  CellCounts pinned_[2];  // Briefly, and for the call.
  std::vector<SourcePoint> selected_;
};

}  // namespace epocharray::trees::gravity
