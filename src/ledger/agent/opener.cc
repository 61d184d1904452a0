#include "ledger/agent/opener.h"

#include <algorithm>

#include "base/check.h"
#include "ledger/agent/peer_table.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToSendOffer = 10s;
/// Each host reads the proposal, and writes a file durably.
constexpr Duration kTimeToPromise = 10s;
constexpr Duration kPromisePoll = 20ms;
constexpr size_t kAbandonedKept = 8;

using Names = std::set<std::string>;

/// The hosts that an opening waits for, whichever of these hosts coordinates it: those in its list,
/// and in their lists. So a host that is added with a short list takes none away.
std::vector<std::string> asked_by_all(const std::map<Names, Names>& hosts_by_list, Names hosts) {
  for (const auto& [list, owners] : hosts_by_list) {
    Names asked = list;
    for (const auto& [other, its_owners] : hosts_by_list) {
      if (std::ranges::find_first_of(its_owners, list) != its_owners.end())
        asked.insert(other.begin(), other.end());
    }
    std::erase_if(hosts, [&](const std::string& host) { return !asked.contains(host); });
  }
  return {hosts.begin(), hosts.end()};
}

}  // namespace

void Opener::make_offer() {
  disks_ = env_.examine_disks();
  self_.offer_id = loop_.random() | 1;
  self_.store = 0;
  uint64_t recorded = 0;
  drained_.clear();
  for (const wire::DiskSummary& disk : disks_.disks()) {
    drained_.insert(disk.ledger().drained().begin(), disk.ledger().drained().end());
    if (self_.store == 0) self_.store = disk.store();
    recorded = std::max(recorded, disk.ledger().incarnation().number());
  }
  // An empty host is no witness, so what it has promised for a store that it had binds nobody.
  if (self_.store == 0) record_ = {.binding = record_.binding};
  if (record_.folder_id == 0) record_.folder_id = self_.offer_id;
  record_.number = std::max(record_.number, recorded);
  if (recorded > record_.open_promise.number_before) record_.open_promise = {};
  std::erase_if(record_.promises, [&](const Proposal& each) { return each.number < recorded; });
}

void Opener::withdraw_offer() {
  self_.offer_id = 0;
  disks_.Clear();
  offers_.clear();
}

wire::Offer Opener::offer(std::optional<size_t> whole_disk) const {
  wire::Offer offer = disks_;
  for (int index = 0; index < offer.disks_size(); ++index) {
    if (size_t(index) != whole_disk)
      *offer.mutable_disks(index) = env_.in_brief(offer.disks(index));
  }
  offer.set_host(self_.host);
  offer.set_number(record_.number);
  *offer.mutable_ending() = record_.ending;
  offer.set_folder_id(record_.folder_id);
  Names once_listed = record_.once_listed;
  for (const Proposal& each : record_.promises) {
    once_listed.insert(each.others.begin(), each.others.end());
    wire::Promise& promise = *offer.add_promises();
    promise.set_number(each.number);
    for (const auto& [host, rack] : each.witnesses) {
      wire::Machine& witness = *promise.add_witnesses();
      witness.set_name(host);
      witness.set_rack(rack);
      promise.add_folder_ids(each.folder_ids.contains(host) ? each.folder_ids.at(host) : 0);
      promise.add_mark_series(each.mark_series.contains(host) ? each.mark_series.at(host) : 0);
    }
  }
  offer.mutable_once_listed()->Assign(once_listed.begin(), once_listed.end());
  return offer;
}

bool Opener::is_of_another_copy(const LedgerBinding& ledger) const {
  const bool differs = disks_.copyings() != ledger.copyings ||
                       (disks_.copy_id() != 0 && disks_.copy_id() != ledger.copy_id);
  return self_.store != 0 && disks_.is_sure_of_copyings() && differs &&
         ledger.opening != self_.promised.first;
}

void Opener::promise(const Proposal& proposal, const std::string& coordinator) {
  if (self_.offer_id == 0 || proposal.number <= record_.number) return;
  HostRecord promising = record_;
  promising.open_promise = {proposal.id, coordinator, record_.number};
  promising.number = proposal.number;
  promising.once_listed.insert(listed_.begin(), listed_.end());
  if (proposal.witnesses.contains(self_.host)) {
    // A later promise to the same witnesses raises every doubt that an earlier one does.
    std::erase_if(promising.promises, [&](const Proposal& each) {
      return each.witnesses == proposal.witnesses && each.folder_ids == proposal.folder_ids &&
             each.others == proposal.others;
    });
    promising.promises.push_back(proposal);
  }
  env_.save(promising);
  record_ = std::move(promising);
  self_.promised = {proposal.id, std::exchange(self_.offer_id, loop_.random() | 1)};
}

/// The promise stays in the list, where it can only raise a doubt.
void Opener::take_back_abandoned_promise(const std::vector<LauncherStatus>& answers) {
  const OpenPromise open = record_.open_promise;
  const LauncherStatus* coordinator = find_host(answers, open.coordinator);
  if (self_.offer_id == 0 || coordinator == nullptr ||
      std::ranges::count(coordinator->abandoned, open.id) == 0)
    return;
  HostRecord freed = record_;
  freed.number = open.number_before;
  freed.open_promise = {};
  env_.save(freed);
  record_ = std::move(freed);
  self_.offer_id = loop_.random() | 1;
}

