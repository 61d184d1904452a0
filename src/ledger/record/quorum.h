// The rules by which a store has one history, although its ledger ends with each job. They do no
// I/O. tests/model/opening.pml checks them, and journal/opening.md derives them.
//
// A job goes on only with a quorum of its last commit's machines, and a store is opened only if so
// many of those machines leave that job for good that no quorum remains. One disk may have been put
// back to an earlier state. A machine is *marked* if its disk is known not to be that one.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/settings.h"
#include "rpc/racks.h"

namespace epocharray {

using MachineNames = std::set<std::string>;

/// The rules for the machines that made one commit. Other machines count for nothing.
class Quorums {
 public:
  /// If the machines lie in fewer than three racks, each counts as a rack.
  explicit Quorums(const MachineList& machines);

  bool contains(const std::string& machine) const { return rack_of_.contains(machine); }
  /// The commit's machines that are not among `present`.
  MachineNames without(const MachineNames& present) const;
  /// Whether losing all of `machines` is one failure.
  bool is_one_rack(const MachineNames& machines) const;

  /// Whether no opening can have done without all of `holders`, who have the commit. A sync
  /// returns, and a lease is renewed, on the word of a quorum.
  bool is_quorum(const MachineNames& holders, const MachineNames& marked) const;
  /// Whether a generation of `members` may follow the commit.
  bool may_go_on(const MachineNames& members, const MachineNames& holders,
                 const MachineNames& marked) const;
  /// Whether `members`, who hold the commit and are marked, keep a quorum without any one rack.
  bool outlast_any_rack(const MachineList& members) const;

  struct Answers {
    MachineNames witnesses;     ///< The hosts that answer, and whose disks record some commit.
    MachineNames marked;        ///< Those of the witnesses.
    MachineNames empty;         ///< The other hosts that answer.
    bool are_complete = false;  ///< Every host that is known to anybody answers.
  };
  bool may_open(const Answers& answers) const;

 private:
  MachineNames among(const MachineNames& machines) const;
  size_t count_outside_fullest_rack(const MachineNames& machines) const;
  bool is_sturdy(const MachineNames& machines) const;
  bool is_all_but_one_rack(const MachineNames& machines) const;

  /// Empty for a machine that is a rack by itself.
  std::map<std::string, std::string> rack_of_;
};

/// Whether the ledger comes from an opening, so that another opening may replace it at any time.
/// The ledger of a store on one host does not, since its launcher has locked all of that store.
inline bool needs_quorums(const wire::LedgerRecord& record) {
  return record.incarnation().number() != 0;
}

/// How `why_no_quorum` begins.
constexpr const char* kTooFewMachines = "too few of the last commit's machines are here to go on";
constexpr const char* kTooFewListedHosts = "too few of the listed hosts are here to go on";
constexpr const char* kTooFewRacks = "a block's two copies must lie in two racks";

/// Why the record's members are too few to follow its last commit. Empty if they are enough.
std::string why_no_quorum(const wire::LedgerRecord& record);

}  // namespace epocharray
