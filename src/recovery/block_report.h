// The start of a generation: finding out what the members' disks really hold.
#pragma once

#include "cluster/membership/lease.h"
#include "cluster/metadata/durable_state.h"
#include "cluster/ownership/layout.h"
#include "io/buffer_pool.h"
#include "rpc/rounds.h"

namespace epocharray {

/// Names the records of the layout's unavailable extents, and the machines that had them.
std::string describe_unavailable(const Layout& layout, const Metadata& metadata);

/// No other copy could mend a derived extent, so one that may be damaged counts as lost.
void leave_out_damaged_derived(std::vector<ExtentId>& held, const DerivedExtents& derived,
                               const Store& store);

/// How large this worker's store may become. `free_bytes` is what blocks may still take of the
/// machine's disk.
uint64_t room_of(const Store& store, const Roster& roster, WorkerId self, uint64_t quota_bytes,
                 uint64_t free_bytes);

struct DiskSpace {
  uint64_t capacity_bytes = 0;  ///< As `room_of`.
  uint64_t used_bytes = 0;
  uint32_t block_bytes = 0;
  float weight = 1;  ///< Of its machine.
};

/// Tells everyone how each member's disk differs from the map. `held` are the extents that this one
/// has as of the last commit, in ascending order. A disk `is_old` if it has other blocks instead.
/// The result has the earliest `job_began_at` of all members, and their longest list of failures.
Task<wire::BlockReport> exchange_block_reports(Rounds& rounds, const OwnershipMap& map,
                                               std::span<const ExtentId> held, WorkerId self,
                                               bool is_old, Epoch job_began_at, DiskSpace space,
                                               wire::Failures failures);

/// Before an old disk is erased, the others read their copies of the extents that the map gives it.
/// If one has no intact copy, this says so, since that disk may have all that is left of it.
/// Otherwise it returns an empty text. `report` is the result of `exchange_block_reports`.
Task<std::string> find_need_for_old_disks(Context& context, Rounds& rounds, const Layout& layout,
                                          const Metadata& metadata, const wire::BlockReport& report,
                                          Store& store, BufferPool& buffers,
                                          std::vector<ExtentId> held, WorkerId self);

/// The round that follows `catch_up`. After it every member's disk records the last commit, and
/// this generation's copy of the ledger.
Task<> wait_until_all_have_caught_up(Rounds& rounds, Lease& lease);

/// Why the job can't go on with this layout, such as the ranges that have no copy among the
/// members. Empty if it can. A job that only looks after the store can do without those ranges.
std::string find_obstacle(const Layout& layout, const Metadata& metadata, const Settings& settings);

/// What this worker must do to bring its disk in line with the layout.
struct Duties {
  Duties(const Layout& layout, DurableState& durable_state, WorkerId self);
  std::vector<ExtentId> to_rebuild;
  std::vector<ExtentId> strays;  ///< Held, but given to others. The next commit drops them.
  uint64_t seals_reused = 0;     ///< Extents that an aborted generation rebuilt here already.
};

}  // namespace epocharray
