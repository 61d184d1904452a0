#include "hosts/ledger_tie.h"

#include <fmt/format.h>

#include <algorithm>

#include "epocharray/errors.hpp"
#include "hosts/comeback.h"
#include "hosts/keeper.h"
#include "hosts/member_duty.h"
#include "launch/announce.h"
#include "launch/lost_ledger.h"
#include "launch/secret.h"
#include "ledger/etcd_ledger.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Verdict = LedgerSearch::Verdict;

constexpr Duration kWaitForVerdict = 10s;
/// On top of the user's timeouts.
constexpr Duration kTimeToFound = 15s;
/// A start that takes longer than this is explained, and again whenever the wait has doubled.
constexpr Duration kFirstExplanation = 10s;
/// A keeper that takes longer can't reach this host, which then could not hold a member anyway.
constexpr Duration kTimeToBeNoticed = 20s;
constexpr Duration kPollInHaste = 50ms;
constexpr Duration kPollAtRest = 700ms;
/// Well within the time that a keeper gives a learner to appear.
constexpr Duration kSlowestPoll = 4s;
constexpr Duration kKeeperRound = 200ms;
constexpr std::string_view kComebackKey = "epocharray/comeback";
/// In the site's etcd, after a ledger's prefix. It tells a new ledger from one that lost its keys.
constexpr const char* kCreatedKey = "/created";

Tls tls_for_etcd(const Settings& settings) {
  if (settings.etcd_endpoints.empty()) return tls_from_secret(settings.secret);
  return tls_from_files(settings.etcd_ca_file, settings.etcd_cert_file, settings.etcd_key_file);
}

bool holds_worker_data(const fs::path& folder) {
  return std::ranges::any_of(fs::directory_iterator(folder), [](const fs::path& entry) {
    return entry.filename().string().starts_with("worker-") && !fs::is_empty(entry);
  });
}

}  // namespace

LedgerTie::LedgerTie(RealLoop& loop, const HostList& hosts, const JobOptions& options,
                     const Tls& tls, Surveyor& surveyor, const fs::path& folder)
    : loop_(loop),
      hosts_(hosts),
      settings_(options.worker),
      rebuild_advice_(rebuild_advice(options)),
      tls_(tls),
      surveyor_(surveyor),
      memory_file_(folder / kLedgerMemoryFile),
      had_data_at_start_(holds_worker_data(folder)),
      started_(loop.now()),
      memory_(read_ledger_memory(memory_file_)),
      search_(loop, hosts, settings_, std::bind_front(&Surveyor::survey, &surveyor)),
      client_(loop, tls_for_etcd(settings_)),
      known_hosts_(loop, hosts, client_),
      changed_(loop) {
  const bool at_site = !settings_.etcd_endpoints.empty();
  if (memory_.adopted && memory_.endpoints.empty() != at_site) {
    throw UsageError(fmt::format("the store in {} was made {} --etcd, and must be used so",
                                 folder.string(), at_site ? "without" : "with"));
  }
  client_.set_endpoints(settings_.etcd_endpoints);
  if (!at_site) etcd_.emplace(loop, hosts, settings_.secret, folder / kMemberFolder);
  // A draft that has a member here gets its chance: other hosts may be about to adopt it.
  if (etcd_ && (etcd_->is_member() || is_held())) last_contact_ = started_;
  start_new_keeper();
  following_.spawn(follow_ledger());
}

void LedgerTie::forget_ledger(const fs::path& folder) {
  // The member leaves in one step, since a part of its files could still pass for a member.
  const fs::path discarded = folder / "etcd.old";
  fs::remove_all(discarded);
  if (fs::exists(folder / kMemberFolder)) fs::rename(folder / kMemberFolder, discarded);
  write_ledger_memory(folder / kLedgerMemoryFile, {});
  fs::remove_all(discarded);
}

