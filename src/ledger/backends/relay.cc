#include "ledger/backends/relay.h"

#include "ledger/backends/record_split.h"
#include "rpc/wire/convert.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFanOut = 8;
/// Their base takes about 10 KB.
constexpr size_t kFewestWorkersForTree = 256;
/// So all pools together read 2,000 times a second at most, unless that would delay a view change.
constexpr Duration kGapPerHost = 500us;
constexpr int kGapsPerTimeout = 20;
/// Well within the window for registrations.
constexpr int kWaitsPerTimeout = 6;
constexpr Duration kLeastPatience = 500ms;
/// Beyond any call to etcd that a relay waits for.
constexpr int kTimeoutsForAnswer = 12;

LedgerPool::Options pool_options(const Settings& settings) {
  return {settings.machine, workers_per_host(settings),
          std::min<Duration>(kGapPerHost * settings.expected_machines,
                             Duration(settings.failure_timeout) / kGapsPerTimeout),
          Duration(settings.failure_timeout) / kWaitsPerTimeout};
}

void add_patch(Editions& editions, uint64_t held, uint64_t wanted, relay::Reply& reply) {
  reply.set_patches_held(editions.has(held));
  reply.set_patch(editions.patch(reply.patches_held() ? held : 0, wanted));
}

Task<> notify_after(Task<> task, std::function<void(bool)> done) {
  co_await task;
  done(true);
}

}  // namespace

bool passes_bases_on(const Settings& settings) {
  return settings.expected_workers >= kFewestWorkersForTree;
}

size_t workers_per_host(const Settings& settings) {
  return settings.expected_workers / std::max<size_t>(settings.expected_machines, 1);
}

std::optional<size_t> relay_parent(size_t host) {
  if (host < kFanOut) return std::nullopt;
  return host / kFanOut - 1;
}

// ---- RelayClient

RelayClient::RelayClient(RealLoop& loop, const Settings& settings, const std::string& url)
    : loop_(loop),
      url_(Url::parse(url)),
      etcd_cluster_id_(settings.etcd_cluster_id),
      etcd_prefix_(settings.etcd_prefix),
      failure_timeout_(settings.failure_timeout),
      http_(loop, tls_from_secret(settings.secret), 1) {}

void RelayClient::rest() { resting_until_ = loop_.now() + 4 * failure_timeout_; }

Task<> RelayClient::post(std::string body, Duration limit, std::optional<relay::Reply>& reply) {
  const Duration patience = std::max(kLeastPatience, failure_timeout_ / 8);
  const HttpClient::Limits limits{patience, patience + limit};
  const std::string path = kRelayPath;
  try {
    const HttpResponse response = co_await http_.post(url_, path, std::move(body), limits);
    reply = wire::parse<relay::Reply>(response.body);
  } catch (const std::runtime_error&) {
    rest();
  }
}

Task<> RelayClient::ping_until_silent() {
  for (;;) {
    co_await sleep(loop_, kLeastPatience / 2);
    std::optional<relay::Reply> reply;
    const std::string ping;
    co_await post(ping, Duration::zero(), reply);
    if (!reply) co_return;
  }
}

/// A relay that is slow because etcd is must not be given up, or etcd would become slower still.
Task<std::optional<relay::Reply>> RelayClient::ask(relay::Request request) {
  std::optional<relay::Reply> reply;
  if (!is_worth_asking()) co_return reply;
  request.set_etcd_cluster_id(etcd_cluster_id_);
  request.set_etcd_prefix(etcd_prefix_);
  request.set_silent_machine(std::exchange(silent_machine_, {}));
  Future<bool> either(loop_);
  Scope both;
  both.spawn(notify_after(ping_until_silent(), either.callback()));
  both.spawn(
      notify_after(post(request.SerializeAsString(), kTimeoutsForAnswer * failure_timeout_, reply),
                   either.callback()));
  co_await either.get();
  if (reply && reply->is_refused()) reply.reset();
  co_return reply;
}

Task<std::string> RelayClient::fetch_base(uint64_t id, std::string held) {
  relay::Request request;
  request.set_kind(relay::Request::BASE);
  request.set_held(RecordSplit::base_id(held));
  request.set_wanted_base(id);
  const std::optional<relay::Reply> reply = co_await ask(std::move(request));
  if (!reply) co_return "";
  if (!reply->patches_held()) held.clear();
  co_return apply_patch(held, reply->patch());
}

// ---- Relay

