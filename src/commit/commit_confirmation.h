// The last step of a sync: waiting until the disks themselves know of the commit.
//
// The ledger's swap is the commit point, but a store must outlive its ledger. So a sync returns
// only once the commit is *confirmed*: recorded in a manifest on the worker's own machine, and in
// one on another machine. Whichever machine is then lost along with the ledger, a disk that is left
// says that the commit was made, and all the others have its prepare record.
#pragma once

#include "rpc/peers.h"
#include "storage/store/store.h"

namespace epocharray {

/// Confirms the commits of one generation. Only each machine's first worker writes to its disk for
/// this. It asks a neighbouring machine's first worker at the same time, so the step costs one
/// fdatasync or one round trip, whichever is longer. The machine's other workers ask their parents
/// in the sync tree, and record the commit later, with their next prepare.
class CommitConfirmation {
 public:
  CommitConfirmation(Context& context, Peers& peers, Store& store);

  /// Returns once the commit that began the present epoch is confirmed.
  Task<> confirm();
  /// Takes a request of the present epoch. A worker of another machine is answered once this disk
  /// has recorded the commit, and one of this machine once the commit is confirmed.
  void receive(Incoming call);

 private:
  Task<> record_locally();
  Task<> ask(WorkerId peer);
  void answer_those_due();

  Context& context_;
  Peers& peers_;
  Store& store_;
  Epoch recorded_{};
  Epoch confirmed_{};
  std::vector<Incoming> waiting_;  // At most one from each neighbour in the sync tree.
};

/// For a worker on `machine` that has recorded `commit` itself, but whose generation ended before
/// the commit was confirmed: whether the ledger's record shows that it is. Workers record the last
/// commit before they register, so a later generation's list does, if it spans two machines.
bool shows_confirmed(const wire::LedgerRecord& record, Stamp commit, const std::string& machine);

}  // namespace epocharray
