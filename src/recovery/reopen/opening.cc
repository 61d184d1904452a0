#include "recovery/reopen/opening.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "ledger/record/drains.h"
#include "ledger/record/incarnation.h"
#include "ledger/record/invariants.h"
#include "ledger/record/quorum.h"
#include "ledger/record/runs.h"
#include "recovery/reopen/job_racks.h"
#include "recovery/reopen/present_names.h"

namespace epocharray {
namespace {

using Offers = std::vector<const wire::Offer*>;

bool is_witness(const wire::Offer& offer) {
  return std::ranges::any_of(offer.disks(), &DiskSummary::store);
}

MachineList with_racks(const MachineNames& hosts, const Offers& offers) {
  MachineList machines;
  for (const wire::Offer* offer : offers) {
    if (!hosts.contains(offer->host())) continue;
    wire::Machine& machine = *machines.Add();
    machine.set_name(offer->host());
    machine.set_rack(offer->rack());
    machine.set_is_rack_a_hint(offer->is_rack_a_hint());
  }
  return machines;
}

uint64_t number_of(const DiskSummary& disk) { return disk.ledger().incarnation().number(); }

uint64_t next_number(std::span<const wire::Offer> offers) {
  return std::ranges::max_element(offers, {}, &wire::Offer::number)->number() + 1;
}

MachineNames silent_hosts(const Offers& offers, const OpeningTerms& terms) {
  MachineNames silent(terms.listed.begin(), terms.listed.end());
  if (!terms.unlisted_are_gone) silent.insert(terms.callers.begin(), terms.callers.end());
  for (const wire::Offer* offer : offers) silent.erase(offer->host());
  return silent;
}

/// For hosts that have saved nothing, and so can't tell who else may have.
bool may_be_all_there_is(const Offers& offers, const OpeningTerms& terms) {
  const size_t silent = silent_hosts(offers, terms).size();
  return silent == 0 || (terms.silent_are_empty && 2 * silent < terms.listed.size());
}

OpeningPlan plan_new_store(const Offers& offers, const OpeningTerms& terms,
                           const OpeningOptions& options) {
  for (const wire::Offer* offer : offers) {
    if (!offer->unreadable().empty()) throw UsageError(offer->unreadable());
  }
  if (terms.unlisted_are_gone) throw UsageError("none of these folders holds a store");
  OpeningPlan plan{.silent = silent_hosts(offers, terms), .is_new = true};
  bool are_enough = may_be_all_there_is(offers, terms);
  // The heads let only one store follow the one that was given up. Most survivors must be here only
  // so that a few which are cut off don't take the run from the others.
  if (!terms.survivors.empty() && !are_enough) {
    plan.silent = silent_hosts(offers, {.listed = terms.survivors});
    are_enough = plan.silent.empty() ||
                 (terms.are_survivors_late && 2 * plan.silent.size() < terms.survivors.size());
  }
  if (are_enough) plan.record = new_ledger(StoreId{options.random | 1}, options.block_bytes);
  return plan;
}

/// The witnesses' count of copyings. A job on folders of both a store and its copy would leave
/// neither as it was.
uint32_t agree_on_copyings(const Offers& offers, const OpeningTerms& terms) {
  std::map<uint32_t, std::string> sure;
  uint32_t most = 0;
  for (const wire::Offer* offer : offers) {
    if (!is_witness(*offer)) continue;
    most = std::max(most, offer->copyings());
    if (offer->is_sure_of_copyings()) sure.try_emplace(offer->copyings(), offer->disks(0).name());
  }
  if (sure.empty()) return most;
  if (sure.size() == 1 || terms.unlisted_are_gone) return sure.rbegin()->first;
  throw DataUnavailable(fmt::format(
      "{} is of a copy of the store, and {} of its original. Give every host the original, or "
      "every host the copy. If a folder was only moved, remove the old one",
      sure.rbegin()->second, sure.begin()->second));
}

/// Likewise for two copies that have each had a job. 0 if none of the witnesses' has.
uint64_t agree_on_copy_id(const Offers& offers, const OpeningTerms& terms, uint32_t copyings) {
  std::map<uint64_t, std::string> sure;
  uint64_t any = 0;
  for (const wire::Offer* offer : offers) {
    if (!is_witness(*offer) || offer->copy_id() == 0 || offer->copyings() != copyings) continue;
    any = offer->copy_id();
    if (offer->is_sure_of_copyings()) sure.try_emplace(any, offer->disks(0).name());
  }
  if (sure.size() < 2 || terms.unlisted_are_gone) return sure.empty() ? any : sure.begin()->first;
  throw DataUnavailable(
      fmt::format("{} and {} are of two copies of the store. Give every host the same copy",
                  sure.begin()->second, sure.rbegin()->second));
}

/// One try at opening a store that some of the offers hold.
class Opening {
 public:
  Opening(Offers offers, const OpeningTerms& terms, const OpeningOptions& options)
      : offers_(std::move(offers)), terms_(terms), options_(options) {
    for (const wire::Offer* offer : offers_) {
      (is_witness(*offer) ? answers_.witnesses : answers_.empty).insert(offer->host());
      if (is_witness(*offer) && offer->is_marked()) answers_.marked.insert(offer->host());
      for (int index = 0; index < offer->disks_size(); ++index) {
        disks_.push_back(offer->disks(index));
        places_.push_back({offer->host(), size_t(index)});
      }
    }
  }

