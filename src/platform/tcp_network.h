// Implements `Network`. Its parts are in tcp/, and each uses those below it:
//
//     calling                                  serving
//     Client    bounds its connections         Server    keeps all that peers have made
//     Outgoing  matches replies to calls       Incoming  hands requests to the worker
//     Dialer    connects                       Acceptor  authenticates new connections
//
//     Connection  moves frames both ways, with SendQueue and FrameReader, signed by FrameSigner
//     Handshake   proves that both ends hold the secret
//     Socket      makes the system calls, through a TlsSession if there is one
//
// Small reads go as datagrams where they can, through udp/.
#pragma once

#include "io/network.h"
#include "io/tls_budget.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

struct TcpOptions {
  /// The name that peers dial. A loopback address listens there alone; any other, on all
  /// interfaces.
  std::string host;
  uint16_t port = 0;
  /// Both ends prove that they hold it before any request is looked at.
  std::string secret;
  /// Encrypts what follows that proof. Without it, whoever sees the packets can read them.
  bool tls = false;
  /// How many workers may call this one. It needs file descriptors for all of them.
  uint32_t workers = 1;
  /// Idle outgoing connections are closed above this number. 0 picks one.
  size_t max_connections = 0;
  /// What it picks with TLS, between hosts.
  size_t tls_connections = TlsBudget::kUnpaidConnections;
  /// How long a new connection may stay without sending its greeting.
  Duration max_silence = std::chrono::seconds(10);
  /// How long a reply may wait for others on its connection. Empty picks that by the round trip.
  std::optional<Duration> reply_hold;
};

/// Call it, use the result and destroy it on the loop. Throws UsageError for a port in use or too
/// few file descriptors, after it has raised the process's soft limit as far as it can.
std::unique_ptr<Network> listen_tcp(RealLoop& loop, const TcpOptions& options);

}  // namespace epocharray
