#include "platform/https/http_server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <boost/asio/post.hpp>

#include "base/files.h"
#include "epocharray/errors.hpp"
#include "platform/loop/awaitable.h"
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
/// The limits that etcd has for its own TCP connections, but not for those of a Unix socket.
constexpr Duration kDialLimit = std::chrono::seconds(2);
constexpr Duration kTunnelIdleLimit = std::chrono::seconds(5);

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
/// `attach` is `connect`, or `bind_and_listen`.
std::shared_ptr<Socket> open_unix_socket(RealLoop& loop, const fs::path& path,
                                         int (*attach)(int, const sockaddr*, socklen_t)) {
  const Descriptor folder(open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  Descriptor handle(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "/proc/self/fd/{}/{}",
                   folder.get(), path.filename().string());
  if (attach(handle.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw_errno("open the socket", path);
  }
  return std::make_shared<Socket>(loop, handle.release());
}

int bind_and_listen(int handle, const sockaddr* address, socklen_t size) {
  return bind(handle, address, size) == 0 ? listen(handle, SOMAXCONN) : -1;
}

/// Ends by throwing, when either side has closed. It sets `has_moved` whenever bytes have.
Task<> copy_bytes(Socket& from, Socket& to, bool& has_moved) {
  while (true) {
    const std::string bytes = co_await from.read_some(kCopyBytes);
    co_await to.write_all(std::as_bytes(std::span(bytes)));
    has_moved = true;
  }
}

/// Copies both ways, until either side closes, or nothing has moved for `idle_limit`.
Task<> splice(RealLoop& loop, Socket& one, Socket& other, std::optional<Duration> idle_limit) {
  constexpr int kLooks = 5;
  bool has_moved = false;
  TaskGroup copying(loop);
  copying.spawn(copy_bytes(one, other, has_moved));
  copying.spawn(copy_bytes(other, one, has_moved));
  if (!idle_limit) co_return co_await copying.wait();
  for (int idle = 0; idle < kLooks; idle = std::exchange(has_moved, false) ? 0 : idle + 1)
    co_await copying.wait_for(*idle_limit / kLooks);
}

/// An exception is how every connection ends: it was closed, idle, garbled or not authenticated.
/// None may end the process.
void ignore(const std::exception_ptr& /*error*/) {}

Task<> forward(RealLoop& loop, Socket& client, fs::path unix_socket) {
  const std::shared_ptr<Socket> server = open_unix_socket(loop, unix_socket, connect);
  client.keep_alive();
  co_await splice(loop, client, *server, std::nullopt);
}

Task<> tunnel(RealLoop& loop, std::shared_ptr<Socket> client, GuardingProxy::Locate locate) {
  const HttpRequest request = co_await read_request(*client);
  const std::string& target = request.path;
  const Url url = locate(target);
  const std::vector<tcp::Address> addresses =
      co_await within(loop, kTunnelIdleLimit, tcp::resolve(loop, url.host));
  if (addresses.empty()) co_return;
  const std::shared_ptr<Socket> server =
      co_await within(loop, kDialLimit, tcp::connect_to_any(loop, addresses, url.port));
  co_await write_response(*client, "", kJsonType);
  co_await splice(loop, *client, *server, kTunnelIdleLimit);
}

Task<> serve_tunnels(RealLoop& loop, std::shared_ptr<Socket> listener,
                     GuardingProxy::Locate locate) {
  Scope tunnels(ignore);
  const std::function<void(std::shared_ptr<Socket>)> start = [&](std::shared_ptr<Socket> client) {
    tunnels.spawn(tunnel(loop, std::move(client), locate));
  };
  co_await tcp::accept_forever(loop, *listener, start);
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
  loop_.enter([this] {
    way_out_.clear();
    ports_.clear();
  });
}

void GuardingProxy::open_way_out(const fs::path& unix_socket, Locate locate) {
  loop_.enter([&] {
    way_out_.clear();
    auto listener = open_unix_socket(loop_, unix_socket, bind_and_listen);
    way_out_.spawn(serve_tunnels(loop_, std::move(listener), std::move(locate)));
  });
}

namespace {
constexpr Duration kIdleLimit = std::chrono::seconds(10);
}

HttpServer::HttpServer(RealLoop& loop, const Url& url, Tls tls, Answer answer, Service service)
    : answer_(std::move(answer)),
      service_(std::move(service)),
      port_(loop, url, std::move(tls), [this](tcp::Socket& socket) { return serve(socket); }) {
  EA_CHECK(url.secure || !service_.answer);
}

Task<> HttpServer::serve(tcp::Socket& socket) {
  while (true) {
    const auto close = [&socket] { socket.close(); };
    auto deadline = socket.loop().after(kIdleLimit, close);
    HttpRequest request = co_await read_request(socket, service_.answer != nullptr);
    Page page{.type = "application/octet-stream"};
    if (service_.answer && request.path == service_.path) {
      deadline.reset();
      page.body = co_await service_.answer(std::move(request.body));
      deadline = socket.loop().after(kIdleLimit, close);
    } else {
      page = answer_(request.path);
    }
    co_await write_response(socket, page.body, page.type);
  }
}

}  // namespace epocharray
