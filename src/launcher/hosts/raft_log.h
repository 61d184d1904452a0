// Reads the Raft log in the files of a member of etcd that is not running. etcd's API can't tell of
// it, since a member serves that only once it has had a leader.
#pragma once

#include <filesystem>

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// `folder` has etcd's write-ahead log, in the format of 3.4 to 3.6. As in etcd, the log ends
/// before the first record that is torn. Zeros if there is none. Throws std::system_error.
LogEnd read_log_end(const std::filesystem::path& folder);

/// Whether that log has this snapshot of Raft's, and every entry from there to its end. Zeros stand
/// for the log's beginning. Throws std::system_error.
bool can_replay_from(const std::filesystem::path& folder, LogEnd snapshot);

/// etcd names a snapshot by its term and index, and a file of the log by a serial number and its
/// first index. So the order of their names is that of their age, and the oldest comes first.
std::vector<std::filesystem::path> numbered_files(const std::filesystem::path& folder,
                                                  std::string_view extension);
LogEnd place_in_name(const std::filesystem::path& file);

}  // namespace epocharray
