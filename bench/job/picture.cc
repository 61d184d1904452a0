#include "bench/job/picture.h"

#include <fmt/format.h>
#include <png.h>

#include <algorithm>
#include <atomic>
#include <cmath>

namespace epocharray::bench {
namespace {

/// The counts are a reduction, and must fit into a sync.
constexpr std::size_t kSide = 880;
/// The fraction of the pixels that is black, and the fraction that is white.
constexpr double kDarkShare = 0.05;
constexpr double kBrightShare = 0.0002;

using Colour = std::array<std::uint8_t, 3>;
constexpr std::array<Colour, 6> kPalette{
    {{3, 4, 14}, {24, 30, 84}, {96, 52, 148}, {214, 92, 110}, {252, 186, 96}, {255, 255, 240}}};

Colour colour_of(double brightness) {
  const double place = std::clamp(brightness, 0.0, 1.0) * (kPalette.size() - 1);
  const std::size_t below = std::min(static_cast<std::size_t>(place), kPalette.size() - 2);
  Colour colour;
  for (std::size_t i = 0; i < colour.size(); ++i) {
    colour[i] = static_cast<std::uint8_t>(
        std::lerp(kPalette[below][i], kPalette[below + 1][i], place - double(below)));
  }
  return colour;
}

std::vector<Colour> paint(const std::vector<std::int64_t>& counts) {
  std::vector<std::int64_t> sorted = counts;
  std::ranges::sort(sorted);
  const auto level_at = [&](double share) {
    return std::log1p(sorted[static_cast<std::size_t>(share * double(sorted.size()))]);
  };
  const double dark = level_at(kDarkShare);
  const double bright = std::max(level_at(1 - kBrightShare), dark + 1);
  std::vector<Colour> pixels;
  for (const std::int64_t count : counts) {
    pixels.push_back(colour_of((std::log1p(count) - dark) / (bright - dark)));
  }
  return pixels;
}

void write_png(const std::string& path, const std::vector<Colour>& pixels) {
  png_image image{
      .version = PNG_IMAGE_VERSION, .width = kSide, .height = kSide, .format = PNG_FORMAT_RGB};
  if (png_image_write_to_file(&image, path.c_str(), 0, pixels.data(), 0, nullptr) == 0) {
    throw UsageError(fmt::format("can't write {}: {}", path, image.message));
  }
}

}  // namespace

void draw_points(Job& job, const Array<trees::Point>& points, const std::string& path) {
  const Results results = job.phase("count pixels", [&](Phase& phase) {
    std::vector<std::int64_t> counts(kSide * kSide);
    phase.for_each(points.chunks(), [&](Range range) {
      for (const trees::Point& point : points.read(range)) {
        const double column = point.position[0] * kSide;
        const double row = (1 - point.position[1]) * kSide;
        if (std::min(column, row) < 0 || std::max(column, row) >= kSide) continue;
        std::atomic_ref(counts[std::size_t(row) * kSide + std::size_t(column)])++;
      }
    });
    phase.reduce("counts", Reduce::sum, counts);
  });
  job.phase("draw", [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) { write_png(path, paint(results.integers("counts"))); });
  });
}

}  // namespace epocharray::bench
