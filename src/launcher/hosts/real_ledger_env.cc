#include "launcher/hosts/real_ledger_env.h"

#include <fmt/format.h>

#include "base/malformed.h"
#include "epocharray/errors.hpp"
#include "launcher/link/checked_json.h"
#include "launcher/link/secret.h"
#include "launcher/link/store_folder.h"
#include "launcher/lost_ledger.h"
#include "ledger/agent/peer_table.h"
#include "ledger/backends/etcd_ledger.h"
#include "ledger/record/ledger_record.h"
#include "monitoring/display/console.h"
#include "platform/loop/awaitable.h"
#include "storage/store/inspect.h"
#include "storage/store/replay.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerBinding, ledger, members, revision, member_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEnd, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lineage, history, epoch, authors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobIdentity, command, hosts, folder, common_start, common_ending,
                                   has_compared_folders)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LauncherStatus, host, launcher, job, is_listed_first, state,
                                   binding, is_copy, member, log_end, has_data, saved_epochs,
                                   lineage, folder_place, second_folder, obstacle, has_failed,
                                   disks, busy, is_at_work, lacks_ledger, generation, epoch,
                                   is_welcome, job_is_over, age_ms, workers_age_ms)

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// With more TLS handshakes at once, they would compete for the CPU and time out. With fewer, a
/// poll of hundreds of hosts would take a quarter of a minute if the hosts are slow to answer a
/// first packet.
constexpr size_t kAskedAtOnce = 128;
constexpr Duration kProbeLimit = 1s;
constexpr const char* kHostsKey = "/hosts/";
constexpr const char* kBindingFile = "ledger.json";
/// With a site's etcd, ledger.json also has the `identity_of` the folder that it was written in,
/// its own path, and its host's name.
constexpr const char* kFolderField = "folder";
constexpr const char* kPathField = "path";
constexpr const char* kHostField = "host";

std::string prefix_of(const Settings& settings, uint64_t ledger) {
  return fmt::format("{}/{:016x}",
                     settings.etcd_prefix.empty() ? "epocharray" : settings.etcd_prefix, ledger);
}

Tls tls_for_etcd(const Settings& settings) {
  if (settings.etcd_endpoints.empty()) return tls_from_secret(settings.secret);
  return tls_from_files(settings.etcd_ca_file, settings.etcd_cert_file, settings.etcd_key_file);
}

uint64_t history_of(uint64_t store, const wire::Incarnation& incarnation) {
  return store ^ incarnation.id();
}

Lineage lineage_of(uint64_t store, const wire::Incarnation& incarnation, uint64_t epoch) {
  Lineage lineage{history_of(store, incarnation), epoch};
  for (const auto& author : incarnation.authors())
    lineage.authors[author.first_epoch()] = author.process();
  return lineage;
}

/// A damaged file counts as a missing one, with which a host asks the others for the ledger.
LedgerBinding read_binding_file(const fs::path& file) {
  try {
    const std::optional<Json> json = read_checked_json(file);
    return json ? json->get<LedgerBinding>() : LedgerBinding();
  } catch (const Malformed&) {
  } catch (const Json::exception&) {
  }
  monitoring::announce(LogLevel::warning,
                       file.string() + " is damaged. Asking the other hosts for the ledger");
  return {};
}

/// Where `path` has one of `marks`, and its end.
std::vector<size_t> cuts_of(const std::string& path, std::string_view marks) {
  std::vector<size_t> cuts;
  for (size_t at = 0; at <= path.size(); ++at) {
    if (at == path.size() || marks.find(path[at]) != marks.npos) cuts.push_back(at);
  }
  return cuts;
}

