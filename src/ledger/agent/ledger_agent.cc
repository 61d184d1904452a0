#include "ledger/agent/ledger_agent.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/free_space.h"
#include "epocharray/errors.hpp"
#include "ledger/agent/comparison.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastPoll = 50ms;
constexpr Duration kIdlePoll = 1s;
constexpr Duration kProbePeriod = 200ms;
/// How often a member's database is compared with another voter's.
constexpr Duration kComparePeriod = 2s;
/// Well within the time that the controller gives a learner to appear.
constexpr Duration kSlowestPoll = 4s;
/// How long a launcher waits for something that normally takes a moment: for most hosts to answer,
/// for its own member to answer, or before it explains a slow start.
constexpr Duration kGrace = 10s;
/// The first hosts of the list are the *seeds*. They poll each other, and only they may create a
/// ledger. Every other host polls one seed and a few neighbours, because polls between all pairs
/// would swamp a job of hundreds of hosts.
constexpr size_t kSeedHosts = 8;
constexpr size_t kNeighbours = 3;
/// How many more a launcher asks in one round, once it seems that most hosts are down.
constexpr size_t kHostsSwept = 100;
constexpr size_t kAuthorsShown = 16;
constexpr const char* kFewHostsAnswer =
    "there is one, but few of the listed hosts have answered yet";

}  // namespace

LedgerAgent::LedgerAgent(Loop& loop, LedgerEnv& env, Options options)
    : loop_(loop),
      env_(env),
      options_(std::move(options)),
      order_(std::ranges::find(options_.hosts, options_.self) - options_.hosts.begin()),
      peers_(options_.hosts),
      known_hosts_(options_.hosts),
      changed_(loop) {
  LedgerEnv::Found found = env.examine_folder();
  self_ = {.host = options_.self,
           .launcher = loop.random() | 1,
           .job = options_.job,
           .is_listed_first = order_ == 0,
           .state = found.binding.ledger != 0 ? State::waiting : State::searching,
           .binding = std::move(found.binding),
           .is_copy = found.is_copy,
           .has_data = found.has_data || !options_.renaming_advice.empty(),
           .saved_epochs = std::move(found.saved_epochs),
           .lineage = std::move(found.lineage),
           .folder_place = found.folder_place,
           .recorded_places = std::move(found.recorded_places),
           .obstacle = "no host answers"};
  hosts_with_blocks_ = std::move(found.hosts_with_blocks);
  original_beside_ = std::move(found.original_beside);
  began_as_a_copy_ = found.is_copy;
  if (options_.rebuild) {
    self_.state = State::checking;
    summaries_ = env.summarize_disks();
  }
  may_be_a_copy_ = self_.state == State::waiting && (self_.lineage.epoch != 0 || self_.is_copy);
  member_is_due_ = self_.state == State::waiting && found.member_is_intact;
  if (member_is_due_ && !may_be_a_copy_) start_member();
  scope_.spawn(consult_peers_forever());
  scope_.spawn(follow_ledger_forever());
  if (!options_.at_site) scope_.spawn(watch_member_forever());
  if (!options_.at_site) scope_.spawn(compare_member_forever());
}

Task<> LedgerAgent::wait_until_ready(std::function<Task<bool>()> is_worth_waiting) {
  Duration began{};
  for (Duration explain_at = kGrace; self_.state != State::ready;) {
    const bool expects_store = !options_.rebuild && (self_.has_data || target().ledger != 0);
    const Duration limit =
        began + kGrace + (expects_store ? options_.unavailable_timeout : options_.start_timeout);
    std::string why = obstacle();
    const bool is_one_store = !hears_a_copy_ && !peers_.is_contested(target().ledger);
    if (expects_store && is_one_store && (!reading_ || age() >= limit))
      why += ". " + options_.rebuild_advice;
    if (age() >= limit && !self_.has_failed) {
      const bool is_only_silent = self_.state == State::waiting && expects_store && is_one_store &&
                                  !reading_ && !self_.is_copy;
      if (is_only_silent && is_worth_waiting) {
        const bool waits = co_await is_worth_waiting();
        if (waits) began = age();
        if (waits || self_.state == State::ready) continue;
      }
      if (self_.state >= State::searching)
        throw std::runtime_error("there is no ledger to use: " + why);
      fail(why);
    }
    if (self_.has_failed) {
      if (options_.rebuild) co_await sleep(loop_, kSlowestPoll);  // The others need to read why.
      throw UsageError(self_.obstacle);
    }
    if (age() >= explain_at) {
      env_.log(LogLevel::info, "waiting for a ledger: " + why);
      explain_at = 2 * age();
    }
    co_await changed_.wait_for(std::min(limit, explain_at) - age());
  }
}

/// The first member of a new ledger is restarted until there is room for it, or the time is up.
std::string LedgerAgent::obstacle() const {
  const bool is_creating = self_.state == State::creating && !self_.has_failed;
  if (!is_creating || !tells_of_full_disk(env_.member_trouble())) return self_.obstacle;
  return fmt::format("its first member, on {}, is out of disk ({}). Make room there", self_.host,
                     env_.member_trouble());
}

