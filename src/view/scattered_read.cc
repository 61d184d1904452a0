#include "view/scattered_read.h"

#include <algorithm>
#include <cstring>

namespace epocharray {
namespace {

/// Pieces that together are one interval of one block.
struct Stretch {
  std::span<const WantedBytes> pieces;
  Interval bytes;

  BlockId block() const { return pieces.front().block; }
  /// `from` is where the stretch's first byte lies.
  void hand_out(const std::byte* from) const {
    for (const WantedBytes& piece : pieces) {
      std::memcpy(piece.into, from + (piece.bytes.begin - bytes.begin), piece.bytes.size());
    }
  }
};

Stretch first_stretch(std::span<const WantedBytes> sorted) {
  Interval bytes = sorted.front().bytes;
  size_t count = 1;
  for (; count < sorted.size() && sorted[count].block == sorted.front().block &&
         sorted[count].bytes.begin <= bytes.end;
       ++count) {
    bytes.end = std::max(bytes.end, sorted[count].bytes.end);
  }
  return {sorted.first(count), bytes};
}

Task<> read_stretch(View& view, Stretch stretch, uint32_t block_bytes) {
  if (stretch.bytes.size() == block_bytes) {
    const Pinned pinned = co_await view.pin(stretch.block());
    stretch.hand_out(pinned.data());
    co_return;
  }
  const auto copy = std::make_unique_for_overwrite<std::byte[]>(stretch.bytes.size());
  const std::span into(copy.get(), stretch.bytes.size());
  co_await view.copy_out(stretch.block(), stretch.bytes, into);
  stretch.hand_out(copy.get());
}

}  // namespace

Task<> read_scattered(Loop& loop, View& view, std::vector<WantedBytes> wanted, uint32_t block_bytes,
                      size_t window) {
  if (wanted.empty()) co_return;
  // In an exchange everybody reads a little from everybody. If all went in the same order, one
  // holder after another would be swamped while the rest were idle.
  const BlockId start = wanted[loop.random() % wanted.size()].block;
  std::ranges::sort(wanted, {}, [start](const WantedBytes& piece) {
    return std::pair(raw(piece.block) - raw(start), piece.bytes.begin);
  });
  TaskGroup reads(loop);
  const size_t burst = std::max<size_t>(1, window / 2);
  size_t started = 0;
  for (std::span<const WantedBytes> rest = wanted; !rest.empty();) {
    const Stretch stretch = first_stretch(rest);
    rest = rest.subspan(stretch.pieces.size());
    reads.spawn(read_stretch(view, stretch, block_bytes));
    // Requests go out in bursts, so that those to one holder share a packet, and its disk's work.
    if (++started % burst == 0) co_await reads.wait(window - std::min(window, burst));
  }
  co_await reads.wait();
}

}  // namespace epocharray
