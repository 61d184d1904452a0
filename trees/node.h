// The nodes of a tree, what a client may attach to them, and how a traversal reads them.
#pragma once

#include <cstddef>
#include <span>

#include "epocharray/checkout.hpp"
#include "trees/space.h"

namespace epocharray::trees {

/// A tree is binary, with its root at index 0. Its points lie in the order of its leaves.
struct Node {
  Box box;                     ///< Tight around the points.
  Range points;                ///< Empty only in the root of a tree without points.
  std::uint64_t children = 0;  ///< The first child's index; the second follows. 0 in a leaf.
  std::uint64_t min_id = ~std::uint64_t{0};  ///< Lets a search prune among coincident points.

  bool is_leaf() const { return children == 0; }
};

/// Leaves are large, so that nodes cost next to no disk. Their inner structure is in the order of
/// their points: the `first_half` of them lie on one side of a plane and the rest on the other,
/// and so on down to groups of kGroupPoints, all full but the leaf's last. Rules may use this for
/// speed, but must give right answers in any order.
inline constexpr std::uint32_t kMaxLeafPoints = 1024;
inline constexpr std::uint32_t kGroupPoints = 16;

constexpr std::size_t first_half(std::size_t points) {
  return (points + 2 * kGroupPoints - 1) / (2 * kGroupPoints) * kGroupPoints;
}

/// Computes a summary of every node, such as its multipole moments, while the tree is built.
/// Called from many threads at once. Summaries are aligned to 8 bytes if their size is.
class Summarizer {
 public:
  struct Child {
    const Node& node;
    const std::byte* summary;
  };

  virtual ~Summarizer() = default;
  virtual std::size_t summary_bytes() const = 0;
  virtual void of_leaf(const Node& leaf, std::span<const Point> points, std::byte* out) const = 0;
  virtual void of_parent(const Node& parent, Child first, Child second, std::byte* out) const = 0;
};

struct TreeShape {
  /// The most points in a leaf, from 64 to kMaxLeafPoints. Leaves are about two thirds full.
  std::uint32_t leaf_points = kMaxLeafPoints;
  const Summarizer* summarizer = nullptr;  ///< Optional; not owned.

  std::size_t summary_bytes() const { return summarizer ? summarizer->summary_bytes() : 0; }
};

/// One thread's access to a tree, be it in memory or in arrays.
class TreeReader {
 public:
  virtual ~TreeReader() = default;

  virtual const Space& space() const = 0;
  /// 0 if there are no summaries, or if this reader was told to skip the summaries.
  virtual std::size_t summary_bytes() const = 0;
  /// Copies consecutive nodes and their summaries.
  virtual void read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) = 0;
  /// The result of either call is valid until the next call of either. `read_sources` moves about
  /// half as many bytes.
  virtual std::span<const SourcePoint> read_sources(const Node& leaf) = 0;
  virtual std::span<const Point> read_points(const Node& leaf) = 0;
  /// Whether the node's children, or a leaf's points, can be read without waiting.
  virtual bool has_contents(const Node& node) = 0;
  /// Like `has_contents`, but also starts to fetch the contents if they are not cached.
  virtual bool request_contents(const Node& node) = 0;
  /// Whether all nodes and sources below a small node can probably be read without waiting. If so,
  /// they count as used. It fetches nothing, and may always say no.
  virtual bool keep_subtree(const Node& /*node*/) { return false; }
};

}  // namespace epocharray::trees
