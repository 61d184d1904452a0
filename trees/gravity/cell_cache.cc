#include "trees/gravity/cell_cache.h"

#include <fmt/format.h>

#include <cmath>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "trees/gravity/cell_shape.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

constexpr std::size_t kNodeBytes = 5 << 20;
constexpr std::size_t kLeafBytes = 13 << 19;
constexpr int kTreeRadiusLog2 = 30;
/// In the solver's units. Below it, the cube of a distance inside a leaf could underflow.
constexpr double kSmallestRadius = 0x1p-30;
/// Forces are stored as float32, which loses digits below 1e-38.
constexpr double kWeakestPull = 1e-36;

std::size_t bytes_for_nodes(std::span<std::byte> memory) {
  return std::min(kNodeBytes, memory.size() * kNodeBytes / (kNodeBytes + kLeafBytes));
}

/// A power of two, so that scaling rounds nothing.
double scale_to(int log2, double value) {
  return value > 0 ? std::ldexp(1.0, std::min(log2 - std::ilogb(value), 500)) : 1.0;
}

/// The outermost points feel the least pull.
void require_storable_forces(const Multipole& whole, double softening) {
  if (whole.mass == 0 || whole.radius == 0) return;
  const double reach = std::max(whole.radius, softening);
  if (whole.mass / reach / reach * (whole.radius / reach) >= kWeakestPull) return;
  throw UsageError(fmt::format(
      "a mass of {:.3g} within {:.3g} gives accelerations too small for float32: choose other "
      "units, and look for outliers",
      whole.mass, reach));
}

void require_resolvable(const Multipole& cell, const Units& units, double softening) {
  if (cell.radius == 0 || std::max(cell.radius, softening) * units.length >= kSmallestRadius)
    return;
  throw UsageError(fmt::format(
      "the points within {:.3g} of ({:.6g}) are too close for a set that is {:.0e} across: "
      "distances may span 18 orders of magnitude. Remove outliers, or raise the softening",
      cell.radius, fmt::join(cell.centre, ", "), std::ldexp(2 / units.length, kTreeRadiusLog2)));
}

Cell cell_from(const Node& node, const Part& part, int kind, const Units& units) {
  const Multipole& multipole = part.multipole;
  // A part without points is treated as a leaf of one massless point, which nothing opens.
  const std::uint64_t leaf_points = part.points == 0 ? 1 : node.is_leaf() ? part.points : 0;
  Cell cell{.radius = static_cast<float>(multipole.radius * units.length),
            .mass = static_cast<float>(multipole.mass * units.mass),
            .leaf_points = static_cast<std::uint16_t>(leaf_points),
            .stored = true,
            .kind = static_cast<std::uint8_t>(kind),
            .is_heap = multipole.residual.has_value(),
            .is_mixed = part.points != node.points.size(),
            .node = &node};
  for (int axis = 0; axis < 3; ++axis) cell.centre[axis] = multipole.centre[axis] * units.length;
  cell.divisible = cell.radius > 0;
  set_shape(cell, multipole.moments.data(), [](float x) { return std::sqrt(x); });
  return cell;
}

/// The faces of a periodic box cut a clump into as many as eight cells, whose errors all point the
/// same way. So cells at a face get a larger error coefficient.
void allow_for_faces(const Lattice& lattice, std::span<Cell> cells) {
  for (Cell& cell : cells) {
    if (cell.spread > tuning::kWidestCutClump * lattice.longest()) continue;
    for (int axis = 0; axis < 3; ++axis) {
      const double depth = std::min(cell.centre[axis], lattice.lengths[axis] - cell.centre[axis]);
      if (depth <= cell.spread) cell.error_coefficient *= tuning::kFaceWeight;
    }
  }
}

/// Adds what a LeafExpander does not know of. `points` are as `leaf_points` gives them.
void note_kind(const Cell& leaf, std::span<const SourcePoint> points, std::span<Cell> cells,
               std::span<Group> groups) {
  for (Cell& cell : cells) {
    cell.kind = leaf.kind;
    cell.is_mixed = leaf.is_mixed;
  }
  for (std::size_t i = 0; i < points.size(); ++i)
    groups[i / kLanes].places[i % kLanes] = leaf.is_mixed ? points[i].id : i;
}

}  // namespace

std::size_t CellCache::memory_bytes() {
  // Leave room for the paths of walk_points, and for the slots that a pool leaves unused.
  static_assert(kNodeBytes / sizeof(NodeSlot) > kRoom.nodes * 17 / 16);
  static_assert(kLeafBytes / sizeof(LeafSlot) > kRoom.leaves * 17 / 16);
  return kNodeBytes + kLeafBytes;
}

