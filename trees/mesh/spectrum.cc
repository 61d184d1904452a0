#include "trees/mesh/spectrum.h"

#include <cmath>
#include <numbers>

#include "trees/fft/transform.h"

namespace epocharray::trees::mesh {
namespace {

using fft::Complex;
using fft::Domain;
using std::numbers::pi;

/// What is summed over the modes of a bin.
enum Term { kModes, kWaves, kMonopole, kQuadrupole, kHexadecapole, kTerms };
using Terms = std::array<double, kTerms>;

/// The bins' sums in fixed point, so that they don't depend on the order of their terms. A term is
/// below 2^31, and has one digit before the point. `sum_exactly` would take 70 digits, which for
/// thousands of bins is more than a sync can carry.
class BinSums {
 public:
  explicit BinSums(std::vector<std::int64_t> digits) : digits_(std::move(digits)) {}
  static BinSums zeros(std::uint64_t bins) {
    return BinSums(std::vector<std::int64_t>(bins * kTerms * kDigits));
  }

  const std::vector<std::int64_t>& digits() const { return digits_; }
  void add(std::uint64_t bin, std::span<const double> terms) {
    std::int64_t* digit = &digits_[bin * kTerms * kDigits];
    for (double rest : terms) {
      for (int i = 0; i < kDigits; ++i) {
        const auto whole = static_cast<std::int64_t>(rest);
        *digit++ += whole;
        rest = (rest - static_cast<double>(whole)) * kBase;
      }
    }
  }
  double get(std::uint64_t bin, Term term) const {
    double sum = 0;
    for (int i = kDigits - 1; i >= 0; --i)
      sum = sum / kBase + static_cast<double>(digits_[(bin * kTerms + term) * kDigits + i]);
    return sum;
  }

 private:
  static constexpr int kDigits = 5;
  static constexpr double kBase = 0x1p32;

  std::vector<std::int64_t> digits_;
};

/// Sorts the modes of tiles into bins. Wave numbers are in units of a bin's width.
class Binner {
 public:
  Binner(std::uint64_t cells, std::span<const Deposit> deposits, const Assignment& assignment,
         const Space& space, std::optional<int> line_of_sight)
      : cells_(cells), is_interlaced_(assignment.is_interlaced), line_of_sight_(line_of_sight) {
    for (const Deposit& deposit : deposits)
      scales_.push_back((is_interlaced_ ? 0.5 : 1) / deposit.sums().absolute);
    for (std::uint64_t i = 0; i < cells; ++i) {
      const auto waves = static_cast<double>(fft::waves_at(i, cells));
      const double angle = pi * waves / cells;
      sharpening_.push_back(
          i == 0 ? 1 : std::pow(angle / std::sin(angle), 2 * static_cast<int>(assignment.scheme)));
      phases_.push_back(std::polar(1.0, angle));
      for (int axis = 0; axis < 3; ++axis) {
        const double k = waves * (std::ranges::max(space.lengths()) / space.length(axis));
        squares_[axis].push_back(k * k);
      }
    }
  }

  /// With bin 0, which has only the mean.
  std::uint64_t bins() const { return cells_ / 2 + 1; }

  BinSums sum(const fft::Tile& tile) const {
    BinSums sums = BinSums::zeros(bins());
    for (std::uint64_t y = tile.first[1]; y < tile.end(1); ++y) {
      for (std::uint64_t z = tile.first[2]; z < tile.end(2); ++z) add_line(tile, y, z, sums);
    }
    return sums;
  }

 private:
  /// The product of the two deposits' waves, each over its sum of absolute weights.
  double power_at(const fft::Tile& tile, std::uint64_t x, std::uint64_t y, std::uint64_t z) const {
    const auto wave_of = [&](int deposit) {
      const auto at = [&](int field) { return tile.line(field, x, y)[z - tile.first[2]]; };
      if (!is_interlaced_) return at(deposit) * scales_[deposit];
      const Complex back = fft::product(phases_[x], fft::product(phases_[y], phases_[z]));
      return (at(2 * deposit) + fft::product(at(2 * deposit + 1), back)) * scales_[deposit];
    };
    const Complex first = wave_of(0), second = scales_.size() > 1 ? wave_of(1) : first;
    return first.real() * second.real() + first.imag() * second.imag();
  }

