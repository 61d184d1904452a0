// Lists of the sources that some targets have to deal with.
#pragma once

#include "trees/gravity/simd/lanes.h"

namespace epocharray::trees::gravity {
namespace {

using Shifts = std::span<const Position>;

struct Interaction {
  const Cell* source;
  /// Of the source's centre from the origin of the targets' positions.
  std::array<float, 3> offset;
  std::uint16_t lanes;  ///< The targets to which it applies.
  std::uint16_t image;  ///< An index of CellCache::shifts.

  EA_INLINE static Interaction of(const Cell& source, const Cell& origin, Mask lanes) {
    return {&source,
            {static_cast<float>(source.centre[0] - origin.centre[0]),
             static_cast<float>(source.centre[1] - origin.centre[1]),
             static_cast<float>(source.centre[2] - origin.centre[2])},
            static_cast<std::uint16_t>(lanes),
            0};
  }

  EA_INLINE static Interaction of(const Cell& source, const Cell& origin, Mask lanes,
                                  std::uint16_t image, Shifts shifts) {
    if (image == 0) [[likely]]
      return of(source, origin, lanes);
    const auto offset = [&](int axis) EA_INLINE {
      return static_cast<float>(
          toward_image(origin.centre[axis], source.centre[axis], shifts[image][axis]));
    };
    return {&source, {offset(0), offset(1), offset(2)}, static_cast<std::uint16_t>(lanes), image};
  }
};

using Interactions = std::span<const Interaction>;

EA_INLINE inline void in_chunks(Interactions interactions, std::size_t most, const auto& visit) {
  for (std::size_t first = 0; first < interactions.size(); first += most) {
    visit(interactions.subspan(first, std::min(most, interactions.size() - first)));
  }
}

/// A list that can be appended to without branches: write past the end, and then move the end only
/// if the entry is wanted.
class InteractionList {
 public:
  Interactions all() const { return {slots_.data(), size_}; }
  std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

  /// The end, with room for `more`. Give the new end to `set_end`.
  EA_INLINE Interaction* end_with_room(std::size_t more) {
    if (size_ + more > room_) slots_.resize(room_ = 2 * (size_ + more));
    return slots_.data() + size_;
  }
  void set_end(const Interaction* end) { size_ = end - slots_.data(); }

  void append(Interactions interactions) {
    set_end(
        std::copy(interactions.begin(), interactions.end(), end_with_room(interactions.size())));
  }

  void assign(Interactions interactions) {
    clear();
    append(interactions);
  }

  /// Copies the interactions, for `lanes` targets with another origin.
  void assign_from(Interactions interactions, const Cell& origin, int lanes, Shifts shifts) {
    clear();
    Interaction* end = end_with_room(interactions.size());
    for (const Interaction& interaction : interactions) {
      *end++ = Interaction::of(*interaction.source, origin, first_lanes(lanes), interaction.image,
                               shifts);
    }
    set_end(end);
  }

 private:
  std::vector<Interaction> slots_;
  std::size_t size_ = 0;
  std::size_t room_ = 0;
};

/// Gives each lane the interactions that apply to it.
class LaneFilter {
 public:
  /// `interactions` must stay as they are while this is used.
  void assign(Interactions interactions) {
    interactions_ = interactions;
    if (masks_.size() < interactions.size() + kWord) masks_.resize(2 * interactions.size() + kWord);
    std::uint16_t* mask = masks_.data();
    for (const Interaction& interaction : interactions) *mask++ = interaction.lanes;
    std::fill_n(mask, kWord, 0);
  }

  /// Valid until the next call.
  Interactions of(int lane) {
    chosen_.clear();
    Interaction* end = chosen_.end_with_room(interactions_.size());
    const Interactions interactions = interactions_;
    const std::uint16_t* masks = masks_.data();
    for (std::size_t first = 0; first < interactions.size(); first += kWord) {
      std::uint64_t left =
          having(masks + first, lane) | std::uint64_t{having(masks + first + 32, lane)} << 32;
      for (; left != 0; left &= left - 1) *end++ = interactions[first + __builtin_ctzll(left)];
    }
    chosen_.set_end(end);
    return chosen_.all();
  }

 private:
  static constexpr std::size_t kWord = 64;

  Interactions interactions_;
  std::vector<std::uint16_t> masks_;
  InteractionList chosen_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
