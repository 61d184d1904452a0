#include "ledger/agent/own_member.h"

#include <fmt/format.h>

#include "ledger/agent/comparison.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbePeriod = 200ms;
constexpr Duration kProbePeriodAtStart = 50ms;
/// How often the member's database is compared with another voter's.
constexpr Duration kComparePeriod = 2s;
constexpr Duration kHangTimeout = 20s;

}  // namespace

OwnMember::OwnMember(Loop& loop, LedgerEnv& env, const Controller::Setup& setup,
                     LastStatus last_status, IsSlow is_slow)
    : loop_(loop),
      env_(env),
      setup_(setup),
      self_(setup.self),
      last_status_(std::move(last_status)) {
  scope_.spawn(watch_forever());
  scope_.spawn(compare_forever());
  scope_.spawn(resign_while_slow(std::move(is_slow)));
}

MemberState OwnMember::state() const {
  const MemberState state = env_.member_state();
  const bool is_healthy = healthy_id_ != 0 && healthy_id_ == self_.binding.member_id;
  return state == MemberState::started && is_healthy ? MemberState::healthy : state;
}

Task<> OwnMember::watch_forever() {
  while (true) {
    std::optional<EtcdApi::Probe> probe;
    try {
      if (state() != MemberState::none) probe = co_await env_.local_etcd(setup_.ledger).probe();
    } catch (const std::exception&) {
      // It is starting, paused or dead.
    }
    note_probe(probe);
    co_await sleep(loop_, state() == MemberState::healthy ? kProbePeriod : kProbePeriodAtStart);
  }
}

void OwnMember::note_probe(const std::optional<EtcdApi::Probe>& probe) {
  const bool is_healthy =
      probe && probe->member_id == self_.binding.member_id && probe->leader_id != 0;
  healthy_id_ = is_healthy ? probe->member_id : 0;
  const bool leads = is_healthy && probe->leader_id == probe->member_id;
  // A member that is only slow to answer may still lead. Its controller checks that in each round.
  if (!leads && (probe || env_.member_state() != MemberState::started)) controller_.reset();
  if (leads && (!controller_ || controller_->term() != probe->term)) {
    setup_.term = probe->term;
    controller_.emplace(loop_, env_, setup_);
  }
  if (is_healthy) env_.note_healthy();

  // A member may be silent because it is waiting for a quorum. But if the ledger answers, there is
  // a quorum, and so a member that stays silent has hung.
  if (probe || last_status_() == nullptr || env_.member_state() != MemberState::started)
    answered_at_ = loop_.now();
  if (loop_.now() - answered_at_ >= kHangTimeout) replace("does not answer");
}

/// Every read and write of the ledger waits for its leader, but not for any one follower. So the
/// member of a slow host keeps its vote.
Task<> OwnMember::resign_while_slow(IsSlow is_slow) {
  while (true) {
    co_await sleep(loop_, kProbePeriod);
    if (!controller_ || !is_slow(self_.host)) continue;
    std::vector<EtcdMember> others = other_voters(self_.binding.members, self_.host);
    std::erase_if(others, [&](const EtcdMember& other) { return is_slow(other.host); });
    if (others.empty()) continue;
    try {
      const uint64_t successor = others[loop_.random() % others.size()].id;
      co_await env_.local_etcd(setup_.ledger).hand_leadership_to(successor);
    } catch (const std::exception&) {
      // That member is down, or this one no longer leads.
    }
  }
}

Task<> OwnMember::compare_forever() {
  while (true) {
    while (state() != MemberState::healthy) co_await sleep(loop_, kProbePeriod);
    try {
      co_await compare();
      co_await check_checksums();
    } catch (const std::exception&) {
      // The member no longer leads.
    }
    co_await sleep(loop_, kComparePeriod);
  }
}

/// A member that has lost writes is ended only on the word of a quorum that agrees. So one damaged
/// member can't get a sound one ended. Failing that, it must at least not lead, so that a sound
/// member's controller can add the members that make such a quorum.
Task<> OwnMember::compare() {
  const LedgerBinding binding = self_.binding;
  const std::vector<EtcdMember> others = other_voters(binding.members, self_.host);
  const size_t first = loop_.random() >> 1;
  for (size_t i = 0; i < others.size(); ++i) {
    const EtcdMember& other = others[(first + i) % others.size()];
    const Comparison own = co_await compare_members(env_, binding.ledger, self_.host, other.host);
    if (own == Comparison::same) co_return;
    if (own == Comparison::unknown || own == Comparison::better) continue;
    const bool is_outvoted = co_await speaks_for_a_quorum(other.host, binding);
    if (self_.binding != binding) co_return;
    if (is_outvoted) co_return replace("has lost revisions, or has a changed value");
    if (own == Comparison::worse && controller_) {
      env_.log(LogLevel::warning,
               "this host's member of the ledger is damaged; letting " + other.host + " lead");
      co_return co_await env_.local_etcd(binding.ledger).hand_leadership_to(other.id);
    }
  }
}

/// A member that fails a checksum needs no other's word. But while the others are no quorum without
/// it, it keeps its vote for as long as a new voter may take.
Task<> OwnMember::check_checksums() {
  const LedgerBinding binding = self_.binding;
  if (state() == MemberState::none) co_return;
  const std::optional<LedgerEnv::Sample> own = co_await env_.sample(self_.host, binding.ledger, 0);
  if (!own || own->is_intact || self_.binding != binding) co_return;
  if (damaged_since_.first != binding.member_id) damaged_since_ = {binding.member_id, loop_.now()};
  const ClusterStatus* status = last_status_();
  const bool is_needed = (status == nullptr || status->tolerance < 1) &&
                         !other_voters(binding.members, self_.host).empty();
  if (!is_needed || loop_.now() >= damaged_since_.second + kTimeToStart)
    replace("has a changed value");
}

/// Whether a quorum of the voters, without this host's, have the same database as that on `host`.
Task<bool> OwnMember::speaks_for_a_quorum(std::string host, LedgerBinding binding) {
  int agreeing = 1;
  const std::vector<EtcdMember> voters = other_voters(binding.members, host);
  for (const EtcdMember& voter : voters) {
    if (voter.host == self_.host) continue;
    const Comparison found = co_await compare_members(env_, binding.ledger, host, voter.host);
    agreeing += found == Comparison::same;
  }
  co_return 2 * agreeing > std::ssize(voters) + 1;
}

void OwnMember::replace(std::string_view finding) {
  env_.log(LogLevel::warning,
           fmt::format("this host's member of the ledger {}; replacing it", finding));
  env_.erase_member();
}

}  // namespace epocharray
