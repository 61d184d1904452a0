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
  std::vector<LauncherStatus> update(const std::vector<std::string>& asked,
                                     std::vector<LauncherStatus> answers, Duration age,
                                     const LauncherStatus& self);

  /// Whether enough hosts have answered to tell which store most of them belong to.
  bool has_sample() const { return count_believed() >= sample_size(); }
  /// The ledger that most hosts belong to, with the newest list of its members that any of them
  /// has. With `only`, no other ledger counts, and without it no copied folder does. Its `ledger`
  /// is 0 if there is none.
  LedgerBinding best_known_ledger(uint64_t only = 0) const;
  /// Whether most hosts belong to a ledger other than `ledger`.
  bool outvotes(uint64_t ledger) const;
  /// Whether some host belongs to another ledger, which this job could run on as well as on
  /// `ledger`. A job runs on the ledger that its workers use already. If there is none, it runs on
  /// the one that has more hosts than all others could have, even if the silent hosts were theirs.
  bool is_contested(uint64_t ledger) const;
  /// In words for the operator, which hosts belong to which store.
  std::string describe_stores() const;
  /// The --dir of each host that can be believed.
  std::set<std::string> folders() const;
  /// How many listed hosts have not said which ledger they belong to, if any.
  int count_unheard() const;

  /// The listed hosts whose latest answer was not "I hold nothing, and am looking for a ledger".
  std::vector<std::string> hosts_not_known_empty() const;
  /// In words for the operator, why one of the hosts may have a store. Empty if they are only
  /// silent.
  std::string sign_of_a_store() const;
  /// The first listed host that has answered, or null.
  const LauncherStatus* first_host() const;
  /// If the hosts list each other in different orders, several may be first. The lowest name wins.
  bool yields_first_place(const std::string& self) const;

 private:
  struct Entry {
    LauncherStatus status;
    enum class Job { this_one, previous, another } job = Job::this_one;
    bool is_believed() const { return job == Job::this_one; }
    bool is_empty() const;
    /// 0 unless this host can be believed to belong to a ledger.
    uint64_t ledger() const;
  };
  size_t count_believed() const;
  size_t sample_size() const;

  const std::vector<std::string>& listed_;
  std::map<std::string, Entry> entries_;
};

/// Whether `peer` is neither of the ledger nor of the job of `self`. It then counts as silent.
bool is_foreign(const LauncherStatus& self, const LauncherStatus& peer);

/// Whether the job of `peer` was running before a launcher started that has run for `age`, and is
/// over or may be about to say so.
bool may_be_the_job_before(const LauncherStatus& peer, Duration age);

/// Whether the two are known to have different commits for one epoch, as copies of a store have.
bool have_parted(const Lineage& one, const Lineage& other);

/// Whether one of the two may run on a copy of the other's store, which their commits need not
/// show: until both have committed, one passes for an old folder of the other. A second folder is
/// no sign of that if the two have already worked together where they are now.
bool may_run_on_a_copy(const LauncherStatus& self, const LauncherStatus& peer);

/// The same among the answers that an empty host has got, in words for the operator: some hosts run
/// beside a second folder where its --dir points, and others of that ledger don't.
std::string mix_of_copies(const std::map<std::string, LauncherStatus>& answers);

/// Whether `peer` has nothing of the store, in a folder that is not where it kept its part. That
/// part may then still exist, and record later commits.
bool looks_in_the_wrong_place(const LauncherStatus& self, const LauncherStatus& peer);

/// Those of `hosts` from which no launcher has answered that can speak for its part of the store of
/// `self`, because it has that part or has lost it. One of another ledger knows nothing of this
/// one.
std::vector<std::string> without_witness(const LauncherStatus& self,
                                         const std::vector<LauncherStatus>& answers,
                                         std::vector<std::string> hosts);

/// Whether the member of `self` would be a quorum by itself.
bool is_only_voter(const LauncherStatus& self);

/// Whether a quarantined member may start although the ledger has no quorum. `self` is its
/// launcher, with the newest list of members that it has heard of, and `answers` are fresh ones
/// from their hosts.
///
/// Raft relies on each member to remember what it has acknowledged. A member whose disk was
/// restored from an old copy has forgotten some of that. Together with a member that merely lags,
/// it could elect a leader that lacks a commit. Two rules prevent this, provided that at most one
/// disk is old.
///
/// First, no member starts until so many hosts have answered that one of their members must have
/// every commit, even after leaving out the one with the old disk.
///
/// Second, only a bare quorum starts: the members whose logs had got furthest. A bare quorum needs
/// every one of its votes to elect a leader, and the member with the best log votes only for a log
/// that is as good.
///
/// One of that bare quorum may be unable to reach the others. So if the start `is_slow`, one more
/// member may start for each host that could have been silent and is not. Each such host brings one
/// more member that has every commit, so any quorum of those that have started still includes one.
///
/// A ledger's only voter needs a third rule: `LedgerAgent::start_after_witnesses`.
bool may_start_without_quorum(const LauncherStatus& self,
                              const std::vector<LauncherStatus>& answers, bool is_slow);

/// Null if that host is not among them.
const LauncherStatus* find_host(const std::vector<LauncherStatus>& answers,
                                const std::string& host);
std::vector<std::string> hosts_of(const std::vector<EtcdMember>& members);
void merge_into(SavedEpochs& known, const SavedEpochs& more);

}  // namespace epocharray
