#include "data/view/read_ahead.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr uint32_t kMissesBeforeReadAhead = 3;
constexpr uint64_t kFirstBlocks = 4;
constexpr uint32_t kMaxDoublings = 3;

constexpr size_t kLeastStreams = 8;
constexpr size_t kMostStreams = 128;

}  // namespace

ReadAhead::ReadAhead(uint64_t max_blocks, int threads)
    : max_blocks_(max_blocks),
      streams_(std::clamp<size_t>(4 * size_t(threads), kLeastStreams, kMostStreams)) {}

uint64_t ReadAhead::note_miss(BlockId missed, BlockId end) {
  const auto stream = std::ranges::find(streams_, missed, &Stream::expected);
  if (stream == streams_.end()) {
    streams_[oldest_++ % streams_.size()] = {next(missed), 1};
    return 0;
  }
  uint64_t blocks = 0;
  if (++stream->misses >= kMissesBeforeReadAhead) {
    const uint32_t doublings = std::min(stream->misses - kMissesBeforeReadAhead, kMaxDoublings);
    blocks = std::min({kFirstBlocks << doublings, max_blocks_, raw(end) - raw(next(missed))});
  }
  stream->expected = BlockId{raw(next(missed)) + blocks};
  return blocks;
}

}  // namespace epocharray
