#include "trees/motion/arrivals.h"

#include <numeric>

#include "base/check.h"
#include "trees/stored/migration.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kArrivalsPerRead = 1 << 14;
/// A smaller batch pays more for its walk from the root, and a larger one finds fewer of its
/// sources still open.
constexpr std::uint64_t kArrivalsPerBatch = 1 << 12;
/// Arrivals form thin sheets, in which a leaf with the usual number of points would be much wider
/// than usual.
constexpr std::uint32_t kArrivalLeafPoints = 128;
/// Below this share of a bucket's own points, arrivals lie far apart. A solver holds the sources
/// around all points of one leaf at once, so the leaves of such arrivals must have few points.
constexpr double kSparseShare = 1.0 / 64;
constexpr std::uint32_t kSparseLeafPoints = 16;
/// Above this share, arrivals come from far away, as in a core whose orbits the step does not
/// resolve. Arrivals that land together then started nowhere near each other.
constexpr double kMostNearbyShare = 0.3;
constexpr int kPlaceBits = 32;

/// A copy of the top of a bucket's subtree.
class Outline {
 public:
  Outline(const Tree& tree, Range points) : space_(tree.space), nodes_{tree.nodes.get(0)} {
    while (nodes_[0].points != points) {
      EA_CHECK(!nodes_[0].is_leaf());
      const Node first = tree.nodes.get(nodes_[0].children);
      nodes_[0] = points.begin < first.points.end ? first : tree.nodes.get(nodes_[0].children + 1);
    }
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      const bool is_last = nodes_[i].is_leaf() || nodes_[i].points.size() <= kCellPoints;
      const std::uint64_t stored = std::exchange(nodes_[i].children, is_last ? 0 : nodes_.size());
      if (is_last) continue;
      nodes_.resize(nodes_.size() + 2);
      tree.nodes.get(stored, std::span(nodes_).last(2), nullptr);
    }
  }

  Range points_near(const Position& position) const {
    const Box spot{position, position};
    const Node* node = nodes_.data();
    while (!node->is_leaf()) {
      const Node* two = &nodes_[node->children];
      node = two + (space_.squared_gap(spot, two[1].box) < space_.squared_gap(spot, two[0].box));
    }
    return node->points;
  }

 private:
  static constexpr std::uint64_t kCellPoints = Batch::kMaxPoints / 2;

  const Space space_;
  std::vector<Node> nodes_;
};

}  // namespace

ArrivalBatch::ArrivalBatch(Phase& phase, std::span<Point> arrivals,
                           std::span<const std::uint64_t> indices,
                           std::vector<std::uint32_t> places, const std::optional<TreeShape>& shape)
    : arrivals_(arrivals), places_(std::move(places)), batch_{phase} {
  if (shape) sort(*shape);
  points_.reserve(places_.size());
  indices_.reserve(places_.size());
  for (const std::uint32_t place : places_) {
    points_.push_back(arrivals[place]);
    indices_.push_back(indices[place]);
  }
  batch_.points = points_;
  batch_.indices = indices_;
  batch_.nodes = tree_.nodes();
}

void ArrivalBatch::sort(const TreeShape& shape) {
  std::vector<Point> tagged;
  tagged.reserve(places_.size());
  for (const std::uint32_t place : places_) tagged.emplace_back(arrivals_[place]).user = place;
  std::vector<std::uint64_t> workspace(tagged.size() * LocalTree::kWorkspaceWords);
  places_.clear();
  tree_.build(tagged, workspace, shape, [&](std::span<const Point> leaf) {
    for (const Point& point : leaf) places_.push_back(point.user);
  });
}

Arrivals::Arrivals(const Tree& tree, Phase& phase, std::uint64_t bucket, std::span<Point> points,
                   std::span<std::uint64_t> workspace, bool needs_trees)
    : phase_(phase),
      own_(tree.buckets.points_of(bucket)),
      points_(points),
      indices_(workspace.first(points.size())),
      waiting_(workspace.last(points.size())) {
  EA_CHECK((own_.size() | points.size()) >> kPlaceBits == 0);
  if (needs_trees) {
    const bool are_sparse = points.size() < kSparseShare * own_.size();
    shape_ = {
        std::min(are_sparse ? kSparseLeafPoints : kArrivalLeafPoints, tree.shape.leaf_points)};
  }
  if (points.empty()) return;
  read(tree, bucket);
  put_in_order(tree);
  make_next();
}

void Arrivals::read(const Tree& tree, std::uint64_t bucket) {
  std::vector<Migration::Migrant> migrants;
  for (std::uint64_t next = 0; next < points_.size();) {
    migrants.resize(std::min(kArrivalsPerRead, points_.size() - next));
    tree.migration->read(bucket, next, migrants);
    for (const Migration::Migrant& migrant : migrants) {
      points_[next] = migrant.point;
      indices_[next++] = migrant.index;
    }
  }
}

void Arrivals::put_in_order(const Tree& tree) {
  if (points_.size() > kMostNearbyShare * own_.size()) {
    std::iota(waiting_.begin(), waiting_.end(), own_.size() << kPlaceBits);
    std::ranges::sort(waiting_, {},
                      [&](std::uint64_t word) { return indices_[std::uint32_t(word)]; });
    return;
  }
  const Outline outline(tree, own_);
  for (std::uint64_t place = 0; place < points_.size(); ++place) {
    const std::uint64_t before = outline.points_near(points_[place].position).end - own_.begin;
    waiting_[place] = before << kPlaceBits | place;
  }
  std::ranges::sort(waiting_);
}

void Arrivals::make_next() {
  if (waiting_.empty()) return;
  const auto chosen =
      waiting_.first(waiting_.size() / ceil_div(waiting_.size(), kArrivalsPerBatch));
  waiting_ = waiting_.subspan(chosen.size());
  next_due_ = own_.begin + (chosen.back() >> kPlaceBits);
  next_ = std::make_unique<ArrivalBatch>(
      phase_, points_, indices_, std::vector<std::uint32_t>(chosen.begin(), chosen.end()), shape_);
}

const Batch* Arrivals::due_by(std::uint64_t index) const {
  return next_ && next_due_ <= index ? &next_->batch() : nullptr;
}

std::unique_ptr<ArrivalBatch> Arrivals::take() {
  std::unique_ptr<ArrivalBatch> taken = std::exchange(next_, nullptr);
  make_next();
  return taken;
}

}  // namespace epocharray::trees