/// What another host's --dir may stand for on this one. Some of its names, or words in them, may
/// differ from host to host. So these are all paths that begin like one of the two, and end like
/// the other, when both are cut after as many names or words, from either end.
std::set<fs::path> counterparts(const std::string& own, const std::string& other) {
  std::set<fs::path> paths{other};
  const auto splice = [&](size_t in_own, size_t in_other) {
    paths.insert({own.substr(0, in_own) + other.substr(in_other),
                  other.substr(0, in_other) + own.substr(in_own)});
  };
  for (const std::string_view marks : {"/", "/-_."}) {
    const std::vector<size_t> ours = cuts_of(own, marks), theirs = cuts_of(other, marks);
    for (size_t i = 0; i < std::min(ours.size(), theirs.size()); ++i) {
      splice(ours[i], theirs[i]);
      splice(ours.rbegin()[i], theirs.rbegin()[i]);
    }
  }
  return paths;
}

}  // namespace

bool is_another_folder_of(uint64_t ledger, const fs::path& other, const fs::path& own) try {
  const std::optional<Json> contents = read_checked_json(other / kBindingFile);
  return contents && contents->value("ledger", uint64_t{0}) == ledger &&
         !fs::equivalent(other / kBindingFile, own / kBindingFile);
} catch (const std::exception&) {
  return false;
}

std::string encode_status(const LauncherStatus& status) {
  return Json(status).dump(-1, ' ', false, Json::error_handler_t::replace);
}

class RealLedgerEnv::Api final : public EtcdApi {
 public:
  explicit Api(RealLedgerEnv& env) : env_(env), client_(env.loop_, tls_for_etcd(env.settings_)) {
    // A URL that was silent when the launcher checked them may be of another cluster.
    if (env.settings_.etcd_endpoints.size() > 1) client_.keep_to_one_cluster();
  }

  Api& aim(uint64_t ledger, const std::vector<std::string>& endpoints) {
    prefix_ = prefix_of(env_.settings_, ledger);
    client_.set_endpoints(endpoints);
    if (env_.member_) client_.require_cluster_id(ledger);
    return *this;
  }
  void use_endpoint(size_t index) { client_.use_endpoint(index); }
  uint64_t cluster_id() const { return client_.cluster_id(); }
  std::string endpoint_in_use() const { return client_.current_endpoint(); }
  Task<Json> create(const ClusterStatus& status, std::string_view record) {
    return client_.call("kv/txn", create_ledger_request(prefix_, status, record, random_id()));
  }

  Task<> write_key(std::string key, std::string value) {
    co_await client_.call("kv/put", etcd::put(prefix_ + key, value));
  }
  Task<bool> write_key_if_unchanged(std::string key, uint64_t revision, std::string value) {
    const Json request = etcd::put_if_unchanged(prefix_ + key, revision, value);
    const Json reply = co_await client_.call("kv/txn", request);
    co_return reply.value("succeeded", false);
  }
  Task<Key> read_key(std::string key) {
    const Json reply = co_await client_.call("kv/range", etcd::get(prefix_ + key));
    if (!reply.contains("kvs")) co_return Key();
    const Json& entry = reply["kvs"].at(0);
    const Key found{etcd::bytes_at(entry, "value"), etcd::number_at(entry, "mod_revision")};
    co_return found;
  }
  Task<LedgerKeys> read_keys(uint64_t revision) {
    return read_ledger_keys(client_, prefix_, revision);
  }

  Task<StatusReading> read_status() override {
    const StatusReading reading = co_await read_cluster_status(client_, prefix_);
    if (reading.revision != 0 || !env_.member_) co_return reading;
    // Nobody deletes keys in the launchers' own etcd, so this member is damaged.
    client_.distrust_answers();
    throw std::runtime_error("its list of members is missing");
  }
  Task<> write_status(uint64_t revision, ClusterStatus status) override {
    return write_cluster_status(client_, prefix_, revision, std::move(status));
  }
  Task<> register_host() override {
    const std::string& self = env_.hosts_.self;
    co_await client_.call("kv/put", etcd::put(prefix_ + kHostsKey + self, self));
  }
  Task<std::vector<std::string>> registered_hosts() override {
    const Json reply = co_await client_.call("kv/range", etcd::get_all_under(prefix_ + kHostsKey));
    std::vector<std::string> hosts;
    for (const Json& entry : reply.at("kvs")) hosts.push_back(etcd::bytes_at(entry, "value"));
    co_return hosts;
  }
  Task<Lineage> last_commit() override {
    const std::string bytes = co_await read_etcd_record(client_, prefix_);
    if (bytes.empty()) co_return Lineage();
    const wire::LedgerRecord record = parse_ledger_record(bytes);
    co_return lineage_of(record.store(), record.incarnation(), record.commit_epoch());
  }