LauncherStatus LedgerAgent::status(bool with_disks, std::optional<size_t> whole_disk) const {
  LauncherStatus status = self_;
  status.obstacle = obstacle();
  status.member = env_.member_state();
  if (status.member == MemberState::started && member_is_healthy_ && env_.healthy_process_runs())
    status.member = MemberState::healthy;
  if (status.member == MemberState::quarantined && !member_is_due_) status.log_end = env_.log_end();
  status.age_ms = age() / 1ms;
  for (size_t disk = 0; with_disks && disk < summaries_.size(); ++disk)
    status.disks.push_back(disk == whole_disk ? summaries_[disk].whole : summaries_[disk].brief);
  if (member_is_due_) status.member = MemberState::started;
  if (with_disks && self_.state == State::ready) {
    LedgerEnv::Found now = env_.examine_disks();
    merge_into(status.saved_epochs, now.saved_epochs);
    status.lineage = std::move(now.lineage);
  }
  auto& authors = status.lineage.authors;
  while (authors.size() > kAuthorsShown) authors.erase(authors.begin());
  return status;
}

bool LedgerAgent::is_needed_by_others() const {
  return options_.at_site ? order_ == 0 : env_.member_state() != MemberState::none;
}

// ---- Asking other launchers

Task<> LedgerAgent::consult_peers_forever() {
  while (!self_.has_failed) {
    try {
      co_await consult_peers();
    } catch (const UsageError& refusal) {
      fail(refusal.what());
    } catch (const std::exception& error) {
      self_.obstacle = error.what();
      if (options_.at_site && tells_of_full_disk(error.what())) fail(error.what());
    }
    co_await sleep(loop_, poll_period());
  }
}

Task<> LedgerAgent::consult_peers() {
  switch (self_.state) {
    case State::checking:
      co_return co_await check_absent_members();
    case State::offering:
    case State::forgotten:
      if (order_ == 0) co_return co_await coordinate_rebuild();
      co_return co_await follow_rebuild();
    case State::creating:  // The last try has failed.
      if (options_.rebuild) co_return enter(State::forgotten);
      [[fallthrough]];
    case State::searching:
      co_return co_await search();
    case State::waiting:
      co_return co_await help_ledger_back();
    case State::ready:
      if (!reading_ && !options_.at_site) co_await help_ledger_back();
  }
}

Task<std::vector<LauncherStatus>> LedgerAgent::ask(std::vector<std::string> hosts,
                                                   LedgerEnv::PollOptions options) {
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  const Duration asked_at = age();
  // Nobody waits for a host that is not a seed, so such a host can afford a long timeout. If
  // hundreds of them gave up their handshakes and began again, that would only add to the seeds'
  // load.
  if (order_ >= kSeedHosts) options.timeout = kSlowestPoll;
  std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  some_were_silent_ = answers.size() < hosts.size();
  for (const LauncherStatus& answer : answers) {
    // A launcher that answers after this one has begun may be of the next job.
    if (self_.state == State::ready) break;
    if (answer.host != self_.host && !is_foreign(self_, answer)) self_.job.learn_from(answer.job);
  }
  co_return peers_.update(hosts, std::move(answers), asked_at, self_);
}

Task<std::vector<LauncherStatus>> LedgerAgent::poll_own_job(std::vector<std::string> hosts,
                                                            LedgerEnv::PollOptions options) {
  std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  std::erase_if(answers,
                [this](const LauncherStatus& answer) { return is_foreign(self_, answer); });
  co_return answers;
}

/// A launcher asks the same hosts in every round, because a new connection costs far more than a
/// request. It adds a random one only if too few have answered, or some were silent. If too few
/// answer for long, chance may miss those that are up, so it goes through the whole list in turn.
/// Only to choose between two stores does it ask them all at once.
std::vector<std::string> LedgerAgent::a_few_hosts() {
  const std::vector<std::string>& listed = options_.hosts;
  const size_t seeds = std::min(kSeedHosts, listed.size());
  std::vector<std::string> hosts{options_.self, listed[order_ % seeds]};
  for (size_t i = 0; i < seeds && order_ < seeds; ++i) hosts.push_back(listed[i]);
  for (size_t i = 1; i <= kNeighbours; ++i) hosts.push_back(listed[(order_ + i) % listed.size()]);
  if (some_were_silent_ || !peers_.has_sample())
    hosts.push_back(listed[loop_.random() % listed.size()]);
  if (!peers_.has_sample() && age() >= std::max(kGrace, sweep_due_)) {
    sweep_due_ = age() + kSlowestPoll;  // Hosts that refuse at once make for many rounds.
    for (size_t i = 0; i < std::min(kHostsSwept, listed.size()); ++i)
      hosts.push_back(listed[hosts_swept_++ % listed.size()]);
  }
  const uint64_t ledger = peers_.best_known_ledger(self_.binding.ledger).ledger;
  if (self_.state != State::ready && peers_.is_contested(ledger))
    std::ranges::copy(listed, std::back_inserter(hosts));
  return hosts;
}

Task<> LedgerAgent::search() {
  const LedgerEnv::PollOptions options;
  const std::vector<LauncherStatus> answers = co_await ask(a_few_hosts(), options);
  if (self_.binding.ledger != 0) co_return;  // The ledger has answered meanwhile.
  self_.state = State::searching;
  const LedgerBinding best = peers_.best_known_ledger();
  heard_of_ = {};
  if (best.ledger == 0) co_return co_await create_if_all_are_empty();
  if (best.members.empty() != options_.at_site) {
    self_.obstacle = fmt::format("other hosts were started {} --etcd, unlike this one",
                                 options_.at_site ? "without" : "with");
  } else if (is_held_by_another_store(best.ledger)) {
    co_return;
  } else if (has_heard_enough()) {
    heard_of_ = best;
    self_.obstacle = silent_ledger_obstacle(answers) +
                     ". This host is not part of that store; for a new one, start every host with "
                     "an empty --dir";
    changed_.notify_all();
  } else {
    self_.obstacle = kFewHostsAnswer;
  }
}

