// `run --rebuild-ledger` on several hosts: gathers the summaries of the workers' disks, and turns
// them into the first record of a new ledger (reopen/reopen.h).
//
// It comes before all else that a launcher does, while no member of etcd and no worker runs. Every
// listed host takes part, and the first one coordinates:
//
// 1. Each host *examines* its disks. The coordinator plans the reopening, or refuses.
// 2. If the plan is good, each host durably *forgets* the old ledger, the coordinator first.
// 3. When all have, the coordinator plans again, makes the new ledger, and has *finished*.
//
// The others then follow the new ledger like any that they hear of. No step writes to a worker's
// folder, and no listed host can follow the old ledger once the new one exists. So the command may
// be interrupted anywhere, and run again.
#pragma once

#include "hosts/inventory.h"
#include "launch/lost_ledger.h"

namespace epocharray {

constexpr std::string_view kRebuildPath = "/rebuild";

/// Use it on the loop. It blocks while it reads the disks.
class LedgerRebuild {
 public:
  /// What the launcher does to its own ledger.
  struct Actions {
    /// Durably stops following it, and erases this host's member.
    std::function<void()> forget;
    /// Makes a new one that has this record.
    std::function<Task<>(std::string record)> create;
  };

  /// `workers` are this host's. Throws UsageError if their disks can't be read.
  LedgerRebuild(RealLoop& loop, const HostList& hosts, const std::vector<Settings>& workers,
                const Tls& tls);

  /// `old_voters` are the hosts of the old ledger's members, as far as this host knows. Throws
  /// UsageError if the rebuilding is refused.
  Task<> run(std::vector<std::string> old_voters, Actions actions);
  /// What this host's launcher is to serve for a path that begins with kRebuildPath.
  std::string page(std::string_view path) const;

  enum class Stage { examining, examined, forgotten, finished };
  /// What one host shows the others.
  struct Progress {
    std::string host;
    Stage stage = Stage::examining;
    /// If not empty, why the ledger must not be rebuilt.
    std::string refusal;
    /// That of the new ledger, once it is known.
    uint64_t epoch = 0;
    /// DiskSummary messages in base64. Only the coordinator asks for them.
    std::vector<std::string> disks;
  };

 private:
  Task<> check_old_voters_are_gone(std::vector<std::string> old_voters);
  Task<> coordinate(const Actions& actions);
  Task<> follow(const Actions& actions);
  Task<ReopenPlan> plan_once_all_reach(Stage stage);
  /// Returns their pages once all have got that far. Throws UsageError if one of them refuses.
  Task<std::vector<Progress>> wait_for(std::vector<std::string> hosts, Stage stage,
                                       std::string path);
  Task<> ask(std::string host, std::string path, std::optional<Progress>& answer);

  RealLoop& loop_;
  const HostList& hosts_;
  const Settings settings_;
  Surveyor surveyor_;
  HttpClient http_;
  Progress progress_;
};

}  // namespace epocharray
