// The parts of a tree, and of its periodic images, that lie near a box.
#pragma once

#include <vector>

#include "trees/node.h"

namespace epocharray::trees::gravity {

struct NodeImage {
  Node node;
  Position shift;

  Box box() const {
    Box box = node.box;
    for (int axis = 0; axis < 3; ++axis)
      box.low[axis] += shift[axis], box.high[axis] += shift[axis];
    return box;
  }
};

inline Box grown(Box box, const Position& by) {
  for (int axis = 0; axis < 3; ++axis) box.low[axis] -= by[axis], box.high[axis] += by[axis];
  return box;
}

/// The images of the root that may touch `box`.
std::vector<NodeImage> roots_in(TreeReader& tree, const Box& box);

/// Sets `near` to the parts of `nodes` within `reach` of `box`. Each is a leaf, or has a squared
/// diagonal of at most `largest`. Returns false, and stops, if there are more than `most`.
bool find_near(TreeReader& tree, std::span<const NodeImage> nodes, const Box& box, double reach,
               double largest, std::size_t most, std::vector<NodeImage>& near);

}  // namespace epocharray::trees::gravity
