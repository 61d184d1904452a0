#include "sim/launchers/etcd_model.h"

#include <algorithm>

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeat = 100ms;
constexpr Duration kElectionTimeout = 1s;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kHandshakeTimeout = 10s;
constexpr int kPercentDelivered = 85;

uint64_t index_of(const Entry* entry) { return entry == nullptr ? 0 : entry->index; }

std::pair<uint64_t, uint64_t> rank_of(const Entry* entry) {
  return {entry == nullptr ? 0 : entry->term, index_of(entry)};
}

bool log_contains(const Entry* last, const Entry* entry) {
  while (index_of(last) > index_of(entry)) last = last->parent;
  return last == entry;
}

/// As in etcd, a change of members takes effect when it is applied.
template <class Predicate>
bool quorum_of(const MemberFiles& files, Predicate agrees) {
  int voters = 0, votes = 0;
  for (const EtcdMember& member : files.applied->members) {
    voters += !member.learner;
    votes += !member.learner && agrees(member);
  }
  return 2 * votes > voters;
}

}  // namespace

EtcdModel::EtcdModel(World& world, Reaches reaches) : world_(world), reaches_(std::move(reaches)) {
  tick();
}

void EtcdModel::start(const std::string& host, MemberFiles& files, size_t cluster_size) {
  Member& member = members_[host] = {.host = host, .files = &files, .cluster_size = cluster_size};
  member.runs_from = world_.now() + world_.random().latency(100ms);
  postpone_election(member);
}

void EtcdModel::start_new_cluster(const std::string& host, MemberFiles& files) {
  files = {.cluster = world_.random().bits(), .id = world_.random().bits(), .term = 1};
  files.last = files.applied =
      &entries_.emplace_back(Entry{.term = 1, .index = 1, .members = {{files.id, host}}});
  start(host, files, 0);
}

void EtcdModel::kill(const std::string& host) {
  Member* member = member_on(host);
  if (member == nullptr) return;
  member->runs_from = world_.now() + kRestartDelay;
  member->serves = false;
  member->is_failing = true;
  member->has_ended = member->was_noted_healthy;
  *member->files = {.cluster = member->files->cluster};
  member->leader_id = 0;
  postpone_election(*member);
}

void EtcdModel::exit(Member& member) { kill(member.host); }

EtcdModel::Member* EtcdModel::member_on(const std::string& host) {
  const auto found = members_.find(host);
  return found == members_.end() ? nullptr : &found->second;
}

bool EtcdModel::is_up(const Member& member) const {
  return !member.has_ended && world_.now() >= member.runs_from &&
         reaches_(member.host, member.host);
}

EtcdModel::Member* EtcdModel::peer(const Member& from, const EtcdMember& listed) {
  Member* to = member_on(listed.host);
  const bool is_it =
      to != nullptr && to->files->cluster == from.files->cluster && to->files->id == listed.id;
  return is_it && is_up(*to) && reaches_(from.host, to->host) ? to : nullptr;
}

EtcdModel::Member* EtcdModel::serving(const std::string& client, const std::string& host,
                                      uint64_t cluster) {
  Member* member = member_on(host);
  const bool answers =
      member != nullptr && member->serves && is_up(*member) && reaches_(client, host);
  return answers && (cluster == 0 || member->files->cluster == cluster) ? member : nullptr;
}

EtcdModel::Member* EtcdModel::leader_for(const Member& member) {
  const std::vector<EtcdMember>& listed = member.files->applied->members;
  const auto entry = std::ranges::find(listed, member.leader_id, &EtcdMember::id);
  Member* leader = entry == listed.end() ? nullptr : peer(member, *entry);
  if (leader == nullptr || !leader->leads()) return nullptr;
  const MemberFiles& files = *leader->files;
  const bool is_confirmed = quorum_of(files, [&](const EtcdMember& voter) {
    const Member* follower = peer(*leader, voter);
    return follower != nullptr && follower->files->term == files.term;
  });
  return is_confirmed && files.applied->term == files.term ? leader : nullptr;
}

const Entry* EtcdModel::propose(Member& leader, const std::function<bool(Entry&)>& change) {
  MemberFiles& files = *leader.files;
  Entry entry = *files.last;
  entry.parent = files.last;
  entry.term = files.term;
  ++entry.index;
  if (!change(entry)) return nullptr;
  const bool changes_members = entry.members != files.last->members;
  if (changes_members && files.last->members != files.applied->members) return nullptr;
  const Entry* appended = files.last = &entries_.emplace_back(std::move(entry));
  lead(leader);
  return appended;
}

void EtcdModel::hand_leadership(Member& leader, const std::string& to) {
  Member* next = serving(leader.host, to, leader.files->cluster);
  if (next == nullptr) return;
  replicate(leader, *next);
  for (auto& [host, member] : members_) {
    if (member.leader_id == leader.files->id && reaches_(to, host)) member.leader_id = 0;
  }
  campaign(*next);
}

