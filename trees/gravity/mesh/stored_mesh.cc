#include "trees/gravity/mesh/stored_mesh.h"

#include <fmt/format.h>

#include "dataflow/passes/arrays.h"
#include "trees/sweep.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kIsEven[] = "gravity.is_even";

class ArrayStore : public MeshStore {
 public:
  explicit ArrayStore(Array<float> cells) : cells_(std::move(cells)) {}

  void prefetch(Range cells) const override { cells_.prefetch(cells); }
  void get(std::uint64_t first, std::span<float> into) const override { cells_.get(first, into); }
  void put(std::uint64_t first, std::span<const float> from) override { cells_.put(first, from); }

 private:
  Array<float> cells_;
};

std::string mesh_name(const Tree& tree) { return tree.name + ".mesh"; }

bool agree_if_even(Job& job, const Tree& tree, const MeshShape& shape) {
  const Results results = job.phase("look at the density", [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      StoredTreeReader reader(tree);
      phase.sum(kIsEven, std::int64_t{is_even(reader, shape)});
    });
  });
  return PassResults{{results}}.integer(kIsEven, Reduce::sum) > 0;
}

}  // namespace

std::unique_ptr<const Mesh> store_mesh(Job& job, const Tree& tree, const Settings& settings) {
  const std::optional<MeshShape> shape = mesh_shape_for(tree.space, tree.layout.points, settings);
  if (!shape || !agree_if_even(job, tree, *shape)) return nullptr;
  const MeshStages stages(*shape, instruction_sets().back());
  const Array<float> cells = fresh_array<float>(job, mesh_name(tree), stages.store_cells());
  auto store = std::make_unique<ArrayStore>(cells);
  for (int stage = 0; stage < MeshStages::kStages; ++stage) {
    job.for_each(
        fmt::format("gravity's mesh {}/{}", stage + 1, MeshStages::kStages),
        [&] { return Items{.count = stages.items(stage), .by_machine = true}; },
        [&](Phase&, std::uint64_t item) {
          StoredTreeReader reader(tree);
          stages.run(stage, item, reader, *store);
        });
  }
  return std::make_unique<Mesh>(stages, std::move(store));
}

void drop_mesh(Job& job, const Tree& tree) { job.open(mesh_name(tree)).drop(); }

}  // namespace epocharray::trees::gravity
