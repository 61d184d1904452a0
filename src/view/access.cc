#include "view/access.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "view/scattered_read.h"

namespace epocharray {
namespace {

constexpr size_t kMaxParallelMisses = 64;
constexpr size_t kMaxScatteredBytes = 4 << 20;
constexpr size_t kMaxScatteredPieces = 1 << 15;
/// Read-ahead starts at the third consecutive miss, and doubles with each further one.
constexpr uint32_t kMissesBeforeReadAhead = 3;
constexpr uint32_t kMaxReadAheadDoublings = 3;
constexpr uint64_t kFirstReadAheadBlocks = 4;

}  // namespace

std::string describe_blocks(const Catalogue& catalogue, uint32_t block_bytes, BlockId begin,
                            BlockId end) {
  const wire::Array* array = catalogue.find(array_of(begin));
  if (array == nullptr) return "a block of a dropped array";
  const uint64_t records = Geometry(*array, block_bytes).records_per_block;
  const uint64_t first = index_in_array(begin) * records;
  return fmt::format("array '{}', records [{}, {})", array->name(), first,
                     std::min(first + (raw(end) - raw(begin)) * records, array->size()));
}

/// An array, as the place of its records in blocks and extents.
class Access::Target {
 public:
  Target(const wire::Array& array, uint32_t block_bytes)
      : array_(array),
        geometry_(array, block_bytes),
        block_bytes_(block_bytes),
        used_bytes_(static_cast<uint32_t>(geometry_.records_per_block) * array.record_bytes()) {}

  BlockId end_block() const { return block_at(geometry_.id, geometry_.blocks); }
  BlockId block_of(uint64_t record) const {
    return block_at(geometry_.id, record / geometry_.records_per_block);
  }

  uint64_t bytes_of(std::span<const Range> ranges) const {
    uint64_t records = 0;
    for (const Range range : ranges) records += range.size();
    return records * array_.record_bytes();
  }

  /// Cuts the first block's records off `range`.
  Piece take_block(Range& range) const {
    const uint64_t place = range.begin % geometry_.records_per_block;
    const uint64_t count = std::min(range.size(), geometry_.records_per_block - place);
    Piece piece{block_of(range.begin),
                {static_cast<uint32_t>(place * array_.record_bytes()),
                 static_cast<uint32_t>((place + count) * array_.record_bytes())}};
    range.begin += count;
    return piece;
  }

  /// Cuts the first extent's records off `range`.
  std::pair<ExtentId, Interval> take_extent(Range& range) const {
    const uint64_t records = geometry_.records_per_block * kExtentBlocks;
    const uint64_t end = std::min(range.end, (range.begin / records + 1) * records);
    Range first{range.begin, range.begin + 1};
    Range last{end - 1, end};
    const Piece low = take_block(first);
    const Piece high = take_block(last);
    range.begin = end;
    return {extent_of(low.block),
            {position_in_extent(low.block) * block_bytes_ + low.bytes.begin,
             position_in_extent(high.block) * block_bytes_ + with_padding(high.bytes).end}};
  }

  /// In ascending order. Consecutive whole extents make one claim, however many they are.
  std::vector<Claim> claims_for(std::vector<Range> ranges) const {
    const Interval whole{0, block_bytes_ * kExtentBlocks};
    std::ranges::sort(ranges, {}, &Range::begin);
    std::vector<Claim> claims;
    uint64_t covered = 0;
    for (Range range : ranges) {
      range.begin = std::max(range.begin, covered);
      while (range.begin < range.end) {
        const auto [extent, bytes] = take_extent(range);
        covered = range.begin;
        Claim* last = claims.empty() ? nullptr : &claims.back();
        if (last != nullptr && last->first == extent) {
          last->bytes.add(bytes);
        } else if (last != nullptr && raw(last->first) + last->extents == raw(extent) &&
                   bytes == whole && last->bytes.covers(whole)) {
          ++last->extents;
        } else {
          claims.push_back({extent, IntervalSet(bytes)});
        }
      }
    }
    return claims;
  }

  /// The bytes that no record uses go with a block's last record, so that blocks can be whole.
  Interval with_padding(Interval bytes) const {
    return {bytes.begin, bytes.end == used_bytes_ ? block_bytes_ : bytes.end};
  }