  OpeningPlan plan() try {
    // Unless the operator overrides them, the rules find the last commit whatever data is missing.
    ReopenPlan base =
        plan_reopening(disks_, options_.random, options_.lease, options_.back_to_epoch,
                       options_.allows_missing_data || !terms_.unlisted_are_gone);
    for (const wire::Offer* offer : offers_) {
      if (is_renamed(*offer)) end_drain(base.record, offer->host());
    }
    OpeningPlan plan{.silent = silent_hosts(offers_, terms_),
                     .copyings = agree_on_copyings(offers_, terms_)};
    plan.copy_id = agree_on_copy_id(offers_, terms_, plan.copyings);
    // A drained host counts for nothing, whether it is silent, wiped or still has its folder.
    const bool must_answer = may_have_rejoined(disks_[base.latest_ledger]);
    for (const std::string& host : drained_for_good(base.record)) {
      for (auto* hosts : {&answers_.witnesses, &answers_.marked, &answers_.empty})
        hosts->erase(host);
      if (!must_answer) plan.silent.erase(host);
    }
    if (terms_.unlisted_are_gone ? !plan.silent.empty() : !follows_rules(base, plan)) return plan;
    if (MachineNames rivals = possible_rivals(base, plan); !rivals.empty())
      return {.silent = std::move(rivals), .may_have_rival = true};
    wire::LedgerRecord& record = plan.record.emplace(base.record);
    *record.mutable_commit_machines() = with_racks(answers_.witnesses, offers_);
    if (have_all_workers_ended(base, plan)) record.clear_old_lease_ms();
    carry_job_over(disks_[base.latest_ledger], record);
    note_outcome(offers_, record);
    plan.description = base.description;
    return plan;
  } catch (const NeedsWholeSummary& need) {
    return {.needs_whole = places_.at(need.index)};
  }

 private:
  Quorums quorums_of(const wire::Promise& then) const {
    const PresentNames present(offers_, then);
    MachineList machines = then.witnesses();
    for (wire::Machine& machine : machines) machine.set_name(present.of(machine.name()));
    return Quorums(machines);
  }

  /// For machines that are named as on that disk.
  Quorums quorums_of(const MachineList& machines, const DiskSummary& disk) const {
    wire::Promise then;
    then.set_number(number_of(disk));
    *then.mutable_witnesses() = machines;
    return quorums_of(then);
  }

