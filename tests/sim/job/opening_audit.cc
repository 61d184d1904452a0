#include "sim/job/opening_audit.h"

#include <fmt/format.h>

namespace epocharray::sim {
namespace {

/// It takes longer than the job itself. So most seeds are watched only around their openings,
/// and crowds not at all.
constexpr uint64_t kSeedsPerWholeWatch = 32;
constexpr size_t kMostWorkers = 12;

}  // namespace

bool OpeningAudit::is_due() {
  if (cluster_.nodes.size() > kMostWorkers) return false;
  const wire::LedgerRecord& record = cluster_.oracle.ledger();
  const bool follows_opening = record.incarnation().id() != 0 &&
                               record.commit_epoch() <= record.incarnation().base().epoch() + 1;
  return (follows_opening || cluster_.scenario.seed % kSeedsPerWholeWatch == 0) && update();
}

void OpeningAudit::look(bool may_lack_a_machine) {
  // A rotten record of a commit that is under way rightly asks for --back-to-epoch.
  if (std::ranges::any_of(cluster_.machines, &Machine::has_rotten_manifest)) return;
  ++cluster_.report.counts["sim.openings_audited"];
  open_without(nullptr);
  for (const Machine& machine : cluster_.machines) {
    if (may_lack_a_machine && !machine.is_gone) open_without(&machine);
  }
}

bool OpeningAudit::update() {
  changes_.resize(cluster_.nodes.size());
  last_prepared_.resize(cluster_.nodes.size());
  disks_.resize(cluster_.nodes.size());
  bool has_changed = false;
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Node& node = cluster_.nodes[index];
    const SimDisk::Counts& counts = node.disk.counts;
    const uint64_t changes = counts.writes + counts.syncs + counts.dropped_changes +
                             counts.torn_writes + node.lost_disks.size();
    if (std::exchange(changes_[index], changes) == changes) continue;
    DiskSummary disk = summarize(node);
    has_changed |= disk.SerializeAsString() != disks_[index].SerializeAsString();
    if (disk.has_prepared()) last_prepared_[index] = decode(disk.prepared().commit());
    disks_[index] = std::move(disk);
  }
  return has_changed;
}

void OpeningAudit::open_without(const Machine* absent) try {
  std::vector<DiskSummary> present;
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Machine& machine = cluster_.nodes[index].machine;
    if (!machine.is_gone && &machine != absent) present.push_back(disks_[index]);
  }
  const CommitId chosen = last_commit_id(plan_reopening(present, /*random=*/1, Duration{}).record);
  // The copies of a disk that has rolled it back would be missed if another were lost.
  for (size_t index = 0; index < disks_.size(); ++index) {
    const Node& node = cluster_.nodes[index];
    const DiskSummary& disk = disks_[index];
    const auto is_chosen = [&](const DiskSummary::State& state) {
      return decode(state.commit()) == chosen;
    };
    if (last_prepared_[index] == chosen && !node.machine.is_gone && node.lost_disks.empty() &&
        !node.machine.has_rotten_manifest && !is_chosen(disk.prepared()) &&
        !is_chosen(disk.committed()) && !is_chosen(disk.parent()))
      cluster_.report.fail("saved: " + disk.name() +
                           " has given up a commit that an opening may choose");
  }
} catch (const Error& refusal) {
  cluster_.report.fail(fmt::format("saved: an opening {} would fail now: {}",
                                   absent == nullptr ? "by all" : "without one machine",
                                   refusal.what()));
}

}  // namespace epocharray::sim
