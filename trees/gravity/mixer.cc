#include "trees/gravity/mixer.h"

#include <cmath>

namespace epocharray::trees::gravity {

Mixer::Mixer(const Kinds& kinds, Kernel kernel, const Units& units)
    : kinds_(kinds), kernel_(kernel) {
  for (int kind = 0; kind < kinds.count(); ++kind)
    lengths_[kind] = kinds.lengths()[kind] * units.length;
  for (int source = 0; source < kinds.count(); ++source) {
    for (int target = 0; target < kinds.count(); ++target) {
      const float length = lengths_[std::max(source, target)];
      pure_[source][target] = {length, length, 0};
    }
  }
}

Softening Mixer::softening_for(int kind) const {
  // Without a length the spline is Newton's law, as Plummer's is.
  const Kernel kernel = kinds_.lengths().back() > 0 ? kernel_ : Kernel::plummer;
  Softening softening{kernel, kind + 1 < kinds_.count(), kind, lengths_[kind], {}};
  for (int other = 0; other < kinds_.count(); ++other)
    softening.with_kind[other] = pure_[other][kind].length;
  return softening;
}

Mix Mixer::mix_of(const KindShares& shares, int kind) const {
  int least = kinds_.count(), largest = kind;
  double total = 0, mean = 0, variance = 0;
  const auto square = [&](int other) { return std::pow(lengths_[std::max(other, kind)], 2); };
  for (int other = 0; other < kinds_.count(); ++other) {
    if (shares[other] == 0) continue;
    least = std::min(least, other);
    largest = std::max(largest, other);
    total += shares[other];
    mean += shares[other] * square(other);
  }
  if (largest <= std::max(least, kind)) return pure_[largest][kind];
  mean /= total;
  for (int other = 0; other < kinds_.count(); ++other)
    variance += shares[other] / total * std::pow(square(other) - mean, 2);
  return {static_cast<float>(std::sqrt(mean)), static_cast<float>(lengths_[largest]),
          std::max<float>(std::sqrt(variance), std::numeric_limits<float>::min())};
}

void Mixer::describe(Cell& cell, const KindShares& shares,
                     std::pmr::memory_resource& memory) const {
  if (std::ranges::count_if(shares, [](float share) { return share > 0; }) <= 1) {
    cell.mixes = pure_[std::ranges::max_element(shares) - shares.begin()].data();
    return;
  }
  Mix* mixes = std::pmr::polymorphic_allocator<Mix>(&memory).allocate(kinds_.count());
  for (int kind = 0; kind < kinds_.count(); ++kind) mixes[kind] = mix_of(shares, kind);
  cell.mixes = mixes;
  cell.divisible = cell.bunch == nullptr;  // Even if its points coincide, they are not one point.
}

void Mixer::describe_patch(std::span<Cell> cells, std::span<Bunch> bunches,
                           std::span<const SourcePoint> points,
                           std::pmr::memory_resource& memory) const {
  const auto describe_cell = [&](auto& self, std::size_t index) -> KindShares {
    Cell& cell = cells[index];
    KindShares masses{};
    if (cell.bunch != nullptr) {
      Bunch& bunch = bunches[cell.bunch - bunches.data()];
      for (int i = 0; i < kLanes; ++i) {
        bunch.kinds[i] =
            kinds_.of(points[std::min<std::size_t>(bunch.first_place + i, points.size() - 1)].id);
        masses[bunch.kinds[i]] += bunch.mass[i];
      }
    } else {
      const std::size_t first = cell.children - cells.data();
      std::ranges::transform(self(self, first), self(self, first + 1), masses.begin(), std::plus());
    }
    describe(cell, masses, memory);
    return masses;
  };
  describe_cell(describe_cell, 0);
  describe_cell(describe_cell, 1);
}

}  // namespace epocharray::trees::gravity
