// All hosts of a store. A host that joins a running job is in nobody's --hosts, so every launcher
// writes its host's name to etcd, and those that hold a member read the names.
#pragma once

#include <set>

#include "hosts/host_list.h"
#include "ledger/etcd_client.h"

namespace epocharray {

/// Use it on the loop. Its tasks throw if etcd fails them, and may then be tried again.
class KnownHosts {
 public:
  KnownHosts(Loop& loop, const HostList& hosts, EtcdClient& etcd)
      : loop_(loop), hosts_(hosts), etcd_(etcd) {}

  /// Does nothing once it has succeeded.
  Task<> write_own_name();
  /// Does nothing if it has succeeded a moment ago.
  Task<> read_names();

  /// Those of --hosts, and then the others that have been read.
  std::vector<std::string> all() const;

 private:
  Loop& loop_;
  const HostList& hosts_;
  EtcdClient& etcd_;
  bool has_written_ = false;
  std::optional<Time> read_at_;
  std::set<std::string> unlisted_;
};

}  // namespace epocharray
