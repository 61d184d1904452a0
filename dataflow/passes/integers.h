// Two functions of integers that every part of dataflow/ and trees/ uses.
#pragma once

#include <cstdint>

namespace epocharray::dataflow {

constexpr std::uint64_t ceil_div(std::uint64_t a, std::uint64_t b) { return (a + b - 1) / b; }

/// SplitMix64's finalizer: a bijection whose output looks random. The generator and the checksums
/// of neighbours are defined by it, so it must never change.
constexpr std::uint64_t mix(std::uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

}  // namespace epocharray::dataflow
