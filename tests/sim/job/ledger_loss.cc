#include "sim/job/ledger_loss.h"

#include "ledger/record/drains.h"
#include "ledger/record/ledger_record.h"
#include "storage/store/replay.h"

namespace epocharray::sim {

DiskSummary summarize(const SimDisk& disk, const std::string& name) {
  const std::string first = disk.contents(store::name_of(FileId{0}));
  const std::string second = disk.contents(store::name_of(FileId{1}));
  const DiskSummary summary = summarize_manifest(store::replay({first, second}, name), name);
  return wire::parse<DiskSummary>(summary.SerializeAsString());
}

void Operator::lose_ledger() {
  cluster_.log("ledger", "is lost");
  cluster_.ledger.is_lost = true;
}

ReopenPlan Operator::reopen(const Machine* absent) {
  std::vector<Node*> listed;
  std::vector<DiskSummary> summaries;
  for (Node& node : cluster_.nodes) {
    if (node.machine.is_gone || &node.machine == absent) continue;
    cluster_.kill(node);
    listed.push_back(&node);
    summaries.push_back(summarize(node));
  }
  Random& random = cluster_.world.random();
  ReopenPlan plan = plan_reopening(summaries, random.bits(), cluster_.scenario.failure_timeout);
  cluster_.log("ledger", plan.description);
  if (cluster_.scenario.needs_quorums) {
    plan.record.mutable_incarnation()->set_number(cluster_.ledger.place + 2);
    cluster_.list_hosts(plan.record);
    for (Machine& machine : cluster_.machines) machine.has_opening = false;
    for (size_t index = 0; index < listed.size(); ++index) {
      if (summaries[index].store() == 0 || std::exchange(listed[index]->machine.has_opening, true))
        continue;
      const std::string& name = summaries[index].ledger().own_machine();
      if (is_drained_for_good(plan.record, name)) continue;  // As in `Opening::plan`.
      wire::Machine& witness = *plan.record.add_commit_machines();
      witness.set_name(name);
      witness.set_rack(listed[index]->machine.rack);
    }
  }
  cluster_.replace_ledger(plan.record, listed.size());
  for (Node* node : listed) {
    cluster_.world.schedule(random.between({}, std::chrono::milliseconds(5)),
                            [&cluster = cluster_, node] { cluster.start(*node); });
  }
  return plan;
}

void Operator::reopen_somehow(const Machine* absent) {
  std::vector<const Machine*> choices = {absent, nullptr};
  for (const Machine& machine : cluster_.machines) choices.push_back(&machine);
  std::string first_refusal;
  for (const Machine* choice : choices) {
    try {
      reopen(choice);
      return;
    } catch (const Error& error) {
      cluster_.log("ledger", error.what());
      ++cluster_.report.counts["sim.reopenings_refused"];
      if (first_refusal.empty()) first_refusal = error.what();
    }
  }
  cluster_.report.fail("saved: the store can't be reopened: " + first_refusal);
}

void Operator::restart_old_workers() {
  for (Node& node : cluster_.nodes) {
    if (node.process && node.process->ledger_place() != cluster_.ledger.place) cluster_.kill(node);
    cluster_.start(node);
  }
}

}  // namespace epocharray::sim
