#include "data/view/open_writes.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <numeric>

namespace epocharray {
namespace {

constexpr size_t kMaxParallelMisses = 64;

}  // namespace

OpenWrites::OpenWrites(Loop& loop, Cache& cache, Writer& writer, View& view, WriteBuffers& buffers)
    : loop_(loop), cache_(cache), writer_(writer), view_(view), buffers_(buffers) {}

void OpenWrites::check_range_not_open(const ArrayShape& shape, Range range) const {
  Range last_record{range.end - 1, range.end};
  const Segment first = shape.take_block(range);
  const Segment last = shape.take_block(last_record);
  check_not_open(shape, {first.block, first.bytes.begin}, {last.block, last.bytes.end});
}

auto OpenWrites::find_open(PartKey begin, PartKey end) const
    -> const std::pair<const PartKey, Reservation>* {
  const auto after = open_.lower_bound(end);
  if (after == open_.begin()) return nullptr;
  const auto& last = *std::prev(after);
  return PartKey(last.first.first, last.second.end) > begin ? &last : nullptr;
}

void OpenWrites::check_not_open(const ArrayShape& shape, PartKey begin, PartKey end) const {
  const auto* found = find_open(begin, end);
  if (found == nullptr) return;
  const auto& [place, reservation] = *found;
  throw UsageError(fmt::format(
      "{} are in a write checkout of this worker; release or cancel it before writing them again",
      shape.describe(place.first, {place.second, reservation.end})));
}

Task<std::vector<OpenWrite>> OpenWrites::open(const ArrayShape& shape,
                                              std::span<const Segment> segments, Intent intent,
                                              ScatteredReads* parts) {
  std::vector<OpenWrite> writes = reserve(shape, segments);
  try {
    co_await prepare_all(writes, shape.record_bytes(), intent, parts);
  } catch (const Error&) {
    for (OpenWrite& write : writes) cancel(std::move(write));
    throw;
  }
  co_return writes;
}

std::optional<OpenWrite> OpenWrites::try_open(Cache::Entry& entry, const BlockPart& part,
                                              Intent intent, Writer::Permit permit) {
  WriteBuffers::Slice memory = buffers_.try_part(part.bytes, part.record_bytes);
  if (!memory.frame) return std::nullopt;
  if (intent == Intent::write) {
    std::memcpy(memory.data, entry.frame.data() + part.bytes.begin, part.bytes.size());
  }
  open_.emplace(PartKey(part.block, part.bytes.begin),
                Reservation{part.bytes.end, 1, std::move(permit)});
  return OpenWrite{make_recycled<Copy>(Copy{part.block, part.bytes, part.used_bytes,
                                            std::move(memory), Pinned(cache_.pin(entry))}),
                   part.bytes};
}

/// Gives each segment its Copy, as yet without memory.
std::vector<OpenWrite> OpenWrites::reserve(const ArrayShape& shape,
                                           std::span<const Segment> segments) {
  for (const Segment& segment : segments) {
    check_not_open(shape, {segment.block, segment.bytes.begin}, {segment.block, segment.bytes.end});
  }
  absl::InlinedVector<size_t, 16> order(segments.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t i) { return PartKey(segments[i].block, segments[i].bytes.begin); });

  std::vector<OpenWrite> writes(segments.size());
  std::shared_ptr<Copy> copy;
  for (const size_t index : order) {
    const Segment& segment = segments[index];
    if (!copy || copy->block != segment.block || copy->bytes.end <= segment.bytes.begin) {
      copy = make_recycled<Copy>(Copy{segment.block, segment.bytes, shape.used_bytes()});
    }
    Reservation& reservation = open_[{copy->block, copy->bytes.begin}];
    reservation.end = copy->bytes.end = std::max(copy->bytes.end, segment.bytes.end);
    ++reservation.checkouts;
    writes[index] = {copy, segment.bytes};
  }
  return writes;
}

Task<> OpenWrites::prepare_all(std::span<const OpenWrite> writes, uint32_t record_bytes,
                               Intent intent, ScatteredReads* parts) {
  TaskGroup copies(loop_);
  Turn turn(loop_);
  for (const OpenWrite& write : writes) {
    if (turn.is_over()) co_await turn.yield();
    Reservation& reservation = reservation_of(*write.copy);
    if (reservation.permit) continue;
    reservation.permit.emplace(co_await writer_.permit(extent_of(write.block())));
    copies.spawn(prepare(*write.copy, record_bytes, intent, parts));
    co_await copies.wait(kMaxParallelMisses);
  }
  co_await copies.wait();
}

Task<> OpenWrites::prepare(Copy& copy, uint32_t record_bytes, Intent intent,
                           ScatteredReads* parts) {
  if (copy.bytes.size() == copy.used_bytes && reservation_of(copy).checkouts == 1) {
    return prepare_whole(copy, intent);
  }
  return prepare_part(copy, record_bytes, intent, parts);
}

/// If the block's frame is neither pinned nor dirty, the checkout takes that frame out of the cache
/// instead of copying it. After a cancel the block can be loaded again.
Task<> OpenWrites::prepare_whole(Copy& copy, Intent intent) {
  Pinned present;
  if (intent == Intent::write) {
    copy.arrival = Arrival::demand;
    co_await view_.pin(copy.block);
    Cache::Entry& entry = *cache_.find(copy.block);
    if (Buffer frame = entry.dirty ? Buffer() : cache_.try_take(entry)) {
      copy.memory = buffers_.whole(std::move(frame));
      co_return;
    }
    present = Pinned(cache_.pin(entry));
  }
  copy.memory = buffers_.whole(co_await view_.allocate());
  if (present) std::memcpy(copy.memory.data, present.data(), copy.used_bytes);
}

Task<> OpenWrites::prepare_part(Copy& copy, uint32_t record_bytes, Intent intent,
                                ScatteredReads* parts) {
  const auto pin = [&] {
    if (intent != Intent::write) return view_.pin_without_loading(copy.block);
    return parts != nullptr ? parts->pin_part(copy.block, copy.bytes) : view_.pin(copy.block);
  };
  Task<Pinned> pinning = pin();
  copy.entry = co_await pinning;
  copy.memory = buffers_.try_part(copy.bytes, record_bytes);
  if (!copy.memory.frame) {
    Buffer frame = co_await view_.allocate();
    copy.memory = buffers_.part_in(std::move(frame), copy.bytes, record_bytes);
  }
  if (intent == Intent::write) {
    std::memcpy(copy.memory.data, copy.entry.data() + copy.bytes.begin, copy.bytes.size());
  }
}

void OpenWrites::release(OpenWrite write) {
  const Copy& copy = *write.copy;
  const Writer::Permit& permit = *reservation_of(copy).permit;
  EA_CHECK(copy.bytes.begin <= write.bytes.begin && write.bytes.end <= copy.bytes.end);
  // Only a whole block needs no entry.
  EA_CHECK(copy.entry || write.bytes.size() == copy.used_bytes);
  if (copy.entry) {
    writer_.write(permit, *cache_.find(copy.block), write.bytes.begin, write.span(),
                  copy.used_bytes);
  } else {
    writer_.replace(permit, copy.block, std::move(copy.memory.frame->buffer), copy.used_bytes,
                    copy.arrival);
  }
  cancel(std::move(write));
}

void OpenWrites::cancel(OpenWrite write) {
  const auto reservation = open_.find({write.block(), write.copy->bytes.begin});
  EA_CHECK(reservation != open_.end());
  if (--reservation->second.checkouts == 0) open_.erase(reservation);
}

}  // namespace epocharray
