#include "trees/load.h"

#include "trees/districts.h"
#include "trees/mix.h"

namespace epocharray::trees {
namespace {

/// As many as stay in the processor's cache from the source to their routing.
constexpr std::uint64_t kPointsPerCall = 1 << 12;
constexpr std::uint64_t kMaxSamplesPerItem = 1 << 11;
constexpr std::uint64_t kReadAheadPoints = 1 << 17;
/// A phase's last runs keep everybody waiting, so a load is cut only if it is long, to bound what a
/// failure costs; or if it has to give back the disk of its input.
constexpr std::uint64_t kRunsPerThreadAndPhase = 8;
constexpr std::uint64_t kMaxPhases = 4;
constexpr int kConsumingPhases = 3;

/// One of each stride's points, at random, so that no pattern in the input can fool the sample.
std::uint64_t sampled_row(const Layout& layout, std::uint64_t slot) {
  const std::uint64_t first = slot * layout.sample_stride;
  return first + mix(slot) % std::min(layout.sample_stride, layout.points - first);
}

class Load {
 public:
  Job& job;
  const std::string& name;
  const Layout& layout;
  const PointSource& source;
  const PointOrigin& origin;
  /// If set, it is called for the rows of each run, which will not be read again.
  std::function<void(Range rows)> consume = nullptr;
  const SortPlan plan{layout, job.block_bytes() / sizeof(Point)};

  LoadedPoints run() const {
    const Buckets buckets = choose_buckets();
    return {name, layout, plan, buckets, write_runs(buckets)};
  }

 private:
  std::vector<SamplePoint> read_sample(Range slots) const {
    std::vector<std::uint64_t> rows;
    for (std::uint64_t slot = slots.begin; slot < slots.end; ++slot) {
      rows.push_back(sampled_row(layout, slot));
    }
    std::vector<Point> points(rows.size());
    if (origin.pick) origin.pick(rows, points);
    for (std::size_t i = 0; !origin.pick && i < rows.size(); ++i) source(rows[i], {&points[i], 1});
    std::vector<SamplePoint> sample;
    for (const Point& point : points) {
      // It is for the pass over all points to name the first bad one.
      sample.push_back({is_usable(point.position) ? point.position : Position{}, point.id});
    }
    return sample;
  }

  Array<SamplePoint> take_sample() const {
    const auto sample = fresh_array<SamplePoint>(job, name + ".sample", layout.samples());
    const Chunks chunks = sample.chunks(std::clamp<std::uint64_t>(
        Layout::ceil_div(sample.size(), layout.threads()), 1, kMaxSamplesPerItem));
    job.phase("sample " + name, [&](Phase& phase) {
      phase.for_each(chunks.count(),
                     [&](std::uint64_t i) { sample.put(chunks[i].begin, read_sample(chunks[i])); });
      origin.check_unchanged();
    });
    return sample;
  }

  Buckets choose_buckets() const {
    const Array<SamplePoint> stored = take_sample();
    const ThreadScratch scratch(job, layout.samples() * sizeof(SamplePoint));
    const Results results = job.phase("cut " + name, [&](Phase& phase) {
      phase.for_each(1, [&](std::uint64_t) {
        const auto sample = scratch.get<SamplePoint>(layout.samples());
        stored.get(0, sample);
        const std::vector<Plane> planes = choose_planes(sample, layout.buckets);
        phase.gather_bytes("planes", 0, std::as_bytes(std::span(planes)));
      });
    });
    stored.drop();
    return Buckets(results.gathered<Plane>("planes"));
  }

  /// False if a point is not usable.
  bool fill(Phase& phase, Range rows, const Buckets& buckets, const RunBuffer& buffer) const {
    auto* const points = reinterpret_cast<Point*>(buffer.records(rows.size()).data());
    const std::span<std::uint32_t> routes = buffer.buckets(rows.size());
    for (std::uint64_t done = 0; done < rows.size(); done += kPointsPerCall) {
      const std::span some(points + done, std::min(kPointsPerCall, rows.size() - done));
      source(rows.begin + done, some);
      if (report_unusable(phase, rows.begin + done, some)) return false;
      buckets.route(some, routes.subspan(done, some.size()));
    }
    if (plan.districts) {
      for (std::uint32_t& route : routes) route = plan.districts->group_of(route);
    }
    return true;
  }

  int count_phases() const {
    if (consume) return kConsumingPhases;
    const std::uint64_t rounds = layout.points / layout.threads() / plan.most_run_points;
    return std::clamp<std::uint64_t>(rounds / kRunsPerThreadAndPhase, 1, kMaxPhases);
  }

  Runs::Shape shape_of_runs() const {
    const std::uint64_t points =
        even_run_records(layout.points, layout.threads() * count_phases(), plan.most_run_points,
                         job.block_bytes() / sizeof(Point));
    const std::uint64_t runs = Layout::ceil_div(layout.points, points);
    if (plan.districts) return shape_by_district(*plan.districts, runs, points);
    return {runs, points, layout.buckets, layout.buckets, plan.groups.buckets_by_turn()};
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
      if (!fill(phase, rows, buckets, buffer)) return;
      if (consume) consume(rows);
      buffer.write(phase, runs, run, rows.size());
    };
    const PassResults results =
        run_pass(job, {.name = "load " + name,
                       .schedule = Schedule::even(shape.runs, layout.lanes, count_phases()),
                       .body = body,
                       .finish = [&](Phase&, int) { origin.check_unchanged(); }});
    throw_if_unusable(results, origin.name, [&] { runs.drop(); });
    runs.take_in(results);
    return runs;
  }
};

}  // namespace

LoadedPoints load_points(Job& job, const std::string& name, std::uint64_t count,
                         const PointSource& source, const PointOrigin& origin) {
  return Load{job, name, plan_layout(job, name, count), source, origin}.run();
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
  LoadedPoints loaded = Load{job, set.name, set.layout, source, origin, discard}.run();
  set.drop();
  return loaded;
}

}  // namespace epocharray::trees