  /// Silent hosts that are new to the store may have another, and run this very job on it. Of
  /// two such groups only the larger goes on. Returns those hosts, unless they are the fewer.
  MachineNames possible_rivals(const ReopenPlan& base, const OpeningPlan& plan) const {
    const auto has_run_on_it = [&](const wire::Offer* offer) {
      return std::ranges::count(disks_[base.latest_ledger].ledger().launches(), offer->launch()) !=
             0;
    };
    if (terms_.silent_are_empty || std::ranges::any_of(offers_, has_run_on_it)) return {};
    MachineNames strangers = plan.silent;
    for (const wire::Identity& known : base.record.identities()) strangers.erase(known.machine());
    for (const wire::Offer* offer : offers_) {
      for (const std::string& host : offer->once_listed()) strangers.erase(host);
    }
    return strangers.size() < answers_.witnesses.size() ? MachineNames() : strangers;
  }

  /// The silent hosts that were listed when the base was committed, or since. One of the base's two
  /// machines may have gone on with any of them, and then have lost its disk, or been put back.
  MachineNames struck_off_hosts(const ReopenPlan& base) const {
    MachineNames hosts;
    for (const wire::Offer* offer : offers_)
      hosts.insert(offer->once_listed().begin(), offer->once_listed().end());
    for (const std::string& name : names_in_promises(offers_)) hosts.erase(name);
    const auto& listed_then = disks_[base.leader].ledger().listed_hosts();
    hosts.insert(listed_then.begin(), listed_then.end());
    hosts = absent_among(hosts, base);
    for (const wire::Offer* offer : offers_) hosts.erase(offer->host());
    return hosts;
  }

  /// Whether a later opening may have listed a host that `latest` has as drained, so that the job
  /// could move there. Two hosts that remember that opening would have shown it. A lone witness
  /// that may have been put back can't even tell whether such a host has rejoined its own job.
  bool may_have_rejoined(const DiskSummary& latest) const {
    if (answers_.witnesses.size() == 1 && answers_.marked.empty()) return true;
    std::map<uint64_t, int> hosts_by_opening;
    for (const wire::Offer* offer : offers_) {
      for (const wire::Promise& promise : offer->promises()) {
        if (promise.number() > number_of(latest) && promise.witnesses_size() > 1)
          ++hosts_by_opening[promise.number()];
      }
    }
    return !hosts_by_opening.empty() && hosts_by_opening.rbegin()->second == 1;
  }

  /// The commits and openings that some witness has prepared, and that would come after the base.
  std::vector<Quorums> in_doubt(const DiskSummary& leader) const {
    const std::pair base(number_of(leader), leader.committed().commit().epoch());
    std::vector<Quorums> doubts;
    std::set<std::string> seen;
    for (const DiskSummary& disk : disks_) {
      if (!disk.has_under_way() || std::pair(number_of(disk), disk.under_way().epoch()) <= base)
        continue;
      if (!seen.insert(disk.under_way().SerializeAsString()).second) continue;
      if (disk.is_brief()) throw NeedsWholeSummary(&disk - disks_.data());
      if (!disk.ledger().machines().empty())
        doubts.push_back(quorums_of(disk.ledger().machines(), disk));
    }
    for (const wire::Offer* offer : offers_) {
      for (const wire::Promise& promise : offer->promises()) {
        if (promise.number() > base.first && !promise.witnesses().empty() &&
            seen.insert(promise.SerializeAsString()).second)
          doubts.push_back(quorums_of(promise));
      }
    }
    return doubts;
  }

  /// An empty folder that is not where its host kept the store says nothing of that host's disk.
  /// It passes for a lost one only if no witness can have been put back besides.
  MachineNames hosts_in_the_wrong_place(const wire::LedgerRecord& record) const {
    MachineNames hosts;
    for (const wire::Identity& identity : record.identities()) {
      if (identity.folder_place() == 0 || !answers_.empty.contains(identity.machine())) continue;
      const auto offer = std::ranges::find(offers_, identity.machine(), &wire::Offer::host);
      if ((*offer)->folder_place() != identity.folder_place()) hosts.insert(identity.machine());
    }
    return hosts;
  }

