// Looks after this host's member of the launchers' own etcd: probes it, runs the controller while
// it leads, and ends it if it hangs or its database is damaged. The controller then replaces it.
#pragma once

#include "ledger/agent/controller.h"

namespace epocharray {

/// Works in the background from construction on, for one ledger. Use it on the loop.
class OwnMember {
 public:
  using IsSlow = std::function<bool(const std::string& host)>;

  /// The ledger's status, or null if the launcher's last call to its members has failed.
  using LastStatus = std::function<const ClusterStatus*()>;

  OwnMember(Loop& loop, LedgerEnv& env, const Controller::Setup& setup, LastStatus last_status,
            IsSlow is_slow);

  MemberState state() const;

 private:
  Task<> watch_forever();
  void note_probe(const std::optional<EtcdApi::Probe>& probe);
  Task<> compare_forever();
  Task<> resign_while_slow(IsSlow is_slow);
  Task<> compare();
  Task<> check_checksums();
  Task<bool> speaks_for_a_quorum(std::string host, LedgerBinding binding);
  void replace(std::string_view finding);

  Loop& loop_;
  LedgerEnv& env_;
  Controller::Setup setup_;
  const LauncherStatus& self_;
  const LastStatus last_status_;
  /// The id of the member, if its latest probe has found a leader.
  uint64_t healthy_id_ = 0;
  Time answered_at_ = loop_.now();
  /// When the member first failed a checksum, with its id.
  std::pair<uint64_t, Time> damaged_since_{};
  std::optional<Controller> controller_;
  Scope scope_;
};

}  // namespace epocharray
