#include "storage/spill/spill_area.h"

#include "base/hash.h"

namespace epocharray {
namespace {

/// The catalogue's ids begin at 1.
constexpr ArrayId kNoArray{0};
/// These blocks have no other copy, and another read costs far less than another epoch.
constexpr int kReadTries = 3;

}  // namespace

Task<BlockId> SpillArea::write_block(Buffer bytes) {
  if (free_blocks_.empty()) free_blocks_.push_back(block_at(kNoArray, blocks_made_++));
  const BlockId block = free_blocks_.back();
  free_blocks_.pop_back();
  co_await store_.stage(block, bytes, checksum(bytes.span()));
  co_return block;
}

Task<> SpillArea::read_block(BlockId block, Buffer into) {
  for (int tries = 0; tries < kReadTries; ++tries) {
    const Store::Read read = co_await store_.read(block, Store::Version::staged, into);
    if (read.status == Store::Read::Status::data) co_return;
  }
  throw StagedBlockLost("its disk could not read back claims or parts of blocks");
}

void SpillArea::free_block(BlockId block) {
  store_.stage_zeros(block);
  free_blocks_.push_back(block);
}

Task<SpillArea::Address> SpillArea::write(std::string bytes) {
  const Buffer buffer = co_await buffers_.acquire();
  Address place{.bytes = bytes.size()};
  for (size_t offset = 0; offset < bytes.size(); offset += buffer.size()) {
    bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), offset);
    context_.counters.add(Counter::claim_blocks_spilled);
    const BlockId block = co_await write_block(buffer);
    place.blocks.push_back(block);
  }
  co_return place;
}

Task<std::string> SpillArea::read(Address place) {
  const Buffer buffer = co_await buffers_.acquire();
  std::string bytes;
  bytes.reserve(place.bytes);
  for (const BlockId block : place.blocks) {
    co_await read_block(block, buffer);
    context_.counters.add(Counter::claim_blocks_read);
    bytes += buffer.view().substr(0, place.bytes - bytes.size());
  }
  co_return bytes;
}

void SpillArea::free(const Address& place) {
  for (const BlockId block : place.blocks) free_block(block);
}

}  // namespace epocharray