CellCache::CellCache(TreeReader& reader, const Settings& settings, LeafExpander expander,
                     std::span<std::byte> memory)
    : reader_(reader),
      kinds_(settings),
      kernel_(settings.kernel),
      expander_(expander),
      nodes_(memory.first(bytes_for_nodes(memory))),
      leaves_(memory.subspan(bytes_for_nodes(memory))) {
  if (reader.summary_bytes() != MultipoleSummarizer(settings).summary_bytes()) {
    throw UsageError("the tree was not built for gravity with these softening lengths");
  }
  const Space& space = reader.space();
  Node root;
  Multipole whole = read_root(reader, root);
  if (space.periodic()) whole.radius = std::ranges::max(space.lengths());
  const double softening = kinds_.largest();
  if (!settings.is_part) require_storable_forces(whole, softening);
  units_ = {.length = scale_to(kTreeRadiusLog2, std::max(whole.radius, softening)),
            .mass = whole.mass > 0 ? root.points.size() / whole.mass : 1.0};
  if (space.periodic()) {
    images_.emplace(reader, kinds_, units_, space, root, whole.mass, settings);
    shifts_ = images_->shifts();
  }
}

Softening CellCache::softening_for(int kind) const {
  Softening softening{kernel_, kinds_.count() > 1, kind, {}};
  for (int other = 0; other < kinds_.count(); ++other) {
    softening.with_kind[other] =
        std::max(kinds_.lengths()[kind], kinds_.lengths()[other]) * units_.length;
  }
  return softening;
}

std::span<const Cell> CellCache::start() {
  now_ = (now_ | kEndOfCall) + 1;
  pin_briefly();
  pinned_[1] = {};
  for (int kind = roots_.size(); kind < kinds_.count(); ++kind) {
    Cell root;
    load_nodes(kind, 0, {&root_nodes_[kind], 1}, &root);
    roots_.push_back(root);
  }
  return roots_;
}

std::array<std::optional<Position>, 2> CellCache::residuals_below(const Cell& cell) {
  if (cell.leaf_points > 0 || !cell.is_heap) return {};
  Node nodes[2];
  Part parts[2];
  read_parts(reader_, cell.kind, cell.node->children, nodes, parts);
  std::array residuals{parts[0].multipole.residual, parts[1].multipole.residual};
  for (std::optional<Position>& residual : residuals) {
    for (int axis = 0; residual && axis < 3; ++axis) (*residual)[axis] *= units_.length;
  }
  return residuals;
}

void CellCache::close(const Cell& cell) {
  const Cell* children = std::exchange(cell.children, nullptr);
  if (children == nullptr) return;
  if (cell.is_leaf()) return leaves_.release(children);
  close(children[0]);
  close(children[1]);
  nodes_.release(children);
}

/// For leaves and nodes alike, read before taking a slot, since the reader may throw.
const Cell* CellCache::load_children(const Cell& cell) {
  if (cell.is_leaf()) return cell.children = expand(cell);
  Node nodes[2];
  Cell cells[2];
  load_nodes(cell.kind, cell.node->children, nodes, cells);
  make_room(nodes_);
  NodeSlot& slot = nodes_.take(cell);
  for (int i = 0; i < 2; ++i) {
    slot.nodes[i] = nodes[i];
    slot.cells[i] = cells[i];
    slot.cells[i].node = &slot.nodes[i];
  }
  return cell.children = slot.cells;
}

const Cell* CellCache::expand(const Cell& leaf) {
  EA_CHECK(leaf.node->points.size() <= kLeafPoints);
  const std::span<const SourcePoint> points = leaf_points(leaf);
  make_room(leaves_);
  LeafSlot& slot = leaves_.take(leaf);
  expander_(leaf, points, units_, slot.cells, slot.groups);
  const std::span cells = std::span(slot.cells).first(2 * groups_for(leaf.leaf_points) - 2);
  if (kinds_.count() > 1) note_kind(leaf, points, cells, slot.groups);
  if (images_) allow_for_faces(images_->lattice(), cells);
  return slot.cells;
}

void CellCache::load_nodes(int kind, std::uint64_t first, std::span<Node> nodes, Cell* cells) {
  Part parts[2];
  read_parts(reader_, kind, first, nodes, parts);
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    require_resolvable(parts[i].multipole, units_, kinds_.lengths()[kind]);
    cells[i] = cell_from(nodes[i], parts[i], kind, units_);
  }
  if (images_) allow_for_faces(images_->lattice(), {cells, nodes.size()});
}

}  // namespace epocharray::trees::gravity
