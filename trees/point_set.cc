#include "trees/point_set.h"

#include <fmt/format.h>

#include "trees/mix.h"

namespace epocharray::trees {
namespace {

constexpr int kLoadPhases = 2;
constexpr std::uint64_t kPointsPerCall = 1 << 13;

/// One of each stride's points, at random, so that no pattern in the input can fool the sample.
std::uint64_t sampled_row(const Layout& layout, std::uint64_t slot) {
  const std::uint64_t first = slot * layout.sample_stride;
  return first + mix(slot) % std::min(layout.sample_stride, layout.points - first);
}

/// Items' samples are set apart, by under 1% of their own size. Packed closely, those of a thousand
/// workers would all be merged into the same few extents.
std::uint64_t sample_places_per_item(const Layout& layout) {
  return layout.item_points / std::min<std::uint64_t>(layout.sample_stride, 64);
}

Range sample_of(const Layout& layout, std::uint64_t item) {
  const std::uint64_t first = item * sample_places_per_item(layout);
  return {first, first + Layout::ceil_div(layout.item(item).size(), layout.sample_stride)};
}

}  // namespace

void PointSet::get_sample(std::span<SamplePoint> into) const {
  std::vector<Range> ranges;
  for (std::uint64_t item = 0; item < layout.items(); ++item)
    ranges.push_back(sample_of(layout, item));
  sample.get_scattered(ranges, into);
}

void PointSet::drop() const {
  points.drop();
  sample.drop();
}

PointSet make_point_set(Job& job, const std::string& name, const Layout& layout,
                        const Array<Point>& points) {
  const std::uint64_t places = layout.items() * sample_places_per_item(layout);
  return {name, layout, points, fresh_array<SamplePoint>(job, name + ".sample", places)};
}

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
                                origin, row, kMaxCoordinate));
}

void write_item(Phase& phase, const PointSet& set, std::uint64_t item, const PointSource& source) {
  const Range range = set.layout.item(item);
  set.points.prefetch(range, Intent::overwrite);
  const std::uint64_t first_slot = range.begin / set.layout.sample_stride;
  std::vector<SamplePoint> sample(sample_of(set.layout, item).size());
  std::size_t sampled = 0;
  std::vector<Point> points;
  for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
    points.resize(std::min(kPointsPerCall, range.end - first));
    source(first, points);
    if (report_unusable(phase, first, points)) return;
    set.points.put(first, points);
    for (; sampled < sample.size(); ++sampled) {
      const std::uint64_t place = sampled_row(set.layout, first_slot + sampled) - first;
      if (place >= points.size()) break;
      sample[sampled] = {points[place].position, points[place].id};
    }
  }
  set.sample.put(sample_of(set.layout, item).begin, sample);
}

PointSet load_points(Job& job, const std::string& name, std::uint64_t count,
                     const PointSource& source, const PointOrigin& origin) {
  const Layout layout = plan_layout(job, name, count);
  const PointSet set = make_point_set(job, name, layout, fresh_array<Point>(job, name, count));
  const PassResults results = run_pass(
      job, {.name = "load " + name,
            .schedule = Schedule::even(layout.items(), layout.lanes, kLoadPhases),
            .body = [&](Phase& phase, std::uint64_t item) { write_item(phase, set, item, source); },
            .finish = [&](Phase&, int) { origin.check_unchanged(); }});
  throw_if_unusable(results, origin.name, [&] { set.drop(); });
  return set;
}

}  // namespace epocharray::trees
