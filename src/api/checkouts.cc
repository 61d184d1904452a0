// RawArray: checkouts and hints. A cache hit is answered here, on the calling thread. Everything
// else goes to Access, on the event loop.
#include "api/checkouts.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <numeric>

#include "api/client.h"

namespace epocharray {

struct detail::HeldWrite {
  Client* client = nullptr;
  uint64_t attempt = 0;
  int uncaught_exceptions = std::uncaught_exceptions();  // When it began.
  OpenWrite write;
};

namespace {

using detail::ArrayState;
using detail::Hold;
using detail::ReadGuard;
using detail::Target;

/// If the range lies within one block, and that block is cached, asks the cache to keep the block
/// and returns true. In that common case a prefetch need not take the loop's lock.
bool keep_if_one_cached_block(const ArrayState& array, Range range) {
  const uint64_t index = range.begin / array.records_per_block;
  return range.begin < range.end && range.end <= array.info.size &&
         range.end <= (index + 1) * array.records_per_block &&
         array.client->cache().keep(block_at(array.id, index));
}

void prefetch_for_reads(const ArrayState& array, const ReadGuard& guard,
                        std::span<const Range> ranges) {
  if (ranges.size() == 1 && keep_if_one_cached_block(array, ranges[0])) return;
  for (const Range range : ranges) array.check_bounds(range);
  absl::InlinedVector<Range, 1> copied(ranges.begin(), ranges.end());
  array.client->runtime().hint(
      [client = array.client, id = array.id, guard, copied = std::move(copied)](Worker& worker) {
        Attempt* const attempt = worker.attempt_for_reads();
        try {
          if (attempt != nullptr && !guard.refuses(*attempt) &&
              attempt->access().prefetch(id, copied, Intent::read)) {
            client->note_prefetched_part();
          }
        } catch (const UsageError&) {
          // The array has shrunk or been dropped since the call.
        } catch (const std::bad_alloc&) {
          // The read itself will report it.
        }
      });
}

std::vector<Checkout<const std::byte>> open_reads(const ArrayState& array, const ReadGuard& guard,
                                                  std::span<const Range> ranges) {
  std::vector<Segment> segments = guard.read<std::vector<Segment>>([&](Attempt& attempt) {
    return attempt.access().read(array.id, {ranges.begin(), ranges.end()});
  });
  std::vector<Checkout<const std::byte>> checkouts;
  checkouts.reserve(segments.size());
  for (Segment& segment : segments) {
    checkouts.emplace_back(
        Hold{segment.span().data(), segment.bytes.size(), segment.pinned.give_up().count});
  }
  return checkouts;
}

/// The program must never see what a frame held before. This does not need the loop's lock.
void fill_with_zeros(const Checkout<std::byte>& bytes) { std::ranges::fill(bytes, std::byte{0}); }

void check_in_one_block(const ArrayState& array, Range range) {
  array.check_bounds(range);
  if (range.empty()) return;
  if (range.begin / array.records_per_block != (range.end - 1) / array.records_per_block) {
    throw UsageError(fmt::format(
        "records [{}, {}) of array '{}' are not within one block of {} records; use a batch, get "
        "or put",
        range.begin, range.end, array.info.name, array.records_per_block));
  }
}

Checkout<std::byte> hold(const ArrayState& array, uint64_t attempt, OpenWrite write) {
  Hold hold{write.span().data(), write.bytes.size()};
  hold.write =
      new detail::HeldWrite{.client = array.client, .attempt = attempt, .write = std::move(write)};
  return Checkout<std::byte>(hold);
}

template <class Byte>
Checkout<Byte> only(std::vector<Checkout<Byte>> checkouts) {
  return checkouts.empty() ? Checkout<Byte>() : std::move(checkouts.front());
}

/// Most small writes find their block in the cache and need no message, and so need no task either.
Checkout<std::byte> open_write(Target target, Range range, Intent intent) {
  const ArrayState& array = target.array;
  check_in_one_block(array, range);
  const detail::SmallCall timed(array, range.size(), monitoring::SmallCalls::writes);
  const std::optional<BlockPart> part = as_block_part(array, range);
  std::optional<OpenWrite> write;
  uint64_t attempt_number = 0;
  const auto try_write = [&](Attempt& attempt) {
    attempt_number = attempt.number();
    write = attempt.access().try_write(*part, intent);
    return write.has_value();
  };
  if (part && array.client->runtime().try_change(target.attempt, try_write)) {
    return hold(array, attempt_number, std::move(*write));
  }
  return only(open_writes(target, {&range, 1}, intent));
}

void place_copy(Target target, Copy copy, std::span<const Home> homes) {
  target.array.client->runtime().change<void>(target.attempt, [&](Attempt& attempt) {
    return attempt.access().place(target.array.id, copy, homes);
  });
}

}  // namespace

std::vector<Checkout<std::byte>> detail::open_writes(Target target, std::span<const Range> ranges,
                                                     Intent intent) {
  const ArrayState& array = target.array;
  uint64_t attempt_number = 0;
  std::vector<OpenWrite> writes =
      array.client->runtime().change<std::vector<OpenWrite>>(target.attempt, [&](Attempt& attempt) {
        attempt_number = attempt.number();
        return attempt.access().write(array.id, {ranges.begin(), ranges.end()}, intent);
      });
  std::vector<Checkout<std::byte>> checkouts;
  checkouts.reserve(writes.size());
  for (OpenWrite& write : writes)
    checkouts.push_back(hold(array, attempt_number, std::move(write)));
  return checkouts;
}

bool detail::ReadGuard::refuses(const Attempt& attempt) const {
  if (!is_needed_) return false;
  if (!client_->is_remaking()) return has_extent_of(attempt.layout().lost(), array_);
  return handle_ == AttemptId{} || !client_->runtime().attempts().is_running(handle_);
}

void detail::check_cache_has_room(Target target) {
  target.array.client->runtime().change<void>(target.attempt, [](Attempt& attempt) -> Task<> {
    const Buffer frame = co_await attempt.view().allocate();
  });
}

void detail::write_past_cache(Target target, Range range, std::span<const std::byte> from) {
  std::vector<uint64_t> indices(range.size());
  std::iota(indices.begin(), indices.end(), range.begin);
  ScatterOrder order(indices);
  target.array.client->runtime().change<void>(target.attempt, [&](Attempt& attempt) {
    return attempt.access().scatter(target.array.id, order, from);
  });
}

std::optional<size_t> detail::wants_single_reads(const ArrayState& array,
                                                 std::span<const Range> ranges) {
  KeptReads& kept = array.client->kept_reads();
  if (!kept.wants_single_reads(0)) return std::nullopt;
  size_t bytes = 0;
  for (const Range range : ranges) {
    array.check_bounds(range);
    bytes += range.size() * array.info.record_bytes;
  }
  return kept.wants_single_reads(bytes) ? std::optional(bytes) : std::nullopt;
}

/// The HitGate is checked after the frame is pinned. A sync closes that gate before it looks for
/// pins. So either the sync sees this pin, or this thread sees the closed gate.
[[gnu::flatten]] detail::Hit detail::try_hit(const ArrayState* array, Range range) noexcept {
  if (array == nullptr || range.begin >= range.end || range.end > array->info.size) [[unlikely]] {
    return {};
  }
  const uint64_t per_block = array->records_per_block;
  const uint64_t index = (per_block & (per_block - 1)) == 0
                             ? range.begin >> __builtin_ctzll(per_block)
                             : range.begin / per_block;
  const uint64_t offset = range.begin - index * per_block;
  if (offset + range.size() > per_block) [[unlikely]] {
    return {};
  }
  Client& client = *array->client;
  const uint32_t remake_edges = client.remake_edges();
  const Cache::Pin pin = client.cache().try_pin(block_at(array->id, index));
  if (pin.count == nullptr) [[unlikely]] {
    return {};
  }
  const Hit hit{pin.data + offset * array->info.record_bytes, pin.count};
  if (client.allows_hits() &&
      (!client.may_recipes_refuse_hits() || client.recipes_allow_hit(*array)) &&
      client.remake_edges() == remake_edges) [[likely]] {
    return hit;
  }
  Cache::unpin(pin.count);
  return {};
}

void detail::end_write(HeldWrite* write, WriteEnd end) noexcept {
  if (is_forked()) return;
  const std::unique_ptr<HeldWrite> held(write);
  if (end == WriteEnd::release_unless_unwinding) {
    const bool is_unwinding = std::uncaught_exceptions() > held->uncaught_exceptions;
    end = is_unwinding ? WriteEnd::cancel : WriteEnd::release;
  }
  held->client->runtime().enter([&](Worker& worker) {
    OpenWrite open = std::move(held->write);
    // A write that was opened in an earlier attempt has been rolled back. Only its memory is left
    // to free.
    Attempt* attempt = worker.attempt();
    if (attempt == nullptr || attempt->number() != held->attempt) return;
    if (end == WriteEnd::cancel) return attempt->access().cancel(std::move(open));
    attempt->access().release(std::move(open));
    held->client->rules().note_write();
  });
}

Checkout<const std::byte> RawArray::read(Range range) const {
  if (const detail::Hit hit = try_hit(range); hit.pin != nullptr) {
    const uint32_t bytes = static_cast<uint32_t>(range.size()) * state_->info.record_bytes;
    return Checkout<const std::byte>({hit.data, bytes, hit.pin});
  }
  check_in_one_block(for_access(state_), range);
  detail::KeptReads& kept = state_->client->kept_reads();
  const auto read_from_store = [&] {
    return only(open_reads(*state_, {*state_, attempt_}, {&range, 1}));
  };
  if (kept.is_serving()) return kept.read(*state_, range, read_from_store);
  const detail::SmallCall timed(*state_, range.size(), monitoring::SmallCalls::reads);
  Checkout<const std::byte> checkout = read_from_store();
  kept.note_read(*state_, range, checkout.span());
  return checkout;
}

Checkout<std::byte> RawArray::write(Range range) const {
  return open_write(for_writing(state_, attempt_), range, Intent::write);
}

Checkout<std::byte> RawArray::overwrite(Range range) const {
  Checkout<std::byte> checkout =
      open_write(for_writing(state_, attempt_), range, Intent::overwrite);
  fill_with_zeros(checkout);
  return checkout;
}

std::vector<Checkout<const std::byte>> RawArray::read_batch(std::span<const Range> ranges) const {
  const ArrayState& array = for_access(state_);
  if (!wants_single_reads(array, ranges)) return open_reads(array, {array, attempt_}, ranges);
  std::vector<Checkout<const std::byte>> checkouts;
  for (Range rest : ranges) {
    while (!rest.empty()) {
      const uint64_t end = array.end_of_blocks(rest.begin, 1, rest.end);
      checkouts.push_back(read({std::exchange(rest.begin, end), end}));
    }
  }
  return checkouts;
}

std::vector<Checkout<std::byte>> RawArray::write_batch(std::span<const Range> ranges) const {
  return open_writes(for_writing(state_, attempt_), ranges, Intent::write);
}

std::vector<Checkout<std::byte>> RawArray::overwrite_batch(std::span<const Range> ranges) const {
  auto checkouts = open_writes(for_writing(state_, attempt_), ranges, Intent::overwrite);
  std::ranges::for_each(checkouts, fill_with_zeros);
  return checkouts;
}

void RawArray::prefetch(std::span<const Range> ranges, Intent intent) const {
  const ArrayState& array = for_access(state_);
  if (array.client->kept_reads().is_serving()) return;
  const ReadGuard guard(array, attempt_);
  if (intent == Intent::read) return prefetch_for_reads(array, guard, ranges);
  array.client->runtime().enter([&](Worker& worker) {
    if (worker.attempt() == nullptr || guard.refuses(*worker.attempt())) return;
    worker.attempt()->access().prefetch(array.id, ranges, intent);
  });
}

void RawArray::place(std::span<const Home> homes) const {
  place_copy(for_writing(state_, attempt_), Copy::owner, homes);
}

void RawArray::place_backups(std::span<const Home> homes) const {
  place_copy(for_writing(state_, attempt_), Copy::backup, homes);
}

void RawArray::evict_first(Range range) const {
  const ArrayState& array = existing(state_);
  array.check_bounds(range);
  const uint64_t per_block = array.records_per_block;
  const bool has_last = !range.empty() && range.end == array.info.size;
  const uint64_t end = has_last ? (range.end - 1) / per_block + 1 : range.end / per_block;
  for (uint64_t index = range.begin / per_block; index < end; ++index) {
    array.client->cache().evict_first(block_at(array.id, index));
  }
}

bool RawArray::cached(uint64_t record) const {
  const ArrayState& array = existing(state_);
  if (record >= array.info.size) return false;
  if (array.client->cache().is_visible(array.block_of(record))) return true;
  if (!array.client->has_prefetched_parts()) return false;
  const auto begin =
      static_cast<uint32_t>(record % array.records_per_block * array.info.record_bytes);
  return array.client->runtime().enter([&](Worker& worker) {
    Attempt* const attempt = worker.attempt_for_reads();
    return attempt != nullptr &&
           attempt->scattered_reads().has_part(array.block_of(record),
                                               {begin, begin + array.info.record_bytes});
  });
}

void RawArray::discard(Range range) const {
  const Target target = for_discarding(state_, attempt_, range);
  const ArrayState& array = target.array;
  const auto discard_part = [&](Range part) {
    array.client->runtime().change<void>(
        target.attempt, [&](Attempt& attempt) { return attempt.access().discard(array.id, part); });
  };
  // Only a part of a block needs a frame, so only the last one can lack it halfway.
  const Range last{range.end - range.end % array.records_per_block, range.end};
  if (last.empty() || last.begin <= range.begin) {
    discard_part(range);
  } else {
    check_cache_has_room(target);
    array.client->runtime().change<void>(
        target.attempt, [&](Attempt& attempt) { return attempt.access().claim(array.id, range); });
    discard_part({range.begin, last.begin});
    try {
      discard_part(last);
    } catch (const CacheExhausted&) {
      write_past_cache(target, last, std::vector<std::byte>(last.size() * array.info.record_bytes));
    }
  }
  if (!range.empty()) array.client->rules().note_write();
}

}  // namespace epocharray
