// What a launcher can't tell from its own workers: whether the program has ended on all hosts, and
// whether the job may be going on while this host can't reach the ledger.
#pragma once

#include "launcher/hosts/real_ledger_env.h"
#include "launcher/supervisor.h"
#include "ledger/agent/ledger_agent.h"

namespace epocharray {

/// All arguments must outlive it. Use it on the loop.
class OtherHosts final : public Supervisor::RestOfJob {
 public:
  OtherHosts(RealLoop& loop, RealLedgerEnv& env, const LedgerAgent& agent, const Settings& settings)
      : loop_(loop), env_(env), agent_(agent), settings_(settings) {}

  /// The host of rank 0 gathers the other hosts' tallies, and gives them the verdict. Both go
  /// through the ledger, so that a host which learns of the job's end from there learns the verdict
  /// too.
  Task<EndVerdict> agree_on_end(JobEnd end, EndTally own, Supervisor::Judge judge) override;
  Task<std::optional<std::string>> why_give_up(std::string trouble) override;
  Task<bool> has_ended_since(uint64_t generation) override;
  Task<bool> ask_to_stop() override;
  Task<std::optional<bool>> is_asked_to_stop() override;
  Task<bool> tell_own_entries(std::string entries) override;
  Task<std::string> hear_own_entries() override;
  /// For a launcher that has waited in vain for the ledger since its start. It has seen no job
  /// running, and may be the start of one whose ports are closed. So silence does not count.
  Task<bool> is_worth_waiting();

 private:
  /// Writes this host's key in `folder`, and tries for as long as `patience`. False if that fails.
  Task<bool> tell(std::string folder, std::string value, Duration patience);
  /// The values that `hosts` write in `folder`. Throws std::runtime_error if one never does.
  Task<std::vector<std::string>> hear_from(std::vector<std::string> hosts, std::string folder);
  Task<EndVerdict> give_verdict(JobEnd end, EndTally tally, Supervisor::Judge judge);
  std::vector<std::string> witnesses() const;
  struct Survey {
    std::string at_work;  ///< A host whose workers are running the job, if any says so.
    std::vector<std::string> silent;
    /// The silent hosts may be running the job, having lost the others one rack or host at a time.
    bool may_go_on_unheard = false;
  };
  Task<Survey> ask(std::vector<std::string> hosts);
  static void explain_wait(const Survey& survey, const std::string& trouble);
  bool shares_ledger(const LauncherStatus& other) const {
    const uint64_t own = agent_.binding().ledger;
    return own != 0 ? other.binding.ledger == own : other.store == agent_.store();
  }

  RealLoop& loop_;
  RealLedgerEnv& env_;
  const LedgerAgent& agent_;
  const Settings& settings_;
  Time patient_until_{};
  std::optional<std::string> last_stop_;
};

}  // namespace epocharray
