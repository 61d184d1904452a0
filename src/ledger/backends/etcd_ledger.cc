#include "ledger/backends/etcd_ledger.h"

#include <map>

#include "base/hash.h"
#include "ledger/backends/calls.h"
#include "ledger/backends/confirmed_reads.h"
#include "ledger/backends/record_split.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Size = EtcdClient::Size;

/// Where the two parts of the record are (record_split.h), after the store's prefix.
constexpr const char* kDeltaKey = "/record";
constexpr const char* kBaseKey = "/base";
constexpr Duration kStatusLifetime = 1s;
constexpr Duration kTimeoutPerWorker = 10ms;
constexpr Duration kLauncherLimit = 2s;
constexpr Duration kEndpointsRefreshPause = 500ms;
constexpr Duration kFirstPauseBeforeReturn = 2s;
constexpr Duration kLongestPauseBeforeReturn = 60s;

template <class Result>
Task<Result> catching(Task<Result> task) {
  Result failed;
  try {
    co_return co_await task;
  } catch (const std::exception& error) {
    failed.error = error.what();
  }
  co_return failed;
}

/// The version of the record, from a read whose first range is the delta.
Ledger::Version version_in(const ConfirmedReads::Found& found) {
  const Json& delta = found.ranges.at(0);
  return delta.empty() ? 0 : etcd::number_at(delta.at(0), "mod_revision");
}

/// From a read that has found the delta, and may have the base as its second range.
RecordSplit::Parts parts_in(const ConfirmedReads::Found& found) {
  RecordSplit::Parts parts{etcd::bytes_at(found.ranges.at(0).at(0), "value")};
  if (found.ranges.size() > 1 && !found.ranges[1].empty()) {
    parts.base = etcd::bytes_at(found.ranges[1].at(0), "value");
  }
  return parts;
}

std::vector<Json> record_ranges(const std::string& prefix, bool with_base) {
  std::vector<Json> ranges(1, etcd::get(prefix + kDeltaKey));
  if (with_base) ranges.push_back(etcd::get(prefix + kBaseKey));
  return ranges;
}

Json swap_request(const std::string& prefix, Ledger::Version expected,
                  const RecordSplit::Parts& parts) {
  Json request = etcd::put_if_unchanged(prefix + kDeltaKey, expected, parts.delta);
  if (parts.base) request["success"][1]["request_put"] = etcd::put(prefix + kBaseKey, *parts.base);
  return request;
}

std::string record_in(const ConfirmedReads::Found& found) {
  if (version_in(found) == 0) return "";
  return RecordSplit().join(version_in(found), parts_in(found)).value();
}

uint32_t digest_of(const Json& json) {
  const std::string text = json.dump();
  return checksum(std::as_bytes(std::span(text)));
}

Json status_request(const std::string& prefix, uint64_t revision, const ClusterStatus& status) {
  Json value = status;
  const uint32_t digest = digest_of(value);
  value["checksum"] = digest;
  return etcd::put_if_unchanged(prefix + kStatusKey, revision, value.dump());
}

ClusterStatus status_in(const Json& entry, uint64_t latest_revision) {
  Json status = Json::parse(etcd::bytes_at(entry, "value"));
  const Json expected = status["checksum"];
  status.erase("checksum");
  if (expected != digest_of(status) || etcd::number_at(entry, "mod_revision") > latest_revision)
    throw std::runtime_error("its list of members is damaged");
  return status.get<ClusterStatus>();
}

