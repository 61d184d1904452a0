#include "trees/fft/lines.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <kissfft/kissfft.hh>
#include <numbers>
#include <vector>

#include "base/check.h"
#include "trees/fft/lanes.h"

namespace epocharray::trees::fft {
namespace {

using std::numbers::pi;
/// A value of each of two lines.
using Two = Lanes<double>;
using Pair = std::complex<Two>;

/// The library's work for each value grows with the length's largest prime factor. Beyond this one,
/// a convolution by Bluestein's method is faster.
constexpr std::size_t kLargestPlainFactor = 31;
/// So many pairs of neighbouring lines are copied together, so that each cache line is fetched
/// once. Long lines go in smaller groups, of about so many values.
constexpr std::size_t kMostGroupedPairs = 4, kGroupedValues = 1 << 12;

bool has_large_factor(std::size_t length) {
  for (std::size_t factor = 2; factor <= kLargestPlainFactor; ++factor) {
    while (length % factor == 0) length /= factor;
  }
  return length > 1;
}

double sign_of(Direction direction) { return direction == Direction::forward ? -1 : 1; }

Pair pair_of(Complex first, Complex second) {
  return {Two::Vector{first.real(), second.real()}, Two::Vector{first.imag(), second.imag()}};
}
Pair in_both(Complex value) { return pair_of(value, value); }
Complex lane_of(const Pair& pair, int lane) {
  return {pair.real().values[lane], pair.imag().values[lane]};
}

/// For complex lines of any one length.
class Plan {
 public:
  Plan(std::size_t length, Direction direction)
      : padded_(has_large_factor(length) ? std::bit_ceil(2 * length) : length),
        library_(padded_, direction == Direction::inverse) {
    if (padded_ == length) return;
    first_ = second_ = filter_ = std::vector<Pair>(padded_);
    for (std::size_t i = 0; i < length; ++i) {
      const Complex turn =
          std::polar(1.0, sign_of(direction) * pi * (i * i % (2 * length)) / length);
      chirp_.push_back(in_both(turn));
      first_[i] = first_[(padded_ - i) % padded_] =
          in_both(conj(turn) / static_cast<double>(padded_));
    }
    library_.transform(first_.data(), filter_.data());
  }

  /// The two must not overlap.
  void apply(const Pair* from, Pair* to) {
    if (chirp_.empty()) return library_.transform(from, to);
    for (std::size_t i = 0; i < padded_; ++i)
      first_[i] = i < chirp_.size() ? from[i] * chirp_[i] : Pair();
    library_.transform(first_.data(), second_.data());
    for (std::size_t i = 0; i < padded_; ++i) second_[i] *= filter_[i];
    library_.transform(second_.data(), first_.data());  // As the way back, but in reverse order.
    for (std::size_t i = 0; i < chirp_.size(); ++i)
      to[i] = first_[(padded_ - i) % padded_] * chirp_[i];
  }

 private:
  std::size_t padded_;
  kissfft<Two> library_;
  std::vector<Pair> chirp_, filter_, first_, second_;  // Only for Bluestein's method.
};

/// For real lines. An even length is transformed as half as many complex numbers.
class RealPlan {
 public:
  RealPlan(std::size_t length, Direction direction)
      : length_(length),
        is_forward_(direction == Direction::forward),
        plan_(length % 2 == 0 ? length / 2 : length, direction),
        from_(length % 2 == 0 ? length / 2 + 1 : length),
        to_(from_.size()) {
    const double sign = sign_of(direction);
    for (std::size_t k = 0; length % 2 == 0 && k <= length / 2; ++k)
      roots_.push_back(in_both(Complex(0, sign) * std::polar(1.0, sign * 2 * pi * k / length)));
  }

  /// The two lines may be the same.
  void apply(Complex* first, Complex* second) {
    const std::size_t half = length_ / 2;
    for (std::size_t i = 0; i <= half; ++i) from_[i] = pair_of(first[i], second[i]);
    if (length_ % 2 != 0) {
      is_forward_ ? odd_to_waves() : odd_from_waves();
    } else if (is_forward_) {
      plan_.apply(from_.data(), to_.data());
      to_[half] = to_[0];
      untangle(0.5);
    } else {
      for (const std::size_t end : {std::size_t{0}, half}) from_[end].imag(0.0);
      from_.swap(to_);
      untangle(1);
      plan_.apply(from_.data(), to_.data());
      from_.swap(to_);
    }
    for (std::size_t i = 0; i <= half; ++i) {
      first[i] = lane_of(from_[i], 0);
      second[i] = lane_of(from_[i], 1);
    }
  }

