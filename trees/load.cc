#include "trees/load.h"

#include <fmt/format.h>

#include "base/check.h"
#include "trees/distribute.h"
#include "trees/mix.h"
#include "trees/sort_plan.h"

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

  LoadedPoints run() const {
    Buckets buckets = choose_buckets();
    Runs runs = write_runs(buckets);
    if (layout.coarse_buckets > 1) {
      const auto route = [&](std::span<const std::byte> records, std::span<std::uint32_t> to) {
        buckets.route({reinterpret_cast<const Point*>(records.data()), to.size()}, to);
      };
      runs = refine(job, name + ".fine", runs, layout, route);
    }
    buckets.set_sizes(runs.sizes());
    if (buckets.most_points() > layout.max_bucket_points) {
      runs.drop();
      throw UsageError(fmt::format("{} points of '{}' can't be told apart: are their ids unique?",
                                   buckets.most_points(), name));
    }
    return {name, layout, std::move(buckets), std::move(runs)};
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
  bool read_and_route(Phase& phase, Range rows, const Buckets& buckets, std::span<Point> points,
                      std::span<std::uint32_t> routes) const {
    for (std::uint64_t done = 0; done < rows.size(); done += kPointsPerCall) {
      const auto some = points.subspan(done, std::min(kPointsPerCall, rows.size() - done));
      source(rows.begin + done, some);
      if (report_unusable(phase, rows.begin + done, some)) return false;
      buckets.route(some, routes.subspan(done, some.size()));
      for (std::uint32_t& to : routes.subspan(done, some.size())) to /= layout.coarse_buckets;
    }
    return true;
  }

  Runs write_runs(const Buckets& buckets) const {
    const SortPlan plan(layout, job.block_bytes() / sizeof(Point));
    const std::uint64_t rounds = layout.points / layout.threads() / plan.most_run_points();
    const int phases = consume ? kConsumingPhases
                               : std::clamp<int>(rounds / kRunsPerThreadAndPhase, 1, kMaxPhases);
    const std::uint64_t run_points = plan.run_points(phases);
    const std::uint64_t count = Layout::ceil_div(layout.points, run_points);
    const std::uint64_t width = Layout::ceil_div(layout.buckets, layout.coarse_buckets);
    Runs runs(job, name + ".runs", {.record_bytes = sizeof(Point), .type = Point::kRecordType},
              {count, run_points, width, width,
               layout.coarse_buckets > 1 ? std::vector<std::uint32_t>() : plan.order()});

    const ThreadScratch scratch(job, run_points * (sizeof(Point) + Runs::kWorkspaceBytes));
    const auto body = [&](Phase& phase, std::uint64_t run) {
      const Range rows{run * run_points, std::min((run + 1) * run_points, layout.points)};
      runs.expect(run, rows.size());
      const auto points = scratch.get<Point>(rows.size());
      const auto words = scratch.get<std::uint32_t>(2 * rows.size(), points.size_bytes());
      const auto routes = words.first(rows.size());
      if (!read_and_route(phase, rows, buckets, points, routes)) return;
      if (consume) consume(rows);
      const bool fits =
          runs.write(phase, run, std::as_bytes(points), routes, words.last(rows.size()));
      EA_CHECK(fits);
    };
    const PassResults results =
        run_pass(job, {.name = "load " + name,
                       .schedule = Schedule::even(count, layout.lanes, phases),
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
