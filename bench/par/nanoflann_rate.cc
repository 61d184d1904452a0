#include <algorithm>
#include <atomic>
#include <nanoflann.hpp>
#include <stdexcept>

#include "bench/measure/stopwatch.h"
#include "bench/par/par.h"
#include "trees/generate.h"

namespace epocharray::bench {
namespace {

using trees::Position;

/// One more than the 8 neighbours, because the search also finds the point itself.
constexpr size_t kResults = 8 + 1;
constexpr size_t kLeafPoints = 16;
constexpr uint64_t kPointsPerTask = 4096;

/// Divides [0, count) among the threads in ranges, and returns the seconds until all are done.
template <class Work>
double seconds_for_all(uint64_t count, int threads, const Work& work) {
  std::atomic<uint64_t> taken = 0;
  return seconds_in_threads(threads, [&](int) {
    for (uint64_t first = 0; (first = taken.fetch_add(kPointsPerTask)) < count;) {
      work(first, std::min(count, first + kPointsPerTask));
    }
  });
}

uint64_t morton_key(const Position& in_unit_cube) {
  constexpr int kBits = 21;
  constexpr double kCells = 1 << kBits;
  uint64_t key = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const auto cell = static_cast<uint64_t>(std::min(in_unit_cube[axis] * kCells, kCells - 1));
    for (int bit = 0; bit < kBits; ++bit) key |= (cell >> bit & 1) << (3 * bit + axis);
  }
  return key;
}

std::vector<Position> sorted_positions(uint64_t count, uint64_t seed, int threads) {
  const trees::Generator generator(trees::Distribution::clustered, count, seed);
  std::vector<std::pair<uint64_t, Position>> keyed(count);
  seconds_for_all(count, threads, [&](uint64_t first, uint64_t end) {
    std::vector<trees::Point> points(end - first);
    generator.fill(first, points);
    for (const trees::Point& point : points) {
      keyed[first++] = {morton_key(point.position), point.position};
    }
  });
  std::ranges::sort(keyed, {}, &std::pair<uint64_t, Position>::first);
  std::vector<Position> positions(count);
  std::ranges::transform(keyed, positions.begin(), &std::pair<uint64_t, Position>::second);
  return positions;
}

/// The names are nanoflann's.
struct Cloud {
  size_t kdtree_get_point_count() const { return positions.size(); }
  double kdtree_get_pt(size_t index, size_t axis) const { return positions[index][axis]; }
  bool kdtree_get_bbox(auto&) const { return false; }

  std::vector<Position> positions;
};

}  // namespace

double nanoflann_points_per_core_s(uint64_t points, uint64_t seed, int threads) {
  using Metric = nanoflann::L2_Simple_Adaptor<double, Cloud>;
  const Cloud cloud{sorted_positions(points, seed, threads)};
  const nanoflann::KDTreeSingleIndexAdaptor<Metric, Cloud, 3> tree(3, cloud, {kLeafPoints});
  const double seconds = seconds_for_all(points, threads, [&](uint64_t first, uint64_t end) {
    std::array<uint32_t, kResults> ids{};
    std::array<double, kResults> squares{};
    for (uint64_t index = first; index < end; ++index) {
      tree.knnSearch(cloud.positions[index].data(), kResults, ids.data(), squares.data());
      if (squares.front() != 0) throw std::logic_error("nanoflann did not find a point itself");
    }
  });
  return static_cast<double>(points) / seconds / threads;
}

}  // namespace epocharray::bench
