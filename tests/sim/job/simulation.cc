#include "sim/job/simulation.h"

#include <fmt/format.h>

#include "checkpoint/format/heads.h"
#include "ledger/record/drains.h"
#include "ledger/record/quorum.h"
#include "platform/disk/posix_folder.h"
#include "sim/job/checkpoint_audit.h"
#include "sim/job/nemesis.h"
#include "sim/job/opening_audit.h"
#include "sim/job/program.h"

namespace epocharray::sim {
namespace {

/// Once the faults are over, each phase gets this many failure timeouts. That covers the longest
/// backoff after an exclusion, a start without some workers, and the program's own sleeps.
constexpr int kTimeoutsPerPhase = 40;

class Simulation {
 public:
  /// With an `earlier` job, this one is its next allocation, on empty disks.
  explicit Simulation(const Scenario& scenario, Simulation* earlier = nullptr)
      : cluster_(
            scenario,
            [this, first = earlier != nullptr ? earlier : this](Client& client) {
              return client.run(
                  [first, &client] { return run_random_program(client, first->cluster_.scenario); },
                  [this](const Error& error) { on_error(error); });
            }),
        nemesis_(cluster_) {
    audit_checkpoints(cluster_);
    if (earlier == nullptr) return;
    cluster_.checkpoints.files = earlier->cluster_.checkpoints.durable_part().files;
    cluster_.oracle.allow_restore_from(earlier->cluster_.oracle);
    cluster_.relaunch();
  }

  uint64_t last_head() {
    return run_now(checkpoint::read_last_head(*cluster_.checkpoints.durable_part().look())).number;
  }

  /// False if the job ends or stands still before it has a checkpoint and has passed that epoch.
  bool run_to_checkpoint(uint64_t epoch) {
    const auto has_one = [&] {
      return raw(cluster_.oracle.last_commit().stamp.epoch) >= epoch &&
             cluster_.report.counts.contains("own_files");
    };
    cluster_.world.run_until(
        [&] { return cluster_.report.failed() || cluster_.is_finished() || has_one(); },
        cluster_.scenario.failure_timeout * kTimeoutsPerPhase);
    return has_one();
  }

  Report run() {
    const auto is_over = [this] {
      if (openings_.is_due() && nemesis_.do_disks_suffice())
        openings_.look(nemesis_.do_disks_suffice_without_any_one());
      return cluster_.report.failed() || cluster_.is_finished();
    };
    cluster_.world.run_until([&] { return is_over() || nemesis_.is_done(); },
                             std::chrono::hours(1));
    cluster_.log("fault", "no more");
    while (!is_over()) {
      const Epoch epoch = cluster_.oracle.last_commit().stamp.epoch;
      const auto has_moved = [&] {
        return is_over() || cluster_.oracle.last_commit().stamp.epoch != epoch;
      };
      if (cluster_.world.run_until(has_moved,
                                   cluster_.scenario.failure_timeout * kTimeoutsPerPhase)) {
        continue;
      }
      judge_standstill();
      break;
    }
    if (cluster_.is_finished()) ++cluster_.report.counts["sim.jobs_finished"];
    return cluster_.finish();
  }

 private:
  void on_error(const Error& error) {
    cluster_.log("program", error.what());
    if (!nemesis_.explains(error)) {
      cluster_.report.fail(fmt::format("no fault explains this error: {}", error.what()));
    }
    if (error.kind() == ErrorKind::out_of_disk) ++cluster_.report.counts["sim.out_of_disk_errors"];
    if (error.kind() == ErrorKind::data_unavailable) {
      ++cluster_.report.counts["sim.data_unavailable_errors"];
      was_told_of_loss_ = nemesis_.is_done();
    }
  }

  /// Whether several machines have lost disks, and all workers that are left are no quorum.
  bool has_lost_quorum() const {
    const wire::LedgerRecord& record = cluster_.oracle.ledger();
    std::set<MachineId> lost;
    for (const Node& node : cluster_.nodes) {
      const Machine& machine = node.machine;
      if (is_drained(record, fmt::format("m{}", static_cast<int>(machine.id)))) continue;
      if (machine.is_gone || machine.has_rotten_manifest || !node.lost_disks.empty())
        lost.insert(machine.id);
      if (!machine.is_gone && find_member(record, node.name) == nullptr) return false;
    }
    // The workers' own word is not enough: they may have forgotten what their disks have.
    MachineNames sound;
    for (const Machine& machine : cluster_.machines) {
      if (!lost.contains(machine.id))
        sound.insert(fmt::format("m{}", static_cast<int>(machine.id)));
    }
    return lost.size() > 1 && !why_no_quorum(record).empty() &&
           !Quorums(record.commit_machines()).is_quorum(sound, {});
  }

  void judge_standstill() {
    Report& report = cluster_.report;
    if (!cluster_.has_lost_data() && !has_lost_quorum()) {
      report.fail("the job does not finish, though the faults are over and its data is there");
    } else if (cluster_.scenario.severity != Severity::disaster) {
      report.fail("saved: data was lost to faults that it should have survived");
    } else if (!was_told_of_loss_) {
      report.fail("data was lost, and the job hangs without saying so");
    } else {
      ++report.counts["sim.jobs_ended_by_lost_data"];
    }
  }

  Cluster cluster_;
  Nemesis nemesis_;
  OpeningAudit openings_{cluster_};
  bool was_told_of_loss_ = false;
};

}  // namespace

Report simulate(const Scenario& scenario) {
  Simulation first(scenario);
  if (scenario.checkpoint.folder.empty() ||
      !first.run_to_checkpoint(1 + scramble(scenario.seed) % scenario.phases)) {
    return first.run();
  }
  // Other machines, with other faults, go on from the folder as it is now.
  Scenario next = Scenario::of_seed(scramble(scenario.seed));
  next.checkpoint = scenario.checkpoint;
  next.checkpoint.abandoned_head = first.last_head();
  next.cache_blocks = scenario.cache_blocks;  // The program pins as much as that allows.
  next.verbose = scenario.verbose;
  Report restored = Simulation(next, &first).run();
  Report report = first.run();
  if (restored.failed()) report.fail("after a restore: " + restored.failure);
  for (const auto& [name, count] : restored.counts) accumulate(name, report.counts[name], count);
  return report;
}

}  // namespace epocharray::sim
