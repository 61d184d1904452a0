// This host's member of the launchers' own etcd, if it has one.
#pragma once

#include "hosts/inventory.h"
#include "hosts/log_mark.h"
#include "https/guarded_port.h"
#include "launch/process.h"
#include "ledger/bulletin.h"

namespace epocharray {

/// Within the host's folder.
constexpr const char* kMemberFolder = "etcd";

/// Restarts the member whenever it dies, and kills it when destroyed. Use it on the loop.
class EtcdProcess {
 public:
  /// Goes on with the member whose data is in `folder`, if any, or holds it back. Throws UsageError
  /// if there is no etcd program.
  EtcdProcess(RealLoop& loop, const HostList& hosts, const std::string& secret,
              const std::filesystem::path& folder);
  ~EtcdProcess();

  bool is_member() const { return !running_.empty(); }
  /// There is a member here, but it stays down, as it may have forgotten votes and commits.
  bool is_held() const { return is_held_; }
  /// Starts it all the same. comeback.h says when that is safe.
  void release();
  /// Whether its data was found to be a copy or to have been put back, and is not just in doubt.
  bool was_old() const { return was_old_; }
  MemberState state() const;
  /// Of a held member.
  LogEnd log_end() const { return log_end_; }
  /// Names the folder in which the data was written. Without it, the data is trusted.
  std::filesystem::path origin_file() const;

  /// Stops the member that is here, if any, and erases its data.
  void retire();
  /// Retires it, and starts the first member of a new ledger.
  void found(uint64_t ledger);
  /// Retires it, and starts the one that has just been added to `members` for this host.
  void join(const std::vector<EtcdMember>& members);

 private:
  std::filesystem::path log_folder() const;
  /// Holds the member unless its data is known to be as it was left. Returns whether it did.
  bool hold_if_in_doubt();
  void mark_log();
  Task<> keep_marking_log();
  /// `first_start` has the flags that make a new member, and is empty for one that has a log.
  Task<> keep_running(std::vector<std::string> first_start);
  /// Returns how it ended, in words.
  Task<std::string> run_once(const std::vector<std::string>& first_start);
  Task<> kill_when_files_are_lost(const Process& process);
  std::vector<std::string> command() const;
  void write_credentials() const;

  RealLoop& loop_;
  const HostList& hosts_;
  const Credentials credentials_;
  GuardingProxy proxy_;
  const std::filesystem::path folder_;
  const std::filesystem::path program_;
  bool is_held_ = false;
  bool was_old_ = false;
  LogMark mark_;
  /// While etcd runs.
  std::optional<EtcdLog> log_;
  LogEnd log_end_;
  Time started_at_{};
  int short_runs_ = 0;  // In a row.
  Scope running_;
};

}  // namespace epocharray
