#include "ledger/agent/peer_table.h"

#include <algorithm>
#include <set>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// All launchers of a job hear of its end well within this time of each other.
constexpr Duration kTimeToHearOfEnd = 1s;
/// Among hundreds of hosts, a launcher decides by a sample of this many answers, and does not wait
/// for a true majority.
constexpr size_t kLargestSample = 5;

/// How many voters' hosts may stay silent. Any commit is on a quorum of members. After taking away
/// the silent ones and one with an old disk, one of that quorum must be left.
int silence_allowed(int voters) { return std::max(0, voters / 2 + 1 - 2); }

}  // namespace

bool PeerTable::Entry::is_empty() const {
  return !is_of_previous_job && status.state == LauncherState::searching && !status.has_data;
}

uint64_t PeerTable::Entry::ledger() const {
  return !is_of_previous_job && status.state >= LauncherState::waiting ? status.binding.ledger : 0;
}

std::vector<LauncherStatus> PeerTable::update(const std::vector<std::string>& asked,
                                              std::vector<LauncherStatus> answers, Duration age,
                                              uint64_t own_ledger) {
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
  std::vector<LauncherStatus> believed;
  for (LauncherStatus& answer : answers) {
    // A job that was running before this launcher started may be one that this host is to join. Or
    // it may be the previous one, whose end has reached this host first.
    const bool may_be_ending =
        answer.workers_age_ms * 1ms > age && (age < kTimeToHearOfEnd || !answer.busy);
    const uint64_t ledger = answer.binding.ledger;
    const bool is_previous = ledger != own_ledger && (may_be_ending || ended.contains(ledger));
    entries_[answer.host] = {answer, is_previous};
    if (!is_previous) believed.push_back(std::move(answer));
  }
  return believed;
}

size_t PeerTable::count_believed() const {
  return std::ranges::count_if(entries_,
                               [](const auto& entry) { return !entry.second.is_of_previous_job; });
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
    if (entry.is_of_previous_job)
      return host + " was ending another job, and has not started this one";
    if (entry.status.state < LauncherState::searching) return host + " runs with --rebuild-ledger";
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

bool may_start_without_quorum(const LauncherStatus& self,
                              const std::vector<LauncherStatus>& answers) {
  const std::vector<EtcdMember>& members = self.binding.members;
  const auto own = std::ranges::find(members, self.binding.member_id, &EtcdMember::id);
  if (own == members.end()) return false;
  int voters = 0, silent = 0, silent_voters = 0, ahead = 0;
  for (const EtcdMember& member : members) {
    const LauncherStatus* peer = find_host(answers, member.host);
    silent += peer == nullptr;
    if (member.learner) continue;
    ++voters;
    silent_voters += peer == nullptr;
    if (peer == nullptr || peer->binding.member_id != member.id || member.id == own->id) continue;
    const bool runs = peer->member == MemberState::started || peer->member == MemberState::healthy;
    const bool is_further =
        std::tie(peer->progress, peer->host) > std::tie(self.progress, self.host);
    ahead += runs || (peer->member == MemberState::quarantined && is_further);
  }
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
