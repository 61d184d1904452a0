#include "hosts/ledger_tie.h"

#include <fmt/format.h>

#include <algorithm>

#include "epocharray/errors.hpp"
#include "hosts/comeback.h"
#include "launch/secret.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerMemory, ledger, adopted, endpoints, joined_as)

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// Only the first hosts of the list may found a ledger, and only one of them at a time asks all
/// others. The rest ask a few, however slow the answers: all asking all would make them slower yet.
constexpr size_t kSeniorHosts = 8;
constexpr size_t kFewHosts = 3;
/// A senior host may have a hundred handshakes before it.
constexpr Duration kJuniorPatience = 4s;
/// A founder waits at least so long for all hosts before it makes do with most: the one that is
/// missing may be the only one left that has the store.
constexpr Duration kWaitForAll = 10s;
/// A ledger that is not yet adopted is given up after so long a silence.
constexpr Duration kDraftPatience = 5s;
constexpr Duration kTimeToFound = 15s;
/// A keeper that takes longer can't reach this host, which then could not hold a member anyway.
constexpr Duration kTimeToBeNoticed = 20s;
constexpr Duration kPollAtRest = 700ms;
/// Well within the time that a keeper gives a learner to appear.
constexpr Duration kSlowestPoll = 4s;
constexpr Duration kPollInHaste = 50ms;
constexpr Duration kKeeperRound = 200ms;
constexpr Duration kHostNamesHoldFor = 2s;
constexpr std::string_view kHostPrefix = "epocharray/hosts/";
constexpr std::string_view kComebackKey = "epocharray/comeback";

LedgerMemory read_memory(const fs::path& file) {
  const std::optional<std::string> text = read_file(file);
  try {
    return text ? Json::parse(*text).get<LedgerMemory>() : LedgerMemory();
  } catch (const Json::exception& error) {
    throw UsageError(fmt::format("{} is damaged: {}", file.string(), error.what()));
  }
}

bool holds_worker_data(const fs::path& folder) {
  return std::ranges::any_of(fs::directory_iterator(folder), [](const fs::path& entry) {
    return entry.filename().string().starts_with("worker-") && !fs::is_empty(entry);
  });
}

}  // namespace

LedgerTie::LedgerTie(RealLoop& loop, const HostList& hosts, const Settings& settings,
                     const Tls& tls, Surveyor& surveyor, const fs::path& folder)
    : loop_(loop),
      hosts_(hosts),
      settings_(settings),
      surveyor_(surveyor),
      memory_file_(folder / "ledger.json"),
      has_data_(holds_worker_data(folder)),
      started_(loop.now()),
      memory_(read_memory(memory_file_)),
      client_(loop, tls),
      keeper_(loop, hosts, tls, surveyor, settings.failure_timeout),
      changed_(loop) {
  const bool at_site = !settings.etcd_endpoints.empty();
  if (memory_.adopted && memory_.endpoints.empty() != at_site) {
    throw UsageError(fmt::format("the store in {} was made {} --etcd, and must be used so",
                                 folder.string(), at_site ? "without" : "with"));
  }
  if (!at_site) etcd_.emplace(loop, hosts, settings.secret, folder / "etcd");
  background_.spawn(follow());
  if (etcd_) background_.spawn(keep());
}

Task<> LedgerTie::wait_until_usable() {
  const Time deadline = started_ + kTimeToFound +
                        (memory_.adopted ? settings_.unavailable_timeout : settings_.start_timeout);
  while (!usable_ || awaits_verdict() || verdict_ == Verdict::another_store) {
    if (verdict_ == Verdict::another_store) {
      throw UsageError(fmt::format("{} is of another store than most hosts' folders are",
                                   memory_file_.parent_path().string()));
    }
    if (loop_.now() >= deadline) throw std::runtime_error("there is no ledger to use: " + trouble_);
    co_await changed_.wait_for(deadline - loop_.now());
  }
  co_await wait_for_keeper();
}

/// Commits wait for a new member only once the keeper knows of a host for it. Workers that started
/// before then would make three machines commit on a ledger that can't lose one.
Task<> LedgerTie::wait_for_keeper() {
  const Time deadline = loop_.now() + kTimeToBeNoticed;
  while (is_wanted_ && loop_.now() < deadline) co_await changed_.wait_for(deadline - loop_.now());
}

