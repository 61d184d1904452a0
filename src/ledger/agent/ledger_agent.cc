#include "ledger/agent/ledger_agent.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "ledger/agent/comparison.h"
#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastPoll = 50ms;
constexpr Duration kIdlePoll = 1s;
constexpr Duration kWayBackPeriod = 250ms;
/// Well within the time that the controller gives a learner to appear.
constexpr Duration kSlowestPoll = 4s;
/// How long a launcher waits for something that normally takes a moment: for most hosts to answer,
/// for an election, or before it explains a slow start.
constexpr Duration kGrace = 10s;
/// How long a host that could open the store leaves that to each one before it.
constexpr Duration kTurnToOpen = 2s;
/// The controller asks the hosts that could take a member more often than this.
constexpr Duration kTimeToBeHeard = 400ms;
/// How often an added host calls the listed hosts, and how long those wait for that.
constexpr Duration kCallPeriod = 150ms;
constexpr Duration kTimeToBeCalled = 400ms;
/// The first hosts of the list are the *seeds*, and poll each other. Every other host polls one
/// seed and a few neighbours, because polls between all pairs would swamp a job of hundreds of
/// hosts.
constexpr size_t kSeedHosts = 8;
constexpr size_t kNeighbours = 3;
/// How many more a launcher asks in one round, once it seems that most hosts are down.
constexpr size_t kHostsSwept = 100;

bool comes_before(const LauncherStatus& one, const LauncherStatus& other) {
  return std::tie(one.order, one.host) < std::tie(other.order, other.host);
}

/// Whether that launcher would coordinate an opening, if none before it did.
bool may_coordinate(const LauncherStatus& launcher) {
  return launcher.offer_id != 0 && launcher.busy && !launcher.gives_way;
}

bool is_opening(const LauncherStatus& launcher) {
  return launcher.state == LauncherState::proposing || launcher.state == LauncherState::creating;
}

/// The answer that tells of the newest ledger of the store, with the newest list of its members.
const LauncherStatus* with_newest_ledger(const std::vector<LauncherStatus>& answers,
                                         uint64_t store) {
  const LauncherStatus* newest = nullptr;
  for (const LauncherStatus& answer : answers) {
    const LedgerBinding& binding = answer.binding;
    if (binding.ledger == 0 || binding.store != store) continue;
    if (newest == nullptr || std::tie(binding.number, binding.revision) >
                                 std::tie(newest->binding.number, newest->binding.revision))
      newest = &answer;
  }
  return newest;
}

/// Whether an opening could do without the `silent` members, among the hosts that are known here.
bool are_one_failure(const std::vector<EtcdMember>& silent, const std::vector<EtcdMember>& members,
                     const std::vector<LauncherStatus>& answers) {
  std::map<std::string, std::string> racks;
  for (const EtcdMember& member : members) racks[member.host] = member.rack;
  for (const LauncherStatus& answer : answers) racks[answer.host] = answer.rack;
  MachineList machines;
  for (const auto& [host, rack] : racks) {
    wire::Machine& machine = *machines.Add();
    machine.set_name(host);
    machine.set_rack(rack);
  }
  const std::vector<std::string> hosts = hosts_of(silent);
  return Quorums(machines).is_one_rack({hosts.begin(), hosts.end()});
}

}  // namespace

LedgerAgent::LedgerAgent(Loop& loop, LedgerEnv& env, Workers& workers, Options options)
    : loop_(loop),
      env_(env),
      workers_(workers),
      options_(std::move(options)),
      self_{.host = options_.self,
            .rack = options_.rack,
            .launcher = loop.random() | 1,
            .job = options_.job,
            .order =
                uint64_t(std::ranges::find(options_.hosts, options_.self) - options_.hosts.begin()),
            .obstacle = "no host answers"},
      record_(env.load()),
      peers_(options_.hosts),
      known_hosts_(options_.hosts),
      changed_(loop) {
  opener_.make_offer();
  self_.job.path_change = env_.path_change();
  standing_ = env_.consult_head();
  if (options_.may_go_back) {
    news_of_head_ = standing_.going_back;
    scope_.spawn(look_for_way_back_forever());
  }
  scope_.spawn(consult_peers_forever());
  if (self_.order == options_.hosts.size()) scope_.spawn(call_listed_hosts_forever());
}

Task<> LedgerAgent::wait_until_ready(std::function<Task<bool>()> is_worth_waiting) {
  const Duration called_at = age();
  Duration began = called_at;
  for (Duration explain_at = began + kGrace; self_.state != State::ready;) {
    const bool expects_store = !options_.rebuild && (self_.store | peers_.best_known_store()) != 0;
    began = std::max(began, went_back_at_);
    const Duration limit =
        began + kGrace + (expects_store ? options_.unavailable_timeout : options_.start_timeout);
    if (self_.has_failed) {
      // The others need to read why.
      if (options_.rebuild || self_.refused_job_at_ms != 0 || !failure_to_create_.empty() ||
          is_outdated() || peers_.is_contested(expected_store()))
        co_await sleep(loop_, kSlowestPoll);
      throw UsageError(self_.obstacle);
    }
    // An opening that has just taken effect gets the time to bring its ledger up.
    const bool is_nearly_ready = self_.state == State::waiting && age() < limit + kGrace;
    if (age() >= limit && options_.rebuild) {
      fail(self_.obstacle);
    } else if (age() >= limit && !is_nearly_ready) {
      bool waits = false;
      if (target().ledger != 0 && !reading_ && is_worth_waiting)
        waits = co_await is_worth_waiting();
      if (!waits && self_.state != State::ready)
        throw std::runtime_error("there is no ledger to use: " + self_.obstacle);
      began = age();
    }
    if (age() >= explain_at) {
      env_.log(LogLevel::info, "waiting for a ledger: " + self_.obstacle);
      explain_at = 2 * age() - called_at;
    }
    if (self_.state != State::ready) co_await changed_.wait_for(kIdlePoll);
  }
}

