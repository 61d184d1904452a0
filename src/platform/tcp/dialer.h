#pragma once

#include <absl/container/flat_hash_map.h>

#include <stdexcept>

#include "platform/tcp/address.h"
#include "platform/tcp/handshake.h"

namespace epocharray::tcp {

/// Dialing again would be no use. The message is to follow the peer's address.
class DialError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Turns "host:port" into an authenticated socket.
class Dialer {
 public:
  /// The credentials must outlive it.
  Dialer(RealLoop& loop, const Credentials& credentials) : loop_(loop), credentials_(credentials) {}

  /// Throws DialError if nothing listens there, or nothing that belongs to this job. Any other
  /// trouble may pass, and as no request has been sent it tries again, until it is cancelled.
  Task<std::shared_ptr<Socket>> dial(std::string address, TrafficClass traffic_class);

 private:
  using Addresses = std::vector<Address>;

  Task<Addresses> resolve(std::string host);
  Task<std::shared_ptr<Socket>> try_each(Addresses addresses, uint16_t port,
                                         TrafficClass traffic_class);
  Task<std::shared_ptr<Socket>> introduce(Endpoint endpoint, TrafficClass traffic_class);

  RealLoop& loop_;
  const Credentials& credentials_;
  /// By host name, until a dial fails.
  absl::flat_hash_map<std::string, Addresses> resolved_;
};

}  // namespace epocharray::tcp
