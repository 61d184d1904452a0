#include "launcher/hosts/real_ledger_env.h"

#include <fmt/format.h>

#include "base/free_space.h"
#include "epocharray/errors.hpp"
#include "launcher/link/secret.h"
#include "ledger/backends/etcd_ledger.h"
#include "ledger/record/ledger_record.h"
#include "monitoring/display/console.h"
#include "platform/loop/awaitable.h"
#include "recovery/reopen/opening.h"

namespace epocharray {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PathChange, from, change)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobIdentity, command, hosts, folder, path_change, common_start,
                                   common_ending, has_compared_folders)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LauncherStatus, host, rack, launcher, job, order, state, store,
                                   binding, number, member, offer_id, offer, listed, callers,
                                   empty_since, proposal, promised, gives_way, abandoned, obstacle,
                                   has_failed, refused_job_at_ms, busy, is_at_work, lacks_ledger,
                                   generation, epoch, is_welcome, job_is_over, is_leaving, age_ms,
                                   workers_age_ms)

namespace {

using namespace std::chrono_literals;

/// With more TLS handshakes at once, they would compete for the CPU and time out. With fewer, a
/// poll of hundreds of hosts would take a quarter of a minute if the hosts are slow to answer a
/// first packet.
constexpr size_t kAskedAtOnce = 128;
constexpr Duration kProbeLimit = 1s;
constexpr const char* kHostsKey = "/hosts/";
constexpr Duration kTimeToCreate = 20s;
constexpr std::string_view kPollPath = "/launcher?";

std::string prefix_of(uint64_t ledger) { return fmt::format("epocharray/{:016x}", ledger); }

std::string path_of(const LedgerEnv::PollOptions& poll) {
  Json json{{"with_offer", poll.with_offer},
            {"with_list", poll.with_list},
            {"proposer", poll.proposer},
            {"caller", poll.caller},
            {"callers_store", poll.callers_store}};
  if (poll.whole_disk) json["whole_disk"] = *poll.whole_disk;
  return std::string(kPollPath) + etcd::encode(json.dump());
}

}  // namespace

LedgerEnv::PollOptions parse_poll(std::string_view path) {
  if (!path.starts_with(kPollPath)) return {};
  const Json json = Json::parse(etcd::decode(path.substr(kPollPath.size())));
  LedgerEnv::PollOptions poll{.with_offer = json.at("with_offer"),
                              .with_list = json.at("with_list"),
                              .proposer = json.at("proposer"),
                              .caller = json.value("caller", ""),
                              .callers_store = json.value("callers_store", uint64_t{0})};
  if (json.contains("whole_disk")) poll.whole_disk = json["whole_disk"].get<size_t>();
  return poll;
}

std::string encode_status(const LauncherStatus& status) {
  return Json(status).dump(-1, ' ', false, Json::error_handler_t::replace);
}

class RealLedgerEnv::Api final : public EtcdApi {
 public:
  explicit Api(RealLedgerEnv& env)
      : env_(env), client_(env.loop_, tls_from_secret(env.settings_.secret)) {}

  Api& aim(uint64_t ledger, const std::vector<std::string>& endpoints) {
    prefix_ = prefix_of(ledger);
    client_.set_endpoints(endpoints);
    client_.require_cluster_id(ledger);
    return *this;
  }
  void use_endpoint(size_t index) { client_.use_endpoint(index); }
  std::string endpoint_in_use() const { return client_.current_endpoint(); }
  Task<Json> create(const ClusterStatus& status, std::string_view record) {
    return client_.call("kv/txn", create_ledger_request(prefix_, status, record, random_id()));
  }

  Task<> write_key(std::string key, std::string value) {
    co_await client_.call("kv/put", etcd::put(prefix_ + key, value));
  }
  Task<std::string> read_key(std::string key) {
    const Json reply = co_await client_.call("kv/range", etcd::get(prefix_ + key));
    co_return reply.contains("kvs") ? etcd::bytes_at(reply["kvs"].at(0), "value") : "";
  }

  Task<std::map<std::string, std::string>> read_keys_in(std::string folder) {
    const std::string prefix = prefix_ + folder;
    const Json reply = co_await client_.call("kv/range", etcd::get_all_under(prefix));
    std::map<std::string, std::string> values;
    for (const Json& entry : reply.value("kvs", Json::array()))
      values[etcd::bytes_at(entry, "key").substr(prefix.size())] = etcd::bytes_at(entry, "value");
    co_return values;
  }

  Task<wire::LedgerRecord> read_record() {
    const std::string bytes = co_await read_etcd_record(client_, prefix_);
    co_return parse_ledger_record(bytes);
  }

  Task<LedgerKeys> read_keys(uint64_t revision) {
    return read_ledger_keys(client_, prefix_, revision);
  }

  Task<StatusReading> read_status() override {
    const StatusReading reading = co_await read_cluster_status(client_, prefix_);
    if (reading.revision != 0) co_return reading;
    // Nobody deletes keys, so this member is damaged.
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
    std::vector<EtcdMember> members;
    for (const Json& entry : list.at("members")) {
      members.push_back({.id = etcd::number_at(entry, "ID"),
                         .host = host_of_member_url(entry.at("peerURLs").at(0)),
                         .learner = entry.value("isLearner", false)});
    }
    co_return members;
  }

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
  Task<> change(std::string method, Json request) { co_await client_.call_once(method, request); }

  RealLedgerEnv& env_;
  EtcdClient client_;
  std::string prefix_;
};

