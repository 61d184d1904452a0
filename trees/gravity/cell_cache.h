// The cells that a solver has opened so far.
#pragma once

#include <deque>
#include <memory_resource>
#include <optional>
#include <vector>

#include "trees/gravity/images.h"
#include "trees/gravity/softening.h"

namespace epocharray::trees::gravity {

/// Reads nodes and points through a TreeReader when a cell is first opened. Not thread-safe.
class CellCache {
 public:
  /// What the cells take, unless a single call opens more.
  static std::size_t memory_bytes();

  /// `reader` and `memory`, which has `memory_bytes()`, must outlive this. The tree must not
  /// change.
  CellCache(TreeReader& reader, const Settings& settings, PatchExpander expander,
            std::span<std::byte> memory);

  /// The root of each kind. The caller must hold no pointer to a cell: if they outgrew their
  /// budget, they move or go.
  std::span<const Cell> start();
  const Units& units() const { return units_; }
  Softening softening_for(int kind) const;
  /// Null in open space.
  Images* images() { return images_ ? &*images_ : nullptr; }
  /// Where the tree and its near images lie. In open space there is only the first.
  std::span<const Position> shifts() const { return shifts_; }

  /// The two children of a cell that is not a bunch.
  const Cell* open(const Cell& cell) {
    cell.recent = is_nearly_full_;
    return cell.children ? cell.children : load_children(cell);
  }
  /// The points of the patch that `cell` is or lies in, until the next call on this cache. If
  /// there are several kinds, they are as Kinds::select gives them.
  std::span<const SourcePoint> patch_points(const Cell& cell) {
    if (kinds_.count() == 1) return reader_.read_sources(*cell.node);
    kinds_.select(reader_.read_sources(*cell.node), cell.kind, selected_);
    return selected_;
  }
  /// The children of a cell above the patches; or null, and then they are being fetched.
  const Cell* open_if_resident(const Cell& cell) {
    return cell.children || reader_.request_contents(*cell.node) ? open(cell) : nullptr;
  }
  /// Whether `open` would return without waiting.
  bool is_at_hand(const Cell& cell) { return cell.children || reader_.has_contents(*cell.node); }
  /// Starts to fetch what opening a stored cell will need.
  void fetch(const Cell& cell) { reader_.request_contents(*cell.node); }
  /// The same, unless that has been done lately.
  void request(const Cell& cell) {
    if (!std::exchange(cell.requested, true) && !cell.children) fetch(cell);
  }

  /// Keeps memory within its budget, by closing the patches that were opened first. The caller
  /// must hold no pointer to a cell inside one.
  void trim();

 private:
  /// Takes from a buffer that is reused, and from the heap only once that is full.
  class Arena {
   public:
    explicit Arena(std::span<std::byte> buffer) : resource_(buffer.data(), buffer.size()) {}
    template <class T>
    T* allocate(std::size_t count) {
      used_bytes_ += count * sizeof(T);
      return static_cast<T*>(resource_.allocate(count * sizeof(T), alignof(T)));
    }
    void clear();
    std::size_t used_bytes() const { return used_bytes_; }

   private:
    std::pmr::monotonic_buffer_resource resource_;
    std::size_t used_bytes_ = 0;
  };

  /// Patches that were opened at about the same time, and are closed together.
  struct Shelf {
    explicit Shelf(std::span<std::byte> buffer) : arena(buffer) {}
    void clear();

    Arena arena;
    std::vector<const Cell*> patches;
  };

  /// A cell and its node, on their way from one filling of the cache to the next.
  struct Kept {
    Cell cell;
    Node node;
    std::size_t children = 0;  ///< An index among the kept ones, or 0.
  };

  void make_room();
  std::vector<Kept> recent_cells() const;
  const Cell* load_children(const Cell& cell);
  void load_nodes(int kind, std::uint64_t first, std::span<Cell> cells);

  TreeReader& reader_;
  const Kinds kinds_;
  const Kernel kernel_;
  PatchExpander expander_;
  Units units_;
  std::optional<Images> images_;
  std::vector<Position> shifts_{Position{}};
  Arena stored_;
  bool is_nearly_full_ = false;
  std::deque<Shelf> shelves_;
  std::size_t newest_shelf_ = 0;
  std::span<const Cell> roots_;
  std::vector<SourcePoint> selected_;
};

}  // namespace epocharray::trees::gravity