LauncherStatus LedgerAgent::answer(const LedgerEnv::PollOptions& poll) {
  if (!poll.proposer.empty() && self_.state == State::searching && !awaits_promised_ledger() &&
      !is_outdated()) {
    if (std::exchange(proposer_, poll.proposer) != poll.proposer) taking_part_.clear();
    if (taking_part_.empty()) taking_part_.spawn(take_part_in_opening());
  }
  if (!poll.caller.empty() && poll.caller != self_.host &&
      std::ranges::count(options_.hosts, poll.caller) == 0)
    callers_.note(poll.caller, poll.callers_store, loop_.now());
  LauncherStatus status = self_;
  if (self_.offer_id != 0) status.callers = callers_.stores(loop_.now());
  status.age_ms = age() / 1ms;
  status.number = record_.number;
  status.gives_way = next_try_ > loop_.now() + kIdlePoll;
  if (member_) status.member = member_->state();
  if (poll.with_offer && self_.offer_id != 0) status.offer = opener_.offer(poll.whole_disk);
  if (poll.with_list) status.listed = options_.hosts;
  return status;
}

bool LedgerAgent::has_opening() const {
  return std::ranges::count(record_.promises, self_.binding.opening, &Proposal::id) != 0;
}

void LedgerAgent::note_ending(const wire::Ending& ending) {
  record_.ending = ending;
  env_.save(record_);
}

bool LedgerAgent::is_needed_by_others() const {
  if (self_.state != State::ready) return !self_.has_failed;
  return env_.member_state() != MemberState::none;
}

void LedgerAgent::set_leaving(bool is_leaving) {
  if (!std::exchange(self_.is_leaving, is_leaving)) leaving_since_ = loop_.now();
  env_.expect_removal_of_member(is_leaving);
}

bool LedgerAgent::may_leave() const {
  if (self_.state == State::searching) return true;
  return self_.state == State::ready && read_at_ >= leaving_since_ + kTimeToBeHeard &&
         std::ranges::count(self_.binding.members, options_.self, &EtcdMember::host) == 0;
}

// ---- Asking other launchers

Task<> LedgerAgent::consult_peers_forever() {
  while (!self_.has_failed) {
    try {
      if (news_of_head_) {
        Task<> heeding = heed_way_back(*std::exchange(news_of_head_, std::nullopt));
        co_await heeding;
      }
      if (self_.binding.ledger != 0) co_await check_ledger();
      if (self_.binding.ledger == 0) co_await search();
    } catch (const std::exception& error) {
      self_.obstacle = error.what();
    }
    co_await changed_.wait_for(poll_period());
  }
}

/// Listed hosts that come back empty or old would not ask for this one. Without their disks' word
/// they open nothing until all of them answer, so it is enough to call the first few.
Task<> LedgerAgent::call_listed_hosts_forever() {
  std::vector<std::string> hosts = options_.hosts;
  hosts.resize(std::min(hosts.size(), kNeighbours));
  while (true) {
    co_await sleep(loop_, kCallPeriod);
    if (self_.has_failed || workers_.is_job_over()) co_return;
    const LedgerEnv::PollOptions options = as_caller();
    co_await env_.poll(hosts, options);
  }
}

Task<LedgerAgent::Answers> LedgerAgent::ask(std::vector<std::string> hosts) {
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  const Duration asked_at = age();
  // If hundreds of hosts gave up their handshakes and began again, that would only add to the
  // seeds' load.
  LedgerEnv::PollOptions options = as_caller();
  if (self_.order >= kSeedHosts) options.timeout = kSlowestPoll;
  Answers answers = co_await env_.poll(hosts, options);
  some_were_silent_ = answers.size() < hosts.size();
  for (const LauncherStatus& answer : answers) {
    // A launcher that answers after this one has begun may be of the next job.
    if (self_.state == State::ready) break;
    if (answer.host != self_.host && !is_foreign(self_, answer)) self_.job.learn_from(answer.job);
  }
  const bool has_seen_end = record_.ending.number() == record_.binding.number;
  co_return peers_.update(hosts, std::move(answers), asked_at, self_,
                          has_seen_end ? 0 : record_.binding.ledger);
}

