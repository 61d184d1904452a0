// Numbers in as few bytes as they need: seven bits in each, the lowest first.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/malformed.h"

namespace epocharray {

inline void append_varint(std::string& bytes, uint64_t number) {
  for (; number >= 0x80; number >>= 7) bytes.push_back(static_cast<char>(number | 0x80));
  bytes.push_back(static_cast<char>(number));
}

/// Reads a number, and removes it from the front of `bytes`. Throws Malformed.
inline uint64_t take_varint(std::string_view& bytes) {
  uint64_t number = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  throw Malformed("number");
}

}  // namespace epocharray
