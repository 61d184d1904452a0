#include "data/fetch/line_cache.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/hash.h"
#include "io/disk.h"
#include "io/network.h"

namespace epocharray {
namespace {

constexpr uint32_t kLineBytes = LineCache::kLineBytes;
/// Longer reads are not kept. They would push out many lines, and gain less over their pages.
constexpr uint32_t kMostLinesPerRead = 4;
static_assert(kMostLinesPerRead * kLineBytes <= kSmallReplyBytes);
constexpr size_t kWays = 15;
/// The lines take at most this fraction of the frames.
constexpr size_t kFramesOverLines = 3;

/// The sample has so many lines, but at least one in sixteen of all.
constexpr uint64_t kSampledLines = 512;
constexpr uint64_t kMostSampledOneIn = 16;
constexpr double kSampleFading = 1.0 / 256;
/// The lines grow while the largest cache would have served this share of the misses.
constexpr double kLeastSampleHitRate = 1.0 / 32;
constexpr uint8_t kMostUses = 7;

bool is_long(Interval bytes) {
  return bytes.end > (bytes.begin / kLineBytes + kMostLinesPerRead) * kLineBytes;
}

uint64_t hash_of(BlockId block, uint32_t line) { return scramble(scramble(raw(block)) + line); }

}  // namespace

/// One page of a frame.
struct LineCache::Set {
  /// `kWays` if the line is missing.
  size_t find(BlockId block, uint32_t line) const {
    size_t way = 0;
    while (way < count && (blocks[way] != block || lines[way] != line)) ++way;
    return way < count ? way : kWays;
  }

  /// The clock's rule: each line that the hand passes loses one of its uses.
  size_t take_way() {
    if (count < kWays) return count++;
    for (;; hand = (hand + 1) % kWays) {
      if (uses[hand] == 0) return std::exchange(hand, (hand + 1) % kWays);
      --uses[hand];
    }
  }

  void put(size_t way, BlockId block, uint32_t line, uint8_t its_uses, const std::byte* from) {
    blocks[way] = block;
    lines[way] = line;
    uses[way] = its_uses;
    std::memmove(bytes[way].data(), from, kLineBytes);
  }