/// A launcher asks the same hosts in every round, because a new connection costs far more than a
/// request. It adds a random one only if too few have answered, or some were silent. If too few
/// answer for long, chance may miss those that are up, so it goes through the whole list in turn.
/// Only to choose between two stores does it ask them all at once.
std::vector<std::string> LedgerAgent::a_few_hosts() {
  const std::vector<std::string>& listed = options_.hosts;
  const size_t seeds = std::min(kSeedHosts, listed.size());
  const size_t order = self_.order;
  std::vector<std::string> hosts{options_.self, listed[order % seeds]};
  if (!proposer_.empty()) hosts.push_back(proposer_);
  if (record_.open_promise.id != 0) hosts.push_back(record_.open_promise.coordinator);
  if (order > 0) hosts.push_back(listed[order - 1]);
  for (size_t i = 0; i < seeds && order < seeds; ++i) hosts.push_back(listed[i]);
  for (size_t i = 1; i < kNeighbours; ++i) hosts.push_back(listed[(order + i) % listed.size()]);
  if (some_were_silent_ || !peers_.has_sample())
    hosts.push_back(listed[loop_.random() % listed.size()]);
  if (!peers_.has_sample() && age() >= std::max(kGrace, sweep_due_)) {
    sweep_due_ = age() + kSlowestPoll;  // Hosts that refuse at once make for many rounds.
    for (size_t i = 0; i < std::min(kHostsSwept, listed.size()); ++i)
      hosts.push_back(listed[hosts_swept_++ % listed.size()]);
  }
  if (self_.state != State::ready && (is_outdated() || peers_.is_contested(expected_store())))
    std::ranges::copy(listed, std::back_inserter(hosts));
  return hosts;
}

uint64_t LedgerAgent::expected_store() const {
  if (self_.store != 0) return self_.store;
  return peers_.has_store(standing_.live_store) ? standing_.live_store : peers_.best_known_store();
}

/// Whether the job must not run on `store`, since that is outdated, or nothing tells it from
/// another. The launcher fails once there is nobody left to wait for, and the others have had time
/// to hear it.
bool LedgerAgent::is_held_by_another_store(uint64_t store) {
  // A launcher that has only lost its ledger stays on its store.
  const bool has_rival = left_ledger_ == 0 && peers_.is_contested(store);
  if ((has_rival || is_outdated()) && loop_.now() >= head_due_) {
    standing_ = env_.consult_head();
    head_due_ = loop_.now() + kIdlePoll;
  }
  const bool is_rival_at_work = has_rival && peers_.is_at_work(peers_.best_known_store());
  const bool gives_way = (standing_.yields && peers_.has_store(standing_.live_store)) ||
                         (standing_.is_dispensable && (is_outdated() || is_rival_at_work));
  if (gives_way && is_starting()) {
    give_up_disks();
    return true;
  }
  if (is_rival_at_work && store == self_.store && store != standing_.live_store) {
    fail(
        "this host's folder is of another store than the job is running on. To join it, start this "
        "host with an empty --dir, as after: " +
        options_.move_aside_command);
  }
  if (self_.has_failed || !(is_outdated() || (has_rival && store != standing_.live_store))) {
    heard_all_at_.reset();
    return self_.has_failed;
  }
  self_.obstacle = is_outdated() ? standing_.why_outdated
                                 : fmt::format(
                                       "{}. Leave the hosts of all but one out of --hosts, or give "
                                       "them an empty --dir, as after: {}",
                                       peers_.describe_stores(), options_.move_aside_command);
  if (!heard_all_at_) heard_all_at_ = loop_.now();
  if (!peers_.has_last_words()) heard_all_at_.reset();
  if (heard_all_at_ && loop_.now() >= *heard_all_at_ + kGrace) fail(self_.obstacle);
  return true;
}

/// Two fresh copies of a store have the same bytes, and a job on parts of both would spoil both.
bool LedgerAgent::is_held_by_another_copy(const Answers& answers) {
  for (const LauncherStatus& other : answers) {
    if (self_.store == 0 || other.store != self_.store || !other.busy || other.job_is_over ||
        options_.rebuild || !env_.has_gone_elsewhere(other.job.path_change))
      continue;
    self_.obstacle = fmt::format(
        "this host's folder was copied or moved to {}, and that on {} to {}. Give every host the "
        "same copy of the store. If these are one copy, add --rebuild-ledger on every host",
        self_.job.folder, other.host, other.job.folder);
    refusal_stands_until_ = loop_.now() + kGrace;
    return true;
  }
  return false;
}

bool LedgerAgent::is_starting() const {
  return self_.offer_id != 0 && left_ledger_ == 0 && !options_.rebuild && !awaits_promised_ledger();
}

/// For a store that can't be opened without the `silent` hosts. A listed one may only be late.
bool LedgerAgent::may_restore_instead(const std::set<std::string>& silent,
                                      const std::vector<std::string>& callers) {
  const auto is_silent = [&](const std::string& host) { return silent.contains(host); };
  const bool have_all_answered =
      std::ranges::none_of(options_.hosts, is_silent) && std::ranges::none_of(callers, is_silent);
  if (!standing_.is_dispensable || age() < kGrace || !(have_all_answered || options_.may_be_new))
    return false;
  standing_ = env_.consult_head();  // Other hosts may have opened the store by now.
  return standing_.is_dispensable && is_starting();
}

void LedgerAgent::give_up_disks() {
  opener_.withdraw_offer();
  env_.set_disks_aside();
  opener_.make_offer();
  standing_ = {.live_store = standing_.live_store};
}

/// It has a task of its own, so that no silent host holds the news up.
Task<> LedgerAgent::look_for_way_back_forever() {
  while (true) {
    co_await sleep(loop_, kWayBackPeriod);
    if (workers_.are_running() || workers_.is_job_over()) continue;
    std::optional<GoingBack> found = workers_.look_for_way_back();
    if (!found || found->given_up.empty()) continue;
    news_of_head_ = std::move(found);
    changed_.notify_all();
  }
}

