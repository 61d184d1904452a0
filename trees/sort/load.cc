#include "trees/load.h"

#include "base/hash.h"
#include "dataflow/passes/arrays.h"
#include "dataflow/shuffle/partitions.h"
#include "trees/simd/instruction_set.h"
#include "trees/sort/derived_points.h"
#include "trees/sort/disk_budget.h"
#include "trees/sort/loaded_runs.h"
#include "trees/sort/plan_layout.h"
#include "trees/sort/reload.h"
#include "trees/sort/sampling.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kReadAheadPoints = 1 << 17;
/// A load that consumes its input needs several phases, since only a commit frees disk space.
constexpr int kConsumingPhases = 3;

struct LoadPlan {
  ClusterSize cluster;
  bool may_rely_on_input;
};

/// `measure_cluster`, in whose phase the workers also agree on their instruction set.
LoadPlan plan_load(Job& job, const std::string& name, const PointOrigin& origin) {
  const int own_bits = static_cast<int>(fastest_instruction_set());
  const Results plan = job.phase("plan " + name, [&](Phase& phase) {
    count_worker(job, phase);
    phase.min("vector_bits", own_bits);
    phase.min("relies_on_input", origin.can_be_read_again && may_rely_on_input(job) ? 1 : 0);
  });
  keep_to(static_cast<InstructionSet>(plan.integer("vector_bits", own_bits)));
  return {cluster_size_in(job, plan).value(), plan.integer("relies_on_input") != 0};
}

void wrap(const Space& space, std::span<Point> points) {
  for (Point& point : points) point.position = space.wrap(point.position);
}

PointSource wrapping(const Space& space, const PointSource& source) {
  if (!space.periodic()) return source;
  return [space, source](std::uint64_t first, std::span<Point> points) {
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
  bool may_rely_on_input = false;
  const SortPlan plan{layout, job.block_bytes() / sizeof(Point)};

  LoadedPoints run() const {
    const Buckets buckets = choose_buckets(job, name, layout, source, origin);
    Runs::Shape shape = shape_of_runs();
    shape.has_own_extents = relies_on_input(shape);
    const Runs runs(job, name + ".runs",
                    {.record_bytes = sizeof(Point), .type = Point::kRecordType}, shape);
    LoadedRuns loaded{name, layout, space, plan, buckets, runs, nullptr};
    PassResults results;
    if (runs.shape().has_own_extents) {
      const auto reload = std::make_shared<Reload>(loaded, source, origin);
      reload->derive_runs(job, [&] { return results = write_runs(loaded); });
      loaded.reload = reload;
    } else {
      results = write_runs(loaded);
    }
    throw_if_unusable(results, origin.name, [&] { loaded.drop(); });
    loaded.runs.take_in(results);
    return {std::make_shared<LoadedRuns>(std::move(loaded))};
  }

 private:
  /// Reads the run's rows and finds their buckets. False if a point is not usable.
  bool fill(Phase& phase, const LoadedRuns& loaded, std::uint64_t run,
            const RunInMemory& contents) const {
    const Range rows = loaded.rows_of(run);
    const Router router(loaded);
    const bool needs_digest = loaded.runs.shape().has_own_extents;
    std::uint32_t digest = 0;
    for (std::uint64_t done = 0; done < rows.size(); done += kPointsPerCall) {
      const auto some =
          contents.records_as<Point>().subspan(done, std::min(kPointsPerCall, rows.size() - done));
      Phase::safepoint();
      source(rows.begin + done, some);
      if (report_unusable(phase, rows.begin + done, some)) return false;
      router.route(some, contents.buckets.subspan(done, some.size()));
      if (needs_digest) digest = checksum(std::as_bytes(some), digest);
    }
    if (needs_digest) Reload::report_digest(phase, run, digest);
    return true;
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

  /// Collective.
  bool relies_on_input(const Runs::Shape& shape) const {
    return may_rely_on_input && plan.may_derive && shape.runs <= Reload::kMostRuns &&
           !DiskBudget::are_negligible(layout) &&
           DiskBudget::may_derive_runs(layout,
                                       sample_disk_share(job, name, layout.points, source, origin));
  }

  PassResults write_runs(const LoadedRuns& loaded) const {
    const Runs& runs = loaded.runs;
    const RunBuffer buffer(job, runs.shape().run_records, sizeof(Point));
    const auto body = [&](Phase& phase, std::uint64_t run) {
      const Range rows = loaded.rows_of(run);
      runs.expect(run, rows.size());
      const RunInMemory contents = buffer.first(rows.size());
      if (!fill(phase, loaded, run, contents)) return;
      if (consume) consume(rows);
      runs.write(phase, run, contents);
    };
    return run_pass(job,
                    {.name = "load " + name,
                     .schedule = Schedule::even(runs.shape().runs, layout.shards, count_phases()),
                     .body = body,
                     .before_sync = [&](Phase&) { origin.check_unchanged(); }});
  }
};

}  // namespace

const Space& LoadedPoints::space() const { return contents->space; }

void LoadedPoints::drop() const { contents->drop(); }

LoadedPoints load_points(Job& job, const std::string& name, std::uint64_t count,
                         const PointSource& source, const PointOrigin& origin, const Space& space) {
  const auto [now, may_rely] = plan_load(job, name, origin);
  const ClusterSize first = origin.first_cluster.value_or(now);
  const bool fits = first.threads >= now.threads && first.thread_bytes <= now.thread_bytes &&
                    first.worker_bytes <= now.worker_bytes;
  Layout layout = layout_for(fits ? first : now, count);
  layout.skipped_rows = origin.skipped_rows;
  drop_abandoned_points(job, name);
  return Load{job,     name,    layout, space, wrapping(space, source), wrapping(space, origin),
              nullptr, may_rely}
      .run();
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
