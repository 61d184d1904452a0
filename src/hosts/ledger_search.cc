#include "hosts/ledger_search.h"

#include <fmt/format.h>

#include <algorithm>

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Decision = LedgerSearch::Decision;
using Step = Decision::Step;

/// Only the first hosts of the list, the seniors, may found a ledger, and only the first of them
/// that answers asks all others. The juniors ask a few, however slow the answers: all asking all
/// would make them slower yet.
constexpr size_t kSeniorHosts = 8;
constexpr size_t kFewHosts = 3;
/// A senior host may have a hundred handshakes before it.
constexpr Duration kJuniorPatience = 4s;
/// A founder waits at least so long for all hosts before it makes do with most: the one that is
/// missing may be the only one left that has the store.
constexpr Duration kLeastWaitForAll = 10s;
/// A draft is given up after so long a silence.
constexpr Duration kDraftPatience = 5s;

Decision wait_because(std::string reason) { return {.reason = std::move(reason)}; }

/// The members of an adopted ledger may have moved while this host was away. The other hosts of the
/// store know where to look.
std::optional<Decision> add_endpoints(LedgerMemory memory, const std::vector<Inventory>& answers,
                                      const std::string& self) {
  std::string source;
  for (const Inventory& answer : answers) {
    if (answer.ledger != memory.ledger || answer.host == self) continue;
    source = answer.host;
    for (const std::string& url : answer.endpoints) {
      if (std::ranges::count(memory.endpoints, url) == 0) memory.endpoints.push_back(url);
    }
  }
  if (source.empty()) return std::nullopt;
  return Decision{.step = Step::follow, .memory = std::move(memory), .source = source};
}

bool hints_at_a_store(const Inventory& answer) {
  return answer.adopted || answer.undecided || answer.has_data;
}

bool hold_nothing(const std::vector<Inventory>& answers) {
  return !answers.empty() && std::ranges::all_of(answers, &Inventory::holds_nothing);
}

}  // namespace

LedgerSearch::LedgerSearch(Loop& loop, const HostList& hosts, const Settings& settings,
                           Survey survey)
    : loop_(loop),
      hosts_(hosts),
      uses_site_etcd_(!settings.etcd_endpoints.empty()),
      waits_for_all_until_(loop.now() +
                           std::max<Duration>(kLeastWaitForAll, settings.start_timeout / 2)),
      survey_(std::move(survey)),
      record_(loop.now()) {}

Task<Decision> LedgerSearch::look_around(OwnState own) {
  if (!own.memory.adopted && !record_.elders().empty()) {
    const std::vector<Inventory> answers = co_await ask(own, record_.elders().hosts());
    if (const auto decision = choose_ledger(own.memory, answers)) co_return *decision;
  }
  if (hosts_.order() < kSeniorHosts) co_return co_await look_as_senior(own);
  co_return co_await look_as_junior(own);
}

Task<Decision> LedgerSearch::look_as_junior(const OwnState& own) {
  // If no senior answers, the job may be running without them, and any host would know.
  for (const bool seniors : {true, false}) {
    const size_t among = seniors ? kSeniorHosts : hosts_.hosts.size();
    const size_t first = seniors ? hosts_.order() : loop_.random() % among;
    std::vector<std::string> asked;
    while (asked.size() < kFewHosts) asked.push_back(hosts_.hosts[(first + asked.size()) % among]);
    const std::vector<Inventory> answers = co_await ask(own, asked, kJuniorPatience);
    if (answers.empty()) continue;
    co_return decide(own, answers, asked.size())
        .value_or(wait_because(fmt::format("{} knows of none; the first host that is up says why",
                                           answers.front().host)));
  }
  co_return wait_because("no host answers");
}

Task<Decision> LedgerSearch::look_as_senior(const OwnState& own) {
  std::vector<std::string> asked = hosts_.hosts;
  asked.resize(std::min(asked.size(), kSeniorHosts));
  std::vector<Inventory> answers = co_await ask(own, asked);
  // It takes an answer from every host, so the very first may as well be the one to ask.
  if (hosts_.order() == 0 && own.memory.adopted && hold_nothing(answers)) {
    const bool has_vanished = co_await nobody_holds_anything(own);
    if (has_vanished) record_.note_vanished(own.memory.ledger);
  }
  if (const auto decision = decide(own, answers, asked.size())) co_return *decision;
  if (answers.empty()) co_return wait_because("no host answers");

  const std::string first_to_answer = answers.front().host;
  if (first_to_answer == hosts_.self) {
    // While it waits for all hosts, a founder asks only those that it has yet to hear from. To make
    // do with most, or for a verdict, it needs fresh answers.
    if (!waits_for_all() || own.memory.adopted) without_store_.clear();
    asked = hosts_that_may_have_a_store();
    answers = co_await ask(own, asked);
    if (const auto decision = decide(own, answers, asked.size())) co_return *decision;
    for (const Inventory& answer : answers) {
      if (!hints_at_a_store(answer)) without_store_.insert(answer.host);
    }
  }
  if (own.memory.adopted) co_return wait_because("no other host that answers is of this store");
  // In the site's etcd nothing would keep two founders apart, so only the first host may be one.
  co_return consider_founding(own, uses_site_etcd_ ? hosts_.hosts.front() : first_to_answer);
}