Task<> LedgerAgent::create_if_all_are_empty() {
  // In a site's etcd nothing would stop two hosts from both creating a ledger, so there only the
  // first host may create one.
  const bool may_go_without_some = options_.may_be_new && age() >= kGrace;
  const LauncherStatus* first = peers_.first_host();
  const bool is_first_up = first != nullptr && first->host == options_.self && order_ < kSeedHosts;
  const bool is_creator = order_ == 0 || (may_go_without_some && is_first_up && !options_.at_site);
  const LedgerEnv::PollOptions options;
  if (is_creator) co_await ask(peers_.hosts_not_known_empty(), options);

  const std::vector<std::string> missing = peers_.hosts_not_known_empty();
  const size_t listed = options_.hosts.size();
  first = peers_.first_host();
  if (!options_.renaming_advice.empty()) {
    self_.obstacle = options_.renaming_advice;
  } else if (std::string sign = peers_.sign_of_a_store(); !sign.empty()) {
    self_.obstacle = std::move(sign);
  } else if (is_creator && !self_.has_data && !peers_.yields_first_place(options_.self) &&
             (missing.empty() || (may_go_without_some && 2 * missing.size() < listed))) {
    co_await create(/*tentative=*/!missing.empty(), "");
  } else if (first != nullptr && first->host != options_.self) {
    self_.obstacle = first->obstacle;
  } else if (!missing.empty()) {
    self_.obstacle = fmt::format(
        "only {} of {} hosts answer on this port with this secret. {} does not, and may hold a "
        "store. {}",
        listed - missing.size(), listed, missing.front(),
        options_.may_be_new ? "Even with --new, most hosts must answer" : options_.new_advice);
  }
}

Task<> LedgerAgent::create(bool tentative, std::string record) {
  enter(State::creating);
  self_.obstacle = "a new one is being made" + failure_to_create_;
  const ClusterStatus status{.reconfiguring = true, .tentative = tentative};
  try {
    const LedgerBinding binding = co_await env_.create_ledger(status, std::move(record));
    bind(binding);
  } catch (const std::exception& error) {
    failure_to_create_ = fmt::format(
        ". The last try failed: {}. Once that is mended, run this command again", error.what());
    throw;
  }
}

/// For a host that belongs to a ledger which may be out of reach: finds out where its members are
/// now, and starts the member here if the ledger can't come back without it.
Task<> LedgerAgent::help_ledger_back() {
  std::vector<std::string> asked = a_few_hosts();
  std::ranges::copy(hosts_of(self_.binding.members), std::back_inserter(asked));
  std::ranges::copy(witnesses_of_only_voter(), std::back_inserter(asked));
  // What a running job has committed matters only to a host whose member could disturb it.
  const bool is_comparing = self_.state == State::waiting && self_.lineage.epoch != 0;
  const LedgerEnv::PollOptions options{
      .with_disks = is_comparing && self_.binding.member_id != 0,
      .folder = is_comparing && !began_as_a_copy_ ? self_.job.folder : ""};
  const Duration asked_at = age();
  const std::vector<LauncherStatus> answers = co_await ask(asked, options);
  if (self_.state == State::waiting && peers_.outvotes(self_.binding.ledger)) {
    co_return fail(
        "this host's folder is of another store than most hosts' folders are. To join them, start "
        "it with an empty --dir, as after: " +
        options_.move_aside_command);
  }
  if (self_.state == State::waiting && !is_held_by_the_job_before(answers, asked_at) &&
      !is_held_by_a_second_folder(answers)) {
    compare_lineages(answers, std::set(asked.begin(), asked.end()).size());
    if (self_.is_copy) look_for_an_original(answers, asked_at);
  }
  if (may_be_a_copy_) co_return;
  if (member_is_due_) start_member();
  // A host at work compares no lineages, and must not pass on the epochs of a copy of the store.
  const bool is_at_work =
      self_.state == State::ready && env_.member_state() != MemberState::quarantined;
  for (const LauncherStatus& answer : answers) {
    if (answer.binding.ledger == self_.binding.ledger && !is_at_work)
      merge_into(self_.saved_epochs, answer.saved_epochs);
  }
  const bool is_held = self_.state == State::waiting && is_held_by_another_store(target().ledger);
  if (reading_ || options_.at_site) co_return;

  if (!is_held) self_.obstacle = silent_ledger_obstacle(answers);
  LedgerBinding newest = peers_.best_known_ledger(self_.binding.ledger);
  newest.member_id = self_.binding.member_id;
  if (newest.revision > self_.binding.revision) co_return take_newer_list(newest);
  if (env_.member_state() != MemberState::quarantined) co_return;
  if (!may_start_without_quorum(status(), answers, /*is_slow=*/age() >= kGrace)) co_return;
  if (!is_only_voter(self_)) co_return start_member();
  if (without_witness(self_, answers, witnesses()).empty()) co_await start_after_witnesses();
}

