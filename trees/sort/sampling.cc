#include "trees/sort/sampling.h"

#include "dataflow/passes/arrays.h"
#include "dataflow/passes/thread_scratch.h"
#include "dataflow/shuffle/shuffle.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kMaxSamplesPerItem = 1 << 11;

class Sampler {
 public:
  Job& job;
  const std::string& name;
  const Layout& layout;
  const PointSource& source;
  const PointOrigin& origin;

  Buckets choose_buckets() const {
    if (layout.partitions == 1) return cut_whole(take(layout.sample_stride));
    const std::vector<Plane> top = cut_into_partitions(take(layout.partition_sample_stride));
    return cut_partitions(top, take(layout.sample_stride));
  }

 private:
  using Sample = Array<SamplePoint>;

  /// Takes one point at random from every `stride` consecutive rows, so that no periodic pattern in
  /// the input can bias the sample.
  Sample take(std::uint64_t stride) const {
    const std::uint64_t count = ceil_div(layout.points, stride);
    job.phase("sample " + name, [&](Phase& phase) {
      const Sample sample = fresh_array<SamplePoint>(job, name + ".sample", count);
      const Chunks chunks = sample.chunks(
          std::clamp<std::uint64_t>(ceil_div(count, layout.threads()), 1, kMaxSamplesPerItem));
      phase.for_each({.count = chunks.count(), .by_machine = true}, [&](std::uint64_t i) {
        sample.put(chunks[i].begin, read(stride, chunks[i]));
      });
      origin.check_unchanged();
    });
    return job.open<SamplePoint>(name + ".sample");
  }

  std::vector<SamplePoint> read(std::uint64_t stride, Range slots) const {
    std::vector<std::uint64_t> rows;
    for (std::uint64_t slot = slots.begin; slot < slots.end; ++slot) {
      const std::uint64_t first = slot * stride;
      rows.push_back(first + mix(slot) % std::min(stride, layout.points - first));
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

  /// Runs in a phase on one thread, which may use the memory of all of its worker's threads.
  std::vector<Plane> planes_from(const Sample& sample, std::uint64_t leaves) const {
    const Scratch memory = job.scratch((sample.size() + 1) * sizeof(SamplePoint));
    const std::span points(reinterpret_cast<SamplePoint*>(memory.get()), sample.size());
    sample.get(0, points);
    return choose_planes(points, leaves);
  }

  RawArray new_partition_planes() const {
    const auto bytes =
        static_cast<std::uint32_t>(layout.buckets / layout.partitions * sizeof(Plane));
    return fresh_array(job, {name + ".planes", layout.partitions, bytes});
  }

  /// For space that is one partition.
  Buckets cut_whole(const Sample& sample) const {
    job.phase("cut " + name, [&](Phase& phase) {
      const RawArray stored = new_partition_planes();
      phase.for_each(1, [&](std::uint64_t) {
        const std::vector<Plane> planes = planes_from(sample, layout.buckets);
        stored.put(0, std::as_bytes(std::span(planes)));
      });
    });
    sample.drop();
    return {choose_planes({}, 1), job.open(name + ".planes")};
  }

  std::vector<Plane> cut_into_partitions(const Sample& sample) const {
    const Results results = job.phase("cut " + name, [&](Phase& phase) {
      phase.for_each(1, [&](std::uint64_t) {
        const std::vector<Plane> planes = planes_from(sample, layout.partitions);
        phase.gather_bytes("planes", 0, std::as_bytes(std::span(planes)));
      });
    });
    sample.drop();
    return results.gathered<Plane>("planes");
  }

  /// The sample is shuffled by partition, and all threads then cut partitions side by side.
  Buckets cut_partitions(const std::vector<Plane>& top, const Sample& sample) const {
    const auto route = [&](std::span<const std::byte> records, std::span<std::uint32_t> to) {
      PlaneTree(top).route(
          std::span(reinterpret_cast<const SamplePoint*>(records.data()), to.size()), to);
    };
    const std::uint64_t most = std::min<std::uint64_t>(
        layout.thread_bytes / sizeof(SamplePoint), 4 * ceil_div(sample.size(), layout.partitions));
    const Shuffle by_partition =
        shuffle_array(job, name + ".sample_by_partition", sample, layout, layout.partitions, route);
    const ThreadScratch scratch(job, most * sizeof(SamplePoint));
    job.phase("cut the partitions of " + name, [&](Phase& phase) {
      const RawArray stored = new_partition_planes();
      phase.for_each(
          {.count = layout.partitions, .by_machine = true}, [&](std::uint64_t partition) {
            // A partition's sample exceeds `most`, and is truncated, only if many points have the
            // same position and id.
            const auto points =
                scratch.get<SamplePoint>(std::min(most, by_partition.size_of(partition)));
            by_partition.read_part(partition, {0, points.size()}, std::as_writable_bytes(points));
            const std::vector<Plane> planes =
                choose_planes(points, layout.buckets / layout.partitions);
            stored.put(partition, std::as_bytes(std::span(planes)));
          });
    });
    job.phase("drop the sample of " + name, [&](Phase&) { by_partition.drop(); });
    return {top, job.open(name + ".planes")};
  }
};

}  // namespace

Buckets choose_buckets(Job& job, const std::string& name, const Layout& layout,
                       const PointSource& source, const PointOrigin& origin) {
  return Sampler{job, name, layout, source, origin}.choose_buckets();
}

}  // namespace epocharray::trees
