#include "sim/job/simulation.h"

#include <fmt/format.h>

#include "ledger/record/quorum.h"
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
  explicit Simulation(const Scenario& scenario)
      : cluster_(scenario,
                 [this](Client& client) {
                   return client.run(
                       [this, &client] { return run_random_program(client, cluster_.scenario); },
                       [this](const Error& error) { on_error(error); });
                 }),
        nemesis_(cluster_) {
    audit_checkpoints(cluster_);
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
      if (node.machine.is_gone || !node.lost_disks.empty()) lost.insert(node.machine.id);
      if (!node.machine.is_gone && find_member(record, node.name) == nullptr) return false;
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

Report simulate(const Scenario& scenario) { return Simulation(scenario).run(); }

}  // namespace epocharray::sim