  Task<Probe> probe() override {
    const Json reply = co_await within(env_.loop_, kProbeLimit,
                                       client_.call("maintenance/status", Json::object()));
    const Probe probe{.ledger = etcd::number_at(reply.at("header"), "cluster_id"),
                      .member_id = etcd::number_at(reply.at("header"), "member_id"),
                      .leader_id = etcd::number_at(reply, "leader"),
                      .term = etcd::number_at(reply, "raftTerm")};
    co_return probe;
  }
  Task<std::vector<EtcdMember>> list_members() override {
    const Json list = co_await client_.call("cluster/member/list", Json::object());
    std::vector<EtcdMember> members, with_old_url;
    for (const Json& entry : list.at("members")) {
      const std::string url = entry.at("peerURLs").at(0);
      const EtcdMember member{.id = etcd::number_at(entry, "ID"),
                              .host = host_of_member_url(url),
                              .learner = entry.value("isLearner", false)};
      if (url != member_url(member.host)) with_old_url.push_back(member);
      members.push_back(member);
    }
    co_await renew_urls(with_old_url);
    co_return members;
  }

  bool may_add_members() const override { return !keeps_old_urls_; }
  Task<> add_learner(std::string host) override {
    const Json urls = Json::array({member_url(host)});
    return change("cluster/member/add", {{"peerURLs", urls}, {"isLearner", true}});
  }
  Task<> promote(uint64_t member_id) override {
    return change("cluster/member/promote", {{"ID", std::to_string(member_id)}});
  }
  Task<> remove(uint64_t member_id) override {
    return change("cluster/member/remove", {{"ID", std::to_string(member_id)}});
  }
  Task<> compact(uint64_t revision) override {
    return change("kv/compaction", {{"revision", std::to_string(revision)}});
  }
  Task<> hand_leadership_to(uint64_t member_id) override {
    const Json request{{"targetID", std::to_string(member_id)}};
    return change("maintenance/transfer-leadership", request);
  }
  void move_on() override { client_.move_past(client_.current_endpoint()); }

 private:
  /// For members that an older version has added. It can't use our URLs, and must be able to finish
  /// a run that we refuse. So they stay until our workers have written the record.
  Task<> renew_urls(std::vector<EtcdMember> members) {
    std::string bytes;
    if (!members.empty()) bytes = co_await read_etcd_record(client_, prefix_);
    wire::LedgerRecord record;
    keeps_old_urls_ = record.ParseFromString(bytes) && record.format() == 1;
    if (keeps_old_urls_) co_return;
    for (const EtcdMember& member : members) {
      const Json request{{"ID", std::to_string(member.id)},
                         {"peerURLs", Json::array({member_url(member.host)})}};
      co_await change("cluster/member/update", request);
    }
  }
  Task<> change(std::string method, Json request) { co_await client_.call_once(method, request); }

  RealLedgerEnv& env_;
  EtcdClient client_;
  std::string prefix_;
  bool keeps_old_urls_ = false;
};

RealLedgerEnv::RealLedgerEnv(RealLoop& loop, const HostList& hosts,
                             const std::vector<Settings>& workers, const fs::path& folder,
                             bool may_discard_binding)
    : loop_(loop),
      hosts_(hosts),
      workers_(workers),
      settings_(workers.front()),
      binding_file_(folder / kBindingFile),
      may_discard_binding_(may_discard_binding),
      http_(loop, tls_from_secret(settings_.secret), kAskedAtOnce),
      any_voter_(std::make_unique<Api>(*this)),
      own_member_(std::make_unique<Api>(*this)) {
  if (settings_.etcd_endpoints.empty())
    member_.emplace(loop, hosts, settings_.secret, folder / "etcd");
}

