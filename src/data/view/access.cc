#include "data/view/access.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "data/view/scatter.h"

namespace epocharray {
namespace {

constexpr uint32_t kMissesBeforeReadAhead = 3;
constexpr uint64_t kFirstBlocks = 4;
constexpr uint32_t kMaxDoublings = 3;

constexpr size_t kLeastStreams = 8;
constexpr size_t kMostStreams = 128;

constexpr size_t kMaxParallelMisses = 64;

}  // namespace

ReadAhead::ReadAhead(uint64_t max_blocks, int threads)
    : max_blocks_(max_blocks),
      streams_(std::clamp<size_t>(4 * size_t(threads), kLeastStreams, kMostStreams)) {}

uint64_t ReadAhead::note_miss(BlockId missed, BlockId end) {
  const auto stream = std::ranges::find(streams_, missed, &Stream::expected);
  if (stream == streams_.end()) {
    streams_[oldest_++ % streams_.size()] = {next(missed), 1};
    return 0;
  }
  uint64_t blocks = 0;
  if (++stream->misses >= kMissesBeforeReadAhead) {
    const uint32_t doublings = std::min(stream->misses - kMissesBeforeReadAhead, kMaxDoublings);
    blocks = std::min({kFirstBlocks << doublings, max_blocks_, raw(end) - raw(next(missed))});
  }
  stream->expected = BlockId{raw(next(missed)) + blocks};
  return blocks;
}

Access::Access(Context& context, const Catalogue& catalogue, const Roster& roster,
               uint32_t block_bytes, Cache& cache, Claimant& claimant, Writer& writer, View& view,
               ScatteredReads& scattered, WriteBuffers& write_buffers, Scope& scope)
    : context_(context),
      catalogue_(catalogue),
      roster_(roster),
      block_bytes_(block_bytes),
      cache_(cache),
      claimant_(claimant),
      writer_(writer),
      view_(view),
      scattered_(scattered),
      scope_(scope),
      read_ahead_(cache.frames() / 8, context.settings.threads),
      open_writes_(context.loop, cache, writer, view, write_buffers) {}

/// Also checks that the ranges lie in the array.
ArrayShape Access::shape_of(ArrayId id, std::span<const Range> ranges) const {
  const wire::Array* array = catalogue_.find(id);
  if (array == nullptr) throw UsageError("this array has been dropped");
  for (const Range range : ranges) check_bounds(range, array->size(), array->name());
  return {*array, block_bytes_};
}

// ---- Checkouts

Task<std::vector<Segment>> Access::read(ArrayId array, std::vector<Range> ranges) {
  const ArrayShape shape = shape_of(array, ranges);
  std::vector<Segment> segments = segments_of(shape, ranges);
  if (segments.size() == 1 &&
      scattered_.checkout_takes_part(segments[0].block, segments[0].bytes)) {
    const bool is_hit = scattered_.has_lines(segments[0].block, segments[0].bytes);
    context_.counters.add(is_hit ? Counter::read_hits_on_loop : Counter::read_misses);
    segments[0].pinned = co_await scattered_.pin_part(segments[0].block, segments[0].bytes);
  } else if (segments.size() == 1) {
    read_ahead_if_missing(shape, segments[0].block);
    co_await pin(segments[0]);
  } else {
    TaskGroup pins(context_.loop);
    Turn turn(context_.loop);
    for (Segment& segment : segments) {
      if (turn.is_over()) co_await turn.yield();
      pins.spawn(pin(segment));
      co_await pins.wait(kMaxParallelMisses);
    }
    co_await pins.wait();
  }
  co_return segments;
}

Task<std::vector<OpenWrite>> Access::write(ArrayId array, std::vector<Range> ranges,
                                           Intent intent) {
  const ArrayShape shape = shape_of(array, ranges);
  const std::vector<Segment> segments = segments_of(shape, ranges);
  const bool reads_one = segments.size() == 1 && intent == Intent::write;
  const bool takes_part = reads_one && scattered_.start_part(segments[0].block, segments[0].bytes);
  if (reads_one && !takes_part) {
    read_ahead_if_missing(shape, segments[0].block);
    view_.start_loading(segments[0].block);  // While the claim is on its way.
  }
  co_await claim_all(shape, ranges);
  ScatteredReads* const parts = takes_part ? &scattered_ : nullptr;
  std::vector<OpenWrite> writes = co_await open_writes_.open(shape, segments, intent, parts);
  context_.counters.add(Counter::write_checkouts, writes.size());
  co_return writes;
}

std::vector<Segment> Access::segments_of(const ArrayShape& shape,
                                         std::span<const Range> ranges) const {
  std::vector<Segment> segments;
  for (Range range : ranges) {
    if (range.empty()) continue;
    if (raw(shape.block_of(range.end - 1)) - raw(shape.block_of(range.begin)) >= cache_.frames()) {
      throw CacheExhausted(
          fmt::format("records [{}, {}) span more than the {} blocks that worker {} can pin",
                      range.begin, range.end, cache_.frames(), context_.settings.name));
    }
    while (!range.empty()) segments.push_back(shape.take_block(range));
  }
  return segments;
}

void Access::read_ahead_if_missing(const ArrayShape& shape, BlockId block) {
  if (cache_.is_visible(block) || view_.is_loading(block)) return;
  const uint64_t blocks = read_ahead_.note_miss(block, shape.end_block());
  for (uint64_t ahead = 1; ahead <= blocks; ++ahead) view_.prefetch(BlockId{raw(block) + ahead});
}

Task<> Access::pin(Segment& segment) {
  context_.counters.add(cache_.is_visible(segment.block) ? Counter::read_hits_on_loop
                                                         : Counter::read_misses);
  segment.pinned = co_await view_.pin(segment.block);
}

// ---- Claims and discards

Task<> Access::claim(ArrayId array, Range range) {
  const std::span<const Range> ranges(&range, 1);
  co_await claim(array, ranges);
}

Task<> Access::claim(ArrayId array, std::span<const Range> ranges) {
  const ArrayShape shape = shape_of(array, ranges);
  co_await claim_all(shape, ranges);
}

void Access::forbid_writes(ArrayId array, bool is_forbidden) {
  if (is_forbidden) {
    forbidden_arrays_.insert(array);
  } else {
    forbidden_arrays_.erase(array);
  }
}

void Access::begin_writing(const ArrayShape& shape) {
  if (forbidden_arrays_.contains(shape.id())) {
    throw UsageError(fmt::format(
        "array '{}' accumulates in this epoch, and can't be written until the next", shape.name()));
  }
  written_arrays_.insert(shape.id());
}

Task<> Access::claim_all(const ArrayShape& shape, std::span<const Range> ranges) {
  begin_writing(shape);
  for (const Range range : ranges) open_writes_.check_not_open(shape, range);
  const std::vector<Claim> claims = shape.claims_for({ranges.begin(), ranges.end()});
  const Time asked = context_.loop.now();
  const std::optional<Refusal> refusal = co_await claimant_.claim(claims, shape.used_bytes());
  end_claim(shape, asked, refusal);
}

void Access::end_claim(const ArrayShape& shape, Time asked, const std::optional<Refusal>& refusal) {
  context_.counters.add(Counter::claim_wait_ns, (context_.loop.now() - asked).count());
  if (!refusal) return;
  context_.counters.add(Counter::overlaps);
  throw Overlap(fmt::format("{} were claimed in this epoch by {} (rank {})",
                            shape.describe(refusal->extent, refusal->bytes),
                            roster_.describe(refusal->rival), roster_.rank_of(refusal->rival)));
}

Task<> Access::discard(ArrayId array, Range range) {
  const std::span<const Range> ranges(&range, 1);
  const ArrayShape shape = shape_of(array, ranges);
  co_await claim_all(shape, ranges);
  Turn turn(context_.loop);
  while (!range.empty()) {
    const ExtentId extent = extent_of(shape.block_of(range.begin));
    const Writer::Permit permit = co_await writer_.permit(extent);
    while (!range.empty() && extent_of(shape.block_of(range.begin)) == extent) {
      const Segment segment = shape.take_block(range);
      if (!discard_whole(shape, permit, segment)) co_await write_zeros(shape, permit, segment);
    }
    if (turn.is_over()) co_await turn.yield();
  }
}

/// Returns false, and does nothing, if the segment is only a part of its block. A pinned block
/// must count as discarded too, or a derived extent would be kept, and remade after a loss.
bool Access::discard_whole(const ArrayShape& shape, const Writer::Permit& permit,
                           const Segment& segment) {
  if (shape.with_padding(segment.bytes).size() != block_bytes_) return false;
  Cache::Entry* const entry = cache_.find(segment.block);
  const bool is_pinned = entry != nullptr && !cache_.try_take(*entry);
  writer_.discard(permit, segment.block);
  if (is_pinned) {
    cache_.before_write(*entry);
    std::ranges::fill(entry->frame.span(), std::byte{0});
    cache_.make_visible(*entry);
    if (entry->dirty) cache_.make_clean(*entry);
  }
  return true;
}

Task<> Access::write_zeros(const ArrayShape& shape, const Writer::Permit& permit,
                           const Segment& segment) {
  const Pinned pinned = co_await view_.pin_without_loading(segment.block);
  const std::span<std::byte> zeros(pinned.data() + segment.bytes.begin, segment.bytes.size());
  cache_.before_write(*cache_.find(segment.block));
  std::ranges::fill(zeros, std::byte{0});
  writer_.write(permit, *cache_.find(segment.block), segment.bytes.begin, zeros,
                shape.used_bytes());
}

// ---- Copies and hints

Task<> Access::put_in_block(ArrayId array, uint64_t first, std::span<const std::byte> from) {
  const ArrayShape shape = shape_of(array, {});
  Range range{first, first + from.size() / shape.record_bytes()};
  co_await claim(array, range);
  const Segment segment = shape.take_block(range);
  EA_CHECK(segment.bytes.size() == from.size());
  const Writer::Permit permit = co_await writer_.permit(extent_of(segment.block));
  const Pinned pinned = co_await view_.pin_without_loading(segment.block);
  writer_.write(permit, *cache_.find(segment.block), segment.bytes.begin, from, shape.used_bytes());
  context_.counters.add(Counter::write_checkouts);
}

std::optional<Writer::Permit> Access::try_claim(const BlockPart& part) {
  // `has_written` stands in for the check in `begin_writing`: an array that has been written in
  // this epoch can't accumulate in it, so writes to it are not forbidden.
  if (!has_written(array_of(part.block)) || open_writes_.is_open(part.block, part.bytes)) {
    return std::nullopt;
  }
  const Interval place = place_in_extent(part.block, block_bytes_);
  const Interval claimed{place.begin + part.bytes.begin, part.bytes.end == part.used_bytes
                                                             ? place.end
                                                             : place.begin + part.bytes.end};
  std::optional<Writer::Permit> permit = writer_.try_permit(extent_of(part.block));
  if (!permit || !claimant_.try_claim(extent_of(part.block), claimed, part.used_bytes))
    return std::nullopt;
  return permit;
}

bool Access::try_put(const BlockPart& part, std::span<const std::byte> from) {
  Cache::Entry* const entry = cache_.find(part.block);
  if (entry == nullptr) return false;
  const std::optional<Writer::Permit> permit = try_claim(part);
  if (!permit) return false;
  cache_.note_reuse(*entry);
  writer_.write(*permit, *entry, part.bytes.begin, from, part.used_bytes);
  context_.counters.add(Counter::write_checkouts);
  return true;
}

std::optional<OpenWrite> Access::try_write(const BlockPart& part, Intent intent) {
  Cache::Entry* const entry = cache_.find(part.block);
  if (entry == nullptr || (intent == Intent::write && !cache_.is_visible(*entry))) {
    return std::nullopt;
  }
  std::optional<Writer::Permit> permit = try_claim(part);
  if (!permit) return std::nullopt;
  std::optional<OpenWrite> write = open_writes_.try_open(*entry, part, intent, std::move(*permit));
  if (write) context_.counters.add(Counter::write_checkouts);
  return write;
}

Task<> Access::scatter(ArrayId array, ScatterOrder& order, std::span<const std::byte> records) {
  const Range highest{order.highest_index(), order.highest_index() + 1};
  const ArrayShape shape = shape_of(array, {&highest, 1});
  begin_writing(shape);
  Scatter scatter({context_, claimant_, writer_, open_writes_, scope_}, shape, order, records);
  const Time asked = context_.loop.now();
  const std::optional<Refusal> refusal = co_await scatter.claim();
  end_claim(shape, asked, refusal);
  co_await scatter.write();
  context_.counters.add(Counter::records_scattered, records.size() / shape.record_bytes());
}

/// It takes no frame, so once the claim is granted only an abort can stop it.
Task<> Access::put_scattered(ArrayId array, std::span<const Range> ranges,
                             std::span<const std::byte> from) {
  const ArrayShape shape = shape_of(array, ranges);
  EA_CHECK(shape.bytes_of(ranges) == from.size());
  co_await claim_all(shape, ranges);
  std::vector<std::pair<BlockId, Interval>> parts;
  for (Range range : ranges) {
    while (!range.empty()) {
      const Segment segment = shape.take_block(range);
      parts.emplace_back(segment.block, segment.bytes);
    }
  }
  const auto take = [&from](Interval bytes) {
    return std::exchange(from, from.subspan(bytes.size())).first(bytes.size());
  };
  Turn turn(context_.loop);
  for (auto part = parts.begin(); part != parts.end();) {
    if (turn.is_over()) co_await turn.yield();
    const BlockId block = part->first;
    const auto end =
        std::find_if(part, parts.end(), [=](const auto& each) { return each.first != block; });
    const Writer::Permit permit = co_await writer_.permit(extent_of(block));
    if (Cache::Entry* const entry = cache_.find(block)) {
      cache_.note_reuse(*entry);
      for (; part != end; ++part)
        writer_.write(permit, *entry, part->second.begin, take(part->second), shape.used_bytes());
      continue;
    }
    const Writer::Permit to_post = co_await writer_.permit_to_post(extent_of(block));
    while (!writer_.can_post(block)) co_await writer_.wait_to_post(block);
    std::byte* const contents = writer_.begin_post(to_post, block);
    IntervalSet written;
    for (; part != end; ++part) {
      const Interval padded = shape.with_padding(part->second);
      std::byte* const padding = std::ranges::copy(take(part->second), contents + padded.begin).out;
      std::fill(padding, contents + padded.end, std::byte{0});
      written.add(padded);
    }
    writer_.post(to_post, block, written, contents);
  }
  context_.counters.add(Counter::write_checkouts, parts.size());
}

Task<> Access::get_scattered(ArrayId array, std::span<const Range> ranges,
                             std::span<std::byte> into) {
  const ArrayShape shape = shape_of(array, ranges);
  EA_CHECK(shape.bytes_of(ranges) == into.size());
  std::vector<WantedBytes> wanted;
  for (Range range : ranges) {
    while (!range.empty()) {
      const Segment segment = shape.take_block(range);
      wanted.push_back({segment.block, segment.bytes, into.data()});
      into = into.subspan(segment.bytes.size());
      if (wanted.size() < ScatteredReads::kMaxSegments && !into.empty()) continue;
      Task<> batch = scattered_.copy(std::exchange(wanted, {}));
      co_await std::move(batch);
    }
  }
}

bool Access::prefetch(ArrayId array, std::span<const Range> ranges, Intent intent) {
  const ArrayShape shape = shape_of(array, ranges);
  if (intent == Intent::read && ranges.size() == 1 && !ranges[0].empty()) {
    Range rest = ranges[0];
    const Segment segment = shape.take_block(rest);
    if (rest.empty() && scattered_.prefetch_part(segment.block, segment.bytes)) return true;
  }
  if (intent != Intent::read) prepare_claims(shape, ranges);
  if (intent == Intent::overwrite) return false;
  for (Range range : ranges) {
    while (!range.empty()) {
      if (!view_.prefetch(shape.take_block(range).block)) return false;
    }
  }
  return false;
}

/// A long range asks only for the delegations that are free. It may be the work of an item that is
/// stolen later, and a recall would take the extent from its only writer.
void Access::prepare_claims(const ArrayShape& shape, std::span<const Range> ranges) {
  std::vector<ExtentId> extents;
  for (Range range : ranges) {
    const bool is_small = range.size() * shape.record_bytes() < shape.used_bytes();
    while (!range.empty() && extents.size() < cache_.frames()) {
      const auto [extent, bytes] = shape.take_extent(range);
      if (is_small) claimant_.expect(extent, bytes);
      if ((!is_small || ranges.size() > 1) && (extents.empty() || extents.back() != extent))
        extents.push_back(extent);
    }
  }
  if (!extents.empty()) scope_.spawn(claimant_.ask_for_delegations(std::move(extents)));
}

Task<> Access::place(ArrayId array, Copy copy, std::span<const Home> homes) {
  for (const Home& home : homes) {
    shape_of(array, {&home.range, 1});
    if (home.rank < 0 || home.rank >= roster_.size()) {
      throw UsageError(fmt::format("a job of {} has no rank {}", roster_.size(), home.rank));
    }
  }
  const ArrayShape shape = shape_of(array, {});
  std::vector<ExtentId> extents;
  for (const Home& home : homes) {
    for (Range range = home.range; !range.empty() && extents.size() < cache_.frames();) {
      extents.push_back(shape.take_extent(range).first);
      co_await claimant_.prefer(extents.back(), copy, roster_.members()[home.rank].id);
      if (copy == Copy::owner && home.writer_keeps_backup) {
        co_await claimant_.prefer_backup_here(extents.back());
      }
    }
  }
  scope_.spawn(claimant_.ask_for_delegations(std::move(extents)));
}

}  // namespace epocharray
