// Checks one worker's files against what the last commit says that they hold.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "inspection/last_commit.h"

namespace epocharray {

/// What was found on one disk.
struct DiskAudit {
  WorkerId worker{};
  std::string trouble;  ///< Why the whole disk is unusable. Empty if it is current.
  uint64_t blocks_read = 0;
  std::string corrupt_blocks;   ///< A run list.
  std::string missing_extents;  ///< A run list.
  /// A run list of the extents that the disk holds, although the last commit does not count on
  /// that: it has rebuilt them since, or was away during commits that changed no block.
  std::string spare_extents;
  /// For each pair of replicas (a packed Placement) of which this worker is one, a digest of all
  /// the blocks that they share. The other replica must come to the same digest.
  std::map<uint32_t, uint64_t> digests;
};

/// Reads every block that the worker should hold.
DiskAudit audit_disk(const std::filesystem::path& data_folder, WorkerId worker,
                     const LastCommit& commit);

/// Combines one reduction over all workers, as `reduce_now` does.
using ReduceNow = std::function<wire::Reduction(wire::Reduction)>;

/// Collective. Gives every worker the audits of all, however many and large they are. They keep
/// only the digests of owners that disagree with some backup. The store has known `identities`
/// workers, of which `workers` take part.
std::vector<DiskAudit> exchange_audits(DiskAudit own, int identities, int workers,
                                       const ReduceNow& reduce);

}  // namespace epocharray
