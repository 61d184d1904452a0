// Runs the library on four lines at once. With one at a time, a step of gravity on a mesh takes 7%
// longer (journal/meshes.md).
#include <cstring>
#include <kissfft/kissfft.hh>

#include "base/check.h"
#include "trees/fft/lines.h"

namespace epocharray::trees::fft {
namespace {

/// A float of each of four lines, which the library takes for one number.
struct Lanes {
  using Vector = float __attribute__((vector_size(16)));
  static constexpr std::size_t kCount = sizeof(Vector) / sizeof(float);

  Lanes() = default;
  Lanes(Vector values) : values(values) {}                           // NOLINT: implicit
  Lanes(double all) : values(static_cast<float>(all) - Vector{}) {}  // NOLINT: implicit
  /// Only the library's roots of unity come here, and those are the same in all lanes.
  operator double() const { return values[0]; }  // NOLINT: implicit

  Lanes& operator+=(Lanes other) { return *this = values + other.values; }
  Lanes& operator-=(Lanes other) { return *this = values - other.values; }
  Lanes& operator*=(Lanes other) { return *this = values * other.values; }
  Lanes operator+(Lanes other) const { return values + other.values; }
  Lanes operator-(Lanes other) const { return values - other.values; }
  Lanes operator*(Lanes other) const { return values * other.values; }
  Lanes operator-() const { return -values; }
  friend Lanes cos(Lanes angle) { return std::cos(static_cast<double>(angle)); }
  friend Lanes sin(Lanes angle) { return std::sin(static_cast<double>(angle)); }

  Vector values;
};

}  // namespace

// Four real lines are the real part of the library's input, and the next four its imaginary part.
void transform_hartley(std::span<float> lines, std::size_t count) {
  using Pair = std::complex<Lanes>;
  EA_CHECK(count % (2 * Lanes::kCount) == 0);
  const std::size_t length = lines.size() / count;
  const kissfft<Lanes> library(length, /*inverse=*/false);
  std::vector<Pair> from(length), to(length);
  for (std::size_t first = 0; first < count; first += 2 * Lanes::kCount) {
    for (std::size_t i = 0; i < length; ++i) {
      Lanes parts[2];
      std::memcpy(parts, &lines[i * count + first], sizeof parts);
      from[i] = {parts[0], parts[1]};
    }
    library.transform(from.data(), to.data());
    for (std::size_t i = 0; i < length; ++i) {
      const Pair& mirror = to[i == 0 ? 0 : length - i];
      const Pair sum = to[i] + mirror, difference = to[i] - mirror;
      const Lanes parts[2] = {(sum.real() - difference.imag()) * Lanes(0.5),
                              (sum.imag() + difference.real()) * Lanes(0.5)};
      std::memcpy(&lines[i * count + first], parts, sizeof parts);
    }
  }
}

}  // namespace epocharray::trees::fft
