// Exact k nearest neighbours of all the points of a stored tree.
#pragma once

#include <mutex>

#include "trees/knn/search.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// One search for each of the worker's threads, for use in the batches of your own sweep or step.
class TreeNeighbours {
 public:
  /// `references` must outlive this object, and have enough points: see `check_k`.
  TreeNeighbours(Job& job, const Tree& references, const SearchSettings& settings);
  ~TreeNeighbours();

  /// Searches for the neighbours of the batch's points. The result is valid until this thread's
  /// next call.
  NeighbourSearch& of(const Batch& batch);
  /// The same through a reader of the references that the caller has made.
  NeighbourSearch& of(const Batch& batch, TreeReader& sources);

 private:
  Job& job_;
  const Tree& references_;
  std::vector<std::unique_ptr<NeighbourSearch>> searches_;
  std::mutex reserving_;
  // Never touched. It shrinks the cache by the heap memory that the searches use.
  Scratch reservation_;
};

/// A shape that suits the search, for trees that serve nothing else.
inline constexpr TreeShape kNeighbourTreeShape{.leaf_points = 256};

/// Throws UsageError unless k is in range, and `references` points are enough to give each query k
/// neighbours.
void check_k(const SearchSettings& settings, std::uint64_t references, const std::string& origin);

/// Gets the finished search of a batch. Called from many threads, and again after an abort.
using NeighbourSink = std::function<void(const Batch& batch, NeighbourSearch& found)>;

/// A sweep over `queries`. With `exclude_self`, both trees must be the same.
PassResults find_neighbours(Job& job, const Tree& queries, const Tree& references,
                            const SearchSettings& settings, const NeighbourSink& sink);

/// Gives every point of the tree its Neighbourhood among the others.
void store_neighbourhoods(Job& job, Tree& tree, int k);

}  // namespace epocharray::trees
