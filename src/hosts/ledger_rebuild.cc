#include "hosts/ledger_rebuild.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "launch/announce.h"
#include "ledger/etcd_client.h"
#include "membership/ledger_record.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerRebuild::Progress, host, stage, refusal, epoch, disks)

namespace {

using namespace std::chrono_literals;

constexpr const char* kProgressPath = "/rebuild";
constexpr const char* kDisksPath = "/rebuild/disks";
constexpr Duration kPoll = 200ms;
constexpr HttpClient::Limits kLimits{4s, 10s};
constexpr size_t kAskedAtOnce = 32;
/// A host that refuses stays so long, so that the others can read why.
constexpr Duration kTimeToBeAsked = 3s;

}  // namespace

LedgerRebuild::LedgerRebuild(RealLoop& loop, const HostList& hosts,
                             const std::vector<Settings>& workers, const Tls& tls)
    : loop_(loop),
      hosts_(hosts),
      settings_(workers.front()),
      surveyor_(loop, hosts, tls),
      http_(loop, tls, kAskedAtOnce),
      progress_{.host = hosts.self} {
  for (const DiskSummary& disk : summarize_workers(workers)) {
    progress_.disks.push_back(etcd::encode(disk.SerializeAsString()));
  }
}

std::string LedgerRebuild::page(std::string_view path) const {
  Json page = progress_;
  if (path != kDisksPath) page["disks"].clear();
  return page.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Task<> LedgerRebuild::run(std::vector<std::string> old_voters, Actions actions) {
  try {
    co_await check_old_voters_are_gone(std::move(old_voters));
    progress_.stage = Stage::examined;
    if (hosts_.order() == 0) co_return co_await coordinate(actions);
    co_return co_await follow(actions);
  } catch (const UsageError& error) {
    progress_.refusal = error.what();
  }
  co_await sleep(loop_, kTimeToBeAsked);
  throw UsageError(progress_.refusal);
}

/// The operator vouches for the hosts that are not listed, but one that answers is plainly not
/// gone.
Task<> LedgerRebuild::check_old_voters_are_gone(std::vector<std::string> old_voters) {
  std::erase_if(old_voters, [this](const std::string& host) {
    return std::ranges::count(hosts_.hosts, host) != 0;
  });
  const std::vector<Inventory> answers = co_await surveyor_.survey(old_voters);
  if (answers.empty()) co_return;
  refuse_rebuild(fmt::format("a launcher runs on {} without --rebuild-ledger. Stop it first",
                             answers.front().host));
}

Task<> LedgerRebuild::coordinate(const Actions& actions) {
  co_await plan_once_all_reach(Stage::examined);
  actions.forget();
  progress_.stage = Stage::forgotten;
  // A host may have been restarted since its first answer, so the first plan is not used.
  const ReopenPlan plan = co_await plan_once_all_reach(Stage::forgotten);
  co_await actions.create(serialize(plan.record));
  progress_.epoch = plan.record.commit_epoch();
  progress_.stage = Stage::finished;
  announce_rebuilt(progress_.epoch);
  announce(plan.description);
  co_await wait_for(hosts_.hosts, Stage::finished, kProgressPath);
}

Task<> LedgerRebuild::follow(const Actions& actions) {
  const std::vector<std::string> coordinator{hosts_.hosts.front()};
  std::vector<Progress> answers = co_await wait_for(coordinator, Stage::forgotten, kProgressPath);
  if (answers.front().stage == Stage::finished) {
    refuse_rebuild("the other hosts have rebuilt it already. Start this one without the option");
  }
  actions.forget();
  progress_.stage = Stage::forgotten;
  answers = co_await wait_for(coordinator, Stage::finished, kProgressPath);
  progress_.stage = Stage::finished;
  announce_rebuilt(answers.front().epoch);
}

Task<ReopenPlan> LedgerRebuild::plan_once_all_reach(Stage stage) {
  const std::vector<Progress> answers = co_await wait_for(hosts_.hosts, stage, kDisksPath);
  std::vector<DiskSummary> disks;
  for (const Progress& answer : answers) {
    if (answer.stage == Stage::finished) {
      refuse_rebuild(
          fmt::format("{} has rebuilt it already, and may be running workers. Start "
                      "this host without the option",
                      answer.host));
    }
    for (const std::string& disk : answer.disks) {
      disks.push_back(wire::parse<DiskSummary>(etcd::decode(disk)));
    }
  }
  co_return plan_rebuild(disks, settings_);
}

Task<std::vector<LedgerRebuild::Progress>> LedgerRebuild::wait_for(std::vector<std::string> hosts,
                                                                   Stage stage, std::string path) {
  // The coordinator gives up first, because only it can name the host that is missing.
  const Time deadline = loop_.now() + settings_.start_timeout + (hosts_.order() == 0 ? 10s : 30s);
  std::vector<std::optional<Progress>> answers(hosts.size());
  const auto has_got_there = [stage](const std::optional<Progress>& answer) {
    if (answer && !answer->refusal.empty()) throw UsageError(answer->refusal);
    return answer && answer->stage >= stage;
  };
  while (true) {
    TaskGroup asking(loop_);
    for (size_t i = 0; i < hosts.size(); ++i) {
      co_await asking.wait(kAskedAtOnce - 1);
      if (!has_got_there(answers[i])) asking.spawn(ask(hosts[i], path, answers[i]));
    }
    co_await asking.wait();
    if (std::ranges::count_if(answers, has_got_there) == std::ssize(answers)) break;
    if (loop_.now() >= deadline) {
      throw UsageError(fmt::format(
          "{} takes no part in rebuilding the ledger. Start every host with --rebuild-ledger "
          "again, and leave that one out of --hosts if its disk is gone for good",
          hosts[std::ranges::find_if_not(answers, has_got_there) - answers.begin()]));
    }
    co_await sleep(loop_, kPoll + 5ms * hosts_.order());
  }
  std::vector<Progress> all;
  all.reserve(answers.size());
  for (std::optional<Progress>& answer : answers) all.push_back(std::move(*answer));
  co_return all;
}

Task<> LedgerRebuild::ask(std::string host, std::string path, std::optional<Progress>& answer) {
  try {
    const Url url = hosts_.launcher_url(host);
    const HttpResponse response = co_await http_.post(url, path, "{}", kLimits);
    auto progress = Json::parse(response.body).get<Progress>();
    if (progress.host == host) answer = std::move(progress);
  } catch (const std::exception&) {
    // It has not started yet, or was started without --rebuild-ledger.
  }
}

}  // namespace epocharray
