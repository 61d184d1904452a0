#include "ledger/agent/peer_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/free_space.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// All launchers of a job hear of its end well within this time of each other.
constexpr Duration kTimeToHearOfEnd = 1s;
/// Among hundreds of hosts, a launcher decides by a sample of this many answers, and does not wait
/// for a true majority.
constexpr size_t kLargestSample = 5;
/// The workers of one machine alone commit nothing.
constexpr int kHostsToCommit = 2;
constexpr size_t kMostHostsNamed = 8;

/// How many voters' hosts may stay silent. Any commit is on a quorum of members. After taking away
/// the silent ones and one with an old disk, one of that quorum must be left.
int silence_allowed(int voters) { return std::max(0, voters / 2 + 1 - 2); }

const LauncherStatus* find_witness(const LauncherStatus& self,
                                   const std::vector<LauncherStatus>& answers,
                                   const std::string& host) {
  const LauncherStatus* peer = find_host(answers, host);
  if (peer == nullptr || looks_in_the_wrong_place(self, *peer)) return nullptr;
  const uint64_t ledger = peer->binding.ledger;
  return ledger == 0 || ledger == self.binding.ledger ? peer : nullptr;
}

}  // namespace

bool PeerTable::Entry::is_empty() const {
  return is_believed() && status.state == LauncherState::searching && !status.has_data;
}

uint64_t PeerTable::Entry::ledger() const {
  return is_believed() && status.state >= LauncherState::waiting ? status.binding.ledger : 0;
}

std::vector<LauncherStatus> PeerTable::update(const std::vector<std::string>& asked,
                                              std::vector<LauncherStatus> answers, Duration age,
                                              const LauncherStatus& self) {
  // Forget that a host was empty, unless it says so again. Any other answer is a sign of a store,
  // and is kept until that host itself says otherwise.
  for (const std::string& host : asked) {
    const auto known = entries_.find(host);
    if (known != entries_.end() && known->second.is_empty()) entries_.erase(known);
  }
  std::set<uint64_t> ended;
  for (const LauncherStatus& answer : answers) {
    if (answer.job_is_over && answer.workers_age_ms * 1ms > age)
      ended.insert(answer.binding.ledger);
  }
  const uint64_t own_ledger = self.binding.ledger;
  std::vector<LauncherStatus> believed;
  for (LauncherStatus& answer : answers) {
    // A job that was running before this launcher started may be one that this host is to join. Or
    // it may be the previous one, whose end has reached this host first.
    const bool may_be_ending =
        answer.workers_age_ms * 1ms > age && (age < kTimeToHearOfEnd || !answer.busy);
    const uint64_t ledger = answer.binding.ledger;
    const bool is_previous = ledger != own_ledger && (may_be_ending || ended.contains(ledger));
    entries_[answer.host] = {answer, is_previous ? Entry::Job::previous : Entry::Job::this_one};
    if (is_foreign(self, answer)) entries_[answer.host].job = Entry::Job::another;
    if (entries_[answer.host].is_believed()) believed.push_back(std::move(answer));
  }
  return believed;
}

size_t PeerTable::count_believed() const {
  return std::ranges::count_if(entries_,
                               [](const auto& entry) { return entry.second.is_believed(); });
}

size_t PeerTable::sample_size() const { return std::min(listed_.size() / 2 + 1, kLargestSample); }

LedgerBinding PeerTable::best_known_ledger(uint64_t only) const {
  std::map<uint64_t, int> hosts_by_ledger;
  for (const auto& [host, entry] : entries_) ++hosts_by_ledger[entry.ledger()];
  const auto rank = [&](const LedgerBinding& binding) {
    return std::tuple(hosts_by_ledger[binding.ledger], binding.ledger, binding.revision);
  };
  LedgerBinding best;
  for (const auto& [host, entry] : entries_) {
    if (entry.ledger() == 0 || (only != 0 && entry.ledger() != only)) continue;
    if (only == 0 && entry.status.is_copy) continue;
    if (best.ledger == 0 || rank(entry.status.binding) > rank(best)) best = entry.status.binding;
  }
  best.member_id = 0;
  return best;
}

bool PeerTable::outvotes(uint64_t ledger) const {
  const size_t others = std::ranges::count_if(entries_, [ledger](const auto& entry) {
    return entry.second.ledger() != 0 && entry.second.ledger() != ledger;
  });
  return others >= sample_size() && 2 * others > count_believed();
}