  /// Every machine of a commit has prepared it. So one that lacks the base has been put back,
  /// whatever its mark says, and only one may have been.
  void note_old_disks(const ReopenPlan& base, const Quorums& machines) {
    const DiskSummary& leader = disks_[base.leader];
    if (leader.committed().commit().incarnation() != leader.ledger().incarnation().id()) return;
    MachineNames lacking = answers_.witnesses;
    for (size_t index = 0; index < disks_.size(); ++index) {
      const std::string& host = places_[index].host;
      if (!machines.contains(host) || base.usable_disks.contains(disks_[index].name()) ||
          !disks_[index].damage().empty())
        lacking.erase(host);
    }
    for (const std::string& host : lacking) answers_.marked.erase(host);
    if (lacking.size() < 2) return;
    throw DataUnavailable(fmt::format(
        "{} has epoch {}, which the folders on {} should have too, and don't. Either it is from a "
        "copy of the store, or they are old. Put the right folders back",
        leader.name(), base.record.commit_epoch(), fmt::join(lacking, ", ")));
  }

  /// Takes the mark from each host that has had another one since, by the word of the latest
  /// ledger, or of an opening that the host does not remember.
  void note_outdated_marks(const wire::LedgerRecord& record) {
    std::map<std::string_view, const wire::Offer*> by_host;
    for (const wire::Offer* offer : offers_) by_host[offer->host()] = offer;
    const auto compare = [&](const std::string& host, uint32_t series, uint64_t opening) {
      const auto found = by_host.find(host);
      if (found != by_host.end() && series != 0 && series != found->second->mark_series() &&
          opening > found->second->number())
        answers_.marked.erase(host);
    };
    for (const wire::Identity& identity : record.identities())
      compare(identity.machine(), identity.mark_series(), UINT64_MAX);
    for (const wire::Offer* offer : offers_) {
      for (const wire::Promise& promise : offer->promises()) {
        for (int at = 0; at < std::min(promise.witnesses_size(), promise.mark_series_size()); ++at)
          compare(promise.witnesses(at).name(), promise.mark_series(at), promise.number());
      }
    }
  }

  /// Returns whether the present name of some of them is unknown.
  bool note_absent_machines(const std::vector<Quorums>& commits, OpeningPlan& plan) const {
    MachineNames unknown;
    for (const Quorums& commit : commits) {
      for (const std::string& host : commit.without(answers_.witnesses)) {
        MachineNames& known = answers_.empty.contains(host) ? plan.empty : plan.silent;
        (PresentNames::is_unknown(host) ? unknown : known).insert(host);
      }
    }
    if (plan.silent.empty()) plan.empty.insert(unknown.begin(), unknown.end());
    return !unknown.empty();
  }

  /// Adds to `plan` the hosts that are missed.
  bool follows_rules(const ReopenPlan& base, OpeningPlan& plan) {
    const DiskSummary& leader = disks_[base.leader];
    MachineList machines = machines_of_commit(leader.ledger(), leader.committed().commit());
    const bool has_list = !machines.empty();
    if (!has_list) {
      for (const std::string& name : leader.machines()) machines.Add()->set_name(name);
    }
    std::vector<Quorums> commits = in_doubt(leader);
    if (!machines.empty()) note_old_disks(base, commits.emplace_back(quorums_of(machines, leader)));
    note_outdated_marks(base.record);
    const bool lacks_unknown_host = note_absent_machines(commits, plan);
    if (answers_.marked != answers_.witnesses)
      plan.misplaced = hosts_in_the_wrong_place(base.record);
    for (const std::string& host : plan.misplaced) answers_.empty.erase(host);
    // The job can't have moved on to a host that was empty before the base was committed. An older
    // ledger can't show that, since it may have been cut off.
    for (const auto& [host, since] : terms_.empty_since) {
      if (since.first == number_of(leader) && since.second < base.record.commit_epoch() &&
          !plan.empty.contains(host))
        answers_.empty.erase(host);
    }
    answers_.are_complete = plan.silent.empty() && plan.misplaced.empty() && !lacks_unknown_host;
    plan.is_new = base.record.commit_epoch() == 0;
    if (plan.is_new && terms_.silent_are_empty && may_be_all_there_is(offers_, terms_)) return true;
    // Before its first commit, and in version 0.1, a job needs no quorum to go on.
    if (!has_list && !answers_.are_complete) return false;
    return allow_opening(commits, base, plan);
  }

