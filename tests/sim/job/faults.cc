#include "sim/job/faults.h"

#include <fmt/format.h>

#include "ledger/record/drains.h"

namespace epocharray::sim {
namespace {

Task<> abort_attempt(Worker& worker) {
  const Cause cause{ErrorKind::epoch_aborted, "the program asked for it"};
  co_await worker.abort(cause);
}

}  // namespace

void Faults::undo_after(Duration duration, std::function<void()> undo) {
  if (duration >= kForEver) return;
  ++active_;
  cluster_.world.schedule(duration, [this, undo = std::move(undo)] {
    undo();
    --active_;
  });
}

void Faults::crash(Node& node, Duration duration) {
  cluster_.kill(node);
  undo_after(duration, [this, &node] { cluster_.start(node); });
}

void Faults::power_off(Machine& machine) {
  machine.has_power = false;
  cluster_.links.set_power(machine.id, false);
  for (Node* node : machine.nodes) {
    cluster_.kill(*node);
    node->disk.lose_power();
  }
}

void Faults::power_on_after(Machine& machine, Duration duration) {
  undo_after(duration, [this, &machine] {
    if (machine.is_gone) return;
    machine.has_power = true;
    cluster_.links.set_power(machine.id, true);
    for (Node* node : machine.nodes) cluster_.start(*node);
  });
}

void Faults::cut_power(Machine& machine, Duration duration) {
  power_off(machine);
  power_on_after(machine, duration);
}

void Faults::cut_all_power(Duration duration) {
  Random& random = cluster_.world.random();
  for (Machine& machine : cluster_.machines) {
    cut_power(machine, duration + random.between({}, cluster_.scenario.failure_timeout));
  }
  if (random.percent(50)) cluster_.ledger.registrations.clear();
  set(cluster_.ledger.has_quorum, false, true, duration);
  if (!cluster_.job_has_ended()) cluster_.relaunch();
}

void Faults::start_late(const Machine& punctual, Duration duration) {
  for (Machine& machine : cluster_.machines) {
    if (&machine != &punctual) cut_power(machine, cluster_.scenario.start_timeout() + duration);
  }
}

void Faults::replace_disk(Node& node, const SimDisk* old) {
  node.lost_disks.push_back(node.disk);
  node.machine.is_marked = node.machine.has_opening = false;
  if (old == nullptr) return node.disk.wipe();
  node.disk = *old;
  node.disk.faults = node.lost_disks.back().faults;
  node.disk.lose_power();
}

void Faults::wipe(Machine& machine, Duration duration) {
  cut_power(machine, duration);
  for (Node* node : machine.nodes) replace_disk(*node, nullptr);
}

void Faults::back_up(Machine& machine) {
  for (const Node* node : machine.nodes) backups_.insert_or_assign(node->name, node->disk);
}

void Faults::restore_old_disks(Machine& machine, Duration duration) {
  cut_power(machine, duration);
  for (Node* node : machine.nodes) replace_disk(*node, backup_of(*node));
}

const SimDisk* Faults::backup_of(const Node& node) const {
  const auto backup = backups_.find(node.name);
  return backup == backups_.end() ? nullptr : &backup->second;
}

SimDisk& Faults::disk_to_damage(Node& node) {
  node.lost_disks.push_back(node.disk);
  node.has_damaged_files = true;
  return node.disk;
}

void Faults::remove_files(Node& node, const std::vector<std::string>& names) {
  SimDisk& disk = disk_to_damage(node);
  for (const std::string& name : names) disk.replace(name, nullptr);
}

void Faults::replace_files(Node& node, const std::vector<std::string>& names) {
  SimDisk& disk = disk_to_damage(node);
  const SimDisk* backup = backup_of(node);
  for (const std::string& name : names) disk.replace(name, backup != nullptr ? backup : &disk);
}

void Faults::overwrite_file(Node& node, const std::string& name, const SimDisk& source) {
  disk_to_damage(node).overwrite(name, source);
}

void Faults::truncate_file(Node& node, const std::string& name) {
  Random& random = cluster_.world.random();
  SimDisk& disk = disk_to_damage(node);
  const uint64_t bytes = disk.contents(name).size();
  disk.resize(name, random.percent(30) ? 0 : random.below(bytes + 1));
  if (random.percent(30)) disk.resize(name, bytes);
}

void Faults::punch_hole(Node& node, const std::string& name) {
  Random& random = cluster_.world.random();
  SimDisk& disk = disk_to_damage(node);
  const uint64_t offset = random.below(disk.contents(name).size() + 1);
  disk.punch_hole(name, offset, random.between(1, 40) * kPageBytes);
}

void Faults::destroy(Machine& machine) {
  machine.is_gone = true;
  wipe(machine, {});
}

void Faults::add_machine(int workers) {
  if (!cluster_.job_has_ended()) cluster_.add_machine(workers);
}

void Faults::drain(Machine& machine) {
  cluster_.change_ledger([&](wire::LedgerRecord& record) {
    machine.is_leaving = true;
    ask_to_drain(record, fmt::format("m{}", static_cast<int>(machine.id)), Leave::for_good);
  });
}

void Faults::lose_ledger(Duration duration, const Machine* absent, Duration absence) {
  is_reopening_ = true;
  operator_.lose_ledger();
  undo_after(duration, [=, this] { reopen(absent, absence); });
}

void Faults::leave_ledger_with(const Machine& machine) {
  LedgerService& ledger = cluster_.ledger;
  ledger.remnant = {machine.id, ledger.place, {"", ledger.version, ledger.record}};
}

void Faults::reopen(const Machine* absent, Duration absence) {
  operator_.reopen_somehow(absent);
  is_reopening_ = is_reopening_twice_ = false;
  undo_after(absence, [this] { operator_.restart_old_workers(); });
}

void Faults::lose_ledger_twice(Duration duration, const Machine& absent, Duration life,
                               const Machine& absent_next) {
  is_reopening_ = is_reopening_twice_ = true;
  operator_.lose_ledger();
  undo_after(duration, [=, this, &absent, &absent_next] {
    operator_.reopen_somehow(&absent);
    undo_after(life, [=, this, &absent_next] {
      if (cluster_.job_has_ended()) return operator_.restart_old_workers();
      lose_ledger({}, &absent_next, duration);
    });
  });
}

void Faults::pause(std::span<Node* const> nodes, Duration duration) {
  for (Node* node : nodes) {
    if (!node->process) continue;
    SimLoop& loop = node->process->loop;
    loop.pause();
    undo_after(duration, [&loop] { loop.resume(); });
  }
}

void Faults::freeze(Machine& machine, Duration duration) {
  pause(machine.nodes, duration);
  cluster_.links.frozen_until(machine.id) = cluster_.world.now() + duration;
}

void Faults::starve(Machine& machine, Duration turn, double part,
                    const std::function<bool()>& goes_on) {
  if (!goes_on() || cluster_.is_finished()) return;
  pause(machine.nodes, std::chrono::round<Duration>(turn * (1 - part)));
  cluster_.world.schedule(turn, [=, this, &machine] { starve(machine, turn, part, goes_on); });
}

void Faults::abort_from_program(Node& node) {
  if (Process* process = node.process.get()) {
    process->loop.post({}, [process] {
      if (process->worker()) process->spawn(abort_attempt(*process->worker()));
    });
  }
}

void Faults::cut_one_way(const std::vector<MachineId>& from, const std::vector<MachineId>& to,
                         Duration duration) {
  const auto for_each_pair = [this, from, to](void (Links::*change)(MachineId, MachineId)) {
    for (const MachineId sender : from) {
      for (const MachineId receiver : to) (cluster_.links.*change)(sender, receiver);
    }
  };
  for_each_pair(&Links::cut);
  undo_after(duration, [for_each_pair] { for_each_pair(&Links::heal); });
}

void Faults::cut(const std::vector<MachineId>& a, const std::vector<MachineId>& b,
                 Duration duration) {
  cut_one_way(a, b, duration);
  cut_one_way(b, a, duration);
}

void Faults::delay(Machine& machine, Duration extra, Duration duration) {
  cluster_.links.set_extra_delay(machine.id, extra);
  undo_after(duration, [this, &machine] { cluster_.links.set_extra_delay(machine.id, {}); });
}

void Faults::lose_packets(const Machine& machine, uint64_t percent, Duration duration) {
  set<uint64_t>(cluster_.links.sickness(machine.id).loss_percent, percent, 0, duration);
}

void Faults::narrow_link(const Machine& machine, uint64_t bytes_per_s, Duration duration) {
  set<uint64_t>(cluster_.links.sickness(machine.id).bytes_per_s, bytes_per_s, 0, duration);
}

void Faults::reset_connection(Node& node) {
  if (node.process) node.process->network.break_a_connection();
}

void Faults::slow_connections(Node& node, uint64_t percent, uint64_t bytes_per_s, Duration pause) {
  if (!node.process) return;
  const auto is_chosen = [&](const SimSocket&) { return cluster_.world.random().percent(percent); };
  node.process->network.slow_down(is_chosen, bytes_per_s, pause);
}

void Faults::hold_writes(const Machine& machine, Duration duration) {
  cluster_.links.writes_held_until(machine.id) = cluster_.world.now() + duration;
}

void Faults::misplace_pages(Machine& machine, uint64_t count) {
  machine.has_rot = true;
  for (; count > 0; --count)
    cluster_.world.random().pick(machine.nodes)->disk.misplace_page("blocks");
}

void Faults::rot_blocks(Machine& machine, uint64_t count) {
  if (kBlockBytes > kPageBytes) misplace_pages(machine, count);
  machine.has_rot = true;
  for (; count > 0; --count) cluster_.world.random().pick(machine.nodes)->disk.rot("blocks");
}

void Faults::rot_manifest(Node& node) {
  node.machine.has_rot = node.machine.has_rotten_manifest = true;
  node.disk.rot("manifest");
}

std::vector<MachineId> Faults::all_but(const Machine& machine) const {
  std::vector<MachineId> others;
  for (const Machine& other : cluster_.machines) {
    if (&other != &machine) others.push_back(other.id);
  }
  return others;
}

}  // namespace epocharray::sim