bool PeerTable::is_contested(uint64_t ledger) const {
  int own = 0, own_at_work = 0, others = 0, others_at_work = 0;
  for (const auto& [host, entry] : entries_) {
    if (entry.ledger() == 0) continue;
    const LauncherStatus& status = entry.status;
    const bool is_own = entry.ledger() == ledger;
    ++(is_own ? own : others);
    (is_own ? own_at_work : others_at_work) +=
        status.state == LauncherState::ready && status.busy && !status.job_is_over;
  }
  if (others == 0 || own_at_work >= kHostsToCommit) return false;
  return others_at_work >= kHostsToCommit || own <= others + count_unheard();
}

std::set<std::string> PeerTable::folders() const {
  std::set<std::string> folders;
  for (const auto& [host, entry] : entries_) {
    if (entry.is_believed()) folders.insert(entry.status.job.folder);
  }
  return folders;
}

int PeerTable::count_unheard() const {
  return int(std::ranges::count_if(listed_, [this](const std::string& host) {
    return !entries_.contains(host) || !entries_.at(host).is_believed();
  }));
}

std::string PeerTable::describe_stores() const {
  std::map<uint64_t, std::vector<std::string>> hosts_by_ledger;
  for (const auto& [host, entry] : entries_) {
    if (entry.ledger() != 0) hosts_by_ledger[entry.ledger()].push_back(host);
  }
  std::vector<std::string> groups;
  for (auto& [ledger, hosts] : hosts_by_ledger) {
    if (const size_t count = hosts.size(); count > kMostHostsNamed) {
      hosts.resize(kMostHostsNamed);
      hosts.back() += fmt::format(" and {} more", count - kMostHostsNamed);
    }
    groups.push_back(fmt::format("on {}", fmt::join(hosts, ", ")));
  }
  return fmt::format("there is one store {}", fmt::join(groups, ", and another store "));
}

std::vector<std::string> PeerTable::hosts_not_known_empty() const {
  std::vector<std::string> hosts = listed_;
  std::erase_if(hosts, [this](const std::string& host) {
    return entries_.contains(host) && entries_.at(host).is_empty();
  });
  return hosts;
}

std::string PeerTable::sign_of_a_store() const {
  for (const auto& [host, entry] : entries_) {
    if (entry.is_empty()) continue;
    if (entry.job == Entry::Job::another) {
      return fmt::format(
          "{} runs another job, with --dir {}. Wait for its end, leave that host out of --hosts, "
          "or "
          "choose another --port. To add this host to that job, run that job's command here",
          host, entry.status.job.folder);
    }
    if (entry.job == Entry::Job::previous)
      return host + " was ending another job, and has not started this one";
    if (entry.status.state < LauncherState::searching) return host + " runs with --rebuild-ledger";
    if (entry.status.state == LauncherState::creating && tells_of_full_disk(entry.status.obstacle))
      return entry.status.obstacle;
    if (entry.status.is_copy) return host + " has a copy of a store, which needs --rebuild-ledger";
    if (entry.status.state > LauncherState::searching) return host + " has a ledger";
    return host + " has data, but no host that answers knows its ledger";
  }
  return "";
}

const LauncherStatus* PeerTable::first_host() const {
  const auto first = std::ranges::find_if(
      listed_, [this](const std::string& host) { return entries_.contains(host); });
  return first == listed_.end() ? nullptr : &entries_.at(*first).status;
}

bool PeerTable::yields_first_place(const std::string& self) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.status.is_listed_first && entry.first < self;
  });
}

bool is_foreign(const LauncherStatus& self, const LauncherStatus& peer) {
  const bool shares_ledger = peer.binding.ledger != 0 && peer.binding.ledger == self.binding.ledger;
  return !shares_ledger && are_different_jobs(self.job, peer.job);
}

bool may_be_the_job_before(const LauncherStatus& peer, Duration age) {
  return peer.workers_age_ms * 1ms > age && (age < kTimeToHearOfEnd || peer.job_is_over);
}

bool have_parted(const Lineage& one, const Lineage& other) {
  const uint64_t epoch = std::min(one.epoch, other.epoch);
  const auto after_one = one.authors.upper_bound(epoch);
  const auto after_other = other.authors.upper_bound(epoch);
  return one.history == other.history && after_one != one.authors.begin() &&
         after_other != other.authors.begin() &&
         std::prev(after_one)->second != std::prev(after_other)->second;
}

