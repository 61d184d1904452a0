#include "bench/job/checks.h"

#include <bit>
#include <map>
#include <random>
#include <set>
#include <unordered_map>

#include "trees/integers.h"
#include "trees/knn/search.h"
#include "trees/sweep.h"

namespace epocharray::bench {
namespace {

using trees::mix;
using trees::Point;

constexpr std::uint64_t kScanPoints = 1 << 10;
constexpr std::uint64_t kReadAheadPoints = 1 << 16;
/// Probes with the right distances have far fewer candidates than this. One with a wrong distance
/// must not flood the sync.
constexpr std::size_t kMaxCandidatesPerItem = 4096;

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

  static Census census(const trees::PassResults& results, std::size_t expected) {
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

struct Scan {
  Census census;
  trees::PassResults results;
};

/// Shows all points to checkers, one for each item, and takes the census on the way. A checker has
/// add(points) and report(phase, item).
Scan scan(Job& job, const trees::Tree& tree, const Expectation& expectation,
          const auto& make_checker) {
  Expected expected;
  for (const Point& point : expectation.moved) expected[point.id] = &point;
  const trees::Layout& layout = tree.layout;
  trees::Pass pass = trees::pass_over(
      tree, "check", trees::Schedule::even(layout.items(), layout.lanes, 1).backwards());
  pass.body = [&](Phase& phase, std::uint64_t item) {
    const Range range = layout.item(item);
    auto checker = make_checker();
    Tally tally;
    std::vector<Point> points;
    for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
      if (first % (kReadAheadPoints / 4) == 0) {
        tree.prefetch({first, std::min(first + kReadAheadPoints, range.end)});
      }
      points.resize(std::min(kScanPoints, range.end - first));
      tree.get(first, points);
      for (std::size_t i = 0; i < points.size(); ++i)
        tally.add(first + i, points[i], expectation.loaded, expected);
      checker.add(points);
    }
    tally.report(phase);
    checker.report(phase, item);
  };
  trees::PassResults results = run_pass(job, pass);
  return {Tally::census(results, expected.size()), std::move(results)};
}

struct Candidate {
  std::uint64_t probe;
  trees::Neighbour neighbour;
};

/// Collects all points within a little more than each probe's stored distance.
struct CandidateCollector {
  std::span<const Point> probes;
  std::vector<Candidate> candidates;

  void add(std::span<const Point> points) {
    const trees::Box box = trees::box_of(points);
    for (std::size_t i = 0; i < probes.size(); ++i) {
      const trees::Position& centre = probes[i].position;
      const double radius = 1.001 * probes[i].neighbourhood.kth_distance;
      if (trees::squared_gap(box, {centre, centre}) > radius * radius) continue;
      for (const Point& point : points) {
        const double squared = trees::squared_distance(centre, point.position);
        if (squared > radius * radius || point.id == probes[i].id) continue;
        if (candidates.size() < kMaxCandidatesPerItem) {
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
  void report(Phase& phase, std::uint64_t) const { phase.reduce("forces", Reduce::sum, sums()); }
};

struct NoChecker {
  void add(std::span<const Point>) {}
  void report(Phase&, std::uint64_t) const {}
};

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

}  // namespace

std::vector<std::uint64_t> choose_probes(std::uint64_t points, std::size_t count,
                                         std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::set<std::uint64_t> chosen;
  while (chosen.size() < std::min<std::uint64_t>(count, points)) chosen.insert(random() % points);
  return {chosen.begin(), chosen.end()};
}

NeighbourCheck check_neighbours(Job& job, const trees::Tree& tree, int k,
                                std::span<const std::uint64_t> indices,
                                const Expectation& expected) {
  const std::vector<Point> probes = read_probes(job, tree, indices);
  const Scan found = scan(job, tree, expected, [&] { return CandidateCollector{probes}; });
  std::vector<std::vector<trees::Neighbour>> lists(probes.size());
  for (const Candidate& candidate : found.results.gathered<Candidate>("candidates")) {
    lists[candidate.probe].push_back(candidate.neighbour);
  }
  NeighbourCheck check{found.census};
  for (std::size_t i = 0; i < probes.size(); ++i) {
    std::ranges::sort(lists[i]);
    check.wrong += std::ssize(lists[i]) < k ||
                   trees::neighbourhood_of(std::span(lists[i]).first(k)) != probes[i].neighbourhood;
  }
  return check;
}

ForceCheck check_forces(Job& job, const trees::Tree& tree, double softening,
                        std::span<const ForceProbe> probes, const Expectation& expected) {
  std::vector<Point> points;
  std::vector<trees::gravity::Force> forces;
  for (const ForceProbe& probe : probes) {
    points.push_back(probe.point);
    forces.push_back(probe.force);
  }
  const Scan summed = scan(job, tree, expected, [&] { return ForceSummer(points, softening); });
  return {summed.census,
          trees::gravity::compare(forces, summed.results.reals("forces", Reduce::sum))};
}

Census take_census(Job& job, const trees::PointSet& set, const Expectation& expected) {
  const trees::Tree without_nodes{.name = set.name, .layout = set.layout, .points = set.points};
  return scan(job, without_nodes, expected, [] { return NoChecker(); }).census;
}

}  // namespace epocharray::bench
