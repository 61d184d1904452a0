#include "inspection/lost_records.h"

#include <fmt/format.h>

#include <set>

#include "base/log.h"
#include "base/run_list.h"
#include "commit/commit_plan.h"
#include "epocharray/errors.hpp"
#include "inspection/audit.h"
#include "inspection/visit.h"

namespace epocharray {
namespace {

/// A machine that has blocks and is absent may only be late. Nobody but the operator can tell.
void require_word_on_absent_machines(const LastCommit& commit,
                                     const std::vector<std::string>& gone) {
  std::set<uint32_t> members;
  for (const wire::Member& member : commit.ledger.members()) members.insert(member.worker());
  std::set<std::string> absent;
  uint32_t worker = 0;
  for (const wire::Identity& identity : commit.ledger.identities()) {
    const bool has_blocks = commit.metadata.map().tally().held(static_cast<WorkerId>(++worker)) > 0;
    if (has_blocks && !members.contains(worker)) absent.insert(identity.machine());
  }
  const auto is_gone = [&](const std::string& name) { return std::ranges::count(gone, name) > 0; };
  if (std::ranges::all_of(absent, is_gone)) return;
  throw DataUnavailable(
      fmt::format("nothing is given up, since workers that may have a copy are not here. Start "
                  "them, or if their disks are gone for good, give `drop` the option --gone {}",
                  fmt::join(absent, ",")));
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
    if (begin < end) ranges.push_back({array.name(), {begin, end}, rows_with(array, begin, end)});
  }
  return ranges;
}

std::vector<LostRange> rows_in(std::string_view blocks, const Metadata& metadata) {
  std::vector<LostRange> joined;
  for (const LostRange& range : records_in(blocks, metadata)) {
    if (joined.empty() || joined.back().array != range.array ||
        joined.back().rows.end <= range.rows.begin)
      joined.push_back({.array = range.array, .rows = range.rows});
    joined.back().rows.end = range.rows.end;
  }
  return joined;
}

std::string describe(const LostRange& range) {
  return fmt::format("array '{}', {}", range.array, describe_rows(range.rows));
}

GivenUp give_up_lost_records(Settings worker, const std::vector<std::string>& gone,
                             const ApproveLoss& approve) {
  GivenUp given_up;
  worker.start = Start::over;
  worker.spoils_saved_run = true;
  look_after_store(worker, [&](Job& job) {
    wait_for_repairs();
    const LastCommit commit = last_commit_seen_by(worker);
    const std::string unavailable = unavailable_extents();
    const std::string corrupt = outside_extents(find_lost_blocks(worker, commit), unavailable);
    const auto lost = rows_in(merge_runs(corrupt, blocks_of(unavailable)), commit.metadata);
    if (lost.empty()) {
      given_up.has_committed = has_job_committed();
      if (!given_up.has_committed) given_up.ranges.clear();
      return;
    }
    require_word_on_absent_machines(commit, gone);
    approve(job, lost);
    given_up = {.has_committed = true, .ranges = lost};
    // After the commit nothing tells which they were, and this process may not live to report them.
    for (const LostRange& range : lost) {
      if (job.rank() == 0) write_log_line(LogLevel::warning, "giving up " + describe(range));
    }
    give_up_unavailable_extents();
    for (const LostRange& range : records_in(corrupt, commit.metadata)) {
      if (job.rank() == 0) job.open(range.array, /*type=*/"*").discard(range.records);
    }
    job.sync();
  });
  return given_up;
}

}  // namespace epocharray