 private:
  /// Converts between the real line's waves and those of its numbers taken two at a time, from
  /// `to_` into `from_`.
  void untangle(double factor) {
    for (std::size_t half = length_ / 2, k = 0; k <= half; ++k) {
      const Pair mirror = conj(to_[half - k]);
      from_[k] = (to_[k] + mirror + roots_[k] * (to_[k] - mirror)) * Two(factor);
    }
  }

  void odd_to_waves() {
    for (std::size_t i = 0; i < length_; ++i)
      to_[i] = i % 2 == 0 ? from_[i / 2].real() : from_[i / 2].imag();
    plan_.apply(to_.data(), from_.data());
  }

  void odd_from_waves() {
    for (std::size_t k = length_ / 2 + 1; k < length_; ++k) from_[k] = conj(from_[length_ - k]);
    plan_.apply(from_.data(), to_.data());
    for (std::size_t i = 0; i < length_; i += 2)
      from_[i / 2] = {to_[i].real(), i + 1 < length_ ? to_[i + 1].real() : Two(0.0)};
  }

  std::size_t length_;
  bool is_forward_;
  Plan plan_;
  std::vector<Pair> roots_, from_, to_;  // The input and the result both lie in `from_`.
};

}  // namespace

void transform_lines(std::span<Complex> values, std::size_t length, std::size_t stride,
                     Direction direction) {
  EA_CHECK(length > 0 && values.size() % (length * stride) == 0);
  if (length == 1) return;
  Plan plan(length, direction);
  const std::size_t lines = values.size() / length;
  const std::size_t group = std::clamp<std::size_t>(kGroupedValues / length, 1, kMostGroupedPairs);
  std::vector<Pair> from(group * length), to(from.size());
  for (std::size_t first = 0; first < lines; first += 2 * group) {
    const std::size_t pairs = std::min(group, (lines - first + 1) / 2);
    Complex* starts[kMostGroupedPairs][2];
    for (std::size_t i = 0; i < 2 * pairs; ++i) {
      const std::size_t line = std::min(first + i, lines - 1);  // A last odd one takes both lanes.
      starts[i / 2][i % 2] = &values[line / stride * stride * length + line % stride];
    }
    for (std::size_t i = 0; i < length; ++i) {
      for (std::size_t pair = 0; pair < pairs; ++pair)
        from[pair * length + i] = pair_of(starts[pair][0][i * stride], starts[pair][1][i * stride]);
    }
    for (std::size_t pair = 0; pair < pairs; ++pair)
      plan.apply(&from[pair * length], &to[pair * length]);
    for (std::size_t i = 0; i < length; ++i) {
      for (std::size_t pair = 0; pair < pairs; ++pair) {
        starts[pair][0][i * stride] = lane_of(to[pair * length + i], 0);
        starts[pair][1][i * stride] = lane_of(to[pair * length + i], 1);
      }
    }
  }
}

void transform_real_lines(std::span<Complex> lines, std::size_t length, Direction direction) {
  const std::size_t waves = length / 2 + 1;
  EA_CHECK(length > 0 && lines.size() % waves == 0);
  RealPlan plan(length, direction);
  for (std::size_t first = 0; first < lines.size(); first += 2 * waves)
    plan.apply(&lines[first], &lines[std::min(first + waves, lines.size() - waves)]);
}

std::size_t working_values(std::size_t length) {
  constexpr std::size_t kPlainLines = 8, kLinesForBluestein = 40;
  return length * (has_large_factor(length) ? kLinesForBluestein : kPlainLines);
}

// Four real lines are the real part of the library's input, and the next four its imaginary part.
void transform_hartley(std::span<float> lines, std::size_t count) {
  using Four = Lanes<float>;
  EA_CHECK(count % (2 * Four::kCount) == 0);
  const std::size_t length = lines.size() / count;
  const kissfft<Four> library(length, /*inverse=*/false);
  std::vector<std::complex<Four>> from(length), to(length);
  for (std::size_t first = 0; first < count; first += 2 * Four::kCount) {
    for (std::size_t i = 0; i < length; ++i) {
      Four parts[2];
      std::memcpy(parts, &lines[i * count + first], sizeof parts);
      from[i] = {parts[0], parts[1]};
    }
    library.transform(from.data(), to.data());
    for (std::size_t i = 0; i < length; ++i) {
      const std::complex<Four>& mirror = to[i == 0 ? 0 : length - i];
      const std::complex<Four> sum = to[i] + mirror, difference = to[i] - mirror;
      const Four parts[2] = {(sum.real() - difference.imag()) * Four(0.5),
                             (sum.imag() + difference.real()) * Four(0.5)};
      std::memcpy(&lines[i * count + first], parts, sizeof parts);
    }
  }
}

}  // namespace epocharray::trees::fft
