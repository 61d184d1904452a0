// A stand-in for one worker of a job that is far too large for this machine. The real planner lays
// out the main job's first sort and one step, and every worker's real Placer chooses the replicas.
// This process then takes the commits as each worker would, and prints what they cost it.
//
//     metadata_at_scale --machines 4000 --points 450000000000
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "trees/point.h"
#include "trees/sort/plan_layout.h"
#include "trees/sort/sort_plan.h"
// These come last, since the core has a Layout too.
#include "base/run_list.h"
#include "base/settings.h"
#include "cluster/metadata/metadata.h"
#include "cluster/ownership/placer.h"
#include "dataflow/shuffle/runs.h"
#include "platform/loop/real_loop.h"

namespace epocharray {
namespace {

using dataflow::ceil_div;

constexpr uint64_t kBlockPoints = kDefaultBlockBytes / sizeof(trees::Point);
constexpr uint64_t kExtentPoints = kExtentBlocks * kBlockPoints;

struct Shape {
  uint64_t machines = 400;
  uint64_t workers_each = 1;
  uint64_t threads = 2;
  uint64_t cache_bytes = 4'000'000'000;
  uint64_t points = 45'000'000'000;

  /// A worker can lend about 85% of its cache, and a pass takes half of that.
  dataflow::ClusterSize cluster() const {
    const uint64_t workers = machines * workers_each, lent = cache_bytes * 85 / 200;
    return {workers, machines, workers * threads, lent, lent / threads, kDefaultBlockBytes, true};
  }

  Roster roster() const {
    wire::LedgerRecord record;
    for (uint64_t rank = 0; rank < machines * workers_each; ++rank) {
      record.add_identities()->set_machine(std::to_string(rank / workers_each));
      record.add_members()->set_worker(rank + 1);
    }
    return Roster(record);
  }
};

/// Each worker writes consecutive items of an array, and each item has `parts` of `part_extents`.
struct Pass {
  uint64_t items = 0;
  uint64_t part_extents = 0;
  uint64_t parts = 1;  ///< If there are several, each is delivered to another machine.
  uint64_t gap_extents = 0;
};

double status_mb(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stod(line.substr(field.size())) * 1024 / 1e6;
  }
  return 0;
}

double heap_mb() { return double(mallinfo2().uordblks + mallinfo2().hblkhd) / 1e6; }

class StandIn {
 public:
  explicit StandIn(const Shape& shape) : roster_(shape.roster()) {}

  /// As one commit, which is the worst case: a long loop saves in many.
  void write(const std::string& name, const Pass& pass) {
    const uint64_t stride = pass.parts * pass.part_extents + pass.gap_extents;
    wire::Delta delta;
    wire::Array& array = *delta.mutable_outcome()->mutable_step()->add_edits()->mutable_array();
    array.set_id(raw(metadata_.catalogue().unused_id()));
    array.set_name(name);
    array.set_record_bytes(kDefaultBlockBytes);
    array.set_size(pass.items * stride * kExtentBlocks);
    RunWriter moves;
    const uint64_t first = raw(extent_of(block_at(ArrayId{array.id()}, 0)));
    const uint64_t workers = roster_.size();
    for (uint64_t rank = 0, item = 0; rank < workers; ++rank) {
      const Layout layout(metadata_.map(), roster_, 2);
      Placer placer(loop_, layout, roster_.members()[rank].id,
                    {[] { return kRunLimit; }, [] { return false; }});
      for (; item < (rank + 1) * pass.items / workers; ++item)
        place(placer, rank, pass, first + item * stride, moves);
    }
    delta.set_moves(moves.finish());
    commit("write " + name, delta);
  }

  void drop(const std::string& name) {
    wire::Delta delta;
    wire::Edit& edit = *delta.mutable_outcome()->mutable_step()->add_edits();
    edit.set_kind(wire::Edit::DROP);
    *edit.mutable_array() = *metadata_.catalogue().find(name);
    commit("drop " + name, delta);
  }

