// Exact k nearest neighbours of some points in memory, within any tree.
#pragma once

#include <compare>
#include <memory>

#include "dataflow/passes/integers.h"
#include "trees/node.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees {

inline constexpr int kMaxNeighbours = 256;

/// The rule for ties: neighbours are ordered by `squared_distance()`, as float64 computes it
/// without fused multiply-adds, and then by id. So the answer depends on nothing but the points.
struct Neighbour {
  double squared_distance;
  std::uint64_t id;

  friend auto operator<=>(const Neighbour&, const Neighbour&) = default;
};

/// What a neighbour adds to the checksum of a Neighbourhood. Part of the main job's definition.
constexpr std::uint32_t checksum_term(std::uint64_t id, std::uint64_t rank) {
  return static_cast<std::uint32_t>(mix(id * 64 + rank));
}
/// What the main job stores of a point's neighbours. The checksum depends on their order.
Neighbourhood neighbourhood_of(std::span<const Neighbour> neighbours);

struct SearchSettings {
  int k = 8;
  /// The queries are points of the tree, and none is its own neighbour. Other points at the same
  /// position do count.
  bool exclude_self = true;
  /// If false, only `neighbourhood` may be called. That saves memory and time.
  bool keeps_lists = true;
};

/// Not thread-safe: keep one for each thread.
class NeighbourSearch {
 public:
  static std::unique_ptr<NeighbourSearch> make(const SearchSettings& settings,
                                               InstructionSet set = instruction_sets().back());
  virtual ~NeighbourSearch() = default;

  /// Searches for the neighbours of `points`, whose tree is `nodes`. It keeps 16 bytes for each of
  /// their neighbours. The source tree must have k candidates for every query. Distances are those
  /// of its space.
  virtual void run(std::span<const Node> nodes, std::span<const Point> points,
                   TreeReader& sources) = 0;
  /// The k neighbours of one point of the last run, whose `points` must still exist. They come
  /// nearest first, and are valid until the next call.
  virtual std::span<const Neighbour> neighbours(std::size_t point) = 0;
  /// `neighbourhood_of` those. Both calls are fastest if the points are taken in order.
  virtual Neighbourhood neighbourhood(std::size_t point) {
    return neighbourhood_of(neighbours(point));
  }

 private:
  template <InstructionSet Set>
  static std::unique_ptr<NeighbourSearch> in_passes(const SearchSettings& settings);
  /// In float64 alone.
  template <InstructionSet Set>
  static std::unique_ptr<NeighbourSearch> make_for(const SearchSettings& settings);
};

}  // namespace epocharray::trees
