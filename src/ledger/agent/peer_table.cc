#include "ledger/agent/peer_table.h"

#include <fmt/format.h>

#include <algorithm>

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

}  // namespace

bool PeerTable::Entry::is_empty() const {
  return is_believed() && status.state == LauncherState::searching && status.store == 0;
}

std::vector<LauncherStatus> PeerTable::update(const std::vector<std::string>& asked,
                                              std::vector<LauncherStatus> answers, Duration age,
                                              const LauncherStatus& self, uint64_t own_ledger) {
  // Forget that a host was empty, unless it says so again. Any other answer is a sign of a store,
  // and is kept until that host itself says otherwise.
  for (const std::string& host : asked) {
    const auto known = entries_.find(host);
    if (known == entries_.end()) continue;
    Entry& entry = known->second;
    entry.is_silent = true;
    if (entry.is_empty() && !entry.status.has_failed) entries_.erase(known);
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
    const bool is_previous = ledger != 0 && ledger != self.binding.ledger &&
                             ((may_be_ending && ledger != own_ledger) || ended.contains(ledger));
    entries_[answer.host] = {answer, is_previous ? Entry::Job::previous : Entry::Job::this_one};
    if (is_foreign(self, answer)) entries_[answer.host].job = Entry::Job::another;
    if (entries_[answer.host].is_believed()) believed.push_back(std::move(answer));
  }
  find_sequels();
  return believed;
}

void PeerTable::find_sequels() {
  std::map<uint64_t, const CommitHistory*> foremost;
  for (const auto& [host, entry] : entries_) {
    const CommitHistory& history = entry.status.history;
    if (entry.store() == 0 || history.empty()) continue;
    const CommitHistory*& best = foremost[entry.store()];
    if (best == nullptr || history.front().second > best->front().second) best = &history;
  }
  with_sequel_.clear();
  for (const auto& [store, history] : foremost) {
    const auto [author, epoch] = history->front();
    for (const auto& [host, other] : entries_) {
      if (other.store() == 0) continue;
      const CommitHistory& later = other.status.history;
      const auto shared = std::ranges::find(later, author, &CommitHistory::value_type::first);
      if (shared != later.end() && shared->second >= epoch &&
          foremost.at(other.store())->front().second > epoch)
        with_sequel_.insert(store);
    }
  }
  // One that has been opened may be further by now, and no second job may begin beside it.
  for (const auto& [host, entry] : entries_) {
    if (entry.status.binding.ledger != 0) with_sequel_.erase(entry.store());
  }
}

bool PeerTable::is_superseded(uint64_t store) const {
  return std::ranges::all_of(entries_, [store](const auto& entry) {
    return entry.second.store() != store || entry.second.status.is_superseded;
  });
}

bool PeerTable::must_heed(uint64_t store, uint64_t other) const {
  return has_successor(store) && !has_sequel(other) && !is_superseded(other);
}

bool PeerTable::is_of_another_job(const std::string& host) const {
  const auto found = entries_.find(host);
  if (found == entries_.end() || found->second.is_believed()) return false;
  const Entry& entry = found->second;
  return entry.job == Entry::Job::another || entry.status.job_is_over || !entry.status.busy;
}

size_t PeerTable::count_believed() const {
  return std::ranges::count_if(entries_,
                               [](const auto& entry) { return entry.second.is_believed(); });
}

size_t PeerTable::sample_size() const { return std::min(listed_.size() / 2 + 1, kLargestSample); }

uint64_t PeerTable::best_known_store() const {
  std::map<uint64_t, int> hosts_by_store{{0, 0}};
  for (const auto& [host, entry] : entries_) hosts_by_store[entry.store()] += entry.store() != 0;
  return std::ranges::max_element(hosts_by_store, {}, [](auto& each) { return each.second; })
      ->first;
}

bool PeerTable::outvotes(uint64_t store) const {
  const size_t others = std::ranges::count_if(entries_, [&](const auto& entry) {
    const uint64_t other = entry.second.store();
    return other != 0 && other != store && !has_sequel(other) && !must_heed(other, store);
  });
  return others >= sample_size() && 2 * others > count_believed();
}

bool PeerTable::is_contested(uint64_t store) const {
  int own = 0, own_at_work = 0, others = 0, others_at_work = 0;
  bool is_outdated = false;
  for (const auto& [host, entry] : entries_) {
    if (entry.store() == 0 || (entry.store() != store && has_sequel(entry.store()))) continue;
    const LauncherStatus& status = entry.status;
    const bool is_own = entry.store() == store;
    ++(is_own ? own : others);
    is_outdated = is_outdated || (!is_own && must_heed(store, entry.store()));
    (is_own ? own_at_work : others_at_work) +=
        status.state == LauncherState::ready && status.busy && !status.job_is_over;
  }
  if (others == 0 || own_at_work >= kHostsToCommit) return false;
  return has_sequel(store) || is_outdated || others_at_work >= kHostsToCommit ||
         own <= others + count_unheard();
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

bool PeerTable::has_last_words() const {
  return count_unheard() == 0 && std::ranges::all_of(listed_, [this](const std::string& host) {
           const Entry& entry = entries_.at(host);
           return !entry.is_silent || entry.status.has_failed;
         });
}

std::string PeerTable::describe_stores() const {
  std::map<uint64_t, std::vector<std::string>> hosts_by_store;
  for (const auto& [host, entry] : entries_) {
    if (entry.store() != 0) hosts_by_store[entry.store()].push_back(host);
  }
  std::vector<std::string> groups;
  for (auto& [store, hosts] : hosts_by_store) {
    if (const size_t count = hosts.size(); count > kMostHostsNamed) {
      hosts.resize(kMostHostsNamed);
      hosts.back() += fmt::format(" and {} more", count - kMostHostsNamed);
    }
    groups.push_back(fmt::format("on {}", fmt::join(hosts, ", ")));
  }
  return fmt::format("there is one store {}", fmt::join(groups, ", and another store "));
}

std::string PeerTable::sign_of_a_store(const std::set<std::string>& hosts) const {
  for (const auto& [host, entry] : entries_) {
    if (entry.is_empty() || !hosts.contains(host)) continue;
    if (entry.job == Entry::Job::another) {
      return fmt::format(
          "{} runs another job, with --dir {}. Wait for its end, leave that host out of --hosts, "
          "or "
          "choose another --port. To add this host to that job, run that job's command here",
          host, entry.status.job.folder);
    }
    if (entry.job == Entry::Job::previous)
      return host + " was ending another job, and has not started this one";
    return host + " has a part of a store. For a new store, start every host with an empty --dir";
  }
  return "";
}

bool is_foreign(const LauncherStatus& self, const LauncherStatus& peer) {
  return (peer.store == 0 || peer.store != self.store) && are_different_jobs(self.job, peer.job);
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

}  // namespace epocharray
