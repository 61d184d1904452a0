#include "trees/sort/halo_readers.h"

#include <map>

namespace epocharray::trees {
namespace {

/// How likely a cell is to be read by targets at some distance from its centre, in units of the
/// cell's width. Distant readers are targets in sparse regions, and buckets whose migrants come
/// from near the cell.
struct Reach {
  double widths;
  double weight;
};
constexpr Reach kReaches[] = {{0.8, 1}, {1.4, 0.6}, {2.5, 0.2}, {5, 0.04}};

}  // namespace

HaloReaders::HaloReaders(std::span<const LocalTree::Cell> cells, const ReaderAt& reader_at) {
  for (const LocalTree::Cell& cell : cells) {
    points_ = cell.points.end;
    const double width = cell.box.width(cell.box.widest_axis());
    for (const auto [widths, weight] : kReaches) {
      for (int face = 0; face < 6; ++face) {
        Position position = cell.box.centre();
        position[face / 2] += (face % 2 == 0 ? widths : -widths) * width;
        if (const auto rank = reader_at(position)) reads_.push_back({cell.points, *rank, weight});
      }
    }
  }
}

std::optional<int> HaloReaders::main_reader(Range points) const {
  std::map<int, double> by_rank;
  for (const Read& read : reads_) {
    const Range common{std::max(points.begin, read.points.begin),
                       std::min(points.end, read.points.end)};
    if (common.begin < common.end) by_rank[read.rank] += read.weight * common.size();
  }
  if (by_rank.empty()) return std::nullopt;
  return std::ranges::max_element(by_rank, {}, [](const auto& sum) { return sum.second; })->first;
}

std::vector<Home> HaloReaders::of_extents(Range records, std::uint64_t records_per_extent) const {
  const auto point_at = [&](std::uint64_t record) {
    return (record - records.begin) * points_ / records.size();
  };
  std::vector<Home> homes;
  for (std::uint64_t begin = records.begin; begin < records.end;) {
    const std::uint64_t end =
        std::min(records.end, (begin / records_per_extent + 1) * records_per_extent);
    if (const auto rank = main_reader({point_at(begin), point_at(end)})) {
      homes.push_back({{begin, end}, *rank});
    }
    begin = end;
  }
  return homes;
}

}  // namespace epocharray::trees
