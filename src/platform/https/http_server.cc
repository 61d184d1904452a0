#include "platform/https/http_server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <boost/asio/post.hpp>

#include "base/files.h"
#include "epocharray/errors.hpp"
#include "platform/tcp/address.h"
#include "platform/tcp/tls_session.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using tcp::Socket;

constexpr Duration kHandshakeLimit = std::chrono::seconds(10);
constexpr size_t kMaxUnproven = 2048;
/// A launcher has up to four ports, each with two sets of unproven sockets. So unauthenticated
/// clients can hold at most half of its descriptors.
constexpr size_t kSharesOfDescriptors = 16;
constexpr size_t kCopyBytes = 16 << 10;

size_t unproven_limit() {
  rlimit limit{};
  EA_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return std::clamp<size_t>(limit.rlim_cur / kSharesOfDescriptors, 1, kMaxUnproven);
}

[[noreturn]] void throw_port_in_use(const Url& url, const std::string& reason) {
  throw UsageError(fmt::format("can't listen on port {}: {}; choose another with {}", url.port,
                               reason, url.secure ? "--port" : "--metrics"));
}

std::shared_ptr<Socket> listen_at(RealLoop& loop, const Url& url) {
  try {
    return Socket::listen(loop, tcp::listening_endpoint(url.host, url.port));
  } catch (const std::system_error& error) {
    throw_port_in_use(url, error.code().message());
  }
}

/// A socket's address holds only 108 bytes, so the path goes through a descriptor of its folder.
std::shared_ptr<Socket> connect_to_unix_socket(RealLoop& loop, const fs::path& path) {
  const Descriptor folder(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  Descriptor handle(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}",
                   folder.get(), path.filename().string());
  if (connect(handle.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw_errno("connect to", path);
  }
  return std::make_shared<Socket>(loop, handle.release());
}

/// Ends by throwing, when either side has closed.
Task<> copy_bytes(Socket& from, Socket& to) {
  while (true) {
    const std::string bytes = co_await from.read_some(kCopyBytes);
    co_await to.write_all(std::as_bytes(std::span(bytes)));
  }
}

/// An exception is how every connection ends: it was closed, idle, garbled or not authenticated.
/// None may end the process.
void ignore(const std::exception_ptr& /*error*/) {}

Task<> forward(RealLoop& loop, Socket& client, fs::path unix_socket) {
  const std::shared_ptr<Socket> server = connect_to_unix_socket(loop, unix_socket);
  client.keep_alive();
  TaskGroup copying(loop);
  copying.spawn(copy_bytes(client, *server));
  copying.spawn(copy_bytes(*server, client));
  co_await copying.wait();
}

}  // namespace

void probe_port(const Url& url) {
  // This must not be a loop's context, since a thread in epoll_wait can keep a socket listening
  // after it was closed.
  boost::asio::io_context unwatched;
  try {
    const boost::asio::ip::tcp::acceptor probe(unwatched,
                                               tcp::listening_endpoint(url.host, url.port));
  } catch (const boost::system::system_error& error) {
    throw_port_in_use(url, error.code().message());
  }
}

GuardedPort::GuardedPort(RealLoop& loop, const Url& url, Tls tls, Serve serve)
    : loop_(loop),
      secure_(url.secure),
      tls_(std::move(tls)),
      serve_(std::move(serve)),
      serving_(std::make_shared<Scope>(ignore)),
      admitting_(ignore) {
  door_.enter([&] {
    listener_ = listen_at(door_, url);
    silent_.emplace(door_, unproven_limit());
    shaking_hands_.emplace(door_, unproven_limit());
    admitting_.spawn(tcp::accept_forever(door_, *listener_, [this](std::shared_ptr<Socket> socket) {
      admitting_.spawn(admit(std::move(socket)));
    }));
  });
}

GuardedPort::~GuardedPort() {
  door_.enter([this] {
    admitting_.clear();
    shaking_hands_.reset();
    silent_.reset();
    listener_.reset();
  });
}

Task<> GuardedPort::admit(std::shared_ptr<Socket> socket) {
  std::optional<tcp::UnprovenSockets::Entry> entry(std::in_place, *silent_, *socket);
  auto deadline = door_.after(kHandshakeLimit, [&entry] { entry->drop(); });
  co_await socket->until(Socket::Event::readable);
  entry.emplace(*shaking_hands_, *socket);
  if (secure_) {
    co_await tcp::TlsSession::answer(*socket, *tls_.context, *entry);
    let_in(std::move(socket));
  } else {
    deadline.reset();
    co_await serve_(*socket);
  }
}

/// It goes through the other loop's own thread. A `dispatch` from here could have this thread run
/// any of that loop's work, even the destruction of this port.
void GuardedPort::let_in(std::shared_ptr<Socket> socket) {
  socket->move_to(loop_);
  auto start = [this, serving = std::weak_ptr(serving_), socket = std::move(socket)]() mutable {
    if (const auto scope = serving.lock()) scope->spawn(serve(std::move(socket)));
  };
  boost::asio::post(loop_.context(), [&loop = loop_, start = std::move(start)]() mutable {
    loop.dispatch(std::move(start));
  });
}

Task<> GuardedPort::serve(std::shared_ptr<Socket> socket) { co_await serve_(*socket); }

GuardingProxy::GuardingProxy(const std::vector<Route>& routes, const Tls& tls) {
  loop_.enter([&] {
    std::vector<std::unique_ptr<GuardedPort>> ports;
    for (const Route& route : routes) {
      const auto serve = [this, path = route.unix_socket](Socket& client) {
        return forward(loop_, client, path);
      };
      ports.push_back(std::make_unique<GuardedPort>(loop_, route.url, tls, serve));
    }
    ports_ = std::move(ports);
  });
}

GuardingProxy::~GuardingProxy() {
  loop_.enter([this] { ports_.clear(); });
}

namespace {
constexpr Duration kIdleLimit = std::chrono::seconds(10);
}

HttpServer::HttpServer(RealLoop& loop, const Url& url, Tls tls, Answer answer)
    : answer_(std::move(answer)),
      port_(loop, url, std::move(tls), [this](tcp::Socket& socket) { return serve(socket); }) {}

Task<> HttpServer::serve(tcp::Socket& socket) {
  while (true) {
    const auto deadline = socket.loop().after(kIdleLimit, [&socket] { socket.close(); });
    const std::string path = co_await read_request_path(socket);
    const Page page = answer_(path);
    co_await write_response(socket, page.body, page.type);
  }
}

}  // namespace epocharray
