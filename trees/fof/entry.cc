#include "trees/fof/entry.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "trees/fof/local_groups.h"
#include "trees/memory_tree.h"

namespace epocharray::trees::fof {
namespace {

/// Groups that are larger than a stretch go unseen, but they are too few to matter.
constexpr std::uint64_t kStretchPoints = 1 << 11;

Range stretch_of(const Layout& layout, std::uint64_t item) {
  const Range all = layout.item(item);
  const std::uint64_t count = std::min(kStretchPoints, all.size());
  const std::uint64_t first = all.begin + mix(item) % (all.size() - count + 1);
  return {first, first + count};
}

/// The groups within the stretch that have at least `min_members`, in a random order.
std::vector<Entry> groups_among(const Tree& tree, Range stretch, const Settings& settings) {
  std::vector<Point> points(stretch.size());
  tree.get(stretch.begin, points);
  MemoryTree alone(points, {tree.shape.leaf_points});
  std::vector<Sums> sums;
  Sums::of_labels(alone.points(), LocalGroups(settings.link).find(alone.nodes(), alone.points()),
                  sums);
  std::vector<Entry> entries;
  for (const Sums& group : sums) {
    if (group.members >= settings.min_members) entries.push_back(group.entry(0, tree.space));
  }
  std::ranges::sort(entries, {}, [](const Entry& entry) { return mix(entry.first_id); });
  return entries;
}

}  // namespace

void Entry::sort(std::span<Entry> entries) {
  boost::sort::pdqsort_branchless(entries.begin(), entries.end());
}

Array<Entry> estimate_splitters(Job& job, const std::string& name, const Tree& tree,
                                const Settings& settings) {
  const Layout& layout = tree.layout;
  const Sample<Entry> sample(job, name + ".sample", layout, layout.items());
  const auto pick = [&](Phase& phase, std::uint64_t item) {
    const Range stretch = stretch_of(layout, item);
    const std::vector<Entry> found = groups_among(tree, stretch, settings);
    sample.put(phase, item, std::span(found).first(std::min(found.size(), sample.per_item())),
               found.size() * layout.item(item).size() / stretch.size());
  };
  const auto ahead = [&](std::uint64_t item) { tree.prefetch(stretch_of(layout, item)); };
  return sample.into_splitters(
      job, run_pass(job, {.name = "sample the groups of " + name,
                          .schedule = Schedule::even(layout.items(), layout.shards, 1),
                          .ahead = ahead,
                          .body = pick}));
}

void Sums::of_labels(std::span<const Point> points, std::span<const std::uint16_t> labels,
                     std::vector<Sums>& into) {
  into.assign(std::ranges::max(labels) + 1, {});
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Point& point = points[i];
    Sums one{1, point.id, point.mass + kLeastWeight};
    for (int axis = 0; axis < 3; ++axis) {
      one.moment[axis] = one.weight * point.position[axis];
      one.momentum[axis] = one.weight * point.velocity[axis];
    }
    into[labels[i]].add(one);
  }
}

void Sums::add(const Sums& other) {
  members += other.members;
  first_id = std::min(first_id, other.first_id);
  weight += other.weight;
  for (int axis = 0; axis < 3; ++axis) {
    moment[axis] += other.moment[axis];
    momentum[axis] += other.momentum[axis];
  }
}

Entry Sums::entry(std::uint64_t fragment, const Space& space) const {
  const double mass = weight < std::numeric_limits<float>::denorm_min() ? 0 : weight;
  const Position centre = space.wrap({moment[0] / weight, moment[1] / weight, moment[2] / weight});
  Entry entry{{members, mass}, first_id, fragment};
  for (int axis = 0; axis < 3; ++axis) {
    entry.group.centre[axis] = centre[axis];
    entry.group.velocity[axis] = static_cast<float>(momentum[axis] / weight);
  }
  return entry;
}

}  // namespace epocharray::trees::fof
