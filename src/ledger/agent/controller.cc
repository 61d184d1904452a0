#include "ledger/agent/controller.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/agent/comparison.h"
#include "ledger/agent/peer_table.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Step = Reconfiguration::Step;

constexpr Duration kIdleRoundPeriod = 200ms;
constexpr Duration kBusyRoundPeriod = 20ms;
/// How long after an election the voters get to find the new leader. Reporting them down any sooner
/// would make commits wait needlessly.
constexpr Duration kTimeToFollow = 1s;
/// It counts from the end of the first poll that a voter has missed, so it takes a second miss.
constexpr Duration kUrgentTimeout = 700ms;
/// A launcher reads within this that its member was removed, if it can reach the ledger.
constexpr Duration kTimeToEndMember = 5s;
constexpr int kSparesWanted = 5;
/// The search for spares in other racks may have to ask every host.
constexpr Duration kRackSearchPeriod = 5s;
constexpr int kHostsAskedAtOnce = 16;
constexpr uint64_t kRevisionsKept = 100;

}  // namespace

Controller::Controller(Loop& loop, LedgerEnv& env, const Setup& setup)
    : loop_(loop), env_(env), etcd_(env.local_etcd(setup.ledger)), setup_(setup) {
  scope_.spawn(poll_hosts_forever());
  scope_.spawn(reconcile_forever());
}

Task<> Controller::reconcile_forever() {
  for (Time explain_at = began_ + kTimeToStart;;) {
    bool is_changing = true;
    try {
      is_changing = co_await reconcile();
      explain_at = loop_.now() + kTimeToStart;
    } catch (const std::exception& error) {
      // Mostly an election, or a learner that has not caught up. The next round looks again.
      if (loop_.now() >= explain_at) {
        env_.log(LogLevel::warning,
                 fmt::format("this host leads the ledger, but can't look after it so far: {}",
                             error.what()));
        explain_at = Time::max();
      }
    }
    co_await sleep(loop_, is_changing ? kBusyRoundPeriod : kIdleRoundPeriod);
  }
}

Task<bool> Controller::reconcile() {
  // The linearizable read comes first, so the list of members is at least as new as the status.
  const StatusReading last = co_await etcd_.read_status();
  if (last.term != setup_.term) co_return false;
  std::vector<EtcdMember> members = co_await etcd_.list_members();
  const bool is_early = loop_.now() < began_ + kTimeToFollow;
  co_await refresh(hosts_of(members));
  fill_in_racks(members, last.status);
  const auto has_yet_to_follow = [this](const EtcdMember& member) {
    return !member.learner && hosts_.contains(member.host) &&
           hosts_.at(member.host).member == MemberState::started;
  };
  if (is_early && std::ranges::any_of(members, has_yet_to_follow)) co_return true;
  if (!has_checked_own_member_) co_await check_own_member(members);

  if (std::exchange(status_.members, members) != members) members_changed_at_ = loop_.now();
  status_.wants_seven = last.status.wants_seven;
  status_.tentative = last.status.tentative && !most_hosts_have_joined();
  const Reconfiguration change = plan();
  note_in_status(change);
  if (status_ != last.status) co_await etcd_.write_status(last.revision, status_);

  if (last.latest_revision >= compacted_at_ + kRevisionsKept) {
    compacted_at_ = last.latest_revision;
    co_await etcd_.compact(compacted_at_);
  }
  if (has_polled_hosts_) co_await carry_out(change);
  co_return status_.tentative || status_.reconfiguring || status_.tolerance < 0;
}

void Controller::fill_in_racks(std::vector<EtcdMember>& members, const ClusterStatus& last) const {
  for (EtcdMember& member : members) {
    const auto known = std::ranges::find(last.members, member.host, &EtcdMember::host);
    if (known != last.members.end()) member.rack = known->rack;
    if (hosts_.contains(member.host)) member.rack = hosts_.at(member.host).rack;
  }
}

void Controller::note_in_status(const Reconfiguration& change) {
  const bool is_voter_down = change.healthy_voters < change.voters;
  const bool removes_voter = change.step == Step::remove && !change.member.learner;
  const bool is_likely_to_succeed =
      change.step == Step::promote || removes_voter || !has_failed_before(change.member.host);
  is_replacing_ =
      change.step != Step::none && (is_replacing_ || (is_voter_down && !find_spares().empty()));
  status_.tolerance = change.tolerance();
  status_.healthy_voters = change.healthy_voters;
  status_.hosts_down.clear();
  for (const EtcdMember& member : status_.members) {
    if (!member.learner && down_since_.contains(member.id)) status_.hosts_down.insert(member.host);
  }
  status_.replacing = is_replacing_ || (is_voter_down && !has_polled_hosts_);
  status_.reconfiguring = !has_polled_hosts_ || (change.step != Step::none && is_likely_to_succeed);
  status_.spreading = change.is_lopsided && status_.reconfiguring;
  status_.term = setup_.term;
}

