#include <fmt/format.h>

#include <bit>
#include <cstring>

#include "api/client.h"

namespace epocharray {
namespace {

using detail::ArrayState;
using detail::Hold;
using observe::Use;

/// How far `get` prefetches, and how many blocks `put` pins at once, if the cache is big enough.
constexpr uint64_t kGetAheadBlocks = 128;
constexpr uint64_t kPutBlocks = 16;

const ArrayState& existing(const std::shared_ptr<ArrayState>& state) {
  if (!state) throw UsageError("this array handle is empty");
  if (!state->exists) {
    throw UsageError(fmt::format("array '{}' was dropped or rolled back, or has outlived its Job",
                                 state->info.name));
  }
  return *state;
}

const ArrayState& for_access(const std::shared_ptr<ArrayState>& state) {
  const ArrayState& array = existing(state);
  array.client->begin_access();
  return array;
}

void check_bounds(const ArrayState& array, Range range) {
  if (range.begin > range.end || range.end > array.info.size) {
    throw UsageError(fmt::format("records [{}, {}) are out of bounds: array '{}' has {}",
                                 range.begin, range.end, array.info.name, array.info.size));
  }
}

bool keep_if_one_cached_block(const ArrayState& array, Range range) {
  const uint64_t index = range.begin / array.records_per_block;
  return range.begin < range.end && range.end <= array.info.size &&
         range.end <= (index + 1) * array.records_per_block &&
         array.client->cache().keep(block_at(array.id, index));
}

template <class Byte>
std::vector<Checkout<Byte>> check_out(const ArrayState& array, std::span<const Range> ranges,
                                      Intent intent) {
  const Use use = intent == Intent::read ? Use::reads : Use::writes;
  uint64_t attempt_number = 0;
  std::vector<Piece> pieces =
      array.client->runtime().in_attempt<std::vector<Piece>>(use, [&](Attempt& attempt) {
        attempt_number = attempt.number();
        return attempt.access().check_out(array.id, {ranges.begin(), ranges.end()}, intent);
      });
  std::vector<Checkout<Byte>> checkouts;
  checkouts.reserve(pieces.size());
  for (Piece& piece : pieces) {
    Hold hold{piece.span().data(), piece.bytes.size()};
    hold.pin = piece.pinned.give_up().count;
    hold.writer = intent == Intent::read ? nullptr : array.client;
    hold.block = raw(piece.block);
    hold.attempt = attempt_number;
    checkouts.emplace_back(hold);
  }
  return checkouts;
}

template <class Byte>
Checkout<Byte> check_out_one(const ArrayState& array, Range range, Intent intent) {
  check_bounds(array, range);
  if (range.empty()) return {};
  if (range.begin / array.records_per_block != (range.end - 1) / array.records_per_block) {
    throw UsageError(fmt::format(
        "records [{}, {}) of array '{}' are not within one block of {} records; use a batch, get "
        "or put",
        range.begin, range.end, array.info.name, array.records_per_block));
  }
  return std::move(check_out<Byte>(array, {&range, 1}, intent).front());
}

Range records_of(const ArrayState& array, uint64_t first, size_t bytes) {
  if (bytes % array.info.record_bytes != 0) {
    throw UsageError(fmt::format("{} bytes are not whole records of array '{}', which have {} each",
                                 bytes, array.info.name, array.info.record_bytes));
  }
  const Range range{first, first + bytes / array.info.record_bytes};
  check_bounds(array, range);
  return range;
}

/// The end of `blocks` blocks from the one that holds `record`, but at most `limit`.
uint64_t blocks_on(const ArrayState& array, uint64_t record, uint64_t blocks, uint64_t limit) {
  return std::min(limit, (record / array.records_per_block + blocks) * array.records_per_block);
}

uint64_t window_blocks(const ArrayState& array, uint64_t wanted) {
  const auto threads = static_cast<uint64_t>(array.client->runtime().settings().threads);
  return std::clamp<uint64_t>(array.client->cache().frames() / 16 / threads, 1, wanted);
}

}  // namespace

/// The lease is checked after the pin, which is what a sync relies on.
[[gnu::flatten]] detail::Hit detail::try_hit(const ArrayState* array, Range range) noexcept {
  if (array == nullptr || range.begin >= range.end || range.end > array->info.size) [[unlikely]] {
    return {};
  }
  const uint64_t per_block = array->records_per_block;
  const uint64_t index = (per_block & (per_block - 1)) == 0
                             ? range.begin >> __builtin_ctzll(per_block)
                             : range.begin / per_block;
  const uint64_t place = range.begin - index * per_block;
  if (place + range.size() > per_block) [[unlikely]]
    return {};
  Client& client = *array->client;
  const Cache::Pin pin = client.cache().try_pin(block_at(array->id, index));
  if (pin.count == nullptr) [[unlikely]]
    return {};
  const Hit hit{pin.data + place * array->info.record_bytes, pin.count};
  if (client.allows_hits()) [[likely]]
    return hit;
  Cache::unpin(pin.count);
  return {};
}

void detail::release_write(Hold hold) noexcept {
  hold.writer->runtime().enter([&](Worker& worker) {
    Cache::unpin(hold.pin);
    Attempt* attempt = worker.attempt();
    if (attempt != nullptr && attempt->number() == hold.attempt) {
      attempt->access().close(BlockId{hold.block});
    }
  });
}

const ArrayInfo& RawArray::info() const { return state_ ? state_->info : existing(state_).info; }
uint64_t RawArray::records_per_block() const { return existing(state_).records_per_block; }
uint64_t RawArray::records_per_extent() const { return records_per_block() * kExtentBlocks; }

Range RawArray::block_of(uint64_t record) const {
  const ArrayState& array = existing(state_);
  check_bounds(array, {record, record + 1});
  return {record - record % array.records_per_block, blocks_on(array, record, 1, array.info.size)};
}

int RawArray::home_of(uint64_t record) const {
  const ArrayState& array = existing(state_);
  check_bounds(array, {record, record + 1});
  const ExtentId extent = extent_of(block_at(array.id, record / array.records_per_block));
  // After an abort any answer will do: the attempt's next call will throw.
  return array.client->runtime().enter([&](Worker& worker) {
    if (worker.attempt() == nullptr) return -1;
    return worker.layout().roster().rank_of(worker.layout().at(extent).owner);
  });
}

uint64_t RawArray::owned_disk_bytes() const {
  const ArrayState& array = existing(state_);
  return array.client->runtime().enter([&](Worker& worker) {
    uint64_t bytes = 0;
    if (worker.attempt() == nullptr) return bytes;
    const Store& store = worker.replica().store();
    for (const ExtentId extent : store.held()) {
      if (array_of(extent) != array.id) continue;
      if (worker.layout().at(extent).owner == worker.term()->self())
        bytes += store.stored_bytes(extent);
    }
    return bytes;
  });
}

Chunks RawArray::chunks(uint64_t records) const {
  return {*this, records != 0 ? records : records_per_block()};
}

Checkout<const std::byte> RawArray::read(Range range) const {
  if (const detail::Hit hit = try_hit(range); hit.pin != nullptr) {
    const uint32_t bytes = static_cast<uint32_t>(range.size()) * state_->info.record_bytes;
    return Checkout<const std::byte>({hit.data, bytes, hit.pin});
  }
  return check_out_one<const std::byte>(for_access(state_), range, Intent::read);
}

Checkout<std::byte> RawArray::write(Range range) const {
  return check_out_one<std::byte>(for_access(state_), range, Intent::write);
}

Checkout<std::byte> RawArray::overwrite(Range range) const {
  return check_out_one<std::byte>(for_access(state_), range, Intent::overwrite);
}

std::vector<Checkout<const std::byte>> RawArray::read_batch(std::span<const Range> ranges) const {
  return check_out<const std::byte>(for_access(state_), ranges, Intent::read);
}

std::vector<Checkout<std::byte>> RawArray::write_batch(std::span<const Range> ranges) const {
  return check_out<std::byte>(for_access(state_), ranges, Intent::write);
}

std::vector<Checkout<std::byte>> RawArray::overwrite_batch(std::span<const Range> ranges) const {
  return check_out<std::byte>(for_access(state_), ranges, Intent::overwrite);
}

void RawArray::get(uint64_t first, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  const Range range = records_of(array, first, into.size());
  const uint64_t window = window_blocks(array, kGetAheadBlocks);
  uint64_t prefetched = blocks_on(array, first, 1, range.end);
  for (uint64_t record = first; record < range.end;) {
    if (prefetched < range.end &&
        prefetched <= blocks_on(array, record, window / 2 + 1, range.end)) {
      const Range ahead{prefetched, blocks_on(array, record, window + 1, range.end)};
      prefetch(ahead);
      prefetched = ahead.end;
    }
    const Range part{record, blocks_on(array, record, 1, range.end)};
    const Checkout<const std::byte> bytes = read(part);
    std::memcpy(into.data(), bytes.data(), bytes.size());
    into = into.subspan(bytes.size());
    record = part.end;
  }
}

void RawArray::get_scattered(std::span<const Range> ranges, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  array.client->runtime().in_attempt<void>(Use::reads, [&](Attempt& attempt) {
    return attempt.access().get_scattered(array.id, ranges, into);
  });
}

void RawArray::put(uint64_t first, std::span<const std::byte> from) const {
  const ArrayState& array = for_access(state_);
  const Range range = records_of(array, first, from.size());
  const uint64_t window = window_blocks(array, kPutBlocks);
  if (blocks_on(array, first, window, range.end) < range.end) {
    array.client->runtime().in_attempt<void>(
        Use::writes, [&](Attempt& attempt) { return attempt.access().claim(array.id, range); });
  }
  for (uint64_t record = first; record < range.end;) {
    const Range part{record, blocks_on(array, record, window, range.end)};
    for (const auto& bytes : check_out<std::byte>(array, {&part, 1}, Intent::overwrite)) {
      std::memcpy(bytes.data(), from.data(), bytes.size());
      from = from.subspan(bytes.size());
    }
    record = part.end;
  }
}

void RawArray::prefetch(std::span<const Range> ranges, Intent intent) const {
  const ArrayState& array = for_access(state_);
  if (intent == Intent::read && ranges.size() == 1 && keep_if_one_cached_block(array, ranges[0]))
    return;
  array.client->runtime().enter([&](Worker& worker) {
    if (Attempt* attempt = worker.attempt()) attempt->access().prefetch(array.id, ranges, intent);
  });
}

bool RawArray::cached(uint64_t record) const {
  const ArrayState& array = existing(state_);
  return record < array.info.size &&
         array.client->cache().is_visible(block_at(array.id, record / array.records_per_block));
}

void RawArray::discard(Range range) const {
  const ArrayState& array = for_access(state_);
  array.client->runtime().in_attempt<void>(
      Use::writes, [&](Attempt& attempt) { return attempt.access().discard(array.id, range); });
}

void RawArray::resize(uint64_t records) const {
  const ArrayState& array = existing(state_);
  if (records == array.info.size) return;
  wire::Edit edit;
  edit.set_kind(records > array.info.size ? wire::Edit::GROW : wire::Edit::SHRINK);
  *edit.mutable_array() = *array.client->view().catalogue().find(array.id);
  edit.mutable_array()->set_size(records);
  array.client->edit(edit);
}

void RawArray::drop() const {
  const ArrayState& array = existing(state_);
  wire::Edit edit;
  edit.set_kind(wire::Edit::DROP);
  *edit.mutable_array() = *array.client->view().catalogue().find(array.id);
  array.client->edit(edit);
}

}  // namespace epocharray
