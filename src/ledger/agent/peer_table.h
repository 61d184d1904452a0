// What a launcher has heard from the other launchers, and what it may conclude from that. Nothing
// here is concluded from silence.
#pragma once

#include <set>

#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// The latest answer of each host. Does no I/O.
class PeerTable {
 public:
  /// `listed` are the hosts of --hosts, and must outlive it.
  explicit PeerTable(const std::vector<std::string>& listed) : listed_(listed) {}

  /// Takes in a poll of `asked`, which the launcher `self` made when it had run for `age`. Returns
  /// the answers that can be believed: a launcher of another job, or of the previous one on these
  /// hosts, says nothing about the folder that this job uses there.
  /// A job on `own_ledger` counts as this one until it is over.
  std::vector<LauncherStatus> update(const std::vector<std::string>& asked,
                                     std::vector<LauncherStatus> answers, Duration age,
                                     const LauncherStatus& self, uint64_t own_ledger);

  /// From now on, a host that belongs to one of these stores counts as silent.
  void pass_over(std::set<uint64_t> given_up);

  /// Whether that host's last answer was from another job, or from a previous one that is over.
  bool is_of_another_job(const std::string& host) const;
  /// Whether enough hosts have answered to show any other store.
  bool has_sample() const { return count_believed() >= sample_size(); }
  /// The store that an empty host should expect: the one at work, or else the commonest. Or 0.
  uint64_t best_known_store() const;
  /// Whether some host belongs to that store.
  bool has_store(uint64_t store) const;
  /// Whether the workers of enough hosts to commit are running on that store.
  bool is_at_work(uint64_t store) const;
  /// Whether some host belongs to another store, while no job is at work on `store`. No count of
  /// hosts can tell which of the two is meant.
  bool is_contested(uint64_t store) const;
  /// In words for the operator, which hosts belong to which store.
  std::string describe_stores() const;
  /// The --dir of each host that can be believed.
  std::set<std::string> folders() const;
  /// Whether every listed host still answers, or has said that it gives up. One that has fallen
  /// silent may be about to come back with another folder.
  bool has_last_words() const;
  /// In words for the operator, why one of these hosts may have a store. Empty if they are only
  /// silent.
  std::string sign_of_a_store(const std::set<std::string>& hosts) const;

 private:
  struct Entry {
    LauncherStatus status;
    enum class Job { this_one, previous, another } job = Job::this_one;
    bool is_silent = false;
    bool is_believed() const { return job == Job::this_one; }
    bool is_empty() const;
    /// 0 unless this host can be believed to belong to a store.
    uint64_t store() const { return is_believed() ? status.store : 0; }
  };
  size_t count_believed() const;
  size_t sample_size() const;

  const std::vector<std::string>& listed_;
  std::map<std::string, Entry> entries_;
  std::set<uint64_t> given_up_;
};

/// Whether `peer` is neither of the store nor of the job of `self`. It then counts as silent.
bool is_foreign(const LauncherStatus& self, const LauncherStatus& peer);

/// Null if that host is not among them.
const LauncherStatus* find_host(const std::vector<LauncherStatus>& answers,
                                const std::string& host);
std::vector<std::string> hosts_of(const std::vector<EtcdMember>& members);

}  // namespace epocharray
