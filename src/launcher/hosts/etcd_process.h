// This host's member of the launchers' own etcd, if it has one. The launcher uses etcd's command
// line and API, and never reads its files. No member ever starts on files that another has left.
#pragma once

#include "launcher/hosts/host_list.h"
#include "launcher/process.h"
#include "ledger/agent/ledger_env.h"
#include "platform/https/http_server.h"

namespace epocharray {

/// The URL by which etcd knows the member on `host`. It has no port and needs no lookup, because
/// etcd keeps it for good, and a new member would not start if a lost host's name were unknown.
/// etcd dials it through the launcher, which finds the host and knows the job's port.
std::string member_url(const std::string& host);
std::string host_of_member_url(const std::string& url);

/// Stops the member when destroyed. Its files stay, since they hold the room that the next job's
/// member needs. Use it on the loop. Functions that have a counterpart in LedgerEnv are documented
/// there.
class EtcdProcess {
 public:
  /// Opens etcd's two ports, and starts nothing. Throws UsageError if there is no etcd program of a
  /// version that we can use.
  EtcdProcess(RealLoop& loop, const HostList& hosts, const std::string& secret,
              std::filesystem::path folder);
  ~EtcdProcess();

  MemberState state() const;
  void note_healthy();
  const std::string& trouble() const { return trouble_; }
  void start(const std::vector<EtcdMember>& cluster);
  /// Starts the only member of a new cluster.
  void start_new_cluster(uint64_t token);
  void erase();
  void expect_removal(bool is_expected) { expects_removal_ = is_expected; }

 private:
  void run_with(std::vector<std::string> cluster_flags);
  Task<> keep_running();
  Task<> run_once();
  Task<> watch_means_to_connect(const Process& process);
  std::vector<std::string> flags_to_join(const std::vector<EtcdMember>& members) const;
  std::vector<std::string> command() const;

  RealLoop& loop_;
  const HostList& hosts_;
  const Credentials credentials_;
  const std::filesystem::path folder_;
  const std::filesystem::path program_;
  GuardingProxy proxy_;
  bool skips_fsync_ = false;
  bool has_member_ = false;
  bool has_process_ = false;
  bool was_healthy_ = false;
  bool is_failing_ = false;
  bool expects_removal_ = false;
  std::string trouble_;
  /// The flags that tell etcd which cluster to join or create.
  std::vector<std::string> cluster_flags_;
  Scope running_;
};

}  // namespace epocharray
