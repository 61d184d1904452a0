#include "data/view/array_shape.h"

#include <fmt/format.h>

#include <algorithm>

#include "epocharray/errors.hpp"

namespace epocharray {

void check_bounds(Range range, uint64_t size, std::string_view array_name) {
  if (range.begin > range.end || range.end > size) {
    throw UsageError(fmt::format("records [{}, {}) are out of bounds: array '{}' has {}",
                                 range.begin, range.end, array_name, size));
  }
}

ArrayShape::ArrayShape(const wire::Array& array, uint32_t block_bytes)
    : array_(array),
      geometry_(array, block_bytes),
      block_bytes_(block_bytes),
      used_bytes_(static_cast<uint32_t>(geometry_.records_per_block) * array.record_bytes()) {}

uint64_t ArrayShape::bytes_of(std::span<const Range> ranges) const {
  uint64_t records = 0;
  for (const Range range : ranges) records += range.size();
  return records * array_.record_bytes();
}

std::pair<ExtentId, Interval> ArrayShape::take_extent(Range& range) const {
  const uint64_t records = geometry_.records_per_block * kExtentBlocks;
  const uint64_t end = std::min(range.end, (range.begin / records + 1) * records);
  Range first{range.begin, range.begin + 1};
  Range last{end - 1, end};
  const Segment low = take_block(first);
  const Segment high = take_block(last);
  range.begin = end;
  return {extent_of(low.block),
          {position_in_extent(low.block) * block_bytes_ + low.bytes.begin,
           position_in_extent(high.block) * block_bytes_ + with_padding(high.bytes).end}};
}

std::vector<Claim> ArrayShape::claims_for(std::vector<Range> ranges) const {
  const Interval whole{0, block_bytes_ * kExtentBlocks};
  std::ranges::sort(ranges, {}, &Range::begin);
  std::vector<Claim> claims;
  uint64_t covered = 0;
  for (Range range : ranges) {
    range.begin = std::max(range.begin, covered);
    while (range.begin < range.end) {
      const auto [extent, bytes] = take_extent(range);
      covered = range.begin;
      Claim* last = claims.empty() ? nullptr : &claims.back();
      if (last != nullptr && last->first == extent) {
        last->bytes.add(bytes);
      } else if (last != nullptr && raw(last->first) + last->extents == raw(extent) &&
                 bytes == whole && last->bytes.covers(whole)) {
        ++last->extents;
      } else {
        claims.push_back({extent, IntervalSet(bytes)});
      }
    }
  }
  return claims;
}

std::string ArrayShape::describe(ExtentId extent, Interval bytes) const {
  const auto offset = [&](uint32_t in_extent) {
    return (index_in_array(block_at(extent, 0)) + in_extent / block_bytes_) * used_bytes_ +
           std::min(in_extent % block_bytes_, used_bytes_);
  };
  const uint64_t begin = offset(bytes.begin);
  const uint64_t end = offset(bytes.end);
  std::string text = fmt::format("bytes [{}, {}) of array '{}'", begin, end, array_.name());
  if (const uint32_t size = array_.record_bytes(); size > 1) {
    text += fmt::format(" (records [{}, {}))", begin / size, end / size);
  }
  return text;
}

std::string ArrayShape::describe(BlockId block, Interval bytes) const {
  const uint32_t start = position_in_extent(block) * block_bytes_;
  return describe(extent_of(block), {start + bytes.begin, start + bytes.end});
}

}  // namespace epocharray
