// Exact k nearest neighbours of all the points of a stored tree.
#pragma once

#include <mutex>

#include "trees/knn/search.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// A search for each of the worker's threads, for the batches of a sweep or a step of one's own.
class TreeNeighbours {
 public:
  /// `references` must outlive it, and have enough points: see `check_k`.
  TreeNeighbours(Job& job, const Tree& references, const SearchSettings& settings);
  ~TreeNeighbours();

  /// Has the neighbours of each of the batch's points, until this thread's next call.
  NeighbourSearch& of(const Batch& batch);

 private:
  Job& job_;
  const Tree& references_;
  std::vector<std::unique_ptr<NeighbourSearch>> searches_;
  std::mutex reserving_;
  Scratch reservation_;  // Never touched: the cache shrinks by what the searches take of the heap.
};

/// A shape that suits the search, for trees that serve nothing else.
inline constexpr TreeShape kNeighbourTreeShape{.leaf_points = 256};

/// Throws UsageError unless k is in range, and `references` points can give each query that many.
void check_k(const SearchSettings& settings, std::uint64_t references, const std::string& origin);

/// Gets the finished search of a batch. Called from many threads, and again after an abort.
using NeighbourSink = std::function<void(const Batch& batch, NeighbourSearch& found)>;

/// A sweep over `queries`. With `exclude_self`, both trees must be the same.
PassResults find_neighbours(Job& job, const Tree& queries, const Tree& references,
                            const SearchSettings& settings, const NeighbourSink& sink);

/// Gives every point of the tree its Neighbourhood among the others.
void store_neighbourhoods(Job& job, Tree& tree, int k);

}  // namespace epocharray::trees