class EtcdLedger final : public Ledger {
 public:
  EtcdLedger(RealLoop& loop, const Settings& settings, BaseRoute route)
      : loop_(loop),
        route_(std::move(route)),
        prefix_(settings.etcd_prefix),
        registration_prefix_(settings.etcd_prefix + "/notices/"),
        launcher_url_(settings.launcher_url),
        status_lifetime_(std::min<Duration>(kStatusLifetime, settings.failure_timeout / 5)),
        tls_(tls_from_secret(settings.secret)),
        etcd_(loop, tls_, [this] { trouble_.notify_all(); }),
        second_(loop, tls_, [this] { trouble_.notify_all(); }),
        confirmed_(etcd_, second_) {
    for (EtcdClient* client : {&etcd_, &second_}) {
      client->set_endpoints(settings.etcd_endpoints);
      client->require_cluster_id(settings.etcd_cluster_id);
      // Commits depend on the first workers, so those give up on a silent member soonest. The
      // hundreds of others wait longer, because their retries could swamp etcd.
      client->extend_timeouts(kTimeoutPerWorker * settings.start_order);
      client->allow_for(settings.failure_timeout);
    }
    etcd_.use_endpoint(0);
    background_.spawn(follow_members());
    background_.spawn(prefer_own_host());
  }

  void read(Version known, std::function<void(Reading)> done) override {
    calls_.start(catching(read(known)), std::move(done));
  }
  void ping(std::function<void(bool)> done) override {
    calls_.start(confirmed_.ping(), std::move(done));
  }
  void swap(Version expected, std::string record, std::function<void(Swap)> done) override {
    calls_.start(catching(swap(expected, split_.split(expected, record, loop_.random()))),
                 std::move(done));
  }
  void post(std::string name, std::string value, std::function<void(std::string)> done) override {
    calls_.start<Registrations>(
        catching(post(etcd::put(registration_prefix_ + name, value))),
        [done = std::move(done)](const Registrations& result) { done(result.error); });
  }
  void registrations(std::function<void(Registrations)> done) override {
    calls_.start(catching(registrations()), std::move(done));
  }
  void avoid(const std::string& machine) override {
    etcd_.avoid(machine);
    second_.move_past(etcd_.current_endpoint());
    second_.avoid(machine);
  }
  void note_machines(const std::set<std::string>& machines) override {
    new_machines_ = machines;
    status_expires_ = {};
  }
  void fault_tolerance(int machines, std::function<void(Tolerance)> done) override {
    calls_.start(fault_tolerance(machines), std::move(done));
  }

 private:
  Task<Reading> read(Version known) {
    for (const bool with_base : {known == 0 && !route_.fetch, true}) {
      const ConfirmedReads::Found found =
          co_await confirmed_.read(record_ranges(prefix_, with_base));
      std::optional<Reading> reading = reading_from(found, known);
      if (!reading && !with_base && route_.fetch) {
        const uint64_t id = RecordSplit::base_id(parts_in(found).delta);
        const std::string base = co_await route_.fetch(id, split_.base());
        reading = reading_from(found, known, base);
      }
      if (reading) co_return std::move(*reading);
    }
    confirmed_.change_members();
    throw std::runtime_error("the base of its record is missing");
  }

  /// Returns nothing if the record needs a base that was neither found nor known.
  std::optional<Reading> reading_from(const ConfirmedReads::Found& found, Version known,
                                      std::string_view fetched_base = {}) {
    const Version version = version_in(found);
    if (version == 0 || version == known) return Reading{.version = version};
    try {
      const RecordSplit::Parts parts = parts_in(found);
      std::optional<std::string> record = fetched_base.empty()
                                              ? split_.join(version, parts)
                                              : split_.join(version, parts.delta, fetched_base);
      if (!record) return std::nullopt;
      if (route_.note) route_.note(split_.base());
      return Reading{.version = version, .record = std::move(*record)};
    } catch (const std::runtime_error&) {
      confirmed_.change_members();
      throw;
    }
  }

