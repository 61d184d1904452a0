// Checks one worker's files against what the last commit says that they hold.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "inspection/last_commit.h"

namespace epocharray {

/// What was found on one disk. It is small enough to send, however large the disk.
struct DiskAudit {
  WorkerId worker{};
  std::string trouble;  ///< Why the whole disk is unusable. Empty if it is current.
  uint64_t blocks_read = 0;
  std::string corrupt_blocks;   ///< A run list.
  std::string missing_extents;  ///< A run list.
  /// For each pair of replicas (a packed Placement) of which this worker is one, a digest of all
  /// the blocks that they share. The other replica must come to the same digest.
  std::map<uint32_t, uint64_t> digests;
};

/// Reads every block that the worker should hold.
DiskAudit audit_disk(const std::filesystem::path& data_folder, WorkerId worker,
                     const LastCommit& commit);

/// Encoded audits may be joined end to end, as a gather does.
std::string encode(const DiskAudit& audit);
std::vector<DiskAudit> decode_audits(const std::string& joined);

}  // namespace epocharray
