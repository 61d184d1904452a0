#include "launcher/hosts/other_hosts.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "launcher/lost_ledger.h"
#include "monitoring/display/console.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EndTally, finished, outdated, has_result)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EndVerdict, kind, cause)

namespace {

using namespace std::chrono_literals;

/// It gets a new value whenever a host that is left out gets SIGUSR1.
constexpr const char* kStopKey = "/stop";
constexpr const char* kOwnEntriesFolder = "/own-entries/";
constexpr Duration kFirstPause = 25ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kQuietWait = 5s;
constexpr Duration kAnswerLimit = 2s;
constexpr size_t kSampledHosts = 16;

/// A folder of the ledger's keys, in which each host writes at most one, under its own name.
std::string folder_of(const JobEnd& end, std::string_view what) {
  return fmt::format("/ends/{}/{}/", end.barrier.generation, what);
}

/// Whether the workers of `later` have seen the job commit without those of `earlier`.
bool has_gone_on_without(const LauncherStatus& later, const LauncherStatus& earlier) {
  return earlier.generation != 0 && earlier.generation < later.generation &&
         earlier.epoch < later.epoch;
}

/// Whether these hosts have so many of the voters that the ledger can't work without them.
bool deny_a_quorum(const std::vector<LauncherStatus>& hosts, const LedgerBinding& binding) {
  int voters = 0;
  int theirs = 0;
  for (const EtcdMember& member : binding.members) {
    voters += !member.learner;
    theirs += !member.learner && find_host(hosts, member.host) != nullptr;
  }
  return voters != 0 && 2 * theirs >= voters;
}

}  // namespace

Task<EndVerdict> OtherHosts::agree_on_end(JobEnd end, EndTally own, Supervisor::Judge judge) try {
  const std::vector<std::string> first{end.hosts.front()};
  if (first.front() == settings_.host) co_return co_await give_verdict(end, own, judge);
  if (std::ranges::count(end.hosts, settings_.host) != 0) {
    const Duration patience = own.has_result ? Duration() : settings_.unavailable_timeout;
    const std::string tally = Json(own).dump();
    const bool is_told = co_await tell(folder_of(end, "tally"), tally, patience);
    if (!is_told && !own.has_result) co_return EndVerdict{.cause = "the ledger is out of reach"};
  }
  if (own.has_result) co_return judge(own);
  const std::vector<std::string> verdict = co_await hear_from(first, folder_of(end, "verdict"));
  co_return Json::parse(verdict.front()).get<EndVerdict>();
} catch (const std::exception& error) {
  co_return EndVerdict{.cause = error.what()};
}

Task<EndVerdict> OtherHosts::give_verdict(JobEnd end, EndTally tally, Supervisor::Judge judge) {
  std::vector<std::string> others(end.hosts.begin() + 1, end.hosts.end());
  if (tally.has_result) others.clear();
  EndVerdict verdict;
  try {
    const std::vector<std::string> tallies = co_await hear_from(others, folder_of(end, "tally"));
    for (const std::string& each : tallies) tally += Json::parse(each).get<EndTally>();
    verdict = judge(tally);
  } catch (const std::runtime_error& error) {
    verdict.cause = error.what();
  }
  const bool is_awaited = !others.empty() && verdict.kind != EndVerdict::Kind::failed;
  const Duration patience = is_awaited ? settings_.unavailable_timeout : Duration();
  const std::string text = Json(verdict).dump();
  const bool is_told = co_await tell(folder_of(end, "verdict"), text, patience);
  if (!is_told) {
    monitoring::announce(
        LogLevel::warning,
        "the ledger is out of reach, so other hosts may not learn how the job ends");
  }
  co_return verdict;
}

Task<bool> OtherHosts::tell(std::string folder, std::string value, Duration patience) {
  const Time deadline = loop_.now() + patience;
  // The time may run out while this host is paused, so the first failure never counts.
  for (bool is_first_try = true;; is_first_try = false) {
    try {
      co_await env_.write_key(agent_.binding(), folder + settings_.host, value);
      co_return true;
    } catch (const std::runtime_error&) {
      if (!is_first_try && loop_.now() >= deadline) co_return false;
    }
    co_await sleep(loop_, kFirstPause);
  }
}

