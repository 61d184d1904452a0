#include "trees/gravity/mesh/job_mesh.h"

#include <fmt/format.h>

#include "dataflow/passes/arrays.h"
#include "trees/gravity/mesh/choice.h"
#include "trees/gravity/tuning.h"
#include "trees/sweep.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kIsEven[] = "gravity.is_even";
constexpr char kProbes[] = "gravity.mesh_probes";
constexpr char kFirstPhase[] = "look at the density";
constexpr std::uint64_t kProbesPerItem = 8;
/// Up to here a worker makes a whole mesh in less time than the syncs of its passes would take.
constexpr std::uint64_t kMostPointsForOwnMesh = 1 << 18;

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
  const Results results = job.phase(kFirstPhase, [&](Phase& phase) {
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

std::vector<MeshProbe> probe_together(Job& job, const Tree& tree, JobMesh& mesh,
                                      const Settings& settings) {
  const Results results = job.phase("measure the mesh's error", [&](Phase& phase) {
    phase.for_each(tuning::kMeshSample / kProbesPerItem, [&](std::uint64_t item) {
      StoredTreeReader reader(tree);
      const Range which{item * kProbesPerItem, (item + 1) * kProbesPerItem};
      for (std::uint64_t place = which.begin;
           const MeshProbe& probe : probe_mesh(reader, *mesh.get(), settings, which))
        phase.gather(kProbes, place++, probe);
    });
  });
  return results.gathered<MeshProbe>(kProbes);
}

}  // namespace

JobMesh::JobMesh(Job& job, const Tree& tree, const Settings& settings)
    : job_(job),
      tree_(tree),
      settings_(settings),
      is_stored_(tree.layout.points > kMostPointsForOwnMesh) {
  // A step that version 0.1 has saved lacks these phases if its mesh is small.
  chooses_alone_ = !is_stored_ && job.next_saved_phase().value_or(kFirstPhase) != kFirstPhase;
  if (chooses_alone_) return;
  const auto try_out = [&](const MeshShape& shape) {
    shape_ = shape;
    if (is_stored_) mesh_ = make_mesh(job, tree, shape);
    return probe_together(job, tree, *this, settings);
  };
  shape_ = choose_mesh(tree.space, tree.layout.points, settings,
                       {[&](const MeshShape& shape) { return agree_if_even(job, tree, shape); },
                        try_out, [&] { drop(); }});
  is_choosing_ = false;
  if (!shape_) own_ = MemoryMeshes(fastest_instruction_set());
}

/// The other threads wait for the first. If an abort stops that one, the next begins again.
const Mesh* JobMesh::get() {
  const std::lock_guard lock(mutex_);
  StoredTreeReader reader(tree_);
  if (chooses_alone_) mesh_ = mesh_in_memory(reader, settings_, fastest_instruction_set());
  chooses_alone_ = false;
  if (shape_ && !mesh_) mesh_ = own_.get(reader, *shape_);
  if (!is_choosing_) own_.forget_waves();
  return mesh_.get();
}

void JobMesh::drop() {
  mesh_.reset();
  if (std::exchange(shape_, std::nullopt) && is_stored_) job_.open(mesh_name(tree_)).drop();
}

}  // namespace epocharray::trees::gravity
