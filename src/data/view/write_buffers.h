// The private memory in which the program fills its write checkouts.
#pragma once

#include <memory>

#include "base/interval_set.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// A write of a whole block gets a frame of the cache, which becomes the block's entry when the
/// write is released. Parts of blocks are packed into shared frames: first into those of a small
/// reserve, and then into frames of the cache.
///
/// It lives as long as the worker, because a checkout's memory must stay valid across an abort. Use
/// it on the loop, and destroy what it returns there too.
class WriteBuffers {
 public:
  /// A frame that is counted as in use for as long as this object exists.
  class Frame {
   public:
    Frame(Buffer buffer, size_t& count) : buffer(std::move(buffer)), count_(count) { ++count_; }
    Frame(const Frame&) = delete;
    Frame& operator=(const Frame&) = delete;
    ~Frame() { --count_; }

    Buffer buffer;

   private:
    size_t& count_;
  };
  struct Slice {
    std::shared_ptr<Frame> frame;
    std::byte* data = nullptr;
  };

  WriteBuffers(Loop& loop, Cache& cache, uint32_t block_bytes);

  /// Wraps a whole frame that the cache has lent.
  Slice whole(Buffer frame);
  /// Room for these bytes of a block, aligned as they would be in the block itself. Empty if the
  /// caller must first provide a frame of the cache, through `part_in`.
  Slice try_part(Interval bytes, uint32_t record_bytes);
  Slice part_in(Buffer frame, Interval bytes, uint32_t record_bytes);

  /// How many of the cache's frames are in use here. They come back only when the program releases
  /// or cancels its checkouts.
  size_t cache_frames() const { return cache_frames_; }
  bool is_in_use() const { return cache_frames_ + reserve_frames_ > 0; }

 private:
  Slice start_packing(std::shared_ptr<Frame> frame, Interval bytes, uint32_t record_bytes);
  Slice try_pack(Interval bytes, uint32_t record_bytes);

  Cache& cache_;
  BufferPool reserve_;
  size_t cache_frames_ = 0;
  size_t reserve_frames_ = 0;
  std::weak_ptr<Frame> packing_;
  uint32_t packed_bytes_ = 0;
};

}  // namespace epocharray
