#include "trees/gravity/mesh/near_nodes.h"

#include <cmath>

#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {

std::vector<NodeImage> roots_in(TreeReader& tree, const Box& box) {
  std::vector<NodeImage> roots(1);
  read_root(tree, roots[0].node);
  for (int axis = 0; axis < 3; ++axis) {
    const double length = tree.space().length(axis);
    for (NodeImage root : std::exchange(roots, {})) {
      for (int n = std::floor(box.low[axis] / length); n * length <= box.high[axis]; ++n) {
        root.shift[axis] = n * length;
        roots.push_back(root);
      }
    }
  }
  return roots;
}

bool find_near(TreeReader& tree, std::span<const NodeImage> nodes, const Box& box, double reach,
               double largest, std::size_t most, std::vector<NodeImage>& near) {
  near.clear();
  std::vector<NodeImage> opening, opened;
  const auto file = [&](const NodeImage& image) {
    if (squared_gap(image.box(), box) > reach * reach) return;
    const bool is_small = image.node.is_leaf() || image.node.box.squared_diagonal() <= largest;
    (is_small ? near : opening).push_back(image);
  };
  for (const NodeImage& image : nodes) file(image);
  while (!opening.empty()) {  // A generation at a time, so that its misses overlap.
    if (near.size() + opening.size() > most) return false;
    opened.swap(opening);
    opening.clear();
    for (const NodeImage& parent : opened) tree.request_contents(parent.node);
    for (const NodeImage& parent : opened) {
      Node children[2];
      Part unused[2];
      read_parts(tree, 0, parent.node.children, children, unused);
      for (const Node& child : children) file({child, parent.shift});
    }
  }
  return true;
}

}  // namespace epocharray::trees::gravity
