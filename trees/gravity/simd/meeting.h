// Lists of the sources that some targets have to deal with.
#pragma once

#include "trees/gravity/simd/lanes.h"

namespace epocharray::trees::gravity {
namespace {

using Shifts = std::span<const Position>;

struct Meeting {
  const Cell* source;
  /// Of the source's centre from the origin of the targets' positions.
  std::array<float, 3> offset;
  std::uint16_t lanes;  ///< The targets that it holds for.
  std::uint16_t image;  ///< An index of CellCache::shifts.

  EA_INLINE static Meeting of(const Cell& source, const Cell& origin, Mask lanes) {
    return {&source,
            {static_cast<float>(source.centre[0] - origin.centre[0]),
             static_cast<float>(source.centre[1] - origin.centre[1]),
             static_cast<float>(source.centre[2] - origin.centre[2])},
            static_cast<std::uint16_t>(lanes),
            0};
  }

  EA_INLINE static Meeting of(const Cell& source, const Cell& origin, Mask lanes,
                              std::uint16_t image, Shifts shifts) {
    if (image == 0) [[likely]]
      return of(source, origin, lanes);
    const auto offset = [&](int axis) EA_INLINE {
      return static_cast<float>(source.centre[axis] - origin.centre[axis] + shifts[image][axis]);
    };
    return {&source, {offset(0), offset(1), offset(2)}, static_cast<std::uint16_t>(lanes), image};
  }
};

using Meetings = std::span<const Meeting>;

EA_INLINE inline void in_chunks(Meetings meetings, std::size_t most, const auto& visit) {
  for (std::size_t first = 0; first < meetings.size(); first += most) {
    visit(meetings.subspan(first, std::min(most, meetings.size() - first)));
  }
}

/// Is appended to without branches: write past the end, and then perhaps move the end.
class MeetingList {
 public:
  Meetings all() const { return {slots_.data(), size_}; }
  std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

  /// The end, with room for `more`. Give the new end to `set_end`.
  EA_INLINE Meeting* end_with_room(std::size_t more) {
    if (size_ + more > room_) slots_.resize(room_ = 2 * (size_ + more));
    return slots_.data() + size_;
  }
  void set_end(const Meeting* end) { size_ = end - slots_.data(); }

  void append(Meetings meetings) {
    set_end(std::copy(meetings.begin(), meetings.end(), end_with_room(meetings.size())));
  }

  void assign(Meetings meetings) {
    clear();
    append(meetings);
  }

  /// Becomes the same sources, for so many targets with another origin.
  void assign_from(Meetings meetings, const Cell& origin, int lanes, Shifts shifts) {
    clear();
    Meeting* end = end_with_room(meetings.size());
    for (const Meeting& meeting : meetings) {
      *end++ = Meeting::of(*meeting.source, origin, first_lanes(lanes), meeting.image, shifts);
    }
    set_end(end);
  }

 private:
  std::vector<Meeting> slots_;
  std::size_t size_ = 0;
  std::size_t room_ = 0;
};

/// Hands each lane the meetings that hold for it.
class LaneFilter {
 public:
  /// `meetings` must stay as they are while this is used.
  void assign(Meetings meetings) {
    meetings_ = meetings;
    if (masks_.size() < meetings.size() + kWord) masks_.resize(2 * meetings.size() + kWord);
    std::uint16_t* mask = masks_.data();
    for (const Meeting& meeting : meetings) *mask++ = meeting.lanes;
    std::fill_n(mask, kWord, 0);
  }

  /// Valid until the next call.
  Meetings of(int lane) {
    chosen_.clear();
    Meeting* end = chosen_.end_with_room(meetings_.size());
    const Meetings meetings = meetings_;
    const std::uint16_t* masks = masks_.data();
    for (std::size_t first = 0; first < meetings.size(); first += kWord) {
      std::uint64_t left =
          having(masks + first, lane) | std::uint64_t{having(masks + first + 32, lane)} << 32;
      for (; left != 0; left &= left - 1) *end++ = meetings[first + __builtin_ctzll(left)];
    }
    chosen_.set_end(end);
    return chosen_.all();
  }

 private:
  static constexpr std::size_t kWord = 64;

  Meetings meetings_;
  std::vector<std::uint16_t> masks_;
  MeetingList chosen_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
