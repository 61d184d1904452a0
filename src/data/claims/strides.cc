#include "data/claims/strides.h"

#include <algorithm>

namespace epocharray {
namespace {

/// A guess covers two claims for each time that its stream has repeated the stride. The repeats are
/// counted up to this limit.
constexpr uint32_t kMaxRepeats = 1024;

}  // namespace

Interval Strides::without_padding(Interval bytes, uint32_t used_bytes) const {
  if (used_bytes == block_bytes_) return bytes;
  const auto shifted = [&](uint32_t offset) {
    return offset - offset / block_bytes_ * (block_bytes_ - used_bytes);
  };
  return {shifted(bytes.begin), shifted(bytes.end)};
}

Strides::Guess Strides::note(ExtentId extent, Interval claimed, uint32_t used_bytes) {
  claimed = without_padding(claimed, used_bytes);
  const uint32_t extent_bytes = used_bytes * kExtentBlocks;
  const uint64_t position = raw(extent) * extent_bytes + claimed.begin;
  Stream* nearest = nullptr;
  uint64_t least_distance = extent_bytes;
  for (Stream& stream : streams_) {
    const uint64_t distance = position - stream.position;
    if (stream.size != claimed.size()) continue;
    if (distance == 0) return {};
    if (distance == stream.stride) {
      stream.position = position;
      stream.repeats = std::min(stream.repeats + 1, kMaxRepeats);
      return {stream.stride, 2 * stream.repeats, used_bytes};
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
  if (guess.count == 0) return bytes;
  const uint32_t used_bytes = guess.used_bytes;
  const auto with_padding = [&](uint32_t offset) {
    return offset + offset / used_bytes * (block_bytes_ - used_bytes);
  };
  claimed = without_padding(claimed, used_bytes);
  for (; guess.count > 0 && guess.stride <= used_bytes * kExtentBlocks - claimed.end;
       --guess.count) {
    claimed = {claimed.begin + guess.stride, claimed.end + guess.stride};
    bytes.add({with_padding(claimed.begin), with_padding(claimed.end)});
  }
  return bytes;
}

}  // namespace epocharray
