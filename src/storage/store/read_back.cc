#include "storage/store/read_back.h"

#include <cstring>

#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "storage/store/files.h"
#include "storage/store/frame.h"

namespace epocharray::store {
namespace {

constexpr int kTries = 4;

}  // namespace

ReadBack::ReadBack(Loop& loop, WatchedDisk& disk, SlotPool& slots, Duration pause)
    : loop_(loop),
      disk_(disk),
      slots_(slots),
      pause_(pause),
      // The store's owner hears of a DiskFailure from the disk's own callback.
      background_([](const std::exception_ptr&) {}) {}

void ReadBack::start_test() {
  if (background_.empty()) background_.spawn(test_disk());
}

Task<> ReadBack::test_disk() {
  try {
    for (int tries = 0; tries < kTries; ++tries) {
      if (tries > 0) co_await sleep(loop_, pause_);
      const bool is_sound = co_await page_comes_back();
      if (is_sound) co_return;
    }
  } catch (const OutOfDisk&) {
    co_return;
  }
  fail_disk();
}

Task<bool> ReadBack::page_comes_back() {
  const Slot slot = co_await slots_.take(kPageBytes);
  const Finally free_slot([&] { slots_.free(slot); });
  // Write new bytes each time. Otherwise a disk that drops writes could pass with the bytes of an
  // earlier test.
  const Buffer page = page_buffer(kPageBytes);
  const uint64_t nonce = loop_.random();
  std::memset(page.data(), 0, page.size());
  std::memcpy(page.data(), &nonce, sizeof nonce);

  const DiskRequest request{DiskRequest::Kind::write, kBlocksFile, slot.offset(), 0, page};
  auto unpin = slots_.pin(slot);
  const bool was_written = co_await disk_.take_space(request, std::move(unpin));
  if (!was_written) co_return true;
  co_return co_await is_readable(slot, checksum(page.span()));
}

Task<> ReadBack::write(Slot slot, Buffer bytes) {
  const DiskRequest request{DiskRequest::Kind::write, kBlocksFile, slot.offset(), 0, bytes};
  auto unpin = slots_.pin(slot);
  co_await disk_.take_space(request, std::move(unpin));
}

Task<bool> ReadBack::is_readable(Slot slot, uint32_t encoded_checksum) {
  const Buffer buffer = page_buffer(round_up_to_page(slot.bytes));
  const DiskRequest request{DiskRequest::Kind::read, kBlocksFile, slot.offset(), 0, buffer};
  auto unpin = slots_.pin(slot);
  const std::error_code error = co_await disk_.attempt(request, std::move(unpin));
  co_return !error && checksum(buffer.span().first(slot.bytes)) == encoded_checksum;
}

Task<> ReadBack::require_readable(Slot slot, uint32_t encoded_checksum) {
  // Without the pin, a commit could give the slot to another block between two tries.
  const Finally unpin(slots_.pin(slot));
  for (int tries = 0; tries < kTries; ++tries) {
    if (tries > 0) co_await sleep(loop_, pause_);
    const bool is_sound = co_await is_readable(slot, encoded_checksum);
    if (is_sound) co_return;
  }
  fail_disk();
}

void ReadBack::fail_disk() {
  disk_.fail("could not read back what was just written to the file 'blocks'");
  disk_.throw_if_failed();
}

}  // namespace epocharray::store
