#pragma once

#include <absl/container/flat_hash_map.h>

#include <stdexcept>

#include "platform/tcp/address.h"
#include "platform/tcp/connection.h"
#include "platform/tcp/handshake.h"

namespace epocharray::tcp {

/// A failure that dialing again would not mend. The message is worded to be printed after the
/// peer's address.
class DialError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Turns "host:port" into an authenticated socket.
class Dialer {
 public:
  /// The credentials must outlive it.
  Dialer(RealLoop& loop, const Credentials& credentials) : loop_(loop), credentials_(credentials) {}

  /// Throws DialError if nothing listens there, or nothing that belongs to this job. Other errors
  /// may be transient, and no request has been sent yet, so it retries until it is cancelled.
  Task<ProvenSocket> dial(std::string address, TrafficClass traffic_class);
  /// As in Network.
  Task<bool> is_port_closed(std::string address, uint16_t port);

 private:
  using Addresses = std::vector<Address>;

  Task<Addresses> resolve(std::string host);
  Task<ProvenSocket> dial_once(const HostAndPort& peer, TrafficClass traffic_class);
  Task<ProvenSocket> introduce(std::shared_ptr<Socket> socket, std::string host,
                               TrafficClass traffic_class);

  RealLoop& loop_;
  const Credentials& credentials_;
  /// Caches lookups by host name. A dial that does not succeed removes its entry.
  absl::flat_hash_map<std::string, Addresses> resolved_;
};

}  // namespace epocharray::tcp
