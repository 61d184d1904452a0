#include "ledger/backends/calls.h"
#include "ledger/backends/relay.h"

namespace epocharray {
namespace {

/// The first of them has a client of its own, so with fewer there would be little to merge.
constexpr size_t kFewestWorkersForPool = 4;

/// A host's first worker may be the root, whose swaps and reads must wait for nobody. So it asks
/// the relay only for bases, and to post its registration.
class RelayedLedger final : public Ledger {
 public:
  RelayedLedger(RealLoop& loop, const Settings& settings)
      : loop_(loop),
        has_pool_(workers_per_host(settings) >= kFewestWorkersForPool),
        shares_reads_(has_pool_ && !settings.name.ends_with("/0")),
        relay_(loop, settings, settings.launcher_url),
        etcd_(open_etcd_ledger(loop, settings, route_for(settings))) {}

  void read(Version known, std::function<void(Reading)> done) override {
    if (!shares_reads_) return etcd_->read(known, std::move(done));
    calls_.start(read(known), std::move(done));
  }
  /// A swap goes the way that its record came.
  void swap(Version expected, std::string record, std::function<void(Swap)> done) override {
    if (!shares_reads_ || !relay_.is_worth_asking() || expected != held_->version) {
      return etcd_->swap(expected, std::move(record), std::move(done));
    }
    calls_.start(swap(std::move(record)), std::move(done));
  }
  void post(std::string name, std::string value, std::function<void(std::string)> done) override {
    if (!has_pool_) return etcd_->post(std::move(name), std::move(value), std::move(done));
    calls_.start(post(std::move(name), std::move(value)), std::move(done));
  }
  void registrations(std::function<void(Registrations)> done) override {
    if (!shares_reads_) return etcd_->registrations(std::move(done));
    calls_.start(registrations(), std::move(done));
  }

  /// Only the root expects its swaps, and it stays out of the pool from then on. Its own client
  /// must know the base, or the commit would write a new one.
  void expect_swap(Version /*expected*/, const std::string& /*record*/) override {
    if (std::exchange(shares_reads_, false)) etcd_->read(0, [](const Reading&) {});
  }
  void ping(std::function<void(bool)> done) override { etcd_->ping(std::move(done)); }
  void avoid(const std::string& machine) override {
    etcd_->avoid(machine);
    relay_.avoid(machine);
  }
  void note_machines(const std::set<std::string>& machines) override {
    etcd_->note_machines(machines);
  }
  void fault_tolerance(int machines, std::function<void(Tolerance)> done) override {
    etcd_->fault_tolerance(machines, std::move(done));
  }

 private:
  BaseRoute route_for(const Settings& settings) {
    if (!passes_bases_on(settings)) return {};
    return {.fetch = std::bind_front(&RelayClient::fetch_base, &relay_)};
  }

  Task<Reading> read(Version known) {
    std::shared_ptr<const Reading> found = held_;
    relay::Request request;
    request.set_kind(relay::Request::READ);
    request.set_held(found->version);
    const std::optional<relay::Reply> reply = co_await relay_.ask(std::move(request));
    if (!reply) {
      Future<Reading> future(loop_);
      etcd_->read(known, future.callback());
      co_return co_await future.get();
    }
    Reading reading{.error = reply->error(), .version = reply->version()};
    if (!reading.error.empty()) co_return reading;
    if (reading.version != found->version) {
      reading.record =
          apply_patch(reply->patches_held() ? found->record : std::string_view(), reply->patch());
      held_ = found = std::make_shared<const Reading>(std::move(reading));
    }
    if (found->version == known) co_return Reading{.version = known};
    co_return *found;
  }

  Task<Swap> swap(std::string record) {
    relay::Request request;
    request.set_kind(relay::Request::SWAP);
    request.set_held(held_->version);
    request.set_patch(make_patch(held_->record, record));
    const std::optional<relay::Reply> reply = co_await relay_.ask(std::move(request));
    Swap outcome{.error = "its launcher does not answer"};
    if (reply) outcome = {reply->error(), reply->won(), reply->version(), reply->is_too_large()};
    co_return outcome;
  }

  Task<std::string> post(std::string name, std::string value) {
    relay::Request request;
    request.set_kind(relay::Request::POST);
    request.set_name(name);
    request.set_registration(value);
    const std::optional<relay::Reply> reply = co_await relay_.ask(std::move(request));
    if (reply) co_return reply->error();
    Future<std::string> future(loop_);
    etcd_->post(std::move(name), std::move(value), future.callback());
    co_return co_await future.get();
  }

  Task<Registrations> registrations() {
    relay::Request request;
    request.set_kind(relay::Request::REGISTRATIONS);
    const std::optional<relay::Reply> reply = co_await relay_.ask(std::move(request));
    if (reply) {
      Registrations found{reply->error()};
      found.values.assign(reply->registrations().begin(), reply->registrations().end());
      co_return found;
    }
    Future<Registrations> future(loop_);
    etcd_->registrations(future.callback());
    co_return co_await future.get();
  }

  RealLoop& loop_;
  const bool has_pool_;
  bool shares_reads_;
  RelayClient relay_;
  const std::unique_ptr<Ledger> etcd_;
  /// The last record that came from the relay.
  std::shared_ptr<const Reading> held_ = std::make_shared<const Reading>();
  Calls calls_{loop_};
};

}  // namespace

std::unique_ptr<Ledger> open_relayed_ledger(RealLoop& loop, const Settings& settings) {
  const bool is_large =
      workers_per_host(settings) >= kFewestWorkersForPool || passes_bases_on(settings);
  if (!is_large) return open_etcd_ledger(loop, settings);
  return std::make_unique<RelayedLedger>(loop, settings);
}

}  // namespace epocharray
