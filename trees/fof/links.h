// The links from one part's fragments to the rest of the tree. It needs no job.
#pragma once

#include <map>
#include <unordered_map>

#include "dataflow/shuffle/components.h"
#include "trees/fof/local_groups.h"
#include "trees/traversal.h"

namespace epocharray::trees::fof {

struct PartLinks {
  /// From a fragment to the index of a point. They are enough to join each of the part's points to
  /// its friends in earlier parts, and to those across a face. None follows from the others.
  std::vector<Components::Edge> links;
  /// For each label. False only if the fragment is a whole group.
  std::vector<std::uint8_t> may_go_on;
};

/// A rule. Later parts will find their links to this one themselves, so of those it reads only the
/// nodes. Not thread-safe: keep one for each thread.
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
  /// A number in `sets_`: a label, or after those one for a point that a link may end at.
  using Member = std::uint32_t;
  static constexpr Member kSeveral = ~Member{0};

  /// A leaf of the source tree. Once it has a link, each of its own groups gets a member.
  struct Neighbour {
    std::optional<std::uint64_t> index;
    TiledLeaf tiles;
    std::vector<Member> members;  // Of each point; or empty.
    Member sole = kSeveral;
  };

  /// A source that is narrower than the link.
  struct Clique {
    std::uint64_t first_point;
    Member member;
  };

  Member find_sole_labels(std::uint64_t node);
  Verdict score_later(std::uint32_t query, const Node& source);
  Verdict score_clique(std::uint32_t query, const Node& source);
  Clique& clique_around(const Node& source);
  void find_members(Neighbour& neighbour, const Source& leaf);
  Member new_member(std::uint64_t point);
  bool are_joined(Member a, Member b);
  void join(Member label, Member other);

  Space space_;
  double limit_;
  std::unique_ptr<const TileKernels> kernels_;
  Traversal traversal_;
  LocalGroups leaf_groups_;

  Range own_;
  std::span<const Node> nodes_;
  const LocalGroups* local_ = nullptr;
  std::vector<Member> sole_labels_;  // For each of `nodes_`, that of all its points, or kSeveral.
  DisjointSets sets_;
  std::vector<std::uint64_t> points_;                        // Of the members after the labels.
  std::unordered_map<std::uint64_t, Member> first_members_;  // Of leaves, by their index.
  std::map<std::uint64_t, Clique> cliques_;                  // By the end of their points.
  std::array<Neighbour, 127> neighbours_;                    // By their index, as a cache.
  PartLinks found_;
};

}  // namespace epocharray::trees::fof
