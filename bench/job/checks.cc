#include "bench/job/checks.h"

#include <bit>
#include <map>
#include <random>
#include <set>
#include <unordered_map>

#include "dataflow/passes/integers.h"
#include "dataflow/passes/pass.h"
#include "trees/knn/search.h"

namespace epocharray::bench {
namespace {

using dataflow::mix;
using trees::Point;

constexpr std::uint64_t kScanPoints = 1 << 10;
constexpr std::uint64_t kReadAheadPoints = 1 << 16;
/// A probe with the right distance has far fewer candidates than this. The limits keep probes with
/// wrong distances from flooding the sync: an item gives no more to a probe once both are reached.
constexpr std::size_t kMaxCandidatesOfProbe = 64, kMaxCandidatesPerItem = 4096;

using Expected = std::unordered_map<std::uint64_t, const Point*>;

/// The census of some of the points. It is nothing but sums, and is reduced as an array of them.
class Tally {
 public:
  void add(std::uint64_t index, const Point& point, const JobPoints& loaded,
           const Expected& expected) {
    // Wrapping sums. The ids are the indices in some order if and only if, but for a chance of one
    // in 2^64, their hashes cancel.
    ids_ += mix(point.id + 1) - mix(index + 1);
    neighbours_ += mix(mix(point.id) + std::bit_cast<std::uint64_t>(point.neighbourhood));
    std::uint64_t motion = point.id;
    for (int axis = 0; axis < 3; ++axis) {
      motion = mix(motion + std::bit_cast<std::uint64_t>(point.position[axis])) +
               std::bit_cast<std::uint32_t>(point.velocity[axis]);
    }
    motions_ += mix(motion);
    altered_ += !loaded.is_intact(point);
    if (const auto it = expected.find(point.id); it != expected.end()) {
      placed_ += point.position == it->second->position && point.velocity == it->second->velocity;
    }
  }

  void report(Phase& phase) const {
    const auto sums = std::bit_cast<std::array<std::int64_t, kSums>>(*this);
    phase.reduce("census", Reduce::sum, sums);
  }

  static Census census(const dataflow::PassResults& results, std::size_t expected) {
    std::array<std::uint64_t, kSums> sums{};
    for (const Results& phase : results.phases) {
      for (std::size_t i = 0; const std::int64_t sum : phase.integers("census")) sums[i++] += sum;
    }
    const auto total = std::bit_cast<Tally>(sums);
    return {total.ids_ == 0, total.neighbours_, total.motions_, expected - total.placed_,
            total.altered_};
  }

 private:
  static constexpr std::size_t kSums = 5;
  std::uint64_t ids_ = 0, neighbours_ = 0, motions_ = 0, placed_ = 0, altered_ = 0;
};

/// Where a scan finds the points.
struct Input {
  const dataflow::Layout& layout;
  const RawArray& homes;
  std::function<void(Range range)> prefetch;
  std::function<void(std::uint64_t first, std::span<Point> into)> get;
};

/// Reads only the tree's SourcePoints. The points' states are left as zeros.
Input sources_of(const trees::Tree& tree) {
  const Array<trees::SourcePoint>& array = tree.points.sources();
  const auto get = [&array](std::uint64_t first, std::span<Point> into) {
    std::vector<trees::SourcePoint> sources(into.size());
    array.get(first, sources);
    for (std::size_t i = 0; i < into.size(); ++i) into[i] = join(sources[i], {});
  };
  return {tree.layout, array, [&array](Range range) { array.prefetch(range); }, get};
}

/// Passes all points to checkers, of which each item has its own. A checker has add(first, points)
/// and report(phase, item).
dataflow::PassResults scan(Job& job, const Input& input, const auto& make_checker) {
  const dataflow::Layout& layout = input.layout;
  const auto home = [&](std::uint64_t item) {
    return input.homes.home_of(layout.item(item).begin);
  };
  const auto body = [&](Phase& phase, std::uint64_t item) {
    const Range range = layout.item(item);
    auto checker = make_checker();
    std::vector<Point> points;
    for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
      if (first % (kReadAheadPoints / 4) == 0) {
        input.prefetch({first, std::min(first + kReadAheadPoints, range.end)});
      }
      points.resize(std::min(kScanPoints, range.end - first));
      input.get(first, points);
      checker.add(first, points);
    }
    checker.report(phase, item);
  };
  return dataflow::run_pass(
      job, {.name = "check",
            .schedule = dataflow::Schedule::even(layout.items(), layout.shards, 1).backwards(),
            .home = home,
            .body = body});
}

struct CensusTaker {
  const JobPoints& loaded;
  const Expected& expected;
  Tally tally;