/// A store that is given up stays so, however old the news is.
Task<> LedgerAgent::heed_way_back(GoingBack way) {
  if (way.given_up != going_back_.given_up) went_back_at_ = age();
  going_back_ = std::move(way);
  peers_.pass_over(going_back_.given_up);
  const auto is_given_up = [this](uint64_t store) { return going_back_.given_up.contains(store); };
  if (is_given_up(self_.binding.store)) co_await leave_ledger("the store is given up");
  if (is_given_up(target().store)) aim_at({});
  if (!is_given_up(self_.store) || self_.binding.ledger != 0) co_return;
  taking_part_.clear();
  opener_.withdraw_offer();
  workers_.go_back();
  opener_.make_offer();
  self_.obstacle = "the job goes back to its last checkpoint";
  standing_ = {};
  missed_hosts_.clear();
  searching_since_ = loop_.now();
}

// ---- Without a ledger

Task<> LedgerAgent::search() {
  if (self_.offer_id == 0) opener_.make_offer();
  const Answers answers = co_await ask(a_few_hosts());
  if (self_.binding.ledger != 0) co_return;  // The ledger has answered meanwhile.

  for (const LauncherStatus& other : answers) {
    // A refusal from before this launcher was started is of an earlier command.
    if (other.refused_job_at_ms != 0 && (other.age_ms - other.refused_job_at_ms) * 1ms < age())
      co_return refuse_job(other.obstacle);
  }

  const uint64_t store = expected_store();
  if (is_held_by_another_store(store) || is_held_by_another_copy(answers)) co_return aim_at({});
  const auto first = std::ranges::min_element(answers, comes_before);
  if (first != answers.end() && comes_before(*first, self_) && first->state < State::waiting) {
    self_.obstacle = first->obstacle;
    if (first->has_failed && options_.rebuild) co_return fail(first->obstacle);
  }
  // Any other offer with a lower number would only hold up the next opening.
  const LauncherStatus* at_work = with_newest_ledger(answers, store);
  if (at_work != nullptr && at_work->binding.number < record_.number)
    opener_.take_back_abandoned_promise(answers);
  look_for_ledger(answers, store);
  if (should_coordinate(answers)) co_await coordinate(store);
}

/// It has a task of its own, so that no silent host holds up the promise, or the news of the
/// ledger.
Task<> LedgerAgent::take_part_in_opening() try {
  const LedgerEnv::PollOptions options{.timeout = kSlowestPoll};
  const std::vector<std::string> proposer{proposer_};
  while (true) {
    const Answers answers = co_await env_.poll(proposer, options);
    if (answers.empty() || self_.state != State::searching || is_held_by_another_copy(answers))
      co_return;
    const LauncherStatus& coordinator = answers.front();
    opener_.promise(coordinator.proposal, coordinator.host);
    const bool is_made =
        coordinator.binding.ledger != 0 && coordinator.binding.opening == self_.promised.first;
    if (is_made) aim_at(coordinator.binding);
    ledger_promised_until_ = loop_.now() + (is_made || is_opening(coordinator) ? kTurnToOpen : 0s);
    if (!is_opening(coordinator)) co_return;
    co_await sleep(loop_, poll_period());
  }
} catch (const std::system_error& error) {
  fail(error.what());  // A host that can't keep its word must not hold the others up.
}

void LedgerAgent::look_for_ledger(const Answers& answers, uint64_t store) {
  const LauncherStatus* peer = with_newest_ledger(answers, store);
  if (peer == nullptr || peer->binding.number < heard_of_.number) return;
  const LedgerBinding& ledger = peer->binding;
  // Whatever the silent hosts may say, a job stays on the store that two of its hosts work on.
  const bool is_in_use = std::ranges::count_if(answers, [&](const LauncherStatus& answer) {
                           return answer.binding.ledger == ledger.ledger &&
                                  answer.state == State::ready && answer.busy &&
                                  !answer.job_is_over;
                         }) >= 2;
  if (ledger.number < record_.number) {
    self_.obstacle = fmt::format(
        "this host's folder has been opened since the job on {} began, and may be from a copy of "
        "the store. Put the right folder back, or run: {}",
        peer->host, options_.move_aside_command);
  } else if (opener_.is_of_another_copy(ledger)) {
    self_.obstacle = fmt::format(
        "this host's folder and that on {} are not of the same copy of the store. Give every host "
        "the original, or every host the copy. If a folder was only moved, remove the old one",
        peer->host);
  } else if (!is_in_use && !has_heard_enough() && ledger.opening != self_.promised.first) {
    self_.obstacle = "there is one, but few of the listed hosts have answered yet";
  } else {
    if (ledger.ledger != left_ledger_) {
      self_.obstacle = fmt::format("most of its members must be up and in reach, on {}",
                                   fmt::join(hosts_of(ledger.members), ", "));
    }
    proposer_ = peer->host;
    return aim_at(ledger);
  }
  aim_at({});
}

/// The first host coordinates at once. The other seeds begin when it has had its chance, and any
/// other host only if it hears of none before it, or must learn whether its disks are of any use.
bool LedgerAgent::should_coordinate(const Answers& answers) const {
  const LauncherStatus* own = find_host(answers, options_.self);
  if (own == nullptr || !may_coordinate(*own) || loop_.now() < next_try_) return false;
  const Duration waited = loop_.now() - searching_since_;
  if (self_.order < kSeedHosts)
    return self_.order == 0 || waited >= std::min(options_.failure_timeout, kGrace / 2);
  if (waited >= kGrace && heard_of_.ledger == 0 && standing_.is_dispensable) return true;
  return waited >= kGrace && std::ranges::none_of(answers, [this](const LauncherStatus& other) {
           return may_coordinate(other) && comes_before(other, self_);
         });
}