  uint8_t count = 0;
  uint8_t hand = 0;
  std::array<uint8_t, kWays> uses;
  std::array<uint32_t, kWays> lines;
  std::array<BlockId, kWays> blocks;
  alignas(kLineBytes) std::array<std::array<std::byte, kLineBytes>, kWays> bytes;
};

LineCache::LineCache(Context& context, Cache& cache, uint32_t block_bytes, Scope& scope)
    : context_(context),
      cache_(cache),
      scope_(scope),
      sets_per_frame_(block_bytes / sizeof(Set)),
      most_frames_(std::bit_floor(cache.frames() / kFramesOverLines)) {
  static_assert(sizeof(Set) == kPageBytes);
}

/// Doubling the frames leaves a line in its set, or moves it to that of the same place in a new
/// one.
LineCache::Set& LineCache::set_at(uint64_t hash) const {
  auto* const sets = reinterpret_cast<Set*>(frames_[hash & (frames_.size() - 1)].data());
  return sets[(hash >> 32) * sets_per_frame_ >> 32];
}

bool LineCache::contains(BlockId block, Interval bytes) const {
  if (frames_.empty() || is_long(bytes)) return false;
  for (uint32_t line = bytes.begin / kLineBytes; line * kLineBytes < bytes.end; ++line) {
    if (set_at(hash_of(block, line)).find(block, line) == kWays) return false;
  }
  return true;
}

bool LineCache::read(BlockId block, Interval bytes, std::byte* into) {
  if (is_long(bytes)) return false;
  for (uint32_t offset = bytes.begin; offset < bytes.end;) {
    const uint32_t line = offset / kLineBytes;
    const uint64_t hash = hash_of(block, line);
    const size_t way = frames_.empty() ? kWays : set_at(hash).find(block, line);
    if (way == kWays) {
      note_miss(hash);
      return false;
    }
    Set& set = set_at(hash);
    if (set.uses[way] < kMostUses) ++set.uses[way];
    const uint32_t size = std::min(bytes.end, (line + 1) * kLineBytes) - offset;
    std::memcpy(into + (offset - bytes.begin), &set.bytes[way][offset % kLineBytes], size);
    offset += size;
  }
  context_.counters.add(Counter::line_hits);
  return true;
}

void LineCache::note_miss(uint64_t hash) {
  hash = scramble(hash);  // So that the sample is spread over all sets.
  const uint64_t most_lines = most_frames_ * sets_per_frame_ * kWays;
  const uint64_t one_in =
      std::bit_floor(std::clamp<uint64_t>(most_lines / kSampledLines, 1, kMostSampledOneIn));
  if ((hash & (one_in - 1)) != 0 || frames_.size() == most_frames_) return;
  if (sample_.empty()) sample_.resize(most_lines / one_in);
  const auto fingerprint = static_cast<uint16_t>(hash >> 48 | 1);
  const bool is_hit =
      std::exchange(sample_[hash / kMostSampledOneIn % sample_.size()], fingerprint) == fingerprint;
  sample_hit_rate_ += kSampleFading * ((is_hit ? 1 : 0) - sample_hit_rate_);
}

Interval LineCache::widened(Interval bytes) const {
  if (frames_.empty() || is_long(bytes)) return bytes;
  return {bytes.begin / kLineBytes * kLineBytes,
          (bytes.end + kLineBytes - 1) / kLineBytes * kLineBytes};
}

void LineCache::insert(BlockId block, Interval bytes, const std::byte* from) {
  if (should_grow()) grow();
  if (frames_.empty() || is_long(bytes)) return;
  for (uint32_t line = (bytes.begin + kLineBytes - 1) / kLineBytes; line < bytes.end / kLineBytes;
       ++line) {
    Set& set = set_at(hash_of(block, line));
    if (set.find(block, line) != kWays) continue;
    set.put(set.take_way(), block, line, 0, from + (line * kLineBytes - bytes.begin));
    ++inserted_since_growth_;
  }
}

bool LineCache::should_grow() const {
  return sample_hit_rate_ >= kLeastSampleHitRate && frames_.size() < most_frames_ &&
         inserted_since_growth_ >= frames_.size() * sets_per_frame_ * kWays / 4;
}

/// Doubles the frames, unless that would evict a block that is in regular use.
void LineCache::grow() {
  inserted_since_growth_ = 0;
  const size_t before = frames_.size();
  while (frames_.size() < std::max<size_t>(2 * before, 1)) {
    Buffer frame = cache_.try_allocate(/*keep_reused=*/true);
    if (!frame) {
      frames_.resize(before);
      sample_hit_rate_ = 0;
      return;
    }
    for (size_t set = 0; set < sets_per_frame_; ++set) new (frame.data() + set * sizeof(Set)) Set;
    frames_.push_back(std::move(frame));
  }
  context_.counters.add(Counter::frames_borrowed, frames_.size() - before);
  if (before == 0) scope_.spawn(return_frames_on_demand());
  for (const Buffer& frame : std::span(frames_).first(before)) {
    for (Set& old : std::span(reinterpret_cast<Set*>(frame.data()), sets_per_frame_)) {
      for (size_t way = 0, count = std::exchange(old.count, 0); way < count; ++way) {
        Set& set = set_at(hash_of(old.blocks[way], old.lines[way]));
        set.put(set.count++, old.blocks[way], old.lines[way], old.uses[way], old.bytes[way].data());
      }
    }
  }
}

/// The program is entitled to pin every frame of the cache.
Task<> LineCache::return_frames_on_demand() {
  co_await cache_.exhausted().wait();
  context_.counters.add(Counter::frames_recalled);
  frames_.clear();
  most_frames_ = 0;
}

}  // namespace epocharray
