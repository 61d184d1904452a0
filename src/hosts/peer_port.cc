#include "hosts/peer_port.h"

#include <algorithm>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenTries = 2s;
constexpr HttpClient::Limits kLimits{2s, 2s};
/// In a row, of a member that takes clients. It doubles with each futile restart.
constexpr int kMisses = 2;
constexpr int kMostDoublings = 4;
/// One that takes nobody may be only starved. But a member that went deaf before its first election
/// takes no clients either.
constexpr int kSilences = 4;

}  // namespace

PeerPortWatch::PeerPortWatch(RealLoop& loop, const HostList& hosts, Tls tls)
    : loop_(loop),
      peer_port_(hosts.etcd_peer_url(hosts.self)),
      client_port_(hosts.etcd_client_url(hosts.self)),
      http_(loop, std::move(tls), /*max_idle_connections=*/0) {}

Task<> PeerPortWatch::wait_until_deaf() {
  int misses = 0, silences = 0;
  while (misses < kMisses << std::min(futile_restarts_, kMostDoublings) && silences < kSilences) {
    co_await sleep(loop_, kBetweenTries);
    const Hearing hearing = co_await examine();
    misses = hearing == Hearing::takes_only_clients ? misses + 1 : 0;
    silences = hearing == Hearing::takes_nobody ? silences + 1 : 0;
    if (hearing == Hearing::takes_peers) futile_restarts_ = 0;
  }
  ++futile_restarts_;
}

Task<PeerPortWatch::Hearing> PeerPortWatch::examine() {
  bool takes_peers = co_await answers(peer_port_);
  if (takes_peers) co_return Hearing::takes_peers;
  const bool takes_clients = co_await answers(client_port_);
  if (!takes_clients) co_return Hearing::takes_nobody;
  takes_peers = co_await answers(peer_port_);  // It may have woken in between.
  co_return takes_peers ? Hearing::takes_peers : Hearing::takes_only_clients;
}

/// Any answer will do, a refusal too.
Task<bool> PeerPortWatch::answers(Url url) {
  try {
    co_await http_.post(std::move(url), "/version", "{}", kLimits);
    co_return true;
  } catch (const std::runtime_error&) {
    co_return false;
  }
}

}  // namespace epocharray