/// The job before may have run on a copy of this store, which no commit tells apart yet. Its
/// members have the ids and the ports of ours, so this host keeps away until they are gone.
bool LedgerAgent::is_held_by_the_job_before(const std::vector<LauncherStatus>& answers,
                                            Duration asked_at) {
  const auto other = std::ranges::find_if(answers, [&](const LauncherStatus& answer) {
    return answer.binding.ledger == self_.binding.ledger && answer.member != MemberState::none &&
           may_be_the_job_before(answer, asked_at) &&
           !could_be_a_folder_of(answer.job, self_.job.folder);
  });
  if (other == answers.end()) return false;
  may_be_a_copy_ = hears_a_copy_ = true;
  self_.obstacle =
      fmt::format("{} still runs the ledger of the job before, with --dir {}. Wait for its end",
                  other->host, other->job.folder);
  return true;
}

/// It only waits, because the other host may be about to end its job, and to come to this one.
bool LedgerAgent::is_held_by_a_second_folder(const std::vector<LauncherStatus>& answers) {
  // A folder that is known to be a copy keeps away by itself.
  const auto other = std::ranges::find_if(answers, [this](const LauncherStatus& answer) {
    return !answer.is_copy && may_run_on_a_copy(self_, answer);
  });
  if (other == answers.end()) return false;
  may_be_a_copy_ = hears_a_copy_ = true;
  self_.obstacle = other->second_folder;
  return true;
}

/// The members of two copies of a store have the same ids and different logs, which Raft would mix.
/// So neither side goes on while it hears the other, and a side that is outnumbered gives up.
/// Silence clears nobody, but a ledger whose other hosts are all silent can't be used anyway.
void LedgerAgent::compare_lineages(const std::vector<LauncherStatus>& answers, size_t asked) {
  std::vector<std::string> parted;
  bool has_compared = !may_be_a_copy_ || is_only_voter(self_);
  for (const LauncherStatus& answer : answers) {
    if (answer.host == self_.host || answer.binding.ledger != self_.binding.ledger) continue;
    has_compared = true;
    if (have_parted(self_.lineage, answer.lineage)) parted.push_back(answer.host);
  }
  hears_a_copy_ = !parted.empty();
  const bool was_held =
      std::exchange(may_be_a_copy_, hears_a_copy_ || !has_compared || self_.is_copy);
  if (was_held && !may_be_a_copy_) changed_.notify_all();
  if (!has_compared && !is_held_by_another_store(target().ledger))
    self_.obstacle = silent_ledger_obstacle(answers);
  if (!hears_a_copy_) return;
  self_.obstacle = fmt::format(
      "this host's folder is of another store than that on {}: they are copies that have gone "
      "different ways. Put the right folder back. If this one is wrong, you may instead run: {}",
      fmt::join(parted, ", "), options_.move_aside_command);
  if (2 * parted.size() > asked) fail(self_.obstacle);
}

/// A site's etcd is not copied with a store. If a copy of the store committed there, the original's
/// disks would pass for old ones, and be refilled. A single folder that comes from a backup is no
/// second store, which the job's other hosts show.
void LedgerAgent::look_for_an_original(const std::vector<LauncherStatus>& answers,
                                       Duration asked_at) {
  for (const LauncherStatus& answer : answers) {
    if (answer.is_copy) copies_heard_[answer.host] = answer.launcher;
  }
  if (hears_a_copy_) return;
  if (!original_beside_.empty()) {
    self_.obstacle = fmt::format(
        "this host's folder was copied from {}, which is still there. If it is to take that one's "
        "place, move that one away. A copy of a store needs a ledger of its own in the site's "
        "etcd. If this is one, its ledger is what is missing",
        original_beside_);
    return;
  }
  self_.obstacle =
      "this host's folder was copied, or moved to another file system or host name, and no host "
      "answers whose folder was not. A copy of a store needs a ledger of its own in the site's "
      "etcd. If this is one, its ledger is what is missing";
  const auto is_original = [&](const LauncherStatus& answer) {
    // That host has given up on the copy, and has gone on to a job on the original.
    const auto earlier = copies_heard_.find(answer.host);
    if (earlier != copies_heard_.end() && earlier->second != answer.launcher) return false;
    // Until it starts workers, it may yet learn from the site's etcd that its folder is a copy too.
    // An empty host may have heard of the ledger from such a one.
    const bool has_store = answer.has_data || answer.generation != 0 || !self_.has_data;
    return answer.binding.ledger == self_.binding.ledger && answer.workers_age_ms != 0 &&
           has_store && !may_be_the_job_before(answer, asked_at) &&
           !are_different_jobs(self_.job, answer.job);
  };
  if (!std::ranges::any_of(answers, is_original)) return;
  env_.save(self_.binding);
  self_.is_copy = false;
}

/// A quarantined member that last knew itself as the only voter would elect itself, whatever the
/// others' logs hold. So it is given up, provided that they have a quorum without it.
void LedgerAgent::take_newer_list(const LedgerBinding& newer) {
  const auto voters = std::ranges::count(newer.members, false, &EtcdMember::learner);
  if (env_.member_state() == MemberState::quarantined && is_only_voter(self_) && voters >= 3)
    env_.erase_member();
  bind(newer);
}

