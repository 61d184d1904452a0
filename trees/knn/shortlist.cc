#include "trees/knn/shortlist.h"

#include "trees/memory/local_tree.h"

namespace epocharray::trees {
namespace {

/// A lattice has ties everywhere. After a run that leaves this share undecided, the first pass is
/// skipped in the next few runs. That changes no answer.
constexpr double kMostUndecidedShare = 0.25;
constexpr int kRunsWithoutShortlist = 7;

class TwoPassSearch final : public NeighbourSearch {
 public:
  TwoPassSearch(std::unique_ptr<Shortlist> shortlist, std::unique_ptr<NeighbourSearch> exact)
      : shortlist_(std::move(shortlist)), exact_(std::move(exact)) {}

  void run(std::span<const Node> nodes, std::span<const Point> points,
           TreeReader& sources) override {
    if (runs_without_shortlist_ > 0) {
      --runs_without_shortlist_;
    } else {
      shortlist_->run(nodes, points, sources);
      if (shortlist_->undecided().size() <= kMostUndecidedShare * points.size()) {
        return search_undecided(nodes, points, sources);
      }
      if (points.size() > Shortlist::kFewQueries) runs_without_shortlist_ = kRunsWithoutShortlist;
    }
    second_place_.clear();
    exact_->run(nodes, points, sources);
  }

  std::span<const Neighbour> neighbours(std::size_t point) override {
    const auto [search, place] = answerer(point);
    return search->neighbours(place);
  }
  Neighbourhood neighbourhood(std::size_t point) override {
    const auto [search, place] = answerer(point);
    return search->neighbourhood(place);
  }

 private:
  static constexpr std::uint32_t kDecided = ~std::uint32_t{0};

  /// The search that has the point's neighbours, and the point's index in that search.
  std::pair<NeighbourSearch*, std::size_t> answerer(std::size_t point) const {
    if (second_place_.empty()) return {exact_.get(), point};
    if (second_place_[point] == kDecided) return {shortlist_.get(), point};
    return {exact_.get(), second_place_[point]};
  }

  void search_undecided(std::span<const Node> nodes, std::span<const Point> points,
                        TreeReader& sources) {
    second_place_.assign(points.size(), kDecided);
    points_.clear();
    for (const std::uint32_t point : shortlist_->undecided()) {
      second_place_[point] = points_.size();
      points_.push_back(points[point]);
    }
    if (points_.empty()) return;
    nodes_.assign(1, Node{});
    const Node root = thin_out(nodes, nodes[0], {0, points_.size()});
    nodes_[0] = root;
    exact_->run(nodes_, points_, sources);
  }

  /// Returns `node` cut down to the range `kept` of `points_`, and adds its children to `nodes_`.
  Node thin_out(std::span<const Node> nodes, const Node& node, Range kept) {
    if (node.is_leaf()) return {box_of(std::span(points_).subspan(kept.begin, kept.size())), kept};
    const Node &first = nodes[node.children], &second = nodes[node.children + 1];
    const auto undecided = shortlist_->undecided();
    const std::uint64_t middle =
        std::ranges::lower_bound(undecided, second.points.begin) - undecided.begin();
    if (middle == kept.end) return thin_out(nodes, first, kept);
    if (middle == kept.begin) return thin_out(nodes, second, kept);

    const std::uint64_t children = nodes_.size();
    nodes_.resize(children + 2);
    const Node left = thin_out(nodes, first, {kept.begin, middle});
    const Node right = thin_out(nodes, second, {middle, kept.end});
    nodes_[children] = left;
    nodes_[children + 1] = right;
    return join_nodes(left, right, children);
  }

  const std::unique_ptr<Shortlist> shortlist_;
  const std::unique_ptr<NeighbourSearch> exact_;
  int runs_without_shortlist_ = 0;
  /// For each query, its index in `points_`, or kDecided. Empty if the exact search had all
  /// queries.
  std::vector<std::uint32_t> second_place_;
  std::vector<Point> points_;
  std::vector<Node> nodes_;
};

}  // namespace

std::unique_ptr<NeighbourSearch> in_two_passes(std::unique_ptr<Shortlist> shortlist,
                                               std::unique_ptr<NeighbourSearch> exact) {
  return std::make_unique<TwoPassSearch>(std::move(shortlist), std::move(exact));
}

}  // namespace epocharray::trees
