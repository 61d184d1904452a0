// This host's member of the launchers' own etcd, if it has one. The launcher uses etcd's command
// line and API, and reads its log (raft_log.h). It writes to etcd's files only to put a checkpoint
// back (checkpoints.h).
#pragma once

#include "launcher/hosts/checkpoints.h"
#include "launcher/hosts/host_list.h"
#include "launcher/hosts/rollback_mark.h"
#include "launcher/process.h"
#include "ledger/agent/ledger_env.h"
#include "platform/https/http_server.h"

namespace epocharray {

/// The URL by which etcd knows the member on `host`. It has no port and needs no lookup, because
/// etcd keeps it for good, and a new member would not start if a lost host's name were unknown.
/// etcd dials it through the launcher, which finds the host and knows the job's port.
std::string member_url(const std::string& host);
/// Also takes https://HOST:PORT, as older versions listed a member. Throws for anything else.
std::string host_of_member_url(const std::string& url);

/// Restarts the member when it dies, unless it has crashed, and stops it when destroyed. Use it on
/// the loop. Functions that have a counterpart in LedgerEnv are documented there.
class EtcdProcess {
 public:
  /// Opens etcd's two ports, and starts nothing. Throws UsageError if there is no etcd program of a
  /// version that we can use.
  EtcdProcess(RealLoop& loop, const HostList& hosts, const std::string& secret,
              std::filesystem::path folder);
  ~EtcdProcess();

  /// Whether the member's folder is known to be as the last launcher left it.
  bool is_intact() const { return is_intact_; }
  LogEnd log_end();

  MemberState state() const;
  void note_healthy();
  bool healthy_process_runs() const { return healthy_process_runs_; }
  const std::string& trouble() const { return trouble_; }
  bool has_crashed() const { return has_crashed_; }
  void start(const std::vector<EtcdMember>& cluster);
  /// These may still have the URLs of an older version, which etcd must dial by itself.
  void note_members(const std::vector<EtcdMember>& members);
  /// Erases the member that is here, and starts the only member of a new cluster.
  void start_new_cluster(uint64_t token);
  void erase();
  void suspect_database() { checkpoints_.suspect_damage(); }

 private:
  void run_with(std::vector<std::string> cluster_flags);
  Task<> keep_running();
  Task<> run_once();
  Task<> watch_folder(const Process& process);
  Task<> watch_means_to_connect(const Process& process);
  std::vector<std::string> flags_to_join(const std::vector<EtcdMember>& members) const;
  std::vector<std::string> command() const;

  RealLoop& loop_;
  const HostList& hosts_;
  const Credentials credentials_;
  const std::filesystem::path folder_;
  const std::filesystem::path program_;
  RollbackMark mark_;
  Checkpoints checkpoints_;
  GuardingProxy proxy_;
  bool has_member_ = false;
  bool has_process_ = false;
  bool healthy_process_runs_ = false;
  bool is_intact_ = false;
  bool is_failing_ = false;
  bool has_crashed_ = false;
  bool is_folder_lost_ = false;
  std::string trouble_;
  /// The flags that tell etcd which cluster to join or create. It ignores them once it has data.
  std::vector<std::string> cluster_flags_;
  std::set<std::string> direct_peers_;
  /// Kept from the first call of `log_end` until the member starts.
  std::optional<LogEnd> log_end_;
  Scope running_;
};

}  // namespace epocharray
