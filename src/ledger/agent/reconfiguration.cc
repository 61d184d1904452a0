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

/// How the healthy voters lie in the racks.
class Spread {
 public:
  Spread(std::span<const MemberHealth> members, int most) : most_(most) {
    for (const MemberHealth& health : members) {
      if (!health.member.learner && !health.down_for && !health.is_leaving)
        voters_.push_back(health.member);
    }
    for (const MemberHealth& health : members) {
      if (health.member.learner || health.down_for || health.leads) continue;
      if (crowded_.id == 0 || count(health.member.rack) > count(crowded_.rack))
        crowded_ = health.member;
    }
  }

  /// One in the fullest rack, other than the leader.
  const EtcdMember& crowded() const { return crowded_; }
  bool has_one_too_many() const { return std::ssize(voters_) > most_; }
  bool is_lopsided() const {
    return std::ssize(voters_) >= most_ && 2 * count(crowded_.rack) > most_;
  }
  bool gains_by(const std::string& rack) const {
    return is_lopsided() && !has_one_too_many() && 2 * (count(rack) + 1) < most_;
  }

 private:
  int count(const std::string& rack) const { return count_in_rack(voters_, rack); }

  const int most_;
  std::vector<EtcdMember> voters_;
  EtcdMember crowded_;
};

}  // namespace

Reconfiguration plan_reconfiguration(std::span<const MemberHealth> members,
                                     std::span<const std::string> spares, Duration timeout,
                                     const std::string& rack_of_spare, bool wants_seven) {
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
  const int hosts = staying + (learner != nullptr) + int(spares.size());
  const Spread spread(members, most_voters(hosts, wants_seven));
  const auto next = [&](Step step, const EtcdMember& member = {}) {
    return Reconfiguration{step, member, voters, healthy, spread.is_lopsided()};
  };
  const int tolerance = next(Step::none).tolerance();
  // The ledger has a quorum, or there would be no controller. So if fewer voters seem healthy, our
  // information is wrong, and we change nothing.
  if (tolerance < 0) return next(Step::none);

  const bool can_spread = learner != nullptr ? spread.gains_by(learner->member.rack)
                                             : !spares.empty() && spread.gains_by(rack_of_spare);
  const bool can_grow = can_spread || staying < wanted_voters(hosts, wants_seven);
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
  if (leaver != nullptr && down == nullptr && staying > 0 &&
      (voters > (leaver->has_successor ? 4 : 3) || !can_grow))
    return next(Step::remove, leaver->member);
  if (spread.has_one_too_many()) return next(Step::remove, spread.crowded());
  return can_grow && !spares.empty() ? next(Step::add, {.host = spares[0]}) : next(Step::none);
}

}  // namespace epocharray
