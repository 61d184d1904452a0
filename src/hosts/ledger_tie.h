// Ties a host to its store's ledger. It does the I/O, round after round, for decisions that are
// made elsewhere:
//
//     ledger_search.h   which ledger to follow, or whether to found one, by the launchers' answers
//     member_duty.h     whether to start or erase this host's member, by the keeper's bulletin
//     comeback.h        when a member that may have forgotten something can vote again
//     mending.h         which member to replace next, if this host is the keeper (keeper.h)
#pragma once

#include <set>

#include "hosts/etcd_process.h"
#include "hosts/known_hosts.h"
#include "hosts/ledger_search.h"
#include "launch/job_options.h"

namespace epocharray {

/// Works in the background from construction on. Use it on the loop.
class LedgerTie {
 public:
  /// If `options` has etcd endpoints, they are the site's, and the hosts only agree on a number
  /// for the store's keys. Throws UsageError.
  LedgerTie(RealLoop& loop, const HostList& hosts, const JobOptions& options, const Tls& tls,
            Surveyor& surveyor, const std::filesystem::path& folder);

  /// The two steps of a rebuilding (ledger_rebuild.h), for a host that has no LedgerTie yet.
  static void forget_ledger(const std::filesystem::path& folder);
  static Task<> create_ledger(RealLoop& loop, const HostList& hosts, const Settings& settings,
                              std::filesystem::path folder, std::string record);

  /// Returns when workers may start. If that takes long it prints why, and in the end it throws.
  Task<> wait_until_usable();

  /// The ledger's part of it.
  Inventory inventory() const;
  /// etcd's own name for the ledger, once it is usable.
  uint64_t cluster_id() const { return cluster_id_; }
  /// The member that answered last.
  std::string endpoint_in_use() const { return client_.current_endpoint(); }
  /// Whether other hosts' workers may depend on this launcher.
  bool is_needed_by_others() const { return etcd_ ? etcd_->is_member() : hosts_.order() == 0; }
  /// Those listed, and on a member's host also those that have joined since.
  std::vector<std::string> known_hosts() const { return known_hosts_.all(); }
  /// Writes ledger.json again if someone has removed or emptied it.
  void restore_own_file() const;

 private:
  bool is_usable() const { return etcd_ ? bulletin_.founded : memory_.adopted; }
  bool is_held() const { return etcd_ && etcd_->is_held(); }
  bool holds_nothing() const;
  bool awaits_verdict() const;
  Task<> wait_for_keeper();

  Task<> follow_ledger();
  Duration time_to_next_round() const;
  void start_new_keeper();
  Task<> run_keeper();

  Task<> ask_launchers();
  Task<> found_ledger();
  Task<> check_site_has_ledger();
  Task<> ask_ledger();
  std::string explain_silent_ledger() const;
  void obey(const Bulletin& bulletin);
  void remember(const LedgerMemory& memory);

  /// For a member that is held: the two ways out that comeback.h describes.
  void note_voters();
  Task<> come_back_in_turn();
  Task<> come_back_after_a_write();

  RealLoop& loop_;
  const HostList& hosts_;
  const Settings& settings_;
  const std::string rebuild_advice_;
  const Tls tls_;
  Surveyor& surveyor_;
  const std::filesystem::path memory_file_;
  const bool had_data_at_start_;
  const Time started_;

  LedgerMemory memory_;
  /// As in Inventory.
  bool founding_ = false;
  /// From the ledger's latest answer.
  Bulletin bulletin_;
  uint64_t cluster_id_ = 0;
  std::optional<Time> last_contact_;
  /// Whether it answered in the latest round. While it does, there is no need to ask launchers.
  bool in_touch_ = false;
  /// Those that this host knew of when its member came to be held.
  std::set<std::string> voters_when_held_;
  /// In words for the operator, why the ledger is not usable yet.
  std::string obstacle_ = "no host answers";

  LedgerSearch search_;
  EtcdClient client_;
  KnownHosts known_hosts_;
  /// Nothing if the ledger is in the site's etcd.
  std::optional<EtcdProcess> etcd_;
  Signal changed_;
  Scope keeping_;
  Scope following_;
};

}  // namespace epocharray
