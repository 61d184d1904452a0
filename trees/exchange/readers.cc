#include "trees/exchange/readers.h"

#include "trees/passes/arrays.h"

namespace epocharray::trees {

Readers::Readers(Job& job, const std::string& name, const Grouping& groups, std::uint64_t workers)
    : groups_(groups), workers_per_lane_(ceil_div(workers, groups.lanes)) {
  const std::uint64_t count = groups.lanes * workers_per_lane_;
  job.phase("create " + name, [&](Phase&) {
    const RawArray marks =
        fresh_array(job, {name, count * kExtentBlocks, std::uint32_t(job.block_bytes()), ""});
    const std::uint64_t end = ceil_div((job.rank() + 1) * count, job.size());
    for (std::uint64_t i = ceil_div(job.rank() * count, job.size()); i < end; ++i) {
      std::ranges::fill(marks.overwrite({i * kExtentBlocks, i * kExtentBlocks + 1}), std::byte{1});
    }
  });
  marks_ = job.open(name);
}

int Readers::of_group(std::uint64_t group) const {
  return rank_at(group / groups_.turns, group % groups_.turns);
}

int Readers::rank_at(std::uint64_t lane, std::uint64_t turn) const {
  return marks_.home_of((lane * workers_per_lane_ + turn % workers_per_lane_) * kExtentBlocks);
}

}  // namespace epocharray::trees
