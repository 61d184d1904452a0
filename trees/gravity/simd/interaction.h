// Lists of the sources that some targets have to deal with.
#pragma once

#include "trees/gravity/simd/cell_columns.h"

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

/// Lists grow by so many entries more than they need. A vector's capacity still doubles, but only
/// its size is filled with zeros, and so takes memory.
constexpr std::size_t kSpareEntries = 256;

/// A list whose room is made once for many entries.
class InteractionList {
 public:
  Interactions all() const { return {slots_.data(), size_}; }
  std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

  /// The end, with room for `more`. Give the new end to `set_end`.
  EA_INLINE Interaction* end_with_room(std::size_t more) {
    if (size_ + more > room_) slots_.resize(room_ = size_ + more + kSpareEntries);
    return slots_.data() + size_;
  }
  void set_end(const Interaction* end) { size_ = end - slots_.data(); }

  /// The entries, followed by a register's worth that apply to no target. It must not be empty.
  EA_INLINE const Interaction* padded() {
    Interaction idle = slots_[0];
    idle.lanes = 0;
    std::fill_n(end_with_room(kWidth), kWidth, idle);
    return slots_.data();
  }

  void append(const auto& interactions) {
    Interaction* end = end_with_room(interactions.size());
    for (const Interaction& interaction : interactions) *end++ = interaction;
    set_end(end);
  }

  void assign(Interactions interactions) {
    clear();
    append(interactions);
  }

  /// Copies the interactions, for `lanes` targets with another origin.
  void assign_from(const auto& interactions, const Cell& origin, int lanes, Shifts shifts) {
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

/// Some entries of a list, by their places in it.
struct Sources {
  struct Iterator {
    const Interaction* list;
    const std::uint32_t* place;

    EA_INLINE const Interaction& operator*() const { return list[*place]; }
    EA_INLINE void operator++() { ++place; }
    EA_INLINE bool operator!=(const Iterator& other) const { return place != other.place; }
  };

  const Interaction* list;
  std::span<const std::uint32_t> places;

  std::size_t size() const { return places.size(); }
  EA_INLINE const Interaction& operator[](std::size_t i) const { return list[places[i]]; }
  Iterator begin() const { return {list, places.data()}; }
  Iterator end() const { return {list, places.data() + size()}; }
};

EA_INLINE inline void in_chunks(Sources sources, std::size_t most, const auto& visit) {
  for (std::size_t first = 0; first < sources.size(); first += most) {
    visit(Sources{sources.list,
                  sources.places.subspan(first, std::min(most, sources.size() - first))});
  }
}

/// Some entries of a list, each with the targets for which it was selected. The two are columns,
/// so that a register of them is filed or filtered at once.
class Selection {
 public:
  /// `list` must outlive this.
  explicit Selection(const InteractionList& list) : list_(list) {}

  std::size_t size() const { return size_; }
  void clear() { size_ = 0; }

  EA_INLINE void make_room(std::size_t more) {
    if (size_ + more + kWidth <= places_.size()) return;
    places_.resize(size_ + more + kWidth + kSpareEntries);
    lanes_.resize(places_.size());
  }
  /// Appends those `places` whose `lanes` are not 0. There must be room.
  EA_INLINE void add(Integers places, Integers lanes) {
    const Mask kept = sharing(lanes, lanes);
    const std::size_t end = size_;
    store_compressed(kept, places, &places_[end]);
    store_compressed(kept, lanes, &lanes_[end]);
    size_ = end + __builtin_popcount(kept);
  }
  void push_back(std::uint32_t place, Mask lanes) {
    make_room(1);
    places_[size_] = place;
    lanes_[size_++] = lanes;
  }
  /// Call it after the last addition. Whole registers can then be read, in which the entries past
  /// the end apply to no target.
  void pad() {
    make_room(0);
    std::fill_n(&places_[size_], kWidth, 0);
    std::fill_n(&lanes_[size_], kWidth, 0);
  }

  Sources all() const { return {list_.all().data(), {places_.data(), size_}}; }
  EA_INLINE const Interaction& operator[](std::size_t i) const {
    return list_.all().data()[places_[i]];
  }
  EA_INLINE Mask lanes_of(std::size_t i) const { return lanes_[i]; }
  EA_INLINE Integers lanes_from(std::size_t first) const { return load<Integers>(&lanes_[first]); }

  /// The entries for the target in that lane. They are valid as long as `places` is unchanged.
  Sources of(int lane, std::vector<std::uint32_t>& places) const {
    if (places.size() < places_.size()) places.resize(places_.size());
    const std::uint32_t *from = places_.data(), *lanes = lanes_.data();
    std::uint32_t* end = places.data();
    for (std::size_t first = 0, size = size_; first < size; first += kWidth) {
      const Mask chosen = sharing(load<Integers>(lanes + first), Integers{} + (1 << lane));
      store_compressed(chosen, load<Integers>(from + first), end);
      end += __builtin_popcount(chosen);
    }
    return {list_.all().data(), {places.data(), end}};
  }

  /// `other` is not the list that the entries are in.
  void append_to(InteractionList& other) const {
    Interaction* end = other.end_with_room(size_);
    const std::uint32_t* lanes = lanes_.data();
    for (const Interaction& interaction : all()) {
      *end = interaction;
      end++->lanes = *lanes++;
    }
    other.set_end(end);
  }

 private:
  const InteractionList& list_;
  std::vector<std::uint32_t> places_, lanes_;
  std::size_t size_ = 0;
};

/// What an opening test needs of a register of sources.
struct Candidates {
  EA_INLINE explicit Candidates(const Interaction* first) {
    static_assert(offsetof(Interaction, lanes) == offsetof(Interaction, offset) + 12);
    static_assert(offsetof(Cell, divisible) == offsetof(Cell, leaf_points) + 2 &&
                  offsetof(Cell, stored) == offsetof(Cell, leaf_points) + 3 &&
                  std::endian::native == std::endian::little);
    const auto cell_of = [&](int lane) EA_INLINE -> const Cell& { return *first[lane].source; };
    Register words[4];
    load_columns([&](int lane) EA_INLINE { return &first[lane].offset; }, words);
    unroll<0, 3>([&](auto i) EA_INLINE { offset[i] = words[i]; });
    targets = Integers(words[3]) & static_cast<int>(kAllLanes);
    cells.load_sizes(cell_of);
    load_columns([&](int lane) EA_INLINE { return &cell_of(lane).leaf_points; }, words);
    traits = Integers(words[0]);
  }

  /// Those that any of the sources applies to.
  EA_INLINE Mask all_targets() const {
    return trees::fold(targets, [](auto a, auto b) EA_INLINE { return a | b; });
  }

  // Each of these is -1 where it holds, and else 0.
  EA_INLINE Integers above_leaves() const { return (traits & 0xffff) == 0; }
  EA_INLINE Integers divisible() const { return (traits & 1 << 16) != 0; }
  EA_INLINE Integers stored() const { return (traits & 1 << 24) != 0; }

  Register offset[3];
  Integers targets;   ///< Interaction::lanes.
  Integers traits;    ///< Cell::leaf_points, `divisible` and `stored`.
  CellColumns cells;  ///< Without the moments.
};

/// For each of the Candidates, the targets that take its multipole, those that it is too close to,
/// and those that get its children.
struct Verdict {
  Integers far, close, opening;
};

}  // namespace
}  // namespace epocharray::trees::gravity
