// From an array's records to the bytes of blocks and extents, and back.
#pragma once

#include "cluster/metadata/catalogue.h"
#include "data/claims/claimant.h"
#include "data/view/segment.h"
#include "epocharray/checkout.hpp"

namespace epocharray {

/// Throws UsageError unless the range lies within an array of `size` records.
void check_bounds(Range range, uint64_t size, std::string_view array_name);

/// Records never straddle blocks, so a block may end in a few bytes of *padding*. An ArrayShape
/// holds a copy of the catalogue's entry, so it does not change if the array is resized while a
/// coroutine waits.
class ArrayShape {
 public:
  ArrayShape(const wire::Array& array, uint32_t block_bytes);

  ArrayId id() const { return geometry_.id; }
  const std::string& name() const { return array_.name(); }
  uint64_t size() const { return array_.size(); }
  uint32_t record_bytes() const { return array_.record_bytes(); }
  uint32_t block_bytes() const { return block_bytes_; }
  /// The bytes of a block that hold records: its size without the padding.
  uint32_t used_bytes() const { return used_bytes_; }
  BlockId end_block() const { return block_at(geometry_.id, geometry_.blocks); }
  BlockId block_of(uint64_t record) const {
    return block_at(geometry_.id, record / geometry_.records_per_block);
  }
  Range records_of(BlockId block) const {
    const uint64_t first = index_in_array(block) * geometry_.records_per_block;
    return {first, std::min(first + geometry_.records_per_block, array_.size())};
  }
  uint64_t bytes_of(std::span<const Range> ranges) const;
  /// Extends a write of a block's last record over the padding, so that writing all of the records
  /// counts as writing the whole block.
  Interval with_padding(Interval bytes) const {
    return {bytes.begin, bytes.end == used_bytes_ ? block_bytes_ : bytes.end};
  }

  /// Cuts the first block's records off `range`.
  Segment take_block(Range& range) const {
    const uint64_t place = range.begin % geometry_.records_per_block;
    const uint64_t count = std::min(range.size(), geometry_.records_per_block - place);
    Segment segment{block_of(range.begin),
                    {static_cast<uint32_t>(place * array_.record_bytes()),
                     static_cast<uint32_t>((place + count) * array_.record_bytes())}};
    range.begin += count;
    return segment;
  }

  /// Cuts the first extent's records off `range`. Returns their bytes in the extent, with padding.
  std::pair<ExtentId, Interval> take_extent(Range& range) const;

  /// Returns the claims in ascending order. Any number of consecutive whole extents make one claim.
  std::vector<Claim> claims_for(std::vector<Range> ranges) const;
  /// "bytes [80, 160) of array 'stars' (records [10, 20))", for messages.
  std::string describe(ExtentId extent, Interval bytes) const;
  std::string describe(BlockId block, Interval bytes) const;

 private:
  wire::Array array_;
  Geometry geometry_;
  uint32_t block_bytes_;
  uint32_t used_bytes_;
};

}  // namespace epocharray