/// The hosts whose disks may record a commit that the members have forgotten. This host's disk may
/// be old, so any listed host may be one of them.
std::vector<std::string> LedgerAgent::witnesses() const {
  std::set<std::string> hosts = hosts_with_blocks_;
  if (!options_.may_be_new) hosts.insert(options_.hosts.begin(), options_.hosts.end());
  return {hosts.begin(), hosts.end()};
}

std::vector<std::string> LedgerAgent::witnesses_of_only_voter() const {
  if (env_.member_state() != MemberState::quarantined || !is_only_voter(self_)) return {};
  return witnesses();
}

/// The only voter elects itself, though it may lack a commit. But each commit is recorded on the
/// disks of two hosts. So it first learns what the witnesses' disks record now. The controller
/// holds that against the ledger before any worker starts.
Task<> LedgerAgent::start_after_witnesses() {
  const std::vector<std::string> hosts = witnesses();
  const LedgerEnv::PollOptions options{.timeout = kSlowestPoll, .with_disks = true};
  const std::vector<LauncherStatus> answers = co_await ask(hosts, options);
  if (!without_witness(self_, answers, hosts).empty()) co_return;
  for (const LauncherStatus& answer : answers) merge_into(self_.saved_epochs, answer.saved_epochs);
  if (env_.member_state() == MemberState::quarantined) start_member();
}

/// Whether the job must not run on `ledger`, because it might run on another one too. The launcher
/// fails once there is nobody left to wait for, and the others have had time to hear it.
bool LedgerAgent::is_held_by_another_store(uint64_t ledger) {
  if (!peers_.is_contested(ledger)) return false;
  self_.obstacle = fmt::format(
      "{}. Leave the hosts of all but one out of --hosts, or give them an empty --dir, as after: "
      "{}",
      peers_.describe_stores(), options_.move_aside_command);
  if (!heard_all_at_ && peers_.count_unheard() == 0) heard_all_at_ = loop_.now();
  if (heard_all_at_ && loop_.now() >= *heard_all_at_ + kGrace) fail(self_.obstacle);
  return true;
}

std::string LedgerAgent::silent_ledger_obstacle(const std::vector<LauncherStatus>& answers) const {
  std::vector<std::string> hosts = hosts_of(target().members);
  std::string text = fmt::format("most of its members must be up, on {}", fmt::join(hosts, ", "));
  if (std::vector<std::string> more = witnesses_of_only_voter(); !more.empty())
    hosts = std::move(more);
  hosts = without_witness(self_, answers, std::move(hosts));
  if (env_.member_state() != MemberState::quarantined || hosts.empty()) return text;
  text += fmt::format(
      ". This host's member may have an old disk, as after any reboot, so it waits for the "
      "launchers on {}",
      fmt::join(hosts, ", "));
  for (const LauncherStatus& answer : answers) {
    if (!looks_in_the_wrong_place(self_, answer)) continue;
    text += fmt::format(
        ". {} has nothing of the store in {}, and had its part elsewhere. Is that --dir right, and "
        "its disk mounted? If so, make sure that no other disk is old",
        answer.host, answer.job.folder);
  }
  return text;
}

// ---- Rebuilding
//
// The first listed host gathers the summaries of all disks, and plans. If the plan is good, every
// host durably forgets the old ledger, and only then is the new one made. No step writes to a
// worker's folder, so the command may be interrupted anywhere, and run again.

/// The operator vouches for the hosts that are not listed, but one that answers is plainly not
/// gone.
Task<> LedgerAgent::check_absent_members() {
  std::vector<std::string> absent = hosts_of(self_.binding.members);
  std::erase_if(absent, [this](const std::string& host) {
    return std::ranges::count(options_.hosts, host) != 0;
  });
  const LedgerEnv::PollOptions options;
  const std::vector<LauncherStatus> answers = co_await env_.poll(absent, options);
  for (const LauncherStatus& answer : answers) {
    if (answer.binding.ledger != self_.binding.ledger) continue;
    co_return fail(fmt::format(
        "the ledger is not rebuilt, and nothing was changed: a launcher runs on {} without "
        "--rebuild-ledger. Stop it first",
        answer.host));
  }
  enter(State::offering);
}

/// An empty coordinator's own --dir may point at neither a store nor its copy. So it also asks what
/// the first host with data would have asked in its place. Returns the second folder that this
/// shows, an empty text if there is none, or nothing if a host did not answer.
Task<std::optional<std::string>> LedgerAgent::ask_for_first_host_with_data() {
  const LauncherStatus* first = nullptr;
  std::map<std::string, std::vector<std::string>> hosts_to_ask;  // By the --dir to ask with.
  for (const auto& [host, offer] : offers_) {
    if (!offer.has_data) continue;
    if (first == nullptr) first = &offer;
    if (offer.job.folder == first->job.folder) continue;
    hosts_to_ask[first->job.folder].push_back(host);
    hosts_to_ask[offer.job.folder] = {first->host};
  }
  for (const auto& [folder, hosts] : hosts_to_ask) {
    const LedgerEnv::PollOptions options{.timeout = kSlowestPoll, .folder = folder};
    const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
    if (answers.size() < hosts.size()) co_return std::nullopt;
    for (const LauncherStatus& answer : answers) {
      if (!answer.second_folder.empty()) co_return answer.second_folder;
    }
  }
  co_return "";
}

