#include "hosts/ledger_rebuild.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "hosts/ledger_memory.h"
#include "launch/announce.h"
#include "launch/secret.h"
#include "ledger/etcd_ledger.h"
#include "ledger/record_split.h"
#include "membership/ledger_record.h"
#include "store/inspect.h"
#include "wire/convert.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stamp, generation, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Remains::Member, folder, last_entry, flaw, members, store,
                                   generation, commit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Remains::Disk, folder, store, committed, prepared)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Remains, host, ledger, member, disks, objection)

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* kScratchFolder = "etcd.new";
constexpr const char* kAsideFolder = "etcd.old";
constexpr Duration kPoll = 200ms;
constexpr HttpClient::Limits kLimits{2s, 2s};
constexpr size_t kAskedAtOnce = 32;
constexpr Duration kTimeToStartMember = 20s;
/// The other hosts need this one's answer to come to the same refusal.
constexpr Duration kTimeToBeAsked = 3s;

}  // namespace

LedgerRebuild::LedgerRebuild(RealLoop& loop, const HostList& hosts,
                             const std::vector<Settings>& workers, const Tls& tls,
                             const fs::path& folder)
    : loop_(loop),
      hosts_(hosts),
      workers_(workers),
      folder_(folder),
      surveyor_(loop, hosts, tls),
      http_(loop, tls, kAskedAtOnce),
      scratch_secret_(generate_secret()),
      scratch_client_(loop, tls_from_secret(scratch_secret_)) {
  fs::remove_all(folder_ / kScratchFolder);
  scratch_.emplace(loop, hosts, scratch_secret_, folder_ / kScratchFolder);
  scratch_client_.set_endpoints({hosts.etcd_client_url(hosts.self).text()});
}

std::string LedgerRebuild::page() const {
  return Json{{"stage", stage_}, {"remains", remains_}}.dump();
}

Task<> LedgerRebuild::run(bool drop_unsettled_commit) {
  co_await examine();
  stage_ = Stage::examined;
  const std::vector<Remains> all = co_await wait_for(hosts_.hosts, Stage::examined);
  const Remains* heir = nullptr;
  std::string refusal;
  try {
    heir = &choose_heir(all, drop_unsettled_commit);
  } catch (const UsageError& error) {
    refusal = error.what();
  }
  if (heir == nullptr) {
    co_await sleep(loop_, kTimeToBeAsked);
    throw UsageError(refusal);
  }

  if (heir->host == hosts_.self) {
    stage_ = Stage::stepped_back;
    co_await wait_for(hosts_.hosts, Stage::stepped_back);
    co_await found_successor();
  } else {
    put_member_aside();
    write_ledger_memory(folder_ / kLedgerMemoryFile, {});
    stage_ = Stage::stepped_back;
    const std::vector<std::string> asked{heir->host};
    co_await wait_for(asked, Stage::finished);
  }
  stage_ = Stage::finished;
  // What this host has shown no longer holds, and must not mislead a launcher that is restarted.
  remains_.objection = "that has been done already. Start this host without --rebuild-ledger";
  announce(fmt::format("the ledger is rebuilt from its member on {}, at epoch {}", heir->host,
                       raw(heir->member.commit.epoch)));
  // A keeper that found too few hosts at first would let commits go on with one member.
  if (heir->host == hosts_.self) co_await wait_for(hosts_.hosts, Stage::finished);
}

Task<> LedgerRebuild::examine() {
  const LedgerMemory memory = read_ledger_memory(folder_ / kLedgerMemoryFile);
  remains_ = {.host = hosts_.self, .ledger = memory.adopted ? memory.ledger : 0};
  for (const Settings& worker : workers_) {
    const StoreInspector disk(worker.data_folder);
    if (disk.id() == StoreId::none) continue;
    remains_.disks.push_back({worker.data_folder, disk.id(), disk.committed(),
                              disk.prepared().value_or(disk.committed())});
  }
  co_await examine_member();

  // Launchers that take part answer no surveys.
  std::vector<std::string> voters;
  for (const std::string& url : memory.endpoints) voters.push_back(Url::parse(url).host);
  const std::vector<Inventory> answers = co_await surveyor_.survey(voters);
  for (const Inventory& answer : answers) {
    if (answer.ledger != memory.ledger) continue;
    remains_.objection =
        fmt::format("a launcher of this store runs on {} without --rebuild-ledger", answer.host);
  }
}

Task<> LedgerRebuild::examine_member() {
  const fs::path folder = folder_ / kMemberFolder;
  Remains::Member& member = remains_.member;
  member = {.folder = folder, .last_entry = EtcdProcess::log_end_in(folder).entry};
  if (!member.exists()) co_return;
  if (EtcdProcess::is_old(folder)) {
    member.flaw = "is a copy or was put back (remove its file origin if it is not old)";
    co_return;
  }
  try {
    co_await read_copy_of_member();
  } catch (const std::exception& error) {
    member.flaw = fmt::format("can't be read ({})", error.what());
  }
  scratch_->retire();
}

