#include "fetch/remote_copies.h"

#include "base/hash.h"
#include "codec/image.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

constexpr uint64_t kCachesWorth = 2;

BlockId block_of(uint32_t place) { return block_at(ArrayId{0}, kMaxArrayBlocks / 2 + place); }

}  // namespace

RemoteCopies::RemoteCopies(Context& context, Store& store, BufferPool& buffers)
    : context_(context),
      store_(store),
      buffers_(buffers),
      ring_(context.settings.keep_remote_blocks
                ? kCachesWorth * context.settings.cache_bytes / store.block_bytes()
                : 0),
      writes_(context.loop) {}

bool RemoteCopies::disk_is_filling() const {
  return store_.allocated_bytes() - store_.spare_bytes() > context_.settings.disk_bytes / 4 * 3;
}

void RemoteCopies::keep(BlockId block, const Buffer& bytes) {
  if (ring_.empty() || is_closed_ || places_.contains(block)) return;
  if (disk_is_filling()) return forget_all();
  const Buffer buffer = buffers_.try_acquire();
  if (!buffer) return;
  const auto place = static_cast<uint32_t>(kept_++ % ring_.size());
  places_.erase(std::exchange(ring_[place], block));
  writes_.spawn(write(block, place, compress(bytes.data(), buffer)));
}

Task<> RemoteCopies::write(BlockId block, uint32_t place, Buffer image) try {
  co_await store_.stage(block_of(place), image, checksum(image.span()));
  context_.counters.add(Counter::remote_copies_written);
  if (ring_[place] == block) places_[block] = place;
} catch (const OutOfDisk&) {
  forget_all();
}

Task<bool> RemoteCopies::read(BlockId block, Buffer into) {
  const auto found = places_.find(block);
  if (found == places_.end()) co_return false;
  const Store::Read read =
      co_await store_.read(block_of(found->second), Store::Version::staged, into);
  context_.counters.add(Counter::remote_copies_read);
  co_return read.status == Store::Read::Status::data;
}

void RemoteCopies::forget_all() {
  for (const auto& [block, place] : std::exchange(places_, {})) store_.stage_zeros(block_of(place));
}

Task<> RemoteCopies::close() {
  is_closed_ = true;
  co_await writes_.wait();
  forget_all();
}

}  // namespace epocharray
