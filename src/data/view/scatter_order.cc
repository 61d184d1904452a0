#include "data/view/scatter_order.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

namespace epocharray {
namespace {

using Item = ScatterOrder::Item;

constexpr size_t kMinSliceItems = 1 << 16;
constexpr size_t kMaxSlices = 32;
/// How many indices one call of `next_slice` scans.
constexpr size_t kScanStep = 1 << 21;
constexpr int kDigitBits = 11;
constexpr size_t kDigits = 1 << kDigitBits;
/// Below this, counting digits costs more than comparing.
constexpr size_t kMinRadixItems = 256;

/// A stable sort, by the distance of each index from `lowest`, which has at most `bits` bits.
void radix_sort(std::vector<Item>& items, std::vector<Item>& scratch, uint64_t lowest, int bits) {
  scratch.resize(items.size());
  for (int shift = 0; shift < bits; shift += kDigitBits) {
    const auto digit_of = [&](const Item& item) {
      return (item.index - lowest) >> shift & (kDigits - 1);
    };
    std::array<size_t, kDigits> starts{};
    for (const Item& item : items) ++starts[digit_of(item)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), size_t{0});
    for (const Item& item : items) scratch[starts[digit_of(item)]++] = item;
    items.swap(scratch);
  }
}

}  // namespace

ScatterOrder::ScatterOrder(std::span<const uint64_t> indices)
    : indices_(indices), slice_items_(std::max(kMinSliceItems, indices.size() / kMaxSlices)) {
  const auto [lowest, highest] = std::ranges::minmax(indices);
  lowest_ = lowest;
  highest_ = highest;
  items_.reserve(std::min(indices.size(), slice_items_));
  if (indices.size() > slice_items_) {
    group_by_index();
    return;
  }
  group_starts_ = {0, highest_ - lowest_ + 1};
  for (const uint64_t index : indices) items_.push_back({index, items_.size()});
  sort_items();
}

/// Joins the bins of a histogram of the indices into groups, each of which fits in a slice. A bin
/// that is larger than a slice by itself is handed out as several slices.
void ScatterOrder::group_by_index() {
  const int shift = std::max(0, static_cast<int>(std::bit_width(highest_ - lowest_)) - kDigitBits);
  std::vector<size_t> counts(kDigits);
  for (const uint64_t index : indices_) ++counts[(index - lowest_) >> shift];
  group_starts_ = {0};
  size_t items = 0;
  for (uint64_t bin = 0; bin < kDigits; ++bin) {
    if (items > 0 && counts[bin] > 0 && items + counts[bin] > slice_items_) {
      group_starts_.push_back(bin << shift);
      items = 0;
    }
    items += counts[bin];
  }
  group_starts_.push_back(highest_ - lowest_ + 1);
}

void ScatterOrder::rewind() { group_ = position_ = 0; }

std::span<const Item> ScatterOrder::next_slice() {
  if (indices_.size() <= slice_items_) {
    ++group_;
    return items_;
  }
  if (std::exchange(is_handed_out_, false) || position_ == 0) items_.clear();
  const uint64_t first = lowest_ + group_starts_[group_];
  const uint64_t width = group_starts_[group_ + 1] - group_starts_[group_];
  const size_t end = std::min(indices_.size(), position_ + kScanStep);
  size_t position = position_;
  for (; position < end; ++position) {
    if (indices_[position] - first >= width) continue;
    if (items_.size() == slice_items_) break;
    items_.push_back({indices_[position], position});
  }
  position_ = position;
  if (position == indices_.size()) {
    position_ = 0;
    ++group_;
  } else if (position == end) {
    return {};
  }
  sort_items();
  is_handed_out_ = true;
  return items_;
}

void ScatterOrder::sort_items() {
  if (items_.size() < kMinRadixItems) {
    std::ranges::stable_sort(items_, {}, &Item::index);
  } else if (!std::ranges::is_sorted(items_, {}, &Item::index)) {
    const auto [lowest, highest] = std::ranges::minmax(items_, {}, &Item::index);
    radix_sort(items_, scratch_, lowest.index,
               static_cast<int>(std::bit_width(highest.index - lowest.index)));
  }
  size_t kept = 0;
  for (const Item& item : items_) {
    if (kept > 0 && items_[kept - 1].index == item.index) --kept;
    items_[kept++] = item;
  }
  items_.resize(kept);
}

}  // namespace epocharray
