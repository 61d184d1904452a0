#include "base/counters.h"

#include <algorithm>
#include <string_view>

namespace epocharray {
namespace {

/// In the map's order, so that no name has to be searched for. A program may ask in every phase.
constexpr auto kSortedCounters = [] {
#define EA_PAIR(name) std::pair(std::string_view(#name), Counter::name),
  std::array counters{EA_COUNTERS(EA_PAIR)};
#undef EA_PAIR
  std::ranges::sort(counters);
  return counters;
}();

}  // namespace

std::map<std::string, uint64_t> Counters::by_name() const {
  std::map<std::string, uint64_t> values;
  for (const auto& [name, counter] : kSortedCounters) {
    values.emplace_hint(values.end(), name, (*this)[counter]);
  }
  return values;
}

}  // namespace epocharray
