// The bytes of a packed record. They never leave the process, so they have no version.
#pragma once

#include "base/interval_set.h"
#include "base/varint.h"

namespace epocharray {

class Packer {
 public:
  Packer& number(uint64_t value) {
    append_varint(bytes_, value);
    return *this;
  }
  Packer& set(const IntervalSet& intervals) {
    number(intervals.count());
    uint32_t end = 0;
    for (const Interval interval : intervals) {
      number(interval.begin - end).number(interval.size());
      end = interval.end;
    }
    return *this;
  }
  Packer& bytes(std::span<const std::byte> bytes) {
    bytes_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return *this;
  }
  /// Drops trailing zeros, so a record whose fields are all zero packs to an empty string.
  std::string finish() {
    bytes_.erase(bytes_.find_last_not_of('\0') + 1);
    return std::move(bytes_);
  }

 private:
  std::string bytes_;
};

class Unpacker {
 public:
  explicit Unpacker(std::string_view bytes) : rest_(bytes) {}

  uint32_t number() { return rest_.empty() ? 0 : static_cast<uint32_t>(take_varint(rest_)); }
  bool flag() { return number() != 0; }
  /// `into` must be zeroed, since `Packer::finish` has dropped the record's trailing zeros.
  void bytes(std::span<std::byte> into) {
    rest_.remove_prefix(rest_.copy(reinterpret_cast<char*>(into.data()), into.size()));
  }
  IntervalSet set() {
    IntervalSet intervals;
    for (uint32_t count = number(), end = 0; count > 0; --count) {
      const uint32_t begin = end + number();
      end = begin + number();
      intervals.add({begin, end});
    }
    return intervals;
  }

 private:
  std::string_view rest_;
};

}  // namespace epocharray
