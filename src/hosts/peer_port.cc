#include "hosts/peer_port.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenTries = 2s;
constexpr HttpClient::Limits kLimits{2s, 2s};
constexpr int kMissesInARow = 2;

/// Any answer will do, a refusal too.
Task<bool> answers(HttpClient& http, Url url) {
  try {
    co_await http.post(std::move(url), "/version", "{}", kLimits);
    co_return true;
  } catch (const std::runtime_error&) {
    co_return false;
  }
}

}  // namespace

Task<> wait_until_deaf_to_peers(RealLoop& loop, const HostList& hosts, Tls tls) {
  HttpClient http(loop, std::move(tls), /*max_idle_connections=*/0);
  const Url peer_port = hosts.etcd_peer_url(hosts.self);
  const Url client_port = hosts.etcd_client_url(hosts.self);
  for (int misses = 0; misses < kMissesInARow;) {
    co_await sleep(loop, kBetweenTries);
    const bool takes_peers = co_await answers(http, peer_port);
    bool is_deaf = false;
    if (!takes_peers) is_deaf = co_await answers(http, client_port);
    misses = is_deaf ? misses + 1 : 0;
  }
}

}  // namespace epocharray