Task<> LedgerAgent::coordinate(uint64_t store) {
  std::vector<std::string> hosts = known_hosts_;
  hosts.insert(hosts.end(), missed_hosts_.begin(), missed_hosts_.end());
  std::ranges::copy(hosts_of(record_.binding.members), std::back_inserter(hosts));
  std::ranges::copy(going_back_.survivors, std::back_inserter(hosts));
  hosts.push_back(options_.self);
  Answers offering = co_await ask(hosts);
  if (store == 0) store = expected_store();
  const std::vector<std::string> callers = co_await ask_callers(store, offering);
  std::ranges::copy(callers, std::back_inserter(hosts));
  if (store == 0) store = expected_store();
  if (self_.offer_id == 0 || is_held_by_another_store(store) || is_held_by_another_copy(offering))
    co_return;
  if (std::ranges::any_of(offering, is_opening)) co_return able_since_.reset();
  const LauncherStatus* at_work = with_newest_ledger(offering, store);
  const bool hears_of_ledger = at_work != nullptr && at_work->binding.ledger != left_ledger_;
  look_for_ledger(offering, store);
  if (at_work != nullptr && options_.rebuild) co_return;  // That host is plainly not gone.
  std::erase_if(offering, [store](const LauncherStatus& other) {
    return other.offer_id == 0 || (other.store != store && other.store != 0);
  });
  if (find_host(offering, options_.self) == nullptr) co_return;
  std::set<std::string> others(hosts.begin(), hosts.end());
  for (const LauncherStatus& each : offering) others.erase(each.host);
  const OpeningTerms terms{.listed = options_.hosts,
                           .callers = callers,
                           .survivors = going_back_.survivors,
                           .silent_are_empty = options_.may_be_new && age() >= kGrace &&
                                               peers_.sign_of_a_store(others).empty(),
                           .unlisted_are_gone = options_.rebuild,
                           .are_survivors_late = age() >= went_back_at_ + kGrace};
  std::optional<OpeningPlan> plan;
  bool is_refused = false;
  try {
    plan = co_await opener_.plan(offering, terms);
  } catch (const Error& refusal) {
    explain_refusal(refusal, others);
    is_refused = true;
  }
  const bool cannot_open =
      plan ? !plan->record && !plan->may_have_rival && plan->refusal.empty() : is_refused;
  if (cannot_open && !hears_of_ledger && may_restore_instead(others, callers))
    co_return give_up_disks();
  if (!plan || self_.offer_id == 0) co_return;
  if (!plan->refusal.empty() && !hears_of_ledger) co_return refuse_job(plan->refusal);
  const size_t missed = missed_hosts_.size();
  missed_hosts_.insert(plan->silent.begin(), plan->silent.end());
  // Hosts that have given up for the same reason are not what this one is waiting for.
  if (!plan->record && !hears_of_ledger && loop_.now() >= refusal_stands_until_)
    self_.obstacle = describe(*plan);
  if (!is_due(*plan, offering) || missed_hosts_.size() != missed || awaits_promised_ledger())
    co_return;
  fellow_openers_.clear();
  for (size_t index = 0; index < std::min(offering.size(), kSeedHosts); ++index)
    fellow_openers_.push_back(offering[index].host);
  co_await open(*plan);
}

/// Returns the hosts of `store`, or of any if that is 0, which have called those that gave the
/// `answers`. It adds their own answers.
Task<std::vector<std::string>> LedgerAgent::ask_callers(uint64_t store, Answers& answers) {
  std::set<std::string> named;
  for (const LauncherStatus& answer : answers) {
    for (const auto& [host, its_store] : answer.callers) {
      if (store == 0 || its_store == store) named.insert(host);
    }
  }
  std::vector<std::string> callers(named.begin(), named.end()), unasked = callers;
  std::erase_if(unasked,
                [&](const std::string& host) { return find_host(answers, host) != nullptr; });
  if (!unasked.empty()) {
    Answers more = co_await ask(unasked);
    std::ranges::move(more, std::back_inserter(answers));
  }
  std::erase_if(callers,
                [this](const std::string& host) { return peers_.is_of_another_job(host); });
  co_return callers;
}

void LedgerAgent::explain_refusal(const Error& refusal,
                                  const std::set<std::string>& without_offer) {
  OpeningPlan refused;
  for (const std::string& host : options_.hosts) {
    if (without_offer.contains(host)) refused.silent.insert(host);
  }
  // What a rebuild lacks may be on the listed hosts that are silent.
  self_.obstacle =
      options_.rebuild && !refused.silent.empty()
          ? describe(refused)
          : fmt::format("the store is not opened, and nothing was changed: {}", refusal.what());
  if (refused.silent.empty()) refusal_stands_until_ = loop_.now() + kGrace;
  if (options_.rebuild && refused.silent.empty()) fail(self_.obstacle);
}

