#include "ledger/agent/reconfiguration.h"

namespace epocharray {
namespace {

using Step = Reconfiguration::Step;

bool is_worse(const MemberHealth& a, const MemberHealth& b) {
  return std::tie(a.is_gone, a.down_for) > std::tie(b.is_gone, b.down_for);
}

/// A learner gets three times as long to start while a voter is down. A new etcd process makes two
/// calls to the listed members, and each waits 10 s for a member that is paused.
Step step_for_learner(const MemberHealth& learner, bool is_a_voter_down) {
  if (learner.is_leaving) return Step::remove;
  if (!learner.down_for) return Step::promote;
  const Duration limit = kTimeToStart * (is_a_voter_down ? 3 : 1);
  return learner.is_gone || learner.down_for >= limit ? Step::remove : Step::wait;
}

}  // namespace

Reconfiguration plan_reconfiguration(std::span<const MemberHealth> members,
                                     std::span<const std::string> spares, Duration timeout) {
  int voters = 0, healthy = 0, staying = 0;
  const MemberHealth* leaver = nullptr;
  const MemberHealth* learner = nullptr;
  const MemberHealth* down = nullptr;
  for (const MemberHealth& health : members) {
    if (health.member.learner) learner = &health;
    if (health.member.learner) continue;
    ++voters;
    healthy += !health.down_for;
    if (!health.down_for && !health.is_leaving) ++staying;
    if (!health.down_for && health.is_leaving) leaver = &health;
    if (health.down_for && (down == nullptr || is_worse(health, *down))) down = &health;
  }
  const auto next = [&](Step step, const EtcdMember& member = {}) {
    return Reconfiguration{step, member, voters, healthy};
  };
  const int tolerance = next(Step::none).tolerance();
  // The ledger has a quorum, or there would be no controller. So if fewer voters seem healthy, our
  // information is wrong, and we change nothing.
  if (tolerance < 0) return next(Step::none);

  const bool can_grow = staying < wanted_voters(staying + (learner != nullptr) + spares.size());
  const bool may_remove = down != nullptr && (voters > 3 || down->is_gone || down->is_failing);
  const bool must_remove =
      may_remove && (down->is_gone || down->down_for >= timeout * (tolerance > 0 ? 3 : 1));
  if (learner != nullptr) {
    // A learner can't join if the list changes while it starts, so it gives way to a removal.
    const bool is_in_the_way = !can_grow || (must_remove && learner->down_for);
    return next(is_in_the_way ? Step::remove : step_for_learner(*learner, down != nullptr),
                learner->member);
  }
  if (may_remove) return next(must_remove ? Step::remove : Step::wait, down->member);
  if (leaver != nullptr && down == nullptr && staying > 0 && (voters > 3 || !can_grow))
    return next(Step::remove, leaver->member);
  return can_grow ? next(Step::add, {.host = spares[0]}) : next(Step::none);
}

}  // namespace epocharray
