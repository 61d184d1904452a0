#include "storage/store/delta_pages.h"

#include "base/hash.h"
#include "storage/codec/parts.h"
#include "storage/store/files.h"
#include "storage/store/frame.h"

namespace epocharray::store {
namespace {

constexpr auto kSharedReadLife = std::chrono::milliseconds(50);
/// A longer delta has most of its pages to itself.
constexpr uint32_t kMostSharedPages = 2;

/// The space of the blocks that have deltas.
uint64_t unmerged_bytes_of(const ExtentBlocks& blocks) {
  uint64_t pages = 0;
  for_each_position(blocks.with_deltas() & blocks.stored(),
                    [&](uint32_t position) { pages += blocks.find(position)->slot.run().pages; });
  return pages * kPageBytes;
}

/// Of only the extents that `changes` names.
uint64_t unmerged_bytes_of(const BlockTable& held, const Changes& changes) {
  uint64_t bytes = 0;
  const auto add = [&](ExtentId extent) {
    const auto found = held.find(extent);
    if (found != held.end()) bytes += unmerged_bytes_of(found->second);
  };
  for (const auto& [extent, blocks] : changes.staged) add(extent);
  for (const ExtentId extent : changes.dropped) {
    if (!changes.staged.contains(extent)) add(extent);
  }
  return bytes;
}

std::function<void()> pin_pages(SlotPool& slots, const BlockDelta& delta) {
  return pin_deltas(slots, {&delta, 1});
}

/// Empty if they can't be read.
Task<Buffer> read_pages(WatchedDisk& disk, SlotPool& slots, BlockDelta delta) {
  const DiskRequest request{DiskRequest::Kind::read, kBlocksFile, delta.first_page * kPageBytes, 0,
                            page_buffer(delta.pages() * kPageBytes)};
  // As in SlotPool::read, each try has pins of its own, which last even if this task is cancelled.
  const Finally unpin_at_end(pin_pages(slots, delta));
  for (int tries = 0; tries < SlotPool::kReadTries; ++tries) {
    auto unpin_try = pin_pages(slots, delta);
    const std::error_code error = co_await disk.attempt(request, std::move(unpin_try));
    if (!error) co_return request.buffer;
  }
  co_return Buffer();
}

/// Empty unless `pages` hold the delta intact.
Buffer verified_parts(const Buffer& pages, const BlockDelta& delta) {
  if (!pages) return {};
  const Buffer parts = pages.after(delta.offset_in_page).first(delta.bytes);
  return checksum(parts.span()) == delta.checksum ? parts : Buffer();
}

}  // namespace

std::function<void()> pin_deltas(SlotPool& slots, std::span<const BlockDelta> deltas) {
  std::vector<std::function<void()>> unpins;
  for (const BlockDelta& delta : deltas) {
    for_each_page(delta, [&](Slot page) { unpins.push_back(slots.pin(page)); });
  }
  return [unpins = std::move(unpins)] {
    for (const auto& unpin : unpins) unpin();
  };
}

void PageUsers::add(const BlockDelta& delta, SlotVisitor first_use) {
  ++deltas_;
  for_each_page(delta, [&](Slot page) {
    if (++users_[page.first_page] == 1) first_use(page);
  });
}

void PageUsers::remove(const BlockDelta& delta, SlotVisitor unused) {
  --deltas_;
  for_each_page(delta, [&](Slot page) {
    const auto users = users_.find(page.first_page);
    EA_CHECK(users != users_.end());
    if (--users->second > 0) return;
    users_.erase(users);
    unused(page);
  });
}

void DeltaPages::add_all(const Contents& contents, SlotVisitor in_use) {
  for (const BlockTable* table : {&contents.held, &contents.changes.staged}) {
    for_each_delta(*table, [&](const BlockDelta& delta) { add(delta, in_use); });
  }
  for (const auto& [extent, blocks] : contents.held) {
    set_unmerged_bytes(unmerged_bytes_ + unmerged_bytes_of(blocks));
  }
}

void DeltaPages::apply(const Changes& changes, BlockTable& held, SlotVisitor unused) {
  const uint64_t of_other_extents = unmerged_bytes_ - unmerged_bytes_of(held, changes);
  apply_changes(changes, held, unused, [&](const BlockDelta& delta) { remove(delta, unused); });
  set_unmerged_bytes(of_other_extents + unmerged_bytes_of(held, changes));
}

void DeltaPages::clear() {
  static_cast<PageUsers&>(*this) = {};
  set_unmerged_bytes(0);
}

void DeltaPages::set_unmerged_bytes(uint64_t bytes) {
  unmerged_bytes_ = bytes;
  if (counters_ != nullptr) counters_->set(Counter::unmerged_bytes, bytes);
}

Task<Buffer> read_delta(WatchedDisk& disk, SlotPool& slots, BlockDelta delta) {
  const Buffer pages = co_await read_pages(disk, slots, delta);
  co_return verified_parts(pages, delta);
}

Task<Buffer> SharedDeltaReads::read(BlockDelta delta) {
  const Finally unpin(pin_pages(slots_, delta));
  const PageRun run{delta.first_page, static_cast<uint32_t>(delta.pages())};
  const size_t place = scramble(uint64_t{run.first} << 32 | run.pages) % recent_.size();
  const std::shared_ptr<Read> other = recent_[place];
  if (other && other->run == run && loop_.now() - other->begun < kSharedReadLife) {
    while (!other->is_over) co_await other->ended.wait();
    if (Buffer parts = verified_parts(other->pages, delta)) co_return parts;
  }

  const auto own = std::make_shared<Read>(loop_);
  own->run = run;
  if (run.pages <= kMostSharedPages) recent_[place] = own;
  const Finally announce([&] {
    own->is_over = true;
    own->ended.notify_all();
  });
  if (counters_ != nullptr) counters_->add(Counter::disk_bytes_read, run.pages * kPageBytes);
  own->pages = co_await read_pages(disk_, slots_, delta);
  co_return verified_parts(own->pages, delta);
}

Task<bool> write_delta(WatchedDisk& disk, SlotPool& slots, BlockDelta delta, Buffer pages) {
  const DiskRequest request{DiskRequest::Kind::write, kBlocksFile, delta.first_page * kPageBytes, 0,
                            pages.first(delta.pages() * kPageBytes)};
  auto unpin = pin_pages(slots, delta);
  co_return co_await disk.take_space(request, std::move(unpin));
}

bool apply_delta(std::string_view parts, std::span<std::byte> block) {
  try {
    apply_parts(parts, block);
    return true;
  } catch (const Malformed&) {
    return false;
  }
}

}  // namespace epocharray::store