/// A host that is merely late would cost the job a wait for its leases, or all of its ledger.
bool LedgerAgent::is_due(const OpeningPlan& plan, const Answers& offering) {
  const Time now = loop_.now();
  if (!plan.record) able_since_.reset();
  if (!plan.record) return false;
  if (!able_since_) able_since_ = now;
  // Of two witnesses, one knows of the added hosts. Otherwise those get the time to call.
  if (plan.record->commit_machines_size() < 2 && age() < kTimeToBeCalled) return false;
  const bool may_be_alive = heard_of_.ledger != 0 && heard_of_.ledger != left_ledger_;
  const Duration patience = may_be_alive ? kGrace : std::min(options_.failure_timeout, kGrace);
  const auto earlier = std::ranges::count_if(offering, [this](const LauncherStatus& other) {
    return may_coordinate(other) && comes_before(other, self_);
  });
  return now - *able_since_ >= (plan.silent.empty() ? 0s : patience) + kTurnToOpen * earlier;
}

std::string LedgerAgent::describe(const OpeningPlan& refused) const {
  if (!refused.lone_rack.empty()) {
    return fmt::format(
        "only hosts of rack {} answer, and a block's two copies must lie in two racks. It waits "
        "for the launchers on {}{}",
        refused.lone_rack, fmt::join(refused.silent, ", "),
        refused.is_new ? "" : ". " + options_.rebuild_advice());
  }
  if (refused.is_new && !going_back_.survivors.empty()) {
    return fmt::format(
        "the job goes back to its last checkpoint, and waits for the launchers on {}",
        fmt::join(refused.silent, ", "));
  }
  std::string sign = peers_.sign_of_a_store(refused.silent);
  if (refused.may_have_rival && !sign.empty()) return sign;
  if (refused.may_have_rival) {
    return fmt::format("{} does not answer, and may hold a store of its own. {}",
                       *refused.silent.begin(), options_.new_advice);
  }
  if (refused.is_new && !sign.empty())
    return peers_.best_known_store() == 0 ? sign : sign + ". " + options_.rebuild_advice();
  if (refused.is_new && !refused.silent.empty()) {
    const size_t listed = options_.hosts.size();
    return fmt::format(
        "only {} of {} hosts answer on this port with this secret. {} does not, and may hold a "
        "store. {}",
        listed - std::min(listed - 1, refused.silent.size()), listed, *refused.silent.begin(),
        options_.may_be_new ? "Even with --new, most hosts must answer" : options_.new_advice);
  }
  if (options_.rebuild) {
    return fmt::format(
        "{} takes no part in opening the store. Start it, or leave it out of --hosts if its disk "
        "is gone for good",
        fmt::join(refused.silent, ", "));
  }
  std::string text = "too few of the store's disks are here to show which commit was its last";
  const auto name = [&text](const std::set<std::string>& hosts, const char* finding) {
    if (!hosts.empty()) text += fmt::format(". {} {}", finding, fmt::join(hosts, ", "));
  };
  name(refused.silent, "It waits for the launchers on");
  name(refused.empty, "Nothing of the store is left on");
  name(refused.misplaced, "--dir may be wrong, or its disk not mounted, on");
  if (!refused.empty.empty()) text += ". For a new store, start every host with an empty --dir";
  return fmt::format("{}. {}", text, options_.rebuild_advice());
}

Task<> LedgerAgent::open(OpeningPlan plan) {
  aim_at({});
  able_since_.reset();
  enter(State::proposing);
  try {
    const std::optional<Proposal> opening = co_await opener_.propose(*plan.record);
    next_try_ = loop_.now() + Duration(loop_.random() % Duration(kIdlePoll).count());
    if (!opening) co_return enter(State::searching);
    enter(State::creating);
    opener_.withdraw_offer();
    self_.obstacle = "a new one is being made" + failure_to_create_;
    const ClusterStatus status{.reconfiguring = true,
                               .tentative = options_.may_be_new && plan.is_new &&
                                            !plan.silent.empty() && going_back_.survivors.empty(),
                               .wants_seven = options_.may_go_back};
    LedgerBinding binding = co_await env_.create_ledger(status, *plan.record);
    binding.store = plan.record->store();
    binding.opening = opening->id;
    binding.number = opening->number;
    binding.copyings = plan.copyings;
    binding.copy_id = plan.copy_id == 0 && plan.copyings != 0 ? opening->id : plan.copy_id;
    if (!plan.description.empty() &&
        (options_.rebuild || left_ledger_ != 0 || (!plan.is_new && !plan.silent.empty())))
      env_.log(LogLevel::info, plan.description);
    bind(binding);
    aim_at(binding);
    created_ledger_at_ = loop_.now();
  } catch (const std::exception& error) {
    failure_to_create_ = fmt::format(". The last try failed: {}", error.what());
    self_.obstacle = "a new one is being made" + failure_to_create_;
    // Another host may fare better.
    next_try_ = loop_.now() + kGrace;
    env_.erase_member();
    enter(State::searching);
  }
}

// ---- With a ledger

