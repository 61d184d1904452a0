#include "data/view/write_buffers.h"

#include <algorithm>

namespace epocharray {
namespace {

/// The reserve lies outside the cache's budget, and costs nothing until it is touched.
constexpr size_t kReserveBytes = 512 << 10;
constexpr size_t kMaxReserveFrames = 16;

}  // namespace

WriteBuffers::WriteBuffers(Loop& loop, Cache& cache, uint32_t block_bytes)
    : cache_(cache),
      reserve_(loop, std::clamp<size_t>(kReserveBytes / block_bytes, 1, kMaxReserveFrames),
               block_bytes) {}

WriteBuffers::Slice WriteBuffers::whole(Buffer frame) {
  std::byte* const data = frame.data();
  Slice slice{std::make_shared<Frame>(std::move(frame), cache_frames_), data};
  cache_.notify();  // A waiting miss must learn that this frame won't come back soon.
  return slice;
}

WriteBuffers::Slice WriteBuffers::try_part(Interval bytes, uint32_t record_bytes) {
  if (Slice slice = try_pack(bytes, record_bytes); slice.frame) return slice;
  Buffer frame = reserve_.try_acquire();
  if (!frame) return {};
  return start_packing(std::make_shared<Frame>(std::move(frame), reserve_frames_), bytes,
                       record_bytes);
}

WriteBuffers::Slice WriteBuffers::part_in(Buffer frame, Interval bytes, uint32_t record_bytes) {
  return start_packing(whole(std::move(frame)).frame, bytes, record_bytes);
}

WriteBuffers::Slice WriteBuffers::start_packing(std::shared_ptr<Frame> frame, Interval bytes,
                                                uint32_t record_bytes) {
  packing_ = frame;
  packed_bytes_ = 0;
  Slice slice = try_pack(bytes, record_bytes);
  EA_CHECK(slice.frame != nullptr);
  return slice;
}

WriteBuffers::Slice WriteBuffers::try_pack(Interval bytes, uint32_t record_bytes) {
  std::shared_ptr<Frame> frame = packing_.lock();
  if (!frame) return {};
  // A type's alignment divides its size, so the lowest set bit of the size is enough. At least a
  // cache line is used, which suits any type that raw bytes may be cast to.
  const uint32_t alignment = std::max<uint32_t>(kCacheLineBytes, record_bytes & -record_bytes);
  const uint32_t offset = packed_bytes_ + ((bytes.begin - packed_bytes_) & (alignment - 1));
  if (offset + bytes.size() > frame->buffer.size()) return {};
  packed_bytes_ = offset + bytes.size();
  std::byte* const data = frame->buffer.data() + offset;
  return {std::move(frame), data};
}

}  // namespace epocharray