Inventory LedgerTie::inventory() const {
  return {.host = hosts_.self,
          .ledger = memory_.ledger,
          .adopted = memory_.adopted,
          .founding = founding_,
          .undecided = !memory_.adopted && !elders_.empty(),
          .has_data = has_data_,
          .member = etcd_ ? etcd_->state() : MemberState::none,
          .last_entry = (etcd_ ? etcd_->log_end() : LogEnd()).entry,
          .had_old_member = etcd_ && etcd_->was_old(),
          .endpoints = memory_.endpoints};
}

std::vector<std::string> LedgerTie::known_hosts() const {
  std::vector<std::string> known = hosts_.hosts;
  known.insert(known.end(), joined_hosts_.begin(), joined_hosts_.end());
  return known;
}

bool LedgerTie::awaits_verdict() const {
  // A stray folder may hold a whole ledger of one member, which would seem to work.
  return verdict_ == Verdict::none_yet && loop_.now() < started_ + kWaitForAll;
}

Task<> LedgerTie::follow() {
  while (etcd_ || !usable_ || awaits_verdict()) {
    try {
      if (is_held() && voters_when_held_.empty()) note_voters();
      if (!memory_.adopted || !in_touch_ || awaits_verdict()) co_await look_around();
      if (is_held() && !in_touch_) co_await consider_comeback();
      in_touch_ = false;
      if (!etcd_) usable_ = memory_.adopted;
      if (!memory_.endpoints.empty()) co_await consult();
    } catch (const std::exception& error) {
      trouble_ = error.what();
    }
    changed_.notify_all();
    co_await sleep(loop_, time_to_next_look());
  }
}

/// The first hosts are the likeliest to be given a member. The others can afford to be slower, and
/// must be: hundreds of them would take a good part of each member's machine.
Duration LedgerTie::time_to_next_look() const {
  const auto order = int64_t(hosts_.order());
  if (!usable_ || awaits_verdict()) return std::min(kPollInHaste + 2ms * order, kPollAtRest);
  const Duration by_order = etcd_ && etcd_->is_member() ? 0ms : 40ms * order;
  return std::clamp(by_order, at_rest_ ? kPollAtRest : kPollInHaste, kSlowestPoll);
}

Task<> LedgerTie::keep() {
  while (true) {
    bool more_to_do = false;
    try {
      if (etcd_->is_member()) more_to_do = co_await keeper_.do_round(memory_.ledger, known_hosts());
    } catch (const std::exception&) {
      // An election, or a learner that is not ready. The next round looks again.
    }
    co_await sleep(loop_, more_to_do || !usable_ ? kPollInHaste : kKeeperRound);
  }
}

Task<std::vector<Inventory>> LedgerTie::ask(std::vector<std::string> hosts, Duration patience) {
  std::vector<Inventory> answers = co_await surveyor_.survey(std::move(hosts), patience);
  for (const Inventory& answer : answers) {
    if (answer.undecided) {
      undecided_hosts_.insert(answer.host);
      heard_from_.erase(answer.host);
    } else {
      undecided_hosts_.erase(answer.host);
    }
  }
  co_return elders_.sift(std::move(answers), memory_.ledger);
}

Task<> LedgerTie::look_around() {
  if (!memory_.adopted && !elders_.empty()) {
    const std::vector<Inventory> answers = co_await ask(elders_.hosts());
    if (choose_ledger(answers)) co_return;
  }
  if (hosts_.order() >= kSeniorHosts) co_return co_await ask_a_few();
  std::vector<std::string> asked = hosts_.hosts;
  asked.resize(std::min(asked.size(), kSeniorHosts));
  std::vector<Inventory> answers = co_await ask(asked);
  if (learn_from(answers, asked.size())) co_return;
  if (answers.empty()) co_return;
  // In the site's etcd nothing would keep two founders apart, so only the first host may be one.
  const std::string founder = etcd_ ? answers.front().host : hosts_.hosts.front();
  if (answers.front().host == hosts_.self) {
    // While it waits for all hosts, a founder asks only those it has not heard from. To make do
    // with most, it needs fresh answers.
    if (!waits_for_all() || memory_.adopted) heard_from_.clear();
    asked = hosts_.hosts;
    std::erase_if(asked, [&](const std::string& host) { return heard_from_.contains(host); });
    answers = co_await ask(asked);
    if (learn_from(answers, asked.size())) co_return;
    for (const Inventory& answer : answers) {
      if (!answer.undecided) heard_from_.insert(answer.host);
    }
  }
  if (!memory_.adopted) consider_founding(founder);
}

