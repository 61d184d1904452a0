#include "trees/load.h"

#include "dataflow/passes/arrays.h"
#include "dataflow/shuffle/partitions.h"
#include "trees/simd/instruction_set.h"
#include "trees/sort/derived_points.h"
#include "trees/sort/loaded_runs.h"
#include "trees/sort/plan_layout.h"
#include "trees/sort/sampling.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

/// The source is asked for as many points at a time as stay in the processor's cache until they
/// have been routed.
constexpr std::uint64_t kPointsPerCall = 1 << 12;
constexpr std::uint64_t kReadAheadPoints = 1 << 17;
/// A load that consumes its input needs several phases, since only a commit frees disk space.
constexpr int kConsumingPhases = 3;

/// `measure_cluster`, in whose phase the workers also agree on their instruction set.
ClusterSize plan_load(Job& job, const std::string& name) {
  const int own_bits = static_cast<int>(fastest_instruction_set());
  const Results plan = job.phase("plan " + name, [&](Phase& phase) {
    count_worker(job, phase);
    phase.min("vector_bits", own_bits);
  });
  keep_to(static_cast<InstructionSet>(plan.integer("vector_bits", own_bits)));
  return cluster_size_in(job, plan).value();
}

void wrap(const Space& space, std::span<Point> points) {
  for (Point& point : points) point.position = space.wrap(point.position);
}

PointSource wrapping(const Space& space, const PointSource& source) {
  if (!space.periodic()) return std::cref(source);
  return [&](std::uint64_t first, std::span<Point> points) {
    source(first, points);
    wrap(space, points);
  };
}

PointOrigin wrapping(const Space& space, const PointOrigin& origin) {
  PointOrigin result = origin;
  if (!space.periodic() || !origin.pick) return result;
  result.pick = [&](std::span<const std::uint64_t> rows, std::span<Point> points) {
    origin.pick(rows, points);
    wrap(space, points);
  };
  return result;
}

/// Each item of its pass reads consecutive rows of the source, and stores them as one run.
class Load {
 public:
  Job& job;
  const std::string& name;
  const Layout& layout;
  const Space& space;
  const PointSource source;
  const PointOrigin origin;
  /// If set, it is called for the rows of each run, which will not be read again.
  std::function<void(Range rows)> consume = nullptr;
  const SortPlan plan{layout, job.block_bytes() / sizeof(Point)};

  LoadedPoints run() const {
    const Buckets buckets = choose_buckets(job, name, layout, source, origin);
    return {std::make_shared<LoadedRuns>(
        LoadedRuns{name, layout, space, plan, buckets, write_runs(buckets)})};
  }

 private:
  /// Reads the rows and finds their buckets, or their partitions. False if a point is not usable.
  bool fill(Phase& phase, Range rows, const Buckets& buckets, const RunInMemory& run) const {
    const std::vector<Plane> planes = plan.partitions ? std::vector<Plane>() : buckets.all_planes();
    const auto grid = planes.empty() ? std::nullopt : std::optional(PlaneGrid(planes));
    for (std::uint64_t done = 0; done < rows.size(); done += kPointsPerCall) {
      const auto some =
          run.records_as<Point>().subspan(done, std::min(kPointsPerCall, rows.size() - done));
      Phase::safepoint();
      source(rows.begin + done, some);
      if (report_unusable(phase, rows.begin + done, some)) return false;
      route(buckets, grid, some, run.buckets.subspan(done, some.size()));
    }
    return true;
  }

  void route(const Buckets& buckets, const std::optional<PlaneGrid>& grid,
             std::span<const Point> points, std::span<std::uint32_t> to) const {
    if (grid) return grid->route(points, to);
    if (plan.partitions && layout.partitions > 1) return buckets.top().route(points, to);
    buckets.route(points, to);
    if (!plan.partitions) return;
    for (std::uint32_t& bucket : to) bucket = plan.partitions->group_of(bucket);
  }

  int count_phases() const { return consume ? kConsumingPhases : 1; }

  Runs::Shape shape_of_runs() const {
    const std::uint64_t points =
        even_run_records(layout.points, layout.threads() * count_phases(), plan.most_run_points,
                         job.block_bytes() / sizeof(Point));
    const std::uint64_t runs = ceil_div(layout.points, points);
    Runs::Shape shape{runs, points, layout.buckets, layout.buckets, plan.groups};
    if (plan.partitions) shape = shape_by_partition(*plan.partitions, runs, points);
    if (plan.is_delivered) shape.readers = layout.workers;
    return shape;
  }

  Runs write_runs(const Buckets& buckets) const {
    const Runs::Shape shape = shape_of_runs();
    Runs runs(job, name + ".runs", {.record_bytes = sizeof(Point), .type = Point::kRecordType},
              shape);
    const RunBuffer buffer(job, shape.run_records, sizeof(Point));
    const auto body = [&](Phase& phase, std::uint64_t run) {
      const Range rows{run * shape.run_records,
                       std::min((run + 1) * shape.run_records, layout.points)};
      runs.expect(run, rows.size());
      const RunInMemory contents = buffer.first(rows.size());
      if (!fill(phase, rows, buckets, contents)) return;
      if (consume) consume(rows);
      runs.write(phase, run, contents);
    };
    const PassResults results =
        run_pass(job, {.name = "load " + name,
                       .schedule = Schedule::even(shape.runs, layout.shards, count_phases()),
                       .body = body,
                       .before_sync = [&](Phase&) { origin.check_unchanged(); }});
    throw_if_unusable(results, origin.name, [&] {
      runs.drop();
      buckets.drop();
    });
    runs.take_in(results);
    return runs;
  }
};

}  // namespace

const Space& LoadedPoints::space() const { return contents->space; }

void LoadedPoints::drop() const { contents->drop(); }

LoadedPoints load_points(Job& job, const std::string& name, std::uint64_t count,
                         const PointSource& source, const PointOrigin& origin, const Space& space) {
  const ClusterSize now = plan_load(job, name), first = origin.first_cluster.value_or(now);
  const bool fits = first.threads >= now.threads && first.thread_bytes <= now.thread_bytes &&
                    first.worker_bytes <= now.worker_bytes;
  Layout layout = layout_for(fits ? first : now, count);
  layout.skipped_rows = origin.skipped_rows;
  drop_abandoned_points(job, name);
  return Load{job, name, layout, space, wrapping(space, source), wrapping(space, origin)}.run();
}

LoadedPoints load_points(Job& job, const PointSet& set) {
  const PointSource source = [&](std::uint64_t first, std::span<Point> points) {
    if (first % (kReadAheadPoints / 4) < points.size()) {
      set.points.prefetch({first, std::min(first + kReadAheadPoints, set.points.size())});
    }
    set.points.get(first, points);
  };
  const PointOrigin origin{
      .pick = [&](std::span<const std::uint64_t> rows, std::span<Point> points) {
        std::vector<Range> ranges;
        for (const std::uint64_t row : rows) ranges.push_back({row, row + 1});
        set.points.get_scattered(ranges, points);
      }};
  const auto discard = [&](Range rows) { set.points.discard(rows); };
  LoadedPoints loaded = Load{job,
                             set.name,
                             set.layout,
                             set.space,
                             wrapping(set.space, source),
                             wrapping(set.space, origin),
                             discard}
                            .run();
  set.drop();
  return loaded;
}

}  // namespace epocharray::trees
