// Names and addresses, in IPv4 and IPv6, for the workers' connections and for HTTP alike.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include "platform/tcp/socket.h"

namespace epocharray::tcp {

using Address = boost::asio::ip::address;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

/// Empty unless the address has the form "host:port".
std::optional<HostAndPort> split_address(const std::string& address);

/// Maps an IPv4 address into IPv6, as a dual-stack socket reports it. An IPv6 address stays as it
/// is.
Endpoint as_ipv6(Endpoint endpoint);

/// An endpoint as bytes to sign. They are the same on all hosts, and for sockets of either family.
struct PackedEndpoint {
  boost::asio::ip::address_v6::bytes_type address;
  boost::endian::little_uint16_t port;
};
PackedEndpoint pack(const Endpoint& endpoint);

/// Empty if the host is a name that must be looked up.
std::optional<Address> literal_address(const std::string& host);

/// The host's addresses, best first. Empty if no host has that name. Throws std::system_error if
/// the lookup itself fails.
Task<std::vector<Address>> resolve(RealLoop& loop, std::string host);

/// Connects to the first of a host's addresses that answers. One that is silent gets a head start,
/// and is then tried side by side with the next. If all fail, throws the first one's error.
Task<std::shared_ptr<Socket>> connect_to_any(RealLoop& loop, std::vector<Address> addresses,
                                             uint16_t port);

/// Where a server that its peers know as `host` listens: on that address if it is a loopback or
/// wildcard one, and otherwise on every interface, in both families where the kernel has IPv6.
Endpoint listening_endpoint(const std::string& host, uint16_t port);

}  // namespace epocharray::tcp