Relay::Relay(RealLoop& loop, const Settings& settings, const std::string& parent_url)
    : loop_(loop),
      etcd_cluster_id_(settings.etcd_cluster_id),
      etcd_prefix_(settings.etcd_prefix),
      etcd_(open_etcd_ledger(loop, settings, route_for(settings))),
      pool_(loop, *etcd_, pool_options(settings)) {
  if (!parent_url.empty()) parent_.emplace(loop, settings, parent_url);
}

BaseRoute Relay::route_for(const Settings& settings) {
  if (!passes_bases_on(settings)) return {};
  return {.fetch = [this](uint64_t id, const std::string&) { return fetch_base(id); },
          .note = [this](std::string_view base) { note_base(base); }};
}

bool Relay::serves(uint64_t etcd_cluster_id, const std::string& etcd_prefix) const {
  return etcd_cluster_id == etcd_cluster_id_ && etcd_prefix == etcd_prefix_;
}

Task<std::string> Relay::answer(std::string bytes) {
  const auto request = wire::parse<relay::Request>(bytes);
  if (!request.silent_machine().empty()) {
    etcd_->avoid(request.silent_machine());
    if (parent_ && parent_->host() == request.silent_machine()) parent_->rest();
  }
  relay::Reply reply;
  if (!serves(request.etcd_cluster_id(), request.etcd_prefix())) {
    reply.set_is_refused(true);
  } else if (request.kind() == relay::Request::READ) {
    co_await read(request, reply);
  } else if (request.kind() == relay::Request::SWAP) {
    co_await swap(request, reply);
  } else if (request.kind() == relay::Request::POST) {
    const std::string error = co_await pool_.post(request.name(), request.registration());
    reply.set_error(error);
  } else if (request.kind() == relay::Request::REGISTRATIONS) {
    co_await list_registrations(reply);
  } else if (request.kind() == relay::Request::BASE) {
    co_await give_base(request, reply);
  }
  co_return reply.SerializeAsString();
}

Task<> Relay::read(const relay::Request& request, relay::Reply& reply) {
  const std::string error = co_await pool_.refresh();
  reply.set_error(error);
  reply.set_version(pool_.version());
  records_.add(pool_.version(), pool_.record());
  if (error.empty() && pool_.version() != request.held()) {
    add_patch(records_, request.held(), pool_.version(), reply);
  }
}

/// The caller has read its record from this relay, which has not seen a later one if it may win.
Task<> Relay::swap(const relay::Request& request, relay::Reply& reply) {
  std::string record;
  if (pool_.may_win(request.held())) {
    if (!records_.has(request.held())) co_return;
    record = apply_patch(records_.text(request.held()), request.patch());
  }
  const Ledger::Swap outcome = co_await pool_.swap(request.held(), std::move(record));
  reply.set_error(outcome.error);
  reply.set_won(outcome.won);
  reply.set_version(outcome.version);
  reply.set_is_too_large(outcome.is_too_large);
}

Task<> Relay::list_registrations(relay::Reply& reply) {
  Future<Ledger::Registrations> future(loop_);
  etcd_->registrations(future.callback());
  const Ledger::Registrations found = co_await future.get();
  reply.set_error(found.error);
  reply.mutable_registrations()->Assign(found.values.begin(), found.values.end());
}

Task<> Relay::give_base(const relay::Request& request, relay::Reply& reply) {
  const uint64_t id = request.wanted_base();
  co_await ask_parent_for_base(id);
  if (!bases_.has(id)) co_await pool_.refresh();
  reply.set_is_refused(!bases_.has(id));
  if (bases_.has(id)) add_patch(bases_, request.held(), id, reply);
}

Task<> Relay::ask_parent_for_base(uint64_t id) {
  while (is_asking_parent_) co_await parent_has_answered_.wait();
  if (!parent_ || bases_.has(id)) co_return;
  is_asking_parent_ = true;
  const Finally done([this] {
    is_asking_parent_ = false;
    parent_has_answered_.notify_all();
  });
  std::string held(bases_.text(last_base_));
  const std::string base = co_await parent_->fetch_base(id, std::move(held));
  note_base(base);
}

Task<std::string> Relay::fetch_base(uint64_t id) {
  co_await ask_parent_for_base(id);
  co_return std::string(bases_.text(bases_.has(id) ? id : 0));
}

void Relay::note_base(std::string_view base) {
  const uint64_t id = RecordSplit::base_id(base);
  if (bases_.has(id)) return;
  bases_.add(id, base);
  last_base_ = id;
}

}  // namespace epocharray
