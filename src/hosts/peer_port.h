// Once etcd has run out of descriptors, as a stranger can make it, it never again accepts a
// connection on its peer port. It goes on working over those that it has, so nothing shows until
// the next fault, which the ledger then can't recover from.
#pragma once

#include "hosts/host_list.h"
#include "https/http_client.h"

namespace epocharray {

/// Returns when this host's member keeps taking new clients but no new peers. One that takes
/// neither is paused, starved or still being flooded, and a restart would do it no good.
Task<> wait_until_deaf_to_peers(RealLoop& loop, const HostList& hosts, Tls tls);

}  // namespace epocharray
