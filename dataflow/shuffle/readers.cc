#include "dataflow/shuffle/readers.h"

#include <utility>

#include "dataflow/passes/arrays.h"

namespace epocharray::dataflow {
namespace {

/// The part of `whole` that falls to this worker, if the workers of these ranks share it evenly.
Range share_of(const Job& job, Range whole, Range ranks) {
  const auto start = [&](std::uint64_t rank) {
    return whole.begin + ceil_div((rank - ranks.begin) * whole.size(), ranks.size());
  };
  return {start(job.rank()), start(job.rank() + 1)};
}

/// The extents that this worker writes, and so will own. If there is a shard for each machine, all
/// extents of a shard go to workers of that machine, however many workers the machine has.
Range own_marks(const Job& job, std::uint64_t shards, std::uint64_t per_shard) {
  if (std::cmp_not_equal(shards, job.machines())) {
    return share_of(job, {0, shards * per_shard}, {0, static_cast<std::uint64_t>(job.size())});
  }
  const Range of_shard{job.machine() * per_shard, (job.machine() + 1) * per_shard};
  return share_of(job, of_shard, job.ranks_on(job.machine()));
}

}  // namespace

Readers::Readers(Job& job, const std::string& name, const Grouping& groups, std::uint64_t workers)
    : groups_(groups), workers_per_shard_(ceil_div(workers, groups.shards)) {
  const std::uint64_t count = groups.shards * workers_per_shard_;
  job.phase("create " + name, [&](Phase&) {
    const RawArray marks =
        fresh_array(job, {name, count * kExtentBlocks, std::uint32_t(job.block_bytes()), ""});
    const Range mine = own_marks(job, groups.shards, workers_per_shard_);
    for (std::uint64_t i = mine.begin; i < mine.end; ++i) {
      std::ranges::fill(marks.overwrite({i * kExtentBlocks, i * kExtentBlocks + 1}), std::byte{1});
    }
  });
  marks_ = job.open(name);
}

int Readers::of_group(std::uint64_t group) const {
  return rank_at(group / groups_.waves, group % groups_.waves);
}

int Readers::rank_at(std::uint64_t shard, std::uint64_t wave) const {
  return marks_.home_of(index_at(shard, wave) * kExtentBlocks);
}

}  // namespace epocharray::dataflow
