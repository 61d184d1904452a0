#include "trees/gravity/kinds.h"

#include <fmt/format.h>

#include <memory>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "trees/memory/leaf_order.h"

namespace epocharray::trees::gravity {
namespace {

void validate_length(double length) {
  if (length >= 0 && length <= kMaxCoordinate) return;
  throw UsageError(
      fmt::format("the softening must be from 0 to {}, not {}", kMaxCoordinate, length));
}

/// The settings' ranges of ids, starting at id 0, and without the empty ones.
std::vector<KindSoftening> ranges_of(const Settings& settings) {
  validate_length(settings.softening);
  std::vector<KindSoftening> ranges{{0, settings.softening}};
  for (const KindSoftening& range : settings.kinds) {
    validate_length(range.length);
    validate_length(range.limited());
    if (range.first_id < ranges.back().first_id) {
      throw UsageError("the kinds of points must be in ascending order of their first ids");
    }
    if (range.first_id == ranges.back().first_id) ranges.pop_back();
    ranges.push_back(range);
  }
  return ranges;
}

}  // namespace

Kinds::Kinds(const Settings& settings) {
  const std::vector<KindSoftening> ranges = ranges_of(settings);
  std::vector<std::pair<double, double>> keys;
  for (const KindSoftening& range : ranges) keys.emplace_back(range.length, range.at_most);
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  for (const auto& [length, at_most] : keys) lengths_.push_back(std::min(length, at_most));
  if (count() > Settings::kMostLengths) {
    throw UsageError(fmt::format("there may be {} different softening lengths, not {}",
                                 Settings::kMostLengths, count()));
  }
  for (const auto& [first_id, length, at_most] : ranges) {
    const auto key = std::ranges::find(keys, std::pair(length, at_most));
    ranges_.push_back({first_id, static_cast<int>(key - keys.begin())});
  }
}

void Kinds::select(std::span<const SourcePoint> sources, int kind,
                   std::vector<SourcePoint>& into) const {
  EA_CHECK(sources.size() <= kMaxLeafPoints);
  std::array<std::uint32_t, kMaxLeafPoints> places;
  std::size_t count = 0;
  for (std::uint32_t place = 0; place < sources.size(); ++place) {
    places[count] = place;
    count += of(sources[place].id) == kind ? 1 : 0;
  }
  into.resize(count);
  for (std::size_t i = 0; i < count; ++i) (into[i] = sources[places[i]]).id = places[i];
  if (count == sources.size() || count <= kGroupPoints) return;
  const auto copies = std::make_unique_for_overwrite<Point[]>(2 * count);
  for (std::uint32_t i = 0; i < count; ++i) copies[places[i] = i] = join(into[i], {});
  order_leaf(ScatteredLeaf{copies.get(), {places.data(), count}}, &copies[count]);
  std::transform(&copies[count], &copies[count] + count, into.begin(), source_of);
}

}  // namespace epocharray::trees::gravity