/// Of hundreds of hosts a few are always too slow, so it asks those again while that helps.
Task<bool> LedgerSearch::nobody_holds_anything(const OwnState& own) {
  std::set<std::string> missing(hosts_.hosts.begin(), hosts_.hosts.end());
  std::set<std::string> answered;
  while (!missing.empty()) {
    const std::vector<std::string> asked(missing.begin(), missing.end());
    const std::vector<Inventory> answers = co_await ask(own, asked);
    if (!hold_nothing(answers)) co_return false;
    for (const Inventory& answer : answers) {
      answered.insert(answer.host);
      // A member may be on a host that is not listed.
      for (const std::string& url : answer.endpoints) missing.insert(Url::parse(url).host);
    }
    std::erase_if(missing, [&](const std::string& host) { return answered.contains(host); });
  }
  co_return true;
}

Task<std::vector<Inventory>> LedgerSearch::ask(const OwnState& own, std::vector<std::string> hosts,
                                               Duration patience) {
  std::vector<Inventory> answers = co_await survey_(std::move(hosts), patience);
  answers = record_.take(std::move(answers), own.memory.ledger);
  for (const Inventory& answer : answers) {
    if (hints_at_a_store(answer)) without_store_.erase(answer.host);
  }
  co_return answers;
}

std::optional<Decision> LedgerSearch::decide(const OwnState& own,
                                             const std::vector<Inventory>& answers, size_t asked) {
  if (!own.memory.adopted) return choose_ledger(own.memory, answers);
  if (own.holds_nothing && record_.vanished_ledgers().contains(own.memory.ledger)) {
    return Decision{.step = Step::forget};
  }
  const size_t strangers = std::ranges::count_if(answers, [&](const Inventory& answer) {
    return answer.adopted && answer.ledger != own.memory.ledger;
  });
  if (2 * strangers > asked) verdict_ = Verdict::another_store;
  if (2 * (answers.size() - strangers) > asked) verdict_ = Verdict::same_store;
  return add_endpoints(own.memory, answers, hosts_.self);
}

std::optional<Decision> LedgerSearch::choose_ledger(LedgerMemory memory,
                                                    const std::vector<Inventory>& answers) const {
  auto source = std::ranges::find_if(answers, &Inventory::adopted);
  if (source == answers.end()) source = std::ranges::find_if(answers, &Inventory::founding);
  if (source == answers.end()) return std::nullopt;
  if (source->endpoints.empty() != uses_site_etcd_) {
    return wait_because(fmt::format("{} was started {} --etcd, unlike this host", source->host,
                                    uses_site_etcd_ ? "without" : "with"));
  }

  if (source->ledger != memory.ledger) memory = {.ledger = source->ledger};
  // Having once heard of a store, a host must never found another because its source fell silent.
  memory.adopted = source->adopted;
  memory.endpoints = source->endpoints;
  return Decision{.step = Step::follow, .memory = std::move(memory), .source = source->host};
}

Decision LedgerSearch::consider_founding(const OwnState& own, const std::string& founder) const {
  if (const auto sign = record_.sign_of_a_store()) return wait_because(*sign);
  if (founder != hosts_.self) {
    return wait_because(fmt::format("{} has not made one; do most hosts answer it?", founder));
  }
  const std::vector<std::string> silent = hosts_that_may_have_a_store();
  const size_t heard = hosts_.hosts.size() - silent.size();
  if (!silent.empty() && (waits_for_all() || !hosts_.is_majority(heard))) {
    return wait_because(
        fmt::format("only {} of {} hosts answer on port {} with this secret, and {} does not",
                    heard, hosts_.hosts.size(), hosts_.port, silent.front()));
  }
  if (own.last_contact && loop_.now() <= *own.last_contact + kDraftPatience) {
    return wait_because("a new one is being made");
  }
  return {.step = Step::found};
}

std::vector<std::string> LedgerSearch::hosts_that_may_have_a_store() const {
  std::vector<std::string> hosts = hosts_.hosts;
  std::erase_if(hosts, [this](const std::string& host) { return without_store_.contains(host); });
  return hosts;
}

}  // namespace epocharray
