// Both ends of a FetchParts: some bytes of several committed blocks, from one holder.
#pragma once

#include "data/fetch/block_server.h"
#include "data/fetch/recent_blocks.h"

namespace epocharray {

/// One request, as the worker that asks builds it.
class PartsRequest {
 public:
  /// `is_checkout` lets the holder decline a hot block, which is better fetched whole.
  PartsRequest(WorkerId holder, uint32_t block_bytes, bool is_checkout);

  bool has_room_for(const IntervalSet& bytes) const;
  void add(BlockId block, const IntervalSet& bytes);

  Task<> send(Context& context, Peers& peers);
  /// Afterwards: the bytes of the part that was added at `position`, back to back. Null if the
  /// holder did not send them. Fetching the whole block then deals with whatever the reason was.
  const std::byte* bytes_of(size_t position) const;

 private:
  WorkerId holder_;
  uint32_t block_bytes_;
  wire::Request request_;
  std::vector<uint32_t> offsets_{0};
  std::vector<bool> is_missing_;
  std::vector<std::byte> bytes_;
};

/// The holder verifies each whole block, and sends only the parts. A block that is asked for again
/// stays in its cache, so that it is not read from the disk for every part. It lives for one epoch,
/// on the loop.
class PartServer {
 public:
  /// `buffers` are the BlockServer's, and are used in the same way.
  PartServer(Context& context, Store& store, size_t cache_frames, BufferPool& buffers,
             CachedBlocks& cached);

  Task<> answer(Incoming call);

 private:
  struct Requests {
    uint32_t all = 0;
    Rush checkouts;
  };

  Task<> read_part(BlockId block, IntervalSet bytes, bool is_checkout, std::byte* into,
                   char& is_missing);

  Context& context_;
  Store& store_;
  BufferPool& buffers_;
  CachedBlocks& cached_;
  RecentBlocks<Requests> requests_;
  size_t answering_ = 0;
  Signal answered_;
};

}  // namespace epocharray
