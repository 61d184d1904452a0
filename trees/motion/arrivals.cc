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

/// The planes that cut a bucket's subtree into *cells* of about half a batch.
class Outline {
 public:
  Outline(const Tree& tree, Range points) : tree_(tree) {
    Node root = tree.nodes.get(0);
    while (root.points != points) {
      EA_CHECK(!root.is_leaf());
      const Node first = tree.nodes.get(root.children);
      root = points.begin < first.points.end ? first : tree.nodes.get(root.children + 1);
    }
    centre_ = root.box.centre();
    top_ = add(root);
  }

  /// The index after each cell's last point, in ascending order.
  std::span<const std::uint64_t> ends() const { return ends_; }

  std::uint32_t cell_near(Position position) const {
    for (int axis = 0; tree_.space.periodic() && axis < 3; ++axis) {
      const double length = tree_.space.length(axis), apart = position[axis] - centre_[axis];
      if (std::abs(apart) > length / 2) position[axis] -= std::copysign(length, apart);
    }
    std::int32_t part = top_;
    while (part >= 0) {
      const Cut& cut = cuts_[part];
      part = cut.sides[position[cut.axis] > cut.at];
    }
    return ~part;
  }

 private:
  static constexpr std::uint64_t kCellPoints = Batch::kMaxPoints / 2;

  /// A side is the number of a cut, or the complement of the number of a cell.
  struct Cut {
    double at = 0;
    int axis = 0;
    std::int32_t sides[2] = {};
  };

  std::int32_t add(const Node& node) {
    if (node.is_leaf() || node.points.size() <= kCellPoints) {
      ends_.push_back(node.points.end);
      return ~std::int32_t(ends_.size() - 1);
    }
    Node two[2];
    tree_.nodes.get(node.children, two, nullptr);
    const std::int32_t parts[] = {add(two[0]), add(two[1])};
    Cut cut{.sides = {parts[0], parts[1]}};
    double widest_gap = -kInfinity;
    for (int axis = 0; axis < 3; ++axis) {
      for (const int lower : {0, 1}) {
        const double from = two[lower].box.high[axis], to = two[1 - lower].box.low[axis];
        if (to - from <= widest_gap) continue;
        widest_gap = to - from;
        cut = {(from + to) / 2, axis, {parts[lower], parts[1 - lower]}};
      }
    }
    cuts_.push_back(cut);
    return std::int32_t(cuts_.size() - 1);
  }

  const Tree& tree_;
  Position centre_{};
  std::vector<Cut> cuts_;
  std::vector<std::uint64_t> ends_;
  std::int32_t top_ = 0;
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
  // A counting sort, in place: the upper halves hold the cells while the lower ones are filled.
  std::vector<std::uint64_t> next(outline.ends().size());
  for (std::uint64_t place = 0; place < points_.size(); ++place) {
    const std::uint64_t cell = outline.cell_near(points_[place].position);
    waiting_[place] = cell << kPlaceBits;
    ++next[cell];
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), std::uint64_t{0});
  for (std::uint64_t place = 0; place < points_.size(); ++place)
    waiting_[next[waiting_[place] >> kPlaceBits]++] |= place;
  for (std::uint64_t at = 0, cell = 0; const std::uint64_t end : outline.ends()) {
    for (; at < next[cell]; ++at)
      waiting_[at] = (end - own_.begin) << kPlaceBits | std::uint32_t(waiting_[at]);
    ++cell;
  }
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
