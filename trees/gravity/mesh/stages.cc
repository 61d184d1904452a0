#include "trees/gravity/mesh/stages.h"

#include <cmath>
#include <numbers>

#include "trees/fft/lines.h"
#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {
namespace {

using std::numbers::pi;

/// The first stage works on cubes of so many bricks along each side. Larger ones would read fewer
/// points twice.
constexpr int kCubeSide = 4;
constexpr int kCubeBricks = kCubeSide * kCubeSide * kCubeSide;
constexpr int kLines = kBrickSide * kBrickSide;  ///< Through a row of bricks.
constexpr std::size_t kLeavesAhead = 128;
constexpr std::uint64_t kMostListedPoints = 1 << 19;

/// For each stage after the first, three axes. The first is the axis of its rows of bricks. The
/// second is the axis of the previous stage's rows: consecutive items advance along it, because
/// those bricks share blocks.
constexpr std::array<int, 3> kAxes[MeshStages::kStages] = {{},        {2, 1, 0}, {1, 2, 0},
                                                           {0, 1, 2}, {1, 0, 2}, {2, 1, 0}};
constexpr int kStrides[3] = {kBrickSide * kBrickSide, kBrickSide, 1};

/// Calls visit(place in the brick, place among the lines), for lines along axes[0].
void for_each_cell(const std::array<int, 3>& axes, auto visit) {
  for (int along = 0, cell = 0; along < kBrickSide; ++along) {
    for (int slow = 0; slow < kBrickSide; ++slow) {
      const int start = along * kStrides[axes[0]] + slow * kStrides[axes[2]];
      for (int fast = 0; fast < kBrickSide; ++fast) visit(start + fast * kStrides[axes[1]], cell++);
    }
  }
}

/// Visits the leaves that touch the box, in the tree's order. A dense clump may have any number of
/// them, so they are listed a subtree at a time.
void for_each_leaf_in(TreeReader& tree, const NodeImage& image, const Box& box, const auto& visit) {
  if (squared_gap(image.box(), box) > 0) return;
  if (image.node.points.size() > kMostListedPoints) {
    Node children[2];
    Part unused[2];
    read_parts(tree, 0, image.node.children, children, unused);
    for (const Node& child : children) for_each_leaf_in(tree, {child, image.shift}, box, visit);
    return;
  }
  std::vector<NodeImage> leaves;
  find_near(tree, {&image, 1}, box, 0, -1, SIZE_MAX, leaves);
  std::ranges::sort(leaves, {}, [](const NodeImage& leaf) { return leaf.node.points.begin; });
  for (std::size_t i = 0, requested = 0; i < leaves.size(); ++i) {
    while (requested < std::min(leaves.size(), i + kLeavesAhead))
      tree.request_contents(leaves[requested++].node);
    visit(leaves[i]);
  }
}

/// Hockney and Eastwood's optimal factor, for a force that has next to nothing in its aliases.
/// `angle` is the wave number times half a cell.
double sharpening(double angle) {
  const auto window = [](double x) { return x == 0 ? 1 : std::pow(std::sin(x) / x, 2 * kStencil); };
  double all = 0;
  for (int alias = -2; alias <= 2; ++alias) all += window(angle + alias * pi);
  return window(angle) / (all * all);
}

}  // namespace

std::vector<NodeImage> roots_in(TreeReader& tree, const Box& box) {
  std::vector<NodeImage> roots(1);
  read_root(tree, roots[0].node);
  for (int axis = 0; axis < 3; ++axis) {
    const double length = tree.space().length(axis);
    for (NodeImage root : std::exchange(roots, {})) {
      for (int n = std::floor(box.low[axis] / length); n * length <= box.high[axis]; ++n) {
        root.shift[axis] = n * length;
        roots.push_back(root);
      }
    }
  }
  return roots;
}

