// The neighbours that the first pass has chosen for a few queries, measured in float64.
#pragma once

#include "trees/knn/simd/key_pack.h"
#include "trees/simd/metric.h"

namespace epocharray::trees {
namespace {

/// Holds up to kLanes queries, one in each lane.
class MeasuredLists {
 public:
  explicit MeasuredLists(const SearchSettings& settings)
      : first_(settings.exclude_self), end_(settings.exclude_self + settings.k) {}

  /// `chosen(place)` returns the points at that place of the queries' lists.
  void measure(std::span<const Point> queries, const auto& metric, auto chosen) {
    const PointsInLanes own =
        load_points([&](std::size_t i) { return &queries[std::min(i, queries.size() - 1)]; });
    Reals previous = broadcast(-1);
    unsigned disordered = 0;
    for (std::size_t place = 0; place < end_; ++place) {
      const PointsInLanes sources = chosen(place);
      Reals sum{};
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Reals apart = metric.apart(own.position[axis] - sources.position[axis], axis);
        sum += apart * apart;
      }
      std::memcpy(places_[place].squared_distances, &sum, sizeof sum);
      std::memcpy(places_[place].ids, &sources.id, sizeof sources.id);
      disordered |= bits_of(at_most(sum, previous));
      previous = sum;
    }
    for (std::size_t lane = 0; lane < queries.size(); ++lane) {
      // The float32 keys nearly always give the right order already, with the query itself first.
      const bool lacks_self = first_ > 0 && places_[0].ids[lane] != queries[lane].id;
      if (lacks_self || (disordered >> lane & 1)) [[unlikely]]
        sort(lane, queries[lane].id);
    }
    is_summed_ = false;
  }

  /// Valid until the next call.
  std::span<const Neighbour> neighbours(std::size_t lane) {
    for (std::size_t i = first_; i < end_; ++i) found_[i] = places_[i].of(lane);
    return {found_.data() + first_, found_.data() + end_};
  }

  Neighbourhood neighbourhood(std::size_t lane) {
    if (!std::exchange(is_summed_, true)) sum_up();
    return {kth_distances_[lane], static_cast<std::uint32_t>(checksums_[lane])};
  }

 private:
  /// One place of all lists.
  struct alignas(Reals) Place {
    Neighbour of(std::size_t lane) const { return {squared_distances[lane], ids[lane]}; }

    double squared_distances[kLanes];
    std::uint64_t ids[kLanes];
  };

  void sort(std::size_t lane, std::uint64_t own_id) {
    std::size_t count = 0;
    for (std::size_t i = 0; i < end_; ++i) {
      found_[count] = places_[i].of(lane);
      count += first_ == 0 || found_[count].id != own_id;
    }
    std::sort(found_.data(), found_.data() + count);
    for (std::size_t i = first_; i < end_; ++i) {
      places_[i].squared_distances[lane] = found_[i - first_].squared_distance;
      places_[i].ids[lane] = found_[i - first_].id;
    }
  }

  /// `neighbourhood_of` for all lanes. The loops over lanes are left to the vectorizer.
  void sum_up() {
    std::array<std::uint64_t, kLanes> sums{};
    for (std::size_t i = first_; i < end_; ++i) {
#pragma GCC unroll 1
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        sums[lane] += checksum_term(places_[i].ids[lane], i - first_);
      }
    }
    checksums_ = sums;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      kth_distances_[lane] = std::sqrt(places_[end_ - 1].squared_distances[lane]);
    }
  }

  const std::size_t first_, end_;  // The places of the neighbours.
  std::array<Place, Shortlist::kMaxK + 1> places_;
  std::array<Neighbour, Shortlist::kMaxK + 1> found_;
  bool is_summed_ = false;
  std::array<float, kLanes> kth_distances_;
  std::array<std::uint64_t, kLanes> checksums_;
};

}  // namespace
}  // namespace epocharray::trees
