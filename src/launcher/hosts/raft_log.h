// Finds the end of the Raft log in the files of a member of etcd that is not running. etcd's API
// can't tell, since a member serves it only once it has had a leader.
#pragma once

#include <filesystem>

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// `folder` has etcd's write-ahead log, in the format of 3.4 to 3.6. As in etcd, the log ends
/// before the first record that is torn. Zeros if there is none. Throws std::system_error.
LogEnd read_log_end(const std::filesystem::path& folder);

}  // namespace epocharray
