// Making a store's ledger from the workers' disks alone. journal/reopening.md has the reasoning,
// and tests/model/reopen.pml checks it.
//
// Once the rules of opening.h, or the operator, say that no absent host matters, the caller
//   1. makes sure that no worker runs on the listed hosts, and that none of those hosts will follow
//      the old ledger again;
//   2. calls `summarize_folder` for every worker's folder on each of them;
//   3. gathers all summaries in one place, and calls `plan_reopening`;
//   4. writes the plan's record as the first record of a new, empty ledger. That ledger must be at
//      a place (an etcd cluster, a key prefix or a folder) that no old worker knows, because a
//      paused worker's compare-and-swap could otherwise match a version of the new ledger by
//      chance;
//   5. starts workers on the new ledger, as for any job. `--resume` continues the last run.
//
// The caller never writes to a worker's folder, and steps 2 and 3 change nothing. Each worker moves
// its own disk to the new incarnation, durably, before the job runs. So the whole procedure can be
// interrupted at any point and begun again from step 1, also with another set of hosts.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "io/loop.h"
#include "rpc/wire/convert.h"

namespace epocharray {

namespace store {
struct Replayed;
}

/// What one worker's folder holds. It is a protobuf message of a few bytes for each extent on that
/// disk, plus the list of the store's workers: send it with SerializeAsString and wire::parse.
/// Its `store()` is 0 if the folder is empty.
using DiskSummary = wire::DiskSummary;

/// Reads a worker's folder, and changes nothing in it. `name` is how messages refer to the folder,
/// such as "/data/worker-0 on host-a". A missing folder is an empty one. Throws UsageError if a
/// worker is running in the folder, if its files can't be read, or if their format is unknown.
DiskSummary summarize_folder(const std::filesystem::path& folder, std::string name);

/// The same, for a manifest that has been read already. It does no I/O. An extent counts as held
/// in a commit unless that commit needs one of the `lost_offsets` of the blocks file for it.
DiskSummary summarize_manifest(store::Replayed manifest, std::string name,
                               const std::set<uint64_t>& lost_offsets = {});

/// The summary without its lists of all the store's workers, extents and arrays. A plan needs those
/// of one or two disks only, and thousands of copies would take gigabytes.
DiskSummary in_brief(DiskSummary summary);

/// What `plan_reopening` throws if it needs the whole of a summary that it was given in brief.
struct NeedsWholeSummary : std::exception {
  explicit NeedsWholeSummary(size_t index) : index(index) {}
  size_t index;
};

struct ReopenPlan {
  /// The new ledger's first record, for `serialize` in ledger/record/ledger_record.h. No job is
  /// running in it, and the first commit will wait until every old lease has run out.
  wire::LedgerRecord record;
  /// The indices of a disk that has recorded the chosen commit, and of the one with the latest copy
  /// of the old ledger.
  size_t leader = 0;
  size_t latest_ledger = 0;
  /// The folders, by name, that have the chosen commit's blocks, each with the commit as of which
  /// it has them. That is the chosen one, or one since which no block has changed.
  std::map<std::string, Stamp> usable_disks;
  /// The other folders that are not empty. Their workers join as empty.
  std::vector<std::string> stale_disks;
  /// The machines that the store has known, and from which no disk with the chosen commit is here.
  std::vector<std::string> absent_machines;
  /// A sentence about the damaged disks, which begins with a space. Empty if there are none.
  std::string damage;
  /// A sentence or two for the operator: the epoch, and what was left out.
  std::string description;
};

/// Chooses the commit to go on from: the highest that any disk of the store's latest incarnation
/// has recorded. Disks that have only prepared that commit count as holding it, and so do
/// those that can still go back to it.
///
/// It is a pure function, and the order of `disks` does not matter. `random` must be new for each
/// call, because it becomes the incarnation's id. `lease` is the failure timeout of the coming job.
/// The first commit will wait for `lease` or for the longest lease that the disks record, whichever
/// is longer.
///
/// Throws DataUnavailable, naming the arrays' ranges and the absent machines, unless every extent
/// of that commit has a copy on these disks, or the operator `allows_missing_data`. Throws
/// UsageError if all disks are empty, if they are of different stores, or if they contradict each
/// other. Throws Malformed for a garbled summary.
///
/// It also throws DataUnavailable if a damaged disk tells of a later commit than the chosen one,
/// and UsageError if an earlier reopening has missed a saved commit, unless the operator has named
/// the chosen one in `back_to_epoch`.
ReopenPlan plan_reopening(std::span<const DiskSummary> disks, uint64_t random, Duration lease,
                          std::optional<uint64_t> back_to_epoch = std::nullopt,
                          bool allows_missing_data = false);

}  // namespace epocharray
