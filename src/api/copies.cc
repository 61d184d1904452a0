// RawArray: copies of any length, which hold only a few blocks at a time.
#include <fmt/format.h>

#include <cstring>

#include "api/checkouts.h"
#include "api/client.h"
#include "api/small_call.h"

namespace epocharray {
namespace {

using detail::ArrayState;
using observe::Use;

/// How far `get` prefetches, and how many blocks `put` pins at once, if the cache is big enough.
constexpr uint64_t kGetAheadBlocks = 128;
constexpr uint64_t kPutBlocks = 16;

Range records_of(const ArrayState& array, uint64_t first, size_t bytes) {
  if (bytes % array.info.record_bytes != 0) {
    throw UsageError(fmt::format("{} bytes are not whole records of array '{}', which have {} each",
                                 bytes, array.info.name, array.info.record_bytes));
  }
  const Range range{first, first + bytes / array.info.record_bytes};
  array.check_bounds(range);
  return range;
}

/// All threads together keep to a sixteenth of the cache.
uint64_t window_blocks(const ArrayState& array, uint64_t wanted) {
  const auto threads = static_cast<uint64_t>(array.client->runtime().settings().threads);
  return std::clamp<uint64_t>(array.client->cache().frames() / 16 / threads, 1, wanted);
}

/// Most small writes find their block in the cache and need no message, and so need no task either.
void put_in_block(const ArrayState& array, uint64_t first, const BlockPart& part,
                  std::span<const std::byte> from) {
  Runtime& runtime = array.client->runtime();
  const bool is_done = runtime.try_in_attempt(
      [&](Attempt& attempt) { return attempt.access().try_put(part, from); });
  if (is_done) return;
  const detail::SmallCall timed(array, from.size() / array.info.record_bytes,
                                observe::SmallCalls::writes);
  runtime.in_attempt<void>(Use::writes, [&](Attempt& attempt) {
    return attempt.access().put_in_block(array.id, first, from);
  });
}

bool are_consecutive(std::span<const uint64_t> indices) {
  const auto skips = [](uint64_t index, uint64_t next) { return next != index + 1; };
  return std::ranges::adjacent_find(indices, skips) == indices.end();
}

}  // namespace

void RawArray::get(uint64_t first, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  const Range range = records_of(array, first, into.size());
  const uint64_t window = window_blocks(array, kGetAheadBlocks);
  uint64_t prefetched = array.end_of_blocks(first, 1, range.end);
  for (uint64_t record = first; record < range.end;) {
    // The next prefetch goes out when half of the window has been read.
    if (prefetched < range.end &&
        prefetched <= array.end_of_blocks(record, window / 2 + 1, range.end)) {
      const Range ahead{prefetched, array.end_of_blocks(record, window + 1, range.end)};
      prefetch(ahead);
      prefetched = ahead.end;
    }
    const Range part{record, array.end_of_blocks(record, 1, range.end)};
    const Checkout<const std::byte> bytes = read(part);
    std::memcpy(into.data(), bytes.data(), bytes.size());
    into = into.subspan(bytes.size());
    record = part.end;
  }
}

void RawArray::gather(std::span<const uint64_t> indices, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  detail::check_indices(array.info, indices, into.size());
  const uint32_t record_bytes = array.info.record_bytes;
  const auto has_gap = [](uint64_t index, uint64_t next) { return next != index + 1; };
  if (indices.size() > 1 && std::ranges::adjacent_find(indices, has_gap) == indices.end()) {
    return get(indices.front(), into);
  }
  // Hits need no lock, so only the misses go to the loop.
  std::vector<WantedBytes> misses;
  const auto copy_misses = [&] {
    array.client->runtime().in_attempt<void>(Use::reads, [&](Attempt& attempt) {
      return attempt.scattered_reads().copy(std::exchange(misses, {}));
    });
  };
  std::byte* record = into.data();
  for (const uint64_t index : indices) {
    if (const detail::Hit hit = try_hit({index, index + 1}); hit.pin != nullptr) {
      std::memcpy(record, hit.data, record_bytes);
      detail::unpin(hit.pin);
    } else {
      const auto offset = static_cast<uint32_t>(index % array.records_per_block) * record_bytes;
      misses.push_back({array.block_of(index), {offset, offset + record_bytes}, record});
      if (misses.size() == ScatteredReads::kMaxPieces) copy_misses();
    }
    record += record_bytes;
  }
  if (!misses.empty()) copy_misses();
}

void RawArray::get_scattered(std::span<const Range> ranges, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  array.client->runtime().in_attempt<void>(Use::reads, [&](Attempt& attempt) {
    return attempt.access().get_scattered(array.id, ranges, into);
  });
}

void RawArray::scatter(std::span<const uint64_t> indices,
                       std::span<const std::byte> records) const {
  const ArrayState& array = for_access(state_);
  detail::check_indices(array.info, indices, records.size());
  if (indices.empty()) return;
  if (are_consecutive(indices)) return put(indices.front(), records);
  ScatterOrder order(indices);
  array.client->runtime().in_attempt<void>(Use::writes, [&](Attempt& attempt) {
    return attempt.access().scatter(array.id, order, records);
  });
}

void RawArray::put(uint64_t first, std::span<const std::byte> from) const {
  const ArrayState& array = for_access(state_);
  const Range range = records_of(array, first, from.size());
  if (range.empty()) return;
  if (const auto part = as_block_part(array, range)) return put_in_block(array, first, *part, from);
  // At least two blocks, so that `from` may be a read checkout of the records that are replaced.
  const uint64_t window = std::max<uint64_t>(2, window_blocks(array, kPutBlocks));
  // If it takes several batches, a refusal must come before the first.
  if (array.end_of_blocks(first, window, range.end) < range.end) {
    array.client->runtime().in_attempt<void>(
        Use::writes, [&](Attempt& attempt) { return attempt.access().claim(array.id, range); });
  }
  for (uint64_t record = first; record < range.end;) {
    const Range part{record, array.end_of_blocks(record, window, range.end)};
    for (const auto& bytes : open_writes(array, {&part, 1}, Intent::overwrite)) {
      std::memcpy(bytes.data(), from.data(), bytes.size());
      from = from.subspan(bytes.size());
    }
    record = part.end;
  }
}

}  // namespace epocharray
