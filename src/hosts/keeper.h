// Looks after the launchers' own etcd. Every launcher has a keeper, but only the one beside etcd's
// leader acts, so etcd's election is the only one.
#pragma once

#include <map>
#include <set>

#include "hosts/inventory.h"
#include "hosts/mending.h"

namespace epocharray {

/// It changes etcd's list of members, and writes the bulletin. Other launchers read there that they
/// are to start or to erase a member. Use it on the loop.
class Keeper {
 public:
  Keeper(RealLoop& loop, const HostList& hosts, const Tls& tls, Surveyor& surveyor,
         Duration failure_timeout);

  /// Does nothing unless this host's member leads. True if there is more to do right away. Throws
  /// std::exception if etcd fails it, after which the next round just starts afresh.
  Task<bool> do_round(uint64_t ledger, std::vector<std::string> known_hosts);

 private:
  /// Hosts that could take a member, as `plan_mending` wants them.
  struct Candidates {
    std::vector<std::string> spares;
    std::vector<std::string> barred;
  };

  /// Nothing if no member answers there.
  Task<std::optional<Json>> status_at(std::string host);
  Task<std::vector<MemberHealth>> examine_members();
  Task<> examine(MemberHealth& health);
  /// Asks again those that were healthy. That is quick, as it waits for no silent one.
  Task<bool> are_still_healthy(std::vector<MemberHealth> members);
  Task<Candidates> find_candidates(uint64_t ledger, std::vector<std::string> hosts,
                                   const std::vector<MemberHealth>& members);
  bool is_barred(const Inventory& host) const;
  Task<bool> most_have_adopted(uint64_t ledger);
  Task<> carry_out(const Mending& mending, bool quietly);
  Task<> add_learner(const Mending& mending);
  Task<> remove(EtcdMember member);
  void announce_removal();
  Task<> compact(uint64_t latest_revision);

  RealLoop& loop_;
  const HostList& hosts_;
  Surveyor& surveyor_;
  const MendingRules rules_;
  HttpClient probes_;
  EtcdClient leader_;
  /// By member id.
  std::map<uint64_t, Time> silent_since_;
  /// Hosts on which a learner came to nothing, so that trying them again can't hold up commits.
  std::map<std::string, Time> barred_at_;
  /// The host of the latest learner, if that was added on trial.
  std::string host_on_trial_;
  /// By ledger, the hosts that have said that they adopted it.
  std::map<uint64_t, std::set<std::string>> adopters_;
  uint64_t compacted_at_ = 0;
  /// Until it is seen to be gone: a removal can take effect although its call fails.
  std::optional<EtcdMember> being_removed_;
};

}  // namespace epocharray
