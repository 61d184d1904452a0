// Decides, without any I/O, whether a ledger that has lost its quorum may be rebuilt, and from
// whose member. ledger_rebuild.h carries that out.
//
// Every commit is in the logs of most members. So while at least half of them are left, the best
// log among those has all commits. With fewer it has them only if the lost ones never made a quorum
// of their own, and the workers' disks are the only witnesses of that: a commit was prepared on all
// of them before it reached the ledger.
#pragma once

#include <span>

#include "base/ids.h"
#include "ledger/bulletin.h"

namespace epocharray {

/// What one host has left of a store.
struct Remains {
  struct Member {
    std::string folder;
    /// As in LogEnd. Zeros if the host has no member.
    std::pair<uint64_t, uint64_t> last_entry;
    /// If not empty, why it can't be built on. The rest is then unknown.
    std::string flaw;
    /// The bulletin's members and the record, as of the very end of its log.
    std::vector<EtcdMember> members;
    StoreId store{};
    Generation generation{};
    Stamp commit;

    bool exists() const { return last_entry.second != 0; }
    bool is_sound() const { return exists() && flaw.empty(); }
  };
  /// A worker's. Empty ones are left out.
  struct Disk {
    std::string folder;
    StoreId store{};
    Stamp committed;
    /// The same, if nothing is prepared.
    Stamp prepared;
  };

  std::string host;
  /// The ledger that it has adopted, or 0.
  uint64_t ledger = 0;
  Member member;
  std::vector<Disk> disks;
  /// If not empty, why there must be no rebuilding.
  std::string objection;
};

/// The host whose member the ledger is to be rebuilt from, the *heir*. Every host comes to the same
/// answer. Throws UsageError if there is no need to rebuild, or if that might undo a commit. The
/// operator may overrule the last for one *unsettled* commit, which a disk has prepared and of
/// whose outcome nothing is left.
const Remains& choose_heir(std::span<const Remains> hosts, bool drop_unsettled_commit);

}  // namespace epocharray
