#include "trees/gravity/mesh/stored_mesh.h"

#include <fmt/format.h>

#include "dataflow/passes/arrays.h"
#include "trees/gravity/mesh/choice.h"
#include "trees/gravity/tuning.h"
#include "trees/sweep.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kIsEven[] = "gravity.is_even";
constexpr char kProbes[] = "gravity.mesh_probes";
constexpr std::uint64_t kProbesPerItem = 8;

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

std::unique_ptr<const Mesh> make_mesh(Job& job, const Tree& tree, const MeshShape& shape) {
  const MeshStages stages(shape, instruction_sets().back());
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

std::vector<MeshProbe> probe_together(Job& job, const Tree& tree, const Mesh& mesh,
                                      const Settings& settings) {
  const Results results = job.phase("measure the mesh's error", [&](Phase& phase) {
    phase.for_each(tuning::kMeshSample / kProbesPerItem, [&](std::uint64_t item) {
      StoredTreeReader reader(tree);
      const Range which{item * kProbesPerItem, (item + 1) * kProbesPerItem};
      for (std::uint64_t place = which.begin;
           const MeshProbe& probe : probe_mesh(reader, mesh, settings, which))
        phase.gather(kProbes, place++, probe);
    });
  });
  return results.gathered<MeshProbe>(kProbes);
}

}  // namespace

std::unique_ptr<const Mesh> store_mesh(Job& job, const Tree& tree, const Settings& settings) {
  return choose_mesh(tree.space, tree.layout.points, settings,
                     {[&](const MeshShape& shape) { return agree_if_even(job, tree, shape); },
                      [&](const MeshShape& shape) { return make_mesh(job, tree, shape); },
                      [&](const Mesh& mesh) { return probe_together(job, tree, mesh, settings); },
                      [&] { drop_mesh(job, tree); }});
}

void drop_mesh(Job& job, const Tree& tree) { job.open(mesh_name(tree)).drop(); }

}  // namespace epocharray::trees::gravity
