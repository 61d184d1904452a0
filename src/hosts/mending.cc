#include "hosts/mending.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLargeCluster = 20;
constexpr int kFewestForSlack = 3;
/// While no commit waits for it, a member that may be only overloaded is worth more time.
constexpr int kPatiencesWithSlack = 3;
/// A learner's host has to notice, and start it.
constexpr Duration kLearnerPatience = 10s;

struct Census {
  explicit Census(std::span<const MemberHealth> members) {
    for (const MemberHealth& health : members) {
      if (health.member.learner) {
        learner = &health;
        continue;
      }
      ++voters;
      if (!health.silent_for) {
        ++healthy_voters;
      } else if (longest_silent == nullptr || health.silent_for > longest_silent->silent_for) {
        longest_silent = &health;
      }
    }
  }
  bool survives_a_loss() const { return healthy_voters - 1 > voters / 2; }
  /// Otherwise the one to be removed may be just the one that a quorum still rests on.
  bool can_spare_a_silent_voter() const { return healthy_voters > (voters - 1) / 2; }

  int voters = 0;
  int healthy_voters = 0;
  const MemberHealth* learner = nullptr;
  const MemberHealth* longest_silent = nullptr;
};

}  // namespace

int wanted_voters(size_t hosts) { return hosts >= kLargeCluster ? 5 : kFewestForSlack; }

bool needs_spares(std::span<const MemberHealth> members, const MendingRules& rules) {
  const Census census(members);
  if (census.learner != nullptr) return census.learner->on_trial && census.learner->silent_for;
  return census.healthy_voters < census.voters || census.voters < rules.wanted_voters;
}

Mending plan_mending(std::span<const MemberHealth> members, std::span<const std::string> spares,
                     const MendingRules& rules, std::span<const std::string> barred) {
  using enum Mending::Step;
  const Census census(members);
  const bool slack = census.survives_a_loss();
  if (const MemberHealth* learner = census.learner) {
    if (!learner->silent_for) return {promote, learner->member, slack};
    if (learner->on_trial && spares.empty()) return {.slack = true, .wants_host = true};
    const bool is_due = learner->on_trial || learner->silent_for >= kLearnerPatience;
    return {is_due ? remove : none, learner->member, slack};
  }
  if (const MemberHealth* silent = census.longest_silent) {
    // Two voters are no safer than two of three, and the third may yet come back.
    if (spares.empty() && census.voters <= kFewestForSlack) {
      return {.slack = true, .wants_host = true};
    }
    const Duration patience = rules.patience * (slack ? kPatiencesWithSlack : 1);
    const bool is_due = silent->silent_for >= patience && census.can_spare_a_silent_voter();
    return {is_due ? remove : none, silent->member, slack};
  }
  // Two voters are less safe than one.
  const bool can_grow = !spares.empty() && census.voters + std::ssize(spares) >= kFewestForSlack;
  if (census.voters < rules.wanted_voters && can_grow) return {add, {.host = spares[0]}, slack};
  const bool wants_host = census.voters + 1 == kFewestForSlack;
  if (!wants_host || barred.empty()) return {.slack = true, .wants_host = wants_host};
  return {.step = add,
          .member = {.host = barred[0]},
          .slack = true,
          .wants_host = true,
          .on_trial = true};
}

}  // namespace epocharray
