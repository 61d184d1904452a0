#include "trees/gravity/cell_cache.h"

#include <fmt/format.h>

#include <cmath>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

constexpr std::size_t kStoredBytes = 3 << 20;
/// The cells that are opened after so many bytes are in use outlast the next clearing.
constexpr std::size_t kRecentFromBytes = kStoredBytes * 3 / 4;
constexpr std::size_t kMostKeptBytes = kStoredBytes / 4;
constexpr std::size_t kShelves = 6;
constexpr std::size_t kShelfBytes = 1 << 20;
/// Room for what is opened between two checks of a budget.
constexpr std::size_t kStoredSlackBytes = 1 << 20;
constexpr std::size_t kShelfSlackBytes = 128 << 10;
constexpr std::size_t kStoredRoom = kStoredBytes + kStoredSlackBytes;
constexpr std::size_t kShelfRoom = kShelfBytes + kShelfSlackBytes;
constexpr int kTreeRadiusLog2 = 30;
/// In the solver's units. Below it, the cube of a distance inside a patch could underflow.
constexpr double kSmallestRadius = 0x1p-30;
/// Forces are stored as float32, which loses digits below 1e-38.
constexpr double kWeakestPull = 1e-36;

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
      "units, and look for stray points",
      whole.mass, reach));
}

void require_resolvable(const Multipole& cell, const Units& units, double softening) {
  if (cell.radius == 0 || std::max(cell.radius, softening) * units.length >= kSmallestRadius)
    return;
  throw UsageError(fmt::format(
      "the points within {:.3g} of ({:.6g}) are too close for a set that is {:.0e} across: "
      "distances may span 18 orders of magnitude. Remove stray points, or raise the softening",
      cell.radius, fmt::join(cell.centre, ", "), std::ldexp(2 / units.length, kTreeRadiusLog2)));
}

Cell cell_from(const Node& node, const Part& part, int kind, const Units& units) {
  const Multipole& multipole = part.multipole;
  // A part without points passes for a patch of one massless point, which nothing opens.
  const std::uint64_t patch_points = part.points == 0 ? 1 : node.is_leaf() ? part.points : 0;
  Cell cell{.radius = static_cast<float>(multipole.radius * units.length),
            .mass = static_cast<float>(multipole.mass * units.mass),
            .patch_points = static_cast<std::uint16_t>(patch_points),
            .stored = true,
            .kind = static_cast<std::uint8_t>(kind),
            .node = &node};
  for (int axis = 0; axis < 3; ++axis) cell.centre[axis] = multipole.centre[axis] * units.length;
  cell.complete(multipole.moments.data());
  return cell;
}

/// The faces of a box cut a clump into as many as eight cells. Their errors all point the same way.
void allow_for_faces(const Lattice& lattice, std::span<Cell> cells) {
  for (Cell& cell : cells) {
    if (cell.spread > tuning::kWidestCutClump * lattice.longest()) continue;
    for (int axis = 0; axis < 3; ++axis) {
      const double depth = std::min(cell.centre[axis], lattice.lengths[axis] - cell.centre[axis]);
      if (depth <= cell.spread) cell.hazard *= tuning::kFaceWeight;
    }
  }
}

/// Adds what a PatchExpander does not know of. `points` are as Kinds::select gives them.
void note_kind(int kind, std::span<const SourcePoint> points, std::span<Cell> cells,
               std::span<Bunch> bunches) {
  for (Cell& cell : cells) cell.kind = kind;
  for (std::size_t i = 0; i < points.size(); ++i)
    bunches[i / kLanes].places[i % kLanes] = points[i].id;
}

}  // namespace

void CellCache::Arena::clear() {
  resource_.release();
  used_bytes_ = 0;
}

void CellCache::Shelf::clear() {
  for (const Cell* patch : patches) {
    patch->children = nullptr;
    patch->requested = false;
  }
  patches.clear();
  arena.clear();
}

std::size_t CellCache::memory_bytes() { return kStoredRoom + kShelves * kShelfRoom; }

