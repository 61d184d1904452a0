#pragma once

#include <map>
#include <set>

#include "cluster/health/health.pb.h"
#include "io/network.h"
#include "ledger/record/ledger_client.h"
#include "rpc/roster.h"

namespace epocharray::health {

/// A machine is shown to operators once it has been slow for so long, until its weight is 1 again.
constexpr uint32_t kSlowPeriodsToShow = 3;

/// What a worker knows of slow machines, across generations. It also brings the worker's own
/// machine back, if that was taken out.
class SlowMachines {
 public:
  enum class State { relieved, out, recovered };
  struct Entry {
    wire::Sickness sickness;  ///< The worst, once it has recovered.
    State state;
    Duration time{};  ///< For how long it has been relieved in all.
  };
  /// By a machine's name and part: the time that the average worker has waited for it.
  using Waits = std::map<std::pair<std::string, Awaited::Part>, Duration>;

  /// Without debts, machines are only weighed. That is for tests in which a slow one opens a race.
  SlowMachines(Context& context, LedgerClient& ledger, bool keeps_debts)
      : context_(context), ledger_(ledger), keeps_debts_(keeps_debts) {}

  bool keeps_debts() const { return keeps_debts_; }

  /// That of the last round. Every worker keeps it, since any may be the next root.
  const Decision& decision() const { return decision_; }
  /// False while the rounds themselves are held up.
  bool is_decision_fresh() const;
  const Waits& waits() const { return waits_; }
  /// Returns the machines that have now been slow for long enough to be shown as relieved, and had
  /// never been shown before.
  std::vector<wire::Sickness> note(Decision decision, const Roster& roster);
  /// Every machine that has been relieved or out in this job, by name.
  std::map<std::string, Entry> all() const;

  /// Never returns. Run it only while the worker is in no generation.
  Task<> end_own_leaves(Network& network);

 private:
  struct History {
    wire::Sickness latest;
    wire::Sickness worst;
    Duration time{};
  };

  Context& context_;
  LedgerClient& ledger_;
  const bool keeps_debts_;
  Decision decision_;
  std::optional<Time> noted_at_;
  std::set<std::string> relieved_;
  std::map<std::string, History> ever_relieved_;
  Waits waits_;
};

}  // namespace epocharray::health
