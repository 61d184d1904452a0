// Once etcd has run out of descriptors, as a stranger can make it, it never again accepts a
// connection on its peer port. It goes on working over those that it has, so nothing shows until
// the next fault, which the ledger then can't recover from.
#pragma once

#include "hosts/host_list.h"
#include "https/http_client.h"

namespace epocharray {

/// Tries the ports of this host's member, with a new connection each time. Use it on the loop.
class PeerPortWatch {
 public:
  PeerPortWatch(RealLoop& loop, const HostList& hosts, Tls tls);

  /// Returns when the member should be restarted. Call it again for the restarted one.
  Task<> wait_until_deaf();

 private:
  enum class Hearing { takes_peers, takes_only_clients, takes_nobody };
  Task<Hearing> examine();
  Task<bool> answers(Url url);

  RealLoop& loop_;
  const Url peer_port_;
  const Url client_port_;
  HttpClient http_;
  /// Restarts since the peer port last answered. If they don't help, it is probably a firewall.
  int futile_restarts_ = 0;
};

}  // namespace epocharray