  /// If the rules ask for every listed host's answer, that includes the hosts that were struck off.
  /// This adds them to those that `plan` misses.
  bool allow_opening(const std::vector<Quorums>& commits, const ReopenPlan& base,
                     OpeningPlan& plan) const {
    const auto are_enough = [&](bool are_complete) {
      Quorums::Answers answers = answers_;
      answers.are_complete = are_complete;
      return std::ranges::all_of(commits, [&](const Quorums& of) { return of.may_open(answers); });
    };
    if (are_enough(false)) return true;
    if (!answers_.are_complete) return false;
    if (!plan.empty.empty() || answers_.marked != answers_.witnesses)
      plan.silent = struck_off_hosts(base);
    return plan.silent.empty() && are_enough(true);
  }

  /// A witness has locked its workers' folders, so no process there can have a lease.
  bool have_all_workers_ended(const ReopenPlan& base, const OpeningPlan& plan) const {
    MachineNames known;
    for (const wire::Identity& identity : base.record.identities())
      known.insert(identity.machine());
    return plan.silent.empty() && !terms_.unlisted_are_gone && absent_among(known, base).empty();
  }

  /// Those that are neither drained nor witnesses.
  MachineNames absent_among(const MachineNames& names, const ReopenPlan& base) const {
    MachineList machines;
    for (const std::string& name : names) {
      if (!is_drained(base.record, name)) machines.Add()->set_name(name);
    }
    return quorums_of(machines, disks_[base.leader]).without(answers_.witnesses);
  }

  /// The latest word that the job of `old` has ended at the record's commit, or null.
  const wire::Ending* find_ending(const wire::LedgerCopy& old,
                                  const wire::LedgerRecord& record) const {
    const wire::Ending* found = nullptr;
    std::pair latest(old.incarnation().number(), old.generation());
    for (const wire::Offer* offer : offers_) {
      const wire::Ending& ending = offer->ending();
      const std::pair when(ending.number(), ending.generation());
      if (when <= latest || decode(ending.commit()) != last_commit_id(record)) continue;
      latest = when;
      found = &ending;
    }
    return found;
  }

  /// Whether a launcher of the job of `old` is here, or may only be silent.
  bool may_be_alive(const DiskSummary& latest, const wire::Run& saved) const {
    const wire::LedgerCopy& old = latest.ledger();
    std::set<uint32_t> unseen;
    for (const uint64_t launch : old.launches()) unseen.insert(launcher_id_of(launch));
    for (const wire::Offer* offer : offers_) {
      if (std::ranges::count(old.launches(), offer->launch()) != 0) return true;
      unseen.erase(launcher_id_of(offer->launch()));
    }
    const bool is_some_host_silent = std::ranges::any_of(
        quorums_of(old.machines(), latest).without(answers_.witnesses),
        [this](const std::string& host) { return !answers_.empty.contains(host); });
    const bool has_finished = saved.id() == old.run() && saved.state() == wire::Run::FINISHED;
    MachineNames silent = silent_hosts(offers_, terms_);
    for (const std::string& host : old.drained()) silent.erase(host);
    return !unseen.empty() && (is_some_host_silent || !silent.empty()) && !has_finished &&
           !terms_.unlisted_are_gone;
  }

  /// A job outlives its ledger, so its launchers go on with it in the new one.
  void carry_job_over(const DiskSummary& latest, wire::LedgerRecord& record) const {
    const wire::LedgerCopy& old = latest.ledger();
    if (const wire::Ending* ending = find_ending(old, record)) {
      if (record.has_saved_run()) record.mutable_saved_run()->set_state(ending->state());
      return;
    }
    if (!old.has_purpose() || !may_be_alive(latest, record.saved_run())) return;
    record.clear_earlier_launches();
    *record.mutable_launches() = old.launches();
    record.set_counts_rack_hints(std::ranges::any_of(old.machines(), [](const auto& machine) {
      return machine.is_rack_a_hint() && !machine.rack().empty();
    }));
    record.set_run(old.run());
    *record.mutable_purpose() = old.purpose();
    record.set_has_job_committed(old.has_job_committed() ||
                                 record.commit_generation() >= old.generation());
    record.set_has_visit_committed(record.has_job_committed() &&
                                   Start{old.purpose().start()} == Start::visit);
    for (const wire::Offer* offer : offers_) {
      if (is_drained(record, offer->host())) continue;
      if (std::ranges::count(old.launches(), offer->launch()) != 0 ||
          is_same(offer->command(), old.purpose().command()))
        record.mutable_waiting()->MergeFrom(offer->workers());
    }
  }

