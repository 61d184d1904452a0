#include "launcher/hosts/other_hosts.h"

#include <fmt/format.h>

#include "launcher/lost_ledger.h"
#include "monitoring/display/console.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// It holds the last generation of the latest job that has succeeded on the host of its rank 0.
constexpr const char* kSuccessKey = "/succeeded";
/// It gets a new value whenever a host that is left out gets SIGUSR1.
constexpr const char* kStopKey = "/stop";
constexpr int kTriesToRecord = 3;
constexpr Duration kFirstPause = 25ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kQuietWait = 5s;
constexpr Duration kAnswerLimit = 2s;
constexpr size_t kSampledHosts = 16;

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

Task<> OtherHosts::record_success(JobEnd end) {
  for (int tries = 1;; ++tries) {
    try {
      co_await env_.write_key(agent_.binding(), kSuccessKey, std::to_string(end.generation));
      co_return;
    } catch (const std::exception& error) {
      if (tries < kTriesToRecord) continue;
      monitoring::announce(
          LogLevel::warning,
          fmt::format("the job has succeeded, but other hosts may not learn that: {}",
                      error.what()));
      co_return;
    }
  }
}

Task<std::optional<bool>> OtherHosts::has_succeeded(JobEnd end) {
  try {
    const std::string value = co_await env_.read_key(agent_.binding(), kSuccessKey);
    co_return value == std::to_string(end.generation);
  } catch (const std::exception&) {
    co_return std::nullopt;
  }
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

/// The program may work on for hours after the job, so this waits for as long as that host's
/// launcher says that it does.
Task<std::optional<std::string>> OtherHosts::await_rank_zero(JobEnd end) {
  const std::vector<std::string> hosts{end.rank_zero_host};
  const LedgerEnv::PollOptions options{.timeout = kAnswerLimit};
  const Time began = loop_.now();
  Time heard_at = began;
  bool has_explained = false;
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    bool has_ended = false;
    if (pause == kLongestPause) {
      const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
      has_ended = answers.empty() ? env_.has_refused(hosts[0])
                                  : !answers[0].busy || !shares_ledger(answers[0]);
      if (!has_ended && !answers.empty() && answers[0].job_is_over) heard_at = loop_.now();
    }
    // That launcher records its success before it ends, so the ledger is asked last.
    const std::optional<bool> succeeded = co_await has_succeeded(end);
    if (succeeded.value_or(false)) co_return std::nullopt;
    if (has_ended && succeeded.has_value()) {
      co_return fmt::format("the launcher on {} has failed or was lost", hosts[0]);
    }
    if (loop_.now() - heard_at >= settings_.unavailable_timeout && pause == kLongestPause) {
      co_return fmt::format("there is no word of how the program has ended on {}", hosts[0]);
    }
    if (loop_.now() - began >= kQuietWait && !std::exchange(has_explained, true)) {
      monitoring::announce(
          LogLevel::info,
          fmt::format("waiting for the program to end on {}, which has rank 0", hosts[0]));
    }
    co_await sleep(loop_, pause);
  }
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

/// A launcher that was stopped alone says so too, so none may be at work.
Task<bool> OtherHosts::has_ended_after(uint64_t generation) {
  const std::vector<std::string> hosts = witnesses();
  const LedgerEnv::PollOptions options{.timeout = kAnswerLimit};
  const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  bool is_over = false;
  for (const LauncherStatus& one : answers) {
    if (!shares_ledger(one) || one.generation <= generation) continue;
    if (one.is_at_work) co_return false;
    is_over |= one.job_is_over;
  }
  co_return is_over;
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
  for (const LauncherStatus& one : answers) {
    if (!shares_ledger(one)) continue;
    if (one.is_at_work && one.host != settings_.host) survey.at_work = one.host;
    in_reach -= std::ranges::any_of(answers, [&](const LauncherStatus& other) {
      return shares_ledger(other) && has_gone_on_without(other, one) &&
             !deny_a_quorum(answers, other.binding);
    });
  }
  // One machine commits nothing, and the job can't do without several at once.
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
