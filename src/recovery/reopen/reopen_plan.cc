#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "base/run_list.h"
#include "cluster/metadata/catalogue.h"
#include "epocharray/errors.hpp"
#include "ledger/record/incarnation.h"
#include "ledger/record/runs.h"
#include "recovery/reopen/reopen.h"

namespace epocharray {
namespace {

/// A disk that has missed more openings than this is refused, and must be emptied by hand.
constexpr int kMaxAncestors = 1024;

/// The disks that are not empty, by name.
using Disks = std::vector<const DiskSummary*>;

const wire::Incarnation& incarnation_of(const DiskSummary& disk) {
  return disk.ledger().incarnation();
}
CommitId committed(const DiskSummary& disk) { return decode(disk.committed().commit()); }

Disks disks_of_one_store(std::span<const DiskSummary> summaries) {
  Disks disks;
  for (const DiskSummary& disk : summaries) {
    if (disk.store() != 0) disks.push_back(&disk);
  }
  if (disks.empty()) throw UsageError("none of these folders holds a store");
  std::ranges::sort(disks, {}, &DiskSummary::name);
  for (const DiskSummary* disk : disks) {
    if (disk->store() != disks[0]->store()) {
      throw UsageError(
          fmt::format("{} and {} belong to different stores", disks[0]->name(), disk->name()));
    }
  }
  return disks;
}

// ---- Which commit

/// Finds the incarnations that no other incarnation on these disks has replaced, and returns for
/// each the disk with the highest commit. There are several only if a reopening was abandoned after
/// a few disks had moved to it, and the next reopening was made without those disks.
Disks leading_disks(const Disks& disks) {
  std::map<uint64_t, const DiskSummary*> leaders;
  for (const DiskSummary* disk : disks) {
    const DiskSummary*& leader = leaders[incarnation_of(*disk).id()];
    if (leader == nullptr || committed(*disk).stamp.epoch > committed(*leader).stamp.epoch) {
      leader = disk;
    }
  }
  Disks leading;
  for (const auto& [id, leader] : leaders) {
    const auto replaces_it = [id = id](const auto& other) {
      return find_ancestor(incarnation_of(*other.second), id) != nullptr;
    };
    if (std::ranges::none_of(leaders, replaces_it)) leading.push_back(leader);
  }
  if (leading.empty()) throw Malformed("line of incarnations");
  return leading;
}

/// Whether the last commit of `other` was made in the incarnation of `disk`, or in an ancestor of
/// it.
bool knows_origin(const DiskSummary& disk, const DiskSummary& other) {
  const uint64_t origin = committed(other).incarnation;
  return origin == incarnation_of(disk).id() ||
         find_ancestor(incarnation_of(disk), origin) != nullptr;
}

[[noreturn]] void refuse_separate_reopenings(const Disks& leading) {
  std::vector<std::string> names;
  for (const DiskSummary* disk : leading) {
    names.push_back(fmt::format("{} (epoch {})", disk->name(), raw(committed(*disk).stamp.epoch)));
  }
  throw UsageError(fmt::format(
      "{} come from separate reopenings of the store. Leave out the hosts of all but one",
      fmt::join(names, " and ")));
}

/// Returns the leading disks of the incarnations to go on from, which are all at the same commit.
/// An incarnation that has made a commit was recorded on two machines, so every later reopening
/// descends from it. An incarnation that does not descend from it must therefore be an earlier one
/// that was abandoned.
Disks choose_incarnations(const Disks& disks) {
  const Disks leading = leading_disks(disks);
  Disks chosen;
  for (const DiskSummary* disk : leading) {
    const auto is_known = [&](const DiskSummary* other) { return knows_origin(*disk, *other); };
    if (std::ranges::all_of(leading, is_known)) chosen.push_back(disk);
  }
  if (chosen.empty()) refuse_separate_reopenings(leading);
  const auto number_of = [](const DiskSummary* disk) { return incarnation_of(*disk).number(); };
  const uint64_t latest = number_of(std::ranges::max(chosen, {}, number_of));
  std::erase_if(chosen, [&](const DiskSummary* disk) { return number_of(disk) != latest; });
  for (const DiskSummary* disk : chosen) {
    if (committed(*disk) != committed(*chosen[0])) refuse_separate_reopenings(chosen);
  }
  return chosen;
}

/// The disk with the latest copy of the old ledger in the chosen incarnations.
const DiskSummary& with_latest_ledger(const Disks& disks, const Disks& chosen) {
  const DiskSummary* latest = chosen[0];
  for (const DiskSummary* disk : disks) {
    const bool is_chosen = std::ranges::any_of(chosen, [&](const DiskSummary* leader) {
      return incarnation_of(*leader).id() == incarnation_of(*disk).id();
    });
    if (is_chosen && disk->ledger().generation() > latest->ledger().generation()) latest = disk;
  }
  return *latest;
}

/// The disk as of `commit`, if it has recorded or prepared that very commit, or can go back to it.
const DiskSummary::State* state_at(const DiskSummary& disk, CommitId commit) {
  if (committed(disk) == commit) return &disk.committed();
  if (disk.has_parent() && decode(disk.parent().commit()) == commit) return &disk.parent();
  const bool has_prepared = disk.has_prepared() && decode(disk.prepared().commit()) == commit;
  return has_prepared ? &disk.prepared() : nullptr;
}

/// The disk as of the leader's commit, or else of an earlier one that has the same blocks.
const DiskSummary::State* usable_state(const DiskSummary& disk, const DiskSummary& leader) {
  const DiskSummary::State* state = state_at(disk, committed(leader));
  for (const wire::CommitId& earlier : leader.committed().same_blocks_as()) {
    if (state == nullptr) state = state_at(disk, decode(earlier));
  }
  return state;
}

// ---- The new record

void add_undone(wire::Incarnation& incarnation, CommitId commit) {
  if (is_undone(incarnation, commit)) return;
  auto& undone = *incarnation.mutable_undone();
  if (undone.size() == kMaxAncestors) undone.DeleteSubrange(0, 1);
  *undone.Add() = encode(commit);
}

/// A commit is made only once every member has prepared it. So if an absent disk has recorded one
/// beyond `base`, these disks know its name. Those of an incarnation that was replaced before have
/// no say: they may be the store's own, beside a folder from a copy of it.
void note_undone_commits(wire::Incarnation& incarnation, const Disks& disks, const Disks& chosen) {
  std::set<uint64_t> seen;
  for (const DiskSummary* disk : disks) {
    if (!seen.insert(incarnation_of(*disk).id()).second) continue;
    for (const auto& older : incarnation_of(*disk).undone()) add_undone(incarnation, decode(older));
  }
  for (const DiskSummary* disk : disks) {
    const auto has_replaced_it = [&](const DiskSummary* leader) {
      return find_ancestor(incarnation_of(*leader), incarnation_of(*disk).id()) != nullptr;
    };
    if (disk->under_way().epoch() > incarnation.base().epoch() &&
        std::ranges::none_of(chosen, has_replaced_it)) {
      add_undone(incarnation, decode(disk->under_way()));
    }
  }
}

wire::Incarnation next_incarnation(const Disks& disks, const Disks& chosen, uint64_t random) {
  const CommitId base = committed(*chosen[0]);
  wire::Incarnation incarnation;
  incarnation.set_id(random | 1);
  *incarnation.mutable_base() = encode(base);
  *incarnation.mutable_authors() = incarnation_of(*chosen[0]).authors();
  const auto add_ancestor = [&](uint64_t id, uint64_t last_epoch) {
    if (find_ancestor(incarnation, id) != nullptr) return;
    if (incarnation.ancestors_size() == kMaxAncestors) return;
    wire::Incarnation::Ancestor& ancestor = *incarnation.add_ancestors();
    ancestor.set_id(id);
    ancestor.set_last_epoch(last_epoch);
  };
  for (const DiskSummary* disk : chosen) {
    add_ancestor(incarnation_of(*disk).id(), raw(base.stamp.epoch));
    for (const auto& older : incarnation_of(*disk).ancestors()) {
      add_ancestor(older.id(), older.last_epoch());
    }
  }
  for (const DiskSummary* disk : disks) {
    add_ancestor(incarnation_of(*disk).id(), raw(base.stamp.epoch));
  }
  note_undone_commits(incarnation, disks, chosen);
  return incarnation;
}

/// The run that made the leader's commit. A disk may have missed its end.
wire::Run run_of(const Disks& disks, const DiskSummary& leader) {
  wire::Run run = leader.committed().run();
  for (const DiskSummary* disk : disks) {
    if (committed(*disk) == committed(leader) &&
        disk->committed().run().state() == wire::Run::FINISHED) {
      run.set_state(wire::Run::FINISHED);
    }
  }
  return run;
}

wire::LedgerRecord first_record(const Disks& disks, const Disks& chosen, uint64_t random,
                                Duration lease) {
  const DiskSummary& leader = *chosen[0];
  const wire::LedgerCopy& old = with_latest_ledger(disks, chosen).ledger();
  wire::LedgerRecord record = new_ledger(StoreId{leader.store()}, leader.block_bytes());
  *record.mutable_incarnation() = next_incarnation(disks, chosen, random);
  record.set_commit_generation(leader.committed().commit().generation());
  record.set_commit_epoch(leader.committed().commit().epoch());
  record.set_map_digest(leader.committed().map_digest());
  record.set_copies(old.copies());
  record.set_checkpoint_folder(old.checkpoint_folder());
  *record.mutable_identities() = old.identities();
  for (const std::string& machine : old.drained()) {
    wire::Drain& drain = *record.add_drains();
    drain.set_machine(machine);
    drain.set_state(wire::Drain::DONE);  // A quorum had the commit before any disk got this list.
    drain.set_is_for_good(true);
  }
  if (record.commit_epoch() != 0) *record.mutable_saved_run() = run_of(disks, leader);
  // The copy was made when its job began. If that job ran the saved run, its lists are out of date.
  if (old.run() == record.saved_run().id() &&
      is_same(old.command(), record.saved_run().command())) {
    *record.mutable_finished_launches() = old.launches();
  } else {
    *record.mutable_finished_launches() = old.finished_launches();
    *record.mutable_unsaved_commands() = old.unsaved_commands();
    if (old.has_guest_run()) *record.mutable_guest_run() = old.guest_run();
  }
  // What is left of the old job must not join a new one, or start one.
  *record.mutable_earlier_launches() = old.launches();

  auto lease_ms = static_cast<uint32_t>(
      std::min(std::chrono::ceil<std::chrono::milliseconds>(lease), kLongestLease).count());
  uint64_t generation = 0;
  for (const DiskSummary* disk : disks) {
    lease_ms = std::max(lease_ms, disk->ledger().lease_ms());
    generation =
        std::max({generation, disk->ledger().generation(), disk->committed().commit().generation(),
                  disk->prepared().commit().generation()});
  }
  record.set_generation((generation / kGenerationsPerCopy + 1) * kGenerationsPerCopy);
  record.set_old_lease_ms(lease_ms);
  return parse_ledger_record(serialize(record));  // Throws if a summary was garbled.
}

// ---- Whether the disks are enough

/// Refuses a disk that its worker would refuse later, or that contradicts the leader in a way that
/// no history of one ledger could explain.
void check_agrees(const DiskSummary& disk, const DiskSummary& leader,
                  const wire::LedgerRecord& record) {
  const std::string why =
      why_not_replaceable(incarnation_of(disk), committed(disk), record.incarnation());
  if (!why.empty()) {
    throw UsageError(fmt::format("going by {}, {} {}", leader.name(), disk.name(), why));
  }
  const CommitId base = committed(leader);
  const DiskSummary::State* state = state_at(disk, base);
  const bool has_rival = committed(disk).incarnation == base.incarnation &&
                         committed(disk).stamp.epoch == base.stamp.epoch && committed(disk) != base;
  if (has_rival || (state != nullptr && state->map_digest() != record.map_digest())) {
    throw UsageError(fmt::format("{} and {} contradict each other about epoch {}", leader.name(),
                                 disk.name(), raw(base.stamp.epoch)));
  }
}

/// It merges halves, since adding thousands of lists one by one would take minutes.
std::string union_of(std::span<const std::string_view> lists) {
  if (lists.size() <= 1) return std::string(lists.empty() ? "" : lists[0]);
  const size_t half = lists.size() / 2;
  return merge_runs(union_of(lists.first(half)), union_of(lists.subspan(half)));
}

/// The extents of `written` that are not in `held`, in words. Empty if there are none.
std::string describe_missing(const DiskSummary& leader, std::string_view held) {
  const Catalogue catalogue(leader.committed().catalogue());
  RunWriter missing;
  RunReader copies(held);
  for_each_in(leader.committed().written(), [&](uint64_t extent, uint32_t) {
    if (!copies.contains(extent)) missing.add(extent);
  });
  return describe_extents(catalogue, leader.block_bytes(), missing.finish());
}

/// Sentences about what the reopening does without. Each begins with a space.
std::string describe_left_out(const ReopenPlan& plan) {
  std::string text;
  if (!plan.absent_machines.empty()) {
    text += fmt::format(" No disk with that epoch is here from machines {}.",
                        fmt::join(plan.absent_machines, ", "));
  }
  if (!plan.stale_disks.empty()) {
    text += fmt::format(" These folders lack it, and count as empty: {}.",
                        fmt::join(plan.stale_disks, ", "));
  }
  return text + plan.damage;
}

std::string describe_damage(std::span<const DiskSummary> summaries) {
  std::set<std::string> damaged;
  for (const DiskSummary& disk : summaries) {
    if (!disk.damage().empty()) damaged.insert(fmt::format("{} ({})", disk.name(), disk.damage()));
  }
  return damaged.empty() ? "" : fmt::format(" These are damaged: {}.", fmt::join(damaged, ", "));
}

std::string describe_set_aside(const Disks& disks) {
  for (const DiskSummary* disk : disks) {
    if (disk->set_aside().empty()) continue;
    return fmt::format(
        " An earlier epoch may be whole in the folders that are set aside, such as {}. To go back "
        "to it, move each worker's folder away, and put its old one in its place.",
        disk->set_aside());
  }
  return "";
}

/// Whether one failure can have kept all of `recorders` from an opening. They have one commit.
bool may_have_failed_together(std::span<const DiskSummary> summaries, const Disks& recorders) {
  MachineNames machines;
  for (const DiskSummary* disk : recorders) machines.insert(disk->ledger().own_machine());
  if (machines.size() == 1) return true;
  const DiskSummary& first = *recorders.front();
  if (first.is_brief()) throw NeedsWholeSummary(&first - summaries.data());
  return Quorums(machines_of_commit(first.ledger(), first.committed().commit()))
      .is_one_rack(machines);
}

/// Gives up the commits that are one beyond an earlier reopening. That is harmless if they were
/// under way then. But one that the reopening knew nothing of, or that two racks have recorded,
/// or whose run has finished, was saved: the reopening was made on a copy of the store, or without
/// any of those machines. For such a commit this returns the words with which to refuse the plan.
std::string give_up_missed_commits(std::span<const DiskSummary> summaries, const Disks& disks,
                                   const DiskSummary& leader, wire::LedgerRecord& record) {
  std::string refusal;
  std::map<uint64_t, Disks> recorders_by_incarnation;
  for (const DiskSummary* disk : disks) {
    const CommitId commit = committed(*disk);
    const auto* ancestor = find_ancestor(record.incarnation(), commit.incarnation);
    if (ancestor == nullptr || raw(commit.stamp.epoch) != ancestor->last_epoch() + 1) continue;
    Disks& recorders = recorders_by_incarnation[commit.incarnation];
    recorders.push_back(disk);
    const bool was_saved = !is_undone(record.incarnation(), commit) ||
                           !may_have_failed_together(summaries, recorders) ||
                           disk->committed().run().state() == wire::Run::FINISHED;
    add_undone(*record.mutable_incarnation(), commit);
    if (!was_saved || !refusal.empty()) continue;
    refusal = fmt::format(
        "{} has saved epoch {}, but {} was reopened without it at epoch {}. If that folder is from "
        "a copy of the store, move the folders of its machine away, or put the right ones back. "
        "Or go on from it, and give up that commit, with --back-to-epoch {}",
        disk->name(), raw(commit.stamp.epoch), leader.name(), ancestor->last_epoch(),
        record.commit_epoch());
  }
  return refusal;
}

/// Whether the openings that have undone `commit` all ended before their workers had caught up.
bool is_still_prepared_where_undone(std::span<const DiskSummary> summaries, CommitId commit) {
  return std::ranges::all_of(summaries, [&](const DiskSummary& disk) {
    if (!is_undone(incarnation_of(disk), commit)) return true;
    if (disk.has_prepared()) return decode(disk.prepared().commit()) == commit;
    return committed(disk).stamp.epoch < commit.stamp.epoch && disk.committed().held().empty();
  });
}

/// An opening may have reached only a few disks. If the next one lacked those, it may have chosen
/// the commit that the first had undone, and its disks may have given up the one before. This
/// returns the summaries as if the first had never been, or nothing if there is no such opening.
std::vector<DiskSummary> without_overruled_opening(std::span<const DiskSummary> summaries) {
  const auto undoer = std::ranges::find_if(summaries, [](const DiskSummary& disk) {
    return disk.has_prepared() && is_undone(incarnation_of(disk), decode(disk.prepared().commit()));
  });
  if (undoer == summaries.end()) return {};
  const CommitId commit = decode(undoer->prepared().commit());
  Disks recorders;
  for (const DiskSummary& disk : summaries) {
    if (disk.store() == undoer->store() && committed(disk) == commit) recorders.push_back(&disk);
  }
  if (recorders.empty() || !is_still_prepared_where_undone(summaries, commit)) return {};
  if (std::ranges::all_of(recorders, &DiskSummary::has_parent) &&
      may_have_failed_together(summaries, recorders))
    return {};
  std::vector<DiskSummary> result(summaries.begin(), summaries.end());
  for (DiskSummary& disk : result) {
    if (!is_undone(incarnation_of(disk), commit)) continue;
    *disk.mutable_ledger()->mutable_incarnation() = incarnation_of(*recorders.front());
    disk.mutable_ledger()->clear_generation();
  }
  return result;
}

/// A commit's only record may be on a disk that is damaged, or half refilled. This returns the
/// summaries as if a disk that has prepared that commit had the record, or nothing if none has.
std::vector<DiskSummary> with_stray_record(std::span<const DiskSummary> summaries,
                                           std::optional<uint64_t> back_to_epoch) {
  const auto witness = std::ranges::max_element(summaries, {}, &DiskSummary::lost_epoch);
  if (witness == summaries.end() || back_to_epoch.value_or(UINT64_MAX) < witness->lost_epoch())
    return {};
  const Stamp named{Generation{witness->lost_generation()}, Epoch{witness->lost_epoch()}};
  const auto has_reached_it = [&](const DiskSummary& disk) {
    return committed(disk).stamp.epoch >= named.epoch;
  };
  const auto holder = std::ranges::find_if(summaries, [&](const DiskSummary& disk) {
    return disk.has_under_way() && decode(disk.prepared().commit()).stamp == named;
  });
  if (holder == summaries.end() || std::ranges::any_of(summaries, has_reached_it)) return {};
  std::vector<DiskSummary> result(summaries.begin(), summaries.end());
  DiskSummary& disk = result[holder - summaries.begin()];
  *disk.mutable_parent() = holder->committed();
  *disk.mutable_committed() = holder->prepared();
  disk.clear_prepared();
  disk.clear_under_way();
  return result;
}

/// Commits are given up only if the operator has asked for just that.
void check_loses_no_commit(const ReopenPlan& plan, std::span<const DiskSummary> summaries,
                           std::optional<uint64_t> back_to_epoch) {
  const uint64_t epoch = plan.record.commit_epoch();
  if (back_to_epoch == epoch) return;
  if (back_to_epoch) {
    throw UsageError(fmt::format("--back-to-epoch is {}, but these disks are at epoch {}",
                                 *back_to_epoch, epoch));
  }
  const DiskSummary& witness = *std::ranges::max_element(summaries, {}, &DiskSummary::lost_epoch);
  if (witness.lost_epoch() <= epoch) return;
  throw DataUnavailable(fmt::format(
      "a record in {} tells of epoch {}, but these disks can be read only up to epoch {}.{} Bring "
      "back a machine that has the later commit, or give up what was saved since with "
      "--back-to-epoch {}",
      witness.name(), witness.lost_epoch(), epoch, describe_left_out(plan), epoch));
}

}  // namespace

ReopenPlan plan_reopening(std::span<const DiskSummary> summaries, uint64_t random, Duration lease,
                          std::optional<uint64_t> back_to_epoch, bool allows_missing_data) {
  const std::vector<DiskSummary> completed = with_stray_record(summaries, back_to_epoch);
  if (!completed.empty()) summaries = completed;
  const std::vector<DiskSummary> amended = without_overruled_opening(summaries);
  if (!amended.empty()) summaries = amended;
  const Disks disks = disks_of_one_store(summaries);
  const Disks chosen = choose_incarnations(disks);
  const DiskSummary& leader = *chosen[0];
  const DiskSummary& latest_ledger = with_latest_ledger(disks, chosen);
  for (const DiskSummary* disk : {&leader, &latest_ledger}) {
    if (disk->is_brief()) throw NeedsWholeSummary(disk - summaries.data());
  }
  ReopenPlan plan{first_record(disks, chosen, random, lease), size_t(&leader - summaries.data()),
                  size_t(&latest_ledger - summaries.data())};
  const std::string missed_commit = give_up_missed_commits(summaries, disks, leader, plan.record);

  std::set<std::string> absent;
  for (const wire::Identity& identity : plan.record.identities()) absent.insert(identity.machine());
  for (const wire::Drain& drain : plan.record.drains()) absent.erase(drain.machine());
  std::vector<std::string_view> held;
  for (const DiskSummary* disk : disks) {
    check_agrees(*disk, leader, plan.record);
    if (const DiskSummary::State* state = usable_state(*disk, leader)) {
      plan.usable_disks[disk->name()] = decode(state->commit()).stamp;
      held.push_back(state->held());
      absent.erase(disk->ledger().own_machine());
    } else {
      plan.stale_disks.push_back(disk->name());
    }
  }
  EA_CHECK(plan.usable_disks.contains(leader.name()));
  EA_CHECK(last_commit_id(plan.record) == committed(leader));
  plan.absent_machines.assign(absent.begin(), absent.end());
  plan.damage = describe_damage(summaries);
  check_loses_no_commit(plan, summaries, back_to_epoch);
  if (!back_to_epoch && !missed_commit.empty()) throw UsageError(missed_commit);

  const uint64_t epoch = plan.record.commit_epoch();
  const std::string left_out = describe_left_out(plan);
  const std::string missing = describe_missing(leader, union_of(held));
  if (!missing.empty() && !allows_missing_data) {
    throw DataUnavailable(
        fmt::format("the store is at epoch {}, and these disks have no copy of {}.{} If no other "
                    "disk is left, `run --rebuild-ledger --allow-missing-data` saves the rest",
                    epoch, missing, left_out + describe_set_aside(disks)));
  }
  plan.description = fmt::format("The store goes on from epoch {}{}{}.{}", epoch,
                                 missing.empty() ? "" : ", without a copy of ", missing, left_out);
  return plan;
}

}  // namespace epocharray
