#include "inspection/lost_records.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "commit/commit_plan.h"
#include "epocharray/errors.hpp"
#include "inspection/audit.h"
#include "inspection/visit.h"

namespace epocharray {
namespace {

void require_all_workers(const Job& job, const Settings& worker) {
  if (job.size() >= static_cast<int>(worker.expected_workers)) return;
  throw DataUnavailable(
      fmt::format("nothing is given up, since only {} of {} workers are here, and the others may "
                  "have a copy. Start them, or leave hosts that are gone for good out of --hosts",
                  job.size(), worker.expected_workers));
}

/// The run list of `blocks` without those of the run list `extents`.
std::string outside_extents(std::string_view blocks, std::string_view extents) {
  RunWriter outside;
  RunReader excluded(extents);
  for_each_in(blocks, [&](uint64_t block, uint32_t) {
    if (!excluded.contains(raw(extent_of(BlockId{block})))) outside.add(block);
  });
  return outside.finish();
}

}  // namespace

std::vector<LostRange> records_in(std::string_view blocks, const Metadata& metadata) {
  std::vector<LostRange> ranges;
  for (RunReader runs(blocks); runs.peek(); runs.skip_to(runs.peek()->end)) {
    const BlockId first{runs.peek()->begin};
    const wire::Array& array = *metadata.catalogue().find(array_of(first));
    const uint64_t per_block = Geometry(array, metadata.block_bytes()).records_per_block;
    const uint64_t begin = index_in_array(first) * per_block;
    const uint64_t end =
        std::min(begin + (runs.peek()->end - raw(first)) * per_block, array.size());
    if (begin < end) ranges.push_back({array.name(), {begin, end}});
  }
  return ranges;
}

std::string describe(const LostRange& range) {
  return fmt::format("array '{}', records [{}, {})", range.array, range.records.begin,
                     range.records.end);
}

std::vector<LostRange> give_up_lost_records(Settings worker, const ApproveLoss& approve) {
  std::vector<LostRange> given_up;
  worker.start = Start::over;
  look_after_store(worker, [&](Job& job) {
    wait_for_repairs();
    const LastCommit commit = last_commit_seen_by(worker);
    const std::string unavailable = unavailable_extents();
    const std::string corrupt = outside_extents(find_lost_blocks(worker, commit), unavailable);
    const auto lost = records_in(merge_runs(corrupt, blocks_of(unavailable)), commit.metadata);
    if (lost.empty()) {
      if (!has_job_committed()) given_up.clear();
      return;
    }
    require_all_workers(job, worker);
    approve(job, lost);
    given_up = lost;
    give_up_unavailable_extents();
    for (const LostRange& range : records_in(corrupt, commit.metadata)) {
      if (job.rank() == 0) job.open(range.array).discard(range.records);
    }
    job.sync();
  });
  return given_up;
}

}  // namespace epocharray
