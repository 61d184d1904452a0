// Decides which ledger is this host's, from what the other hosts' launchers say.
//
// A store must never get a second ledger. So a host follows any ledger that it hears of, and a new
// one is founded only by the first host that answers, once most hosts answer and none shows a sign
// of a store. The new ledger starts as one member, and grows as any ledger that is short of members
// does (mending.h). When it would survive a loss, the hosts adopt it, and workers start only after
// most hosts have.
//
// A host that has adopted a ledger gives it up in one case alone: *every* host says that it holds
// nothing of any store, so that all they have is each other's word. The ledger has then *vanished*,
// and the hosts go on as if they had all been started with empty folders.
#pragma once

#include <functional>

#include "base/settings.h"
#include "hosts/ledger_memory.h"
#include "hosts/survey_record.h"

namespace epocharray {

/// It reaches other hosts only through `Survey`, and changes nothing on this one: its caller
/// carries the decisions out. Use it on the loop, from one task.
class LedgerSearch {
 public:
  /// As Surveyor::survey.
  using Survey = std::function<Task<std::vector<Inventory>>(std::vector<std::string> hosts,
                                                            Duration patience)>;

  struct OwnState {
    LedgerMemory memory;
    /// As in Inventory.
    bool holds_nothing = false;
    /// When the ledger in `memory` last showed a sign of life, if it has.
    std::optional<Time> last_contact;
  };

  struct Decision {
    enum class Step {
      wait,    ///< For what `reason` says.
      follow,  ///< Remember `memory`, which is what the launcher on `source` has told.
      found,   ///< Make a new ledger.
      forget,  ///< The adopted ledger has vanished.
    };
    Step step = Step::wait;
    std::string reason;
    LedgerMemory memory;
    std::string source;
  };

  /// What most of the hosts that were asked say of the ledger that this host has adopted.
  enum class Verdict { none_yet, same_store, another_store };

  LedgerSearch(Loop& loop, const HostList& hosts, const Settings& settings, Survey survey);

  /// Asks as few launchers as it can.
  Task<Decision> look_around(OwnState own);

  Verdict verdict() const { return verdict_; }
  const SurveyRecord& record() const { return record_; }

 private:
  Task<Decision> look_as_junior(const OwnState& own);
  Task<Decision> look_as_senior(const OwnState& own);
  Task<bool> nobody_holds_anything(const OwnState& own);
  /// Returns the answers that may be believed.
  Task<std::vector<Inventory>> ask(const OwnState& own, std::vector<std::string> hosts,
                                   Duration patience = Surveyor::kPatience);
  /// Nothing if the answers, from `asked` hosts, are of no help.
  std::optional<Decision> decide(const OwnState& own, const std::vector<Inventory>& answers,
                                 size_t asked);
  /// For a host that has adopted no ledger.
  std::optional<Decision> choose_ledger(LedgerMemory memory,
                                        const std::vector<Inventory>& answers) const;
  Decision consider_founding(const OwnState& own, const std::string& founder) const;
  std::vector<std::string> hosts_that_may_have_a_store() const;
  bool waits_for_all() const { return loop_.now() < waits_for_all_until_; }

  Loop& loop_;
  const HostList& hosts_;
  const bool uses_site_etcd_;
  const Time waits_for_all_until_;
  const Survey survey_;
  SurveyRecord record_;
  /// Hosts that have told this one, as the founder, that they neither have a store nor know of one.
  std::set<std::string> without_store_;
  Verdict verdict_ = Verdict::none_yet;
};

}  // namespace epocharray
