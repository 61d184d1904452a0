#include "trees/sort/derived_points.h"

#include "dataflow/passes/arrays.h"
#include "trees/memory/local_tree.h"
#include "trees/stored/derived_points.h"

namespace epocharray::trees {
namespace {

/// A remake comes in the middle of a pass, which keeps its share of the cache. A bucket that might
/// not fit beside that share gets memory from outside the cache: to fail would be worse.
Scratch memory_for_bucket(Job& job, const Layout& layout, std::uint64_t bytes) {
  const auto outside = [&] { return std::make_shared_for_overwrite<std::byte[]>(bytes); };
  try {
    return bytes <= layout.thread_bytes / 2 ? job.scratch(bytes) : outside();
  } catch (const CacheExhausted&) {
    return outside();
  }
}

/// It must give the order that TreeWriter::write gave.
void sort_again(Job& job, const Tree& tree, const Runs& runs, std::uint64_t bucket) {
  const Range place = tree.buckets.points_of(bucket);
  std::size_t bytes = place.size() * (sizeof(Point) + LocalTree::kWorkspaceBytes) + alignof(Point);
  const Scratch memory = memory_for_bucket(job, tree.layout, bytes);
  void* start = memory.get();
  const std::span points(static_cast<Point*>(std::align(alignof(Point), 0, start, bytes)),
                         place.size());
  const std::span workspace(reinterpret_cast<std::uint64_t*>(points.data() + points.size()),
                            points.size() * LocalTree::kWorkspaceWords);
  runs.read({bucket, bucket + 1}, std::as_writable_bytes(points));
  LocalTree local;
  for (const std::uint32_t min_leaf_points : {1U, tree.nodes.safe_leaf_points()}) {
    Appender sources(tree.points.sources(), place, 1, /*keeps_cached=*/true);
    Appender states(tree.points.states(), place, 1, /*keeps_cached=*/true);
    const auto append = [&](std::span<const Point> leaf) {
      sources.append(leaf);
      states.append(leaf);
    };
    local.build(points, workspace, tree.shape, append, min_leaf_points);
    if (tree.nodes.fits(tree.buckets, bucket, local)) return;
  }
}

}  // namespace

std::shared_ptr<const DerivedPoints> derive_points(Job& job, const Tree& tree, const Runs& runs,
                                                   const std::function<void()>& build) {
  job.parameter("version of the bucket sort", LocalTree::kOrderVersion);
  const auto own = std::make_shared<Tree>(tree);
  own->points = tree.points.with_states(tree.points.states());  // No step locks this handle.
  Recipe recipe{
      .arrays = {tree.points.sources(), tree.points.states()},
      .sources = runs.arrays(),
      .parts = tree.buckets.count(),
      .records_of = [own](std::uint64_t bucket) { return own->buckets.points_of(bucket); },
      .make = [&job, own, runs](Phase&,
                                std::uint64_t bucket) { sort_again(job, *own, runs, bucket); }};
  recipe.sources.push_back(tree.buckets.offsets().array());
  epocharray::detail::derive_in_phases(job, recipe, build);
  return std::make_shared<DerivedPoints>(DerivedPoints{runs, tree.points.states()});
}

void drop_abandoned_points(Job& job, const std::string& name) {
  for (const ArrayInfo& info : job.arrays()) {
    if (!info.name.starts_with(name + ".tree")) continue;
    if (const RawArray array = job.open(info.name, info.type); array.is_derived()) array.drop();
  }
}

void make_states_writable(Job& job, Tree& tree) {
  const Array<PointState> derived = tree.points.states();
  if (!derived.is_derived()) return;
  const auto copy = fresh_array<PointState>(job, derived.name() + ".copy", derived.size());
  job.phase("copy " + derived.name(), [&](Phase& phase) {
    phase.for_each(derived.chunks(derived.records_per_extent()), [&](Range extent) {
      for (std::uint64_t first = extent.begin; first < extent.end;
           first += derived.records_per_block()) {
        copy.put(first, derived.read(derived.block_of(first)).span());
      }
      discard_whole_blocks(derived, extent);
    });
  });
  tree.points = tree.points.with_states(copy);
}

}  // namespace epocharray::trees