  const Offers offers_;
  const OpeningTerms& terms_;
  const OpeningOptions& options_;
  Quorums::Answers answers_;
  std::vector<DiskSummary> disks_;
  std::vector<DiskPlace> places_;  ///< Of each of `disks_`.
};

/// One host may have the folder of a copy of the store that has gone its own way. The others then
/// open the store as if that host were silent, and its workers refuse the new ledger.
OpeningPlan plan_despite_a_stranger(const Offers& offers, const OpeningTerms& terms,
                                    const OpeningOptions& options) try {
  return Opening(offers, terms, options).plan();
} catch (const UsageError&) {
  for (size_t stranger = 0; !terms.unlisted_are_gone && stranger < offers.size(); ++stranger) {
    Offers others = offers;
    others.erase(others.begin() + std::ptrdiff_t(stranger));
    OpeningTerms with_stranger = terms;
    with_stranger.listed.push_back(offers[stranger]->host());
    try {
      OpeningPlan plan = Opening(std::move(others), with_stranger, options).plan();
      if (plan.record || plan.needs_whole) return plan;
    } catch (const Error&) {
      // The stranger is still among them.
    }
  }
  throw;
}

/// What holds for the first record of every ledger, whichever rule has allowed the opening.
void check_first_record(const wire::LedgerRecord& record, std::span<const wire::Offer> offers) {
  check_record(record);
  EA_CHECK(record.state() == wire::LedgerRecord::ENDED);
  EA_CHECK(decode(record.incarnation().base()) == last_commit_id(record));
  for (const wire::Offer& offer : offers) EA_CHECK(record.incarnation().number() > offer.number());
  // A host must promise to leave its old job before it counts, and so must have answered.
  for (const wire::Machine& machine : record.commit_machines()) {
    const auto offer = std::ranges::find(offers, machine.name(), &wire::Offer::host);
    EA_CHECK(offer != offers.end() && is_witness(*offer));
  }
}

}  // namespace

OpeningPlan plan_opening(std::span<const wire::Offer> offers, const OpeningTerms& terms,
                         const OpeningOptions& options) {
  Offers all;
  for (const wire::Offer& offer : offers) all.push_back(&offer);
  OpeningPlan plan = std::ranges::any_of(offers, is_witness)
                         ? plan_despite_a_stranger(all, terms, options)
                         : plan_new_store(all, terms, options);
  if (plan.record) judge_racks(offers, terms, plan);
  if (!plan.record) return plan;
  plan.record->mutable_incarnation()->set_number(next_number(offers));
  for (const std::string& host : terms.listed_by_all) {
    is_drained(*plan.record, host) ? plan.record->add_once_drained_hosts(host)
                                   : plan.record->add_listed_hosts(host);
  }
  for (wire::Drain& drain : *plan.record->mutable_drains())
    drain.set_is_listed(std::ranges::count(terms.listed_by_all, drain.machine()) != 0);
  check_first_record(*plan.record, offers);
  return plan;
}

bool is_renamed(const wire::Offer& offer) {
  return std::ranges::any_of(offer.disks(), [&](const DiskSummary& disk) {
    const std::string& machine = disk.ledger().own_machine();
    return !machine.empty() && machine != offer.host();
  });
}

wire::Ending ending_of(const wire::LedgerRecord& record) {
  wire::Ending ending;
  ending.set_number(record.incarnation().number());
  ending.set_generation(record.generation());
  *ending.mutable_commit() = encode(last_commit_id(record));
  ending.set_state(record.saved_run().state());
  return ending;
}

}  // namespace epocharray