RealLedgerEnv::~RealLedgerEnv() = default;

void RealLedgerEnv::point_at(const LedgerBinding& binding, Settings& settings) const {
  settings.etcd_prefix = prefix_of(settings_, binding.ledger);
  settings.etcd_cluster_id = member_ ? binding.ledger : any_voter_->cluster_id();
  if (!member_) return;
  settings.etcd_endpoints = endpoints_of(binding);
  // Workers begin with the first endpoint, so that is the one which this launcher knows to answer.
  std::ranges::rotate(settings.etcd_endpoints,
                      std::ranges::find(settings.etcd_endpoints, any_voter_->endpoint_in_use()));
  settings.launcher_url = hosts_.launcher_url(hosts_.self).text();
}

std::vector<std::string> RealLedgerEnv::endpoints_of(const LedgerBinding& binding) const {
  std::vector<std::string> endpoints = settings_.etcd_endpoints;
  for (const EtcdMember& member : binding.members) {
    if (!member.learner) endpoints.push_back(hosts_.etcd_client_url(member.host).text());
  }
  return endpoints;
}

void RealLedgerEnv::log(LogLevel level, std::string_view message) {
  monitoring::announce(level, message);
}

Task<std::vector<LauncherStatus>> RealLedgerEnv::poll(std::vector<std::string> hosts,
                                                      PollOptions options) {
  std::vector<std::optional<LauncherStatus>> answers(hosts.size());
  TaskGroup asking(loop_);
  for (size_t i = 0; i < hosts.size(); ++i) {
    co_await asking.wait(kAskedAtOnce - 1);
    asking.spawn(ask(hosts[i], options, answers[i]));
  }
  co_await asking.wait();
  std::vector<LauncherStatus> answered;
  for (std::optional<LauncherStatus>& answer : answers) {
    if (answer) answered.push_back(std::move(*answer));
  }
  co_return answered;
}

Task<> RealLedgerEnv::ask(std::string host, PollOptions options,
                          std::optional<LauncherStatus>& answer) {
  bool is_refused = false;
  try {
    Url url = hosts_.launcher_url(host);
    url.port = options.port.value_or(url.port);
    std::string path(options.with_disks ? kLauncherWithDisksPath : kLauncherPath);
    if (options.whole_disk) path = fmt::format("{}{}", kWholeDiskPath, *options.whole_disk);
    if (!options.folder.empty()) path += kFolderMark + etcd::encode(options.folder);
    const HttpClient::Limits limits{options.timeout, options.timeout};
    const HttpResponse response = co_await http_.post(url, path, "{}", limits);
    auto status = Json::parse(response.body).get<LauncherStatus>();
    if (!options.folder.empty() && status.second_folder.empty())
      status.second_folder =
          find_second_folder(status.binding.ledger, options.folder, status.job.folder);
    // One launcher under two names must not count twice.
    if (status.host == host) answer = std::move(status);
  } catch (const std::exception& error) {
    // Down, cut off, not started yet or with another secret: all the same to the agent.
    is_refused = std::string_view(error.what()).ends_with(strerror(ECONNREFUSED));
  }
  refusing_.erase(host);
  if (is_refused) refusing_.insert(host);
}

std::string RealLedgerEnv::find_second_folder(uint64_t ledger, const fs::path& dir,
                                              const fs::path& other_dir) const {
  if (ledger == 0 || dir == other_dir) return "";
  for (const fs::path& place : counterparts(dir, other_dir)) {
    const fs::path second = place / hosts_.self;
    if (!is_another_folder_of(ledger, second, binding_file_.parent_path())) continue;
    return fmt::format(
        "{0} was given --dir {1}, and another host --dir {2}. One may be a copy of the other's "
        "store, since {0} has that store in {3} too. Give all hosts the original, or all the copy. "
        "If {1} has only taken that one's place, run this on {0}: {4}",
        hosts_.self, dir.string(), other_dir.string(), place.string(), move_aside_command(second));
  }
  return "";
}

