// ShadowStore: reading some bytes of a slot, from only the pages that hold them.
#include "io/off_loop.h"
#include "storage/codec/encoded_block.h"
#include "storage/store/shadow_store.h"

namespace epocharray::store {
namespace {

/// Widens bytes of a slot to its pages.
IntervalSet pages_around(const IntervalSet& bytes, Slot slot) {
  IntervalSet pages;
  for (const Interval interval : bytes) {
    pages.add({static_cast<uint32_t>(interval.begin / kPageBytes * kPageBytes),
               std::min(static_cast<uint32_t>(round_up_to_page(interval.end)), slot.bytes)});
  }
  return pages;
}

}  // namespace

Task<bool> ShadowStore::read_bytes_of_slot(Location location, const IntervalSet& bytes,
                                           Buffer into) {
  // The index forgets a slot when it is freed, which must therefore come after any insertion.
  const Finally unpin(slots_.pin(location.slot));
  page_index_.expect_reads();
  const PageRead read = co_await read_pages_of(location, bytes, into);
  if (read == PageRead::unproven) co_return co_await read_and_index_slot(location, std::move(into));
  if (read == PageRead::corrupt) read_back_.start_test();
  if (read == PageRead::intact) count(Counter::page_reads);
  co_return read == PageRead::intact;
}

Task<ShadowStore::PageRead> ShadowStore::read_pages_of(Location location, const IntervalSet& bytes,
                                                       Buffer into) {
  const Slot slot = location.slot;
  if (bytes.bytes() == into.size()) co_return PageRead::unproven;
  PageIndex::Tail tail;
  uint32_t unread_bytes = slot.bytes;  // The pages from here on have been read for the tail.
  if (slot.bytes < into.size()) tail = page_index_.find_tail(location);
  if (slot.bytes < into.size() && tail.empty()) {
    // The trailer tells how long the tail is.
    std::span<const std::byte> found =
        into.span().first(slot.bytes).last(std::min<size_t>(slot.bytes, kTrailerBytes));
    while (slot.bytes - found.size() < unread_bytes) {
      const Interval wanted{static_cast<uint32_t>(slot.bytes - found.size()), unread_bytes};
      const IntervalSet pages = pages_around(IntervalSet(wanted), slot);
      const PageRead read = co_await read_and_check_pages(location, pages, into);
      if (read != PageRead::intact) co_return read;
      unread_bytes = pages.span().begin;
      found = tail_of(into.span().first(slot.bytes), into.size());
    }
    tail.assign(found.begin(), found.end());
    page_index_.insert_tail(location, tail);
  }

  const Outline outline{into.size(), slot.bytes, tail};
  const IntervalSet pages =
      pages_around(encoded_bytes_for(bytes, outline), slot).slice({0, unread_bytes});
  const PageRead read = co_await read_and_check_pages(location, pages, into);
  if (read != PageRead::intact || slot.bytes == into.size()) co_return read;
  bool is_intact = false;
  OffLoop expanding(loop_, pages.bytes(),
                    [&] { is_intact = expand_part(into.span(), bytes, outline); });
  co_await expanding.done();
  co_return is_intact ? PageRead::intact : PageRead::corrupt;
}

/// Reads them to the same offsets in `into`.
Task<ShadowStore::PageRead> ShadowStore::read_and_check_pages(Location location,
                                                              const IntervalSet& pages,
                                                              Buffer into) {
  absl::InlinedVector<PageCheck, 2> checks;
  for (const Interval run : pages) {
    std::optional<PageCheck> check = page_index_.find_check(location, run);
    if (!check) check = co_await page_index_.load_check(location, run);
    if (!check) co_return PageRead::unproven;
    checks.push_back(*check);
  }
  bool is_readable = true;
  if (pages.count() == 1) {
    co_await read_pages(location.slot, pages.span(), into, is_readable);
  } else {
    TaskGroup reads(loop_);
    for (const Interval run : pages) reads.spawn(read_pages(location.slot, run, into, is_readable));
    co_await reads.wait();
  }
  if (!is_readable) co_return PageRead::corrupt;
  bool passes = false;
  OffLoop verifying(loop_, pages.bytes(), [&] {
    const auto is_sound = [&](const PageCheck& check) { return check.passes(into.span()); };
    passes = std::ranges::all_of(checks, is_sound);
  });
  co_await verifying.done();
  co_return passes ? PageRead::intact : PageRead::unproven;
}

/// Reads them to the same offset in `into`. An error clears `is_intact`.
Task<> ShadowStore::read_pages(Slot slot, Interval pages, Buffer into, bool& is_intact) {
  const DiskRequest request{DiskRequest::Kind::read, kBlocksFile, slot.offset() + pages.begin, 0,
                            into.after(pages.begin).first(round_up_to_page(pages.size()))};
  count(Counter::disk_bytes_read, request.buffer.size());
  const std::error_code error = co_await slots_.read(slot, request);
  if (error) is_intact = false;
}

/// Reads the whole block, so that the next small read of it need not.
Task<bool> ShadowStore::read_and_index_slot(Location location, Buffer into) {
  const Slot slot = location.slot;
  const Read read = co_await read_slot(location, SlotPool::kReadTries, into, Form::encoded);
  if (read.status != Read::Status::data) co_return false;
  const std::span<const std::byte> encoded = into.span().first(slot.bytes);
  page_index_.insert_tail(location, tail_of(encoded, into.size()));
  RunningChecksums checksums;
  bool is_intact = false;
  OffLoop expanding(loop_, slot.bytes, [&] {
    checksums = running_checksums(encoded);
    is_intact = expand(into.span(), slot.bytes);
  });
  co_await expanding.done();
  is_intact ? page_index_.insert(location, std::move(checksums)) : page_index_.erase(slot);
  if (is_intact) note_checked(slot);
  co_return is_intact;
}

}  // namespace epocharray::store
