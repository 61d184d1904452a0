#include "cluster/ownership/layout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/hash.h"
#include "base/malformed.h"
#include "base/median.h"
#include "base/run_list.h"

namespace epocharray {
namespace {

/// When choosing the worker that rebuilds a copy, each extent that a worker must rebuild already
/// counts as much as this many extents on its disk.
constexpr int64_t kWeightOfRepair = 8;
/// No disk gets fuller than this by taking copies from one that has filled.
constexpr double kMostFillOfTaker = 0.8;

using Workers = absl::InlinedVector<WorkerId, 4>;

}  // namespace

/// The block report, for looking up extents in ascending order.
class Layout::Holdings {
 public:
  Holdings(const wire::BlockReport& block_report, const Roster& roster, const OwnershipMap& map)
      : roster_(roster),
        missing_(roster.size(), RunReader({})),
        rack_if_complete_(size_t{UINT16_MAX} + 1, kIncomplete) {
    for (const Roster::Member& member : roster.members()) {
      if (!roster.is_leaving(member.id))
        rack_if_complete_[raw(member.id)] = roster.rack_of(member.id);
    }
    for (const wire::BlockReport::Holding& holding : block_report.holdings()) {
      const WorkerId worker{static_cast<uint16_t>(holding.worker())};
      if (!roster.contains(worker)) throw Malformed("block report");
      missing_[roster.rank_of(worker)] = RunReader(holding.missing());
      if (!holding.missing().empty()) rack_if_complete_[raw(worker)] = kIncomplete;
      for (RunReader runs(holding.extra()); runs.peek(); runs.skip_to(runs.peek()->end)) {
        map.for_each([&](ExtentId extent, Placement) { extra_[extent].push_back(worker); },
                     ExtentId{runs.peek()->begin}, ExtentId{runs.peek()->end});
      }
    }
  }

  /// A quick test that most extents pass: both replicas are members in different racks, their
  /// disks lack nothing, and nobody else has a copy.
  bool is_plainly_sound(ExtentId extent, Placement placement) const {
    const int owner = rack_if_complete_[raw(placement.owner)];
    const int backup = rack_if_complete_[raw(placement.backup)];
    return owner != kIncomplete && backup != kIncomplete && owner != backup &&
           (extra_.empty() || !extra_.contains(extent));
  }

  /// The members that hold the extent: its owner and its backup first, and leavers last.
  Workers sources(ExtentId extent, Placement placement) {
    Workers sources;
    for (const WorkerId worker : {placement.owner, placement.backup}) {
      if (roster_.contains(worker) && !missing_[roster_.rank_of(worker)].contains(raw(extent))) {
        sources.push_back(worker);
      }
    }
    if (const auto extra = extra_.find(extent); extra != extra_.end()) {
      sources.insert(sources.end(), extra->second.begin(), extra->second.end());
    }
    if (roster_.has_leavers()) {
      std::ranges::stable_partition(sources,
                                    [&](WorkerId one) { return !roster_.is_leaving(one); });
    }
    return sources;
  }

 private:
  static constexpr int kIncomplete = -1;

