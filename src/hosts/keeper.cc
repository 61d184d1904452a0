#include "hosts/keeper.h"

#include <fmt/format.h>

#include <algorithm>

#include "launch/announce.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr HttpClient::Limits kProbeLimits{1s, 1s};
constexpr size_t kIdleProbes = 8;
/// Commits wait meanwhile, so a long failure timeout doesn't stretch this any further.
constexpr Duration kLongestPatience = 10s;
constexpr Duration kBarredFor = 5min;
constexpr size_t kHostsAskedAtOnce = 16;
/// To get from one voter to three.
constexpr size_t kSparesNeeded = 2;
constexpr uint64_t kRevisionsKept = 100;

uint64_t id_in(const Json& status) { return etcd::number_at(status.at("header"), "member_id"); }

Bulletin next_bulletin(uint64_t ledger, const BulletinReading& last,
                       const std::vector<MemberHealth>& members, const Mending& mending) {
  Bulletin bulletin{.ledger = ledger,
                    .founded = last.bulletin.founded,
                    .slack = mending.slack,
                    .wants_host = mending.wants_host,
                    .term = last.term};
  for (const MemberHealth& health : members) bulletin.members.push_back(health.member);
  return bulletin;
}

}  // namespace

Keeper::Keeper(RealLoop& loop, const HostList& hosts, const Tls& tls, Surveyor& surveyor,
               Duration failure_timeout)
    : loop_(loop),
      hosts_(hosts),
      surveyor_(surveyor),
      rules_{wanted_voters(hosts.hosts.size()), std::min(failure_timeout, kLongestPatience)},
      probes_(loop, tls, kIdleProbes),
      leader_(loop, tls) {
  leader_.set_endpoints({hosts.etcd_client_url(hosts.self).text()});
}

Task<bool> Keeper::do_round(uint64_t ledger, std::vector<std::string> known_hosts) {
  const std::optional<Json> own = co_await status_at(hosts_.self);
  if (!own || etcd::number_at(*own, "leader") != id_in(*own)) {
    silent_since_.clear();
    host_on_trial_.clear();
    co_return false;
  }
  // The linearizable read comes first: the list of members is then at least as new as the bulletin.
  const BulletinReading last = co_await read_bulletin(leader_);
  if (last.revision != 0) ledger = last.bulletin.ledger;
  const std::vector<MemberHealth> members = co_await examine_members();
  const auto is_being_removed = [this](const MemberHealth& health) {
    return health.member.id == being_removed_->id;
  };
  if (being_removed_ && std::ranges::none_of(members, is_being_removed)) announce_removal();
  Candidates hosts;
  if (needs_spares(members, rules_)) hosts = co_await find_candidates(ledger, known_hosts, members);
  const Mending mending = plan_mending(members, hosts.spares, rules_, hosts.barred);
  // Silence counts only from when there is a spare host. One that wakes from a pause answers as a
  // spare a moment before its member does, which would otherwise be removed at once.
  if (mending.wants_host) silent_since_.clear();

  Bulletin bulletin = next_bulletin(ledger, last, members, mending);
  if (!bulletin.founded && last.bulletin.slack) {
    bulletin.founded = co_await most_have_adopted(ledger);
  }
  if (bulletin != last.bulletin) co_await publish_bulletin(leader_, last, bulletin);

  co_await compact(last.latest_revision);
  if (mending.step == Mending::Step::none) co_return !bulletin.founded;
  // The round may have been long, or paused. A keeper that has lost office must not act on it.
  const BulletinReading now = co_await read_bulletin(leader_);
  if (now.term != etcd::number_at(*own, "raftTerm")) co_return true;
  if (mending.step == Mending::Step::remove && !mending.member.learner) {
    // Nor must it count on a voter that was lost meanwhile: the quorum would be gone for good.
    const bool unchanged = co_await are_still_healthy(members);
    if (!unchanged) co_return true;
  }
  co_await carry_out(mending, !bulletin.founded);
  co_return true;
}

Task<bool> Keeper::are_still_healthy(std::vector<MemberHealth> members) {
  const auto is_silent = [](const MemberHealth& health) { return health.silent_for.has_value(); };
  std::erase_if(members, is_silent);
  TaskGroup examining(loop_);
  for (MemberHealth& health : members) examining.spawn(examine(health));
  co_await examining.wait();
  co_return std::ranges::none_of(members, is_silent);
}

Task<std::optional<Json>> Keeper::status_at(std::string host) {
  try {
    const Url url = hosts_.etcd_client_url(host);
    const HttpResponse response =
        co_await probes_.post(url, "/v3/maintenance/status", "{}", kProbeLimits);
    co_return etcd::parse_reply(response);
  } catch (const std::runtime_error&) {
    co_return std::nullopt;
  }
}

Task<std::vector<MemberHealth>> Keeper::examine_members() {
  const Json list = co_await leader_.call("cluster/member/list", Json::object());
  std::vector<MemberHealth> members;
  for (const Json& entry : list.at("members")) {
    members.push_back({{.id = etcd::number_at(entry, "ID"),
                        .host = Url::parse(entry.at("peerURLs").at(0)).host,
                        .learner = entry.value("isLearner", false)}});
    MemberHealth& health = members.back();
    health.on_trial = health.member.learner && health.member.host == host_on_trial_;
  }
  TaskGroup examining(loop_);
  for (MemberHealth& health : members) examining.spawn(examine(health));
  co_await examining.wait();
  co_return members;
}

