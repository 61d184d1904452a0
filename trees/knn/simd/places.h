// Sorted lists of neighbours, one in each lane of a vector, and the sorting networks for long ones.
#pragma once

#include "trees/simd/reals.h"

namespace epocharray::trees {
namespace {

/// One place in the lists. An empty place is infinitely far.
struct Place {
  Reals squared_distance;
  Reals id;
};

inline Place empty_place() { return {broadcast(kInfinity), Reals{}}; }

/// In each lane, `low` gets the nearer of the two.
inline void order(Place& low, Place& high) {
  const Place a = low, b = high;
  const Mask swapped = before(b.squared_distance, b.id, a.squared_distance, a.id);
  low = {lesser(a.squared_distance, b.squared_distance), pick(swapped, b.id, a.id)};
  high = {greater(a.squared_distance, b.squared_distance), pick(swapped, a.id, b.id)};
}

/// Batcher's bitonic merge, of each stretch of `length` places. That is a power of two.
inline void merge_bitonic(std::span<Place> places, std::size_t length) {
  for (std::size_t step = length / 2; step > 0; step /= 2) {
    for (std::size_t first = 0; first < places.size(); first += 2 * step) {
      for (std::size_t i = first; i < first + step; ++i) order(places[i], places[i + step]);
    }
  }
}

inline void sort_places(std::span<Place> places) {
  for (std::size_t length = 2; length <= places.size(); length *= 2) {
    for (std::size_t first = 0; first < places.size(); first += length) {
      for (std::size_t i = 0; i < length / 2; ++i) {
        order(places[first + i], places[first + length - 1 - i]);
      }
    }
    merge_bitonic(places, length / 2);
  }
}

/// `sorted` keeps the nearest of both. The sizes are powers of two, and `more` is not the longer.
inline void merge_into(std::span<Place> sorted, std::span<Place> more) {
  sort_places(more);
  for (std::size_t i = 0; i < more.size(); ++i) order(sorted[sorted.size() - 1 - i], more[i]);
  merge_bitonic(sorted, sorted.size());
}

}  // namespace
}  // namespace epocharray::trees
