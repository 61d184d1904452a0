// The state machine by which a launcher finds, makes or rebuilds its store's ledger, and looks
// after this host's member of etcd. docs/architecture.md lists its states, and tests/sim/launchers
// runs it against a model of etcd.
#pragma once

#include "ledger/agent/controller.h"
#include "ledger/agent/peer_table.h"

namespace epocharray {

/// Works in the background from construction on. Use it on the loop.
class LedgerAgent {
 public:
  struct Options {
    /// The hosts of --hosts. `self` is not among them if it joins a job that is under way.
    std::vector<std::string> hosts;
    std::string self;
    JobIdentity job;
    /// The ledger is in a site's etcd, so there are no members to look after.
    bool at_site = false;
    /// --new: the operator vouches that the hosts which stay silent hold no store.
    bool may_be_new = false;
    /// --rebuild-ledger: the operator vouches that the hosts which are not listed are gone.
    bool rebuild = false;
    Duration failure_timeout{};
    Duration start_timeout{};
    Duration unavailable_timeout{};
    /// Sentences that end in the command with --new, and with --rebuild-ledger.
    std::string new_advice;
    std::string rebuild_advice;
    /// Commands that move this host's folder away, and that open etcd's ports in a firewall.
    std::string move_aside_command;
    std::string open_ports_command;
    /// Not empty if --dir holds data under another host's name, which may have been this host's.
    /// It names that folder, and says how to go on with it. No new store is made beside it.
    std::string renaming_advice;
  };

  /// Throws UsageError if this host's folder can't be used.
  LedgerAgent(Loop& loop, LedgerEnv& env, Options options);

  /// Returns when workers may start. If that takes long it logs why, and in the end it throws.
  /// If all that is wrong is that this host's ledger does not answer, it first asks
  /// `is_worth_waiting`, and may then wait as long again.
  Task<> wait_until_ready(std::function<Task<bool>()> is_worth_waiting = nullptr);

  /// The caller fills in the fields that describe its job.
  LauncherStatus status(bool with_disks = false, std::optional<size_t> whole_disk = {}) const;
  const LedgerBinding& binding() const { return self_.binding; }
  /// The --dir of each host of the job that has answered.
  std::set<std::string> folders_of_hosts() const { return peers_.folders(); }
  /// Whether other hosts' workers may depend on this launcher.
  bool is_needed_by_others() const;
  /// The hosts of --hosts. On a host with a member, also the hosts that have joined since.
  const std::vector<std::string>& known_hosts() const { return known_hosts_; }
  /// That list is up to two seconds old. This brings it up to date, if the ledger answers.
  Task<> update_known_hosts();

 private:
  using State = LauncherState;

  // Asking other launchers.
  Task<> consult_peers_forever();
  Task<> consult_peers();
  Task<std::vector<LauncherStatus>> ask(std::vector<std::string> hosts,
                                        LedgerEnv::PollOptions options);
  Task<std::vector<LauncherStatus>> poll_own_job(std::vector<std::string> hosts,
                                                 LedgerEnv::PollOptions options);
  std::vector<std::string> a_few_hosts();
  Task<> search();
  Task<> create_if_all_are_empty();
  Task<> create(bool tentative, std::string record);
  Task<> help_ledger_back();
  bool is_held_by_the_job_before(const std::vector<LauncherStatus>& answers, Duration asked_at);
  bool is_held_by_a_second_folder(const std::vector<LauncherStatus>& answers);
  void compare_lineages(const std::vector<LauncherStatus>& answers, size_t asked);
  void look_for_an_original(const std::vector<LauncherStatus>& answers, Duration asked_at);
  void take_newer_list(const LedgerBinding& newer);
  std::vector<std::string> witnesses() const;
  std::vector<std::string> witnesses_of_only_voter() const;
  Task<> start_after_witnesses();
  bool is_held_by_another_store(uint64_t ledger);

  // Rebuilding.
  Task<> check_absent_members();
  Task<std::optional<std::string>> ask_for_first_host_with_data();
  Task<> coordinate_rebuild();
  Task<> fetch_whole_summary(std::string host, size_t disk);
  Task<> follow_rebuild();
  void forget_ledger();

  // Asking the ledger.
  Task<> follow_ledger_forever();
  Task<> follow_ledger();
  void apply_status(const StatusReading& reading);
  void end_quarantine();
  Task<> read_known_hosts(EtcdApi& etcd);

  // Asking this host's member.
  Task<> watch_member_forever();
  void note_probe(const std::optional<EtcdApi::Probe>& probe);
  Task<> compare_member_forever();
  Task<> compare_member();
  Task<> check_checksums();
  Task<bool> speaks_for_a_quorum(std::string host, LedgerBinding binding);

  void start_member();
  void bind(const LedgerBinding& binding);
  void enter(State state);
  void fail(std::string reason);
  const LedgerBinding& target() const {
    return self_.binding.ledger != 0 ? self_.binding : heard_of_;
  }
  bool has_heard_enough() const;
  std::string obstacle() const;
  std::string silent_ledger_obstacle(const std::vector<LauncherStatus>& answers) const;
  Duration age() const { return loop_.now() - started_; }
  Duration poll_period() const;

  Loop& loop_;
  LedgerEnv& env_;
  const Options options_;
  /// This host's index in --hosts.
  const size_t order_;
  const Time started_ = loop_.now();

  LauncherStatus self_;
  PeerTable peers_;
  bool some_were_silent_ = false;
  /// How far it has gone through the list of hosts, and at what age it may go on.
  size_t hosts_swept_ = 0;
  Duration sweep_due_{};
  /// When every listed host had first answered, while the ledger was contested.
  std::optional<Time> heard_all_at_;
  std::set<std::string> hosts_with_blocks_;
  /// Until `compare_lineages` has found no fault, this host keeps away from the ledger.
  bool may_be_a_copy_ = false;
  bool hears_a_copy_ = false;
  /// For `look_for_an_original`: as in LedgerEnv::Found, and by host, the launcher that last said
  /// that its folder is a copy.
  std::string original_beside_;
  std::map<std::string, uint64_t> copies_heard_;
  /// Then `look_for_an_original` decides whether it may join, and no second folder holds it back.
  bool began_as_a_copy_ = false;
  /// Its member is intact, and starts as soon as that is so.
  bool member_is_due_ = false;
  /// A ledger that other hosts belong to. This host joins it only when the ledger itself answers.
  LedgerBinding heard_of_;
  /// Of its own disks, while this host takes part in a rebuild.
  std::vector<LedgerEnv::Summary> summaries_;
  /// While it coordinates one: the answers with the summaries of the disks, by host.
  std::map<std::string, LauncherStatus> offers_;
  /// Sentences for the obstacle. Empty until a try to make a ledger has failed.
  std::string failure_to_create_;
  /// The ledger that has accepted a write from this launcher.
  uint64_t registered_with_ = 0;
  /// From the ledger's latest answer; nothing if the latest call failed.
  std::optional<StatusReading> reading_;
  std::vector<std::string> known_hosts_;
  Time known_hosts_due_{};

  bool member_is_healthy_ = false;
  uint64_t member_starts_ = 0;
  /// At the latest check.
  bool checksums_held_ = true;
  Time member_answered_at_ = started_;
  std::optional<Controller> controller_;
  Signal changed_;
  Scope scope_;
};

}  // namespace epocharray
