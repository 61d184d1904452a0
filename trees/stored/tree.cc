#include "trees/tree.h"

#include "trees/stored/derived_points.h"
#include "trees/stored/migration.h"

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

void Tree::drop() const {
  drop_all_but_planes();
  buckets.drop_planes();
}

void Tree::drop_migration() {
  if (migration) std::exchange(migration, nullptr)->drop();
}

void Tree::drop_all_but_planes() const {
  if (derived && !points.has_states(derived->states)) derived->states.drop();
  points.drop();
  if (derived && derived->runs) derived->runs->drop();
  if (derived) derived->history.drop();
  nodes.array().drop();
  buckets.drop_offsets();
  if (neighbourhoods) neighbourhoods->drop();
  if (migration) migration->drop();
}

void check_same_space(const Tree& a, const Tree& b) {
  if (a.space == b.space) return;
  throw UsageError("the trees '" + a.name + "' and '" + b.name + "' are not in the same box");
}

}  // namespace epocharray::trees
