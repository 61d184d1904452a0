#include "trees/fof/fof.h"

#include <fmt/format.h>

#include "trees/fof/catalogue.h"
#include "trees/sorted_records.h"

namespace epocharray::trees::fof {
namespace {

constexpr std::size_t kGroupsPerWrite = 1 << 14;

Group group_of(const Sums& sums, const Space& space) {
  Group group{static_cast<std::int64_t>(sums.members), sums.mass()};
  for (int axis = 0; axis < 3; ++axis) {
    group.centre[axis] = sums.moment[axis] / sums.weight;
    group.velocity[axis] = sums.momentum[axis] / sums.weight;
  }
  group.centre = space.wrap(group.centre);
  return group;
}

}  // namespace

Groups::Groups(Job& job, const std::string& name, const Tree& tree, const Settings& settings) {
  if (!(settings.link >= 0)) throw UsageError(fmt::format("a link can't be {}", settings.link));
  fragments_ = std::make_shared<Fragments>(job, name, tree, settings.link);
  const SummedGroups summed = sum_groups(job, name, tree, *fragments_, settings.min_members);
  SortedRecords<Sums> sorted(job, summed.sums, tree.layout);
  catalogue_ = fresh_array<Group>(job, name + ".catalogue", summed.large_enough);
  numbers_ = fresh_array<std::int64_t>(job, name + ".numbers", tree.points.size());

  const Results results = job.phase("number the groups of " + name, [&](Phase& phase) {
    // Each is added to 0. The places are all over the array, which `accumulate` is made for.
    const Accumulator<std::int64_t> numbers = phase.accumulate(numbers_, sum);
    const auto write = [&](std::uint64_t number, std::span<const Sums> all) {
      const std::uint64_t end = std::min(number + all.size(), catalogue_.size());
      if (number == 0 && end > 0) phase.max("largest", all[0].members);
      for (auto sums = all.begin(); number < end;) {
        std::vector<Group> groups;
        std::vector<std::uint64_t> places;
        std::vector<std::int64_t> values;
        for (; number < end && groups.size() < kGroupsPerWrite; ++sums) {
          groups.push_back(group_of(*sums, tree.space));
          places.push_back(sums->fragment);
          values.push_back(static_cast<std::int64_t>(++number));
        }
        catalogue_.put(number - groups.size(), groups);
        numbers.add(places, values);
      }
    };
    phase.for_each(sorted.buckets(), [&](std::uint64_t bucket) { sorted.read(bucket, write); });
  });
  largest_ = results.integer("largest");
  sorted.drop();
}

std::vector<std::int64_t> Groups::numbers_of(const Batch& batch) const {
  std::vector<std::int64_t> of_points;
  const std::uint64_t part_points = fragments_->part_points();
  for (Range left{batch.first, batch.first + batch.points.size()}; !left.empty();) {
    const Fragments::Part part = fragments_->read(
        {left.begin, std::min(left.end, (left.begin / part_points + 1) * part_points)});
    left.begin += part.labels.size();

    std::vector<std::int64_t> of_labels(part.roots.size());
    numbers_.get(part.start, of_labels);
    std::vector<std::uint64_t> roots = part.roots;
    std::erase(roots, Components::kAlone);
    std::vector<std::int64_t> of_roots(roots.size());
    numbers_.gather(roots, of_roots);
    for (std::size_t label = 0, next = 0; label < of_labels.size(); ++label) {
      if (part.roots[label] != Components::kAlone) of_labels[label] = of_roots[next++];
    }
    for (const std::uint16_t label : part.labels) of_points.push_back(of_labels[label] - 1);
  }
  return of_points;
}

void Groups::drop() const {
  fragments_->drop();
  catalogue_.drop();
  numbers_.drop();
}

}  // namespace epocharray::trees::fof