Task<> LedgerRebuild::read_copy_of_member() {
  scratch_->run_copy_alone(folder_ / kMemberFolder);
  co_await call_scratch("kv/range", etcd::get(kTipKey));  // Only to see that it is up.
  const BulletinReading reading = co_await read_bulletin(scratch_client_);
  const std::string prefix = etcd_prefix_of(reading.bulletin.ledger);
  for (const char* key : {kTipKey, kBaseKey}) {
    const Json reply = co_await call_scratch("kv/range", etcd::get(prefix + key));
    if (reply.contains("kvs")) record_[key] = etcd::bytes_at(reply["kvs"].at(0), "value");
  }
  if (!record_.contains(kTipKey)) throw std::runtime_error("it has no record");
  RecordSplit::Parts parts{record_[kTipKey]};
  if (record_.contains(kBaseKey)) parts.base = record_[kBaseKey];
  const wire::LedgerRecord record = parse_ledger_record(RecordSplit().join(1, parts).value());

  Remains::Member& member = remains_.member;
  member.members = reading.bulletin.members;
  member.store = StoreId{record.store()};
  member.generation = Generation{record.generation()};
  member.commit = wire::last_commit(record);
}

Task<> LedgerRebuild::found_successor() {
  const uint64_t ledger = random_id();
  scratch_->found(ledger);
  for (const auto& [key, value] : record_) {
    co_await call_scratch("kv/put", etcd::put(etcd_prefix_of(ledger) + key, value));
  }
  scratch_.reset();
  // The number comes first: with the old member still in place, all this can be done again.
  const std::string endpoint = hosts_.etcd_client_url(hosts_.self).text();
  write_ledger_memory(folder_ / kLedgerMemoryFile,
                      {.ledger = ledger, .adopted = true, .endpoints = {endpoint}});
  EtcdProcess::vouch_for(folder_ / kScratchFolder);
  put_member_aside();
  fs::rename(folder_ / kScratchFolder, folder_ / kMemberFolder);
  sync_folder(folder_);
}

void LedgerRebuild::put_member_aside() const {
  if (!fs::exists(folder_ / kMemberFolder)) return;
  fs::remove_all(folder_ / kAsideFolder);
  fs::rename(folder_ / kMemberFolder, folder_ / kAsideFolder);
}

Task<std::vector<Remains>> LedgerRebuild::wait_for(std::vector<std::string> hosts, Stage stage) {
  const Time deadline = loop_.now() + kTimeToStartMember + workers_.front().start_timeout;
  std::vector<std::optional<Remains>> answers(hosts.size());
  while (true) {
    TaskGroup asking(loop_);
    for (size_t i = 0; i < hosts.size(); ++i) {
      co_await asking.wait(kAskedAtOnce - 1);
      if (!answers[i]) asking.spawn(ask(hosts[i], stage, answers[i]));
    }
    co_await asking.wait();
    const auto missing = std::ranges::find_if(answers, std::logical_not());
    if (missing == answers.end()) break;
    if (loop_.now() >= deadline) {
      throw UsageError(fmt::format(
          "{} takes no part in rebuilding the ledger. Start it with --rebuild-ledger too, or "
          "leave it out of --hosts if its disk is gone for good",
          hosts[missing - answers.begin()]));
    }
    co_await sleep(loop_, kPoll);
  }
  std::vector<Remains> all;
  all.reserve(answers.size());
  for (std::optional<Remains>& answer : answers) all.push_back(std::move(*answer));
  co_return all;
}

Task<> LedgerRebuild::ask(std::string host, Stage stage, std::optional<Remains>& answer) {
  try {
    const Url url = hosts_.launcher_url(host);
    const HttpResponse response = co_await http_.post(url, kRebuildPath, "{}", kLimits);
    const Json page = Json::parse(response.body);
    auto remains = page.at("remains").get<Remains>();
    if (page.at("stage").get<Stage>() >= stage && remains.host == host) answer = std::move(remains);
  } catch (const std::exception&) {
    // Not started yet, or started without --rebuild-ledger.
  }
}

Task<Json> LedgerRebuild::call_scratch(std::string method, Json request) {
  const Time deadline = loop_.now() + kTimeToStartMember;
  while (true) {
    try {
      co_return co_await scratch_client_.call(method, request);
    } catch (const std::runtime_error&) {
      if (loop_.now() >= deadline) throw;
    }
  }
}

}  // namespace epocharray
