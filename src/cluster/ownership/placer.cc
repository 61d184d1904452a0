#include "cluster/ownership/placer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>

#include "base/median.h"

namespace epocharray {
namespace {

/// A worker may own this much more than an even share of the arrays, plus a few extents.
constexpr double kShareSlack = 1.25;
constexpr double kExtraExtents = 4;
/// A worker gets an even share of the new copies unless it holds more than this multiple of what is
/// usual. One that holds little gets no more than the others: every writer would make up the same
/// deficit by itself, and the emptiest machine is often the slowest (journal/weights.md).
constexpr double kMostUsualHolding = 1.1;
/// Between these leads a disk's share of the drawn backups falls to the least. Another partner
/// costs nothing, so that begins early (journal/even-disks.md).
constexpr float kLeastLead = 0.01, kLeadOfLeastShare = 0.025, kLeastShare = 0.05;
/// From this lead on, it also does without the backups that would save traffic by lying there.
constexpr float kFarLead = 0.04;
/// Disks that hold less are compared as if they held this much, since chance decides their fill.
constexpr float kFewExtents = 400;
/// A backup goes to a reader's machine only while that holds at most this much more than others.
constexpr double kReaderSlack = 1.15;
/// Stripes double in length whenever the store would otherwise have twice this many.
constexpr uint64_t kFewStripes = 1 << 16;
constexpr uint64_t kMostStripeExtents = 64;
/// About so many other workers at most send most of the copies that a worker gets.
constexpr int kMostSenders = 32;
/// Far more than a worker's threads write at a time.
constexpr size_t kRememberedStripes = 4096;

}  // namespace

Placer::Placer(Loop& loop, const Layout& layout, WorkerId self, Limits limits)
    : loop_(loop), layout_(layout), self_(self), limits_(std::move(limits)), choices_(raw(self)) {}

float Placer::lead_of(float extents, float usual_extents) {
  const float lead = (extents - usual_extents) / std::max(usual_extents, kFewExtents);
  return lead > kLeastLead ? lead : 0;
}

bool Placer::is_within_share(int64_t extents) const {
  const double takers =
      double{limits_.weights != nullptr ? limits_.weights->mean() : 1} * layout_.roster().stayers();
  const double share = static_cast<double>(limits_.declared_extents()) / takers;
  return static_cast<double>(extents) < share * kShareSlack + kExtraExtents;
}

bool Placer::has_room_for(int64_t extents) const {
  return is_within_share(extents) && takes_copies();
}

/// News of a filling disk takes a second, and an extent is placed before it is written. Equal disks
/// fill together, so that is soon enough for them. Among unequal ones each writer keeps to its part
/// of the free room, since it can't know what the others choose: half of its own disk's, and an
/// even share of the other half of each other disk's.
Crowding Placer::crowding(WorkerId worker) const {
  const Room& room = layout_.room();
  // If all are near their quotas, the one that has filled still comes last.
  if (room.has_filled(worker)) return {Crowding::Level::full, 1};
  if (limits_.is_filling(worker) || (worker == self_ && limits_.disk_is_filling()))
    return {Crowding::Level::full};
  if (!room.has_small_disks()) return {};
  const uint64_t mean_bytes = limits_.mean_extent_bytes == 0
                                  ? room.mean_extent_bytes()
                                  : std::min(limits_.mean_extent_bytes, room.most_extent_bytes());
  const uint64_t senders = std::min(layout_.roster().size() - 1, kMostSenders);
  const uint64_t writers = worker == self_ ? 1 : senders;
  const auto count = [](int64_t extents) { return uint64_t(std::max<int64_t>(0, extents)); };
  return room.crowding(worker, {.used_bytes = count(layout_.held(worker)) * mean_bytes,
                                .new_copies = count(chosen_.held(worker)) + 1,
                                .bytes_per_copy = 2 * writers * room.most_extent_bytes(),
                                .rounding_bytes = senders * room.most_extent_bytes()});
}

Weights::Machine Placer::machine_of(WorkerId worker) const {
  if (limits_.weights == nullptr) return {};
  return (*limits_.weights)[layout_.roster().member(worker).machine];
}

/// Whether its weight lets a worker have a copy that belongs there. A copy that stays on the
/// writer's machine spares the link and the processor, so only a slow disk counts against it.
bool Placer::is_quick_enough(WorkerId worker) const {
  const Weights::Machine machine = machine_of(worker);
  return (layout_.roster().same_machine(worker, self_) && !machine.has_slow_disk) ||
         is_worth_using(machine.weight, scramble(raw(self_)) + raw(worker));
}

bool Placer::is_far_ahead(WorkerId worker) const { return machine_of(worker).disk_lead > kFarLead; }

bool Placer::takes_copies() const {
  return !layout_.roster().is_leaving(self_) && !crowding(self_) && is_quick_enough(self_);
}

/// Whether a program's wish for this worker is passed over. One writer may well send all of its
/// extents to one owner, so only a small disk holds it to its part.
bool Placer::is_spared(WorkerId worker) const {
  return !is_quick_enough(worker) || limits_.is_filling(worker) ||
         layout_.room().has_filled(worker) || (layout_.room().is_small(worker) && crowding(worker));
}

Placement Placer::choose(WorkerId preferred, WorkerId reader, ExtentId extent) {
  if (layout_.roster().is_leaving(preferred)) preferred = WorkerId::none;
  if (layout_.roster().is_leaving(reader)) reader = WorkerId::none;
  if (reader != WorkerId::none && is_spared(reader)) reader = WorkerId::none;
  if (preferred != WorkerId::none && preferred != self_ && !is_spared(preferred) &&
      is_within_share(layout_.owned(preferred) + chosen_.owned(preferred))) {
    if (!may_back_up(preferred, reader == self_)) return place_at(extent, preferred);
    chosen_.move({}, {preferred, self_});
    return {preferred, self_};
  }
  if (preferred != WorkerId::none && !is_quick_enough(preferred))
    passed_over_.move({}, {preferred});
  const bool has_room = has_room_for(layout_.owned(self_) + chosen_.owned(self_));
  return place_at(extent, has_room ? self_ : other_owner(), reader);
}

/// Whether this worker may be the backup of an extent that it writes for `owner`. A copy that stays
/// with the writer costs no transfer. But that is allowed only if the two machines share data
/// anyway, or if the program has asked for it. Otherwise there would be more pairs of machines
/// whose simultaneous loss loses data.
bool Placer::may_back_up(WorkerId owner, bool is_asked) {
  if (layout_.copies() == 1 || !takes_copies() || is_far_ahead(self_)) return false;
  if (is_asked) return !layout_.roster().same_rack(owner, self_);
  return shares_data_with(layout_.roster().member(owner).machine);
}

bool Placer::shares_data_with(int machine) {
  const Roster& roster = layout_.roster();
  if (partner_machines_.empty())
    partner_machines_ = roster.partner_machines(roster.member(self_).machine);
  return partner_machines_[machine];
}

/// Whether this worker may keep backups on `machine`. The extra machines in use are read from the
/// map. So a machine stops counting against the limit once the last extent with a backup there has
/// been dropped.
bool Placer::admit_machine(int machine) {
  if (shares_data_with(machine)) return true;
  if (!extra_machines_) {
    extra_machines_.emplace();
    for (const ExtentId extent : limits_.held_extents()) {
      const auto [owner, backup] = layout_.at(extent);
      if (owner != self_ || !layout_.roster().contains(backup)) continue;
      const int other = layout_.roster().member(backup).machine;
      if (!shares_data_with(other)) extra_machines_->insert(other);
    }
  }
  if (extra_machines_->size() < kMaxExtraMachines) extra_machines_->insert(machine);
  return extra_machines_->contains(machine);
}

/// The extents that this worker owns may be going to other workers in this very epoch, as when
/// every worker passes its part on. This worker can't know that. So its old extents and its new
/// ones must each stay within the share, but their sum need not. Where the new backups
/// would crowd a disk, extents stay with their replicas, which have kept room for a rewrite.
bool Placer::may_take_over() const {
  return !has_rationed_ && has_room_for(std::max(layout_.owned(self_), chosen_.owned(self_)));
}

Placement Placer::replace(Placement placement, WorkerId abandoned,
                          const std::function<bool(WorkerId)>& is_barred) {
  const WorkerId owner = placement.other_than(abandoned);
  std::vector<WorkerId> takers = layout_.roster().partners(owner);
  std::erase_if(takers, [&](WorkerId worker) {
    return layout_.roster().same_machine(worker, abandoned) || is_barred(worker) ||
           is_spared(worker) || crowding(worker);
  });
  if (takers.empty()) return {};
  const Placement moved{owner, draw_backup(std::move(takers), owner)};
  chosen_.move(placement, moved);
  return moved;
}

Placement Placer::place_at(ExtentId extent, WorkerId owner, WorkerId reader) {
  const WorkerId near = backup_near(owner, reader);
  const Placement placement{owner, near != WorkerId::none ? near : backup_of_stripe(extent, owner)};
  has_rationed_ |= placement.backup != WorkerId::none &&
                   crowding(placement.backup).level == Crowding::Level::rationed;
  chosen_.move({}, placement);
  return placement;
}

/// The less loaded of two that are drawn at random.
WorkerId Placer::other_owner() {
  const auto members = std::span(layout_.roster().members()).first(layout_.roster().stayers());
  if (members.size() == 1) return self_;
  const size_t others = members.size() - (layout_.roster().is_leaving(self_) ? 0 : 1);
  const auto another = [&] {
    const size_t step = 1 + loop_.random() % others;
    return members[(layout_.roster().rank_of(self_) + step) % members.size()].id;
  };
  for (;;) {
    const std::array drawn{another(), another()};
    const WorkerId taker = least_loaded(drawn, WorkerId::none);
    if (takes_its_turn(taker)) return taker;
  }
}

/// The median, which a few empty disks don't lower.
double Placer::usual_holding(std::span<const WorkerId> workers) const {
  std::vector<int64_t> holdings;
  for (const WorkerId worker : workers) holdings.push_back(layout_.held(worker));
  return static_cast<double>(median(std::move(holdings)));
}

/// A worker takes a copy that is offered to it with the probability of its weight, and less often
/// if its disk has a lead. The next offer may go to the same worker, and will if all others are
/// crowded. So a filling disk outranks speed.
bool Placer::takes_its_turn(WorkerId worker) {
  constexpr uint64_t kLots = 1024;
  const Weights::Machine machine = machine_of(worker);
  EA_CHECK(machine.weight >= kLeastWeight);
  const float for_disk = (kLeadOfLeastShare - machine.disk_lead) / (kLeadOfLeastShare - kLeastLead);
  const float share = machine.weight * std::clamp(for_disk, kLeastShare, 1.0F);
  if (share >= 1 || float(loop_.random() % kLots) < share * kLots) return true;
  passed_over_.move({}, {worker});
  return false;
}

/// The candidates take turns, except for those that are crowded or hold unusually much.
WorkerId Placer::least_loaded(std::span<const WorkerId> candidates, WorkerId other_replica) {
  // About as many workers are choosing each candidate at this moment as there are candidates.
  const auto choosers = static_cast<double>(candidates.size());
  const double most_usual = kMostUsualHolding * usual_holding(candidates);
  const auto load = [&](WorkerId worker) {
    const double excess = std::max(0.0, static_cast<double>(layout_.held(worker)) - most_usual);
    const int64_t turns = chosen_.held(worker) + passed_over_.held(worker);
    return std::tuple(crowding(worker), excess + choosers * static_cast<double>(turns));
  };
  return choose_taker(layout_.roster(), candidates, other_replica, ++choices_, load);
}

/// Chooses a backup on the reader's machine, or returns none. It prefers one of the owner's
/// partners. If there is none on that machine, it takes the worker that has the same index there as
/// the owner has on its own machine, so that the workers of one machine load those of the other
/// evenly.
WorkerId Placer::backup_near(WorkerId owner, WorkerId reader) {
  const Roster& roster = layout_.roster();
  if (layout_.copies() == 1 || reader == WorkerId::none || roster.same_rack(owner, reader)) {
    return WorkerId::none;
  }
  const std::vector<WorkerId> partners = roster.partners(owner);
  // Other workers are choosing this reader too. Assume that there are as many of them as this
  // worker may have readers.
  const auto weight = static_cast<int64_t>(std::min(kMaxExtraMachines, partners.size()));
  const auto load = [&](WorkerId worker) {
    return layout_.held(worker) + weight * chosen_.held(worker);
  };
  WorkerId backup = WorkerId::none;
  const double usual_load = usual_holding(partners) + static_cast<double>(chosen_.owned(owner));
  for (const WorkerId partner : partners) {
    if (!roster.same_machine(partner, reader)) continue;
    if (backup == WorkerId::none || load(partner) < load(backup)) backup = partner;
  }
  const int machine = roster.member(reader).machine;
  const bool is_partner = backup != WorkerId::none;
  if (!is_partner) {
    const auto members = roster.members_on(machine);
    backup = members[roster.place_on_machine(owner) % members.size()].id;
  }
  const bool has_room =
      !is_spared(backup) && !is_far_ahead(backup) &&
      static_cast<double>(load(backup)) < usual_load * kReaderSlack + kExtraExtents * weight;
  const bool is_allowed = has_room && (is_partner || (owner == self_ && admit_machine(machine)));
  return is_allowed ? backup : WorkerId::none;
}

/// Without this, a worker that writes for owners everywhere would need a connection to each of
/// their partners. With it, the worker needs one connection to each machine, and the same pairs of
/// machines share data.
WorkerId Placer::counterpart_beside(WorkerId partner) const {
  const Roster& roster = layout_.roster();
  if (roster.same_machine(partner, self_)) return partner;
  const auto members = roster.members_on(roster.member(partner).machine);
  return members[roster.place_on_machine(self_) % members.size()].id;
}

/// In a large store, a *stripe* of consecutive extents gets one backup, so that every worker's map
/// has long ranges. Each worker takes the others to hold as much as it does.
WorkerId Placer::backup_of_stripe(ExtentId extent, WorkerId owner) {
  const auto own =
      static_cast<uint64_t>(std::max<int64_t>(0, layout_.owned(self_) + chosen_.owned(self_)));
  const uint64_t length =
      std::bit_floor(std::min(own * layout_.roster().size() / kFewStripes, kMostStripeExtents));
  if (length <= 1) return backup_for(owner);
  if (stripe_backups_.size() == kRememberedStripes) stripe_backups_.clear();
  const auto [stripe, is_new] =
      stripe_backups_.try_emplace({ExtentId{raw(extent) / length * length}, owner});
  WorkerId& backup = stripe->second;
  if (is_new || (backup != WorkerId::none && (crowding(backup) || !is_quick_enough(backup))))
    backup = backup_for(owner);
  return backup;
}

WorkerId Placer::backup_for(WorkerId owner) {
  if (layout_.copies() == 1) return WorkerId::none;
  std::vector<WorkerId> partners = layout_.roster().partners(owner);
  if (owner != self_) {
    for (WorkerId& partner : partners) partner = counterpart_beside(partner);
  }
  return draw_backup(std::move(partners), owner);
}

/// The turns begin at a random partner, since many writers choose among the same ones.
WorkerId Placer::draw_backup(std::vector<WorkerId> partners, WorkerId owner) {
  std::rotate(partners.begin(), partners.begin() + loop_.random() % partners.size(),
              partners.end());
  for (;;) {
    const WorkerId taker = least_loaded(partners, owner);
    if (takes_its_turn(taker)) return taker;
  }
}

}  // namespace epocharray
