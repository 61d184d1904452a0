#include "trees/tree.h"

namespace epocharray::trees {

void Tree::get(std::uint64_t first, std::span<Point> into) const {
  points.get(first, into);
  if (!neighbourhoods) return;
  std::vector<Neighbourhood> latest(into.size());
  neighbourhoods->get(first, latest);
  for (std::size_t i = 0; i < into.size(); ++i) into[i].neighbourhood = latest[i];
}

void Tree::prefetch(Range range) const {
  if (range.begin >= range.end) return;
  points.prefetch(range);
  if (neighbourhoods) neighbourhoods->prefetch(range);
}

std::vector<RawArray> Tree::point_arrays() const {
  if (neighbourhoods) return {points, *neighbourhoods};
  return {points};
}

void Tree::drop() const {
  points.drop();
  nodes.array().drop();
  buckets.drop();
  if (neighbourhoods) neighbourhoods->drop();
}

}  // namespace epocharray::trees
