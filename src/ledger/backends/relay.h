// What each launcher does to keep a large job's load off etcd.
//
// It makes the calls of its own workers, merged by a LedgerPool. And it passes the base of the
// record (record_split.h), which lists all workers, down a tree of the launchers, as a patch. Each
// host still reads the delta from etcd, and that names its base and has the record's checksum. So a
// relay elsewhere can't make a read stale. Whoever gets no help from a relay asks etcd.
#pragma once

#include "ledger/backends/etcd_ledger.h"
#include "ledger/backends/patches.h"
#include "ledger/backends/relay.pb.h"
#include "ledger/record/ledger_pool.h"

namespace epocharray {

/// Where a launcher takes a relay::Request.
constexpr const char* kRelayPath = "/ledger";

/// Calls one relay. Calls may overlap.
class RelayClient {
 public:
  /// `url` is that of a launcher. The settings name the ledger.
  RelayClient(RealLoop& loop, const Settings& settings, const std::string& url);

  const std::string& host() const { return url_.host; }
  /// False for a while after a call has failed.
  bool is_worth_asking() const { return loop_.now() >= resting_until_; }
  void rest();
  /// As Ledger::avoid. The relay is told with the next call.
  void avoid(const std::string& machine) { silent_machine_ = machine; }
  /// Nothing if the relay refuses, or stops answering pings. It may have acted in the latter case.
  Task<std::optional<relay::Reply>> ask(relay::Request request);
  /// As BaseRoute::fetch.
  Task<std::string> fetch_base(uint64_t id, std::string held);

 private:
  Task<> post(std::string body, Duration limit, std::optional<relay::Reply>& reply);
  Task<> ping_until_silent();

  RealLoop& loop_;
  const Url url_;
  const uint64_t etcd_cluster_id_;
  const std::string etcd_prefix_;
  const Duration failure_timeout_;
  HttpClient http_;
  Time resting_until_{};
  std::string silent_machine_;
};

/// The host that passes bases on to the one at this place in the list of hosts. The first few have
/// none, and read etcd.
std::optional<size_t> relay_parent(size_t host);

class Relay {
 public:
  /// `settings` are those of one of this host's workers. `parent_url` may be empty.
  Relay(RealLoop& loop, const Settings& settings, const std::string& parent_url);

  /// Whether it is the relay of the ledger that these settings name.
  bool serves(uint64_t etcd_cluster_id, const std::string& etcd_prefix) const;
  /// From a relay::Request to a relay::Reply. Throws Malformed.
  Task<std::string> answer(std::string bytes);

 private:
  Task<> read(const relay::Request& request, relay::Reply& reply);
  Task<> swap(const relay::Request& request, relay::Reply& reply);
  Task<> list_registrations(relay::Reply& reply);
  Task<> give_base(const relay::Request& request, relay::Reply& reply);
  Task<> ask_parent_for_base(uint64_t id);
  Task<std::string> fetch_base(uint64_t id);
  BaseRoute route_for(const Settings& settings);
  void note_base(std::string_view base);

  RealLoop& loop_;
  const uint64_t etcd_cluster_id_;
  const std::string etcd_prefix_;
  std::optional<RelayClient> parent_;
  bool is_asking_parent_ = false;
  Signal parent_has_answered_{loop_};
  Editions records_;
  Editions bases_;
  uint64_t last_base_ = 0;
  const std::unique_ptr<Ledger> etcd_;
  LedgerPool pool_;
};

/// Whether the list of members is long enough to be worth passing from host to host.
bool passes_bases_on(const Settings& settings);
size_t workers_per_host(const Settings& settings);

/// A worker's ledger on several hosts, which uses its launcher's relay where that is worth it. As
/// `open_etcd_ledger`.
std::unique_ptr<Ledger> open_relayed_ledger(RealLoop& loop, const Settings& settings);

}  // namespace epocharray
