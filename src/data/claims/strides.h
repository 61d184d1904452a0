// Guesses a worker's next claims from its last ones.
#pragma once

#include <array>

#include "base/ids.h"
#include "base/interval_set.h"

namespace epocharray {

/// Tracks a few *streams*: series of claims of equal size, at ascending offsets with a constant
/// stride. A wrong guess costs only a recall.
///
/// The records of a block end at `used_bytes`. Sizes and distances leave out the padding after
/// that, or a stream would end at every block.
class Strides {
 public:
  explicit Strides(uint32_t block_bytes) : block_bytes_(block_bytes) {}

  /// The claims that are likely to follow a claim: `count` of the same size, `stride` bytes apart.
  struct Guess {
    uint32_t stride = 0;
    uint32_t count = 0;
    uint32_t used_bytes = 0;
  };
  Guess note(ExtentId extent, Interval claimed, uint32_t used_bytes);
  /// The bytes of the guessed claims, as far as they lie in the same extent as `claimed`.
  IntervalSet bytes_of(Guess guess, Interval claimed) const;

 private:
  struct Stream {
    uint64_t position = 0;  // Of its last claim, among the bytes of all extents. It may wrap.
    uint32_t size = 0;
    uint32_t stride = 0;
    uint32_t repeats = 0;
  };

  Interval without_padding(Interval bytes, uint32_t used_bytes) const;

  const uint32_t block_bytes_;
  std::array<Stream, 8> streams_{};
  size_t oldest_ = 0;
};

}  // namespace epocharray
