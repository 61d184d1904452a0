// The state machine by which a launcher finds its job's ledger, or opens the store with a new one,
// and leaves a ledger that is lost. docs/architecture.md lists its states, and tests/sim/launchers
// runs it against a model of etcd.
#pragma once

#include "epocharray/errors.hpp"
#include "ledger/agent/callers.h"
#include "ledger/agent/opener.h"
#include "ledger/agent/own_member.h"
#include "ledger/agent/peer_table.h"

namespace epocharray {

/// Works in the background from construction on. Use it on the loop.
class LedgerAgent {
 public:
  struct Options {
    /// The hosts of --hosts. `self` is not among them if it joins a job that is under way.
    std::vector<std::string> hosts;
    std::string self;
    std::string rack;
    JobIdentity job;
    /// --new: the operator vouches that the hosts which stay silent hold no store.
    bool may_be_new = false;
    /// --rebuild-ledger: the operator vouches that the hosts which are not listed are gone.
    bool rebuild = false;
    bool may_go_back = false;  ///< As in CheckpointSettings.
    Duration failure_timeout{};
    bool adapts_timeouts = false;
    Duration start_timeout{};
    Duration unavailable_timeout{};
    /// Sentences that end in the command with --new, and with --rebuild-ledger.
    std::string new_advice;
    std::function<std::string()> rebuild_advice;
    /// Commands that move this host's folder away, and that open etcd's ports in a firewall.
    std::string move_aside_command;
    std::string open_ports_command;
  };

  /// This host's workers.
  class Workers {
   public:
    virtual ~Workers() = default;
    /// Whether some are in a generation that works. Its ledger is then the store's newest.
    virtual bool are_running() const = 0;
    virtual bool is_job_over() const = 0;
    /// Whether the job has found that host much slower than the others.
    virtual bool have_found_slow(const std::string& /*host*/) const { return false; }
    /// Whether they know that host to be drained for good.
    virtual bool have_seen_drain_of(const std::string& /*host*/) const { return false; }
    /// Returns once none is left. They may start again after the next `wait_until_ready`.
    virtual Task<> stop_for_opening() = 0;
    /// What a look at the last head has just found, if anything. It never waits.
    virtual std::optional<GoingBack> look_for_way_back() { return std::nullopt; }
    /// Sets their disks aside, since those are of a store that is given up. None is running.
    virtual void go_back() {}
  };

  LedgerAgent(Loop& loop, LedgerEnv& env, Workers& workers, Options options);

  /// Returns when workers may start. If that takes long it logs why, and in the end it throws.
  /// If all that is wrong is that the job's ledger does not answer, it first asks
  /// `is_worth_waiting`, and may then wait as long again.
  Task<> wait_until_ready(std::function<Task<bool>()> is_worth_waiting = nullptr);

  /// Answers a poll. The caller fills in the fields that describe its job.
  LauncherStatus answer(const LedgerEnv::PollOptions& poll);
  const LedgerBinding& binding() const { return self_.binding; }
  uint64_t store() const { return self_.store; }
  /// Whether this host was a witness of its ledger's opening.
  bool has_opening() const;
  /// Whether this very process promised itself to that opening. Then the host has forgotten no
  /// later promise, so for this ledger's quorums it is as good as marked.
  bool remembers_opening() const { return self_.promised.first == self_.binding.opening; }
  /// Keeps it for the next opening. Throws if the disk fails.
  void note_ending(const wire::Ending& ending);
  /// The --dir of each host of the job that has answered.
  std::set<std::string> folders_of_hosts() const { return peers_.folders(); }
  /// Whether other hosts' workers may depend on this launcher.
  bool is_needed_by_others() const;
  /// While this is set, the controller gives this host no member, and replaces the one that it has.
  void set_leaving(bool is_leaving);
  /// Whether a host that is leaving has no member, and is not about to get one.
  bool may_leave() const;
  /// The hosts of --hosts. On a host with a member, also the hosts that have joined since.
  const std::vector<std::string>& known_hosts() const { return known_hosts_; }
  /// That list is up to two seconds old. This brings it up to date, if the ledger answers.
  Task<> update_known_hosts();

 private:
  using State = LauncherState;
  using Answers = std::vector<LauncherStatus>;

