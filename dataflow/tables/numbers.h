// From a column's type, known at run time, to the C++ type of its numbers.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

namespace epocharray::dataflow {

template <class T, bool kBigEndian>
struct NumberType {
  static T load(const std::byte* from) {
    std::array<std::byte, sizeof(T)> bytes;
    std::copy_n(from, sizeof(T), bytes.begin());
    if (kBigEndian) std::ranges::reverse(bytes);
    return std::bit_cast<T>(bytes);
  }
};

/// Returns `choose(NumberType<T, big_endian>())`, or null if `type` is no integer, float or double.
auto for_number_type(std::string_view type, auto choose) {
  decltype(choose(NumberType<double, false>())) chosen = nullptr;
  const auto consider = [&]<class T>(std::string_view code, T) {
    if (type.substr(1) != code) return;
    chosen = type[0] == '>' ? choose(NumberType<T, true>()) : choose(NumberType<T, false>());
  };
  consider("f8", double());
  consider("f4", float());
  consider("i8", std::int64_t());
  consider("i4", std::int32_t());
  consider("i2", std::int16_t());
  consider("i1", std::int8_t());
  consider("u8", std::uint64_t());
  consider("u4", std::uint32_t());
  consider("u2", std::uint16_t());
  consider("u1", std::uint8_t());
  return chosen;
}

}  // namespace epocharray::dataflow
