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

  /// Becomes the meetings that hold for `lane`.
  void assign_lane(Meetings meetings, int lane) {
    clear();
    Meeting* end = end_with_room(meetings.size());
    for (const Meeting& meeting : meetings) {
      *end = meeting;
      end += meeting.lanes >> lane & 1;
    }
    set_end(end);
  }

  /// Becomes the same sources, for all lanes of targets with another origin.
  void assign_from(Meetings meetings, const Cell& origin, Shifts shifts) {
    clear();
    Meeting* end = end_with_room(meetings.size());
    for (const Meeting& meeting : meetings) {
      *end++ = Meeting::of(*meeting.source, origin, kAllLanes, meeting.image, shifts);
    }
    set_end(end);
  }

 private:
  std::vector<Meeting> slots_;
  std::size_t size_ = 0;
  std::size_t room_ = 0;
};

}  // namespace
}  // namespace epocharray::trees::gravity