/// The program may work on for hours after the job, so this waits for as long as the launchers of
/// those hosts say that it does.
Task<std::vector<std::string>> OtherHosts::hear_from(std::vector<std::string> hosts,
                                                     std::string folder) {
  const LedgerEnv::PollOptions options{.timeout = kAnswerLimit};
  const Time began = loop_.now();
  Time heard_at = began;
  bool has_explained = false;
  std::vector<std::string> values;
  for (Duration pause = kFirstPause; !hosts.empty();
       pause = std::min(pause * 3 / 2, kLongestPause)) {
    // One host at a time is watched, since all of them are needed.
    const std::vector<std::string> watched{hosts.front()};
    bool has_ended = false, is_working = false;
    if (pause == kLongestPause) {
      const std::vector<LauncherStatus> answers = co_await env_.poll(watched, options);
      has_ended = answers.empty() ? env_.has_refused(watched[0])
                                  : !answers[0].busy || !shares_ledger(answers[0]);
      is_working = !has_ended && !answers.empty() && answers[0].job_is_over;
    }
    // A launcher writes its key before it ends, so the ledger is asked last.
    try {
      const auto keys = co_await env_.read_keys_in(agent_.binding(), folder);
      std::erase_if(hosts, [&](const std::string& host) {
        if (keys.contains(host)) values.push_back(keys.at(host));
        return keys.contains(host);
      });
      if (hosts.empty()) break;
      if (hosts.front() != watched[0]) has_ended = false, is_working = true;
    } catch (const std::runtime_error&) {
      has_ended = is_working = false;
    }
    if (is_working) heard_at = loop_.now();
    if (has_ended)
      throw std::runtime_error(fmt::format("the launcher on {} has failed or was lost", hosts[0]));
    if (loop_.now() - heard_at >= settings_.unavailable_timeout && pause == kLongestPause) {
      throw std::runtime_error(
          fmt::format("there is no word of how the program has ended on {}", hosts[0]));
    }
    if (loop_.now() - began >= kQuietWait && !std::exchange(has_explained, true)) {
      monitoring::announce(LogLevel::info,
                           fmt::format("waiting for the program to end on {}", hosts[0]));
    }
    co_await sleep(loop_, pause);
  }
  co_return values;
}

Task<bool> OtherHosts::ask_to_stop() {
  try {
    co_await env_.write_key(agent_.binding(), kStopKey, std::to_string(loop_.random()));
    co_return true;
  } catch (const std::exception&) {
    co_return false;
  }
}

Task<std::optional<bool>> OtherHosts::is_asked_to_stop() {
  try {
    const std::string value = co_await env_.read_key(agent_.binding(), kStopKey);
    co_return std::exchange(last_stop_, value).value_or(value) != value && !value.empty();
  } catch (const std::exception&) {
    co_return std::nullopt;
  }
}

Task<bool> OtherHosts::tell_own_entries(std::string entries) {
  return tell(kOwnEntriesFolder, std::move(entries), Duration());
}

Task<std::string> OtherHosts::hear_own_entries() try {
  const auto by_host = co_await env_.read_keys_in(agent_.binding(), kOwnEntriesFolder);
  std::string all;
  for (const auto& [host, entries] : by_host) all += entries;
  co_return all;
} catch (const std::runtime_error&) {
  co_return "";
}

/// The hosts of the ledger's members, and an even sample of all hosts.
std::vector<std::string> OtherHosts::witnesses() const {
  std::vector<std::string> hosts = hosts_of(agent_.binding().members);
  const std::vector<std::string>& known = agent_.known_hosts();
  const size_t step = (known.size() + kSampledHosts - 1) / kSampledHosts;
  for (size_t index = 0; index < known.size(); index += step) hosts.push_back(known[index]);
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  return hosts;
}

