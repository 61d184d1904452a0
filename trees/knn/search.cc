#include "trees/knn/search.h"

#include <cmath>

#include "base/check.h"
#include "trees/knn/shortlist.h"

namespace epocharray::trees {

Neighbourhood neighbourhood_of(std::span<const Neighbour> neighbours) {
  std::uint32_t sum = 0;
  for (std::uint64_t rank = 0; const Neighbour& neighbour : neighbours) {
    sum += checksum_term(neighbour.id, rank++);
  }
  return {static_cast<float>(std::sqrt(neighbours.back().squared_distance)), sum};
}

template <InstructionSet Set>
std::unique_ptr<NeighbourSearch> NeighbourSearch::in_passes(const SearchSettings& settings) {
  if (settings.k > Shortlist::kMaxK) return make_for<Set>(settings);
  return in_two_passes(make_shortlist<Set>(settings), make_for<Set>(settings));
}

std::unique_ptr<NeighbourSearch> NeighbourSearch::make(const SearchSettings& settings,
                                                       [[maybe_unused]] InstructionSet set) {
  EA_CHECK(settings.k >= 1 && settings.k <= kMaxNeighbours);
#ifdef __x86_64__
  if (set == InstructionSet::avx512) return in_passes<InstructionSet::avx512>(settings);
  if (set == InstructionSet::avx2) return in_passes<InstructionSet::avx2>(settings);
#endif
  return in_passes<InstructionSet::plain>(settings);
}

}  // namespace epocharray::trees
