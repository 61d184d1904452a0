#include "trees/fof/links.h"

namespace epocharray::trees::fof {
namespace {

template <class T>
std::uint32_t sole_among(std::span<const T> values, std::uint32_t otherwise) {
  std::uint32_t differences = 0;
  for (const T value : values) differences |= value ^ values[0];
  return differences == 0 ? values[0] : otherwise;
}

Position position_in(const Tile& tile, std::uint32_t lane) {
  return {tile.position[0][lane], tile.position[1][lane], tile.position[2][lane]};
}

}  // namespace

Linker::Linker(const Space& space, double link)
    : space_(space),
      limit_(squared_limit(link)),
      kernels_(TileKernels::make(space)),
      leaf_groups_(link) {}

const PartLinks& Linker::run(std::uint64_t first, std::span<const Node> nodes,
                             const LocalGroups& local, TreeReader& sources) {
  own_ = {first, first + local.labels().size()};
  nodes_ = nodes;
  local_ = &local;
  sole_labels_.resize(nodes.size());
  find_sole_labels(0);
  sets_.reset(local.groups());
  first_members_.clear();
  ends_.clear();
  cliques_.clear();
  for (Neighbour& neighbour : neighbours_) neighbour.index.reset();
  found_.links.clear();
  found_.may_go_on.assign(local.groups(), false);
  found_.linked.assign(local.groups(), {});
  traversal_.run(nodes, sources, *this);
  return found_;
}

Linker::Member Linker::find_sole_labels(std::uint64_t index) {
  const Node& node = nodes_[index];
  if (node.is_leaf()) {
    return sole_labels_[index] = sole_among(
               local_->labels().subspan(node.points.begin, node.points.size()), kSeveral);
  }
  const Member first = find_sole_labels(node.children);
  return sole_labels_[index] = find_sole_labels(node.children + 1) == first ? first : kSeveral;
}

Verdict Linker::score(std::uint32_t query, const Source& source) {
  const Node &a = nodes_[query], &b = source.node;
  const bool is_own = b.points.begin >= own_.begin && b.points.end <= own_.end;
  if (is_own && !space_.may_wrap(a.box, b.box)) return Verdict::done;
  if (space_.squared_gap(a.box, b.box) > limit_) return Verdict::done;
  if (b.points.begin >= own_.end) return score_later(query, b);
  if (b.box.squared_diagonal() <= limit_) return score_clique(query, b);
  const Neighbour& known = neighbours_[source.index % neighbours_.size()];
  if (known.index == source.index && are_joined(sole_labels_[query], known.sole))
    return Verdict::done;
  return open_the_larger(a, b);
}

Verdict Linker::score_later(std::uint32_t query, const Node& source) {
  const Node& node = nodes_[query];
  if (sole_labels_[query] != kSeveral) {
    found_.may_go_on[sole_labels_[query]] = true;
    return Verdict::done;
  }
  if (!node.is_leaf() || !source.is_leaf()) return open_the_larger(node, source);
  const TiledLeaf& tiles = local_->tiles_of(query);
  for_each_bit(kernels_->tiles_near(source.box, tiles, limit_), [&](std::uint32_t tile) {
    for_each_bit(kernels_->points_near(tiles[tile], source.box, limit_), [&](std::uint32_t i) {
      found_.may_go_on[local_->labels()[node.points.begin + tile * Tile::kPoints + i]] = true;
    });
  });
  return Verdict::done;
}

// The points of a source that is narrower than the link are all friends. Each of them is joined to
// the source's first point when its own part is processed. So one link to that first point stands
// for all.
Verdict Linker::score_clique(std::uint32_t query, const Node& source) {
  const Member first = clique_around(source).member, label = sole_labels_[query];
  if (label == kSeveral) return open_the_larger(nodes_[query], source);
  if (are_joined(label, first)) return Verdict::done;
  if (space_.squared_span(nodes_[query].box, source.box) > limit_) {
    return open_the_larger(nodes_[query], source);
  }
  join(label, first, nodes_[query].box.low, source.box.low);  // Any two of their points will do.
  return Verdict::done;
}

/// The widest clique that contains the source. A traversal comes to that one first.
Linker::Clique& Linker::clique_around(const Node& source) {
  const auto around = cliques_.lower_bound(source.points.end);
  if (around != cliques_.end() && around->second.first_point <= source.points.begin)
    return around->second;
  return cliques_[source.points.end] = {source.points.begin,
                                        new_member({source.points.begin, source.box})};
}

void Linker::base_case(std::uint32_t query, const Source& source,
                       std::span<const SourcePoint> points) {
  Neighbour& neighbour = neighbours_[source.index % neighbours_.size()];
  if (neighbour.index != source.index) {
    neighbour.index = source.index;
    neighbour.tiles.assign(points);
    neighbour.members.clear();
    neighbour.sole = kSeveral;
  }
  const TiledLeaf& own = local_->tiles_of(query);
  const auto labels = local_->labels().subspan(nodes_[query].points.begin);
  kernels_->for_each_near(own, neighbour.tiles, limit_, [&](std::uint32_t i, std::uint32_t j) {
    const Tile &a = own[i], &b = neighbour.tiles[j];
    const auto of_a = labels.subspan(i * Tile::kPoints, a.size);
    const auto of_b = [&] {
      return std::span<const Member>(neighbour.members).subspan(j * Tile::kPoints, b.size);
    };
    if (!neighbour.members.empty() &&
        are_joined(sole_among(of_a, kSeveral), sole_among(of_b(), kSeveral)))
      return;
    const TileKernels::Masks friends = kernels_->points_near(a, b, limit_);
    for_each_bit(points_with_any(friends), [&](std::uint32_t lane) {
      if (neighbour.members.empty()) find_members(neighbour, source);
      for_each_bit(friends[lane], [&](std::uint32_t other) {
        join(of_a[lane], of_b()[other], position_in(a, lane), position_in(b, other));
      });
    });
  });
}

/// A leaf that was evicted from `neighbours_` and comes back gets the same members as before.
void Linker::find_members(Neighbour& neighbour, const Source& leaf) {
  if (leaf.node.box.squared_diagonal() <= limit_) {
    neighbour.sole = clique_around(leaf.node).member;
    return neighbour.members.assign(leaf.node.points.size(), neighbour.sole);
  }
  const std::span<const std::uint16_t> labels = leaf_groups_.find(neighbour.tiles);
  const auto [entry, is_new] = first_members_.try_emplace(leaf.index, sets_.size());
  for (std::uint32_t i = 0; i < labels.size(); ++i) {
    neighbour.members.push_back(entry->second + labels[i]);
    if (!is_new || neighbour.members.back() != sets_.size()) continue;
    const Position first = position_in(neighbour.tiles[i / Tile::kPoints], i % Tile::kPoints);
    new_member({leaf.node.points.begin + i, {first, first}});
  }
  if (leaf_groups_.groups() == 1) neighbour.sole = entry->second;
}

Linker::Member Linker::new_member(const End& end) {
  ends_.push_back(end);
  return sets_.add();
}

bool Linker::are_joined(Member a, Member b) {
  return a != kSeveral && b != kSeveral && sets_.are_joined(a, b);
}

void Linker::join(Member label, Member other, const Position& from, const Position& to) {
  if (!sets_.join(label, other)) return;
  End end = ends_[other - local_->groups()];
  found_.links.push_back({own_.begin + label, end.point});
  found_.may_go_on[label] = true;
  end.around.include(to);
  found_.linked[label] |= slabs_between(from, to, space_);
  found_.linked[label] |= slabs_of(end.around, space_);
}

}  // namespace epocharray::trees::fof
