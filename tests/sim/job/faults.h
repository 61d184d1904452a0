// The things that can be done to a cluster. Each that takes a duration undoes itself after it.
#pragma once

#include <span>

#include "sim/job/ledger_loss.h"

namespace epocharray::sim {

/// A fault that lasts this long or longer is never undone.
constexpr Duration kForEver = std::chrono::hours(1000);

/// Call it from outside any process. It must outlive the run.
class Faults {
 public:
  explicit Faults(Cluster& cluster) : cluster_(cluster) {}

  void crash(Node& node, Duration duration);
  void cut_power(Machine& machine, Duration duration);
  /// The registrations in the ledger may be lost too. The job is then launched anew, with --resume.
  void cut_all_power(Duration duration);
  /// All machines but one are away until `duration` after the start timeout.
  void start_late(const Machine& punctual, Duration duration);
  /// The machine comes back with empty disks, or with those that `back_up` last saw.
  void wipe(Machine& machine, Duration duration);
  void restore_old_disks(Machine& machine, Duration duration);
  void back_up(Machine& machine);
  void destroy(Machine& machine);

  /// What an operator or a cleaning script does to a worker's files, whether it is running or not.
  void remove_files(Node& node, const std::vector<std::string>& names);
  /// By the copies that `back_up` last saw, or by copies that are made now if there are none.
  void replace_files(Node& node, const std::vector<std::string>& names);
  void overwrite_file(Node& node, const std::string& name, const SimDisk& source);
  /// Keeps a random part of the file, and perhaps extends it again to its old length.
  void truncate_file(Node& node, const std::string& name);
  void punch_hole(Node& node, const std::string& name);
  /// Null if `back_up` has not seen it.
  const SimDisk* backup_of(const Node& node) const;

  void add_machine(int workers);
  /// The machine is wiped, and gone, as soon as the ledger says that it may be.
  void drain(Machine& machine);

  /// Loses every member of the ledger. After `duration` the store is reopened from its disks, if
  /// possible without `absent`, whose workers are restarted after `absence` more.
  void lose_ledger(Duration duration, const Machine* absent = nullptr, Duration absence = {});
  /// Call it as the ledger is lost: that machine can go on reading it, as it is now.
  void leave_ledger_with(const Machine& machine);
  /// The new ledger is lost too, `life` after it was made without `absent`. The next reopening is
  /// without `absent_next` instead.
  void lose_ledger_twice(Duration duration, const Machine& absent, Duration life,
                         const Machine& absent_next);
  bool is_reopening() const { return is_reopening_; }
  bool is_reopening_twice() const { return is_reopening_twice_; }

  void pause(std::span<Node* const> nodes, Duration duration);
  /// Pauses its kernel too, as a hypervisor does.
  void freeze(Machine& machine, Duration duration);
  /// The machine's workers run for only a part of each `turn`, as under a hypervisor or a quota,
  /// while `goes_on` is true.
  void starve(Machine& machine, Duration turn, double part, const std::function<bool()>& goes_on);
  void abort_from_program(Node& node);

  /// Loses what any of `from` sends to any of `to`. Either may hold kLedgerMachine.
  void cut_one_way(const std::vector<MachineId>& from, const std::vector<MachineId>& to,
                   Duration duration);
  void cut(const std::vector<MachineId>& a, const std::vector<MachineId>& b, Duration duration);
  void delay(Machine& machine, Duration extra, Duration duration);
  void reset_connection(Node& node);
  /// That part of the worker's present connections crawls for good, after a stall of `pause`.
  void slow_connections(Node& node, uint64_t percent, uint64_t bytes_per_s, Duration pause);
  void hold_writes(const Machine& machine, Duration duration);
  void lose_packets(const Machine& machine, uint64_t percent, Duration duration);
  void narrow_link(const Machine& machine, uint64_t bytes_per_s, Duration duration);

  /// Sets one of the fields of a SimDisk::Faults or of the LedgerService.
  template <class T>
  void set(T& field, T value, T normal, Duration duration) {
    field = value;
    undo_after(duration, [&field, normal] { field = normal; });
  }
  void rot_blocks(Machine& machine, uint64_t count);
  void misplace_pages(Machine& machine, uint64_t count);
  void rot_manifest(Node& node);

  std::vector<MachineId> all_but(const Machine& machine) const;
  /// Whether every fault so far has been undone, of those that will be.
  bool are_over() const { return active_ == 0; }

 private:
  void undo_after(Duration duration, std::function<void()> undo);
  void reopen(const Machine* absent, Duration absence);
  void power_off(Machine& machine);
  void power_on_after(Machine& machine, Duration duration);
  static SimDisk& disk_to_damage(Node& node);
  static void replace_disk(Node& node, const SimDisk* old);

  Cluster& cluster_;
  Operator operator_{cluster_};
  bool is_reopening_ = false;
  bool is_reopening_twice_ = false;
  int active_ = 0;
  std::map<std::string, SimDisk> backups_;
};

}  // namespace epocharray::sim
