#include "recovery/block_report.h"

#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "base/run_list.h"

namespace epocharray {
namespace {

/// A run list of the extents that the map gives this worker and its disk lacks. The map is walked
/// only if a count shows that there are some.
std::string missing_extents(const OwnershipMap& map, std::span<const ExtentId> held,
                            WorkerId self) {
  EA_CHECK(std::ranges::is_sorted(held));
  const int64_t present =
      std::ranges::count_if(held, [&](ExtentId extent) { return map.at(extent).includes(self); });
  if (present == map.tally().held(self)) return "";
  RunWriter missing;
  map.scan([&](ExtentId extent, Placement placement) {
    if (placement.includes(self) && !std::ranges::binary_search(held, extent))
      missing.add(raw(extent));
  });
  return missing.finish();
}

wire::BlockReport report_of(const OwnershipMap& map, std::span<const ExtentId> held, WorkerId self,
                            bool is_old) {
  RunWriter extra;
  for (const ExtentId extent : held) {
    if (!map.at(extent).includes(self)) extra.add(raw(extent));
  }

  wire::BlockReport mine;
  wire::BlockReport::Holding& holding = *mine.add_holdings();
  holding.set_worker(raw(self));
  holding.set_missing(missing_extents(map, held, self));
  holding.set_extra(extra.finish());
  holding.set_is_old(is_old);
  if (holding.missing().empty() && holding.extra().empty() && !is_old) mine.Clear();
  return mine;
}

void merge_reports(wire::BlockReport& into, const wire::BlockReport& other) {
  into.mutable_holdings()->MergeFrom(other.holdings());
  into.mutable_disks()->MergeFrom(other.disks());
  into.set_job_began_at(std::min(into.job_began_at(), other.job_began_at()));
  if (other.failures().count() > into.failures().count())
    *into.mutable_failures() = other.failures();
}

Task<wire::BlockReport> exchange(Rounds& rounds, wire::Round::Kind round, wire::BlockReport mine) {
  return rounds.exchange<wire::BlockReport>(round, std::move(mine), merge_reports,
                                            [](wire::BlockReport&) -> Task<> { co_return; });
}

Task<> note_if_corrupt(Store& store, BlockId block, Buffer buffer, std::set<ExtentId>& corrupt) {
  const Store::Read read = co_await store.read_encoded(block, Store::Version::committed, buffer);
  if (read.status == Store::Read::Status::corrupt) corrupt.insert(extent_of(block));
}

/// Reads the extents of `held` that are in the run list `suspects`.
Task<std::set<ExtentId>> find_corrupt(Store& store, BufferPool& buffers, Loop& loop,
                                      std::span<const ExtentId> held, std::string_view suspects) {
  std::set<ExtentId> corrupt;
  TaskGroup reads(loop);
  RunReader wanted(suspects);
  for (const ExtentId extent : held) {
    if (!wanted.contains(raw(extent))) continue;
    for (BlockMask left = store.stored(extent); left != 0; left &= left - 1) {
      Buffer buffer = co_await buffers.acquire();
      const BlockId block = block_at(extent, std::countr_zero(left));
      reads.spawn(note_if_corrupt(store, block, std::move(buffer), corrupt));
    }
  }
  co_await reads.wait();
  co_return corrupt;
}

}  // namespace

std::string describe_unavailable(const Layout& layout, const Metadata& metadata) {
  return layout.describe_loss(
      describe_extents(metadata.catalogue(), metadata.block_bytes(), layout.unavailable()));
}

void leave_out_damaged_derived(std::vector<ExtentId>& held, const DerivedExtents& derived,
                               const Store& store) {
  std::erase_if(held, [&](ExtentId extent) {
    return derived.includes(extent) && (store.is_suspect() || store.has_corrupt_block(extent));
  });
}

uint64_t room_of(const Store& store, const Roster& roster, WorkerId self, uint64_t quota_bytes,
                 uint64_t free_bytes) {
  const uint64_t workers_here = roster.members_on(roster.member(self).machine).size();
  const uint64_t more_bytes = std::min(quota_bytes, free_bytes / workers_here);
  return std::min(quota_bytes, store.allocated_bytes() + more_bytes);
}

Task<wire::BlockReport> exchange_block_reports(Rounds& rounds, const OwnershipMap& map,
                                               std::span<const ExtentId> held, WorkerId self,
                                               bool is_old, Epoch job_began_at, DiskSpace space,
                                               wire::Failures failures) {
  wire::BlockReport mine = report_of(map, held, self, is_old);
  mine.set_job_began_at(raw(job_began_at));
  *mine.mutable_failures() = std::move(failures);
  mine.set_extent_bytes(uint64_t{kExtentBlocks} * space.block_bytes);
  wire::BlockReport::Disk& disk = *mine.add_disks();
  disk.set_worker(raw(self));
  disk.set_capacity_bytes(space.capacity_bytes);
  disk.set_lacking_weight_percent(static_cast<uint32_t>(100 * (1 - space.weight)));
  disk.set_used_bytes(held.empty() ? 0 : space.used_bytes);
  return exchange(rounds, wire::Round::BLOCK_REPORT, std::move(mine));
}

Task<std::string> find_need_for_old_disks(Context& context, Rounds& rounds, const Layout& layout,
                                          const Metadata& metadata, const wire::BlockReport& report,
                                          Store& store, BufferPool& buffers,
                                          std::vector<ExtentId> held, WorkerId self) {
  std::set<std::string> machines;
  std::string extents;
  for (const wire::BlockReport::Holding& holding : report.holdings()) {
    // Where extents have no copy, any old disk may have an earlier version of them.
    if (!holding.is_old() || (holding.missing().empty() && layout.unavailable().empty())) continue;
    machines.insert(layout.roster().machine_name(static_cast<WorkerId>(holding.worker())));
    extents = merge_runs(extents, holding.missing());
  }
  if (machines.empty()) co_return "";
  const std::string old_disks = fmt::format("the old disks of {}", fmt::join(machines, ", "));
  const auto keep_for = [&](const Layout& lacking, const char* reason) {
    return fmt::format(
        "{}. {}, so {} are kept as they are. To go on without them, move their workers' folders "
        "away",
        describe_unavailable(lacking, metadata), reason, old_disks);
  };
  if (!layout.unavailable().empty()) co_return keep_for(layout, "An earlier version may be left");
  if (!rounds.parent()) {
    context.log(LogLevel::info, "reading the other copies, before " + old_disks + " are refilled");
  }
  const std::set<ExtentId> corrupt =
      co_await find_corrupt(store, buffers, context.loop, held, extents);
  std::erase_if(held, [&](ExtentId extent) { return corrupt.contains(extent); });
  const wire::BlockReport intact = co_await exchange(rounds, wire::Round::CHECKED_BLOCK_REPORT,
                                                     report_of(metadata.map(), held, self, false));
  Layout checked(metadata.map(), layout.roster(), layout.copies(), &metadata.derived());
  checked.amend(intact);
  if (checked.unavailable().empty()) co_return "";
  co_return keep_for(checked, "The copies that are here are corrupt");
}

Task<> wait_until_all_have_caught_up(Rounds& rounds, Lease& lease) {
  Task<wire::BlockReport> round = rounds.exchange<wire::BlockReport>(
      wire::Round::CAUGHT_UP, {}, [](wire::BlockReport&, const wire::BlockReport&) {},
      [&lease](wire::BlockReport&) { return lease.hear_from_a_quorum(); });
  co_await round;
}

std::string find_obstacle(const Layout& layout, const Metadata& metadata,
                          const Settings& settings) {
  const Roster& roster = layout.roster();
  const bool may_lack_extents =
      !settings.leaves_two_copies && roster.machines() >= int(layout.copies());
  if (!layout.unavailable().empty() && !may_lack_extents)
    return describe_unavailable(layout, metadata);
  if (roster.machines() > 1) return "";
  if (layout.copies() > 1) {
    return fmt::format("the store keeps two copies, but only machine {} is here", settings.machine);
  }
  // A machine's workers have one launcher, so all members come to the same answer.
  if (settings.expected_machines == 1) return "";
  return fmt::format("the job was started on {} machines, but only machine {} is here",
                     settings.expected_machines, settings.machine);
}

Duties::Duties(const Layout& layout, DurableState& durable_state, WorkerId self) {
  // All other extents that the layout gives this worker are where the map says.
  const std::vector<ExtentId> held = durable_state.store().held();
  const std::string candidates = merge_runs(
      missing_extents(durable_state.metadata().map(), held, self), layout.amendments().encode());
  RunReader unavailable(layout.unavailable());
  for_each_in(candidates, [&](uint64_t number, uint32_t) {
    const ExtentId extent{number};
    if (!layout.at(extent).includes(self) || unavailable.contains(number)) return;
    if (!durable_state.store().holds(extent)) {
      to_rebuild.push_back(extent);
    } else if (!durable_state.metadata().map().at(extent).includes(self)) {
      ++seals_reused;
    }
  });
  for (const ExtentId extent : held) {
    if (!layout.at(extent).includes(self)) strays.push_back(extent);
  }
}

}  // namespace epocharray
