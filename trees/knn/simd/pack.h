// As many queries as a vector has lanes, each with its sorted list of neighbours. Candidates are
// broadcast to all lanes, and inserted without a branch. An insertion moves the whole list, so for
// long lists the candidates are collected, and merged in many at a time.
#pragma once

#include "trees/simd/metric.h"
#include "trees/simd/reals.h"

namespace epocharray::trees {
namespace {

/// One place in the lists. An empty place is infinitely far.
struct Candidate {
  Reals squared_distance;
  Reals id;
};

inline Candidate empty_place() { return {broadcast(kInfinity), Reals{}}; }

/// In each lane, `low` gets the nearer of the two.
inline void order(Candidate& low, Candidate& high) {
  const Candidate a = low, b = high;
  const Mask swapped = before(b.squared_distance, b.id, a.squared_distance, a.id);
  low = {lesser(a.squared_distance, b.squared_distance), pick(swapped, b.id, a.id)};
  high = {greater(a.squared_distance, b.squared_distance), pick(swapped, a.id, b.id)};
}

/// Batcher's bitonic merge, of each stretch of `length` places. That is a power of two.
inline void merge_bitonic(std::span<Candidate> places, std::size_t length) {
  for (std::size_t step = length / 2; step > 0; step /= 2) {
    for (std::size_t first = 0; first < places.size(); first += 2 * step) {
      for (std::size_t i = first; i < first + step; ++i) order(places[i], places[i + step]);
    }
  }
}

inline void sort_places(std::span<Candidate> places) {
  for (std::size_t length = 2; length <= places.size(); length *= 2) {
    for (std::size_t first = 0; first < places.size(); first += length) {
      for (std::size_t i = 0; i < length / 2; ++i) {
        order(places[first + i], places[first + length - 1 - i]);
      }
    }
    merge_bitonic(places, length / 2);
  }
}

/// Leaves the nearest candidates of both lists in `sorted`. Both sizes are powers of two, and
/// `more` is no longer than `sorted`.
inline void merge_into(std::span<Candidate> sorted, std::span<Candidate> more) {
  sort_places(more);
  for (std::size_t i = 0; i < more.size(); ++i) order(sorted[sorted.size() - 1 - i], more[i]);
  merge_bitonic(sorted, sorted.size());
}

class Pack {
 public:
  static std::size_t places_for(std::size_t k) {
    return k <= kWaitingPlaces ? k : std::bit_ceil(k) + kWaitingPlaces;
  }

  /// Lanes beyond `points` repeat the last of them.
  void start(std::span<const Point> points, std::span<Candidate> places, std::size_t k,
             bool exclude_self) {
    places_ = places.first(k);
    all_places_ = places;
    waiting_ = 0;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Point& point = points[std::min(lane, points.size() - 1)];
      for (int axis = 0; axis < 3; ++axis) position_[axis][lane] = point.position[axis];
      excluded_[lane] = exclude_self ? as_real(point.id) : -1;
    }
    for (Candidate& place : places) place = empty_place();
  }

  /// Whether a box whose ids start at `min_id` could hold a better neighbour for some lane.
  bool wants(const auto& metric, const Box& box, std::uint64_t min_id) const {
    Reals sum{};
    for (int axis = 0; axis < 3; ++axis) {
      const Reals low = broadcast(box.low[axis]), high = broadcast(box.high[axis]);
      const Reals at = position_[axis];
      const Reals gap =
          metric.at_least(lesser(greater(at, low), high) - at, greater(at - low, high - at), axis);
      sum += gap * gap;
    }
    return any(before(sum, broadcast(as_real(min_id)), places_.back().squared_distance,
                      places_.back().id));
  }

  /// Offers at most kGroupPoints candidates. Marking the useful ones first costs one branch
  /// misprediction, and not one for each.
  void offer(const auto& metric, std::span<const SourcePoint> candidates) {
    Reals distances[kGroupPoints];
    const Reals bound = places_.back().squared_distance;
    Words marks{};
    const auto measure = [&](std::size_t i) __attribute__((always_inline)) {
      const Position position = candidates[i].where();
      const Reals x = metric.apart(position_[0] - position[0], 0);
      const Reals y = metric.apart(position_[1] - position[1], 1);
      const Reals z = metric.apart(position_[2] - position[2], 2);
      distances[i] = x * x + y * y + z * z;
      marks = with_bits(marks, at_most(distances[i], bound), 1u << i);
    };
    if (candidates.size() == kGroupPoints) {
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kGroupPoints; ++i) measure(i);
    } else {
      for (std::size_t i = 0; i < candidates.size(); ++i) measure(i);
    }
    std::uint32_t useful = 0;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLanes; ++lane) useful |= marks[lane];
    for (; useful != 0; useful &= useful - 1) {
      const int i = __builtin_ctz(useful);
      const Reals id = broadcast(as_real(candidates[i].id));
      const Reals distance = id == excluded_ ? broadcast(kInfinity) : distances[i];
      is_long() ? collect(distance, id) : insert(distance, id);
    }
  }

  /// The farthest that any lane still looks, squared.
  double bound() const {
    double farthest = 0;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const double distance = places_.back().squared_distance[lane];
      farthest = distance > farthest ? distance : farthest;
    }
    return farthest;
  }

  void read(std::size_t lane, Neighbour* neighbours) {
    if (waiting_ > 0) merge_waiting();
    for (const Candidate& place : places_) {
      *neighbours++ = {place.squared_distance[lane], static_cast<std::uint64_t>(place.id[lane])};
    }
  }

 private:
  static constexpr std::size_t kWaitingPlaces = 64;

  bool is_long() const { return places_.size() > kWaitingPlaces; }

  /// Queues a candidate. Until the queue is merged, the bounds are larger than they need be.
  void collect(Reals distance, Reals id) {
    all_places_.last(kWaitingPlaces)[waiting_++] = {distance, id};
    if (waiting_ == kWaitingPlaces) merge_waiting();
  }

  void merge_waiting() {
    const std::span<Candidate> more = all_places_.last(kWaitingPlaces);
    for (Candidate& unused : more.subspan(waiting_)) unused = empty_place();
    merge_into(all_places_.first(all_places_.size() - kWaitingPlaces), more);
    waiting_ = 0;
  }

  /// Each place keeps its entry, or takes the candidate or the entry before it. No place waits for
  /// another's outcome.
  void insert(Reals distance, Reals id) {
    Reals incoming_distance = distance;
    Reals incoming_id = id;
#pragma GCC unroll 4
    for (Candidate& place : places_) {
      const Candidate old = place;
      const Mask displaced = before(distance, id, old.squared_distance, old.id);
      place = {lesser(incoming_distance, old.squared_distance),
               pick(displaced, incoming_id, old.id)};
      incoming_distance = greater(old.squared_distance, distance);
      incoming_id = pick(displaced, old.id, id);
    }
  }

  Reals position_[3];
  Reals excluded_;
  std::span<Candidate> places_;  // The first k of `all_places_`.
  std::span<Candidate> all_places_;
  std::size_t waiting_;
};

}  // namespace

}  // namespace epocharray::trees