 private:
  void place(Placer& placer, uint64_t rank, const Pass& pass, uint64_t extent,
             RunWriter& moves) const {
    for (uint64_t part = 0; part < pass.parts; ++part) {
      const auto readers = roster_.members_on(int(part));
      const WorkerId owner = pass.parts > 1 ? readers[rank % readers.size()].id : WorkerId::none;
      const WorkerId backup = pass.parts > 1 ? roster_.members()[rank].id : WorkerId::none;
      for (const uint64_t end = extent + pass.part_extents; extent < end; ++extent)
        moves.add(extent, placer.choose(owner, backup, ExtentId{extent}).packed());
    }
  }

  void commit(const std::string& what, const wire::Delta& delta) {
    const std::clock_t began = std::clock();
    metadata_.apply(delta);
    const double apply_s = double(std::clock() - began) / CLOCKS_PER_SEC;
    const double map_mb = heap_mb() - first_heap_mb_ - double(delta.moves().capacity()) / 1e6;
    const double snapshot_mb = double(metadata_.snapshot().size()) / 1e6;
    fmt::print("{:18} moves {:6.1f} MB in {:5.2f} s; map {:6.1f}; snapshot {:6.1f}; peak {:6.1f}\n",
               what, double(delta.moves().size()) / 1e6, apply_s, map_mb, snapshot_mb,
               status_mb("VmHWM:") - first_resident_mb_);
  }

  RealLoop loop_;
  const Roster roster_;
  Metadata metadata_{kDefaultBlockBytes};
  const double first_heap_mb_ = heap_mb();
  const double first_resident_mb_ = status_mb("VmRSS:");
};

void run(const Shape& shape) {
  const dataflow::Layout layout = trees::layout_for(shape.cluster(), shape.points);
  const trees::SortPlan plan(layout, kBlockPoints);
  const uint64_t run_points = dataflow::even_run_records(layout.points, layout.threads(),
                                                         plan.most_run_points, kBlockPoints);
  const uint64_t runs = ceil_div(layout.points, run_points);
  const uint64_t partitions = plan.partitions ? plan.partitions->count() : layout.buckets;
  const uint64_t slices = ceil_div(layout.points * sizeof(trees::Point), layout.thread_bytes);
  const uint64_t pieces =
      runs * partitions + (plan.partitions ? slices * layout.buckets / partitions : 0);
  fmt::print("{} buckets in {} partitions; {} runs{} in {} levels; {} million pieces\n",
             layout.buckets, layout.partitions, runs, plan.is_delivered ? ", delivered," : "",
             plan.partitions ? 2 : 1, pieces / 1'000'000);

  StandIn worker(shape);
  const uint64_t parts = plan.is_delivered ? layout.shards : 1;
  const uint64_t part_extents = ceil_div(run_points, parts * kExtentPoints);
  const uint64_t stride = ceil_div(run_points, kExtentPoints) + (plan.is_delivered ? parts : 0);
  worker.write("runs", {runs, part_extents, parts, stride - parts * part_extents});
  if (plan.partitions) {
    worker.write("refined", {slices, ceil_div(layout.points, slices * kExtentPoints)});
    worker.drop("runs");
  }
  const uint64_t bucket_extents = ceil_div(layout.points, layout.buckets * kExtentPoints);
  for (const std::string tree : {"1", "2"}) {
    worker.write("points " + tree, {layout.buckets, bucket_extents});
    const uint64_t node_extents = ceil_div(bucket_extents, 8);
    worker.write("nodes " + tree, {layout.buckets, node_extents, 1, node_extents});
    if (tree == "1") worker.drop(plan.partitions ? "refined" : "runs");
  }
}

}  // namespace
}  // namespace epocharray

int main(int argc, char** argv) {
  epocharray::Shape shape;
  CLI::App app("What the map of a huge job costs each of its workers");
  app.add_option("--machines", shape.machines)->check(CLI::Range(2, 60'000));
  app.add_option("--workers-each", shape.workers_each)->check(CLI::PositiveNumber);
  app.add_option("--threads", shape.threads)->check(CLI::PositiveNumber);
  app.add_option("--cache", shape.cache_bytes);
  app.add_option("--points", shape.points)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  epocharray::run(shape);
}