/// The coordinator gathers the summaries and plans twice. The first plan is made before any host
/// forgets the old ledger, so that a refusal changes nothing. The second is made afterwards, and is
/// the one that is used, because a host may have been restarted and run a job in between.
Task<> LedgerAgent::coordinate_rebuild() {
  const auto has_offered = [this](const std::string& host) { return offers_.contains(host); };
  std::vector<std::string> missing = options_.hosts;
  std::erase_if(missing, has_offered);
  const LedgerEnv::PollOptions options{
      .timeout = kSlowestPoll, .with_disks = true, .folder = self_.job.folder};
  const std::vector<LauncherStatus> answers = co_await poll_own_job(missing, options);
  for (const LauncherStatus& answer : answers) {
    if (answer.state > State::forgotten) continue;
    if (answer.has_failed) co_return fail(answer.obstacle);
    if (may_run_on_a_copy(self_, answer))
      co_return fail("the ledger is not rebuilt, and nothing was changed: " + answer.second_folder);
    if (answer.state >= self_.state) offers_[answer.host] = answer;
  }
  std::erase_if(missing, has_offered);
  if (!missing.empty()) {
    self_.obstacle = fmt::format(
        "{} takes no part in rebuilding the ledger. Start every host with --rebuild-ledger again, "
        "and leave that one out of --hosts if its disk is gone for good",
        missing.front());
    co_return;
  }
  if (!self_.has_data) {
    std::optional<std::string> mix = mix_of_copies(offers_);
    if (mix->empty()) mix = co_await ask_for_first_host_with_data();
    if (!mix) co_return offers_.clear();
    if (!mix->empty())
      co_return fail("the ledger is not rebuilt, and nothing was changed: " + *mix);
  }
  std::vector<std::string> disks;
  std::vector<std::pair<std::string, size_t>> places;
  for (const auto& [host, offer] : offers_) {
    for (size_t disk = 0; disk < offer.disks.size(); ++disk) places.emplace_back(host, disk);
    std::ranges::copy(offer.disks, std::back_inserter(disks));
  }
  const LedgerEnv::Rebuilt plan = env_.plan_rebuild(disks);
  if (plan.needs_whole) {
    const auto& [host, disk] = places.at(*plan.needs_whole);
    co_return co_await fetch_whole_summary(host, disk);
  }
  offers_.clear();
  if (self_.state == State::offering) co_return forget_ledger();
  co_await create(/*tentative=*/false, plan.record);
  env_.log(LogLevel::info, plan.description);
}

/// If the launcher that made the offer does not answer, the next round asks its host anew.
Task<> LedgerAgent::fetch_whole_summary(std::string host, size_t disk) {
  const std::vector<std::string> hosts{host};
  const LedgerEnv::PollOptions options{.timeout = kGrace, .with_disks = true, .whole_disk = disk};
  const std::vector<LauncherStatus> answers = co_await poll_own_job(hosts, options);
  LauncherStatus& offer = offers_.at(host);
  if (answers.empty() || answers[0].launcher != offer.launcher || disk >= answers[0].disks.size()) {
    self_.obstacle = fmt::format("{} has not sent the summary of its disk in time", host);
    offers_.erase(host);
  } else {
    offer.disks[disk] = answers[0].disks[disk];
  }
}

Task<> LedgerAgent::follow_rebuild() {
  const std::vector<std::string> coordinator{options_.hosts.front()};
  const LedgerEnv::PollOptions options{.timeout = kSlowestPoll};
  const std::vector<LauncherStatus> answers = co_await poll_own_job(coordinator, options);
  if (self_.state > State::forgotten) co_return;  // The new ledger has answered meanwhile.
  const LauncherStatus* first = find_host(answers, coordinator.front());
  if (first == nullptr || (self_.state == State::offering && first->state > State::forgotten)) {
    self_.obstacle = fmt::format(
        "{} takes no part in rebuilding the ledger. Start every host with --rebuild-ledger again, "
        "or this one without it if the others have rebuilt it already",
        coordinator.front());
    co_return;
  }
  if (first->has_failed) co_return fail(first->obstacle);
  self_.obstacle = first->obstacle;
  if (self_.state == State::offering && first->state == State::forgotten) forget_ledger();
  heard_of_ = first->state >= State::waiting ? first->binding : LedgerBinding();
  heard_of_.member_id = 0;
  changed_.notify_all();
}

void LedgerAgent::forget_ledger() {
  env_.erase_member();
  env_.save({});
  self_.binding = {};
  self_.is_copy = false;
  enter(State::forgotten);
}

// ---- Asking the ledger

Task<> LedgerAgent::follow_ledger_forever() {
  while (!self_.has_failed && !(options_.at_site && self_.state == State::ready)) {
    try {
      if (target().ledger != 0 && self_.state >= State::forgotten && !may_be_a_copy_)
        co_await follow_ledger();
    } catch (const std::exception& error) {
      reading_.reset();
      if (options_.at_site) self_.obstacle = error.what();
    }
    co_await changed_.wait_for(poll_period());
  }
}

