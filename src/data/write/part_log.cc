#include "data/write/part_log.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace epocharray {
namespace {

/// A slot of the hash table, its share of the empty ones, and what malloc adds to a vector.
constexpr size_t kIndexBytesPerBlock = 128;
constexpr size_t kIndexBytesPerChunk = 16;
/// The spill pages may take an eighth of the disk's quota.
constexpr uint64_t kQuotaDivisor = 8;
/// A chunk that is smaller than a page divided by this is not worth a disk read of its own. Its
/// block waits until the whole log is merged.
constexpr size_t kLargeChunkDivisor = 32;
constexpr size_t kFewRuns = 8;

/// Which bytes of a block have been filled.
class Coverage {
 public:
  explicit Coverage(uint32_t block_bytes) : words_(block_bytes / 64) {}

  void add(uint32_t begin, uint32_t end) {
    while (begin < end) {
      const uint32_t count = std::min(end - begin, 64 - begin % 64);
      words_[begin / 64] |= ~uint64_t{0} >> (64 - count) << (begin % 64);
      begin += count;
    }
  }
  IntervalSet gaps() const {
    IntervalSet gaps;
    for (uint32_t word = 0; word < words_.size(); ++word) {
      for (uint64_t empty = ~words_[word]; empty != 0;) {
        const uint32_t first = std::countr_zero(empty);
        const uint32_t end = first + std::countr_one(empty >> first);
        gaps.add({64 * word + first, 64 * word + end});
        empty = end == 64 ? 0 : empty >> end << end;
      }
    }
    return gaps;
  }

 private:
  std::vector<uint64_t> words_;
};

}  // namespace

PartLog::PartLog(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache,
                 size_t index_bytes, Scope& scope)
    : context_(context),
      cache_(cache),
      scope_(scope),
      block_bytes_(static_cast<uint32_t>(reserve.buffer_bytes())),
      max_index_bytes_(index_bytes),
      pages_(context, spill, reserve, cache, scope) {
  scope.spawn(return_frames_on_demand());
}

// ---- Appending

PartLog::Appended PartLog::try_append(Fragment fragment) {
  const auto size = static_cast<uint32_t>(fragment.parts.size());
  if (filling_ && filling_->used_bytes + size + sizeof(Chunk) > block_bytes_) stop_filling();
  if (!filling_) {
    const std::optional<LogPages::Id> page = pages_.try_make_fresh();
    if (!page) return Appended::no_room;
    filling_ = Filling{*page};
    most_fresh_pages_ = std::max(most_fresh_pages_, pages_.fresh_pages());
  }
  uint64_t data_bytes = 0;
  uint64_t parts = 0;
  for_each_part(fragment.parts, block_bytes_, [&](uint32_t, std::string_view bytes) {
    data_bytes += bytes.size();
    ++parts;
  });
  context_.counters.add(Counter::parts_logged, parts);

  const Chunk chunk{filling_->page, filling_->used_bytes, size};
  std::byte* const place = pages_.find(chunk.page) + chunk.offset;
  std::memcpy(place, fragment.parts.data(), size);
  std::memset(place + size, 0, sizeof(Chunk));
  filling_->used_bytes += size + sizeof(Chunk);
  pages_.retain(chunk.page);

  Logged& logged = index_[fragment.block];
  if (const Chunk last = std::exchange(logged.last_fresh, chunk); logged.first_fresh.size == 0) {
    logged.first_fresh = chunk;
  } else {
    std::memcpy(pages_.find(last.page) + last.offset + last.size, &chunk, sizeof chunk);
  }
  const uint64_t before = std::exchange(logged.data_bytes, logged.data_bytes + data_bytes);
  if (before >= block_bytes_ || logged.data_bytes < block_bytes_) {
    return before == 0 ? Appended::first : Appended::logged;
  }
  if (logged.spilled.empty()) return Appended::complete_in_memory;
  const auto is_large = [&](Chunk one) { return one.size >= block_bytes_ / kLargeChunkDivisor; };
  return logged.spilled.size() <= kFewRuns && std::ranges::all_of(logged.spilled, is_large)
             ? Appended::complete_on_disk
             : Appended::logged;
}

void PartLog::stop_filling() {
  if (const auto filling = std::exchange(filling_, std::nullopt)) pages_.release(filling->page);
}

Task<> PartLog::make_room() {
  const size_t fresh_pages = pages_.fresh_pages();
  if (!is_spilling_) scope_.spawn(spill());
  if (pages_.fresh_pages() >= fresh_pages) co_await pages_.wait_for_change();
}

Task<> PartLog::wait_for_spill() {
  const uint64_t spill = spills_begun_;
  while (is_spilling_ && spills_begun_ == spill) co_await pages_.wait_for_change();
}

// ---- Spilling

