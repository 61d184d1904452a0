// Guesses a worker's next claims from its last ones.
#pragma once

#include <array>

#include "base/ids.h"
#include "base/interval_set.h"

namespace epocharray {

/// Follows a few *streams*: claims of equal size at equal, ascending distances. A wrong guess costs
/// a recall, and nothing else.
class Strides {
 public:
  explicit Strides(uint32_t extent_bytes) : extent_bytes_(extent_bytes) {}

  /// The claims that are likely to follow one: `count` of the same size, `stride` bytes apart.
  struct Guess {
    uint32_t stride = 0;
    uint32_t count = 0;
  };
  Guess note(ExtentId extent, Interval claimed);
  /// Their bytes, as far as they lie in the same extent.
  IntervalSet bytes_of(Guess guess, Interval claimed) const;

 private:
  struct Stream {
    uint64_t position = 0;  // Of its last claim, among the bytes of all extents. It may wrap.
    uint32_t size = 0;
    uint32_t stride = 0;
    uint32_t repeats = 0;
  };

  const uint32_t extent_bytes_;
  std::array<Stream, 8> streams_{};
  size_t oldest_ = 0;
};

}  // namespace epocharray