LedgerBinding RealLedgerEnv::read_binding() const {
  const LedgerBinding binding = read_binding_file(binding_file_);
  if (binding.ledger == 0 || binding.members.empty() == !member_ || may_discard_binding_)
    return binding;
  throw UsageError(fmt::format("the store in {} was made {} --etcd, and must be used so",
                               binding_file_.parent_path().string(), member_ ? "with" : "without"));
}

LedgerEnv::Found RealLedgerEnv::examine_disks() {
  Found found;
  for (const Settings& worker : workers_) {
    found.has_data |= has_written_files(worker.data_folder);
    try {
      const DiskSummary disk =
          summarize_manifest(StoreInspector(worker.data_folder).manifest(), worker.name);
      if (disk.store() == 0) continue;
      const Lineage lineage =
          lineage_of(disk.store(), disk.ledger().incarnation(), disk.committed().commit().epoch());
      merge_into(found.saved_epochs, {{lineage.history, lineage.epoch}});
      if (lineage.epoch > found.lineage.epoch) {
        found.lineage = lineage;
        found.host = disk.ledger().own_machine();
      }
      found.hosts_with_blocks.insert(disk.machines().begin(), disk.machines().end());
      for (const wire::Identity& identity : disk.ledger().identities()) {
        if (identity.folder_place() != 0)
          found.recorded_places.emplace(identity.machine(), identity.folder_place());
      }
    } catch (const std::exception&) {
      // That folder's worker will report it.
    }
  }
  return found;
}

LedgerEnv::Found RealLedgerEnv::examine_folder() {
  Found found = examine_disks();
  found.binding = read_binding();
  found.folder_place = settings_.folder_place;
  if (member_) member_->note_members(found.binding.members);
  found.member_is_intact = member_ && member_->is_intact();
  if (member_ || found.binding.ledger == 0) return found;
  const Json contents = read_checked_json(binding_file_).value();
  const std::string written_in = contents.value(kFolderField, "");
  const fs::path written_at = path_in(contents.value(kPathField, Json("")));
  const fs::path folder = binding_file_.parent_path();
  const std::string written_on = contents.value(kHostField, found.host);
  // A snapshot of a file system has the original's identity. But unlike a store that was moved, it
  // leaves the original where that was.
  const fs::path original = written_at.parent_path();
  if (!original.empty() && is_another_folder_of(found.binding.ledger, original, folder))
    found.original_beside = original;
  found.is_copy = !found.original_beside.empty() ||
                  (!written_in.empty() && written_in != identity_of(folder)) ||
                  (!written_on.empty() && written_on != hosts_.self);
  try {
    // It was moved, or is an older version's.
    if (!found.is_copy && written_at != fs::canonical(binding_file_)) save(found.binding);
  } catch (const std::system_error&) {
    // The disk is full. The next launcher tries again.
  }
  return found;
}

void RealLedgerEnv::save(const LedgerBinding& binding) {
  Json contents = binding;
  if (!member_) {
    contents[kFolderField] = identity_of(binding_file_.parent_path());
    contents[kHostField] = hosts_.self;
    contents[kPathField] = json_of_path(fs::weakly_canonical(binding_file_));
  }
  replace_file(binding_file_, with_checksum(std::move(contents)), Durability::synced);
  if (member_) member_->note_members(binding.members);
}

void RealLedgerEnv::restore(const LedgerBinding& binding) {
  try {
    if (read_file(binding_file_).value_or("").empty()) save(binding);
  } catch (const std::system_error&) {
    // The disk has failed, or the removal is still under way. The next call tries again.
  }
}

MemberState RealLedgerEnv::member_state() const {
  return member_ ? member_->state() : MemberState::none;
}

void RealLedgerEnv::erase_member() {
  if (member_) member_->erase();
}

