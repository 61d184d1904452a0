#include "trees/gravity/mesh/mesh.h"

#include <cmath>
#include <utility>

#include "trees/gravity/mesh/choice.h"
#include "trees/gravity/multipole.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// Kept waves double a mesh's memory, which lies beside the worker's cache. Larger ones are made
/// again for each mesh.
constexpr std::size_t kMostKeptWaveBytes = 5 << 20;

class MemoryStore : public MeshStore {
 public:
  explicit MemoryStore(std::vector<float> cells) : cells_(std::move(cells)) {}

  std::vector<float> take_cells() { return std::move(cells_); }

  void prefetch(Range) const override {}
  void get(std::uint64_t first, std::span<float> into) const override {
    std::copy_n(&cells_[first], into.size(), into.begin());
  }
  void put(std::uint64_t first, std::span<const float> from) override {
    std::ranges::copy(from, &cells_[first]);
  }

 private:
  std::vector<float> cells_;
};

/// From 0 to `period` - 1, also for a negative `index`.
std::int64_t wrapped(std::int64_t index, std::int64_t period) {
  return (index % period + period) % period;
}

}  // namespace

std::shared_ptr<const Mesh> MemoryMeshes::get(TreeReader& tree, const MeshShape& shape,
                                              const ForEach& for_each) {
  if (last_ && last_->stages.shape() == shape) return last_;
  last_.reset();
  const MeshStages stages(shape, instructions_);
  const auto run = [&](int first, int end, MemoryStore& store) {
    for (int stage = first; stage < end; ++stage) {
      for_each(stages.items(stage),
               [&](std::uint64_t item) { stages.run(stage, item, tree, store); });
    }
  };
  if (waves_.empty() || bricks_of_waves_ != shape.bricks) {
    forget_waves();
    MemoryStore masses(std::vector<float>(stages.store_cells()));
    run(0, MeshStages::kStagesOfMasses, masses);
    waves_ = masses.take_cells();
    bricks_of_waves_ = shape.bricks;
  }
  const bool keeps_waves = waves_.size() * sizeof(float) <= kMostKeptWaveBytes;
  auto store = std::make_unique<MemoryStore>(keeps_waves ? waves_ : std::exchange(waves_, {}));
  run(MeshStages::kStagesOfMasses, MeshStages::kStages, *store);
  last_ = std::make_shared<Mesh>(stages, std::move(store));
  return last_;
}

std::shared_ptr<const Mesh> mesh_in_memory(TreeReader& tree, const Settings& settings,
                                           InstructionSet instructions, const ForEach& for_each) {
  MemoryMeshes meshes(instructions);
  const auto try_out = [&](const MeshShape& shape) {
    constexpr std::uint64_t kProbesPerItem = 16;
    const std::shared_ptr<const Mesh> mesh = meshes.get(tree, shape, for_each);
    std::vector<MeshProbe> probes(tuning::kMeshSample);
    for_each(tuning::kMeshSample / kProbesPerItem, [&](std::uint64_t item) {
      const Range which{item * kProbesPerItem, (item + 1) * kProbesPerItem};
      std::ranges::copy(probe_mesh(tree, *mesh, settings, which), &probes[which.begin]);
    });
    return probes;
  };
  Node root;
  read_root(tree, root);
  const std::optional<MeshShape> chosen =
      choose_mesh(tree.space(), root.points.size(), settings,
                  {[&](const MeshShape& shape) { return is_even(tree, shape); }, try_out});
  return chosen ? meshes.get(tree, *chosen) : nullptr;
}

void MeshReader::frame(const Box& box, Block& block) const {
  for (int axis = 0; axis < 3; ++axis) {
    const double scale = 1 / mesh_.stages.shape().spacing(axis),
                 low = std::floor(box.low[axis] * scale);
    block.first[axis] = low - kStencilBelow;
    block.size[axis] = std::floor(box.high[axis] * scale) - low + kStencil;
  }
}

void MeshReader::for_each_brick(const Block& block, auto visit) const {
  Index3 low, brick;
  for (int axis = 0; axis < 3; ++axis) {
    low[axis] = (block.first[axis] - wrapped(block.first[axis], kBrickSide)) / kBrickSide;
  }
  const auto is_in = [&](int axis) {
    return brick[axis] * kBrickSide < block.first[axis] + block.size[axis];
  };
  const auto inside = [&](int axis) {
    return wrapped(brick[axis], mesh_.stages.shape().bricks[axis]);
  };
  for (brick[0] = low[0]; is_in(0); ++brick[0]) {
    for (brick[1] = low[1]; is_in(1); ++brick[1]) {
      for (brick[2] = low[2]; is_in(2); ++brick[2])
        visit(brick, mesh_.stages.place_of_result({inside(0), inside(1), inside(2)}));
    }
  }
}

void MeshReader::prefetch(const Box& box) const {
  Block block;
  frame(box, block);
  for_each_brick(block, [&](const Index3&, std::uint64_t place) {
    mesh_.store->prefetch({place, place + kBrickCells});
  });
}

const float* MeshReader::cells_of(const Index3& brick, std::uint64_t place) {
  std::size_t slot = 0;
  for (const std::int64_t index : brick) slot = slot * kKeptSide + wrapped(index, kKeptSide);
  Kept& kept = kept_[slot];
  if (kept.place != place) {
    kept.place = UINT64_MAX;  // In case reading throws.
    kept.cells.resize(kBrickCells);
    mesh_.store->get(place, kept.cells);
    kept.place = place;
  }
  return kept.cells.data();
}

void MeshReader::read(const Box& box, Block& block) {
  frame(box, block);
  block.values.resize(block.size[0] * block.size[1] * block.size[2]);
  for_each_brick(block, [&](const Index3& brick, std::uint64_t place) {
    const float* cells = cells_of(brick, place);
    Index3 start, low, high;
    for (int axis = 0; axis < 3; ++axis) {
      start[axis] = brick[axis] * kBrickSide;
      low[axis] = std::max(start[axis], block.first[axis]);
      high[axis] = std::min(start[axis] + kBrickSide, block.first[axis] + block.size[axis]);
    }
    for (std::int64_t x = low[0]; x < high[0]; ++x) {
      for (std::int64_t y = low[1]; y < high[1]; ++y) {
        const std::int64_t first =
            ((x - start[0]) * kBrickSide + y - start[1]) * kBrickSide + low[2] - start[2];
        std::copy_n(cells + first, high[2] - low[2], block.at(x, y, low[2]));
      }
    }
  });
}

}  // namespace epocharray::trees::gravity
