// Ports that admit only clients with the secret, and that stay usable under a flood of
// unauthenticated connections.
#pragma once

#include <filesystem>

#include "platform/https/credentials.h"
#include "platform/https/http.h"
#include "platform/tcp/unproven_sockets.h"

namespace epocharray {

/// Checks that the port can be bound, and releases it again. Throws UsageError if it is in use.
void probe_port(const Url& url);

/// Listens, and serves each client that TLS admits, or every client if the URL is not secure. Use
/// it on the loop.
class GuardedPort {
 public:
  /// The connection is closed when this returns, or throws std::runtime_error.
  using Serve = std::function<Task<>(tcp::Socket&)>;

  /// Throws UsageError if the port is in use.
  GuardedPort(RealLoop& loop, const Url& url, Tls tls, Serve serve);

 private:
  Task<> handle(std::shared_ptr<tcp::Socket> socket);
  Task<> admit(tcp::Socket& socket);

  RealLoop& loop_;
  const bool secure_;
  const Tls tls_;
  const Serve serve_;
  const std::shared_ptr<tcp::Socket> listener_;
  /// A real client sends at once. So connections that have sent nothing have a set of their own, in
  /// which they can't displace a client that is in its handshake.
  tcp::UnprovenSockets silent_;
  tcp::UnprovenSockets shaking_hands_;
  Scope scope_;
};

/// Puts guarded ports in front of a server that listens on Unix sockets, without TLS. It has a
/// thread of its own, so that its owner may block.
class GuardingProxy {
 public:
  struct Route {
    Url url;
    /// Its path may be of any length. While nothing listens there, clients are turned away.
    std::filesystem::path unix_socket;
  };

  /// Throws UsageError if a port is in use.
  GuardingProxy(const std::vector<Route>& routes, const Tls& tls);
  ~GuardingProxy();

 private:
  RealLoop loop_;
  std::vector<std::unique_ptr<GuardedPort>> ports_;
};

/// Serves pages to the clients that TLS admits, or to all if the URL is not secure. A request can
/// only choose its page: no request changes anything. Use it on the loop.
class HttpServer {
 public:
  struct Page {
    std::string body;
    std::string_view type = kJsonType;
  };
  using Answer = std::function<Page(std::string_view path)>;

  /// Throws UsageError if the port is in use.
  HttpServer(RealLoop& loop, const Url& url, Tls tls, Answer answer);

 private:
  Task<> serve(tcp::Socket& socket);

  RealLoop& loop_;
  const Answer answer_;
  GuardedPort port_;
};

}  // namespace epocharray