Task<> LedgerTie::create_ledger(RealLoop& loop, const HostList& hosts, const Settings& settings,
                                fs::path folder, std::string record) {
  LedgerMemory memory{.ledger = random_id(), .adopted = true};
  EtcdClient client(loop, tls_for_etcd(settings));
  client.set_endpoints(settings.etcd_endpoints);
  std::optional<EtcdProcess> member;
  if (settings.etcd_endpoints.empty()) {
    member.emplace(loop, hosts, settings.secret, folder / kMemberFolder).found(memory.ledger);
    memory.endpoints = {hosts.etcd_client_url(hosts.self).text()};
    client.set_endpoints(memory.endpoints);
  }
  const std::string prefix = etcd_prefix_of(settings, memory.ledger);
  Json request = first_record_request(prefix, record, loop.random());
  request["success"].push_back({{"request_put", etcd::put(prefix + kCreatedKey, hosts.self)}});
  for (const Time deadline = loop.now() + kTimeToFound;;) {
    try {
      co_await client.call("kv/txn", request);
      break;
    } catch (const std::runtime_error&) {
      if (loop.now() >= deadline) throw;
    }
  }
  write_ledger_memory(folder / kLedgerMemoryFile, memory);
}

Task<> LedgerTie::wait_until_usable() {
  const Time deadline = started_ + kTimeToFound +
                        (memory_.adopted ? settings_.unavailable_timeout : settings_.start_timeout);
  Time explain_at = started_ + kFirstExplanation;
  while (true) {
    if (search_.verdict() == Verdict::another_store) {
      throw UsageError(fmt::format("{} is of another store than most hosts' folders are",
                                   memory_file_.parent_path().string()));
    }
    if (is_usable() && !awaits_verdict()) break;
    const Time now = loop_.now();
    std::string why = obstacle_;
    if (had_data_at_start_ || memory_.adopted) why += ". " + rebuild_advice_;
    if (now >= deadline) throw std::runtime_error("there is no ledger to use: " + why);
    if (now >= explain_at) {
      announce("waiting for a ledger: " + why);
      explain_at = now + (now - started_);
    }
    co_await changed_.wait_for(std::min(deadline, explain_at) - now);
  }
  if (!etcd_) co_await check_site_has_ledger();
  co_await wait_for_keeper();
}

Task<> LedgerTie::check_site_has_ledger() {
  const std::string prefix = etcd_prefix_of(settings_, memory_.ledger);
  const Json reply = co_await client_.call("kv/range", etcd::get(prefix + kCreatedKey));
  if (reply.contains("kvs")) co_return;
  throw UsageError(fmt::format("the site's etcd has lost this store's keys, under {}. {}", prefix,
                               rebuild_advice_));
}

/// Commits wait for a new member only once the keeper knows of a host for it. Workers that started
/// before then would make three machines commit on a ledger that can't lose one.
Task<> LedgerTie::wait_for_keeper() {
  const Time deadline = loop_.now() + kTimeToBeNoticed;
  const auto votes_here = [this] {
    const auto own = std::ranges::find(bulletin_.members, hosts_.self, &EtcdMember::host);
    return etcd_->is_member() && own != bulletin_.members.end() && !own->learner;
  };
  while (bulletin_.wants_host && !votes_here() && loop_.now() < deadline) {
    co_await changed_.wait_for(deadline - loop_.now());
  }
}

Inventory LedgerTie::inventory() const {
  return {.host = hosts_.self,
          .ledger = memory_.ledger,
          .adopted = memory_.adopted,
          .founding = founding_,
          .undecided = !memory_.adopted && !search_.record().elders().empty(),
          .has_data = had_data_at_start_,
          .holds_nothing = holds_nothing(),
          .vanished_ledgers = search_.record().vanished_ledgers(),
          .member = etcd_ ? etcd_->state() : MemberState::none,
          .last_entry = (etcd_ ? etcd_->log_end() : LogEnd()).entry,
          .had_old_member = etcd_ && etcd_->was_old(),
          .endpoints = memory_.endpoints};
}

