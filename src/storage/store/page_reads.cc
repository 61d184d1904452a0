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
  const Slot slot = location.slot;
  const std::optional<PageSums> sums = page_index_.find(location);
  if (!sums) co_return co_await read_and_index_slot(location, std::move(into));

  const IntervalSet pages =
      pages_around(encoded_bytes_for(bytes, {into.size(), slot.bytes, sums->tail()}), slot);
  if (pages.bytes() < slot.bytes) count(Counter::page_reads);
  bool is_intact = true;
  TaskGroup reads(loop_);
  for (const Interval run : pages) reads.spawn(read_pages(slot, run, into, is_intact));
  co_await reads.wait();
  OffLoop verifying(loop_, pages.bytes(), [&] {
    const auto is_sound = [&](Interval run) { return sums->verify(into.span(), run); };
    is_intact = is_intact && std::ranges::all_of(pages, is_sound) &&
                expand_part(into.span(), bytes, {into.size(), slot.bytes, sums->tail()});
  });
  co_await verifying.done();
  if (!is_intact) read_back_.start_test();
  co_return is_intact;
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
  // The index forgets a slot when it is freed, which must therefore come after the insertion.
  const Finally unpin(slots_.pin(slot));
  const Read read = co_await read_slot(location, SlotPool::kReadTries, into, Form::encoded);
  if (read.status != Read::Status::data) co_return false;
  std::optional<PageSums> sums;
  bool is_intact = false;
  OffLoop expanding(loop_, slot.bytes, [&] {
    sums.emplace(into.span().first(slot.bytes), into.size());
    is_intact = expand(into.span(), slot.bytes);
  });
  co_await expanding.done();
  if (is_intact) page_index_.insert(slot, *sums);
  co_return is_intact;
}

}  // namespace epocharray::store