CellCache::CellCache(TreeReader& reader, const Settings& settings, PatchExpander expander,
                     std::span<std::byte> memory)
    : reader_(reader),
      kinds_(settings),
      kernel_(settings.kernel),
      expander_(expander),
      stored_(memory.first(kStoredRoom)) {
  EA_CHECK(memory.size() >= memory_bytes());
  for (std::size_t i = 0; i < kShelves; ++i) {
    shelves_.emplace_back(memory.subspan(kStoredRoom + i * kShelfRoom, kShelfRoom));
  }
  if (reader.summary_bytes() != MultipoleSummarizer(settings).summary_bytes()) {
    throw UsageError("the tree was not built for gravity with these softening lengths");
  }
  const Space& space = reader.space();
  Node root;
  Multipole whole = read_root(reader, root);
  if (space.periodic()) whole.radius = std::ranges::max(space.lengths());
  const double softening = kinds_.largest();
  require_storable_forces(whole, softening);
  units_ = {.length = scale_to(kTreeRadiusLog2, std::max(whole.radius, softening)),
            .mass = whole.mass > 0 ? root.points.size() / whole.mass : 1.0};
  if (space.periodic()) {
    images_.emplace(reader, kinds_, units_, space, root, whole.mass, settings.accuracy);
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
  if (stored_.used_bytes() > kStoredBytes) make_room();
  is_nearly_full_ = stored_.used_bytes() > kRecentFromBytes;
  if (roots_.empty()) {
    const std::span roots(stored_.allocate<Cell>(kinds_.count()), kinds_.count());
    for (int kind = 0; kind < kinds_.count(); ++kind) load_nodes(kind, 0, roots.subspan(kind, 1));
    roots_ = roots;
  }
  return roots_;
}

/// Distant cells serve one batch after another, while their blocks leave the worker's cache unread.
/// If they went with the rest, the next walk would wait for each of their levels.
void CellCache::make_room() {
  for (Shelf& shelf : shelves_) shelf.clear();
  const std::vector<Kept> kept = recent_cells();
  stored_.clear();
  roots_ = {};
  if (kept.empty()) return;
  Cell* cells = stored_.allocate<Cell>(kept.size());
  Node* nodes = stored_.allocate<Node>(kept.size());
  for (std::size_t i = 0; i < kept.size(); ++i) {
    nodes[i] = kept[i].node;
    Cell& cell = cells[i] = kept[i].cell;
    cell.node = &nodes[i];
    cell.children = kept[i].children != 0 ? &cells[kept[i].children] : nullptr;
    cell.requested = cell.recent = false;
  }
  roots_ = {cells, static_cast<std::size_t>(kinds_.count())};
}

/// The roots, and the children of the recent cells, from the top down as far as there is room.
std::vector<CellCache::Kept> CellCache::recent_cells() const {
  constexpr std::size_t kMost = kMostKeptBytes / sizeof(Kept);
  std::vector<Kept> kept;
  kept.reserve(kMost);
  for (const Cell& root : roots_) kept.push_back({root, *root.node});
  for (std::size_t i = 0; i < kept.size() && kept.size() + 2 <= kMost; ++i) {
    const Cell* children = kept[i].cell.children;
    if (children == nullptr || !kept[i].cell.recent) continue;
    kept[i].children = kept.size();
    for (const Cell& child : std::span(children, 2)) kept.push_back({child, *child.node});
  }
  return kept;
}

void CellCache::trim() {
  if (shelves_[newest_shelf_].arena.used_bytes() < kShelfBytes) return;
  newest_shelf_ = (newest_shelf_ + 1) % kShelves;
  shelves_[newest_shelf_].clear();
}

const Cell* CellCache::load_children(const Cell& cell) {
  if (!cell.is_patch()) {
    Cell* children = stored_.allocate<Cell>(2);
    load_nodes(cell.kind, cell.node->children, {children, 2});
    return cell.children = children;
  }
  EA_CHECK(cell.node->points.size() <= kPatchPoints);
  const std::size_t count = bunches_for(cell.patch_points);
  Shelf& shelf = shelves_[newest_shelf_];
  const std::span cells(shelf.arena.allocate<Cell>(2 * count - 2), 2 * count - 2);
  const std::span bunches(shelf.arena.allocate<Bunch>(count), count);
  const std::span<const SourcePoint> points = patch_points(cell);
  expander_(cell, points, units_, cells.data(), bunches.data());
  if (kinds_.count() > 1) note_kind(cell.kind, points, cells, bunches);
  if (images_) allow_for_faces(images_->lattice(), cells);
  shelf.patches.push_back(&cell);
  return cell.children = cells.data();
}

void CellCache::load_nodes(int kind, std::uint64_t first, std::span<Cell> cells) {
  Node* nodes = stored_.allocate<Node>(cells.size());
  Part parts[2];
  read_parts(reader_, kind, first, {nodes, cells.size()}, parts);
  for (std::size_t i = 0; i < cells.size(); ++i) {
    require_resolvable(parts[i].multipole, units_, kinds_.lengths()[kind]);
    cells[i] = cell_from(nodes[i], parts[i], kind, units_);
  }
  if (images_) allow_for_faces(images_->lattice(), cells);
}

}  // namespace epocharray::trees::gravity
