// Promise 1: what the disks would hold if the power failed at this instant.
#pragma once

#include <set>

#include "io/task.h"
#include "sim/job/oracle.h"
#include "sim/links.h"
#include "sim/sim_disk.h"

namespace epocharray::sim {

/// Counts the machines that durably hold each extent of one commit. It works on copies of the
/// disks, and in a world of its own, so that looking changes nothing in the run.
class Audit {
 public:
  Audit(const Commit& commit, Report& report) : commit_(commit), report_(report) {}

  /// What to make of a block that fails its checksum.
  enum class Corrupt { is_a_failure, counts, is_lost };
  /// False if the disk is not at the commit. A block with wrong bytes is reported.
  bool add(SimDisk disk, MachineId machine, Corrupt corrupt);
  /// For a machine whose manifest has rotted, so that there is no telling what it held.
  void give_credit(MachineId machine) { credited_.insert(machine); }

  /// A block that fewer than `copies` machines hold, if there is one.
  std::optional<BlockId> short_of(size_t copies) const;
  /// Whether some extent in the ownership map, be it all zeros, is on no disk or is corrupt there.
  bool has_lost_something() const;

 private:
  Task<> examine(Loop& loop, Disk& disk, MachineId machine, Corrupt corrupt, bool& is_at_commit);

  const Commit& commit_;
  Report& report_;
  std::set<MachineId> credited_;
  std::map<BlockId, std::set<MachineId>> replicas_;
  std::optional<std::vector<ExtentId>> owned_;
  std::map<ExtentId, BlockMask> sound_;
};

}  // namespace epocharray::sim