  const Roster& roster_;
  std::vector<RunReader> missing_;     // By rank.
  std::vector<int> rack_if_complete_;  // By id.
  absl::flat_hash_map<ExtentId, Workers> extra_;
};

Layout::Layout(const OwnershipMap& committed, const Roster& roster, uint32_t copies,
               const DerivedExtents* derived)
    : committed_(committed), roster_(roster), copies_(copies), derived_(derived) {
  forget_amendments();
}

Placement Layout::at(ExtentId extent) const {
  const Placement amended = amendments_.at(extent);
  return amended || newly_lost_.at(extent) ? amended : committed_.at(extent);
}

bool Layout::is_unavailable(ExtentId extent) const {
  return RunReader(unavailable_).contains(raw(extent));
}

std::string Layout::describe_loss(std::string_view records) const {
  std::set<std::string> machines;
  for_each_in(unavailable_, [&](uint64_t extent, uint32_t) {
    const Placement placement = committed_.at(ExtentId{extent});
    for (const WorkerId replica : {placement.owner, placement.backup}) {
      if (replica != WorkerId::none) machines.insert(roster_.machine_name(replica));
    }
  });
  return fmt::format("no copy is within reach of {}; they were on machines {}", records,
                     fmt::join(machines, ", "));
}

bool Layout::is_safe(Placement placement) const {
  if (!roster_.contains(placement.owner)) return false;
  return copies_ == 1 || (roster_.contains(placement.backup) &&
                          !roster_.same_rack(placement.owner, placement.backup));
}

void Layout::forget_amendments() {
  amendments_ = {};
  spare_copies_ = {};
  replaced_ = {};
  unavailable_.clear();
  needs_rebuilding_ = false;
  relieves_full_disks_ = true;
  newly_lost_ = {};
  lost_ = derived_ != nullptr ? derived_->lost() : "";
  has_damaged_copies_ = false;
  room_.forget_who_has_filled();
}

void Layout::set(ExtentId extent, Placement from, Placement to) {
  if (from == to) return;
  amendments_.set(extent, to);
  replaced_.move(from, to);
}

void Layout::amend(const wire::BlockReport& block_report) {
  const auto members = std::span(roster_.members()).first(roster_.stayers());
  const bool relieves = copies_ == 2 && std::ranges::any_of(members, &Roster::Member::times_filled);

  std::vector<int64_t> all_held;
  for (const Roster::Member& member : members) all_held.push_back(held(member.id));
  usual_holding_ = median(std::move(all_held));
  room_ = Room(block_report, roster_, committed_.tally());
  weight_percents_.assign(roster_.id_limit(), 100);
  for (const wire::BlockReport::Disk& disk : block_report.disks())
    weight_percents_[disk.worker()] -= std::min(disk.lacking_weight_percent(), 99U);
  Holdings holdings(block_report, roster_, committed_);
  RunWriter unavailable;
  committed_.scan([&](ExtentId extent, Placement placement) {
    if (!relieves && copies_ == 2 && holdings.is_plainly_sound(extent, placement)) return;
    const Workers sources = holdings.sources(extent, placement);
    if (is_derived(extent)) return amend_derived(extent, placement, sources);
    if (sources.empty()) {
      unavailable.add(raw(extent));
      const WorkerId stand_in = members[raw(extent) % members.size()].id;
      return set(extent, placement, restore_copies(extent, {stand_in}, {&stand_in, 1}));
    }
    Placement amended = restore_copies(extent, placement, sources);
    if (relieves) {
      for (const WorkerId replica : {amended.owner, amended.backup})
        amended = relieve_full_disk(extent, amended, replica, sources);
    }
    // With one machine left the job waits, and never uses this layout.
    EA_CHECK(is_safe(amended) || roster_.machines() == 1);
    set(extent, placement, amended);
    note_copies(extent, amended, sources);
  });
  unavailable_ = unavailable.finish();
  RunWriter lost;
  newly_lost_.scan([&](ExtentId extent, Placement) { lost.add(raw(extent)); });
  lost_ = merge_runs(lost_, lost.finish());
}

void Layout::note_copies(ExtentId extent, Placement amended, std::span<const WorkerId> sources) {
  Workers spares;
  std::ranges::copy_if(sources, std::back_inserter(spares),
                       [&](WorkerId source) { return !amended.includes(source); });
  const size_t holders = sources.size() - spares.size();
  EA_CHECK(holders > 0 || roster_.is_leaving(sources.front()) || room_.has_filled(sources.front()));
  needs_rebuilding_ |= holders < (is_derived(extent) ? 1 : copies_);
  for (const WorkerId replica : {amended.owner, amended.backup}) {
    if (replica != WorkerId::none && std::ranges::count(sources, replica) == 0)
      room_.assign_copy(replica);
  }
  if (spares.empty()) return;
  spares.resize(2, WorkerId::none);
  spare_copies_.set(extent, {spares[0], spares[1]});
}

void Layout::amend_derived(ExtentId extent, Placement placement,
                           std::span<const WorkerId> sources) {
  if (!sources.empty()) {
    const Placement amended{first_replica(extent, sources)};
    if (amended.owner != sources.front()) note_copies(extent, amended, sources);
    return set(extent, placement, amended);
  }
  newly_lost_.set(extent, placement);
  replaced_.move(placement, {});
  has_damaged_copies_ |= roster_.contains(placement.owner) || roster_.contains(placement.backup);
}

/// The measure by which repairs are spread over the workers. The next commit waits for the last
/// repair, so a worker that holds little gets no more of them than the others. It may well be slow.
/// Those that are known to be slow get fewer, by their weights.
int64_t Layout::burden(WorkerId worker) const {
  const auto assigned = static_cast<int64_t>(room_.assigned_copies(worker));
  const int64_t repairs = (assigned + 1) * 100 / weight_percents_[raw(worker)];
  return std::max(committed_.tally().held(worker), usual_holding_) + kWeightOfRepair * repairs;
}

WorkerId Layout::choose_rebuilder(ExtentId extent, std::span<const WorkerId> candidates,
                                  WorkerId other_replica) const {
  return choose_taker(roster_, candidates, other_replica, raw(extent), [this](WorkerId worker) {
    return std::tuple(room_.crowding(worker), burden(worker));
  });
}

/// The first source, unless that is leaving. Otherwise the least burdened of a few that stay.
WorkerId Layout::first_replica(ExtentId extent, std::span<const WorkerId> sources) const {
  if (!roster_.is_leaving(sources.front())) return sources.front();
  std::array<WorkerId, 4> drawn{};
  uint64_t random = raw(extent);
  for (WorkerId& worker : drawn) {
    random = scramble(random + 1);
    worker = roster_.members()[random % roster_.stayers()].id;
  }
  return choose_rebuilder(extent, drawn, WorkerId::none);
}

Placement Layout::restore_copies(ExtentId extent, Placement placement,
                                 std::span<const WorkerId> sources) const {
  const WorkerId survivor = first_replica(extent, sources);
  if (copies_ == 1 || roster_.machines() == 1) return {survivor};
  const auto is_elsewhere = [&](WorkerId worker) {
    return roster_.contains(worker) && !roster_.is_leaving(worker) &&
           !roster_.same_rack(worker, survivor);
  };

  // The best choice for the second replica is a worker that has a copy already. Next best is the
  // worker that lost its copy, if it has room, and then a partner of the survivor.
  WorkerId second = placement.other_than(survivor);
  if (const auto copy = std::find_if(sources.begin(), sources.end(), is_elsewhere);
      copy != sources.end()) {
    second = *copy;
  } else if (!is_elsewhere(second) || room_.crowding(second)) {
    second = choose_rebuilder(extent, roster_.partners(survivor), survivor);
  }
  return second == placement.owner ? Placement{second, survivor} : Placement{survivor, second};
}

/// A copy that moves keeps its room until the commit, but its rewrite goes elsewhere. A disk that
/// has filled once gives up half of its copies, and the second time all.
Placement Layout::relieve_full_disk(ExtentId extent, Placement placement, WorkerId giver,
                                    std::span<const WorkerId> sources) {
  const WorkerId remaining = placement.other_than(giver);
  const int times = roster_.member(giver).times_filled;
  if (times == 0 || (times == 1 && 2 * held(giver) <= committed_.tally().held(giver)))
    return placement;
  std::vector<WorkerId> candidates = roster_.partners(remaining);
  const auto keep = [&] {
    relieves_full_disks_ = false;
    return placement;
  };
  if (candidates.empty()) return keep();
  const WorkerId taker =
      choose_taker(roster_, candidates, remaining, raw(extent), [&](WorkerId worker) {
        // An earlier attempt may have made the copy already.
        return std::tuple(room_.crowding(worker), std::ranges::count(sources, worker) == 0,
                          room_.fill_with_copy(worker));
      });
  if (room_.has_filled(taker) || room_.fill_with_copy(taker) > kMostFillOfTaker) return keep();
  return giver == placement.owner ? Placement{taker, remaining} : Placement{remaining, taker};
}

}  // namespace epocharray
