#include "claims/strides.h"

#include <algorithm>

namespace epocharray {
namespace {

/// A guess reaches twice as far as its stream has come, up to twice this.
constexpr uint32_t kMaxRepeats = 1024;

}  // namespace

Strides::Guess Strides::note(ExtentId extent, Interval claimed) {
  const uint64_t position = raw(extent) * extent_bytes_ + claimed.begin;
  Stream* nearest = nullptr;
  uint64_t least_distance = extent_bytes_;
  for (Stream& stream : streams_) {
    const uint64_t distance = position - stream.position;
    if (stream.size != claimed.size()) continue;
    if (distance == 0) return {};
    if (distance == stream.stride) {
      stream.position = position;
      stream.repeats = std::min(stream.repeats + 1, kMaxRepeats);
      return {stream.stride, 2 * stream.repeats};
    }
    if (distance < least_distance) {
      nearest = &stream;
      least_distance = distance;
    }
  }
  if (nearest != nullptr) {
    *nearest = {position, claimed.size(), static_cast<uint32_t>(least_distance)};
  } else {
    streams_[oldest_++ % streams_.size()] = {position, claimed.size()};
  }
  return {};
}

IntervalSet Strides::bytes_of(Guess guess, Interval claimed) const {
  IntervalSet bytes;
  for (; guess.count > 0 && guess.stride <= extent_bytes_ - claimed.end; --guess.count) {
    claimed = {claimed.begin + guess.stride, claimed.end + guess.stride};
    bytes.add(claimed);
  }
  return bytes;
}

}  // namespace epocharray
