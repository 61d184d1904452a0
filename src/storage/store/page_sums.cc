#include "storage/store/page_sums.h"

#include <algorithm>
#include <cstring>

#include "storage/store/frame.h"
#include "storage/store/store.h"

namespace epocharray::store {
namespace {

using Kind = DiskRequest::Kind;

/// A job that rewrites its blocks all the time changes a leaf many times within this delay. A crash
/// costs one whole read of each block that was written during it.
constexpr auto kWriteDelay = std::chrono::seconds(30);
/// A full cache is written earlier only once so many words were put for each dirty leaf. That keeps
/// these writes below 0.2% of the blocks' own, however scattered the slots are.
constexpr uint64_t kLeastWordsPerLeaf = 512;
constexpr size_t kMaxParallelWrites = 16;
/// The file grows only while this fraction of the quota is free.
constexpr uint64_t kQuotaOverFreeBytes = 8;

}  // namespace

std::optional<uint32_t> PageSums::find(uint32_t page) const {
  const auto found = leaves_.find(page / kLeafWords);
  if (found == leaves_.end()) return std::nullopt;
  const uint32_t word = found->second->words[page % kLeafWords];
  return word != 0 || found->second->is_loaded ? std::optional(word) : std::nullopt;
}

Task<uint32_t> PageSums::load(uint32_t page) {
  co_await load_leaf(page / kLeafWords);
  co_return find(page).value_or(0);
}

Task<> PageSums::load_leaf(uint32_t number) {
  const DiskRequest request{Kind::read, kPageSumsFile, number * kPageBytes, 0,
                            page_buffer(kPageBytes)};
  std::error_code error;
  if (request.offset < quota_.page_sum_bytes) {
    count(Counter::disk_bytes_read, kPageBytes);
    error = co_await disk_.attempt(request);
  }
  Leaf& leaf = leaf_at(number);
  if (std::exchange(leaf.is_loaded, true) || error) co_return;
  for (const std::byte* stored = request.buffer.data(); uint32_t & word : leaf.words) {
    if (word == 0) std::memcpy(&word, stored, sizeof word);
    stored += sizeof word;
  }
}

PageSums::Leaf& PageSums::leaf_at(uint32_t number) {
  if (const auto found = leaves_.find(number); found != leaves_.end()) return *found->second;
  if (leaves_.size() >= most_leaves_) evict_clean_leaf();
  Leaf& leaf = *(leaves_[number] = std::make_unique<Leaf>());
  leaf.is_loaded = number * kPageBytes >= quota_.page_sum_bytes;
  return leaf;
}

void PageSums::evict_clean_leaf() {
  EA_CHECK(dirty_leaves_ < leaves_.size());
  auto victim = leaves_.lower_bound(next_victim_);
  while (victim == leaves_.end() || victim->second->is_dirty) {
    victim = victim == leaves_.end() ? leaves_.begin() : std::next(victim);
  }
  next_victim_ = victim->first + 1;
  leaves_.erase(victim);
}

void PageSums::put(uint32_t first_page, std::span<const uint32_t> words) {
  words_since_writing_ += words.size();
  for (uint32_t page = first_page; !words.empty();) {
    const size_t count = std::min<size_t>(words.size(), kLeafWords - page % kLeafWords);
    if (make_dirty(page / kLeafWords)) {
      std::ranges::copy(words.first(count), &leaf_at(page / kLeafWords).words[page % kLeafWords]);
    }
    page += count;
    words = words.subspan(count);
  }
  if (dirty_leaves_ >= most_leaves_ * 3 / 4 &&
      words_since_writing_ >= dirty_leaves_ * kLeastWordsPerLeaf) {
    start_writing();
  }
}

/// Returns false if too many leaves are dirty already. Some always stay clean, for readers.
bool PageSums::make_dirty(uint32_t number) {
  const auto found = leaves_.find(number);
  if (found != leaves_.end() && found->second->is_dirty) return true;
  if (dirty_leaves_ >= most_leaves_ * 7 / 8) return false;
  leaf_at(number).is_dirty = true;
  ++dirty_leaves_;
  if (!timer_) timer_ = loop_.after(kWriteDelay, [this] { start_writing(); });
  return true;
}

void PageSums::make_clean(Leaf& leaf) {
  if (std::exchange(leaf.is_dirty, false)) --dirty_leaves_;
}

void PageSums::forget(PageRun run) {
  for (auto leaf = leaves_.lower_bound(run.first / kLeafWords);
       leaf != leaves_.end() && leaf->first <= (run.end() - 1) / kLeafWords; ++leaf) {
    const uint64_t base = uint64_t{leaf->first} * kLeafWords;
    uint32_t* const words = leaf->second->words.data();
    std::fill(words + (std::max<uint64_t>(run.first, base) - base),
              words + std::min<uint64_t>(run.end() - base, kLeafWords), 0);
  }
}

// ---- Writing

void PageSums::start_writing() {
  timer_.reset();
  if (!is_writing_) background_.spawn(write_dirty_leaves());
}

Task<> PageSums::write_dirty_leaves() {
  is_writing_ = true;
  words_since_writing_ = 0;
  std::vector<uint32_t> numbers;
  for (const auto& [number, leaf] : leaves_) {
    if (std::ranges::count(leaf->words, 0) == kLeafWords) make_clean(*leaf);
    if (leaf->is_dirty) numbers.push_back(number);
  }
  try {
    if (!numbers.empty()) co_await extend_file((numbers.back() + 1) * kPageBytes);
    TaskGroup writes(loop_);
    for (const uint32_t number : numbers) {
      writes.spawn(write_leaf(number));
      co_await writes.wait(kMaxParallelWrites - 1);
    }
    co_await writes.wait();
    if (dirty_leaves_ > 0 && !timer_)
      timer_ = loop_.after(kWriteDelay, [this] { start_writing(); });
  } catch (const DiskFailure&) {
    timer_.reset();
  }
  is_writing_ = false;
  written_.notify_all();
}

/// Does nothing if room is short, since blocks need it more.
Task<> PageSums::extend_file(uint64_t bytes) {
  const uint64_t before = quota_.page_sum_bytes;
  const uint64_t most_used_bytes = quota_.limit_bytes - quota_.limit_bytes / kQuotaOverFreeBytes;
  if (bytes <= before || quota_.used_bytes() + bytes - before > most_used_bytes) co_return;
  quota_.page_sum_bytes = bytes;  // In advance, so that nothing else takes the same room.
  DiskRequest request{Kind::allocate, kPageSumsFile, before, bytes - before};
  request.is_for_blocks = true;
  const std::error_code error = co_await disk_.attempt(request);
  if (error) quota_.page_sum_bytes = before;
}

Task<> PageSums::write_leaf(uint32_t number) {
  const auto is_dirty = [&] { return leaves_.contains(number) && leaf_at(number).is_dirty; };
  if (is_dirty() && !leaf_at(number).is_loaded) co_await load_leaf(number);
  if (!is_dirty()) co_return;
  Leaf& leaf = leaf_at(number);
  make_clean(leaf);
  if (number * kPageBytes >= quota_.page_sum_bytes) co_return;
  const DiskRequest request{Kind::write, kPageSumsFile, number * kPageBytes, 0,
                            page_buffer(kPageBytes)};
  std::memcpy(request.buffer.data(), leaf.words.data(), kPageBytes);
  count(Counter::disk_bytes_written, kPageBytes);
  co_await disk_.attempt(request);
}

Task<> PageSums::flush() {
  while (is_writing_) co_await written_.wait();
  start_writing();
  while (is_writing_) co_await written_.wait();
}

Task<> PageSums::erase() {
  leaves_.clear();
  dirty_leaves_ = 0;
  while (is_writing_) co_await written_.wait();
  timer_.reset();
  if (quota_.page_sum_bytes == 0) co_return;
  co_await disk_.truncate(kPageSumsFile, 0);
  // The room is about to be taken elsewhere, and a power loss must not leave it taken twice.
  co_await disk_.sync(kPageSumsFile);
  quota_.page_sum_bytes = 0;
}

}  // namespace epocharray::store
