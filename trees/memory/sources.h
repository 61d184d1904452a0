// The part of a source tree that one traversal has opened so far.
#pragma once

#include <memory>
#include <vector>

#include "trees/node.h"

namespace epocharray::trees {

/// A node of the source tree, copied out of its block.
struct Source {
  Node node;
  const std::byte* summary = nullptr;
  std::uint64_t index = 0;  ///< In its tree.
  /// A small, dense number, for a rule that keeps data for each source. A slot is reused for
  /// another source only after `Sources::full()`, or in the next traversal. Compare `index` to
  /// detect that.
  std::uint32_t slot = 0;
  bool resident = false;       ///< Its contents were in the cache when last asked for.
  Source* children = nullptr;  ///< Both of them, once it has been opened.
};

/// The opened nodes of a source tree. Each node is read once, and after that reached by a pointer.
/// No block stays pinned. Not thread-safe; reuses its memory from one traversal to the next.
class Sources {
 public:
  explicit Sources(std::size_t budget_bytes = 4 << 20) : budget_bytes_(budget_bytes) {}

  /// Forgets everything, and returns the root. `reader` must outlive the traversal.
  Source& start(TreeReader& reader);

  Source* children(Source& parent) {
    if (parent.children == nullptr) parent.children = load_pair(parent.node.children, 2);
    return parent.children;
  }
  std::span<const Point> points(const Source& leaf) { return reader_->read_points(leaf.node); }
  std::span<const SourcePoint> source_points(const Source& leaf) {
    return reader_->read_sources(leaf.node);
  }
  /// Whether `children` or `points` would return without waiting.
  bool is_ready(Source& source) {
    if (!source.resident) source.resident = source.children || reader_->has_contents(source.node);
    return source.resident;
  }
  void request(const Source& source) { reader_->request_contents(source.node); }

  /// Over budget: from now on, whatever is opened should be closed again after its use.
  bool full() const { return used_ >= budget_slots_; }
  /// Undoes the latest `children` that loaded anything and has not been undone.
  void close(Source& parent) {
    parent.children = nullptr;
    used_ -= 2;
  }

 private:
  static constexpr std::uint32_t kPageSlots = 512;
  struct Page {
    std::array<Source, kPageSlots> sources;
    std::vector<std::byte> summaries;
  };

  Source* load_pair(std::uint64_t first, std::size_t count);

  std::size_t budget_bytes_;
  TreeReader* reader_ = nullptr;
  std::vector<std::unique_ptr<Page>> pages_;
  std::uint32_t used_ = 0;
  std::uint32_t budget_slots_ = 0;
};

}  // namespace epocharray::trees