  /// A line along x is whole in every tiling, so its own sums may be rounded.
  void add_line(const fft::Tile& tile, std::uint64_t y, std::uint64_t z, BinSums& sums) const {
    const double copies = z == 0 || 2 * z == cells_ ? 1 : 2;  // The opposite mode is not stored.
    const double factor = copies * sharpening_[y] * sharpening_[z];
    const std::size_t used = line_of_sight_ ? kTerms : kQuadrupole;
    Terms terms{};
    std::uint64_t open_bin = 0;
    for (std::uint64_t x = 0; 2 * x <= cells_; ++x) {
      const Position squares{squares_[0][x], squares_[1][y], squares_[2][z]};
      const double squared = squares[0] + squares[1] + squares[2], k = std::sqrt(squared);
      if (!(k + 0.5 < static_cast<double>(bins()))) break;
      if (k == 0) continue;
      const auto bin = static_cast<std::uint64_t>(std::floor(k + 0.5));
      if (bin != open_bin) {
        sums.add(std::exchange(open_bin, bin), std::span(terms).first(used));
        terms = {};
      }
      const bool has_mirror = x > 0 && 2 * x < cells_;
      const double power =
          (power_at(tile, x, y, z) + (has_mirror ? power_at(tile, cells_ - x, y, z) : 0)) * factor *
          sharpening_[x];
      const double modes = has_mirror ? 2 * copies : copies;
      terms[kModes] += modes;
      terms[kWaves] += modes * k;
      terms[kMonopole] += power;
      if (!line_of_sight_) continue;
      const double mu_squared = squares[*line_of_sight_] / squared;
      terms[kQuadrupole] += power * 5 * (3 * mu_squared - 1) / 2;
      terms[kHexadecapole] += power * 9 * ((35 * mu_squared - 30) * mu_squared + 3) / 8;
    }
    sums.add(open_bin, std::span(terms).first(used));
  }

  std::uint64_t cells_;
  bool is_interlaced_;
  std::optional<int> line_of_sight_;
  std::vector<double> scales_;  // For each deposit.
  // By the index along an axis: one over the window's square, what undoes a shift by half a cell,
  // and the wave number's square.
  std::vector<double> sharpening_;
  std::vector<Complex> phases_;
  std::vector<double> squares_[3];
};

SpectrumBins bins_of(const BinSums& sums, std::uint64_t count, std::span<const Deposit> deposits,
                     const Space& space, bool has_multipoles) {
  const double volume = space.length(0) * space.length(1) * space.length(2);
  const WeightSums &first = deposits.front().sums(), &second = deposits.back().sums();
  const double scale = volume * (first.absolute / first.plain) * (second.absolute / second.plain);
  SpectrumBins bins;
  if (deposits.size() == 1) bins.shot_noise = volume * (first.squared / first.plain / first.plain);
  for (std::uint64_t bin = 1; bin < count; ++bin) {
    const double modes = sums.get(bin, kModes);
    bins.modes.push_back(static_cast<std::int64_t>(modes));
    bins.k.push_back(sums.get(bin, kWaves) / modes * 2 * pi / std::ranges::max(space.lengths()));
    bins.power.push_back(sums.get(bin, kMonopole) / modes * scale);
    if (!has_multipoles) continue;
    bins.quadrupole.push_back(sums.get(bin, kQuadrupole) / modes * scale);
    bins.hexadecapole.push_back(sums.get(bin, kHexadecapole) / modes * scale);
  }
  return bins;
}

}  // namespace

SpectrumBins measure_spectrum(const fft::Grid& grid, std::span<const Deposit> deposits,
                              const Assignment& assignment, const Space& space,
                              std::optional<int> line_of_sight) {
  fft::Transform waves(grid, "_power", Domain::space, grid.shape().fields);
  grid.for_each_tile("deposit the points", Domain::space, [&](Phase&, std::uint64_t item) {
    const fft::Tile tile = grid.tile(Domain::space, item);
    for (int field = 0; const Deposit& deposit : deposits) {
      deposit.fill(item, tile, field);
      field += assignment.is_interlaced ? 2 : 1;
    }
    waves.put(item, tile);
  });
  grid.job().phase("drop the points",
                   [&](Phase&) { std::ranges::for_each(deposits, &Deposit::drop); });
  waves.finish();
  const Binner binner(grid.shape().lengths[0], deposits, assignment, space, line_of_sight);
  const PassResults results =
      grid.for_each_tile("sum the modes", Domain::waves, [&](Phase& phase, std::uint64_t item) {
        phase.reduce("bins", Reduce::sum, binner.sum(waves.get(item)).digits());
      });
  waves.drop();
  return bins_of(BinSums(results.integers("bins", Reduce::sum)), binner.bins(), deposits, space,
                 line_of_sight.has_value());
}

}  // namespace epocharray::trees::mesh