Task<> LedgerAgent::follow_ledger() {
  const uint64_t ledger = target().ledger;
  EtcdApi& etcd = env_.etcd(target());
  // This write must come before a quarantined member is started or erased. If a quorum accepts a
  // write without that member, then that quorum has everything that the member may have forgotten.
  const bool is_quarantined = env_.member_state() == MemberState::quarantined;
  const uint64_t starts = member_starts_;
  if (is_quarantined || (registered_with_ != ledger && !options_.at_site))
    co_await etcd.register_host();
  registered_with_ = ledger;
  const StatusReading reading = co_await etcd.read_status();
  if (target().ledger != ledger || self_.has_failed) co_return;
  if (reading.revision == 0)
    co_return fail("etcd has lost this store's keys. " + options_.rebuild_advice);
  reading_ = reading;
  apply_status(reading);
  if (is_quarantined && member_starts_ == starts) end_quarantine();
  // A host that has lost its member waits for a new status, which a damaged member may never show.
  if (self_.binding.member_id == 0 &&
      std::ranges::count(reading.status.members, options_.self, &EtcdMember::host) != 0)
    etcd.move_on();
  if (self_.binding.member_id != 0) co_await read_known_hosts(etcd);
  if (self_.state == State::ready || is_held_by_another_store(ledger)) co_return;

  const ClusterStatus& status = reading.status;
  if (status.outdated) {
    co_return fail("the workers' disks record later commits than the ledger does. " +
                   options_.rebuild_advice);
  }
  self_.obstacle = status.tentative ? "it is up, but most hosts have yet to join it"
                                    : "it is up, but its members are still being changed";
  // Only a controller that has heard a quorum of hosts has compared the ledger with their disks.
  const bool is_stable = reading.is_current() && status.tolerance >= 0 &&
                         reading.fault_tolerance(1) != Ledger::Tolerance::not_yet;
  if (!options_.at_site && (!is_stable || status.tentative)) co_return;
  // This host's folder may belong to another store, whose ledger has its only member here. That
  // ledger would seem to work, so first hear from the other hosts which store they belong to.
  self_.obstacle = kFewHostsAnswer;
  if (!has_heard_enough() && !options_.rebuild) co_return;
  if (options_.rebuild) {
    const Lineage commit = co_await etcd.last_commit();
    env_.log(
        LogLevel::info,
        fmt::format("the ledger is rebuilt from the workers' disks, at epoch {}", commit.epoch));
  }
  if (!self_.has_failed && !may_be_a_copy_) enter(State::ready);
}

void LedgerAgent::apply_status(const StatusReading& reading) {
  // A member with a damaged database may answer with a list from before this host's member joined.
  if (reading.revision < self_.binding.revision && self_.binding.member_id != 0) return;
  const std::vector<EtcdMember>& members = reading.status.members;
  LedgerBinding binding{target().ledger, members, reading.revision, self_.binding.member_id};
  const auto own = std::ranges::find(members, options_.self, &EtcdMember::host);
  if (own == members.end() || own->id != binding.member_id) {
    if (env_.member_state() != MemberState::none) env_.erase_member();
    binding.member_id = 0;
  }
  // A voter whose files are lost stays down, and the controller replaces it.
  const bool is_new_learner = own != members.end() && own->learner && binding.member_id == 0;
  if (is_new_learner) binding.member_id = own->id;
  bind(binding);
  if (is_new_learner) start_member();
}

