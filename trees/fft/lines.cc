#include "trees/fft/lines.h"

#include <algorithm>
#include <bit>
#include <kissfft/kissfft.hh>
#include <numbers>

#include "base/check.h"

namespace epocharray::trees::fft {
namespace {

using std::numbers::pi;

/// The library's work for each value grows with the length's largest prime factor. Beyond this one,
/// a convolution by Bluestein's method is faster.
constexpr std::size_t kLargestPlainFactor = 31;

bool has_large_factor(std::size_t length) {
  for (std::size_t factor = 2; factor <= kLargestPlainFactor; ++factor) {
    while (length % factor == 0) length /= factor;
  }
  return length > 1;
}

double sign_of(Direction direction) { return direction == Direction::forward ? -1 : 1; }

}  // namespace

struct LineTransform::State {
  State(std::size_t length, Direction direction)
      : padded(has_large_factor(length) ? std::bit_ceil(2 * length) : length),
        library(padded, direction == Direction::inverse) {
    if (padded == length) return;
    first.resize(padded);
    second.resize(padded);
    filter.resize(padded);
    for (std::size_t i = 0; i < length; ++i) {
      chirp.push_back(std::polar(1.0, sign_of(direction) * pi * (i * i % (2 * length)) / length));
      first[i] = first[(padded - i) % padded] = std::conj(chirp[i]) / static_cast<double>(padded);
    }
    library.transform(first.data(), filter.data());
  }

  void convolve(std::span<const Complex> from, std::span<Complex> to) {
    std::fill(std::ranges::transform(from, chirp, first.begin(), product).out, first.end(), 0);
    library.transform(first.data(), second.data());
    std::ranges::transform(second, filter, second.begin(), product);
    library.transform(second.data(), first.data());  // As the way back, but in reverse order.
    for (std::size_t i = 0; i < to.size(); ++i)
      to[i] = product(first[(padded - i) % padded], chirp[i]);
  }

  std::size_t padded;
  kissfft<double> library;
  std::vector<Complex> chirp, filter, first, second;  // Only for Bluestein's method.
};

LineTransform::LineTransform(std::size_t length, Direction direction) {
  EA_CHECK(length > 0);
  state_ = std::make_unique<State>(length, direction);
}

LineTransform::~LineTransform() = default;

void LineTransform::apply(std::span<const Complex> from, std::span<Complex> to) {
  if (state_->chirp.empty()) {
    state_->library.transform(from.data(), to.data());
  } else {
    state_->convolve(from, to);
  }
}

RealLineTransform::RealLineTransform(std::size_t length, Direction direction)
    : length_(length),
      direction_(direction),
      complex_(length % 2 == 0 ? length / 2 : length, direction),
      to_(length % 2 == 0 ? length / 2 + 1 : length) {
  if (length % 2 != 0) {
    from_.resize(length);
    return;
  }
  const double sign = sign_of(direction);
  for (std::size_t k = 0; k <= length / 2; ++k)
    roots_.push_back(Complex(0, sign) * std::polar(1.0, sign * 2 * pi * k / length));
}

/// Converts between the real line's waves and those of its pairs as complex numbers, and doubles.
void RealLineTransform::untangle(std::span<const Complex> from, std::span<Complex> to) const {
  const std::size_t half = length_ / 2;
  for (std::size_t k = 0; k <= half; ++k) {
    const Complex mirror = std::conj(from[half - k]);
    to[k] = from[k] + mirror + product(roots_[k], from[k] - mirror);
  }
}

void RealLineTransform::apply(std::span<Complex> line) {
  EA_CHECK(line.size() == length_ / 2 + 1);
  if (length_ % 2 != 0) return apply_to_odd(line);
  const std::size_t half = length_ / 2;
  if (direction_ == Direction::forward) {
    complex_.apply(line.first(half), std::span(to_).first(half));
    to_[half] = to_[0];
    untangle(to_, line);
    for (Complex& wave : line) wave *= 0.5;
  } else {
    line.front().imag(0);
    line.back().imag(0);
    untangle(line, to_);
    complex_.apply(std::span(to_).first(half), line.first(half));
  }
}

void RealLineTransform::apply_to_odd(std::span<Complex> line) {
  double* const reals = reinterpret_cast<double*>(line.data());
  if (direction_ == Direction::forward) {
    std::copy_n(reals, length_, from_.begin());
    complex_.apply(from_, to_);
    std::copy_n(to_.begin(), line.size(), line.begin());
  } else {
    for (std::size_t k = 0; k < length_; ++k)
      from_[k] = k < line.size() ? line[k] : std::conj(line[length_ - k]);
    complex_.apply(from_, to_);
    for (std::size_t i = 0; i < length_; ++i) reals[i] = to_[i].real();
  }
}

}  // namespace epocharray::trees::fft
