// The searches of knn/, pairs/ and fof/ on resident trees. They run the same rules as in a job, and
// so give the same answers. Both trees of a search must be in the same space.
#pragma once

#include "trees/fof/fof.h"
#include "trees/knn/search.h"
#include "trees/pairs/counts.h"
#include "trees/pairs/match_rule.h"
#include "trees/resident/resident_tree.h"

namespace epocharray::trees {

/// The shape for a tree that is built only to be the queries among so many references.
TreeShape shape_for_queries(TreeShape shape, std::uint64_t queries, std::uint64_t references);

/// Gives `sink` each finished search, from many threads. See `check_k`.
void find_neighbours(Threads& threads, const ResidentTree& queries, const ResidentTree& references,
                     const SearchSettings& settings,
                     const std::function<void(std::span<const Point>, NeighbourSearch&)>& sink);

/// Without `references`, each pair of two different points counts once.
PairTotals count_pairs(Threads& threads, const ResidentTree& queries,
                       const ResidentTree* references, const PairBins& bins);

/// Like Matches.
class ResidentMatches {
 public:
  /// Gets consecutive matches, of which `first` come before. Called from many threads.
  using Sink = std::function<void(std::uint64_t first, std::span<const Match> matches)>;

  /// Counts them. All arguments must outlive this object.
  ResidentMatches(Threads& threads, const ResidentTree& queries, const ResidentTree* references,
                  double radius);

  std::uint64_t size() const { return size_; }
  /// Finds and sorts them.
  void list(const Matches::Measure& measure, const Sink& sink) const;

 private:
  MatchQueries queries_in(const Subtree& subtree) const;

  Threads& threads_;
  const ResidentTree &queries_, &sources_;
  bool is_one_set_;
  double radius_;
  std::vector<std::uint64_t> roots_;
  std::atomic<std::uint64_t> size_ = 0;
};

/// Like fof::Groups. `begin` gets the number of groups. Then `sink` gets the catalogue, from many
/// threads. `numbers` gets the group of each row of the tree's input.
void find_groups(Threads& threads, const ResidentTree& tree, const fof::Settings& settings,
                 const std::function<void(std::uint64_t groups)>& begin,
                 const fof::Groups::Sink& sink, std::span<std::int64_t> numbers);

}  // namespace epocharray::trees
