// Which hosts a job has, which of them this is, and which ports they use.
#pragma once

#include <string>
#include <vector>

#include "platform/https/http.h"

namespace epocharray {

/// Below the range that Linux and most sites hand out to outgoing connections.
constexpr uint16_t kDefaultPort = 14700;

struct HostList {
  /// The same, in the same order, on all hosts that start together.
  std::vector<std::string> hosts;
  /// This host. It is not among `hosts` if this host joins a job that is under way.
  std::string self;
  /// The launcher's port. etcd takes the next two, and the workers those after that.
  uint16_t port = kDefaultPort;

  /// This host's index, or the number of hosts if it is not listed.
  size_t order() const;
  bool is_majority(size_t count) const { return 2 * count > hosts.size(); }

  Url launcher_url(const std::string& host) const { return {true, host, port}; }
  Url etcd_client_url(const std::string& host) const { return {true, host, uint16_t(port + 1)}; }
  Url etcd_peer_url(const std::string& host) const { return {true, host, uint16_t(port + 2)}; }
  int first_worker_port() const { return port + 3; }
};

/// Reads "a,b,node[01-03,7]", which is Slurm's notation too. Throws UsageError.
std::vector<std::string> expand_hosts(std::string_view text);

/// The hosts of the mpirun or Slurm job that started this process. Throws UsageError if none did.
std::vector<std::string> hosts_from_scheduler();

/// The switch or block above this node in Slurm's topology. Empty if there is none.
std::string rack_from_scheduler();

/// Whether the name stands for an address of this host.
bool has_local_address(const std::string& host);

/// The one of `hosts` that is this host, by name or else by address. Throws UsageError.
std::string find_own_host(const std::vector<std::string>& hosts);

}  // namespace epocharray