Task<> Opener::fetch(std::vector<std::string> hosts, LedgerEnv::PollOptions options) {
  options.timeout = kTimeToSendOffer;
  options.with_offer = true;
  for (const std::string& host : hosts) offers_.erase(host);
  if (hosts.empty()) co_return;
  std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
  for (LauncherStatus& answer : answers) {
    if (answer.offer_id != 0) offers_[answer.host] = std::move(answer);
  }
}

Task<std::optional<OpeningPlan>> Opener::plan(std::vector<LauncherStatus> offering,
                                              OpeningTerms terms) {
  std::erase_if(offers_, [&](const auto& known) {
    const LauncherStatus* now = find_host(offering, known.first);
    return now == nullptr || now->offer_id != known.second.offer_id;
  });
  for (const bool with_list : {false, true}) {
    std::vector<std::string> hosts;
    for (const LauncherStatus& each : offering) {
      if (!offers_.contains(each.host) && with_list == (each.job.hosts != self_.job.hosts))
        hosts.push_back(each.host);
    }
    const LedgerEnv::PollOptions options{.with_list = with_list};
    co_await fetch(hosts, options);
  }
  Names listed(terms.listed.begin(), terms.listed.end());
  std::map<Names, Names> hosts_by_list;
  Names& with_own_list = hosts_by_list[listed];
  for (const auto& [host, each] : offers_) {
    // A launcher is asked for its list only if that differs from this one's.
    const Names its(each.listed.begin(), each.listed.end());
    (its.empty() ? with_own_list : hosts_by_list[its]).insert(host);
    listed.insert(its.begin(), its.end());
    if (each.empty_since.first != 0) terms.empty_since[host] = each.empty_since;
  }
  if (!terms.unlisted_are_gone) terms.listed.assign(listed.begin(), listed.end());
  terms.listed_by_all = asked_by_all(hosts_by_list, {terms.listed.begin(), terms.listed.end()});

  while (offers_.size() == offering.size()) {
    std::vector<wire::Offer> offers;
    offers.reserve(offers_.size());
    for (const auto& [host, each] : offers_) offers.push_back(each.offer);
    const OpeningPlan plan = env_.plan_opening(offers, terms);
    if (!plan.needs_whole) co_return plan;
    const std::vector<std::string> host{plan.needs_whole->host};
    const LedgerEnv::PollOptions options{.whole_disk = plan.needs_whole->index, .with_list = true};
    LauncherStatus known = offers_.at(host[0]);
    co_await fetch(host, options);
    if (!offers_.contains(host[0]) || offers_.at(host[0]).offer_id != known.offer_id) break;
    const int disk = int(*options.whole_disk);
    *known.offer.mutable_disks(disk) = offers_.at(host[0]).offer.disks(disk);
    offers_[host[0]] = std::move(known);
  }
  co_return std::nullopt;
}

Task<std::optional<Proposal>> Opener::propose(wire::LedgerRecord record) {
  EA_CHECK(self_.state == LauncherState::proposing);
  Proposal proposal{.id = loop_.random() | 1, .number = record.incarnation().number()};
  for (const wire::Machine& each : record.commit_machines()) {
    proposal.witnesses[each.name()] = each.rack();
    proposal.folder_ids[each.name()] = offers_.at(each.name()).offer.folder_id();
    proposal.mark_series[each.name()] = offers_.at(each.name()).offer.mark_series();
  }
  for (const std::string& host : record.listed_hosts()) {
    if (!proposal.witnesses.contains(host)) proposal.others.insert(host);
  }
  const uint64_t own_offer = offers_.at(self_.host).offer_id;
  self_.proposal = proposal;
  const Finally end([this] { self_.proposal = {}; });
  const bool have_all_promised = co_await gather_promises();
  if (!have_all_promised || self_.offer_id != own_offer) {
    if (self_.abandoned.size() == kAbandonedKept) self_.abandoned.erase(self_.abandoned.begin());
    self_.abandoned.push_back(proposal.id);
    co_return std::nullopt;
  }
  // Its own promise comes last. One for an opening that fails would keep this host out of another
  // that takes effect meanwhile, with a lower number.
  promise(proposal, self_.host);
  co_return proposal;
}

Task<bool> Opener::gather_promises() {
  std::map<std::string, uint64_t> awaited;
  for (const auto& [host, each] : offers_) awaited[host] = each.offer_id;
  awaited.erase(self_.host);
  const LedgerEnv::PollOptions options{.proposer = self_.host};
  for (const Time limit = loop_.now() + kTimeToPromise; loop_.now() < limit;) {
    std::vector<std::string> hosts;
    hosts.reserve(awaited.size());
    for (const auto& [host, offer_id] : awaited) hosts.push_back(host);
    const std::vector<LauncherStatus> answers = co_await env_.poll(hosts, options);
    for (const LauncherStatus& answer : answers) {
      const uint64_t offer_id = awaited.at(answer.host);
      if (answer.offer_id == offer_id) continue;
      if (answer.promised != std::pair(self_.proposal.id, offer_id)) co_return false;
      awaited.erase(answer.host);
    }
    if (awaited.empty()) co_return true;
    if (answers.empty()) break;
    co_await sleep(loop_, kPromisePoll);
  }
  co_return false;
}

}  // namespace epocharray
