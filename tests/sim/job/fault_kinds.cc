#include "sim/job/fault_kinds.h"

#include <algorithm>

#include "storage/store/block_table.h"
#include "storage/store/files.h"

namespace epocharray::sim {
namespace {

const SimDisk::Faults kSoundDisk;
constexpr bool kMayStay = true;

Duration timeout(const Blow& b) { return b.cluster.scenario.failure_timeout; }

template <class T>
void spoil_disk(const Blow& b, T SimDisk::Faults::*field, T value) {
  b.faults.set(b.node.disk.faults.*field, value, kSoundDisk.*field, b.duration);
}

template <class T>
void spoil_ledger(const Blow& b, T LedgerService::*field, T value) {
  b.faults.set(b.cluster.ledger.*field, value, LedgerService().*field, b.duration);
}

/// With or without the ledger.
std::vector<MachineId> everyone_else(const Blow& b) {
  std::vector<MachineId> others = b.faults.all_but(b.machine);
  if (b.random.percent(50)) others.push_back(kLedgerMachine);
  return others;
}

// ---- Processes and machines

void pause_worker(const Blow& b) { b.faults.pause(std::array{&b.node}, b.duration); }
void pause_machine(const Blow& b) { b.faults.pause(b.machine.nodes, b.duration); }
void freeze(const Blow& b) { b.faults.freeze(b.machine, b.duration); }
void crash(const Blow& b) { b.faults.crash(b.node, b.duration); }
void cut_power(const Blow& b) { b.faults.cut_power(b.machine, b.duration); }
void cut_all_power(const Blow& b) { b.faults.cut_all_power(b.duration); }
void abort_from_program(const Blow& b) { b.faults.abort_from_program(b.node); }
void join(const Blow& b) { b.faults.add_machine(b.random.percent(30) ? 2 : 1); }
void wipe(const Blow& b) { b.faults.wipe(b.machine, b.duration); }
void restore_old_disks(const Blow& b) { b.faults.restore_old_disks(b.machine, b.duration); }

void start_late(const Blow& b) { b.faults.start_late(b.machine, b.duration); }

void destroy(const Blow& b) {
  b.cluster.can_do_without(b.machine) ? b.faults.destroy(b.machine) : wipe(b);
}

void drain(const Blow& b) {
  for (Machine* machine : {&b.machine, &b.other}) {
    if (b.cluster.can_do_without(*machine)) b.faults.drain(*machine);
  }
}

/// Only the machine itself is lost, unless the job claims that it would survive more.
void lose_rack(const Blow& b) {
  if (!b.cluster.can_lose_a_rack()) return wipe(b);
  ++b.cluster.report.counts["sim.racks_lost"];
  const auto is_in_rack = [&](const Machine& machine) { return machine.rack == b.machine.rack; };
  const bool comes_back = !b.cluster.can_do_without(is_in_rack) || b.random.percent(50);
  for (Machine& machine : b.cluster.machines) {
    if (machine.rack != b.machine.rack || machine.is_gone) continue;
    comes_back ? b.faults.wipe(machine, b.duration) : b.faults.destroy(machine);
  }
}

// ---- The network

void delay(const Blow& b) {
  b.faults.delay(b.machine, b.random.between({}, timeout(b) / 5), b.duration);
}
void reset(const Blow& b) { b.faults.reset_connection(b.node); }
void crawl(const Blow& b) {
  b.faults.slow_connections(b.node, b.random.pick({20, 100}), b.random.between(10'000, 50'000), {});
}
void stall(const Blow& b) {
  b.faults.slow_connections(b.node, b.random.pick({20, 100}), 1'000'000, 4 * b.duration);
}
void hold_writes(const Blow& b) {
  b.faults.hold_writes(b.machine, std::min(3 * b.duration, 3 * timeout(b)));
}
void cut_off(const Blow& b) { b.faults.cut({b.machine.id}, everyone_else(b), b.duration); }
void mute(const Blow& b) { b.faults.cut_one_way({b.machine.id}, everyone_else(b), b.duration); }
void deafen(const Blow& b) { b.faults.cut_one_way(everyone_else(b), {b.machine.id}, b.duration); }
void cut_pair(const Blow& b) { b.faults.cut({b.machine.id}, {b.other.id}, 2 * b.duration); }
void cut_one_way(const Blow& b) {
  b.faults.cut_one_way({b.machine.id}, {b.other.id}, 2 * b.duration);
}

/// It wakes with nothing but its own clock to tell it what has happened.
void pause_and_cut(const Blow& b) {
  pause_machine(b);
  b.faults.cut({b.machine.id}, everyone_else(b), b.duration + timeout(b));
}

void partition(const Blow& b) {
  std::array<std::vector<MachineId>, 2> sides;
  for (const Machine& machine : b.cluster.machines) b.random.pick(sides).push_back(machine.id);
  if (b.random.percent(70)) sides[0].push_back(kLedgerMachine);
  b.faults.cut(sides[0], sides[1], b.duration);
}

// ---- The ledger

void cut_from_ledger(const Blow& b) { b.faults.cut({b.machine.id}, {kLedgerMachine}, b.duration); }
void lose_quorum(const Blow& b) { spoil_ledger(b, &LedgerService::has_quorum, false); }
void fill_ledger(const Blow& b) { spoil_ledger(b, &LedgerService::is_read_only, true); }
void lose_fault_tolerance(const Blow& b) {
  spoil_ledger(b, &LedgerService::has_fault_tolerance, false);
}
void lose_replies(const Blow& b) { spoil_ledger(b, &LedgerService::lost_reply_percent, 40UL); }
void delay_swaps(const Blow& b) { spoil_ledger(b, &LedgerService::late_swap_percent, 70UL); }

/// Often so short that the old job's leases are still running when the new job starts.
Duration time_to_reopen(const Blow& b) { return b.random.percent(50) ? Duration() : b.duration; }

void lose_ledger(const Blow& b) {
  if (b.random.percent(50)) cut_all_power(b);
  b.faults.lose_ledger(time_to_reopen(b));
}

void lose_ledger_and_machine(const Blow& b) {
  destroy(b);
  lose_ledger(b);
}

/// The operator takes a host for gone that is only paused, or cut off.
void lose_ledger_and_sight_of_machine(const Blow& b) {
  const Duration reopening = time_to_reopen(b);
  if (b.random.percent(50)) b.faults.pause(b.machine.nodes, reopening + b.duration / 2);
  if (b.random.percent(70)) {
    b.faults.cut({b.machine.id}, b.faults.all_but(b.machine), reopening + b.duration);
  }
  if (b.random.percent(50)) b.faults.leave_ledger_with(b.machine);
  b.faults.lose_ledger(reopening, &b.machine, b.duration);
}

/// The workers move their disks to the new incarnation within some round trips of their start.
void interrupt_reopening(const Blow& b) {
  const Duration start = std::chrono::milliseconds(15) + 20 * b.cluster.scenario.network_latency;
  const Duration life = b.random.between({}, b.random.pick({start, start, 2 * timeout(b)}));
  b.faults.lose_ledger_twice(time_to_reopen(b), b.machine, life, b.other);
}

// ---- Disks

void slow_disk(const Blow& b) { spoil_disk(b, &SimDisk::Faults::max_latency, timeout(b) / 3); }
void fail_reads(const Blow& b) { spoil_disk(b, &SimDisk::Faults::read_error_chance, 0.2); }
void fail_writes(const Blow& b) { spoil_disk(b, &SimDisk::Faults::write_error_chance, 0.2); }
void fail_syncs(const Blow& b) { spoil_disk(b, &SimDisk::Faults::sync_error_chance, 0.5); }
void fail_block_reads(const Blow& b) {
  spoil_disk(b, &SimDisk::Faults::block_reads_to_fail, SimDisk::kNever);
}
void rot_blocks(const Blow& b) { b.faults.rot_blocks(b.machine, b.random.between(1, 30)); }

void fill_disk(const Blow& b) {
  spoil_disk(b, &SimDisk::Faults::capacity_bytes,
             b.node.disk.allocated_bytes() + b.random.below(16) * kBlockBytes);
}

void hang_disk(const Blow& b) {
  b.faults.set(b.node.disk.faults.requests_until_hang, b.random.below(8), SimDisk::kNever,
               2 * b.duration);
}

void freeze_disk(const Blow& b) {
  b.faults.set(b.node.disk.faults.is_frozen, true, false, 2 * b.duration);
}

/// Only a restart reads the manifest.
void rot_manifest(const Blow& b) {
  b.faults.rot_manifest(b.node);
  if (b.random.percent(70)) crash(b);
}

// ---- Sick machines

/// Mostly long enough for the machine to be taken out.
Duration length_of_sickness(const Blow& b) { return std::chrono::seconds(6) + 2 * b.duration; }

void lose_packets(const Blow& b) {
  b.faults.lose_packets(b.machine, b.random.between(5, 25), length_of_sickness(b));
}

void narrow_link(const Blow& b) {
  b.faults.narrow_link(b.machine, b.random.between(100'000, 500'000), length_of_sickness(b));
}

void sicken_disk(const Blow& b) {
  b.faults.set(b.node.disk.faults.max_latency, timeout(b) / 3, kSoundDisk.max_latency,
               length_of_sickness(b));
}

// ---- Files

std::string any_file(const Blow& b) {
  return b.random.percent(40) ? "blocks" : b.random.pick(store::kFileNames);
}

std::vector<std::string> some_files(const Blow& b) {
  return b.random.percent(50) ? b.node.disk.names() : std::vector{any_file(b)};
}

void remove_live(const Blow& b) { b.faults.remove_files(b.node, some_files(b)); }
void replace_live(const Blow& b) { b.faults.replace_files(b.node, some_files(b)); }
void truncate_live(const Blow& b) { b.faults.truncate_file(b.node, any_file(b)); }
void punch_live(const Blow& b) { b.faults.punch_hole(b.node, any_file(b)); }

/// With an older copy, or with another worker's file.
void overwrite_live(const Blow& b) {
  const std::string name = any_file(b);
  const SimDisk* backup = b.faults.backup_of(b.node);
  const SimDisk source = backup != nullptr && b.random.percent(70) ? *backup
                         : name == "blocks" ? b.random.pick(b.other.nodes)->disk
                                            : SimDisk(0);
  b.faults.overwrite_file(b.node, name, source);
}

/// The worker comes back with its manifest, and with blocks that may not be the ones it names.
void spoil_blocks_file(const Blow& b) {
  crash(b);
  if (b.random.percent(50)) return b.faults.truncate_file(b.node, "blocks");
  const SimDisk* backup = b.faults.backup_of(b.node);
  const bool is_old = backup != nullptr && b.random.percent(70);
  b.faults.overwrite_file(b.node, "blocks", is_old ? *backup : b.random.pick(b.other.nodes)->disk);
}

}  // namespace

std::vector<FaultKind> all_fault_kinds() {
  using enum FaultKind::Class;
  return {
      {"short_pause", slowness, pause_machine},
      {"delay", slowness, delay},
      {"slow_disk", slowness, slow_disk},
      {"crawling_connections", slowness, crawl},
      {"stalled_connections", slowness, stall},
      {"held_writes", slowness, hold_writes},
      {"crash", outage, crash, kMayStay},
      {"power_loss", outage, cut_power},
      {"total_power_loss", joint_outage, cut_all_power},
      {"worker_pause", outage, pause_worker, kMayStay},
      {"machine_pause", outage, freeze, kMayStay},
      {"program_abort", outage, abort_from_program},
      {"join", outage, join},
      {"drain", joint_outage, drain},
      {"late_starters", joint_outage, start_late},
      {"empty_disks", loss, wipe},
      {"old_disks", loss, restore_old_disks},
      {"machine_gone", loss, destroy},
      {"rack_lost", loss, lose_rack},
      {"live_files_removed", loss, remove_live},
      {"live_files_replaced", loss, replace_live},
      {"live_file_truncated", loss, truncate_live},
      {"live_file_punched", loss, punch_live},
      {"live_file_overwritten", loss, overwrite_live},
      {"wrong_blocks_file", loss, spoil_blocks_file},
      {"reset", outage, reset},
      {"full_cut", outage, cut_off, kMayStay},
      {"mute", outage, mute, kMayStay},
      {"deaf", outage, deafen, kMayStay},
      {"pause_and_cut", outage, pause_and_cut},
      {"partial_cut", joint_outage, cut_pair, kMayStay},
      {"one_way_cut", joint_outage, cut_one_way, kMayStay},
      {"partition", joint_outage, partition},
      {"cut_from_ledger", outage, cut_from_ledger, kMayStay},
      {"ledger_without_quorum", joint_outage, lose_quorum},
      {"read_only_ledger", joint_outage, fill_ledger},
      {"ledger_without_fault_tolerance", joint_outage, lose_fault_tolerance},
      {"lost_ledger_replies", joint_outage, lose_replies},
      {"late_swaps", joint_outage, delay_swaps},
      {"ledger_lost", ledger_loss, lose_ledger},
      {"ledger_and_machine_lost", ledger_loss, lose_ledger_and_machine, !kMayStay, 1},
      {"ledger_lost_and_host_returns", ledger_loss, lose_ledger_and_sight_of_machine, !kMayStay, 1},
      {"reopening_interrupted", ledger_loss, interrupt_reopening, !kMayStay, 2},
      {"full_disk", outage, fill_disk},
      {"write_errors", outage, fail_writes, kMayStay},
      {"sync_errors", outage, fail_syncs, kMayStay},
      {"hung_disk", outage, hang_disk, kMayStay},
      {"unreadable_disk", outage, fail_block_reads, kMayStay},
      {"frozen_disk", outage, freeze_disk, kMayStay},
      {"lossy_link", outage, lose_packets},
      {"narrow_link", outage, narrow_link},
      {"sick_disk", outage, sicken_disk},
      {"read_errors", rot, fail_reads},
      {"block_rot", rot, rot_blocks},
      {"manifest_rot", rot, rot_manifest},
  };
}

}  // namespace epocharray::sim