bool EtcdModel::has_applied(const Member& member, const Entry* entry) {
  return log_contains(member.files->applied, entry);
}

void EtcdModel::tick() {
  for (auto& [host, member] : members_) {
    if (!is_up(member)) continue;
    if (member.files->id == 0) boot(member);
    if (member.leads()) lead(member);
    if (world_.now() < member.election_due) continue;
    member.leader_id = 0;
    postpone_election(member);
    if (member.files->applied != nullptr) campaign(member);
  }
  world_.schedule(kHeartbeat, [this] { tick(); });
}

/// A member without files asks the others for the id that was added for its host. One or two of its
/// calls time out if a listed member is paused.
void EtcdModel::boot(Member& member) {
  for (auto& [host, other] : members_) {
    if (serving(member.host, host, 0) == nullptr) continue;
    const std::vector<EtcdMember>& listed = other.files->applied->members;
    const auto own = std::ranges::find(listed, member.host, &EtcdMember::host);
    if (own == listed.end() || other.files->cluster != member.files->cluster) continue;
    if (listed.size() != member.cluster_size) break;
    const auto is_paused = [this](const EtcdMember& peer) {
      return !reaches_(peer.host, peer.host);
    };
    if (std::ranges::any_of(listed, is_paused) &&
        !std::exchange(member.has_waited_for_paused, true)) {
      member.runs_from = world_.now() + kHandshakeTimeout * world_.random().pick({1, 2});
      return;
    }
    member.files->id = own->id;
    return;
  }
  exit(member);
}

void EtcdModel::lead(Member& leader) {
  MemberFiles& files = *leader.files;
  for (const EtcdMember& listed : files.applied->members) {
    Member* follower = peer(leader, listed);
    if (follower == nullptr || follower == &leader) continue;
    if (world_.random().percent(kPercentDelivered)) replicate(leader, *follower);
    if (!leader.leads()) return;
  }
  leader.acknowledged[files.id] = files.last->index;
  for (const Entry* entry = files.last; entry != files.applied && entry->term == files.term;
       entry = entry->parent) {
    const auto has_it = [&](const EtcdMember& voter) {
      return leader.acknowledged[voter.id] >= entry->index;
    };
    if (!quorum_of(files, has_it)) continue;
    files.applied = entry;
    leader.serves = true;
    break;
  }
  if (files.applied->removed.contains(files.id)) return exit(leader);
  const auto is_reached = [&](const EtcdMember& voter) { return peer(leader, voter) != nullptr; };
  if (quorum_of(files, is_reached)) postpone_election(leader);
}

void EtcdModel::replicate(Member& leader, Member& follower) {
  MemberFiles& from = *leader.files;
  MemberFiles& to = *follower.files;
  if (to.term > from.term) {
    from.term = to.term;
    leader.leader_id = 0;
    return;
  }
  to.term = from.term;
  // etcd panics if it lacks what it has acknowledged, or is told to drop what it has applied.
  if (leader.acknowledged[to.id] > index_of(to.last) || !log_contains(from.last, to.applied)) {
    return exit(follower);
  }
  if (to.last == nullptr) {  // A new member gets the leader's database.
    to.is_damaged |= from.is_damaged;
    to.has_changed_record |= from.has_changed_record;
  }
  to.last = from.last;
  if (index_of(from.applied) > index_of(to.applied)) to.applied = from.applied;
  leader.acknowledged[to.id] = to.last->index;
  follower.leader_id = from.id;
  follower.serves |= from.applied->term == from.term;
  postpone_election(follower);
}

void EtcdModel::campaign(Member& candidate) {
  MemberFiles& files = *candidate.files;
  std::vector<Member*> supporters;
  bool may_vote = false;
  for (const EtcdMember& listed : files.applied->members) {
    may_vote |= listed.id == files.id && !listed.learner;
    Member* voter = peer(candidate, listed);
    if (voter == nullptr) continue;
    if (voter->files->applied && voter->files->applied->removed.contains(files.id))
      return exit(candidate);
    const bool follows_another = voter->leader_id != 0 && world_.now() < voter->election_due;
    if (!follows_another && rank_of(voter->files->last) <= rank_of(files.last))
      supporters.push_back(voter);
  }
  const auto supports = [&](const EtcdMember& voter) {
    return std::ranges::count(supporters, voter.host, &Member::host) != 0;
  };
  if (!may_vote || !quorum_of(files, supports)) return;
  for (const Member* voter : supporters) files.term = std::max(files.term, voter->files->term);
  ++files.term;
  for (Member* voter : supporters) {
    voter->files->term = files.term;
    voter->leader_id = 0;
    postpone_election(*voter);
  }
  candidate.leader_id = files.id;
  candidate.acknowledged.clear();
  propose(candidate, [](Entry&) { return true; });
}

void EtcdModel::postpone_election(Member& member) {
  member.election_due = std::max(world_.now(), member.runs_from) +
                        world_.random().between(kElectionTimeout, 2 * kElectionTimeout);
}

}  // namespace epocharray::sim