/// Looking for spares has a task of its own, so hosts that are long gone don't delay the news that
/// a voter is down.
Task<> Controller::poll_hosts_forever() {
  for (Time search_at = began_;;) {
    const bool seeks_racks = !setup_.self.rack.empty() && loop_.now() >= search_at;
    const std::vector<std::string> hosts = setup_.known_hosts;
    for (auto next = hosts.begin(); next != hosts.end();) {
      const auto first = next;
      std::ranges::advance(next, kHostsAskedAtOnce, hosts.end());
      const std::vector<std::string> batch(first, next);
      co_await refresh(batch);
      if (seeks_racks && !knows_enough_racks()) continue;
      if (!status_.tentative && std::ssize(find_spares()) >= kSparesWanted) break;
    }
    if (seeks_racks) search_at = loop_.now() + kRackSearchPeriod;
    has_polled_hosts_ = true;
    co_await sleep(loop_, kIdleRoundPeriod);
  }
}

Task<> Controller::refresh(std::vector<std::string> hosts) {
  const LedgerEnv::PollOptions options;
  const uint64_t poll = ++polls_;
  const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  for (const std::string& host : hosts) {
    if (latest_poll_[host] > poll) continue;
    latest_poll_[host] = poll;
    hosts_.erase(host);
  }
  for (const LauncherStatus& answer : answers) {
    if (latest_poll_[answer.host] != poll) continue;
    const bool belongs =
        answer.state >= LauncherState::waiting && answer.binding.ledger == setup_.ledger;
    const bool may_join = answer.binding.ledger == 0 && !is_foreign(setup_.self, answer);
    if (belongs || may_join) hosts_[answer.host] = answer;
  }
}

/// While the ledger would survive no further loss, commits wait for the silent voter's removal.
Duration Controller::timeout_for_voter() const {
  if (setup_.adapts_timeouts && status_.tolerance == 0) return kUrgentTimeout;
  return std::min(setup_.failure_timeout, kTimeToStart);
}

Reconfiguration Controller::plan() {
  std::vector<MemberHealth> members;
  for (const EtcdMember& member : status_.members) members.push_back(health_of(member));
  warn_of_broken_hosts(members);
  const Duration timeout = timeout_for_voter();
  const std::vector<std::string> spares = find_spares();
  for (MemberHealth& each : members)
    each.has_successor = !spares.empty() && !has_failed_before(spares[0]);
  const Reconfiguration change =
      plan_reconfiguration(members, spares, timeout,
                           spares.empty() ? "" : hosts_.at(spares[0]).rack, status_.wants_seven);
  if (change.step == Step::none && change.tolerance() > 0 && !change.is_lopsided)
    failed_launchers_.clear();
  return change;
}

MemberHealth Controller::health_of(const EtcdMember& member) {
  MemberHealth health{.member = member, .leads = member.host == setup_.self.host};
  if (const auto found = hosts_.find(member.host); found != hosts_.end()) {
    const LauncherStatus& host = found->second;
    health.is_leaving = host.is_leaving;
    const bool is_there = host.binding.member_id == member.id && host.member != MemberState::none;
    if (is_there && host.member == MemberState::healthy) {
      down_since_.erase(member.id);
      return health;
    }
    // A new learner's launcher may simply not have heard of it yet.
    health.is_gone = !is_there && (!member.learner || host.binding.member_id == member.id);
    health.is_failing = is_there && host.member == MemberState::failing;
  }
  // The time counts from now and not from the poll, because this launcher may have been paused
  // since.
  const Time now = loop_.now();
  health.down_for = now - down_since_.emplace(member.id, now).first->second;
  return health;
}

/// A running job may yet refuse a host that it did not list, which would leave with its vote.
std::vector<std::string> Controller::find_spares() const {
  std::vector<std::string> spares;
  const bool job_runs = std::ranges::any_of(hosts_, [](const auto& host) {
    return host.second.is_welcome && host.second.busy && !host.second.job_is_over;
  });
  for (const std::string& name : setup_.known_hosts) {
    const auto host = hosts_.find(name);
    if (host == hosts_.end() || !host->second.busy || host->second.job_is_over) continue;
    if (host->second.is_leaving) continue;
    if (std::ranges::count(status_.members, name, &EtcdMember::host) != 0) continue;
    if (job_runs && !host->second.is_welcome && std::ranges::count(setup_.listed_hosts, name) == 0)
      continue;
    spares.push_back(name);
  }
  std::vector<EtcdMember> healthy = status_.members;
  std::erase_if(healthy, [this](const EtcdMember& each) { return down_since_.contains(each.id); });
  std::ranges::stable_sort(spares, {}, [&](const std::string& host) {
    return count_in_rack(healthy, hosts_.at(host).rack);
  });
  // A host that has yet to join may be unable to reach etcd.
  std::ranges::stable_partition(
      spares, [this](const std::string& host) { return hosts_.at(host).binding.ledger != 0; });
  std::ranges::stable_partition(
      spares, [this](const std::string& host) { return !has_failed_before(host); });
  return spares;
}

