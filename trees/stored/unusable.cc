#include "trees/stored/unusable.h"

#include <fmt/format.h>

namespace epocharray::trees {

bool report_unusable(Phase& phase, std::uint64_t first_row, std::span<const Point> points) {
  const auto bad = std::ranges::find_if_not(points, is_usable, &Point::position);
  if (bad != points.end()) phase.min("unusable_row", first_row + (bad - points.begin()));
  return bad != points.end();
}

void throw_if_unusable(const PassResults& results, const std::string& origin,
                       const std::function<void()>& clean_up) {
  const std::int64_t row = results.integer("unusable_row", Reduce::min, -1);
  if (row < 0) return;
  clean_up();
  throw UnusableRow(fmt::format("{}: row {} has a coordinate that is NaN, infinite or beyond {}",
                                origin, row, kMaxCoordinate),
                    row);
}

}  // namespace epocharray::trees
