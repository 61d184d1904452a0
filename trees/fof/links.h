// The links from one part's fragments to the rest of the tree. It needs no job.
#pragma once

#include <map>
#include <unordered_map>

#include "dataflow/shuffle/components.h"
#include "trees/fof/local_groups.h"
#include "trees/fof/subtotals.h"
#include "trees/traversal.h"

namespace epocharray::trees::fof {

struct PartLinks {
  /// Each link leads from a fragment to the index of a point. They are enough to join each of the
  /// part's points to its friends in earlier parts, and to its friends across a face of the box. No
  /// link is implied by the others.
  std::vector<Components::Edge> links;
  /// For each label. False only if the fragment is a whole group.
  std::vector<std::uint8_t> may_go_on;
  /// For each label, as in Subtotal.
  std::vector<Slabs> linked;
};

/// The rule that finds a part's links. Later parts will find their links to this part themselves,
/// so it reads only their nodes. Not thread-safe: keep one for each thread.
class Linker {
 public:
  Linker(const Space& space, double link);

  /// The part starts at the index `first` of the tree that `sources` reads. `local` has just found
  /// its fragments. The result is valid until the next call.
  const PartLinks& run(std::uint64_t first, std::span<const Node> nodes, const LocalGroups& local,
                       TreeReader& sources);

  Verdict score(std::uint32_t query, const Source& source);
  void base_case(std::uint32_t query, const Source& source, std::span<const SourcePoint> points);

 private:
  /// An element of `sets_`. The first ones are the part's labels. Each later one stands for a point
  /// that a link may end at.
  using Member = std::uint32_t;
  static constexpr Member kSeveral = ~Member{0};

  /// A leaf of the source tree. When the first link to it is found, each friends-of-friends group
  /// within the leaf gets a Member.
  struct Neighbour {
    std::optional<std::uint64_t> index;
    TiledLeaf tiles;
    std::vector<Member> members;  // Of each point; or empty.
    Member sole = kSeveral;
  };

  /// A source node that is narrower than the linking length, so that all its points are friends.
  struct Clique {
    std::uint64_t first_point;
    Member member;
  };

  /// The point at which the links to a Member end. `around` has that point, and lies within the
  /// extent of its group.
  struct End {
    std::uint64_t point;
    Box around;
  };

  Member find_sole_labels(std::uint64_t node);
  Verdict score_later(std::uint32_t query, const Node& source);
  Verdict score_clique(std::uint32_t query, const Node& source);
  Clique& clique_around(const Node& source);
  void find_members(Neighbour& neighbour, const Source& leaf);
  Member new_member(const End& end);
  bool are_joined(Member a, Member b);
  /// `from` and `to` are the two friends that join them.
  void join(Member label, Member other, const Position& from, const Position& to);

  Space space_;
  double limit_;
  std::unique_ptr<const TileKernels> kernels_;
  Traversal traversal_;
  LocalGroups leaf_groups_;

  Range own_;
  std::span<const Node> nodes_;
  const LocalGroups* local_ = nullptr;
  // For each of `nodes_`, the label that all its points have, or kSeveral.
  std::vector<Member> sole_labels_;
  DisjointSets sets_;
  std::vector<End> ends_;                                    // Of the members after the labels.
  std::unordered_map<std::uint64_t, Member> first_members_;  // Of leaves, by their index.
  std::map<std::uint64_t, Clique> cliques_;                  // By the end of their points.
  std::array<Neighbour, 127> neighbours_;                    // By their index, as a cache.
  PartLinks found_;
};

}  // namespace epocharray::trees::fof