/// A ledger in the site's etcd is there whatever the hosts hold, so it must never seem to vanish.
bool LedgerTie::holds_nothing() const {
  return etcd_ && !etcd_->is_member() && !is_held() && !had_data_at_start_ && !is_usable();
}

/// A stray folder may hold a whole ledger of one member, which would seem to work.
bool LedgerTie::awaits_verdict() const {
  return search_.verdict() == Verdict::none_yet && loop_.now() < started_ + kWaitForVerdict;
}

Task<> LedgerTie::follow_ledger() {
  while (etcd_ || !is_usable() || awaits_verdict()) {
    try {
      if (is_held() && voters_when_held_.empty()) note_voters();
      if (!memory_.adopted || !in_touch_ || awaits_verdict()) co_await ask_launchers();
      if (is_held() && !in_touch_) co_await come_back_in_turn();
      in_touch_ = false;
      if (etcd_ && !memory_.endpoints.empty()) co_await ask_ledger();
    } catch (const std::exception& error) {
      obstacle_ = error.what();
    }
    changed_.notify_all();
    co_await sleep(loop_, time_to_next_round());
  }
}

/// The first hosts are the likeliest to be given a member. The others can afford to be slower, and
/// must be: hundreds of them would take a good part of each member's machine.
Duration LedgerTie::time_to_next_round() const {
  const auto order = int64_t(hosts_.order());
  if (!is_usable() || awaits_verdict()) return std::min(kPollInHaste + 2ms * order, kPollAtRest);
  // With slack and no learner, nothing is about to be asked of this host.
  const bool at_rest =
      bulletin_.slack && std::ranges::none_of(bulletin_.members, &EtcdMember::learner);
  const Duration by_order = etcd_ && etcd_->is_member() ? 0ms : 40ms * order;
  return std::clamp(by_order, at_rest ? kPollAtRest : kPollInHaste, kSlowestPoll);
}

/// A keeper serves one ledger. The next has its member at the same address, so a round that was
/// under way would go on there, and write the old ledger's number in the new one's bulletin.
void LedgerTie::start_new_keeper() {
  keeping_.clear();
  if (etcd_) keeping_.spawn(run_keeper());
}

Task<> LedgerTie::run_keeper() {
  Keeper keeper(loop_, hosts_, tls_, surveyor_, settings_.failure_timeout);
  for (bool more_to_do = true;;) {
    co_await sleep(loop_, more_to_do || !is_usable() ? kPollInHaste : kKeeperRound);
    more_to_do = false;
    try {
      if (etcd_->is_member()) more_to_do = co_await keeper.do_round(memory_.ledger, known_hosts());
    } catch (const std::exception&) {
      // An election, or a learner that is not ready. The next round looks again.
    }
  }
}

Task<> LedgerTie::ask_launchers() {
  using Step = LedgerSearch::Decision::Step;
  const LedgerSearch::OwnState own{memory_, holds_nothing(), last_contact_};
  const LedgerSearch::Decision decision = co_await search_.look_around(own);
  switch (decision.step) {
    case Step::wait:
      obstacle_ = decision.reason;
      break;
    case Step::follow:
      if (etcd_ && memory_.ledger != 0 && memory_.ledger != decision.memory.ledger) {
        EA_CHECK(!memory_.adopted);  // Only a draft's member may be erased on another's word.
        etcd_->retire();
      }
      remember(decision.memory);
      founding_ = decision.source == hosts_.self;
      break;
    case Step::found:
      co_await found_ledger();
      break;
    case Step::forget:
      announce("no host has anything left of the store that this one had heard of; starting anew");
      remember({});
      break;
  }
}

Task<> LedgerTie::found_ledger() {
  if (!etcd_) {
    const LedgerMemory memory{.ledger = random_id(), .adopted = true};
    const std::string key = etcd_prefix_of(settings_, memory.ledger) + kCreatedKey;
    co_await client_.call("kv/put", etcd::put(key, hosts_.self));
    co_return remember(memory);
  }
  remember({.ledger = random_id(), .endpoints = {hosts_.etcd_client_url(hosts_.self).text()}});
  etcd_->found(memory_.ledger);
  founding_ = true;
}

