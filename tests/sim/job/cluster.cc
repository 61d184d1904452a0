#include "sim/job/cluster.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster/membership/lease.h"
#include "ledger/record/drains.h"
#include "recovery/margin.h"
#include "sim/job/audit.h"
#include "sim/job/ledger_loss.h"
#include "storage/store/replay.h"

namespace epocharray::sim {
namespace {

/// What is prepared may have been committed.
uint64_t latest_epoch_on(const SimDisk& disk) {
  const std::string first = disk.contents("manifest.0"), second = disk.contents("manifest.1");
  const store::Replayed found = store::replay({first, second}, "the audit");
  return raw(found.prepared.value_or(found.committed).epoch);
}

}  // namespace

using namespace std::chrono_literals;

Process::Process(Cluster& cluster, Node& node, Settings settings, uint64_t port)
    : loop(cluster.world.new_loop(node.machine.drift_ppm)),
      context{
          loop, std::move(settings),
          [&cluster, &node](LogLevel, const std::string& line) { cluster.log(node.name, line); }},
      network(cluster.fabric, loop, node.machine.id, port),
      cluster_(cluster),
      node_(node),
      ledger_(cluster.world, cluster.links, cluster.ledger, loop, node.machine.id),
      disk_(node.disk.attach(loop)),
      shared_memory_(cluster.shared_tables, loop, node.disk) {
  // An audit opens a copy of the disk, which may call these after this process has ended.
  const auto epoch_on_disk = std::make_shared<uint64_t>();  // When a manifest was last emptied.
  node.disk.on_emptied = [&cluster, &node, epoch_on_disk](const std::string& name) {
    // The manifests go first, so the commit that is being erased has to be noted beforehand.
    if (name != "blocks") return void(*epoch_on_disk = latest_epoch_on(node.disk));
    cluster.audit_erasure(node);
    cluster.audit_author(node, std::exchange(*epoch_on_disk, 0));
  };
  node.disk.on_set_aside = [&cluster, &node, epoch_on_disk] {
    cluster.audit_erasure(node);
    ++cluster.report.counts["sim.disks_set_aside"];
    *epoch_on_disk = 0;
  };
  if (cluster.scenario.pools_ledger_calls) join_pool();
  loop.post({}, [this] { start(); });
}

void Process::join_pool() {
  Machine& machine = node_.machine;
  std::shared_ptr<SimPool> pool = machine.pool.lock();
  if (!pool || pool->ledger.place() != ledger_.place()) {
    const LedgerPool::Options options{fmt::format("pool {}", static_cast<int>(machine.id)),
                                      machine.nodes.size(),
                                      Duration(cluster_.scenario.failure_timeout) / 100,
                                      Duration(cluster_.scenario.failure_timeout) / 6};
    machine.pool = pool = std::make_shared<SimPool>(cluster_.world, cluster_.links, cluster_.ledger,
                                                    machine.id, options);
  }
  pooled_ledger_.emplace(loop, ledger_, std::move(pool));
}

Process::~Process() {
  loop.kill();
  for (const auto& [name, count] : context.counters.by_name()) {
    accumulate(name, cluster_.report.counts[name], count);
  }
}

void Process::start() {
  const auto exit_for_disk = [this](const DiskFailure& failure) {
    cluster_.log(node_.name, failure.what());
    ++cluster_.report.counts["sim.exits_for_disk"];
    cluster_.exit(node_, false);
  };
  const auto start_again = [this](const Outdated& why) {
    cluster_.log(node_.name, why.what());
    ++cluster_.report.counts["sim.outdated_workers"];
    cluster_.exit(node_, false);
  };
  context.settings.checkpoint = cluster_.scenario.checkpoint;
  if (!context.settings.checkpoint.folder.empty()) {
    checkpoints_ = cluster_.checkpoints.attach(cluster_.world, loop);
  }
  const auto count_news = [&counts = cluster_.report.counts](const checkpoint::News& news) {
    if (!news.error.empty()) ++counts["sim.checkpoints_failed"];
    if (news.stops) ++counts["sim.stops_told"];
  };
  Worker::Hooks hooks{[this](Time until) { hits_until_ = until; }, exit_for_disk, start_again};
  hooks.is_running = [this](Epoch) { node_.machine.is_marked = node_.machine.has_opening = true; };
  worker_.emplace(context,
                  Worker::Seams{network,
                                *disk_,
                                pooled_ledger_ ? static_cast<Ledger&>(*pooled_ledger_) : ledger_,
                                shared_memory_,
                                {.folder = checkpoints_.get(), .tell = count_news},
                                !cluster_.scenario.keeps_sick_machines},
                  hooks);
  client_.emplace(context, *worker_, hits_until_, cluster_.oracle, cluster_.report);
  scope_.spawn(run_program());
}

Task<> Process::run_program() {
  try {
    co_await cluster_.program(*client_);
    if (!cluster_.job_has_ended()) cluster_.report.fail(node_.name + " left a running job");
    cluster_.exit(node_, true);
  } catch (const DiskFailure&) {
    // The hook has seen to it.
  } catch (const std::exception& error) {
    cluster_.report.fail(fmt::format("the program of {} died of: {}", node_.name, error.what()));
  }
}

Cluster::Cluster(const Scenario& scenario, Program program)
    : scenario(scenario),
      world(scenario.seed),
      links(world, scenario.network_latency),
      fabric(world, links, scenario.fabric),
      oracle(report, !scenario.leaves_two_copies),
      program(std::move(program)) {
  ledger.on_swap = [this](const std::string& record) { observe(record); };
  if (scenario.needs_quorums) {
    wire::LedgerRecord first = new_ledger(StoreId{world.random().bits() | 1}, kBlockBytes);
    first.mutable_incarnation()->set_number(1);
    list_hosts(first);
    ledger.version = 1;
    ledger.record = serialize(first);
  }
  for (const int workers : scenario.machines) add_machine(workers);
}

Cluster::~Cluster() {
  for (Node& node : nodes) kill(node);
}

void Cluster::list_hosts(wire::LedgerRecord& record) const {
  for (size_t machine = 0; machine < scenario.machines.size() + scenario.faults; ++machine)
    record.add_listed_hosts(fmt::format("m{}", machine));
  if (std::set(scenario.racks.begin(), scenario.racks.end()).size() == 1)
    record.set_ignored_rack(scenario.racks.substr(0, 1));
}

Machine& Cluster::add_machine(int workers) {
  // The extremes are where a missing allowance would show.
  const auto limit_ppm = static_cast<int64_t>(kClockDrift / 2 * 1e6);
  Machine& machine = machines.emplace_back(
      Machine{MachineId{static_cast<int>(machines.size())},
              world.random().pick<int64_t>({-limit_ppm, 0, limit_ppm}), world.random().bits()});
  if (!scenario.racks.empty())
    machine.rack = scenario.racks[static_cast<size_t>(machine.id) % scenario.racks.size()];
  for (int index = 0; index < workers; ++index) {
    Node& node = nodes.emplace_back(Node{fmt::format("m{}/{}", static_cast<int>(machine.id), index),
                                         machine, static_cast<uint32_t>(nodes.size()),
                                         SimDisk(world.random().bits())});
    machine.nodes.push_back(&node);
    world.schedule(world.random().between(0ms, 5ms), [this, &node] { start(node); });
  }
  return machine;
}

Settings Cluster::settings_of(const Node& node) const {
  const auto timeout =
      std::chrono::duration_cast<std::chrono::milliseconds>(scenario.failure_timeout);
  return {.name = node.name,
          .machine = fmt::format("m{}", static_cast<int>(node.machine.home)),
          .rack = node.machine.rack,
          .launch = node.machine.launch,
          .command = {.digest = node.machine.command,
                      .resume_digest = node.machine.command,
                      .words = fmt::format("command {}", node.machine.command)},
          .inputs = {.variables = {{"STEP", node.machine.variable}}},
          .expected_workers = static_cast<uint32_t>(expected_workers_),
          .start_order = node.order,
          .expected_machines = static_cast<uint32_t>(scenario.machines.size()),
          .start = node.machine.start.value_or(start_),
          .earlier_launches = node.machine.earlier_launches,
          .leaves_two_copies = scenario.leaves_two_copies,
          .is_marked = node.machine.is_marked,
          .has_opening = node.machine.has_opening,
          .ended_processes = node.ended_processes,
          .data_folder = node.name,
          .launcher_port = 1,
          .cache_bytes = scenario.cache_blocks * kBlockBytes,
          .disk_bytes = scenario.first_disk_bytes != 0 && &node.machine == &machines.front()
                            ? scenario.first_disk_bytes
                            : scenario.disk_bytes,
          .block_bytes = kBlockBytes,
          .manifest_log_bytes = scenario.manifest_log_bytes,
          .claim_bytes = scenario.claim_bytes,
          .machine_sharing = scenario.machine_sharing,
          .scrub_bytes_per_s = scenario.scrub_bytes_per_s,
          .failure_timeout = timeout,
          .adapts_timeouts = scenario.adapts_timeouts,
          .start_timeout = std::chrono::duration_cast<std::chrono::milliseconds>(
              node.machine.start_timeout.value_or(scenario.start_timeout())),
          .unavailable_timeout = scenario.timeouts_of_patience * timeout};
}

void Cluster::start(Node& node) {
  if (node.process || node.has_finished || !node.machine.has_power) return;
  log(node.name, "starts");
  const uint64_t port = scenario.fixed_ports ? node.order : next_port_++;
  node.process = std::make_unique<Process>(*this, node, settings_of(node), port);
}

void Cluster::kill(Node& node) {
  if (node.process && node.process->worker() != nullptr)
    node.ended_processes = {node.process->worker()->process()};
  if (!node.machine.has_power) node.ended_processes.clear();  // The launcher is gone too.
  node.process.reset();
  if (std::ranges::none_of(nodes, [](const Node& each) { return each.process != nullptr; })) {
    last_epoch_of_earlier_jobs_ = oracle.ledger().commit_epoch();
  }
}

void Cluster::exit(Node& node, bool succeeded) {
  SimLoop& loop = node.process->loop;
  loop.kill();
  world.schedule({}, [this, &node, &loop, succeeded] {
    if (!node.process || &node.process->loop != &loop) return;
    kill(node);
    node.has_finished = node.has_finished || succeeded;
    world.schedule(world.random().between(0s, scenario.failure_timeout),
                   [this, &node] { start(node); });
  });
}

void Cluster::relaunch() {
  start_ = Start::resume;
  for (Machine& machine : machines) machine.launch = world.random().bits();
}

void Cluster::replace_ledger(const wire::LedgerRecord& record, size_t workers) {
  EA_CHECK(ledger.is_lost);
  ledger.is_lost = false;
  ++ledger.place;
  ledger.version = 1;
  ledger.record = serialize(record);
  ledger.registrations.clear();
  oracle.observe_reopening(record);
  first_generation_ = record.generation();
  last_epoch_of_earlier_jobs_ = record.commit_epoch();
  expected_workers_ = workers;
  wipe_drained_machines();
  relaunch();
}

void Cluster::change_ledger(const std::function<void(wire::LedgerRecord&)>& change) {
  if (ledger.version == 0 || ledger.is_lost || !ledger.has_quorum || ledger.is_read_only) return;
  auto record = wire::parse<wire::LedgerRecord>(ledger.record);
  change(record);
  ledger.record = serialize(record);
  ++ledger.version;
  observe(ledger.record);
}

void Cluster::observe(const std::string& record) {
  const wire::LedgerRecord before = oracle.ledger();
  const bool is_commit = oracle.observe(wire::parse<wire::LedgerRecord>(record));
  const wire::LedgerRecord& now = oracle.ledger();
  if (scenario.verbose) {
    constexpr const char* kStates[] = {"ended", "open", "running"};
    std::vector<std::string> members;
    for (const wire::Member& member : now.members()) {
      members.push_back(now.identities(static_cast<int>(member.worker()) - 1).name() +
                        (member.has_commit() ? "" : "(empty)"));
    }
    log("ledger",
        fmt::format("generation {} {} at epoch {}: {}; waiting: {}; last cause: {}",
                    now.generation(), kStates[now.state()], now.commit_epoch(),
                    fmt::join(members, " "), fmt::join(now.waiting(), " "), now.cause().message()));
  }
  if (is_commit) audit_commit();
  wipe_drained_machines();
  if (job_has_ended()) stop_unadmitted_workers();
  if (on_swap) on_swap(before);
}

void Cluster::audit_commit() {
  const Commit& commit = oracle.last_commit();
  if (commit.copies < 2 && scenario.machines.size() > 1) {
    report.fail("saved: a job of several machines has committed with one copy");
  }
  std::set<std::string> racks;
  for (const wire::Machine& each : machines_of_members(oracle.ledger())) racks.insert(each.rack());
  has_commit_in_two_racks_ = racks.size() > 1;
  if (!has_commit_in_two_racks_ &&
      std::set(scenario.racks.begin(), scenario.racks.end()).size() > 1)
    report.fail("saved: a job of several racks has committed in one");
  Audit audit(commit, report);
  for (const Node& node : nodes) {
    const Machine& machine = node.machine;
    // To the audit, a rack is one machine.
    const MachineId home = has_commit_in_two_racks_
                               ? std::ranges::find(machines, machine.rack, &Machine::rack)->id
                               : machine.home;
    const auto corrupt = machine.has_rot          ? Audit::Corrupt::counts
                         : node.has_damaged_files ? Audit::Corrupt::is_lost
                                                  : Audit::Corrupt::is_a_failure;
    const bool is_at_commit = audit.add(node.disk, home, corrupt);
    if (is_at_commit && !node.has_damaged_files) continue;
    if (!is_at_commit && machine.has_rotten_manifest) audit.give_credit(home);
    for (const SimDisk& disk : node.lost_disks) audit.add(disk, home, corrupt);
  }
  if (const std::optional<BlockId> block = audit.short_of(commit.copies)) {
    report.fail(fmt::format("saved: at the commit of epoch {}, {} is not durable on {} machines",
                            raw(commit.stamp.epoch), describe(*block), commit.copies));
  }
  ++report.counts["sim.commits_audited"];
}

/// Machines that stay must have recorded a commit that needs nothing of the leaver's, be it a copy
/// or a vote. One of them is enough only where it is a quorum.
void Cluster::audit_drain(const std::string& leaver) {
  MachineNames holders;
  std::optional<Quorums> quorums;
  for (const Node& node : nodes) {
    if (node.machine.has_rotten_manifest) return;
    std::vector<SimDisk> disks = node.lost_disks;
    disks.push_back(node.disk);
    for (SimDisk& disk : disks) {
      disk.lose_power();
      const DiskSummary found = summarize(disk, node.name);
      const MachineList& makers = machines_of_commit(found.ledger(), found.committed().commit());
      if (found.committed().commit().epoch() == 0 || Quorums(makers).contains(leaver) ||
          std::ranges::count(found.machines(), leaver) != 0) {
        continue;
      }
      holders.insert(found.ledger().own_machine());
      if (scenario.needs_quorums) quorums.emplace(makers);
      if (quorums && quorums->is_quorum(holders, holders)) return;
    }
  }
  holders.erase(leaver);
  if (quorums || holders.empty()) {
    report.fail("saved: " + leaver + " is drained before a commit without it is confirmed");
  }
}

/// That is no fault, so nothing may rest on these disks from now on.
void Cluster::wipe_drained_machines() {
  for (Machine& machine : machines) {
    const std::string name = fmt::format("m{}", static_cast<int>(machine.id));
    if (!has_left(oracle.ledger(), name) || !std::exchange(machine.is_leaving, false)) continue;
    audit_drain(name);
    ++report.counts["sim.machines_drained"];
    machine.is_gone = true;
    machine.has_power = false;
    links.set_power(machine.id, false);
    for (Node* node : machine.nodes) {
      kill(*node);
      node->disk.wipe();
      node->lost_disks.clear();
    }
  }
}

/// A disk that was lost since the block report counts, as the worker could not know of that.
void Cluster::audit_erasure(const Node& erased) {
  Audit audit(oracle.last_commit(), report);
  for (const Node& node : nodes) {
    if (&node == &erased) continue;
    if (node.machine.has_rotten_manifest) return;  // There is no telling what it held.
    audit.add(node.disk, node.machine.home, Audit::Corrupt::counts);
    for (const SimDisk& disk : node.lost_disks) {
      audit.add(disk, node.machine.home, Audit::Corrupt::counts);
    }
  }
  if (audit.has_lost_something()) {
    report.fail(fmt::format("saved: {} erases its disk, though no other has all of epoch {}",
                            erased.name, raw(oracle.last_commit().stamp.epoch)));
  }
  ++report.counts["sim.erasures_audited"];
}

void Cluster::audit_author(const Node& erased, uint64_t epoch) {
  if (epoch == 0 || epoch > last_epoch_of_earlier_jobs_) return;
  report.fail(fmt::format("saved: {} erases its disk, whose epoch {} an earlier job has written",
                          erased.name, epoch));
}

/// A worker of a launch that the job never admitted, and that has not seen it run, would now begin
/// a job of its own, as is its right.
void Cluster::stop_unadmitted_workers() {
  for (Node& node : nodes) {
    if (std::ranges::count(oracle.ledger().ended_launches(), node.machine.launch) > 0) continue;
    if (node.process && node.process->context.counters[Counter::join_requests] == 0) kill(node);
    node.has_finished = true;
  }
}

bool Cluster::can_do_without(const std::function<bool(const Machine&)>& go) const {
  std::multiset<std::string> racks;
  for (const Machine& machine : machines) {
    if (!machine.is_gone && !machine.is_leaving && !go(machine)) racks.insert(machine.rack);
  }
  return racks.size() >= 2 && (*racks.begin() != *racks.rbegin() || racks.contains("") ||
                               racks.contains(oracle.ledger().ignored_rack()));
}

bool Cluster::can_do_without(const Machine& machine) const {
  return can_do_without([&](const Machine& each) { return &each == &machine; });
}

bool Cluster::can_lose_a_rack() const {
  return has_commit_in_two_racks_ &&
         margin_of(oracle.ledger(), oracle.ledger().commit_epoch()) == Margin::rack;
}

bool Cluster::job_has_ended() const {
  return oracle.ledger().state() == wire::LedgerRecord::ENDED &&
         oracle.ledger().generation() != first_generation_;
}

bool Cluster::is_finished() const {
  return job_has_ended() && std::ranges::all_of(nodes, [](const Node& node) {
           return (node.has_finished && !node.process) || node.machine.is_gone ||
                  node.machine.is_crippled;
         });
}

bool Cluster::has_lost_data() {
  Audit audit(oracle.last_commit(), report);
  for (const Node& node : nodes) audit.add(node.disk, node.machine.id, Audit::Corrupt::is_lost);
  return audit.has_lost_something();
}

Report Cluster::finish() {
  for (Node& node : nodes) {
    kill(node);
    report.counts["sim.torn_writes"] += node.disk.counts.torn_writes;
    report.counts["sim.dropped_writes"] += node.disk.counts.dropped_changes;
  }
  report.counts["sim.events"] = world.events();
  report.counts["max_workers"] = nodes.size();
  report.counts["sim.sum_of_traces"] = world.trace_hash();
  report.trace_hash = world.trace_hash();
  return report;
}

void Cluster::log(std::string_view who, std::string_view what) const {
  if (!scenario.verbose) return;
  fmt::print("{:11.6f} {:7} {}\n", std::chrono::duration<double>(world.now()).count(), who, what);
  std::fflush(stdout);
}

}  // namespace epocharray::sim
