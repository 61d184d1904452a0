#include "trees/sort/sampling.h"

#include "trees/passes/arrays.h"
#include "trees/passes/thread_scratch.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kMaxSamplesPerItem = 1 << 11;

/// One of each stride's points, at random, so that no pattern in the input can fool the sample.
std::uint64_t sampled_row(const Layout& layout, std::uint64_t slot) {
  const std::uint64_t first = slot * layout.sample_stride;
  return first + mix(slot) % std::min(layout.sample_stride, layout.points - first);
}

std::vector<SamplePoint> read_sample(const Layout& layout, const PointSource& source,
                                     const PointOrigin& origin, Range slots) {
  std::vector<std::uint64_t> rows;
  for (std::uint64_t slot = slots.begin; slot < slots.end; ++slot) {
    rows.push_back(sampled_row(layout, slot));
  }
  std::vector<Point> points(rows.size());
  if (origin.pick) {
    origin.pick(rows, points);
  } else {
    for (std::size_t i = 0; i < rows.size(); ++i) source(rows[i], {&points[i], 1});
  }
  std::vector<SamplePoint> sample;
  for (const Point& point : points) {
    // A bad point is let through here, so that the pass over all points can name the first one.
    sample.push_back({is_usable(point.position) ? point.position : Position{}, point.id});
  }
  return sample;
}

}  // namespace

Buckets choose_buckets(Job& job, const std::string& name, const Layout& layout,
                       const PointSource& source, const PointOrigin& origin) {
  const auto stored = fresh_array<SamplePoint>(job, name + ".sample", layout.samples());
  const Chunks chunks = stored.chunks(
      std::clamp<std::uint64_t>(ceil_div(stored.size(), layout.threads()), 1, kMaxSamplesPerItem));
  job.phase("sample " + name, [&](Phase& phase) {
    phase.for_each(chunks.count(), [&](std::uint64_t i) {
      stored.put(chunks[i].begin, read_sample(layout, source, origin, chunks[i]));
    });
    origin.check_unchanged();
  });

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

}  // namespace epocharray::trees