/// To leave a ledger is always safe. It only costs a start of this host's workers.
Task<> LedgerAgent::check_ledger() {
  const bool is_answering = reading_ && loop_.now() - read_at_ < 2 * poll_period();
  if (workers_.is_job_over() || (is_answering && workers_.are_running())) co_return;
  std::vector<std::string> asked = a_few_hosts();
  if (!is_answering) std::ranges::copy(hosts_of(self_.binding.members), std::back_inserter(asked));
  if (created_ledger_at_ && !has_given_way_)
    std::ranges::copy(fellow_openers_, std::back_inserter(asked));
  const std::vector<EtcdMember> members = self_.binding.members;
  const Answers answers = co_await ask(asked);
  if (workers_.is_job_over()) co_return;
  if (self_.state == State::waiting && is_held_by_another_store(self_.store)) co_return;

  if (const LauncherStatus* peer = with_newest_ledger(answers, self_.store)) {
    LedgerBinding newest = peer->binding;
    if (newest.number > self_.binding.number && !workers_.are_running())
      co_return co_await leave_ledger("the store has been opened again without this host");
    newest.member_id = self_.binding.member_id;
    if (!is_answering && newest.ledger == self_.binding.ledger &&
        newest.revision > self_.binding.revision)
      co_return bind(newest);
  }
  if (is_left_behind(answers))
    co_return co_await leave_ledger("the store has been opened again without this host");
  // A member that has joined since the answers were given would seem to have ended.
  if (!is_answering && members == self_.binding.members && is_beyond_hope(answers))
    co_return co_await leave_ledger("the ledger has lost too many of its members");
  if (is_out_of_everybodys_reach(answers) && !std::exchange(has_given_way_, true)) {
    next_try_ = loop_.now() + 3 * kGrace;
    co_await leave_ledger("no other host can reach the ledger that this one has made");
  }
}

/// The later ledger may have ended, and the next opening may need this host's offer.
bool LedgerAgent::is_left_behind(const Answers& answers) const {
  const auto has_moved_on = [this](const LauncherStatus& other) {
    return other.store == self_.store && other.number > self_.binding.number;
  };
  const auto has_joined = [this](const LauncherStatus& other) {
    return other.host != self_.host && other.binding.ledger == self_.binding.ledger;
  };
  return !workers_.are_running() && other_voters(self_.binding.members, self_.host).empty() &&
         std::ranges::any_of(answers, has_moved_on) && std::ranges::none_of(answers, has_joined);
}

bool LedgerAgent::is_out_of_everybodys_reach(const Answers& answers) const {
  const auto has_tried_in_vain = [this](const LauncherStatus& other) {
    return other.state == State::searching && other.promised.first == self_.binding.opening;
  };
  const auto has_joined = [this](const LauncherStatus& other) {
    return other.binding.ledger == self_.binding.ledger;
  };
  return created_ledger_at_ && loop_.now() >= *created_ledger_at_ + 2 * kGrace &&
         std::ranges::count_if(answers, has_tried_in_vain) >= 2 &&
         std::ranges::count_if(answers, has_joined) == 1;
}

/// A member that has ended never comes back. A silent one may, and the store can't always be opened
/// without its host. So a ledger is given up beside a silent rack only if it can't do without it.
bool LedgerAgent::is_beyond_hope(const Answers& answers) {
  int voters = 0, ended = 0, healthy = 0;
  std::vector<EtcdMember> silent;
  for (const EtcdMember& member : self_.binding.members) {
    if (member.learner) continue;
    ++voters;
    const LauncherStatus* host = find_host(answers, member.host);
    if (host == nullptr) {
      silent.push_back(member);
    } else if (host->binding.member_id != member.id || host->member == MemberState::none) {
      // A leaver's member was removed on purpose, and this list is older than that.
      host->is_leaving ? --voters : ++ended;
    } else {
      healthy += host->member == MemberState::healthy;
    }
  }
  if (ended > 0 && 2 * ended >= voters) return true;
  const Time now = loop_.now();
  if (!silent.empty() || 2 * healthy > voters) had_hope_at_ = now;
  if (reading_ || now - read_at_ < options_.failure_timeout) return false;
  // All members are in reach, and still elect no leader.
  if (now - std::max(read_at_, had_hope_at_) >= kGrace + options_.failure_timeout) return true;
  if (silent.empty() || answers.size() < 2 || 2 * (ended + std::ssize(silent)) < voters)
    return false;
  // No opening needs a drained host, which has a member only until it learns that it is drained.
  std::erase_if(silent, [this](const EtcdMember& each) {
    return opener_.is_drained(each.host) || workers_.have_seen_drain_of(each.host);
  });
  // One voter is all that two hosts get. With more hosts, the ledger was lost before it had grown.
  return silent.empty() || (are_one_failure(silent, self_.binding.members, answers) &&
                            (voters > 1 || options_.hosts.size() > 2));
}

Task<> LedgerAgent::leave_ledger(std::string why) {
  env_.log(LogLevel::warning, why + ". This host's workers start again once there is a new ledger");
  aim_at({});
  member_.reset();
  env_.erase_member();
  left_ledger_ = std::exchange(self_.binding, {}).ledger;
  created_ledger_at_.reset();
  self_.obstacle = std::move(why);
  enter(State::searching);
  co_await workers_.stop_for_opening();
  searching_since_ = loop_.now();
}

// ---- Asking the ledger

void LedgerAgent::aim_at(const LedgerBinding& ledger) {
  const bool is_another = std::exchange(heard_of_, ledger).ledger != ledger.ledger;
  heard_of_.member_id = 0;
  if (!is_another) return;
  following_.clear();
  reading_.reset();
  is_registered_ = false;
  if (ledger.ledger != 0) following_.spawn(follow_ledger_forever());
}

Task<> LedgerAgent::follow_ledger_forever() {
  while (!self_.has_failed) {
    try {
      co_await follow_ledger();
    } catch (const std::exception&) {
      reading_.reset();
    }
    co_await sleep(loop_, poll_period());
  }
}