Task<LedgerBinding> RealLedgerEnv::create_ledger(ClusterStatus status, std::string record) {
  LedgerBinding binding{.ledger = random_id()};
  if (member_) member_->start_new_cluster(binding.ledger);
  while (member_ && binding.member_id == 0) {
    try {
      const EtcdApi::Probe probe = co_await local_etcd(0).probe();
      binding.ledger = probe.ledger;
      binding.member_id = probe.member_id;
    } catch (const std::runtime_error&) {
      // It is still starting. The launcher gives up in the end.
    }
  }
  if (member_) {
    member_->note_healthy();
    binding.members.push_back({.id = binding.member_id, .host = hosts_.self});
  }
  status.members = binding.members;
  co_await any_voter_->aim(binding.ledger, endpoints_of(binding)).create(status, record);
  co_return binding;
}

EtcdApi& RealLedgerEnv::etcd(const LedgerBinding& binding) {
  const std::vector<std::string> endpoints = endpoints_of(binding);
  any_voter_->aim(binding.ledger, endpoints);
  // All launchers find a new ledger through its first member, and would keep using that one. So
  // once the ledger has all its voters, the hosts without a member spread over them.
  const bool has_grown = std::ssize(endpoints) == wanted_voters(int(hosts_.hosts.size()));
  if (has_grown && !std::exchange(has_chosen_voter_, true) && binding.member_id == 0)
    any_voter_->use_endpoint(hosts_.order());
  return *any_voter_;
}

Task<> RealLedgerEnv::write_key(const LedgerBinding& binding, std::string key, std::string value) {
  return any_voter_->aim(binding.ledger, endpoints_of(binding))
      .write_key(std::move(key), std::move(value));
}

Task<bool> RealLedgerEnv::write_key_if_unchanged(const LedgerBinding& binding, std::string key,
                                                 uint64_t revision, std::string value) {
  return any_voter_->aim(binding.ledger, endpoints_of(binding))
      .write_key_if_unchanged(std::move(key), revision, std::move(value));
}

Task<RealLedgerEnv::Key> RealLedgerEnv::read_key(const LedgerBinding& binding, std::string key) {
  return any_voter_->aim(binding.ledger, endpoints_of(binding)).read_key(std::move(key));
}

EtcdApi& RealLedgerEnv::local_etcd(uint64_t ledger) {
  return own_member_->aim(ledger, {hosts_.etcd_client_url(hosts_.self).text()});
}

Task<std::optional<LedgerEnv::Sample>> RealLedgerEnv::sample(std::string host, uint64_t ledger,
                                                             uint64_t revision) {
  std::unique_ptr<Api>& member = single_members_[host];
  if (!member) member = std::make_unique<Api>(*this);
  member->aim(ledger, {hosts_.etcd_client_url(host).text()});
  try {
    const LedgerKeys keys = co_await within(loop_, kProbeLimit, member->read_keys(revision));
    Sample sample{keys.revision, keys.digest, keys.record.has_value()};
    wire::LedgerRecord record;
    if (keys.record && record.ParseFromString(*keys.record)) sample.epoch = record.commit_epoch();
    co_return sample;
  } catch (const std::exception&) {
    co_return std::nullopt;
  }
}

std::vector<LedgerEnv::Summary> RealLedgerEnv::summarize_disks() {
  std::vector<Summary> disks;
  for (const DiskSummary& disk : summarize_workers(workers_)) {
    disks.push_back({.brief = etcd::encode(in_brief(disk).SerializeAsString()),
                     .whole = etcd::encode(disk.SerializeAsString())});
  }
  return disks;
}

LedgerEnv::Rebuilt RealLedgerEnv::plan_rebuild(const std::vector<std::string>& disks) {
  std::vector<DiskSummary> summaries;
  summaries.reserve(disks.size());
  for (const std::string& disk : disks)
    summaries.push_back(wire::parse<DiskSummary>(etcd::decode(disk)));
  try {
    const ReopenPlan plan = epocharray::plan_rebuild(summaries, settings_);
    return {serialize(plan.record), plan.description};
  } catch (const NeedsWholeSummary& need) {
    return {.needs_whole = need.index};
  }
}

}  // namespace epocharray