bool LedgerTie::waits_for_all() const {
  return loop_.now() < started_ + std::max<Duration>(kWaitForAll, settings_.start_timeout / 2);
}

Task<> LedgerTie::ask_a_few() {
  for (const bool seniors : {true, false}) {
    const size_t among = seniors ? kSeniorHosts : hosts_.hosts.size();
    const size_t first = seniors ? hosts_.order() : loop_.random() % among;
    std::vector<std::string> asked;
    while (asked.size() < kFewHosts) asked.push_back(hosts_.hosts[(first + asked.size()) % among]);
    const std::vector<Inventory> answers = co_await ask(asked, kJuniorPatience);
    if (answers.empty()) continue;
    if (!learn_from(answers, asked.size())) trouble_ = answers.front().host + " knows of none";
    co_return;
  }
}

bool LedgerTie::learn_from(const std::vector<Inventory>& answers, size_t asked) {
  return memory_.adopted ? learn_endpoints(answers, asked) : choose_ledger(answers);
}

bool LedgerTie::learn_endpoints(const std::vector<Inventory>& answers, size_t asked) {
  // The members may have moved while this host was away. Others know where to look.
  LedgerMemory memory = memory_;
  size_t strangers = 0;
  bool any_friend = false;
  for (const Inventory& answer : answers) {
    strangers += answer.adopted && answer.ledger != memory.ledger;
    if (answer.ledger != memory.ledger || answer.host == hosts_.self) continue;
    any_friend = true;
    for (const std::string& url : answer.endpoints) {
      if (std::ranges::count(memory.endpoints, url) == 0) memory.endpoints.push_back(url);
    }
  }
  if (2 * strangers > asked) verdict_ = Verdict::another_store;
  if (2 * (answers.size() - strangers) > asked) verdict_ = Verdict::same_store;
  remember(memory);
  return any_friend;
}

bool LedgerTie::choose_ledger(const std::vector<Inventory>& answers) {
  const auto with_data = std::ranges::find_if(answers, &Inventory::has_data);
  if (with_data != answers.end()) host_with_data_ = with_data->host;
  auto source = std::ranges::find_if(answers, &Inventory::adopted);
  if (source == answers.end()) source = std::ranges::find_if(answers, &Inventory::founding);
  if (source == answers.end()) return false;

  LedgerMemory memory = memory_;
  if (source->ledger != memory.ledger) {
    if (etcd_ && memory.ledger != 0) etcd_->retire();  // Of a draft that no worker has used.
    memory = {.ledger = source->ledger};
  }
  // Having once heard of a store, a host must never found another because its source fell silent.
  memory.adopted = source->adopted;
  memory.endpoints = source->endpoints;
  remember(memory);
  founding_ = source->host == hosts_.self;
  return true;
}

void LedgerTie::consider_founding(const std::string& founder) {
  const size_t heard = heard_from_.size();
  if (!host_with_data_.empty()) {
    trouble_ =
        fmt::format("{} has data, but no host that answers knows its ledger", host_with_data_);
  } else if (!elders_.empty()) {
    trouble_ = fmt::format("{} was ending another job, and has not started this one",
                           elders_.hosts().front());
  } else if (!undecided_hosts_.empty()) {
    trouble_ =
        fmt::format("{} waits for a host that was ending another job", *undecided_hosts_.begin());
  } else if (founder != hosts_.self) {
    trouble_ = fmt::format("{} has not made one; do most hosts answer it?", founder);
  } else if (heard < hosts_.hosts.size() && (waits_for_all() || !hosts_.is_majority(heard))) {
    trouble_ = fmt::format("only {} of {} hosts answer on port {} with this secret", heard,
                           hosts_.hosts.size(), hosts_.port);
  } else if (!etcd_) {
    remember({.ledger = random_id(), .adopted = true});
  } else if (!last_contact_ || loop_.now() > *last_contact_ + kDraftPatience) {
    remember({.ledger = random_id(), .endpoints = {hosts_.etcd_client_url(hosts_.self).text()}});
    etcd_->found(memory_.ledger);
    founding_ = true;
  }
}

