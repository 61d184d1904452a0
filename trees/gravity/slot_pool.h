// Memory for the children of opened cells.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "trees/gravity/cell.h"

namespace epocharray::trees::gravity {

/// Slots of one size, each of which holds what lies below one cell. When they run out, the least
/// recently used cells are closed. `Slot` has a member `const Cell* parent`. Not thread-safe.
template <class Slot>
class SlotPool {
 public:
  /// `memory` must outlive the pool, which touches only as much of it as it needs.
  explicit SlotPool(std::span<std::byte> memory) {
    void* first = memory.data();
    std::size_t bytes = memory.size();
    std::align(alignof(Slot), sizeof(Slot), first, bytes);
    unused_ = {static_cast<Slot*>(first), bytes / sizeof(Slot)};
    slots_.reserve(unused_.size());
  }

  /// Returns whether a slot is free. If none is, it first calls `close` for some of the cells that
  /// were last used before `now`. `close` must `release` the cell's slot.
  bool make_room(std::uint64_t now, const auto& close) {
    if (!free_.empty() || !unused_.empty()) return true;
    if (now == full_at_ && slots_.size() < look_again_from_) return false;
    uses_.clear();
    for (const Slot* slot : slots_) {
      if (slot->parent->last_use < now) uses_.push_back(slot->parent->last_use);
    }
    // A scan of all slots is only worthwhile if it frees a fair share of them.
    if (uses_.size() <= slots_.size() / kSlotsOverLeastFreed) {
      full_at_ = now;
      look_again_from_ = slots_.size() + slots_.size() / kSlotsOverLeastFreed;
      return false;
    }
    const auto newest = uses_.begin() + std::min(slots_.size() / kSlotsOverFreed, uses_.size() - 1);
    std::ranges::nth_element(uses_, newest);
    for (const Slot* slot : slots_) {
      if (slot->parent != nullptr && slot->parent->last_use <= *newest) close(*slot->parent);
    }
    return true;
  }

  /// Takes from the heap if no slot is free.
  Slot& take(const Cell& parent) {
    if (free_.empty()) {
      free_.push_back(
          slots_.emplace_back(unused_.empty() ? &overflow_.emplace_back() : &unused_[0]));
      unused_ = unused_.subspan(!unused_.empty());
    }
    Slot& slot = *free_.back();
    free_.pop_back();
    slot.parent = &parent;
    return slot;
  }

  /// `children` are the first member of a slot.
  void release(const Cell* children) {
    free_.emplace_back(reinterpret_cast<Slot*>(const_cast<Cell*>(children)))->parent = nullptr;
  }

  std::size_t overflow_bytes() const { return overflow_.size() * sizeof(Slot); }

 private:
  static constexpr std::size_t kSlotsOverFreed = 8;
  static constexpr std::size_t kSlotsOverLeastFreed = 32;

  std::span<Slot> unused_;
  std::deque<Slot> overflow_;
  std::vector<Slot*> slots_;  // All that have ever been taken.
  std::vector<Slot*> free_;
  std::vector<std::uint64_t> uses_;  // Scratch space, kept to reuse its memory.
  // The time at which a scan last found too few cells to close. While the time is still the same,
  // the next scan waits until the pool has `look_again_from_` slots.
  std::uint64_t full_at_ = 0;
  std::size_t look_again_from_ = 0;
};

}  // namespace epocharray::trees::gravity
