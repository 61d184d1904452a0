// The order of the points within a leaf, which node.h describes.
#pragma once

#include "trees/node.h"

namespace epocharray::trees {

/// Copies a leaf's `points` into that order. `box` holds all of them.
void order_leaf(std::span<const Point> points, const Box& box, std::span<Point> into);

}  // namespace epocharray::trees