/// Call this once a quorum has accepted a write without the quarantined member. A member that may
/// have an old log can then start, since Raft brings it up to date. A member that has crashed is
/// erased instead: its database may be damaged, which Raft does not repair.
void LedgerAgent::end_quarantine() {
  if (env_.member_state() != MemberState::quarantined) return;
  if (!env_.member_has_crashed()) return start_member();
  env_.log(LogLevel::warning,
           "this host's member of the ledger has crashed, and may be damaged; replacing it");
  env_.erase_member();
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

// ---- Asking this host's member

Task<> LedgerAgent::watch_member_forever() {
  while (true) {
    std::optional<EtcdApi::Probe> probe;
    try {
      if (self_.state >= State::waiting && env_.member_state() >= MemberState::started) {
        probe = co_await env_.local_etcd(self_.binding.ledger).probe();
      }
    } catch (const std::exception&) {
      // It is starting, paused or dead.
    }
    try {
      note_probe(probe);
    } catch (const std::exception&) {
      member_is_healthy_ = false;  // The disk has failed.
    }
    co_await sleep(loop_, member_is_healthy_ ? kProbePeriod : kFastPoll);
  }
}

void LedgerAgent::note_probe(const std::optional<EtcdApi::Probe>& probe) {
  member_is_healthy_ =
      probe && probe->member_id == self_.binding.member_id && probe->leader_id != 0;
  const bool leads = member_is_healthy_ && probe->leader_id == probe->member_id;
  // A member that is only slow to answer may still lead. Its controller checks that in each round.
  if (!leads && (probe || env_.member_state() != MemberState::started)) controller_.reset();
  if (leads && (!controller_ || controller_->term() != probe->term)) {
    controller_.emplace(
        loop_, env_,
        Controller::Setup{self_.binding.ledger, probe->term, options_.failure_timeout,
                          options_.hosts, known_hosts_, options_.open_ports_command, self_});
  }
  if (member_is_healthy_) env_.note_healthy();
  // A member may be silent because it is waiting for a quorum. But if the ledger answers, there is
  // a quorum, and so a member that stays silent has hung.
  if (probe || !reading_ || env_.member_state() != MemberState::started)
    member_answered_at_ = loop_.now();
  if (loop_.now() - member_answered_at_ < 2 * kGrace) return;
  env_.log(LogLevel::warning, "this host's member of the ledger does not answer; restarting it");
  start_member();
}

Task<> LedgerAgent::compare_member_forever() {
  while (true) {
    while (!member_is_healthy_) co_await sleep(loop_, kProbePeriod);
    try {
      co_await compare_member();
      co_await check_checksums();
    } catch (const std::exception&) {
      // The disk has failed, or the member no longer leads.
    }
    co_await sleep(loop_, kComparePeriod);
  }
}

/// A damaged member is erased only on the word of a quorum that agrees. So one damaged member can't
/// get a sound one erased, and the ledger keeps its quorum. Failing that, it must at least not
/// lead, so that a sound member's controller can add the members that make such a quorum.
Task<> LedgerAgent::compare_member() {
  const LedgerBinding binding = self_.binding;
  const std::vector<EtcdMember> others = other_voters(binding.members, options_.self);
  const size_t first = loop_.random() >> 1;
  for (size_t i = 0; i < others.size(); ++i) {
    const EtcdMember& other = others[(first + i) % others.size()];
    const Comparison own =
        co_await compare_members(env_, binding.ledger, options_.self, other.host);
    if (own == Comparison::same) co_return;
    if (own == Comparison::unknown || own == Comparison::better) continue;
    const bool is_outvoted = co_await speaks_for_a_quorum(other.host, binding);
    if (self_.binding != binding) co_return;
    const std::string finding =
        "this host's member of the ledger has lost revisions, or has a changed value; ";
    if (is_outvoted) {
      env_.log(LogLevel::warning, finding + "replacing it");
      co_return env_.erase_member();
    }
    if (own == Comparison::worse && controller_) {
      env_.log(LogLevel::warning, finding + "letting " + other.host + " lead");
      co_return co_await env_.local_etcd(binding.ledger).hand_leadership_to(other.id);
    }
  }
}

/// A member that fails a checksum needs no other's word. If no quorum has had it erased, its own
/// log may mend it. That is tried once, since a restart takes its vote away for a while.
Task<> LedgerAgent::check_checksums() {
  const LedgerBinding binding = self_.binding;
  if (env_.member_state() != MemberState::started) co_return;
  const std::optional<LedgerEnv::Sample> own =
      co_await env_.sample(options_.self, binding.ledger, 0);
  if (!own || self_.binding != binding || env_.member_state() != MemberState::started) co_return;
  if (!std::exchange(checksums_held_, own->is_intact) || own->is_intact) co_return;
  env_.log(LogLevel::warning,
           "this host's member of the ledger has a changed value; restarting it from its log");
  env_.suspect_database();
  start_member();
}

/// Whether a quorum of the voters, without this host's, have the same database as that on `host`.
Task<bool> LedgerAgent::speaks_for_a_quorum(std::string host, LedgerBinding binding) {
  int agreeing = 1;
  const std::vector<EtcdMember> voters = other_voters(binding.members, host);
  for (const EtcdMember& voter : voters) {
    if (voter.host == options_.self) continue;
    const Comparison found = co_await compare_members(env_, binding.ledger, host, voter.host);
    agreeing += found == Comparison::same;
  }
  co_return 2 * agreeing > std::ssize(voters) + 1;
}

// ---- Shared steps

/// A learner may have no files yet, even after a restart of its host, so it is given the list of
/// members to join. A voter is never given that list: if it has lost its files, it must fail to
/// start and not come back empty with a vote.
void LedgerAgent::start_member() {
  const std::vector<EtcdMember>& members = self_.binding.members;
  const auto own = std::ranges::find(members, self_.binding.member_id, &EtcdMember::id);
  const bool is_learner = own != members.end() && own->learner;
  env_.start_member(is_learner ? members : std::vector<EtcdMember>());
  member_is_due_ = false;
  ++member_starts_;
  member_is_healthy_ = false;
  member_answered_at_ = loop_.now();
}

void LedgerAgent::bind(const LedgerBinding& binding) {
  if (binding != self_.binding) env_.save(binding);
  self_.binding = binding;
  if (self_.state < State::waiting) enter(State::waiting);
}

void LedgerAgent::enter(State state) {
  self_.state = state;
  if (state >= State::waiting) summaries_.clear();
  changed_.notify_all();
}

void LedgerAgent::fail(std::string reason) {
  if (self_.state == State::ready || std::exchange(self_.has_failed, true)) return;
  self_.obstacle = std::move(reason);
  changed_.notify_all();
}

/// After the grace period a launcher decides by the hosts that did answer. That is safe, because no
/// caller creates or erases anything on the strength of this.
bool LedgerAgent::has_heard_enough() const { return peers_.has_sample() || age() >= kGrace; }

/// The first hosts of the list are the likeliest to be given a member, so they poll most often. If
/// hundreds polled as often, answering them would take a good part of each member's machine.
Duration LedgerAgent::poll_period() const {
  const bool at_rest = self_.state == State::ready && reading_ && !reading_->status.reconfiguring;
  const Duration per_host = at_rest ? 100ms : self_.state == State::ready ? 40ms : 2ms;
  const Duration by_order = self_.binding.member_id != 0 ? 0ms : per_host * int64_t(order_);
  return std::clamp(by_order, at_rest ? kIdlePoll : kFastPoll, kSlowestPoll);
}

}  // namespace epocharray