  void add(std::uint64_t first, std::span<const Point> points) {
    for (const Point& point : points) tally.add(first++, point, loaded, expected);
  }
  void report(Phase& phase, std::uint64_t) const { tally.report(phase); }
};

Census take_census(Job& job, const Input& input, const Expectation& expectation) {
  Expected expected;
  for (const Point& point : expectation.moved) expected[point.id] = &point;
  return Tally::census(scan(job, input,
                            [&] {
                              return CensusTaker{expectation.loaded, expected};
                            }),
                       expected.size());
}

struct Candidate {
  std::uint64_t probe;
  trees::Neighbour neighbour;
};

/// Collects all points within a little more than each probe's stored distance.
struct CandidateCollector {
  std::span<const Point> probes;
  std::vector<Candidate> candidates;
  std::vector<std::size_t> counts = std::vector<std::size_t>(probes.size());

  void add(std::uint64_t, std::span<const Point> points) {
    const trees::Box box = trees::box_of(points);
    for (std::size_t i = 0; i < probes.size(); ++i) {
      const trees::Position& centre = probes[i].position;
      const double radius = 1.001 * probes[i].neighbourhood.kth_distance;
      if (trees::squared_gap(box, {centre, centre}) > radius * radius) continue;
      for (const Point& point : points) {
        const double squared = trees::squared_distance(centre, point.position);
        if (squared > radius * radius || point.id == probes[i].id) continue;
        if (counts[i]++ < kMaxCandidatesOfProbe || candidates.size() < kMaxCandidatesPerItem) {
          candidates.push_back({i, {squared, point.id}});
        }
      }
    }
  }
  void report(Phase& phase, std::uint64_t item) const {
    phase.gather_bytes("candidates", item, std::as_bytes(std::span(candidates)));
  }
};

struct ForceSummer : trees::gravity::DirectSum {
  using DirectSum::DirectSum;
  void add(std::uint64_t, std::span<const Point> points) { DirectSum::add(points); }
  void report(Phase& phase, std::uint64_t) const { phase.reduce("forces", Reduce::sum, sums()); }
};

}  // namespace

std::vector<Point> read_probes(Job& job, const trees::Tree& tree,
                               std::span<const std::uint64_t> probes) {
  const Results results = job.phase("read probes", [&](Phase& phase) {
    phase.for_each(probes.size(), [&](std::uint64_t i) {
      Point point;
      tree.get(probes[i], {&point, 1});
      phase.gather("probes", i, point);
    });
  });
  return results.gathered<Point>("probes");
}

std::vector<std::uint64_t> choose_probes(std::uint64_t points, std::size_t count,
                                         std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::set<std::uint64_t> chosen;
  while (chosen.size() < std::min<std::uint64_t>(count, points)) chosen.insert(random() % points);
  return {chosen.begin(), chosen.end()};
}

Census take_census(Job& job, const trees::Tree& tree, const Expectation& expected) {
  const Input input{tree.layout, tree.points.sources(),
                    std::bind_front(&trees::Tree::prefetch, &tree),
                    std::bind_front(&trees::Tree::get, &tree)};
  return take_census(job, input, expected);
}

Census take_census(Job& job, const trees::PointSet& set, const Expectation& expected) {
  const Input input{
      set.layout, set.points, [&](Range range) { set.points.prefetch(range); },
      [&](std::uint64_t first, std::span<Point> into) { set.points.get(first, into); }};
  return take_census(job, input, expected);
}

std::uint64_t count_wrong_neighbours(Job& job, const trees::Tree& tree, int k,
                                     std::span<const Point> probes) {
  const dataflow::PassResults found =
      scan(job, sources_of(tree), [&] { return CandidateCollector{probes}; });
  std::vector<std::vector<trees::Neighbour>> lists(probes.size());
  for (const Candidate& candidate : found.gathered<Candidate>("candidates")) {
    lists[candidate.probe].push_back(candidate.neighbour);
  }
  std::uint64_t wrong = 0;
  for (std::size_t i = 0; i < probes.size(); ++i) {
    std::ranges::sort(lists[i]);
    wrong += std::ssize(lists[i]) < k ||
             trees::neighbourhood_of(std::span(lists[i]).first(k)) != probes[i].neighbourhood;
  }
  return wrong;
}

trees::gravity::ForceErrors check_forces(Job& job, const trees::Tree& tree, double softening,
                                         std::span<const ForceProbe> probes) {
  std::vector<Point> points;
  std::vector<trees::gravity::Force> forces;
  for (const ForceProbe& probe : probes) {
    points.push_back(probe.point);
    forces.push_back(probe.force);
  }
  const dataflow::PassResults summed =
      scan(job, sources_of(tree), [&] { return ForceSummer(points, softening); });
  return trees::gravity::compare(forces, summed.reals("forces", Reduce::sum));
}

}  // namespace epocharray::bench
