#include "trees/knn/search.h"

#include <cmath>

#include "base/check.h"
#include "trees/integers.h"

namespace epocharray::trees {

Neighbourhood neighbourhood_of(std::span<const Neighbour> neighbours) {
  constexpr std::uint64_t kIdFactor = 64;  // Part of the main job's definition.
  std::uint64_t sum = 0;
  for (std::uint64_t rank = 0; const Neighbour& neighbour : neighbours) {
    sum += mix(neighbour.id * kIdFactor + rank++);
  }
  return {static_cast<float>(std::sqrt(neighbours.back().squared_distance)),
          static_cast<std::uint32_t>(sum)};
}

std::unique_ptr<NeighbourSearch> NeighbourSearch::make(const SearchSettings& settings,
                                                       [[maybe_unused]] InstructionSet set) {
  EA_CHECK(settings.k >= 1 && settings.k <= kMaxNeighbours);
#ifdef __x86_64__
  if (set == InstructionSet::avx512) return make_for<InstructionSet::avx512>(settings);
  if (set == InstructionSet::avx2) return make_for<InstructionSet::avx2>(settings);
#endif
  return make_for<InstructionSet::plain>(settings);
}

}  // namespace epocharray::trees
