// A store's incarnations. Each reopening from the disks (recovery/reopen/reopen.h) makes a new
// ledger, whose generations and epochs may repeat numbers that the old one gave to other commits.
// So a commit is named by the incarnation that made it as well as by its stamp.
//
// A copy of a store repeats even the incarnation, and so does a ledger that is put back to a
// backup. So the name also has the commit's *author*: the random id of the process that was its
// generation's first member. A process follows one ledger, so two histories that have the same
// author for an epoch are the same up to that epoch.
#pragma once

#include <string>

#include "ledger/record/quorum.h"
#include "rpc/wire/convert.h"

namespace epocharray {

struct CommitId {
  uint64_t incarnation = 0;
  Stamp stamp;
  /// 0 for a commit that is older than the list of authors.
  uint64_t author = 0;
  friend bool operator==(const CommitId&, const CommitId&) = default;
};

CommitId decode(const wire::CommitId& id);
wire::CommitId encode(CommitId id);

/// The name of the commit at `stamp`, on a disk or in a ledger that belongs to `incarnation`. The
/// commit at which the store was reopened keeps the name that it had before.
CommitId commit_id(const wire::Incarnation& incarnation, Stamp stamp);
inline CommitId last_commit_id(const wire::LedgerRecord& record) {
  return commit_id(record.incarnation(), wire::last_commit(record));
}

/// There is about one for each job. A disk that has missed more is refused, and must be emptied by
/// hand.
constexpr int kMaxAuthors = 1024;
/// 0 if the list does not go back so far.
uint64_t author_of(const wire::Incarnation& incarnation, uint64_t epoch);

/// Makes the record's first member the author of the commits to come.
void begin_authorship(wire::LedgerRecord& record);

/// Why a disk of incarnation `disk`, at the commit `committed`, is no part of the history that
/// `ledger` tells of up to `last_epoch`. It is worded to follow the disk's name, and is empty if
/// the two histories agree as far as both go.
std::string why_foreign(const wire::Incarnation& disk, CommitId committed,
                        const wire::Incarnation& ledger, uint64_t last_epoch);

/// Null unless `incarnation` has replaced the one with that id, directly or through others.
const wire::Incarnation::Ancestor* find_ancestor(const wire::Incarnation& incarnation, uint64_t id);

/// Whether `commit` is among those that a reopening has knowingly undone.
bool is_undone(const wire::Incarnation& incarnation, CommitId commit);

/// A disk of incarnation `disk`, at the commit `committed`, has met the ledger of another
/// incarnation. Unless it holds that ledger's last commit, such a disk is erased. If erasing it
/// could destroy saved data, this returns the reason, worded to follow the disk's name. Otherwise
/// it returns an empty string.
std::string why_not_replaceable(const wire::Incarnation& disk, CommitId committed,
                                const wire::Incarnation& ledger);

/// What a disk on `machine` keeps of the record.
wire::LedgerCopy copy_for_disk(const wire::LedgerRecord& record, const std::string& machine);
/// The machines that made `commit`, which is the last on the disk that keeps `copy`. Empty if
/// version 0.1 made it, or there has been none.
const MachineList& machines_of_commit(const wire::LedgerCopy& copy, const wire::CommitId& commit);

/// A disk's copy is renewed whenever the generation reaches a multiple of this, and a new ledger
/// begins at the next one. So no generation in which a program has run is ever repeated.
constexpr uint64_t kGenerationsPerCopy = 100;
/// Whether a disk that has one of the copies needs the other.
bool differ(wire::LedgerCopy a, const wire::LedgerCopy& b);

}  // namespace epocharray
