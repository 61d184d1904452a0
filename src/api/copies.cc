// RawArray: copies of any length, which hold only a few blocks at a time.
#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <numeric>

#include "api/checkouts.h"
#include "api/client.h"

namespace epocharray {
namespace {

using detail::ArrayState;
using detail::ReadGuard;
using detail::Target;

/// How far `get` prefetches, and how many blocks `put` pins at once, if the cache is big enough.
constexpr uint64_t kGetAheadBlocks = 128;
constexpr uint64_t kPutBlocks = 16;
/// A worker's threads together gather this many indices at a time, and each reads a block once for
/// all of its indices. An index takes 8 bytes of memory outside the cache.
constexpr size_t kGatherWindow = 1 << 21;

Range records_of(const ArrayState& array, uint64_t first, size_t bytes) {
  if (bytes % array.info.record_bytes != 0) {
    throw UsageError(fmt::format("{} bytes are not whole records of array '{}', which have {} each",
                                 bytes, array.info.name, array.info.record_bytes));
  }
  const Range range{first, first + bytes / array.info.record_bytes};
  array.check_bounds(range);
  return range;
}

void check_ranges(const ArrayState& array, std::span<const Range> ranges, size_t room) {
  uint64_t bytes = 0;
  for (const Range range : ranges) {
    array.check_bounds(range);
    bytes += range.size() * array.info.record_bytes;
  }
  if (bytes == room) return;
  throw UsageError(fmt::format("the ranges have {} bytes, but there is room for {}", bytes, room));
}

/// Limits `wanted`, so that the windows of all threads together take at most a sixteenth of
/// `frames`.
uint64_t window_blocks(const ArrayState& array, uint64_t wanted, uint64_t frames) {
  const auto threads = static_cast<uint64_t>(array.client->runtime().settings().threads);
  return std::clamp<uint64_t>(frames / 16 / threads, 1, wanted);
}

/// Most small writes find their block in the cache and need no message, and so need no task either.
void put_in_block(Target target, uint64_t first, const BlockPart& part,
                  std::span<const std::byte> from) {
  const ArrayState& array = target.array;
  Runtime& runtime = array.client->runtime();
  const bool is_done = runtime.try_change(
      target.attempt, [&](Attempt& attempt) { return attempt.access().try_put(part, from); });
  if (is_done) return;
  const detail::SmallCall timed(array, from.size() / array.info.record_bytes,
                                monitoring::SmallCalls::writes);
  runtime.change<void>(target.attempt, [&](Attempt& attempt) {
    return attempt.access().put_in_block(array.id, first, from);
  });
}

/// Takes a frame for each block at once.
void put_records(Target target, Range range, std::span<const std::byte> from) {
  if (const auto part = as_block_part(target.array, range)) {
    put_in_block(target, range.begin, *part, from);
    return target.array.client->rules().note_write();
  }
  for (const auto& bytes : open_writes(target, {&range, 1}, Intent::overwrite)) {
    std::memcpy(bytes.data(), from.data(), bytes.size());
    from = from.subspan(bytes.size());
  }
}

/// A read checkout is the cached block itself, which a write changes. So if `values` lie in the
/// cache, this copies them to `copy`. They are then at most one block.
template <class T>
std::span<const T> outside_cache(const ArrayState& array, std::span<const T> values,
                                 std::vector<T>& copy) {
  if (!array.client->cache().contains(values.data())) return values;
  copy.assign(values.begin(), values.end());
  return copy;
}

bool are_consecutive(std::span<const uint64_t> indices) {
  const auto skips = [](uint64_t index, uint64_t next) { return next != index + 1; };
  return std::ranges::adjacent_find(indices, skips) == indices.end();
}

/// Reorders positions so that their indices nearly ascend, by one pass of a counting sort.
void group_by_index(std::vector<uint32_t>& positions, std::span<const uint64_t> indices) {
  constexpr uint64_t kGroups = 1 << 14;
  const auto [lowest, highest] = std::ranges::minmax(indices);
  const int shift = std::bit_width((highest - lowest) / kGroups);
  const auto group_of = [&, base = lowest](uint32_t at) { return (indices[at] - base) >> shift; };
  std::vector<uint32_t> starts(kGroups + 1);
  for (const uint32_t position : positions) ++starts[group_of(position) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<uint32_t> grouped(positions.size());
  for (const uint32_t position : positions) grouped[starts[group_of(position)]++] = position;
  positions = std::move(grouped);
}

/// One thread's part of what all may take together.
size_t share_of(const ArrayState& array, size_t all) {
  return std::max<size_t>(1, all / array.client->runtime().settings().threads);
}

void gather_window(const ArrayState& array, const ReadGuard& guard,
                   std::span<const uint64_t> indices, std::byte* into) {
  const size_t record_bytes = array.info.record_bytes;
  // Hits need no lock, so only the misses go to the loop.
  std::vector<uint32_t> misses;
  misses.reserve(indices.size());
  for (uint32_t position = 0; position < indices.size(); ++position) {
    const detail::Hit hit = detail::try_hit(&array, {indices[position], indices[position] + 1});
    if (hit.pin == nullptr) {
      misses.push_back(position);
      continue;
    }
    std::memcpy(into + position * record_bytes, hit.data, record_bytes);
    detail::unpin(hit.pin);
  }
  // The loop takes the misses in slices. If they stayed in the caller's order, every slice might
  // read every block.
  const size_t slice = share_of(array, ScatteredReads::kMaxSegments);
  if (misses.size() > slice) group_by_index(misses, indices);
  for (std::span<const uint32_t> rest = misses; !rest.empty();) {
    std::vector<WantedBytes> wanted;
    for (const uint32_t position : rest.first(std::min(rest.size(), slice))) {
      const uint64_t index = indices[position];
      const auto begin = static_cast<uint32_t>(index % array.records_per_block * record_bytes);
      wanted.push_back({array.block_of(index),
                        {begin, begin + array.info.record_bytes},
                        into + position * record_bytes});
    }
    rest = rest.subspan(wanted.size());
    guard.read<void>([&](Attempt& attempt) { return attempt.scattered_reads().copy(wanted); });
  }
}

}  // namespace

void RawArray::get(uint64_t first, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  const Range range = records_of(array, first, into.size());
  const uint64_t window = window_blocks(array, kGetAheadBlocks, array.client->cache().frames());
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
  if (indices.size() > 1 && are_consecutive(indices)) return get(indices.front(), into);
  if (array.client->kept_reads().wants_single_reads(into.size())) {
    const size_t bytes = array.info.record_bytes;
    for (size_t n = 0; n < indices.size(); ++n) get(indices[n], into.subspan(n * bytes, bytes));
    return;
  }
  const size_t window = share_of(array, kGatherWindow);
  for (size_t first = 0; first < indices.size(); first += window) {
    gather_window(array, {array, attempt_},
                  indices.subspan(first, std::min(window, indices.size() - first)),
                  into.data() + first * array.info.record_bytes);
  }
}

void RawArray::get_scattered(std::span<const Range> ranges, std::span<std::byte> into) const {
  const ArrayState& array = for_access(state_);
  if (wants_single_reads(array, ranges) == into.size()) {
    for (const Range range : ranges) {
      const size_t bytes = range.size() * array.info.record_bytes;
      get(range.begin, into.first(bytes));
      into = into.subspan(bytes);
    }
    return;
  }
  // Hits need no lock, so only the ranges from the first miss on go to the loop.
  check_ranges(array, ranges, into.size());
  for (; !ranges.empty(); ranges = ranges.subspan(1)) {
    const detail::Hit hit = detail::try_hit(&array, ranges[0]);
    if (hit.pin == nullptr) break;
    const size_t bytes = ranges[0].size() * array.info.record_bytes;
    std::memcpy(into.data(), hit.data, bytes);
    detail::unpin(hit.pin);
    into = into.subspan(bytes);
  }
  if (ranges.empty() && array.client->allows_hits()) return;
  ReadGuard(array, attempt_).read<void>([&](Attempt& attempt) {
    return attempt.access().get_scattered(array.id, ranges, into);
  });
}

void RawArray::scatter(std::span<const uint64_t> indices,
                       std::span<const std::byte> records) const {
  const Target target = for_writing(state_, attempt_);
  const ArrayState& array = target.array;
  detail::check_indices(array.info, indices, records.size());
  if (indices.empty()) return;
  if (are_consecutive(indices)) return put(indices.front(), records);
  std::vector<uint64_t> copied_indices;
  std::vector<std::byte> copied_records;
  ScatterOrder order(outside_cache(array, indices, copied_indices));
  records = outside_cache(array, records, copied_records);
  array.client->runtime().change<void>(target.attempt, [&](Attempt& attempt) {
    return attempt.access().scatter(array.id, order, records);
  });
  array.client->rules().note_write();
}

void RawArray::put_scattered(std::span<const Range> ranges, std::span<const std::byte> from) const {
  const Target target = for_writing(state_, attempt_);
  const ArrayState& array = target.array;
  check_ranges(array, ranges, from.size());
  if (from.empty()) return;
  std::vector<std::byte> copied;
  from = outside_cache(array, from, copied);
  array.client->runtime().change<void>(target.attempt, [&](Attempt& attempt) {
    return attempt.access().put_scattered(array.id, ranges, from);
  });
  array.client->rules().note_write();
}

void RawArray::claim(std::span<const Range> ranges) const {
  const Target target = for_writing(state_, attempt_);
  target.array.client->runtime().change<void>(target.attempt, [&](Attempt& attempt) {
    return attempt.access().claim(target.array.id, ranges);
  });
}

void RawArray::note_torn_write(std::string_view cause) const {
  if (!state_ || !state_->exists) return;
  // Without a handle, only a thread that works for the running attempt can have written.
  state_->client->runtime().attempts().note_half_done(
      attempt_ != detail::AttemptId{} ? attempt_ : detail::Attempts::kWhicheverRuns,
      fmt::format("an assignment to array '{}' failed after a part of it was written ({})",
                  state_->info.name, cause));
}

void RawArray::put(uint64_t first, std::span<const std::byte> from) const {
  const Target target = for_writing(state_, attempt_);
  const ArrayState& array = target.array;
  const Range range = records_of(array, first, from.size());
  if (range.empty()) return;
  if (array.end_of_blocks(first, 1, range.end) == range.end)
    return put_records(target, range, from);
  // A put of several blocks claims all its bytes first, so that a refusal changes nothing.
  claim({&range, 1});
  Runtime& runtime = array.client->runtime();
  std::vector<std::byte> copied;
  from = outside_cache(array, from, copied);
  const size_t scratch =
      runtime.enter([](Worker& worker) { return worker.memory().scratch_frames; });
  uint64_t window = window_blocks(array, kPutBlocks, array.client->cache().frames() - scratch);
  for (uint64_t record = first; record < range.end;) {
    const Range part{record, array.end_of_blocks(record, window, range.end)};
    const size_t record_bytes = array.info.record_bytes;
    const auto bytes = from.subspan((record - first) * record_bytes, part.size() * record_bytes);
    try {
      // The first block may be pinned, and so have a frame where the next gets none.
      if (record == first && window == 1) check_cache_has_room(target);
      put_records(target, part, bytes);
    } catch (const CacheExhausted&) {
      // The program's own checkouts may have left fewer frames.
      if (std::exchange(window, 1) != 1) continue;
      if (record == first) throw;
      write_past_cache(target, part, bytes);
    }
    record = part.end;
  }
}

}  // namespace epocharray
