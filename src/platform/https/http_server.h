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

/// Listens, and serves each client that TLS admits, on `loop`. All work for clients that have not
/// proven themselves is done by a thread of the port's own, so none of it can hold `loop` up. If
/// the URL is not secure, that is every client, and they are served on that thread. Make and
/// destroy it on `loop`.
class GuardedPort {
 public:
  /// The connection is closed when this returns or throws.
  using Serve = std::function<Task<>(tcp::Socket&)>;

  /// Throws UsageError if the port is in use.
  GuardedPort(RealLoop& loop, const Url& url, Tls tls, Serve serve);
  ~GuardedPort();

 private:
  Task<> admit(std::shared_ptr<tcp::Socket> socket);
  void let_in(std::shared_ptr<tcp::Socket> socket);
  Task<> serve(std::shared_ptr<tcp::Socket> socket);

  RealLoop& loop_;
  const bool secure_;
  const Tls tls_;
  const Serve serve_;
  /// Clients that are on their way to `loop_` have a weak reference to it.
  const std::shared_ptr<Scope> serving_;

  /// What follows is used on this loop.
  RealLoop door_;
  std::shared_ptr<tcp::Socket> listener_;
  /// A real client sends at once. So connections that have sent nothing have a set of their own, in
  /// which they can't displace a client that is in its handshake.
  std::optional<tcp::UnprovenSockets> silent_;
  std::optional<tcp::UnprovenSockets> shaking_hands_;
  Scope admitting_;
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

  /// From the target of an HTTP CONNECT to the place that it stands for. It may throw.
  using Locate = std::function<Url(const std::string& target)>;
  /// Lets the server dial out, through a web proxy on a new Unix socket. That replaces the one of
  /// an earlier call. Whoever can reach the socket may use it. Throws std::system_error.
  void open_way_out(const std::filesystem::path& unix_socket, Locate locate);

 private:
  RealLoop loop_;
  std::vector<std::unique_ptr<GuardedPort>> ports_;
  Scope way_out_;
};

/// Serves pages to the clients that TLS admits, or to all if the URL is not secure. A request can
/// only choose its page, and changes nothing, unless it is for the Service. Use it on the loop.
class HttpServer {
 public:
  struct Page {
    std::string body;
    std::string_view type = kJsonType;
  };
  /// Called on the loop if the URL is secure, and otherwise on another thread.
  using Answer = std::function<Page(std::string_view path)>;

  /// Takes the bodies of the requests for one path. Only a secure URL may have one. If it throws,
  /// the connection is closed.
  struct Service {
    std::string path;
    std::function<Task<std::string>(std::string body)> answer;
  };

  /// Throws UsageError if the port is in use.
  HttpServer(RealLoop& loop, const Url& url, Tls tls, Answer answer, Service service = {});

 private:
  Task<> serve(tcp::Socket& socket);

  const Answer answer_;
  const Service service_;
  GuardedPort port_;
};

}  // namespace epocharray
