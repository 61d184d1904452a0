// Machines, their workers' processes, and what a launcher would do for them.
#pragma once

#include <deque>

#include "sim/job/client.h"
#include "sim/job/pooled_ledger.h"
#include "sim/job/scenario.h"
#include "sim/sim_disk.h"
#include "sim/sim_folder.h"
#include "sim/sim_ledger.h"
#include "sim/sim_shared_memory.h"

namespace epocharray::sim {

class Cluster;
struct Node;

/// What every worker runs, from its first line. The process exits when it returns.
using Program = std::function<Task<>(Client&)>;

/// One life of a worker: the real Worker on simulated seams, and its program.
class Process {
 public:
  Process(Cluster& cluster, Node& node, Settings settings, uint64_t port);
  /// As sudden as SIGKILL.
  ~Process();

  SimLoop& loop;
  Context context;
  SimNetwork network;

  /// Null until the process has first run.
  Worker* worker() { return worker_ ? &*worker_ : nullptr; }
  uint64_t ledger_place() const { return ledger_.place(); }
  /// Runs a task beside the program.
  void spawn(Task<> task) { scope_.spawn(std::move(task)); }

 private:
  void join_pool();
  void start();
  Task<> run_program();

  Cluster& cluster_;
  Node& node_;
  SimLedger ledger_;
  std::optional<PooledLedger> pooled_ledger_;
  std::unique_ptr<Disk> disk_;
  SimSharedMemory shared_memory_;
  std::unique_ptr<SharedFolder> checkpoints_;
  Time hits_until_{};
  std::optional<Worker> worker_;
  std::optional<Client> client_;
  Scope scope_;
};

struct Machine {
  MachineId id{};
  int64_t drift_ppm = 0;
  uint64_t launch = 0;
  uint64_t command = 1;
  uint32_t variable = 1;  ///< The digest of one in its environment.
  std::vector<EarlierLaunch> earlier_launches;
  std::optional<Start> start;  ///< If it is not that of the other machines.
  /// The machine that its workers are on, as far as they and the audit know. Normally its own.
  MachineId home = id;
  /// Its launcher's --start-timeout, if that is not the scenario's.
  std::optional<Duration> start_timeout;
  std::string rack;
  bool has_power = true;
  /// As in Settings.
  bool is_marked = true;
  bool has_opening = false;
  bool is_gone = false;
  /// It has asked to be drained, and is gone as soon as that is done.
  bool is_leaving = false;
  /// It has a fault that stays, so its workers need not finish.
  bool is_crippled = false;
  bool has_rot = false;
  bool has_rotten_manifest = false;
  std::vector<Node*> nodes;
  std::weak_ptr<SimPool> pool;
};

/// A worker's place on a machine.
struct Node {
  std::string name;
  Machine& machine;
  uint32_t order;
  SimDisk disk;
  /// As it was just before each wipe or other damage. A commit under way may still rest on one of
  /// these.
  std::vector<SimDisk> lost_disks;
  std::unique_ptr<Process> process;
  /// As in Settings.
  std::vector<uint64_t> ended_processes;
  bool has_finished = false;
  /// Its manifest may name blocks that someone has taken out of its files.
  bool has_damaged_files = false;
};

/// Except for `exit`, call it from outside any process.
class Cluster {
 public:
  Cluster(const Scenario& scenario, Program program);
  ~Cluster();

  const Scenario scenario;
  Report report;
  World world;
  Links links;
  Fabric fabric;
  LedgerService ledger;
  SharedTables shared_tables;
  SimFolder checkpoints;
  Oracle oracle;
  const Program program;
  std::deque<Machine> machines;
  std::deque<Node> nodes;
  /// Called at each swap, with the record that it replaced. The oracle has the new one.
  std::function<void(const wire::LedgerRecord& before)> on_swap;

  /// Its workers start within a few milliseconds.
  Machine& add_machine(int workers);
  /// As an opening does. The machines that faults add count as listed hosts that come late.
  void list_hosts(wire::LedgerRecord& record) const;
  /// Does nothing if the worker is running, has finished, or has no power.
  void start(Node& node);
  void kill(Node& node);
  /// A process's own end. The launcher replaces one that failed.
  void exit(Node& node, bool succeeded);
  /// From now on, workers start as those of a new launch with --resume.
  void relaunch();
  /// Puts a new ledger with this record in the place of a lost one, and relaunches so many workers.
  void replace_ledger(const wire::LedgerRecord& record, size_t workers);
  /// A launcher's swap. It is lost if the ledger takes none.
  void change_ledger(const std::function<void(wire::LedgerRecord&)>& change);

  /// Whether the machines that stay can keep a block's copies apart without those that `go`.
  bool can_do_without(const std::function<bool(const Machine&)>& go) const;
  bool can_do_without(const Machine& machine) const;
  /// Whether the last commit's copies are in two racks, and `status` says that one may be lost.
  bool can_lose_a_rack() const;
  bool job_has_ended() const;
  bool is_finished() const;
  /// Whether the disks that are left lack some of the last commit.
  bool has_lost_data();
  /// Call it as that worker empties its file of blocks, or sets it aside. Other disks must have all
  /// of the last commit.
  void audit_erasure(const Node& erased);
  /// And the present job must have written the last commit of that disk, which was at `epoch`.
  void audit_author(const Node& erased, uint64_t epoch);
  /// Kills what is still running, and completes the report.
  Report finish();

  void log(std::string_view who, std::string_view what) const;

 private:
  Settings settings_of(const Node& node) const;
  void observe(const std::string& record);
  void audit_commit();
  void audit_drain(const std::string& leaver);
  void wipe_drained_machines();
  void stop_unadmitted_workers();

  Start start_ = Start::plain;
  size_t expected_workers_ = scenario.workers();
  uint64_t first_generation_ = 0;  // Of the present ledger.
  uint64_t last_epoch_of_earlier_jobs_ = 0;
  bool has_commit_in_two_racks_ = false;
  uint64_t next_port_ = 10'000;
};

}  // namespace epocharray::sim
