// The neighbours that the first pass has chosen, measured in float64.
#pragma once

#include "trees/knn/simd/key_pack.h"
#include "trees/simd/metric.h"

namespace epocharray::trees {
namespace {

/// An array that is not initialized, so that only the part in use takes memory.
template <class T>
class Room {
 public:
  /// The contents may be lost.
  void make_room(std::size_t size) {
    if (size <= size_) return;
    items_.reset();  // Free the old memory before allocating the new.
    size_ = 0;
    items_ = std::make_unique_for_overwrite<T[]>(size * 17 / 16);
    size_ = size * 17 / 16;
  }
  T& operator[](std::size_t index) const { return items_[index]; }

 private:
  std::unique_ptr<T[]> items_;
  std::size_t size_ = 0;
};

/// Holds blocks of kLanes queries, one in each lane. Lanes are counted through all blocks.
class MeasuredLists {
 public:
  explicit MeasuredLists(const SearchSettings& settings)
      : k_(settings.k), excludes_self_(settings.exclude_self), keeps_lists_(settings.keeps_lists) {}

  void start(std::size_t most_lanes) {
    places_.make_room((keeps_lists_ ? most_lanes / kLanes : 1) * k_);
    if (!keeps_lists_) neighbourhoods_.make_room(most_lanes);
    blocks_ = 0;
  }
  std::size_t size() const { return blocks_ * kLanes; }

  /// Adds a block. `chosen(place)` returns the points at that place of the queries' lists, which
  /// mean something only in the `decided` lanes.
  [[gnu::always_inline]] void add(const PointsInLanes& own, unsigned decided, const auto& metric,
                                  auto chosen) {
    Place self, *const places = &places_[keeps_lists_ ? blocks_ * k_ : 0];
    Reals previous = broadcast(-1);
    unsigned disordered = 0;
    const std::size_t first = excludes_self_, end = first + k_;
    for (std::size_t place = 0; place < end; ++place) {
      const PointsInLanes sources = chosen(place);
      Reals sum{};
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Reals apart = metric.apart(own.position[axis] - sources.position[axis], axis);
        sum += apart * apart;
      }
      Place& to = place < first ? self : places[place - first];
      std::memcpy(to.squared_distances, &sum, sizeof sum);
      std::memcpy(to.ids, &sources.id, sizeof sources.id);
      disordered |= bits_of(at_most(sum, previous));
      previous = sum;
    }
    // The float32 keys nearly always give the right order already, with the query itself first.
    for (std::size_t lane = 0; excludes_self_ && lane < kLanes; ++lane)
      disordered |= unsigned{self.ids[lane] != static_cast<std::uint64_t>(own.id[lane])} << lane;
    for (unsigned left = disordered & decided & ((1 << kLanes) - 1); left != 0; left &= left - 1)
      sort(self, places, std::countr_zero(left), own.id[std::countr_zero(left)]);
    if (!keeps_lists_) sum_up(places, &neighbourhoods_[size()]);
    ++blocks_;
  }

  /// Valid until the next call.
  std::span<const Neighbour> neighbours(std::size_t lane) {
    EA_CHECK(keeps_lists_);
    const Place* places = &places_[lane / kLanes * k_];
    prefetch_after(lane);
    for (std::size_t i = 0; i < k_; ++i) found_[i] = places[i].of(lane % kLanes);
    return {found_.data(), k_};
  }

  Neighbourhood neighbourhood(std::size_t lane) {
    return keeps_lists_ ? neighbourhood_of(neighbours(lane)) : neighbourhoods_[lane];
  }

 private:
  /// One place of a block's lists.
  struct alignas(Reals) Place {
    Neighbour of(std::size_t lane) const { return {squared_distances[lane], ids[lane]}; }

    double squared_distances[kLanes];
    std::uint64_t ids[kLanes];
  };

  /// The lists have left the processor's cache by the time that they are read.
  void prefetch_after(std::size_t lane) const {
    constexpr std::size_t kLanesAhead = 48;
    if (lane + kLanesAhead >= size()) return;
    const std::size_t lane_bytes = k_ * sizeof(Place) / kLanes;
    const char* first =
        reinterpret_cast<const char*>(&places_[0]) + (lane + kLanesAhead) * lane_bytes;
    for (std::size_t at = 0; at < lane_bytes; at += 64) __builtin_prefetch(first + at);
  }

  [[gnu::noinline]] void sort(const Place& self, Place* places, std::size_t lane,
                              std::uint64_t own_id) {
    std::size_t count = 0;
    if (excludes_self_ && self.ids[lane] != own_id) found_[count++] = self.of(lane);
    for (std::size_t i = 0; i < k_; ++i) {
      found_[count] = places[i].of(lane);
      count += !excludes_self_ || found_[count].id != own_id;
    }
    std::sort(found_.data(), found_.data() + count);
    for (std::size_t i = 0; i < k_; ++i) {
      places[i].squared_distances[lane] = found_[i].squared_distance;
      places[i].ids[lane] = found_[i].id;
    }
  }

  /// `neighbourhood_of` for all lanes. The loop over lanes is left to the vectorizer.
  [[gnu::noinline]] void sum_up(const Place* places, Neighbourhood* to) const {
    std::array<std::uint64_t, kLanes> checksums{};
    for (std::size_t i = 0; i < k_; ++i) {
#pragma GCC unroll 1
      for (std::size_t lane = 0; lane < kLanes; ++lane)
        checksums[lane] += checksum_term(places[i].ids[lane], i);
    }
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      to[lane] = {static_cast<float>(std::sqrt(places[k_ - 1].squared_distances[lane])),
                  static_cast<std::uint32_t>(checksums[lane])};
    }
  }

  const std::size_t k_;
  const bool excludes_self_, keeps_lists_;
  Room<Place> places_;  // Of all blocks, or only of the latest.
  Room<Neighbourhood> neighbourhoods_;
  std::size_t blocks_ = 0;
  std::array<Neighbour, Shortlist::kMaxK + 1> found_;
};

}  // namespace
}  // namespace epocharray::trees
