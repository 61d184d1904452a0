// The members of one generation, and what every worker derives from that list: ranks, the sync tree
// and the partners for backups.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// It never changes, so any thread may read it.
class Roster {
 public:
  struct Member {
    WorkerId id{};
    int machine = 0;
    std::string address;
    uint64_t process = 0;
    bool has_commit = false;
    uint64_t shared_memory = 0;
    /// How many attempts at the generation's first epoch its full disk has aborted.
    int times_filled = 0;
  };

  /// For a record whose view change has finished. It lists a machine's workers consecutively.
  /// Throws Malformed.
  explicit Roster(const wire::LedgerRecord& record);
  /// Throws Malformed unless each member has an identity of its own.
  static void check(const wire::LedgerRecord& record);

  int size() const { return static_cast<int>(members_.size()); }
  int machines() const { return static_cast<int>(machine_starts_.size()) - 1; }
  /// The members from this rank on are *leavers*, whose machines are being drained. They serve
  /// their copies until the generation's only commit, and get none. Two machines always stay.
  int stayers() const { return stayers_; }
  bool has_leavers() const { return stayers_ < size(); }
  bool is_leaving(WorkerId id) const { return rank_of(id) >= stayers_; }
  /// By rank.
  const std::vector<Member>& members() const { return members_; }
  const Member& member(WorkerId id) const { return members_.at(rank_of(id)); }
  /// -1 for a worker that is not a member.
  int rank_of(WorkerId id) const { return raw(id) < ranks_.size() ? ranks_[raw(id)] : -1; }
  bool contains(WorkerId id) const { return rank_of(id) >= 0; }
  bool same_machine(WorkerId a, WorkerId b) const { return member(a).machine == member(b).machine; }
  /// The two copies of a block are in different racks. A machine counts as a rack if it has none,
  /// if it is leaving, or if all machines share one.
  int racks() const { return static_cast<int>(racks_.size()); }
  int rack_of(WorkerId id) const { return rack_of_machine_[member(id).machine]; }
  bool same_rack(WorkerId a, WorkerId b) const { return rack_of(a) == rack_of(b); }
  /// Also true of workers whose machines are simulated on one host, and so need no network.
  bool same_host(WorkerId a, WorkerId b) const;
  std::span<const Member> members_on(int machine) const {
    return {members_.begin() + machine_starts_[machine],
            members_.begin() + machine_starts_[machine + 1]};
  }
  /// The first rank of each machine, and then the size.
  const std::vector<int>& machine_starts() const { return machine_starts_; }
  int place_on_machine(WorkerId id) const {
    return rank_of(id) - machine_starts_[member(id).machine];
  }
  /// One more than the highest id that the store has given out.
  size_t id_limit() const { return ranks_.size(); }

  /// For messages, also about workers that are gone: "worker a/3 on machine a".
  std::string describe(WorkerId id) const;
  const std::string& name(WorkerId id) const { return identities_.at(raw(id) - 1).name(); }
  const std::string& machine_name(WorkerId id) const {
    return identities_.at(raw(id) - 1).machine();
  }

  /// The sync tree joins a machine's workers first, and then the machines. Nobody has more than 32
  /// neighbours. The root is rank 0.
  std::optional<WorkerId> parent(WorkerId id) const;
  std::vector<WorkerId> children(WorkerId id) const;

  /// An owner's *partners* are the workers that may get its backups. There are at most 32, all in
  /// other racks, and none is leaving.
  std::vector<WorkerId> partners(WorkerId id) const;
  /// For each machine, whether a worker there and one on this machine are partners, either way.
  std::vector<bool> partner_machines(int machine) const;
  /// All other machines, from one rack after another, so that the first few make a quorum with this
  /// one. The machines of a rack begin with different ones.
  std::vector<int> machines_to_ask(int machine) const;

 private:
  void lay_out_racks(const wire::LedgerRecord& record);
  int workers_in_rack(int rack) const { return rack_starts_[rack + 1] - rack_starts_[rack]; }

  std::vector<wire::Identity> identities_;
  std::vector<Member> members_;
  std::vector<int> ranks_;
  std::vector<int> machine_starts_;
  int stayers_ = 0;
  std::vector<std::vector<int>> racks_;  // The machines of each.
  std::vector<int> rack_of_machine_;
  // The members, rack by rack, and where each rack and each machine begin among them.
  std::vector<WorkerId> by_rack_;
  std::vector<int> rack_starts_;
  std::vector<int> machine_starts_by_rack_;
  std::optional<int> rack_with_half_;  // Of the workers, or more.
  int fan_out_across_machines_ = 1;
};

}  // namespace epocharray