bool find_near(TreeReader& tree, std::span<const NodeImage> nodes, const Box& box, double reach,
               double largest, std::size_t most, std::vector<NodeImage>& near) {
  near.clear();
  std::vector<NodeImage> opening, opened;
  const auto file = [&](const NodeImage& image) {
    if (squared_gap(image.box(), box) > reach * reach) return;
    const bool is_small = image.node.is_leaf() || image.node.box.squared_diagonal() <= largest;
    (is_small ? near : opening).push_back(image);
  };
  for (const NodeImage& image : nodes) file(image);
  while (!opening.empty()) {  // A level at a time, so that its cache misses overlap.
    if (near.size() + opening.size() > most) return false;
    opened.swap(opening);
    opening.clear();
    for (const NodeImage& parent : opened) tree.request_contents(parent.node);
    for (const NodeImage& parent : opened) {
      Node children[2];
      Part unused[2];
      read_parts(tree, 0, parent.node.children, children, unused);
      for (const Node& child : children) file({child, parent.shift});
    }
  }
  return true;
}

const MeshKernels& mesh_kernels([[maybe_unused]] InstructionSet instructions) {
#ifdef __x86_64__
  if (instructions == InstructionSet::avx512) return mesh_kernels<512>();
  if (instructions == InstructionSet::avx2) return mesh_kernels<256>();
#endif
  return mesh_kernels<128>();
}

MeshStages::MeshStages(const MeshShape& shape, InstructionSet instructions)
    : shape_(shape), split_(shape), kernels_(mesh_kernels(instructions)) {
  for (int axis = 0; axis < 3; ++axis) {
    cubes_[axis] = (shape.bricks[axis] + kCubeSide - 1) / kCubeSide;
    const std::int64_t cells = shape.cells(axis);
    for (std::int64_t i = 0; i < cells; ++i) {
      const double waves = std::min(i, cells - i);
      squared_wave_numbers_[axis].push_back(
          std::pow(2 * pi * waves * shape.reach / shape.lengths[axis], 2));
      sharpening_[axis].push_back(sharpening(pi * waves / cells) * shape.reach /
                                  shape.lengths[axis]);
    }
  }
  half_ = items(0) * kCubeBricks * kBrickCells;
}

std::uint64_t MeshStages::items(int stage) const {
  if (stage == 0) return cubes_[0] * cubes_[1] * cubes_[2];
  return shape_.bricks[kAxes[stage][1]] * shape_.bricks[kAxes[stage][2]];
}

std::uint64_t MeshStages::place_of(int stage, const Index3& brick) const {
  std::uint64_t index = 0;
  if (stage == 0) {
    for (int axis = 0; axis < 3; ++axis) index = index * cubes_[axis] + brick[axis] / kCubeSide;
    for (int axis = 0; axis < 3; ++axis) index = index * kCubeSide + brick[axis] % kCubeSide;
  } else {
    for (int i = 2; i >= 0; --i)
      index = index * shape_.bricks[kAxes[stage][i]] + brick[kAxes[stage][i]];
  }
  return stage % 2 * half_ + index * kBrickCells;
}

void MeshStages::run(int stage, std::uint64_t item, TreeReader& tree, MeshStore& store) const {
  stage == 0 ? deposit(item, tree, store) : transform(stage, item, store);
}

/// The masses are correct only in the given cells. The block is wider, to hold the stencils that
/// overlap those cells.
Block MeshStages::masses_in(const Index3& first, const Index3& size, TreeReader& tree) const {
  Block block;
  Box box;
  Position scale;
  for (int axis = 0; axis < 3; ++axis) {
    block.first[axis] = first[axis] - (kStencil - 1);
    block.size[axis] = size[axis] + 2 * (kStencil - 1);
    scale[axis] = 1 / shape_.spacing(axis);
    box.low[axis] = (first[axis] - kStencil / 2) / scale[axis];
    box.high[axis] = (first[axis] + size[axis] - 1 + kStencil / 2) / scale[axis];
  }
  // Without its mean, the mesh loses less to rounding.
  block.values.assign(block.size[0] * block.size[1] * block.size[2],
                      -1.0 * shape_.points / shape_.all_cells());
  Node root;
  const double mass = read_root(tree, root).mass;
  const double per_mass = mass > 0 ? shape_.points / mass : 0;
  for (const NodeImage& image : roots_in(tree, box)) {
    for_each_leaf_in(tree, image, box, [&](const NodeImage& leaf) {
      kernels_.deposit(tree.read_sources(leaf.node), leaf.shift, scale, per_mass, block);
    });
  }
  return block;
}

