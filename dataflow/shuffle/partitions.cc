#include "dataflow/shuffle/partitions.h"

#include <cmath>

#include "base/check.h"

namespace epocharray::dataflow {
namespace {

/// A machine's partitions are refined and discarded in turn. With three partitions for each
/// machine, the disks need extra room for only a third of the records.
constexpr std::uint64_t kLeastWaves = 3;

/// Every partition is cut into equally many slices, and the shards of the partition's machine share
/// those equally. The slices are the items of the pass that refines the partitions. They are
/// numbered shard by shard.
class Slices {
 public:
  Slices(const Layout& layout, const Grouping& partitions, const Offsets& sizes,
         std::uint64_t record_bytes)
      : partitions_(partitions),
        sizes_(sizes),
        shards_per_machine_(ceil_div(layout.shards, partitions.shards)) {
    const std::uint64_t fitting =
        std::max<std::uint64_t>(1, RunBuffer::records_in(layout.thread_bytes, record_bytes));
    const std::uint64_t rounds =
        ceil_div(sizes_.largest(), shards_per_machine_ * layout.threads_per_shard * fitting);
    per_shard_ = std::max<std::uint64_t>(1, rounds) * layout.threads_per_shard;
  }

  std::uint64_t shards() const { return partitions_.shards * shards_per_machine_; }
  std::uint64_t count() const { return partitions_.count() * per_partition(); }
  std::uint64_t most_records() const { return ceil_div(sizes_.largest(), per_partition()); }

  std::uint64_t partition(std::uint64_t item) const {
    return shard(item) / shards_per_machine_ * partitions_.waves +
           item / per_shard_ % partitions_.waves;
  }
  /// Which of its partition's records the slice has. In a phase.
  Range part(std::uint64_t item) const {
    const std::uint64_t size = sizes_[partition(item)].size(), slice = place(item);
    return {size * slice / per_partition(), size * (slice + 1) / per_partition()};
  }
  /// A partition's runs are consecutive, and so are their rows in the directory.
  std::uint64_t run(std::uint64_t item) const {
    return partition(item) * per_partition() + within_machine(item);
  }

 private:
  std::uint64_t per_partition() const { return shards_per_machine_ * per_shard_; }
  std::uint64_t shard(std::uint64_t item) const { return item / (per_shard_ * partitions_.waves); }
  std::uint64_t within_machine(std::uint64_t item) const {
    return shard(item) % shards_per_machine_ * per_shard_ + item % per_shard_;
  }
  /// Machines start at different slices, or they would all read the same runs at the same time.
  std::uint64_t place(std::uint64_t item) const {
    return (within_machine(item) + shard(item) / shards_per_machine_) % per_partition();
  }

  const Grouping& partitions_;
  const Offsets& sizes_;
  std::uint64_t shards_per_machine_;  // They share each of the machine's partitions.
  std::uint64_t per_shard_;           // The slices that each of them takes of a partition.
};

/// The last phase in which each partition is read.
std::vector<int> last_phases(const Slices& slices, const Schedule& schedule, std::uint64_t count) {
  std::vector<int> last(count);
  for (std::uint64_t item = 0; item < slices.count(); ++item) {
    int& phase = last[slices.partition(item)];
    phase = std::max(phase, schedule.phase_of(item));
  }
  return last;
}

}  // namespace

// If there are few machines, each may count as several, so that both levels have about the same
// fan-out.
Grouping choose_partitions(const Layout& layout, std::uint64_t buckets) {
  const auto balanced = static_cast<std::uint64_t>(std::ceil(std::sqrt(buckets)));
  const std::uint64_t machines =
      std::min(std::max(balanced / kLeastWaves, layout.machines), layout.shards);
  return {buckets, machines, std::max(kLeastWaves, balanced / machines)};
}

Runs::Shape shape_by_partition(const Grouping& partitions, std::uint64_t runs,
                               std::uint64_t run_records) {
  return {runs,
          run_records,
          partitions.count(),
          partitions.count(),
          {partitions.count(), partitions.shards, partitions.waves}};
}

Runs refine(Job& job, const Layout& layout, Runs by_partition, const Refinement& how) {
  by_partition.index(job, layout.thread_bytes);
  const ArrayInfo& info = by_partition.records().info();
  const Offsets sizes(job, how.name + ".partition_sizes", how.partitions.count(),
                      by_partition.measurer());
  EA_CHECK(sizes.total() == by_partition.total_records());
  const Slices slices(layout, how.partitions, sizes, info.record_bytes);
  const Schedule schedule = how.schedule(slices.count(), slices.shards());
  Runs runs(job, how.name, info,
            {.runs = slices.count(),
             .run_records = slices.most_records(),
             .run_pieces = how.partitions.most_buckets(),
             .buckets = how.partitions.buckets,
             .waves = how.waves});

  const RunBuffer buffer(job, slices.most_records(), info.record_bytes);
  const auto body = [&](Phase& phase, std::uint64_t item) {
    const Range part = slices.part(item);
    runs.expect(slices.run(item), part.size());
    const RunInMemory contents = buffer.first(part.size());
    by_partition.read_part(slices.partition(item), part, contents.records);
    how.route(contents.records, contents.buckets);
    runs.write(phase, slices.run(item), contents);
  };
  const std::vector<int> last = last_phases(slices, schedule, how.partitions.count());
  const auto release = [&](Phase& phase, int index) {
    by_partition.discard_read(phase, index,
                              [&](std::uint64_t partition) { return last[partition]; });
  };
  runs.take_in(run_pass(
      job, {.name = "refine " + how.name, .schedule = schedule, .body = body, .release = release}));
  EA_CHECK(runs.total_records() == sizes.total());
  job.phase("drop the partitions of " + how.name, [&](Phase&) {
    by_partition.drop();
    sizes.drop();
  });
  return runs;
}

}  // namespace epocharray::dataflow
