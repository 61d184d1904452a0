// A machine is its folder, and a host's name is only where that is to be found. Disks and promises
// list machines by the names that their hosts had in some opening. This finds them among the
// offers.
#pragma once

#include <map>
#include <span>

#include "ledger/record/quorum.h"

namespace epocharray {

/// The names under which these hosts have promised themselves to openings.
MachineNames names_in_promises(std::span<const wire::Offer* const> offers);

class PresentNames {
 public:
  /// For the witnesses of that promise. Its `folder_ids` may be missing, so any list of machines
  /// can be given as a promise with the number of its opening.
  PresentNames(std::span<const wire::Offer* const> offers, const wire::Promise& then);

  /// The host that has its folder. For one that no offer has, this is its old name, or if another
  /// machine has that now, a text that `is_unknown`. No two machines get the same.
  std::string of(const std::string& machine) const;
  static bool is_unknown(const std::string& host);

 private:
  /// Does nothing if either has its match already.
  void match(const std::string& machine, const std::string& host);
  void match_empty_hosts(std::span<const wire::Offer* const> offers);

  MachineNames unmatched_;
  std::map<std::string, std::string> hosts_;
  MachineNames taken_;
};

}  // namespace epocharray