void MeshStages::deposit(std::uint64_t item, TreeReader& tree, MeshStore& store) const {
  constexpr int kSide = kCubeSide * kBrickSide;
  Index3 first, size;
  for (std::uint64_t rest = item; const int axis : {2, 1, 0}) {
    first[axis] = rest % cubes_[axis] * kSide;
    size[axis] = std::min<std::int64_t>(kSide, shape_.cells(axis) - first[axis]);
    rest /= cubes_[axis];
  }
  Block block = masses_in(first, size, tree);
  std::vector<float> bricks(kCubeBricks * kBrickCells);
  for (int x = 0; x < size[0]; ++x) {
    for (int y = 0; y < size[1]; ++y) {
      for (int z = 0; z < size[2]; z += kBrickSide) {
        const std::uint64_t place = place_of(0, {x / kBrickSide, y / kBrickSide, z / kBrickSide}) +
                                    x % kBrickSide * kStrides[0] + y % kBrickSide * kStrides[1];
        std::copy_n(block.at(first[0] + x, first[1] + y, first[2] + z), kBrickSide, &bricks[place]);
      }
    }
  }
  store.put(item * bricks.size(), bricks);
}

void MeshStages::transform(int stage, std::uint64_t item, MeshStore& store) const {
  const std::array<int, 3>& axes = kAxes[stage];
  Index3 row{};
  row[axes[1]] = item % shape_.bricks[axes[1]];
  row[axes[2]] = item / shape_.bricks[axes[1]];
  const auto source_of = [&](std::int64_t i) {
    Index3 brick = row;
    brick[axes[0]] = i;
    return place_of(stage - 1, brick);
  };
  const std::int64_t count = shape_.bricks[axes[0]];
  for (std::int64_t i = 0; i < count; ++i)
    store.prefetch({source_of(i), source_of(i) + kBrickCells});
  std::vector<float> lines(count * kBrickCells), brick(kBrickCells);
  for (std::int64_t i = 0; i < count; ++i) {
    store.get(source_of(i), brick);
    for_each_cell(axes, [&](int cell, int place) { lines[i * kBrickCells + place] = brick[cell]; });
  }
  // The Green's function is even along each axis, so it can multiply Hartley's transforms as it
  // would Fourier's. Those are real and their own inverse, so the mesh keeps its shape.
  fft::transform_hartley(lines, kLines);
  if (axes[0] == 0) {
    solve(row, lines);
    fft::transform_hartley(lines, kLines);
  }
  for (std::int64_t i = 0; i < count; ++i) {
    for_each_cell(axes, [&](int cell, int place) { brick[cell] = lines[i * kBrickCells + place]; });
    std::ranges::copy(brick, &lines[i * kBrickCells]);
  }
  store.put(place_of(stage, row), lines);
}

/// Poisson's equation, for lines along x that have been transformed along all axes.
void MeshStages::solve(const Index3& row, std::span<float> lines) const {
  const std::int64_t cells = shape_.cells(0);
  for (std::int64_t x = 0; 2 * x <= cells; ++x) {
    for (int line = 0; line < kLines; ++line) {
      const std::int64_t y = row[1] * kBrickSide + line % kBrickSide,
                         z = row[2] * kBrickSide + line / kBrickSide;
      const double squared =
          squared_wave_numbers_[0][x] + squared_wave_numbers_[1][y] + squared_wave_numbers_[2][z];
      const double factor = squared == 0
                                ? 0
                                : split_.transform(std::sqrt(squared)) * sharpening_[0][x] *
                                      sharpening_[1][y] * sharpening_[2][z];
      lines[x * kLines + line] *= factor;
      if (x > 0 && 2 * x < cells) lines[(cells - x) * kLines + line] *= factor;
    }
  }
}

}  // namespace epocharray::trees::gravity
