// The last step of a sync: waiting until the disks themselves have recorded the commit.
//
// The ledger's swap is the commit point, but a ledger ends with its job. So a sync returns only
// once the commit is *confirmed*, which means recorded in a manifest on two machines, and on
// several hosts by a quorum (ledger/record/quorum.h). Every opening then finds a disk which says
// that the commit was made, and all other disks have its prepare record. Until then an opening may
// undo the commit, so the records are tentative (Store::commit_tentatively).
#pragma once

#include "rpc/rounds.h"
#include "storage/store/store.h"

namespace epocharray {

/// Confirms the commits of one generation. The first workers of a few machines are the
/// *confirmers*, however large the job is. Each writes to its disk, and at the same time asks one
/// or two others, so the step costs one fdatasync and a round trip. All other workers hear of the
/// commit only once it is confirmed, and record it later, with their next prepare.
class CommitConfirmation {
 public:
  /// `record` lists the generation's members.
  CommitConfirmation(Context& context, Peers& peers, Rounds& rounds, Store& store,
                     const wire::LedgerRecord& record);

  /// Call it as the prepare round ends. It tells those children of the commit that may know now.
  void pass_on_commit();
  /// Waits until the commit that began the present epoch is confirmed, and tells the other
  /// children.
  Task<> confirm();
  /// Takes a request of the present epoch, and answers once this disk has recorded the commit.
  void receive(Incoming call);

 private:
  bool is_confirmer(WorkerId worker) const;
  Task<> record_locally();
  Task<> ask(WorkerId peer);
  void answer_those_due();

  Context& context_;
  Peers& peers_;
  Rounds& rounds_;
  Store& store_;
  const std::vector<bool> has_confirmer_;  // By machine.
  std::vector<WorkerId> asked_;
  Epoch recorded_{};
  std::vector<Incoming> waiting_;  // At most one from each worker that asks this one.
};

/// Whether the ledger's record shows that `commit` is confirmed. This is for a worker on `machine`
/// that has recorded the commit itself, but whose generation ended before the confirmation. Workers
/// record the last commit before they register. So the members of a later generation are proof
/// enough, if one of them has the commit and is on another machine.
bool shows_confirmed(const wire::LedgerRecord& record, Stamp commit, const std::string& machine);

}  // namespace epocharray