Task<> LedgerAgent::follow_ledger() {
  EtcdApi& etcd = env_.etcd(target());
  if (!is_registered_) co_await etcd.register_host();
  is_registered_ = true;
  const StatusReading reading = co_await etcd.read_status();
  // It may have promised itself to a newer opening meanwhile.
  if (self_.has_failed || target().number < record_.number) co_return;
  reading_ = reading;
  read_at_ = loop_.now();
  apply_status(reading);
  // A host that has lost its member waits for a new status, which a damaged member may never show.
  if (self_.binding.member_id == 0 &&
      std::ranges::count(reading.status.members, options_.self, &EtcdMember::host) != 0)
    etcd.move_on();
  if (self_.binding.member_id != 0) co_await read_known_hosts(etcd);
  if (self_.state == State::ready) co_return;

  const ClusterStatus& status = reading.status;
  self_.obstacle = status.tentative ? "it is up, but most hosts have yet to join it"
                                    : "it is up, but its members are still being changed";
  const bool is_stable = reading.is_current() && status.tolerance >= 0 &&
                         reading.fault_tolerance(1) != Ledger::Tolerance::not_yet;
  if (is_stable && !status.tentative) enter(State::ready);
}

void LedgerAgent::apply_status(const StatusReading& reading) {
  // A member with a damaged database may answer with a list from before this host's member joined.
  if (reading.revision < self_.binding.revision && self_.binding.member_id != 0) return;
  LedgerBinding binding = target();
  binding.members = reading.status.members;
  binding.revision = reading.revision;
  const auto own = std::ranges::find(binding.members, options_.self, &EtcdMember::host);
  if (own == binding.members.end() || own->id != binding.member_id) {
    if (env_.member_state() != MemberState::none) env_.erase_member();
    binding.member_id = 0;
  }
  // A voter that has ended stays down, and the controller replaces it. So does a learner that an
  // earlier launcher has started, since it may be about to get its vote.
  const bool is_new_learner =
      own != binding.members.end() && own->learner && binding.member_id == 0;
  const bool was_started = is_new_learner && own->id == record_.binding.member_id;
  if (is_new_learner) binding.member_id = own->id;
  bind(binding);
  if (is_new_learner && !was_started) env_.start_member(binding.members);
}

Task<> LedgerAgent::update_known_hosts() {
  if (self_.binding.member_id == 0) co_return;
  known_hosts_due_ = {};
  try {
    co_await read_known_hosts(env_.etcd(self_.binding));
  } catch (const std::exception&) {
    // The list stays as it is.
  }
}

Task<> LedgerAgent::read_known_hosts(EtcdApi& etcd) {
  if (loop_.now() < known_hosts_due_) co_return;
  const std::vector<std::string> registered = co_await etcd.registered_hosts();
  known_hosts_due_ = loop_.now() + kIdlePoll;
  for (const std::string& host : registered) {
    if (std::ranges::count(known_hosts_, host) == 0) known_hosts_.push_back(host);
  }
}

// ---- Shared steps

void LedgerAgent::bind(const LedgerBinding& binding) {
  EA_CHECK(binding.number >= record_.number);
  if (binding == self_.binding) return;
  HostRecord joined = record_;
  joined.number = binding.number;
  joined.binding = binding;
  joined.open_promise = {};
  if (binding.ledger != record_.binding.ledger) joined.once_listed.clear();
  joined.once_listed.insert(options_.hosts.begin(), options_.hosts.end());
  env_.save(joined);
  record_ = std::move(joined);
  if (std::exchange(self_.binding, binding).ledger != 0) return;

  opener_.withdraw_offer();
  self_.store = binding.store;
  standing_ = {.live_store = standing_.live_store};
  options_.may_be_new = options_.rebuild = false;
  read_at_ = loop_.now();
  able_since_.reset();
  enter(State::waiting);
  member_.emplace(
      loop_, env_,
      Controller::Setup{binding.ledger, 0, options_.failure_timeout, options_.hosts, known_hosts_,
                        options_.open_ports_command, self_, options_.adapts_timeouts},
      [this] { return reading_ ? &reading_->status : nullptr; },
      [this](const std::string& host) { return workers_.have_found_slow(host); });
}

void LedgerAgent::enter(State state) {
  self_.state = state;
  changed_.notify_all();
}

void LedgerAgent::fail(std::string reason) {
  if (self_.state == State::ready || std::exchange(self_.has_failed, true)) return;
  opener_.withdraw_offer();
  self_.obstacle = std::move(reason);
  changed_.notify_all();
}

void LedgerAgent::refuse_job(std::string reason) {
  self_.refused_job_at_ms = 1 + age() / 1ms;
  fail(std::move(reason));
}

/// After the grace period a launcher decides by the hosts that did answer. That is safe, because no
/// caller creates or erases anything on the strength of this.
bool LedgerAgent::has_heard_enough() const { return peers_.has_sample() || age() >= kGrace; }

/// The first hosts of the list are the likeliest to be given a member, so they poll most often. If
/// hundreds polled as often, answering them would take a good part of each member's machine.
Duration LedgerAgent::poll_period() const {
  if (self_.is_leaving) return 2 * kFastPoll;
  const bool at_rest = self_.state == State::ready && reading_ && !reading_->status.reconfiguring;
  const Duration per_host = at_rest ? 100ms : self_.state == State::ready ? 40ms : 2ms;
  const Duration by_order = self_.binding.member_id != 0 ? 0ms : per_host * int64_t(self_.order);
  return std::clamp(by_order, at_rest ? kIdlePoll : kFastPoll, kSlowestPoll);
}

}  // namespace epocharray