  // Asking other launchers.
  Task<> consult_peers_forever();
  Task<> call_listed_hosts_forever();
  LedgerEnv::PollOptions as_caller() const {
    return {.caller = self_.host, .callers_store = self_.store};
  }
  Task<Answers> ask(std::vector<std::string> hosts);
  std::vector<std::string> a_few_hosts();
  uint64_t expected_store() const;
  bool is_outdated() const { return !standing_.why_outdated.empty(); }
  bool is_held_by_another_store(uint64_t store);
  bool is_held_by_another_copy(const Answers& answers);
  /// Whether it has yet to take part in a job. Only then may its disks be set aside.
  bool is_starting() const;
  bool may_restore_instead(const std::set<std::string>& silent,
                           const std::vector<std::string>& callers);
  void give_up_disks();
  Task<> look_for_way_back_forever();
  Task<> heed_way_back(GoingBack way);

  // Without a ledger.
  Task<> search();
  Task<> take_part_in_opening();
  /// A second promise, to an opening that is then abandoned, would keep the host out of that
  /// ledger.
  bool awaits_promised_ledger() const { return loop_.now() < ledger_promised_until_; }
  void look_for_ledger(const Answers& answers, uint64_t store);
  bool should_coordinate(const Answers& answers) const;
  Task<> coordinate(uint64_t store);
  Task<std::vector<std::string>> ask_callers(uint64_t store, Answers& answers);
  void explain_refusal(const Error& refusal, const std::set<std::string>& without_offer);
  bool is_due(const OpeningPlan& plan, const Answers& offering);
  std::string describe(const OpeningPlan& refused) const;
  Task<> open(OpeningPlan plan);

  // With one.
  Task<> check_ledger();
  bool is_beyond_hope(const Answers& answers);
  bool is_left_behind(const Answers& answers) const;
  bool is_out_of_everybodys_reach(const Answers& answers) const;
  Task<> leave_ledger(std::string why);

  // Asking the ledger.
  void aim_at(const LedgerBinding& ledger);
  Task<> follow_ledger_forever();
  Task<> follow_ledger();
  void apply_status(const StatusReading& reading);
  Task<> read_known_hosts(EtcdApi& etcd);

  void bind(const LedgerBinding& binding);
  void enter(State state);
  void fail(std::string reason);
  /// Fails, and has the job's other launchers fail too.
  void refuse_job(std::string reason);
  const LedgerBinding& target() const {
    return self_.binding.ledger != 0 ? self_.binding : heard_of_;
  }
  bool has_heard_enough() const;
  Duration age() const { return loop_.now() - started_; }
  Duration poll_period() const;

  Loop& loop_;
  LedgerEnv& env_;
  Workers& workers_;
  /// The operator's word holds only until this launcher first has a ledger.
  Options options_;
  const Time started_ = loop_.now();

  LauncherStatus self_;
  HostRecord record_;
  PeerTable peers_;
  Callers callers_;
  bool some_were_silent_ = false;
  /// How far it has gone through the list of hosts, and at what age it may go on.
  size_t hosts_swept_ = 0;
  Duration sweep_due_{};
  /// When every listed host had first answered, while the store was contested.
  std::optional<Time> heard_all_at_;
  /// As the head was last read, and when it may be read again.
  DiskStanding standing_;
  Time head_due_{};
  /// Likewise, and at what age this launcher last heard of a store that is given up.
  GoingBack going_back_;
  Duration went_back_at_{};
  std::optional<GoingBack> news_of_head_;

  Opener opener_{loop_, env_, self_, record_, options_.hosts};
  Time leaving_since_{};
  Time searching_since_ = started_;
  /// The host that has last asked for a promise, or told of a ledger.
  std::string proposer_;
  Time ledger_promised_until_{};
  /// While it coordinates: the unlisted hosts that the disks name, since when the offers have been
  /// enough, and when it may try again after a failure.
  std::set<std::string> missed_hosts_;
  std::optional<Time> able_since_;
  Time next_try_{};
  Time refusal_stands_until_{};
  /// Sentences for the obstacle. Empty until a try to make a ledger has failed.
  std::string failure_to_create_;
  std::optional<Time> created_ledger_at_;
  /// A few hosts of its last own opening, which tell whether they can reach that ledger.
  std::vector<std::string> fellow_openers_;
  bool has_given_way_ = false;

  /// A ledger that other hosts belong to. This host joins it only when the ledger itself answers.
  LedgerBinding heard_of_;
  uint64_t left_ledger_ = 0;
  bool is_registered_ = false;
  /// From the ledger's latest answer; nothing if the latest call failed.
  std::optional<StatusReading> reading_;
  Time read_at_{};
  Time had_hope_at_{};
  std::vector<std::string> known_hosts_;
  Time known_hosts_due_{};

  std::optional<OwnMember> member_;
  Signal changed_;
  Scope taking_part_;
  Scope following_;
  Scope scope_;
};

}  // namespace epocharray
