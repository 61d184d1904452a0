#include "ownership/placer.h"

#include <algorithm>

namespace epocharray {
namespace {

/// A worker may own this much more than an even share of the arrays, plus a few extents.
constexpr double kShareSlack = 1.25;
constexpr double kExtraExtents = 4;
/// A partner that holds between these multiples of the partners' mean gets an even share of the new
/// backups. A slow machine holds less than others, because they have taken over some of its work.
/// If the backups filled its disk up to theirs, it would be slower still, and all would wait for
/// it.
constexpr double kLeastUsualHolding = 0.7;
constexpr double kMostUsualHolding = 1.1;

}  // namespace

Placer::Placer(Loop& loop, const Layout& layout, WorkerId self, Limits limits)
    : loop_(loop), layout_(layout), self_(self), limits_(std::move(limits)) {}

bool Placer::is_within_share(int64_t extents) const {
  const double share = static_cast<double>(limits_.declared_extents()) / layout_.roster().size();
  return static_cast<double>(extents) < share * kShareSlack + kExtraExtents;
}

bool Placer::has_room_for(int64_t extents) const {
  return is_within_share(extents) && !limits_.disk_is_filling();
}

Placement Placer::choose(WorkerId preferred) {
  if (preferred != WorkerId::none && preferred != self_ &&
      is_within_share(layout_.owned(preferred) + chosen_.owned(preferred))) {
    if (!may_back_up(preferred)) return place_at(preferred);
    chosen_.move({}, {preferred, self_});
    return {preferred, self_};
  }
  const bool has_room = has_room_for(layout_.owned(self_) + chosen_.owned(self_));
  return place_at(has_room ? self_ : lighter_of_two());
}

/// The copy that stays with the writer costs no transfer. But it is kept only if the two machines
/// share data anyway, or the loss of both at once would lose data more often than it does now.
bool Placer::may_back_up(WorkerId owner) {
  if (layout_.copies() == 1 || limits_.disk_is_filling()) return false;
  const Roster& roster = layout_.roster();
  if (partner_machines_.empty())
    partner_machines_ = roster.partner_machines(roster.member(self_).machine);
  return partner_machines_[roster.member(owner).machine];
}

/// What this worker owns may be going to others in this very epoch, as when all pass their parts
/// on. It can't know, so the old and the new are each held to the share, and not their sum.
bool Placer::may_take_over() const {
  return has_room_for(std::max(layout_.owned(self_), chosen_.owned(self_)));
}

Placement Placer::place_at(WorkerId owner) {
  const Placement placement{owner, backup_for(owner)};
  chosen_.move({}, placement);
  return placement;
}

WorkerId Placer::lighter_of_two() {
  const auto& members = layout_.roster().members();
  if (members.size() == 1) return self_;
  const auto another = [&] {
    const size_t step = 1 + loop_.random() % (members.size() - 1);
    return members[(layout_.roster().rank_of(self_) + step) % members.size()].id;
  };
  const auto load = [&](WorkerId worker) { return layout_.held(worker) + chosen_.held(worker); };
  const WorkerId first = another();
  const WorkerId second = another();
  return load(first) <= load(second) ? first : second;
}

WorkerId Placer::backup_for(WorkerId owner) {
  if (layout_.copies() == 1) return WorkerId::none;
  std::vector<WorkerId> partners = layout_.roster().partners(owner);
  // A partner has as many other workers choosing it at this moment as this one has partners.
  const auto crowd = static_cast<double>(partners.size());
  double mean = 0;
  for (const WorkerId partner : partners)
    mean += static_cast<double>(layout_.held(partner)) / crowd;
  const auto load = [&](WorkerId worker) {
    const auto held = static_cast<double>(layout_.held(worker));
    const double usual = std::clamp(held, kLeastUsualHolding * mean, kMostUsualHolding * mean);
    return held - usual + crowd * static_cast<double>(chosen_.held(worker));
  };
  std::rotate(partners.begin(), partners.begin() + loop_.random() % partners.size(),
              partners.end());
  return *std::min_element(partners.begin(), partners.end(),
                           [&](WorkerId a, WorkerId b) { return load(a) < load(b); });
}

}  // namespace epocharray