Task<> LedgerTie::ask_ledger() {
  client_.set_endpoints(memory_.endpoints);
  obstacle_ = explain_silent_ledger();
  BulletinReading reading;
  try {
    reading = co_await read_bulletin(client_);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{} ({})", obstacle_, error.what()));
  }
  if (reading.bulletin.ledger != memory_.ledger) {
    // A draft with no bulletin yet is alive all the same, and its keeper is about to write one.
    if (reading.revision == 0 && etcd_->is_member()) last_contact_ = loop_.now();
    client_.try_another_endpoint();
    co_return;
  }
  cluster_id_ = reading.cluster_id;
  obstacle_ = "it is up, but most hosts have yet to adopt it";
  in_touch_ = true;
  last_contact_ = loop_.now();
  obey(reading.bulletin);
  changed_.notify_all();
  // The leader would go on sending an old member what follows the entries that it has forgotten, so
  // that one waits to be replaced.
  if (is_held() && !etcd_->was_old()) co_await come_back_after_a_write();
  if (!is_usable()) co_return;
  co_await known_hosts_.write_own_name();
  if (etcd_->is_member()) co_await known_hosts_.read_names();
}

std::string LedgerTie::explain_silent_ledger() const {
  std::string text =
      fmt::format("most of its members must be up, of {}", fmt::join(memory_.endpoints, ", "));
  if (is_held()) {
    text += fmt::format(
        "; this host's {}, and waits for the launchers on {}",
        etcd_->was_old() ? "is a copy or was put back" : "may have been put back during a reboot",
        fmt::join(voters_when_held_, ", "));
  } else if (memory_.adopted && holds_nothing()) {
    text +=
        "; this host has only heard of that store, so if you want a new one instead, start every "
        "host with an empty --dir";
  }
  return text;
}

void LedgerTie::obey(const Bulletin& bulletin) {
  using Step = MemberDuty::Step;
  const MemberDuty duty = duty_under(bulletin, hosts_, memory_);
  if (duty.step == Step::start_learner) etcd_->join(bulletin.members);
  if (duty.step == Step::erase_member && (etcd_->is_member() || is_held())) etcd_->retire();
  remember(duty.memory);
  bulletin_ = bulletin;
  if (memory_.adopted) founding_ = false;
  if (!is_held()) voters_when_held_.clear();
}

void LedgerTie::restore_own_file() const {
  try {
    if (read_file(memory_file_).value_or("").empty()) write_ledger_memory(memory_file_, memory_);
  } catch (const std::system_error&) {
    // The disk has failed, or the removal is still under way. The next call tries again.
  }
}

void LedgerTie::remember(const LedgerMemory& memory) {
  if (memory == memory_) return;
  write_ledger_memory(memory_file_, memory);
  if (std::exchange(memory_, memory).ledger != memory.ledger) start_new_keeper();
}

void LedgerTie::note_voters() {
  voters_when_held_ = {hosts_.self};
  for (const std::string& url : memory_.endpoints) voters_when_held_.insert(Url::parse(url).host);
}

Task<> LedgerTie::come_back_in_turn() {
  const std::vector<std::string> voters(voters_when_held_.begin(), voters_when_held_.end());
  std::vector<Inventory> answers = co_await surveyor_.survey(voters);
  if (answers.size() < voters.size()) co_return;
  for (Inventory& answer : answers) {
    if (answer.ledger != memory_.ledger) answer = {.host = answer.host};
  }
  if (is_turn_of(hosts_.self, answers)) etcd_->release();
}

Task<> LedgerTie::come_back_after_a_write() {
  const Json request = etcd::put(kComebackKey, hosts_.self);
  const Json reply = co_await client_.call("kv/put", request);
  if (etcd::number_at(reply.at("header"), "cluster_id") == cluster_id_) etcd_->release();
}

}  // namespace epocharray