  /// A swap that is said to have lost needs no second member, because its caller reads next.
  Task<Swap> swap(Version expected, RecordSplit::Parts parts) {
    const Json request = swap_request(prefix_, expected, parts);
    Json reply;
    try {
      reply = co_await etcd_.call_once("kv/txn", request, parts.base ? Size::large : Size::small);
    } catch (const std::runtime_error& error) {
      if (!etcd::refuses_size(error.what())) throw;
      co_return Swap{.is_too_large = true};
    }
    Swap swap{.won = reply.value("succeeded", false)};
    if (!swap.won) co_return swap;
    swap.version = etcd::number_at(reply.at("header"), "revision");
    const bool has_second = co_await confirmed_.has_second_member();
    if (has_second) {
      const uint64_t member = etcd::number_at(reply.at("header"), "member_id");
      const Json range = etcd::get(prefix_ + kDeltaKey);
      const ConfirmedReads::Found found =
          co_await confirmed_.ask_about_write(member, swap.version, range);
      if (version_in(found) > swap.version) co_return Swap();
      if (version_in(found) < swap.version || parts_in(found).delta != parts.delta) {
        confirmed_.change_members();
        throw std::runtime_error("two of its members disagree about a write");
      }
    }
    split_.join(swap.version, parts);
    co_return swap;
  }

  Task<Registrations> post(Json request) {
    // A try that was given up could land after a later registration, and undo it.
    co_await etcd_.call_once("kv/put", request);
    co_return Registrations();
  }

  Task<Registrations> registrations() {
    Json request = etcd::get_all_under(registration_prefix_);
    request["min_mod_revision"] = std::to_string(registry_revision_ + 1);
    const std::vector<Json> ranges(1, request);
    const ConfirmedReads::Found found = co_await confirmed_.read(ranges);
    // Of two calls that overlap, the older answer must not undo the newer.
    if (found.revision > registry_revision_) {
      registry_revision_ = found.revision;
      for (const Json& entry : found.ranges.at(0)) {
        registry_[entry.at("key")] = etcd::bytes_at(entry, "value");
      }
    }
    Registrations registrations;
    for (const auto& [key, value] : registry_) registrations.values.push_back(value);
    co_return registrations;
  }

  Task<Tolerance> fault_tolerance(int machines) {
    const Time asked = loop_.now();
    if (asked < status_expires_ && status_.fault_tolerance(machines) == Tolerance::enough)
      co_return Tolerance::enough;
    try {
      const std::optional<std::set<std::string>> checked = new_machines_;
      const StatusReading reading = co_await read_cluster_status(etcd_, prefix_);
      const Tolerance tolerance = reading.fault_tolerance(machines);
      if (new_machines_ != checked) co_return Tolerance::not_yet;
      if (checked && tolerance >= Tolerance::growing) {
        if (const std::optional<ClusterStatus> doubted = reading.doubt(*checked)) {
          co_await write_cluster_status(etcd_, prefix_, reading.revision, *doubted);
          if (new_machines_ == checked) new_machines_.reset();
          co_return Tolerance::not_yet;
        }
        new_machines_.reset();
      }
      status_ = reading;
      status_expires_ = asked + status_lifetime_;
      co_return tolerance;
    } catch (const std::exception&) {
      co_return Tolerance::not_yet;
    }
  }

  /// Members move from host to host. This host's launcher keeps track of them all the time.
  Task<> follow_members() {
    HttpClient http(loop_, tls_, 0);
    const Url launcher = Url::parse(launcher_url_);
    const HttpClient::Limits limits{kLauncherLimit, kLauncherLimit};
    while (true) {
      co_await trouble_.wait();
      try {
        const HttpResponse response = co_await http.post(launcher, kEndpointsPath, "{}", limits);
        const std::vector<std::string> endpoints = Json::parse(response.body);
        etcd_.set_endpoints(endpoints);
        second_.set_endpoints(endpoints);
      } catch (const std::exception&) {
        // The endpoints that we have must do until the next failed try.
      }
      co_await sleep(loop_, kEndpointsRefreshPause);
    }
  }