RealLedgerEnv::RealLedgerEnv(RealLoop& loop, const HostList& hosts, const Settings& settings,
                             HostFolder& folder)
    : loop_(loop),
      hosts_(hosts),
      settings_(settings),
      folder_(folder),
      http_(loop, tls_from_secret(settings_.secret), kAskedAtOnce),
      member_(loop, hosts, settings.secret, folder.path() / "etcd"),
      any_voter_(std::make_unique<Api>(*this)),
      own_member_(std::make_unique<Api>(*this)) {}

RealLedgerEnv::~RealLedgerEnv() = default;

void RealLedgerEnv::point_at(const LedgerBinding& binding, Settings& settings) const {
  settings.etcd_prefix = prefix_of(binding.ledger);
  settings.etcd_cluster_id = binding.ledger;
  settings.etcd_endpoints = endpoints_of(binding);
  // Workers begin with the first endpoint, so that is the one which this launcher knows to answer.
  std::ranges::rotate(settings.etcd_endpoints,
                      std::ranges::find(settings.etcd_endpoints, any_voter_->endpoint_in_use()));
  settings.launcher_url = hosts_.launcher_url(hosts_.self).text();
}

std::vector<std::string> RealLedgerEnv::endpoints_of(const LedgerBinding& binding) const {
  std::vector<std::string> endpoints;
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
    const Url url = hosts_.launcher_url(host);
    const std::string path = path_of(options);
    const HttpClient::Limits limits{options.timeout, options.timeout};
    const HttpResponse response = co_await http_.post(url, path, "{}", limits);
    auto status = Json::parse(response.body).get<LauncherStatus>();
    // One launcher under two names must not count twice.
    if (status.host == host) answer = std::move(status);
  } catch (const std::exception& error) {
    // Down, cut off, not started yet or with another secret: all the same to the agent.
    is_refused = std::string_view(error.what()).ends_with(strerror(ECONNREFUSED));
  }
  refusing_.erase(host);
  if (is_refused) refusing_.insert(host);
}

wire::DiskSummary RealLedgerEnv::in_brief(const wire::DiskSummary& disk) const {
  return epocharray::in_brief(disk);
}

OpeningPlan RealLedgerEnv::plan_opening(std::span<const wire::Offer> offers,
                                        const OpeningTerms& terms) {
  const OpeningOptions options{
      .random = random_id(),
      .block_bytes = settings_.block_bytes != 0 ? settings_.block_bytes : kDefaultBlockBytes,
      .lease = settings_.failure_timeout,
      .back_to_epoch = terms.unlisted_are_gone ? settings_.back_to_epoch : std::nullopt,
      .allows_missing_data = settings_.allows_missing_data};
  return epocharray::plan_opening(offers, terms, options);
}

Task<LedgerBinding> RealLedgerEnv::create_ledger(ClusterStatus status, wire::LedgerRecord record) {
  LedgerBinding binding;
  member_.start_new_cluster(random_id());
  for (const Time limit = loop_.now() + kTimeToCreate; binding.member_id == 0;) {
    if (loop_.now() >= limit || member_.state() == MemberState::failing) {
      const bool is_full = tells_of_full_disk(member_.trouble());
      throw std::runtime_error(fmt::format("its first member, on {}, {} ({})", hosts_.self,
                                           is_full ? "is out of disk" : "does not start",
                                           member_.trouble()));
    }
    try {
      const EtcdApi::Probe probe = co_await local_etcd(0).probe();
      binding.ledger = probe.ledger;
      binding.member_id = probe.member_id;
      binding.members.push_back(
          {.id = binding.member_id, .host = hosts_.self, .rack = settings_.rack});
      member_.note_healthy();
    } catch (const std::runtime_error&) {
      // It is still starting.
    }
  }
  status.members = binding.members;
  const std::string bytes = serialize(std::move(record));
  co_await any_voter_of(binding).create(status, bytes);
  co_return binding;
}

RealLedgerEnv::Api& RealLedgerEnv::any_voter_of(const LedgerBinding& binding) {
  if (binding.ledger == 0) throw std::runtime_error("the ledger is lost");
  return any_voter_->aim(binding.ledger, endpoints_of(binding));
}

EtcdApi& RealLedgerEnv::etcd(const LedgerBinding& binding) {
  const std::vector<std::string> endpoints = endpoints_of(binding);
  any_voter_of(binding);
  // All launchers find a new ledger through its first member, and would keep using that one. So
  // once the ledger has all its voters, the hosts without a member spread over them.
  const bool has_grown = std::ssize(endpoints) >= wanted_voters(int(hosts_.hosts.size()));
  if (has_grown && std::exchange(has_chosen_voter_of_, binding.ledger) != binding.ledger &&
      binding.member_id == 0)
    any_voter_->use_endpoint(hosts_.order());
  return *any_voter_;
}

Task<> RealLedgerEnv::write_key(const LedgerBinding& binding, std::string key, std::string value) {
  return any_voter_of(binding).write_key(std::move(key), std::move(value));
}

Task<std::string> RealLedgerEnv::read_key(const LedgerBinding& binding, std::string key) {
  return any_voter_of(binding).read_key(std::move(key));
}

Task<std::map<std::string, std::string>> RealLedgerEnv::read_keys_in(const LedgerBinding& binding,
                                                                     std::string folder) {
  return any_voter_of(binding).read_keys_in(std::move(folder));
}

Task<wire::LedgerRecord> RealLedgerEnv::read_record(const LedgerBinding& binding) {
  return any_voter_of(binding).read_record();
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

}  // namespace epocharray
