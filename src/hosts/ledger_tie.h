// Ties a host to its store's ledger: finds it or founds it, and then keeps track of its members.
//
// A new ledger is founded by the first host that answers, once most do and none has a store. It
// starts as one member, and grows as any ledger that is short of members does. When it would
// survive a loss, hosts adopt it for good. Workers start only after most have, so there can't be
// two.
#pragma once

#include <set>

#include "base/settings.h"
#include "hosts/elders.h"
#include "hosts/etcd_process.h"
#include "hosts/keeper.h"

namespace epocharray {

/// What a host keeps on its disk about the ledger.
struct LedgerMemory {
  uint64_t ledger = 0;
  bool adopted = false;
  /// Empty if the ledger is in the site's etcd.
  std::vector<std::string> endpoints;
  /// The id under which this host last started a learner.
  uint64_t joined_as = 0;
  bool operator==(const LedgerMemory&) const = default;
};

/// Works in the background from construction on. Use it on the loop.
class LedgerTie {
 public:
  /// If `settings` has etcd endpoints, they are the site's, and the hosts only agree on a number
  /// for the store's keys. Throws UsageError.
  LedgerTie(RealLoop& loop, const HostList& hosts, const Settings& settings, const Tls& tls,
            Surveyor& surveyor, const std::filesystem::path& folder);

  /// Returns when workers may start. Throws, with the reason, if that takes too long.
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
  std::vector<std::string> known_hosts() const;

 private:
  bool awaits_verdict() const;
  Task<> wait_for_keeper();
  Task<> follow();
  Duration time_to_next_look() const;
  Task<> keep();
  /// Asks other launchers.
  Task<> look_around();
  Task<> ask_a_few();
  /// Returns the answers that may be believed.
  Task<std::vector<Inventory>> ask(std::vector<std::string> hosts,
                                   Duration patience = Surveyor::kPatience);
  /// False if the answers were of no help.
  bool learn_from(const std::vector<Inventory>& answers, size_t asked);
  bool learn_endpoints(const std::vector<Inventory>& answers, size_t asked);
  bool choose_ledger(const std::vector<Inventory>& answers);
  void consider_founding(const std::string& founder);
  bool waits_for_all() const;
  /// For this host's member, see comeback.h.
  bool is_held() const { return etcd_ && etcd_->is_held(); }
  void note_voters();
  Task<> consider_comeback();
  Task<> come_back_after_a_write();
  /// Asks the ledger itself.
  Task<> consult();
  void obey(const Bulletin& bulletin);
  Task<> exchange_host_names();
  void remember(const LedgerMemory& memory);

  RealLoop& loop_;
  const HostList& hosts_;
  const Settings& settings_;
  Surveyor& surveyor_;
  const std::filesystem::path memory_file_;
  const bool has_data_;
  const Time started_;

  LedgerMemory memory_;
  uint64_t cluster_id_ = 0;
  /// Those that this host knew of when its member came to be held.
  std::set<std::string> voters_when_held_;
  bool founding_ = false;
  bool usable_ = false;
  bool in_touch_ = false;
  /// It has slack and no learner, so nothing is about to be asked of this host.
  bool at_rest_ = false;
  /// It could use a member here, and its keeper has yet to notice this host.
  bool is_wanted_ = false;
  std::optional<Time> last_contact_;
  std::optional<Time> names_exchanged_;
  std::set<std::string> joined_hosts_;
  std::string trouble_ = "no host has answered";
  /// Hosts that have told this founder that they know of no ledger.
  std::set<std::string> heard_from_;
  /// Once one has been seen, no ledger is founded.
  std::string host_with_data_;
  /// Nor is one while this host has elders, or others say that they have.
  Elders elders_{started_};
  std::set<std::string> undecided_hosts_;
  /// What most of the hosts that were asked say of this host's store.
  enum class Verdict { none_yet, same_store, another_store };
  Verdict verdict_ = Verdict::none_yet;

  EtcdClient client_;
  std::optional<EtcdProcess> etcd_;
  Keeper keeper_;
  Signal changed_;
  Scope background_;
};

}  // namespace epocharray