void LedgerTie::note_voters() {
  voters_when_held_ = {hosts_.self};
  for (const std::string& url : memory_.endpoints) voters_when_held_.insert(Url::parse(url).host);
}

Task<> LedgerTie::consider_comeback() {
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

Task<> LedgerTie::consult() {
  client_.set_endpoints(memory_.endpoints);
  trouble_ =
      fmt::format("most of its members must be up, of {}", fmt::join(memory_.endpoints, ", "));
  if (is_held()) {
    trouble_ += fmt::format(
        "; this host's {}, and waits for the launchers on {} (remove {} if it is not old)",
        etcd_->was_old() ? "is a copy or was put back" : "may have been put back during a reboot",
        fmt::join(voters_when_held_, ", "), etcd_->origin_file().string());
  }
  BulletinReading reading;
  try {
    reading = co_await read_bulletin(client_);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{} ({})", trouble_, error.what()));
  }
  if (reading.bulletin.ledger != memory_.ledger) {
    client_.try_another_endpoint();
    co_return;
  }
  cluster_id_ = reading.cluster_id;
  trouble_ = "it is up, but most hosts have yet to adopt it";
  in_touch_ = true;
  last_contact_ = loop_.now();
  obey(reading.bulletin);
  changed_.notify_all();
  // The leader would go on sending an old member what follows the entries that it has forgotten, so
  // that one waits to be replaced.
  if (is_held() && !etcd_->was_old()) co_await come_back_after_a_write();
  if (usable_) co_await exchange_host_names();
}

void LedgerTie::obey(const Bulletin& bulletin) {
  LedgerMemory memory = memory_;
  memory.adopted |= bulletin.slack || bulletin.founded;
  memory.endpoints.clear();
  for (const EtcdMember& member : bulletin.members) {
    if (!member.learner) memory.endpoints.push_back(hosts_.etcd_client_url(member.host).text());
  }
  const auto own = std::ranges::find(bulletin.members, hosts_.self, &EtcdMember::host);
  if (own == bulletin.members.end()) {
    if (etcd_->is_member() || is_held()) etcd_->retire();
  } else if (own->learner && own->id != memory.joined_as) {
    etcd_->join(bulletin.members);
    memory.joined_as = own->id;
  }
  remember(memory);
  founding_ &= !memory.adopted;
  usable_ = bulletin.founded;
  is_wanted_ = bulletin.wants_host && !etcd_->is_member();
  if (!is_held()) voters_when_held_.clear();
  at_rest_ = bulletin.slack && std::ranges::none_of(bulletin.members, &EtcdMember::learner);
}

Task<> LedgerTie::exchange_host_names() {
  if (!names_exchanged_) {
    const Json request = etcd::put(std::string(kHostPrefix) + hosts_.self, hosts_.self);
    co_await client_.call("kv/put", request);
  } else if (!etcd_->is_member() || loop_.now() < *names_exchanged_ + kHostNamesHoldFor) {
    co_return;
  }
  names_exchanged_ = loop_.now();
  if (!etcd_->is_member()) co_return;
  const Json reply = co_await client_.call("kv/range", etcd::get_all_under(kHostPrefix));
  for (const Json& entry : reply.at("kvs")) joined_hosts_.insert(etcd::bytes_at(entry, "value"));
  for (const std::string& listed : hosts_.hosts) joined_hosts_.erase(listed);
}

void LedgerTie::remember(const LedgerMemory& memory) {
  if (memory == memory_) return;
  replace_file(memory_file_, Json(memory).dump() + "\n", Durability::synced);
  memory_ = memory;
}

}  // namespace epocharray