  /// Moves the client back to this host's own voter, which saves each commit a round trip, or two
  /// if that voter is the leader. One slow answer, as is common while a job starts, is enough to
  /// send the client elsewhere. The pause between returns doubles, so a voter that is often slow is
  /// tried ever more rarely.
  Task<> prefer_own_host() {
    const std::string host = Url::parse(launcher_url_).host;
    for (Duration pause = kFirstPauseBeforeReturn;;) {
      co_await sleep(loop_, pause);
      if (!etcd_.is_away_from(host)) continue;
      co_await etcd_.try_to_return_to(host);
      pause = std::min(2 * pause, kLongestPauseBeforeReturn);
    }
  }

  RealLoop& loop_;
  const BaseRoute route_;
  const std::string prefix_;
  const std::string registration_prefix_;
  const std::string launcher_url_;
  /// How long a status is cached: much less than it takes a job to commit again after a loss.
  const Duration status_lifetime_;
  const Tls tls_;
  Signal trouble_{loop_};
  EtcdClient etcd_;
  /// Asks another member than `etcd_` does.
  EtcdClient second_;
  ConfirmedReads confirmed_;
  StatusReading status_;
  Time status_expires_;
  /// Until the status has been held against them.
  std::optional<std::set<std::string>> new_machines_;
  RecordSplit split_;
  /// The registrations as of a revision, by key, so that only newer ones have to travel.
  std::map<std::string, std::string> registry_;
  uint64_t registry_revision_ = 0;
  Scope background_;
  Calls calls_{loop_};
};

}  // namespace

std::unique_ptr<Ledger> open_etcd_ledger(RealLoop& loop, const Settings& settings,
                                         BaseRoute route) {
  return std::make_unique<EtcdLedger>(loop, settings, std::move(route));
}

Task<> write_cluster_status(EtcdClient& client, std::string prefix, uint64_t revision,
                            ClusterStatus status) {
  const Json reply = co_await client.call_once("kv/txn", status_request(prefix, revision, status));
  if (!reply.value("succeeded", false)) throw std::runtime_error("the status has changed");
}

Task<StatusReading> read_cluster_status(EtcdClient& client, std::string prefix) {
  const Json reply = co_await client.call("kv/range", etcd::get(prefix + kStatusKey));
  StatusReading reading{.latest_revision = etcd::number_at(reply.at("header"), "revision"),
                        .term = etcd::number_at(reply.at("header"), "raft_term")};
  if (!reply.contains("kvs")) co_return reading;
  try {
    const Json& entry = reply["kvs"].at(0);
    reading.status = status_in(entry, reading.latest_revision);
    reading.revision = etcd::number_at(entry, "mod_revision");
  } catch (const std::exception&) {
    client.distrust_answers();
    throw;
  }
  co_return reading;
}

Task<std::string> read_etcd_record(EtcdClient& client, std::string prefix) {
  const ConfirmedReads::Found found = co_await read_ranges(client, record_ranges(prefix, true));
  co_return record_in(found);
}

Task<LedgerKeys> read_ledger_keys(EtcdClient& client, std::string prefix, uint64_t revision) {
  std::vector<Json> ranges = record_ranges(prefix, true);
  ranges.push_back(etcd::get(prefix + kStatusKey));
  for (Json& range : ranges) range["revision"] = std::to_string(revision);
  const ConfirmedReads::Found found = co_await read_ranges(client, ranges);
  LedgerKeys keys{.revision = found.revision, .digest = digest_of(found.ranges)};
  try {
    status_in(found.ranges.back().at(0), found.revision);
    keys.record = record_in(found);
  } catch (const std::exception&) {
    // It is damaged.
  }
  co_return keys;
}

Json create_ledger_request(const std::string& prefix, const ClusterStatus& status,
                           std::string_view record, uint64_t random) {
  Json request = status_request(prefix, 0, status);
  if (record.empty()) return request;
  const Json swap = swap_request(prefix, 0, RecordSplit().split(0, record, random));
  for (const Json& put : swap.at("success")) request["success"].push_back(put);
  return request;
}

}  // namespace epocharray
