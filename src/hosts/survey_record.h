// What a launcher remembers from one survey of the other launchers to the next.
//
// Silence proves nothing, since the host that has fallen silent may be the only one that has the
// store. So whatever a host has said stands until that host itself says otherwise.
#pragma once

#include <optional>
#include <set>

#include "hosts/elders.h"

namespace epocharray {

/// Does no I/O.
class SurveyRecord {
 public:
  /// `started` is when this launcher was.
  explicit SurveyRecord(Time started) : elders_(started) {}

  /// Takes note of a survey's answers, and returns those that may be believed by a launcher that
  /// follows `own_ledger`, or 0. A host that still follows a vanished ledger appears as undecided.
  std::vector<Inventory> take(std::vector<Inventory> answers, uint64_t own_ledger);

  const Elders& elders() const { return elders_; }

  /// In words for the operator, why some host may have a store. Nothing if there is no such sign.
  std::optional<std::string> sign_of_a_store() const;

  /// As in Inventory: found so by this launcher, or by one that it has asked.
  const std::set<uint64_t>& vanished_ledgers() const { return vanished_; }
  void note_vanished(uint64_t ledger) { vanished_.insert(ledger); }

 private:
  void learn_what_has_vanished(const std::vector<Inventory>& answers);

  Elders elders_;
  /// Hosts, by their latest answers.
  std::set<std::string> with_data_;
  std::set<std::string> undecided_;
  std::set<uint64_t> vanished_;
};

}  // namespace epocharray