bool may_run_on_a_copy(const LauncherStatus& self, const LauncherStatus& peer) {
  if (peer.second_folder.empty() || peer.binding.ledger != self.binding.ledger) return false;
  if (self.lineage.epoch == 0 || (!peer.has_data && peer.generation == 0)) return false;
  if (peer.job_is_over && peer.member == MemberState::none) return false;
  const auto has_moved = [&](const LauncherStatus& host) {
    const auto recorded = self.recorded_places.find(host.host);
    return recorded != self.recorded_places.end() && recorded->second != host.folder_place;
  };
  // An older version has recorded no places.
  return !self.recorded_places.contains(self.host) || has_moved(self) || has_moved(peer);
}

std::string mix_of_copies(const std::map<std::string, LauncherStatus>& answers) {
  for (const auto& [host, one] : answers) {
    if (!one.has_data || one.second_folder.empty()) continue;
    for (const auto& [other_host, other] : answers) {
      const bool has_store = other.has_data && other.binding.ledger == one.binding.ledger;
      if (has_store && other.second_folder.empty()) return one.second_folder;
    }
  }
  return "";
}

bool looks_in_the_wrong_place(const LauncherStatus& self, const LauncherStatus& peer) {
  const auto recorded = self.recorded_places.find(peer.host);
  const bool has_part = peer.binding.ledger != 0 ||
                        (peer.lineage.history != 0 && peer.lineage.history == self.lineage.history);
  return !has_part && recorded != self.recorded_places.end() &&
         recorded->second != peer.folder_place;
}

std::vector<std::string> without_witness(const LauncherStatus& self,
                                         const std::vector<LauncherStatus>& answers,
                                         std::vector<std::string> hosts) {
  std::erase_if(
      hosts, [&](const std::string& host) { return find_witness(self, answers, host) != nullptr; });
  return hosts;
}

bool is_only_voter(const LauncherStatus& self) {
  return std::ranges::all_of(self.binding.members, [&](const EtcdMember& member) {
    return member.learner || member.id == self.binding.member_id;
  });
}

bool may_start_without_quorum(const LauncherStatus& self,
                              const std::vector<LauncherStatus>& answers, bool is_slow) {
  const std::vector<EtcdMember>& members = self.binding.members;
  const auto own = std::ranges::find(members, self.binding.member_id, &EtcdMember::id);
  if (own == members.end()) return false;
  int voters = 0, silent = 0, silent_voters = 0, ahead = 0;
  for (const EtcdMember& member : members) {
    const LauncherStatus* peer = find_witness(self, answers, member.host);
    silent += peer == nullptr;
    if (member.learner) continue;
    ++voters;
    silent_voters += peer == nullptr;
    if (peer == nullptr || peer->binding.member_id != member.id || member.id == own->id) continue;
    const bool runs = peer->member == MemberState::started || peer->member == MemberState::healthy;
    const bool is_further = std::tie(peer->log_end, peer->host) > std::tie(self.log_end, self.host);
    ahead += runs || (peer->member == MemberState::quarantined && is_further);
  }
  if (is_slow && voters == std::ssize(members))
    ahead -= std::max(0, silence_allowed(voters) - silent);
  // A learner may have been promoted since the list was made. So the limit on silent hosts must
  // hold both with and without counting learners as voters.
  return silent_voters <= silence_allowed(voters) &&
         silent <= silence_allowed(int(members.size())) && (own->learner || ahead <= voters / 2);
}

const LauncherStatus* find_host(const std::vector<LauncherStatus>& answers,
                                const std::string& host) {
  const auto found = std::ranges::find(answers, host, &LauncherStatus::host);
  return found == answers.end() ? nullptr : &*found;
}

std::vector<std::string> hosts_of(const std::vector<EtcdMember>& members) {
  std::vector<std::string> hosts(members.size());
  std::ranges::transform(members, hosts.begin(), &EtcdMember::host);
  return hosts;
}

void merge_into(SavedEpochs& known, const SavedEpochs& more) {
  for (const auto& [history, epoch] : more) known[history] = std::max(known[history], epoch);
}

}  // namespace epocharray
