// The discrete Hartley transform, of as many lines at once as two registers have lanes.
//
// It is real, and its own inverse. The mesh's Green's function is even along each axis, so it can
// multiply these transforms as it would Fourier's, and the mesh keeps its shape in every pass.
#pragma once

#include "trees/gravity/simd/lanes.h"

namespace epocharray::trees::gravity {
namespace {

class Hartley {
 public:
  /// `length` has no factors but 2, 3 and 5.
  explicit Hartley(std::size_t length)
      : length_(length), roots_(length), from_(length), to_(length) {
    for (std::size_t i = 0; i < length; ++i)
      roots_[i] = std::polar(1.0, -2 * std::numbers::pi * i / length);
  }

  /// In place. The i-th values of the lines start at `lines + i * stride`. One register of lines is
  /// the real part of a Fourier transform's input, and the next its imaginary part.
  void transform(float* lines, std::size_t stride) {
    for (std::size_t i = 0; i < length_; ++i)
      __builtin_memcpy(&from_[i], lines + i * stride, sizeof(Pair));
    for (std::size_t done = 1; done < length_; from_.swap(to_)) {
      const std::size_t left = length_ / done;
      done *= left % 4 == 0   ? stage<4>(done)
              : left % 2 == 0 ? stage<2>(done)
              : left % 3 == 0 ? stage<3>(done)
                              : stage<5>(done);
    }
    for (std::size_t i = 0; i < length_; ++i) {
      const Pair &z = from_[i], &mirror = from_[i == 0 ? 0 : length_ - i];
      const Pair result{0.5f * (z.real + mirror.real - z.imaginary + mirror.imaginary),
                        0.5f * (z.imaginary + mirror.imaginary + z.real - mirror.real)};
      __builtin_memcpy(lines + i * stride, &result, sizeof result);
    }
  }

 private:
  struct alignas(sizeof(Register)) Pair {
    Register real, imaginary;
  };

  EA_INLINE Pair turned(const Pair& z, std::size_t root) const {
    const float c = roots_[root].real(), s = roots_[root].imag();
    return {z.real * c - z.imaginary * s, z.real * s + z.imaginary * c};
  }

  /// One stage of Stockham's FFT. `done` is the product of the earlier stages' radices. Returns
  /// this stage's radix.
  template <int kRadix>
  std::size_t stage(std::size_t done) {
    const std::size_t part = length_ / kRadix;
    for (std::size_t start = 0; start < part; start += done) {
      for (std::size_t i = 0; i < done; ++i) {
        for (int k = 0; k < kRadix; ++k) {
          Pair sum = from_[start + i];
          for (int j = 1; j < kRadix; ++j) {
            const Pair term = turned(from_[start + i + j * part], j * k % kRadix * part);
            sum = {sum.real + term.real, sum.imaginary + term.imaginary};
          }
          to_[start * kRadix + k * done + i] = turned(sum, start * k);
        }
      }
    }
    return kRadix;
  }

  std::size_t length_;
  std::vector<std::complex<float>> roots_;  // Of unity.
  std::vector<Pair> from_, to_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
