// Compares the databases of two members of etcd.
//
// Each member applies the Raft log to a database of its own. One whose database is damaged still
// votes correctly, but it answers from a wrong state, and as the leader it sends that state to new
// members. etcd notices none of this.
#pragma once

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// How one member's database stands to another's. The worse one fails a checksum, or has lost
/// writes. If they are merely `different`, only a third member can tell which is damaged.
enum class Comparison { unknown, same, better, worse, different };

Task<Comparison> compare_members(LedgerEnv& env, uint64_t ledger, std::string host,
                                 std::string other_host);

/// The voters among `members`, but for the one on `host`.
std::vector<EtcdMember> other_voters(std::vector<EtcdMember> members, const std::string& host);

}  // namespace epocharray
