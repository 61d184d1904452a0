#include "storage/store/page_index.h"

#include <algorithm>

#include "base/hash.h"
#include "storage/codec/encoded_block.h"

namespace epocharray::store {
namespace {

constexpr int kCountBits = 16;
/// For each entry, in the tree and in the heap.
constexpr uint64_t kOverheadBytes = 36;

uint32_t word_count(const uint32_t* words) { return words[0] % (1 << kCountBits); }
uint64_t memory_bytes(const uint32_t* words) {
  return word_count(words) * sizeof *words + kOverheadBytes;
}

}  // namespace

PageSums::PageSums(std::span<const std::byte> encoded, size_t block_bytes) : words_(1) {
  uint32_t so_far = 0;
  for (size_t offset = 0; offset < encoded.size(); offset += kPageBytes) {
    so_far =
        checksum(encoded.subspan(offset, std::min(kPageBytes, encoded.size() - offset)), so_far);
    words_.push_back(so_far);
  }
  const size_t pages = words_.size() - 1;
  const std::span<const std::byte> tail = tail_of(encoded, block_bytes);
  EA_CHECK(tail.size() % sizeof(uint32_t) == 0);
  words_.resize(words_.size() + tail.size() / sizeof(uint32_t));
  std::ranges::copy(tail, std::as_writable_bytes(std::span(words_)).last(tail.size()).begin());
  words_[0] = static_cast<uint32_t>(pages << kCountBits | words_.size());
}

PageSums::PageSums(const uint32_t* words) : words_(words, words + word_count(words)) {}

uint32_t PageSums::pages() const { return words_[0] >> kCountBits; }

bool PageSums::describe(Location location) const {
  return pages() == location.slot.run().pages && words_[pages()] == location.checksum;
}

bool PageSums::verify(std::span<const std::byte> encoded, Interval pages) const {
  const uint32_t before = pages.begin == 0 ? 0 : words_[pages.begin / kPageBytes];
  return checksum(encoded.subspan(pages.begin, pages.size()), before) ==
         words_[round_up_to_page(pages.end) / kPageBytes];
}

std::span<const std::byte> PageSums::tail() const {
  return std::as_bytes(std::span(words_).subspan(1 + pages()));
}

std::optional<PageSums> PageIndex::find(Location location) const {
  const auto found = by_first_page_.find(location.slot.first_page);
  if (found == by_first_page_.end()) return std::nullopt;
  PageSums sums(found->second.get());
  if (!sums.describe(location)) return std::nullopt;
  return sums;
}

void PageIndex::insert(Slot slot, const PageSums& sums) {
  erase(slot);
  while (bytes_ >= limit_bytes_ && !by_first_page_.empty()) {
    auto victim = by_first_page_.lower_bound(next_victim_);
    if (victim == by_first_page_.end()) victim = by_first_page_.begin();
    next_victim_ = victim->first + 1;
    erase({victim->first});
  }
  auto words = std::make_unique<uint32_t[]>(sums.words_.size());
  std::ranges::copy(sums.words_, words.get());
  bytes_ += memory_bytes(words.get());
  by_first_page_.emplace(slot.first_page, std::move(words));
}

void PageIndex::erase(Slot slot) {
  const auto found = by_first_page_.find(slot.first_page);
  if (found == by_first_page_.end()) return;
  bytes_ -= memory_bytes(found->second.get());
  by_first_page_.erase(found);
}

}  // namespace epocharray::store
