// RawArray: checkouts and hints. A hit is answered here; all else goes on to Access, on the loop.
#include <fmt/format.h>

#include "api/client.h"

namespace epocharray {
namespace {

using detail::ArrayState;
using detail::Hold;
using observe::Use;

/// Spares a prefetch the loop's lock, in the common case that it has nothing to do.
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
  array.check_bounds(range);
  if (range.empty()) return {};
  if (range.begin / array.records_per_block != (range.end - 1) / array.records_per_block) {
    throw UsageError(fmt::format(
        "records [{}, {}) of array '{}' are not within one block of {} records; use a batch, get "
        "or put",
        range.begin, range.end, array.info.name, array.records_per_block));
  }
  return std::move(check_out<Byte>(array, {&range, 1}, intent).front());
}

}  // namespace

/// The lease is checked after the pin. A sync closes the gate before it looks for pins, so either
/// it sees this pin, or this sees the closed gate.
[[gnu::flatten]] detail::Hit detail::try_hit(const ArrayState* array, Range range) noexcept {
  if (array == nullptr || range.begin >= range.end || range.end > array->info.size) [[unlikely]] {
    return {};
  }
  const uint64_t per_block = array->records_per_block;
  const uint64_t index = (per_block & (per_block - 1)) == 0
                             ? range.begin >> __builtin_ctzll(per_block)
                             : range.begin / per_block;
  const uint64_t place = range.begin - index * per_block;
  if (place + range.size() > per_block) [[unlikely]] {
    return {};
  }
  Client& client = *array->client;
  const Cache::Pin pin = client.cache().try_pin(block_at(array->id, index));
  if (pin.count == nullptr) [[unlikely]] {
    return {};
  }
  const Hit hit{pin.data + place * array->info.record_bytes, pin.count};
  if (client.allows_hits()) [[likely]] {
    return hit;
  }
  Cache::unpin(pin.count);
  return {};
}

/// A write that was opened in an earlier attempt has been rolled back, and has only its pin left.
void detail::release_write(Hold hold) noexcept {
  hold.writer->runtime().enter([&](Worker& worker) {
    Cache::unpin(hold.pin);
    Attempt* attempt = worker.attempt();
    if (attempt != nullptr && attempt->number() == hold.attempt) {
      attempt->access().close(BlockId{hold.block});
    }
  });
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

void RawArray::prefetch(std::span<const Range> ranges, Intent intent) const {
  const ArrayState& array = for_access(state_);
  if (intent == Intent::read && ranges.size() == 1 && keep_if_one_cached_block(array, ranges[0])) {
    return;
  }
  array.client->runtime().enter([&](Worker& worker) {
    if (Attempt* attempt = worker.attempt()) attempt->access().prefetch(array.id, ranges, intent);
  });
}

bool RawArray::cached(uint64_t record) const {
  const ArrayState& array = existing(state_);
  return record < array.info.size && array.client->cache().is_visible(array.block_of(record));
}

void RawArray::discard(Range range) const {
  const ArrayState& array = for_access(state_);
  array.client->runtime().in_attempt<void>(
      Use::writes, [&](Attempt& attempt) { return attempt.access().discard(array.id, range); });
}

}  // namespace epocharray
