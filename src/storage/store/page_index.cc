#include "storage/store/page_index.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"

namespace epocharray::store {
namespace {

constexpr size_t kTailHeadWords = 2;
/// For each tail: its head, and its entries in the tree and in the heap.
constexpr uint64_t kTailOverheadBytes = 44;
constexpr uint64_t kLeastSumBytes = 8 * kPageBytes;

/// Turns the running checksum after a block's first `pages` into the word that is stored, and back.
/// This is part of the disk format.
uint32_t mixed(uint32_t word, Location location, uint32_t pages) {
  const uint64_t block = scramble(uint64_t{location.checksum} << 32 | location.slot.bytes);
  return word ^ static_cast<uint32_t>(scramble(block + pages));
}

/// The page of the blocks file whose word is the running checksum at `offset` in the slot. There is
/// none at the slot's ends, where that checksum is known.
std::optional<uint32_t> page_before(Slot slot, uint32_t offset) {
  if (offset == 0 || offset == slot.bytes) return std::nullopt;
  return slot.first_page + offset / kPageBytes - 1;
}

/// `words` are those of the pages before the interval's ends.
std::optional<PageCheck> check_of(Location location, Interval pages,
                                  std::array<uint32_t, 2> words) {
  PageCheck check{pages, 0, location.checksum};
  if (page_before(location.slot, pages.begin)) {
    if (words[0] == 0) return std::nullopt;
    check.before = mixed(words[0], location, pages.begin / kPageBytes);
  }
  if (page_before(location.slot, pages.end)) {
    if (words[1] == 0) return std::nullopt;
    check.after = mixed(words[1], location, pages.end / kPageBytes);
  }
  return check;
}

}  // namespace

RunningChecksums running_checksums(std::span<const std::byte> encoded) {
  RunningChecksums checksums;
  uint32_t so_far = 0;
  for (size_t offset = 0; offset < encoded.size(); offset += kPageBytes) {
    so_far =
        checksum(encoded.subspan(offset, std::min(kPageBytes, encoded.size() - offset)), so_far);
    checksums.push_back(so_far);
  }
  return checksums;
}

bool PageCheck::passes(std::span<const std::byte> encoded) const {
  return checksum(encoded.subspan(pages.begin, pages.size()), before) == after;
}

PageIndex::PageIndex(Loop& loop, WatchedDisk& disk, Quota& quota, Counters* counters,
                     uint64_t written_limit_bytes, uint64_t limit_bytes)
    : limit_bytes_(limit_bytes),
      memory_limit_bytes_(written_limit_bytes),
      sums_(loop, disk, quota, counters) {
  EA_CHECK(written_limit_bytes <= limit_bytes);
  sums_.set_memory_limit(std::max(written_limit_bytes * 3 / 4, kLeastSumBytes));
}

void PageIndex::expect_reads() {
  memory_limit_bytes_ = limit_bytes_;
  sums_.set_memory_limit(std::max(limit_bytes_ * 3 / 4, kLeastSumBytes));
}

void PageIndex::insert(Location location, RunningChecksums checksums) {
  if (checksums.size() == 1 || checksums.back() != location.checksum) return;
  for (uint32_t pages = 1; uint32_t & word : checksums) word = mixed(word, location, pages++);
  sums_.put(location.slot.first_page, checksums);
  evict_tails();
}

std::optional<PageCheck> PageIndex::find_check(Location location, Interval pages) const {
  const auto word_at = [&](uint32_t offset) {
    const std::optional<uint32_t> page = page_before(location.slot, offset);
    return page ? sums_.find(*page).value_or(0) : 0;
  };
  return check_of(location, pages, {word_at(pages.begin), word_at(pages.end)});
}

Task<std::optional<PageCheck>> PageIndex::load_check(Location location, Interval pages) {
  std::array<uint32_t, 2> words{};
  for (size_t end = 0; end < words.size(); ++end) {
    const auto page = page_before(location.slot, end == 0 ? pages.begin : pages.end);
    if (!page) continue;
    std::optional<uint32_t> word = sums_.find(*page);
    if (!word) word = co_await sums_.load(*page);
    words.at(end) = *word;
  }
  evict_tails();
  co_return check_of(location, pages, words);
}

PageIndex::Tail PageIndex::find_tail(Location location) const {
  const auto found = tails_.find(location.slot.first_page);
  if (found == tails_.end() || found->second[0] != location.checksum) return {};
  const auto* tail = reinterpret_cast<const std::byte*>(&found->second[kTailHeadWords]);
  return {tail, tail + found->second[1]};
}

void PageIndex::insert_tail(Location location, std::span<const std::byte> tail) {
  if (tail.empty()) return;
  EA_CHECK(tail.size() % sizeof(uint32_t) == 0);
  erase_tail(location.slot.first_page);
  tail_bytes_ += tail.size() + kTailOverheadBytes;
  evict_tails();
  auto words = std::make_unique<uint32_t[]>(kTailHeadWords + tail.size() / sizeof(uint32_t));
  words[0] = location.checksum;
  words[1] = static_cast<uint32_t>(tail.size());
  std::memcpy(&words[kTailHeadWords], tail.data(), tail.size());
  tails_.emplace(location.slot.first_page, std::move(words));
}

void PageIndex::evict_tails() {
  while (memory_bytes() > memory_limit_bytes_ && !tails_.empty()) {
    auto victim = tails_.lower_bound(next_victim_);
    if (victim == tails_.end()) victim = tails_.begin();
    next_victim_ = victim->first + 1;
    erase_tail(victim->first);
  }
}

void PageIndex::erase_tail(uint32_t first_page) {
  const auto found = tails_.find(first_page);
  if (found == tails_.end()) return;
  tail_bytes_ -= found->second[1] + kTailOverheadBytes;
  tails_.erase(found);
}

void PageIndex::erase(Slot slot) {
  erase_tail(slot.first_page);
  sums_.forget(slot.run());
}

}  // namespace epocharray::store
