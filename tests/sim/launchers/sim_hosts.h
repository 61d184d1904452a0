// Simulated hosts. Each runs a real LedgerAgent on the model of etcd, and in place of workers a
// task that commits epoch after epoch. Every commit is checked: a store has one history, and its
// epochs never repeat.
#pragma once

#include "ledger/agent/ledger_agent.h"
#include "sim/launchers/etcd_model.h"

namespace epocharray::sim {

/// One host's part of one store.
struct Folder {
  HostRecord record;
  bool has_member = false;
  MemberFiles member;
  uint64_t mark = 0;
  /// Of its only worker.
  wire::DiskSummary disk;
  std::vector<wire::DiskSummary> set_aside;
};

class Launcher;

struct Host {
  std::string name;
  std::string rack;
  /// By store. A host can take turns between two.
  std::array<Folder, 2> folders;
  std::array<uint64_t, 2> marks_in_memory{};
  std::unique_ptr<Launcher> launcher;
  SimLoop* loop = nullptr;
  bool is_paused = false;
  /// Only its launcher's port and its workers' are open.
  bool is_cut_from_etcd = false;
  /// Its launcher is starved, and takes so much longer to read the answers to a poll.
  Duration extra_poll_time{};
  /// Why its last launcher gave up, if it did.
  std::string error;
  /// The hosts that its last launcher has said an opening waits for, as in "a, b".
  std::string awaited;
  /// Whether it has said that the opening lacks disks that are empty.
  bool misses_disks = false;
  /// The --hosts of its last launcher.
  std::vector<std::string> listed;
};

struct LaunchOptions {
  std::vector<std::string> listed;
  int store = 0;
  bool may_be_new = false;
  bool rebuild = false;
  /// Its program never joins the job.
  bool is_mistyped = false;
  bool may_go_back = false;
};

class Hosts {
 public:
  static constexpr Duration kFailureTimeout = std::chrono::seconds(2);

  Hosts(World& world, int count, bool verbose);
  ~Hosts();

  World& world() { return world_; }
  EtcdModel& etcd() { return etcd_; }
  Host& at(const std::string& name) { return hosts_.at(name); }
  std::vector<std::string> names() const;

  void launch(const std::string& host, const LaunchOptions& options);
  /// Its workers leave the job, and its launcher says so, but stays.
  void end_job(const std::string& host);
  /// The first ends the launcher, by any signal. The second takes the host's memory too.
  void stop_launcher(const std::string& host);
  void crash(const std::string& host);
  void pause(const std::string& host);
  /// As a drain does: asks that the host's member of etcd be replaced. Returns whether it has been.
  bool try_to_leave(const std::string& host);
  /// Once a sync has returned without that host: the next view change records it as drained.
  void complete_drain(const std::string& host) { drained_.insert(host); }
  void cut(const std::string& one, const std::string& other);
  /// Ends every pause and every cut.
  void heal();
  void heal_cuts();

  bool is_working(const std::string& host);
  /// Whether its launcher runs, and can show that its disk has not been put back.
  bool is_marked(const std::string& host);
  /// As etcd's leader has them, if there is one: the voters, the leader first.
  std::vector<std::string> voters(int store);
  /// Those of them that run, and follow that leader.
  size_t healthy_voters(int store);

  struct Store {
    /// Of the syncs that have returned: all epochs, and the highest.
    std::set<uint64_t> epochs;
    uint64_t epoch = 0;
    uint64_t id = 0;
    /// When the latest commit was begun, and how often one has waited for the ledger's members.
    Duration commit_began{};
    uint64_t waits = 0;
    /// How many took part in the latest commit.
    size_t machines = 0;
    /// The hosts that all launchers had listed when that commit's ledger was opened.
    std::set<std::string> listed_hosts;
    /// Why the latest view change could not go on. Empty if it could.
    std::string obstacle;
    std::set<uint64_t> ledgers;
    wire::LedgerRecord record;  ///< As that commit has left it.
    /// The store that has lost both copies of something, and what the last head says.
    uint64_t lacks_data = 0;
    GoingBack going_back;
  };
  const Store& store(int number) const { return stores_.at(number); }
  /// From now on its job is blocked. With `may_go_back`, that gives the store up in the end.
  void lose_data(int number) { stores_.at(number).lacks_data = stores_.at(number).id; }
  /// For a rebuild without the other hosts: the last commit may be undone if only they recorded it.
  void give_up_commit_unknown_to(const std::vector<std::string>& left, int number);
  /// The first promise that was broken, or empty.
  const std::string& breach() const { return breach_; }
  void report(std::string breach);
  void log(std::string_view who, std::string_view message) const;

 private:
  friend class Launcher;
  bool reaches(const std::string& from, const std::string& to) const;
  void note_loss();

  World& world_;
  const bool verbose_;
  std::map<std::string, Host> hosts_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::string> drained_;
  std::set<uint64_t> openings_in_effect_;
  EtcdModel etcd_;
  std::array<Store, 2> stores_;
  uint64_t losses_ = 0;
  /// Workers take this long to notice a loss, and to wait for its leases.
  Duration recovering_until_{};
  std::string breach_;
};

}  // namespace epocharray::sim
