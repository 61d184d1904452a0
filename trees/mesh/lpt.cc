#include "trees/mesh/lpt.h"

#include <numbers>

namespace epocharray::trees::mesh {
namespace {

using fft::Complex;
using fft::Domain;
using fft::Tile;
using std::numbers::pi;
using Waves = std::array<std::int64_t, 3>;
using Fields = std::array<Complex, Displacements::kFields>;

/// In (0, 1).
double uniform_from(std::uint64_t bits) {
  return (static_cast<double>(bits >> 12) + 0.5) * 0x1p-52;
}

double squared_length(const Waves& n) {
  return static_cast<double>(n[0] * n[0] + n[1] * n[1] + n[2] * n[2]);
}

/// Sets each mode of the tile to `make(waves, the first field's value there)`. The mean and the
/// modes at the Nyquist frequency have no gradient, and become 0.
void set_modes(const Tile& tile, std::uint64_t side, const auto& make) {
  for (std::uint64_t x = tile.first[0], cell = 0; x < tile.end(0); ++x) {
    for (std::uint64_t y = tile.first[1]; y < tile.end(1); ++y) {
      for (std::uint64_t z = tile.first[2]; z < tile.end(2); ++z, ++cell) {
        const bool is_used = x + y + z > 0 && 2 * x != side && 2 * y != side && 2 * z != side;
        const Waves waves{fft::waves_at(x, side), fft::waves_at(y, side), fft::waves_at(z, side)};
        const Fields values = is_used ? make(waves, tile.values[cell]) : Fields{};
        for (int field = 0; field < Displacements::kFields; ++field)
          tile.field(field)[cell] = values[field];
      }
    }
  }
}

/// Begins the transform of the second order's source: the sum of the principal minors of the
/// linear potential's second derivatives.
void find_source(const fft::Grid& grid, const RandomField& field, fft::Transform& source) {
  const std::uint64_t side = grid.shape().lengths[0];
  fft::Transform tides(grid, "_lpt.tides", Domain::waves, Displacements::kFields);
  grid.for_each_tile("draw the modes", Domain::waves, [&](Phase&, std::uint64_t item) {
    const Tile tile = grid.tile(Domain::waves, item);
    set_modes(tile, side, [&](const Waves& n, const Complex&) {
      const Complex potential = field.mode(n) / squared_length(n);
      const auto along = [&](int i, int j) { return potential * static_cast<double>(n[i] * n[j]); };
      return Fields{along(0, 0), along(1, 1), along(2, 2), along(0, 1), along(0, 2), along(1, 2)};
    });
    tides.put(item, tile);
  });
  tides.finish();
  grid.for_each_tile("form the second order", Domain::space, [&](Phase&, std::uint64_t item) {
    const Tile tile = tides.get(item);
    auto* const values = reinterpret_cast<double*>(tile.values);
    for (std::uint64_t count = 2 * tile.cells(), i = 0; i < count; ++i) {
      const auto at = [&](int index) { return values[index * count + i]; };
      values[i] = at(0) * at(1) + at(0) * at(2) + at(1) * at(2) - at(3) * at(3) - at(4) * at(4) -
                  at(5) * at(5);
    }
    source.put(item, tile);
  });
  tides.drop();
  source.finish();
}

}  // namespace

Complex RandomField::mode(Waves waves) const {
  // The field is real, so of two opposite modes only one is drawn.
  const bool is_mirrored = waves < Waves{};
  std::uint64_t key = mix(seed);
  for (const std::int64_t n : waves) key = mix(key + 1 + mix(is_mirrored ? -n : n));
  const double k = 2 * pi / box * std::sqrt(squared_length(waves));
  const double scatter = is_fixed ? 1 : -std::log(uniform_from(mix(key + 1)));
  const Complex drawn = std::polar(std::sqrt(scatter * power.at(k) / (box * box * box)),
                                   2 * pi * uniform_from(mix(key + 2)));
  return (is_mirrored ? std::conj(drawn) : drawn) * (is_paired ? -1.0 : 1.0);
}

Displacements::Displacements(const fft::Grid& grid, const RandomField& field,
                             const Growth& growth) {
  const std::uint64_t side = grid.shape().lengths[0];
  const auto cells = static_cast<double>(side * side * side);
  std::optional<fft::Transform> source;
  if (growth.second != 0)
    find_source(grid, field, source.emplace(grid, "_lpt.source", Domain::space));
  result_.emplace(grid, "_lpt.displacements", Domain::waves, kFields);
  grid.for_each_tile("find the displacements", Domain::waves, [&](Phase&, std::uint64_t item) {
    const Tile tile = source ? source->get(item) : grid.tile(Domain::waves, item);
    set_modes(tile, side, [&](const Waves& n, const Complex& stored) {
      const Complex first = field.mode(n), second = source ? stored / cells : Complex();
      // A displacement's divergence is minus these.
      const Complex now = growth.first * first - growth.second * second;
      const Complex rate = growth.first_rate * first - growth.second_rate * second;
      const double per_wave = field.box / (2 * pi) / squared_length(n);
      Fields values;
      for (int axis = 0; axis < 3; ++axis) {
        const Complex gradient(0, static_cast<double>(n[axis]) * per_wave);
        values[axis] = fft::product(gradient, now);
        values[axis + 3] = fft::product(gradient, rate);
      }
      return values;
    });
    result_->put(item, tile);
  });
  if (source) source->drop();
  result_->finish();
}

}  // namespace epocharray::trees::mesh