Task<> Keeper::examine(MemberHealth& health) {
  const std::optional<Json> status = co_await status_at(health.member.host);
  if (status && id_in(*status) == health.member.id && etcd::number_at(*status, "leader") != 0) {
    silent_since_.erase(health.member.id);
  } else {
    // Not from when it was asked: it may be this launcher that was paused in between.
    const Time now = loop_.now();
    health.silent_for = now - silent_since_.emplace(health.member.id, now).first->second;
  }
}

Task<Keeper::Candidates> Keeper::find_candidates(uint64_t ledger, std::vector<std::string> hosts,
                                                 const std::vector<MemberHealth>& members) {
  // A silent member's own host comes last. Its launcher answers if only the member's data is lost.
  for (const MemberHealth& health : members) {
    std::erase(hosts, health.member.host);
    if (health.silent_for) hosts.push_back(health.member.host);
  }

  Candidates found;
  for (auto next = hosts.begin(); next != hosts.end() && found.spares.size() < kSparesNeeded;) {
    const auto first = next;
    std::ranges::advance(next, kHostsAskedAtOnce, hosts.end());
    const std::vector<std::string> batch(first, next);
    const std::vector<Inventory> answers = co_await surveyor_.survey(batch);
    for (const Inventory& answer : answers) {
      const bool would_follow = answer.ledger == ledger || (!answer.adopted && !answer.undecided);
      if (!answer.busy || !would_follow) continue;
      (is_barred(answer) ? found.barred : found.spares).push_back(answer.host);
    }
  }
  co_return found;
}

bool Keeper::is_barred(const Inventory& host) const {
  const auto bar = barred_at_.find(host.host);
  if (bar == barred_at_.end()) return false;
  // A launcher that was started since then deserves a try of its own.
  return loop_.now() - bar->second < std::min<Duration>(kBarredFor, host.age_ms * 1ms);
}

Task<bool> Keeper::most_have_adopted(uint64_t ledger) {
  std::set<std::string>& adopters = adopters_[ledger];
  std::vector<std::string> asked = hosts_.hosts;
  std::erase_if(asked, [&](const std::string& host) { return adopters.contains(host); });
  const std::vector<Inventory> answers = co_await surveyor_.survey(asked);
  for (const Inventory& answer : answers) {
    if (answer.adopted && answer.ledger == ledger) adopters.insert(answer.host);
  }
  co_return hosts_.is_majority(adopters.size());
}

Task<> Keeper::carry_out(const Mending& mending, bool quietly) {
  const EtcdMember& member = mending.member;
  if (mending.step == Mending::Step::add) co_return co_await add_learner(mending);
  if (mending.step == Mending::Step::remove) co_return co_await remove(member);
  Json request;
  request["ID"] = std::to_string(member.id);
  // Refused until it has caught up.
  co_await leader_.call_once("cluster/member/promote", request);
  barred_at_.erase(member.host);
  if (!quietly) announce(fmt::format("{} now holds a member of the ledger", member.host));
}

Task<> Keeper::add_learner(const Mending& mending) {
  const std::string& host = mending.member.host;
  host_on_trial_ = mending.on_trial ? host : "";
  Json request;
  request["peerURLs"][0] = hosts_.etcd_peer_url(host).text();
  request["isLearner"] = true;
  co_await leader_.call_once("cluster/member/add", request);
  if (!mending.on_trial) co_return;
  announce(fmt::format(
      "warning: {} can't run a member of the ledger (are ports {} and {} open?). Until it can, "
      "commits go on with a ledger that would not survive the loss of another machine",
      host, hosts_.etcd_client_url(host).port, hosts_.etcd_peer_url(host).port));
}

Task<> Keeper::remove(EtcdMember member) {
  Json request;
  request["ID"] = std::to_string(member.id);
  being_removed_ = member;
  co_await leader_.call_once("cluster/member/remove", request);
  announce_removal();
  silent_since_.erase(member.id);
  // One on trial only makes room for a learner that commits will wait for, perhaps on that host.
  if (!member.learner || member.host == host_on_trial_) co_return;
  // Commits go on without slack while the only spare is barred. So bar only a host that is there
  // and still can't run a member, and not one that happened to be down.
  const std::vector<std::string> asked{member.host};
  const std::vector<Inventory> answers = co_await surveyor_.survey(asked);
  if (!answers.empty()) barred_at_[member.host] = loop_.now();
}

void Keeper::announce_removal() {
  announce(fmt::format("the ledger's member on {} does not answer, and is removed",
                       being_removed_->host));
  being_removed_.reset();
}

Task<> Keeper::compact(uint64_t latest_revision) {
  if (latest_revision < compacted_at_ + kRevisionsKept) co_return;
  compacted_at_ = latest_revision;
  Json request;
  request["revision"] = std::to_string(latest_revision);
  co_await leader_.call_once("kv/compaction", request);
}

}  // namespace epocharray
