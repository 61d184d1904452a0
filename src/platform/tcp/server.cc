#include "platform/tcp/server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <system_error>

#include "platform/tcp/tls_session.h"

namespace epocharray::tcp {
namespace {

/// Flushes are rare and nearly always done at the first check, so they poll and the sending code
/// need not track them.
constexpr Duration kFlushPollInterval = std::chrono::milliseconds(1);

}  // namespace

Acceptor::Acceptor(RealLoop& loop, std::shared_ptr<Socket> listener, std::string host,
                   const Credentials& credentials, Limits limits, OnPeer on_peer)
    : loop_(loop),
      host_(std::move(host)),
      credentials_(credentials),
      limits_(limits),
      on_peer_(std::make_shared<OnPeer>(std::move(on_peer))),
      listener_(std::move(listener)),
      unauthenticated_(std::in_place, door_, limits.unauthenticated),
      challenged_(std::in_place, door_, limits.challenged) {
  door_.enter([this] {
    listener_->move_to(door_);
    scope_.spawn(accept_forever(door_, *listener_, [this](std::shared_ptr<Socket> socket) {
      scope_.spawn(admit(std::move(socket)));
    }));
  });
}

Acceptor::~Acceptor() {
  door_.enter([this] {
    scope_.clear();
    challenged_.reset();
    unauthenticated_.reset();
    listener_.reset();
  });
}

Task<> Acceptor::admit(std::shared_ptr<Socket> socket) {
  Handshake handshake(credentials_);
  try {
    const bool greeted = co_await hear_greeting(*socket, handshake);
    if (!greeted) co_return;
    const bool proven = co_await challenge(*socket, handshake);
    if (!proven) co_return;
  } catch (const std::system_error&) {
    co_return;  // It hung up, or was dropped.
  }
  let_in({std::move(socket), handshake.frame_signers()}, handshake.traffic_class());
}

/// It goes through the other loop's own thread. A `dispatch` from here could have this thread run
/// any of that loop's work, even the destruction of this object.
void Acceptor::let_in(ProvenSocket proven, TrafficClass traffic_class) {
  proven.socket->move_to(loop_);
  auto hand_over = [on_peer = std::weak_ptr(on_peer_), proven = std::move(proven),
                    traffic_class]() mutable {
    if (const auto take = on_peer.lock()) (*take)(std::move(proven), traffic_class);
  };
  boost::asio::post(loop_.context(), [&loop = loop_, hand_over = std::move(hand_over)]() mutable {
    loop.dispatch(std::move(hand_over));
  });
}

Task<bool> Acceptor::hear_greeting(Socket& socket, Handshake& handshake) {
  const UnprovenSockets::Entry entry(*unauthenticated_, socket);
  const auto deadline = door_.after(limits_.silence, [&socket] { socket.close(); });
  Greeting greeting{};
  co_await socket.read_all(greeting);
  const HandshakeResult result = handshake.hear(greeting);
  if (result != HandshakeResult::accepted && result != HandshakeResult::foreign) {
    greeting = handshake.refusal(result);
    co_await socket.write_all(greeting);
  }
  co_return result == HandshakeResult::accepted;
}

Task<bool> Acceptor::challenge(Socket& socket, Handshake& handshake) {
  const UnprovenSockets::Entry entry(*challenged_, socket);
  handshake.bind_to(socket.remote_endpoint(), socket.local_endpoint(), host_);
  Greeting greeting = handshake.say();
  co_await socket.write_all(greeting);
  co_await socket.read_all(greeting);
  if (handshake.hear(greeting) != HandshakeResult::accepted) co_return false;
  if (credentials_.tls) {
    const Digest key = handshake.session_key();
    co_await TlsSession::start(socket, TlsSession::Role::listener, key);
  }
  co_return true;
}

Server::Server(RealLoop& loop, std::shared_ptr<Socket> listener, std::string host,
               const Credentials& credentials, Acceptor::Limits limits,
               std::optional<Duration> reply_hold)
    : loop_(loop),
      service_{.on_closed = [this](Incoming& connection) { connections_.erase(&connection); },
               .reply_hold = reply_hold},
      acceptor_(loop, std::move(listener), std::move(host), credentials, limits,
                std::bind_front(&Server::add, this)) {}

void Server::add(ProvenSocket proven, TrafficClass traffic_class) {
  const auto connection =
      std::make_shared<Incoming>(loop_, service_, std::move(proven), traffic_class);
  connections_.emplace(connection.get(), connection);
  if (service_.handler) connection->resume_reading();
}

void Server::serve(Network::Handler handler) {
  EA_CHECK(handler != nullptr);
  if (std::exchange(service_.handler, std::move(handler))) return;
  for (const auto& [key, connection] : connections_) connection->resume_reading();
}

void Server::receive_writes_into(BufferPool* pool) {
  service_.write_pool = pool;
  for (const auto& [key, connection] : connections_) connection->on_new_write_pool();
}

void Server::reset() {
  for (const auto& [key, connection] : std::exchange(connections_, {})) connection->close("reset");
}

void Server::reset_busy() {
  std::vector<std::shared_ptr<Incoming>> busy;
  for (const auto& [key, connection] : connections_) {
    if (connection->may_hold_buffer()) busy.push_back(connection);
  }
  for (const auto& connection : busy) connection->close("reset");
}

void Server::flush(std::function<void()> done) {
  Flush flush{.done = std::move(done)};
  for (const auto& [key, connection] : connections_) {
    flush.behind.emplace_back(connection, connection->last_ticket());
  }
  watch(flushes_.insert(flushes_.end(), std::move(flush)), {});
}

void Server::watch(std::list<Flush>::iterator flush, Duration delay) {
  flush->next_poll = loop_.after(delay, [this, flush] {
    std::erase_if(flush->behind, [](const auto& mark) {
      const auto connection = mark.first.lock();
      return !connection || connection->is_done_through(mark.second);
    });
    if (!flush->behind.empty()) return watch(flush, kFlushPollInterval);
    const auto done = std::move(flush->done);
    flushes_.erase(flush);
    done();
  });
}

}  // namespace epocharray::tcp
