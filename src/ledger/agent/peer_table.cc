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
  std::erase_if(answers, [this](const auto& answer) { return given_up_.contains(answer.store); });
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
  return believed;
}

void PeerTable::pass_over(std::set<uint64_t> given_up) {
  given_up_ = std::move(given_up);
  std::erase_if(entries_, [this](const auto& entry) {
    return given_up_.contains(entry.second.status.store);
  });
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
  const auto weight = [this](auto& each) { return std::pair(is_at_work(each.first), each.second); };
  return std::ranges::max_element(hosts_by_store, {}, weight)->first;
}

bool PeerTable::has_store(uint64_t store) const {
  const auto has_it = [store](const auto& entry) { return entry.second.store() == store; };
  return store != 0 && std::ranges::any_of(entries_, has_it);
}

bool PeerTable::is_at_work(uint64_t store) const {
  const auto works_on_it = [store](const auto& entry) {
    const LauncherStatus& status = entry.second.status;
    return entry.second.store() == store && status.state == LauncherState::ready && status.busy &&
           !status.job_is_over;
  };
  return store != 0 && std::ranges::count_if(entries_, works_on_it) >= kHostsToCommit;
}

bool PeerTable::is_contested(uint64_t store) const {
  const auto has_another = [store](const auto& entry) {
    return entry.second.store() != 0 && entry.second.store() != store;
  };
  return std::ranges::any_of(entries_, has_another) && !is_at_work(store);
}

std::set<std::string> PeerTable::folders() const {
  std::set<std::string> folders;
  for (const auto& [host, entry] : entries_) {
    if (entry.is_believed()) folders.insert(entry.status.job.folder);
  }
  return folders;
}

bool PeerTable::has_last_words() const {
  return std::ranges::all_of(listed_, [this](const std::string& host) {
    const auto found = entries_.find(host);
    return found != entries_.end() && found->second.is_believed() &&
           (!found->second.is_silent || found->second.status.has_failed);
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