/// A launcher that was stopped alone says so too, so none may be at work. Only the hosts of the
/// latest generation count, since the workers of others may be paused too.
Task<bool> OtherHosts::has_ended_since(uint64_t generation) {
  const std::vector<std::string> hosts = witnesses();
  const LedgerEnv::PollOptions options{.timeout = kAnswerLimit};
  std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  std::erase_if(answers, [&](const LauncherStatus& one) {
    return !shares_ledger(one) || one.host == settings_.host;
  });
  for (const LauncherStatus& one : answers) generation = std::max(generation, one.generation);
  std::erase_if(answers, [&](const LauncherStatus& one) { return one.generation < generation; });
  co_return std::ranges::any_of(answers, &LauncherStatus::job_is_over) &&
      std::ranges::none_of(answers, &LauncherStatus::is_at_work);
}

/// This host's launcher is asked like any other.
Task<OtherHosts::Survey> OtherHosts::ask(std::vector<std::string> hosts) {
  if (std::ranges::count(hosts, settings_.host) == 0) hosts.push_back(settings_.host);
  const LedgerEnv::PollOptions options{.timeout = kAnswerLimit};
  const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  Survey survey;
  std::ranges::copy_if(hosts, std::back_inserter(survey.silent), [&](const std::string& host) {
    return host != settings_.host && find_host(answers, host) == nullptr && !env_.has_refused(host);
  });
  size_t in_reach = hosts.size() - survey.silent.size();
  const std::string& rack = settings_.rack;
  std::set<std::string> other_racks;
  for (const EtcdMember& member : agent_.binding().members)
    other_racks.insert(member.rack.empty() ? member.host : member.rack);
  other_racks.erase(rack);
  const bool can_spare_rack = !rack.empty() && other_racks.size() >= 2;
  for (const LauncherStatus& one : answers) {
    if (!shares_ledger(one)) continue;
    if (one.is_at_work && one.host != settings_.host) survey.at_work = one.host;
    const bool is_rack_mate = can_spare_rack && one.rack == rack && one.host != settings_.host;
    in_reach -= is_rack_mate || std::ranges::any_of(answers, [&](const LauncherStatus& other) {
                  return shares_ledger(other) && has_gone_on_without(other, one) &&
                         !deny_a_quorum(answers, other.binding);
                });
  }
  // One machine or rack commits nothing, and the job can't do without several at once.
  survey.may_go_on_unheard = survey.silent.size() >= 2 && in_reach == 1;
  co_return survey;
}

void OtherHosts::explain_wait(const Survey& survey, const std::string& trouble) {
  const std::string where =
      survey.at_work.empty() ? "No other host of the job answers, and it may be going on there"
                             : fmt::format("The job goes on, on {} among others", survey.at_work);
  monitoring::announce(
      LogLevel::warning,
      fmt::format("{}. {}. This host keeps trying to rejoin, until you stop it", trouble, where));
}

Task<bool> OtherHosts::is_worth_waiting() {
  const Survey survey = co_await ask(witnesses());
  if (!survey.at_work.empty()) explain_wait(survey, "the ledger does not answer");
  co_return !survey.at_work.empty();
}

/// After a cut, the ledger gets the whole timeout again.
Task<std::optional<std::string>> OtherHosts::why_give_up(std::string trouble) {
  Survey survey = co_await ask(witnesses());
  if (survey.may_go_on_unheard && agent_.known_hosts().size() > kSampledHosts)
    survey = co_await ask(agent_.known_hosts());
  if (survey.may_go_on_unheard || !survey.at_work.empty()) {
    if (loop_.now() >= patient_until_) explain_wait(survey, trouble);
    patient_until_ = loop_.now() + settings_.unavailable_timeout + 2 * kAnswerLimit;
  }
  if (loop_.now() < patient_until_) {
    co_await sleep(loop_, kLongestPause);
    co_return std::nullopt;
  }
  const std::vector<std::string> members = hosts_of(agent_.binding().members);
  std::vector<std::string>& silent = survey.silent;
  std::erase_if(silent, [&](const auto& host) { return std::ranges::count(members, host) == 0; });
  if (silent.empty() || 2 * silent.size() < members.size()) co_return trouble;
  co_return fmt::format("{}. {} {}", trouble, kSilentMembers, fmt::join(silent, ", "));
}

}  // namespace epocharray