Task<> PartLog::spill() {
  is_spilling_ = true;
  ++spills_begun_;
  stop_filling();
  std::optional<Filling> out;
  const std::vector<BlockId> ascending = blocks();
  for (const BlockId block : ascending) {
    // A replay may take the block during any wait.
    for (auto found = index_.find(block);
         found != index_.end() && found->second.first_fresh.size > 0; found = index_.find(block)) {
      if (out && move_fresh_chunks(found->second, *out)) break;
      if (out) pages_.write_out(out->page);
      const LogPages::Id page = co_await pages_.make_spill_page();
      out = Filling{page};
    }
  }
  if (out) {
    pages_.write_out(out->page);
    context_.counters.add(Counter::log_runs_spilled);
    pages_.notify();
  }
  is_spilling_ = false;
}

/// Moves the block's fresh chunks to a spill page. Returns whether all of them fitted.
bool PartLog::move_fresh_chunks(Logged& logged, Filling& out) {
  std::byte* const page = pages_.find(out.page);
  Chunk joined{out.page, out.used_bytes};
  Chunk& chunk = logged.first_fresh;
  while (chunk.size > 0 && joined.offset + joined.size + chunk.size <= block_bytes_) {
    std::memcpy(page + joined.offset + joined.size, parts_of(chunk).data(), chunk.size);
    joined.size += chunk.size;
    pages_.release(std::exchange(chunk, next_fresh(chunk)).page);
  }
  if (joined.size > 0) {
    out.used_bytes += joined.size;
    pages_.retain(out.page);
    logged.spilled.push_back(joined);
    ++spilled_chunks_;
  }
  return chunk.size == 0;
}

/// The program is entitled to pin every frame of the cache. When it runs out of frames, the log
/// gives back those that it has borrowed.
Task<> PartLog::return_frames_on_demand() {
  for (;;) {
    co_await cache_.exhausted().wait();
    while (!pages_.return_frames()) {
      context_.counters.add(Counter::frames_recalled);
      co_await make_room();
    }
  }
}

// ---- Taking blocks out

std::string_view PartLog::parts_of(Chunk chunk) {
  return {reinterpret_cast<const char*>(pages_.find(chunk.page)) + chunk.offset, chunk.size};
}

PartLog::Chunk PartLog::next_fresh(Chunk chunk) {
  Chunk next;
  std::memcpy(static_cast<void*>(&next), parts_of(chunk).data() + chunk.size, sizeof next);
  return next;
}

PartLog::Logged PartLog::take(BlockId block) {
  auto found = index_.extract(block);
  if (!found) return {};
  spilled_chunks_ -= found.mapped().spilled.size();
  return std::move(found.mapped());
}

Task<IntervalSet> PartLog::replay(BlockId block, Buffer contents) {
  const Logged logged = take(block);
  Coverage filled(block_bytes_);
  const auto copy = [&](uint32_t offset, std::string_view bytes) {
    std::memcpy(contents.data() + offset, bytes.data(), bytes.size());
    filled.add(offset, offset + static_cast<uint32_t>(bytes.size()));
  };
  for (const Chunk chunk : logged.spilled) {
    if (pages_.find(chunk.page) == nullptr) co_await pages_.load(chunk.page);
    for_each_part(parts_of(chunk), block_bytes_, copy);
    pages_.release(chunk.page);
  }
  for (Chunk chunk = logged.first_fresh; chunk.size > 0;) {
    for_each_part(parts_of(chunk), block_bytes_, copy);
    pages_.release(std::exchange(chunk, next_fresh(chunk)).page);
  }
  co_return filled.gaps();
}

void PartLog::forget(BlockId block) {
  const Logged logged = take(block);
  for (const Chunk chunk : logged.spilled) pages_.release(chunk.page);
  for (Chunk chunk = logged.first_fresh; chunk.size > 0;) {
    pages_.release(std::exchange(chunk, next_fresh(chunk)).page);
  }
}

Task<> PartLog::close() {
  stop_filling();
  while (is_spilling_ || pages_.is_writing()) co_await pages_.wait_for_change();
}

std::vector<BlockId> PartLog::blocks() const {
  std::vector<BlockId> blocks;
  blocks.reserve(index_.size());
  for (const auto& [block, logged] : index_) blocks.push_back(block);
  std::ranges::sort(blocks);
  return blocks;
}

// ---- Limits

double PartLog::load() const {
  const size_t index_bytes =
      index_.size() * kIndexBytesPerBlock + spilled_chunks_ * kIndexBytesPerChunk;
  const uint64_t disk_bytes = pages_.spill_pages() * block_bytes_;
  return std::max(static_cast<double>(index_bytes) / static_cast<double>(max_index_bytes_),
                  static_cast<double>(disk_bytes * kQuotaDivisor) /
                      static_cast<double>(context_.settings.disk_bytes));
}

/// Merging the whole log keeps one page of each run in memory, so the merge should start before
/// there are more runs than pages fit. The number of runs that matter is estimated as the mean
/// number of spilled chunks per block.
bool PartLog::wants_merging() const {
  return load() >= 0.75 || spilled_chunks_ > index_.size() * std::max(kFewRuns, most_fresh_pages_);
}

}  // namespace epocharray