  std::string describe(ExtentId extent, Interval bytes) const {
    const auto offset = [&](uint32_t in_extent) {
      return (index_in_array(block_at(extent, 0)) + in_extent / block_bytes_) * used_bytes_ +
             std::min(in_extent % block_bytes_, used_bytes_);
    };
    const uint64_t begin = offset(bytes.begin);
    const uint64_t end = offset(bytes.end);
    std::string text = fmt::format("bytes [{}, {}) of array '{}'", begin, end, array_.name());
    if (const uint32_t size = array_.record_bytes(); size > 1) {
      text += fmt::format(" (records [{}, {}))", begin / size, end / size);
    }
    return text;
  }

 private:
  wire::Array array_;
  Geometry geometry_;
  uint32_t block_bytes_;
  uint32_t used_bytes_;
};

Access::Access(Context& context, const Catalogue& catalogue, const Roster& roster,
               uint32_t block_bytes, Cache& cache, Claimant& claimant, Writer& writer, View& view,
               Scope& scope)
    : context_(context),
      catalogue_(catalogue),
      roster_(roster),
      block_bytes_(block_bytes),
      cache_(cache),
      claimant_(claimant),
      writer_(writer),
      view_(view),
      scope_(scope) {}

Access::Target Access::target(ArrayId id, std::span<const Range> ranges) const {
  const wire::Array* array = catalogue_.find(id);
  if (array == nullptr) throw UsageError("this array has been dropped");
  for (const Range range : ranges) {
    if (range.begin > range.end || range.end > array->size()) {
      throw UsageError(fmt::format("records [{}, {}) are out of bounds: array '{}' has {}",
                                   range.begin, range.end, array->name(), array->size()));
    }
  }
  return {*array, block_bytes_};
}

Task<std::vector<Piece>> Access::check_out(ArrayId array, std::vector<Range> ranges,
                                           Intent intent) {
  const Target where = target(array, ranges);
  std::vector<Piece> pieces;
  for (Range range : ranges) {
    if (BlockId first = where.block_of(range.begin);
        !range.empty() && raw(where.block_of(range.end - 1)) - raw(first) >= cache_.frames()) {
      throw CacheExhausted(
          fmt::format("records [{}, {}) span more than the {} blocks that worker "
                      "{} can pin",
                      range.begin, range.end, cache_.frames(), context_.settings.name));
    }
    while (!range.empty()) pieces.push_back(where.take_block(range));
  }
  if (intent != Intent::read) co_await claim_all(where, ranges);

  if (pieces.size() == 1) {
    const BlockId block = pieces[0].block;
    if (intent != Intent::overwrite && !cache_.is_visible(block) && !view_.is_loading(block)) {
      read_ahead(block, where.end_block());
    }
    co_await pin(pieces[0], intent);
  } else {
    TaskGroup pins(context_.loop);
    for (Piece& piece : pieces) {
      pins.spawn(pin(piece, intent));
      co_await pins.wait(kMaxParallelMisses);
    }
    co_await pins.wait();
  }

  // Only now that nothing can fail does any byte count as written.
  if (intent != Intent::read) co_await open_all(where, pieces);
  co_return pieces;
}

Task<> Access::get_scattered(ArrayId array, std::span<const Range> ranges,
                             std::span<std::byte> into) {
  const Target where = target(array, ranges);
  if (const uint64_t bytes = where.bytes_of(ranges); bytes != into.size()) {
    throw UsageError(
        fmt::format("the ranges have {} bytes, but there is room for {}", bytes, into.size()));
  }
  // Any of them may need a frame after all, or a block's worth of the heap.
  const size_t window =
      std::min({kMaxParallelMisses, cache_.frames() / 8, kMaxScatteredBytes / block_bytes_});
  std::vector<WantedBytes> wanted;
  for (Range range : ranges) {
    while (!range.empty()) {
      const Piece piece = where.take_block(range);
      wanted.push_back({piece.block, piece.bytes, into.data()});
      into = into.subspan(piece.bytes.size());
      if (wanted.size() < kMaxScatteredPieces && !into.empty()) continue;
      Task<> batch =
          read_scattered(context_.loop, view_, std::exchange(wanted, {}), block_bytes_, window);
      co_await std::move(batch);
    }
  }
}

Task<> Access::pin(Piece& piece, Intent intent) {
  if (intent == Intent::overwrite) {
    piece.pinned = co_await view_.pin_without_loading(piece.block);
    co_return;
  }
  if (intent == Intent::read) {
    context_.counters.add(cache_.is_visible(piece.block) ? Counter::read_hits_on_loop
                                                         : Counter::read_misses);
  }
  piece.pinned = co_await view_.pin(piece.block);
}

Task<> Access::open_all(const Target& target, std::span<const Piece> pieces) {
  for (const Piece& piece : pieces) {
    const Writer::Permit permit = co_await writer_.permit(extent_of(piece.block));
    open(target, permit, piece);
  }
  context_.counters.add(Counter::write_checkouts, pieces.size());
}

void Access::open(const Target& target, const Writer::Permit& permit, const Piece& piece) {
  const Interval bytes = target.with_padding(piece.bytes);
  std::memset(piece.pinned.data() + piece.bytes.end, 0, bytes.end - piece.bytes.end);
  writer_.open(permit, *cache_.find(piece.block), bytes);
}

Task<> Access::claim(ArrayId array, Range range) {
  const std::span<const Range> ranges(&range, 1);
  const Target where = target(array, ranges);
  co_await claim_all(where, ranges);
}

Task<> Access::claim_all(const Target& target, std::span<const Range> ranges) {
  const std::vector<Claim> claims = target.claims_for({ranges.begin(), ranges.end()});
  const Time asked = context_.loop.now();
  const std::optional<Refusal> refusal = co_await claimant_.claim(claims);
  context_.counters.add(Counter::claim_wait_ns, (context_.loop.now() - asked).count());
  if (!refusal) co_return;
  context_.counters.add(Counter::overlaps);
  throw Overlap(fmt::format("{} were claimed in this epoch by {} (rank {})",
                            target.describe(refusal->extent, refusal->bytes),
                            roster_.describe(refusal->rival), roster_.rank_of(refusal->rival)));
}

Task<> Access::discard(ArrayId array, Range range) {
  const std::span<const Range> ranges(&range, 1);
  const Target where = target(array, ranges);
  co_await claim_all(where, ranges);
  while (!range.empty()) {
    const ExtentId extent = extent_of(where.block_of(range.begin));
    const Writer::Permit permit = co_await writer_.permit(extent);
    while (!range.empty() && extent_of(where.block_of(range.begin)) == extent) {
      Piece piece = where.take_block(range);
      if (!discard_whole(where, permit, piece)) co_await write_zeros(where, permit, piece);
    }
    // A discard of terabytes has nothing to wait for, and must not hold up the heartbeats.
    if (raw(extent) % 2048 == 2047) co_await sleep(context_.loop, std::chrono::microseconds(1));
  }
}

/// False if the piece is only a part of its block, or the program is looking at that.
bool Access::discard_whole(const Target& target, const Writer::Permit& permit, const Piece& piece) {
  if (target.with_padding(piece.bytes).size() != block_bytes_) return false;
  if (Cache::Entry* entry = cache_.find(piece.block)) {
    if (cache_.is_pinned(*entry)) return false;
    cache_.erase(*entry);
    cache_.notify();
  }
  writer_.discard(permit, piece.block);
  return true;
}

Task<> Access::write_zeros(const Target& target, const Writer::Permit& permit, Piece& piece) {
  piece.pinned = co_await view_.pin_without_loading(piece.block);
  open(target, permit, piece);
  std::memset(piece.span().data(), 0, piece.bytes.size());
  writer_.close(piece.block);
}

void Access::prefetch(ArrayId array, std::span<const Range> ranges, Intent intent) {
  const Target where = target(array, ranges);
  std::vector<ExtentId> extents;
  for (Range range : ranges) {
    while (intent != Intent::read && !range.empty() && extents.size() < cache_.frames()) {
      extents.push_back(where.take_extent(range).first);
    }
  }
  if (!extents.empty()) scope_.spawn(claimant_.ask_for_delegations(std::move(extents)));
  if (intent == Intent::overwrite) return;
  for (Range range : ranges) {
    while (!range.empty()) {
      if (!view_.prefetch(where.take_block(range).block)) return;
    }
  }
}

void Access::read_ahead(BlockId missed, BlockId end) {
  const auto stream = std::find_if(streams_.begin(), streams_.end(),
                                   [&](const Stream& known) { return known.expected == missed; });
  if (stream == streams_.end()) {
    streams_[oldest_stream_++ % streams_.size()] = {next(missed), 1};
    return;
  }
  stream->expected = next(missed);
  if (++stream->misses < kMissesBeforeReadAhead) return;
  const uint32_t doublings =
      std::min(stream->misses - kMissesBeforeReadAhead, kMaxReadAheadDoublings);
  const uint64_t window = std::min(kFirstReadAheadBlocks << doublings, cache_.frames() / 8);
  for (uint64_t ahead = 0; ahead < window && stream->expected < end; ++ahead) {
    view_.prefetch(stream->expected);
    stream->expected = next(stream->expected);
  }
}

}  // namespace epocharray
