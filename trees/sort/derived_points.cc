#include "trees/sort/derived_points.h"

#include "dataflow/passes/arrays.h"
#include "trees/stored/derived_points.h"

namespace epocharray::trees {
namespace {

/// Whether it is the stem and one digit, or belongs to an array of such a name.
bool is_numbered(std::string_view name, std::string_view stem) {
  if (!name.starts_with(stem)) return false;
  name.remove_prefix(stem.size());
  return !name.empty() && name[0] >= '0' && name[0] <= '9' && (name.size() == 1 || name[1] == '.');
}

void sort_again(Job& job, const Runs& runs, const Tree& tree, std::uint64_t bucket) {
  const std::uint64_t count = tree.buckets.points_of(bucket).size();
  const Scratch memory =
      memory_for_remake(job, tree.layout, count * (sizeof(Point) + LocalTree::kWorkspaceBytes));
  const std::span points(reinterpret_cast<Point*>(memory.get()), count);
  runs.read({bucket, bucket + 1}, std::as_writable_bytes(points));
  write_again(tree, bucket, points,
              {reinterpret_cast<std::uint64_t*>(points.data() + count),
               count * LocalTree::kWorkspaceWords});
}

}  // namespace

/// A remake comes in the middle of a pass, which keeps its share of the cache. A bucket that might
/// not fit beside that share gets memory from outside the cache: to fail would be worse.
Scratch memory_for_remake(Job& job, const Layout& layout, std::uint64_t bytes) {
  const auto outside = [&] { return Scratch(std::make_unique_for_overwrite<std::byte[]>(bytes)); };
  try {
    return bytes > 0 && bytes <= layout.thread_bytes / 2 ? job.scratch(bytes) : outside();
  } catch (const CacheExhausted&) {
    return outside();
  }
}

void sort_as_written(const Tree& tree, std::uint64_t bucket, std::span<const Point> points,
                     std::span<std::uint64_t> workspace,
                     const std::function<LocalTree::LeafSink()>& begin_try) {
  LocalTree local;
  for (const std::uint32_t min_leaf_points : {1U, tree.nodes.safe_leaf_points()}) {
    local.build(points, workspace, {tree.shape.leaf_points}, begin_try(), min_leaf_points);
    if (tree.nodes.fits(tree.buckets, bucket, local)) return;
  }
}

void write_again(const Tree& tree, std::uint64_t bucket, std::span<const Point> points,
                 std::span<std::uint64_t> workspace) {
  const Range place = tree.buckets.points_of(bucket);
  std::optional<Appender<SourcePoint>> sources;
  std::optional<Appender<PointState>> states;
  sort_as_written(tree, bucket, points, workspace, [&] {
    sources.emplace(tree.points.sources(), place, 1, /*keeps_cached=*/true);
    states.emplace(tree.points.states(), place, 1, /*keeps_cached=*/true);
    return [&](std::span<const Point> leaf) {
      sources->append(leaf);
      states->append(leaf);
    };
  });
}

void derive_buckets(Job& job, const Tree& tree, std::vector<RawArray> sources,
                    const std::function<void(const Tree& own, std::uint64_t bucket)>& make,
                    const std::function<void()>& build,
                    const std::optional<epocharray::detail::InputRecipe>& input) {
  job.parameter("version of the bucket sort", LocalTree::kOrderVersion);
  const auto own = std::make_shared<Tree>(tree);
  own->points = tree.points.with_states(tree.points.states());  // No step locks this handle.
  const Recipe recipe{
      .arrays = {tree.points.sources(), tree.points.states()},
      .sources = std::move(sources),
      .parts = tree.buckets.count(),
      .records_of = [own](std::uint64_t bucket) { return own->buckets.points_of(bucket); },
      .make = [own, make](Phase&, std::uint64_t bucket) { make(*own, bucket); }};
  epocharray::detail::derive_in_phases(job, recipe, build, input);
}

std::shared_ptr<const DerivedPoints> derive_points(
    Job& job, const Tree& tree, const Runs& runs, const std::function<void()>& build,
    const std::optional<epocharray::detail::InputRecipe>& input) {
  std::vector<RawArray> sources = runs.arrays();
  sources.push_back(tree.buckets.offsets().array());
  if (input) {
    sources.push_back(tree.buckets.partition_planes());
    std::swap(sources.front(), sources.back());  // The recipe fills the runs' records.
  }
  derive_buckets(job, tree, std::move(sources), std::bind_front(sort_again, std::ref(job), runs),
                 build, input);
  return std::make_shared<DerivedPoints>(DerivedPoints{runs, tree.points.states()});
}

void drop_abandoned_points(Job& job, const std::string& name) {
  bool has_logs = false;
  for (const ArrayInfo& info : job.arrays()) {
    if (!info.name.starts_with(name + ".tree") && info.name != name + ".runs") continue;
    has_logs =
        has_logs || (is_numbered(info.name, name + ".tree") && info.name.ends_with(kLogSuffix));
    if (const RawArray array = job.open(info.name, info.type); array.is_derived()) array.drop();
  }
  if (!has_logs) return;
  // A history has more names than the next trees may ever reuse.
  for (const ArrayInfo& info : job.arrays()) {
    if (is_numbered(info.name, name + ".tree") || is_numbered(info.name, name + ".planes.offsets"))
      job.open(info.name, info.type).drop();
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