/// Whether the hosts that have answered could hold all voters and a replacement, two to a rack.
bool Controller::knows_enough_racks() const {
  std::map<std::string_view, int> in_rack;
  const int most = most_voters(int(setup_.known_hosts.size()), status_.wants_seven);
  int places = 0;
  for (const auto& [name, host] : hosts_)
    places += host.rack.empty() || 2 * ++in_rack[host.rack] < most;
  return places > most;
}

/// The failure is held against one launcher process, so a restart gives that host another try.
bool Controller::has_failed_before(const std::string& name) const {
  const auto failed = failed_launchers_.find(name);
  const auto host = hosts_.find(name);
  return failed != failed_launchers_.end() && host != hosts_.end() &&
         failed->second == host->second.launcher;
}

void Controller::warn_of_broken_hosts(std::span<const MemberHealth> members) {
  for (const MemberHealth& health : members) {
    const std::string& host = health.member.host;
    if (!health.down_for) failed_launchers_.erase(host);
    // A host that does not answer is merely down, and gets no warning. Nor does one whose launcher
    // has only just started.
    if (!hosts_.contains(host)) continue;
    const bool is_new = hosts_.at(host).age_ms * 1ms < kTimeToStart;
    if (health.down_for < kTimeToStart || is_new || has_failed_before(host)) continue;
    failed_launchers_[host] = hosts_.at(host).launcher;
    env_.log(
        LogLevel::warning,
        fmt::format(
            "{} can't run a member of the ledger so far. Commits will go on, even if the "
            "ledger would not survive another loss. If that lasts, open the two ports after --port "
            "there. With firewalld, run: {}",
            host, setup_.open_ports_command));
  }
}

/// With --new, two hosts may each make a ledger. Only one of the two can be joined by a majority.
bool Controller::most_hosts_have_joined() const {
  const size_t joined = std::ranges::count_if(setup_.listed_hosts, [this](const std::string& host) {
    return hosts_.contains(host) && hosts_.at(host).binding.ledger == setup_.ledger;
  });
  return 2 * joined > setup_.listed_hosts.size();
}

/// Throws unless another voter bears this member out. A damaged leader must do nothing: its writes
/// of the status would hide that it has lost revisions, and a new member would get its database.
/// Its launcher soon erases it, or lets another lead.
Task<> Controller::check_own_member(std::vector<EtcdMember> members) {
  const std::vector<EtcdMember> others = other_voters(std::move(members), setup_.self.host);
  bool is_sound = others.empty();
  for (const EtcdMember& other : others) {
    if (!hosts_.contains(other.host) || hosts_.at(other.host).member != MemberState::healthy)
      continue;
    const Comparison own =
        co_await compare_members(env_, setup_.ledger, setup_.self.host, other.host);
    if (own == Comparison::unknown || own == Comparison::different) continue;
    is_sound = own != Comparison::worse;
    if (own != Comparison::better) break;
  }
  has_checked_own_member_ = is_sound;
  if (!is_sound) throw std::runtime_error("no other member agrees with this host's");
}

/// A leader that removed itself would leave the ledger without one until an election.
Task<> Controller::hand_over() {
  for (const EtcdMember& member : other_voters(status_.members, setup_.self.host)) {
    if (!health_of(member).is_leaving) co_return co_await etcd_.hand_leadership_to(member.id);
  }
}

Task<> Controller::carry_out(Reconfiguration change) {
  if (change.step == Step::none || change.step == Step::wait) co_return;
  if (change.step != Step::remove) co_await check_own_member(status_.members);
  // The answers behind `change` may be old, if this round waited for a silent host or the launcher
  // was paused. If a member has been lost since, the change could cost the quorum. So ask the hosts
  // that answered once more, and make the change only if the plan is still the same.
  std::vector<std::string> asked = hosts_of(status_.members);
  std::erase_if(asked, [this](const std::string& host) { return !hosts_.contains(host); });
  if (change.step == Step::add) asked.push_back(change.member.host);
  co_await refresh(asked);
  if (plan() != change) co_return;

  const EtcdMember& member = change.member;
  if (change.step == Step::add) {
    // The process of a member that was just removed would take the new id. Its launcher would then
    // start it anew, and etcd panics on a member that lacks what it has acknowledged.
    if (hosts_.at(member.host).member != MemberState::none &&
        loop_.now() < members_changed_at_ + kTimeToEndMember)
      co_return;
    co_await etcd_.add_learner(member.host);
  } else if (change.step == Step::promote) {
    co_await etcd_.promote(member.id);
  } else if (member.host == setup_.self.host && setup_.self.is_leaving) {
    co_await hand_over();
  } else {
    co_await etcd_.remove(member.id);
    if (down_since_.erase(member.id) == 0) co_return;
    env_.log(LogLevel::warning,
             fmt::format("the ledger's member on {} does not answer, and is removed", member.host));
  }
}

}  // namespace epocharray
