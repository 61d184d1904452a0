#include "io/real/tcp/acceptor.h"

#include <system_error>

#include "io/real/tcp/tls_session.h"

namespace epocharray::tcp {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr Duration kPauseWithoutDescriptors = std::chrono::milliseconds(10);

}  // namespace

/// A socket's place among the unproven. If there are too many, the one that came first is dropped.
class Acceptor::Place {
 public:
  Place(Unproven& unproven, size_t limit, uint64_t arrival, Socket& socket)
      : unproven_(unproven), arrival_(arrival) {
    if (unproven.size() >= limit) unproven.extract(unproven.begin()).mapped()->close();
    unproven.emplace(arrival, &socket);
  }
  Place(const Place&) = delete;
  Place& operator=(const Place&) = delete;
  ~Place() { unproven_.erase(arrival_); }

 private:
  Unproven& unproven_;
  uint64_t arrival_;
};

Acceptor::Acceptor(RealLoop& loop, std::shared_ptr<Socket> listener, const Credentials& credentials,
                   Limits limits, OnPeer on_peer)
    : loop_(loop),
      listener_(std::move(listener)),
      credentials_(credentials),
      limits_(limits),
      on_peer_(std::move(on_peer)) {
  scope_.spawn(accept_all());
}

Task<> Acceptor::accept_all() {
  while (true) {
    co_await listener_->until(Socket::Event::readable);
    try {
      for (int accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
        std::shared_ptr<Socket> socket = listener_->accept();
        if (!socket) break;
        scope_.spawn(admit(std::move(socket)));
      }
      continue;
    } catch (const std::system_error&) {
      // Out of descriptors or memory. The callers keep their place in the kernel's backlog.
    }
    co_await sleep(loop_, kPauseWithoutDescriptors);
  }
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
  on_peer_(std::move(socket), handshake.lane());
}

Task<bool> Acceptor::hear_greeting(Socket& socket, Handshake& handshake) {
  const Place place(strangers_, limits_.strangers, ++arrivals_, socket);
  const auto deadline = loop_.after(limits_.silence, [&socket] { socket.close(); });
  Greeting greeting{};
  co_await socket.read_all(greeting);
  const Verdict verdict = handshake.hear(greeting);
  if (verdict != Verdict::accepted && verdict != Verdict::foreign) {
    greeting = handshake.refusal(verdict);
    co_await socket.write_all(greeting);
  }
  co_return verdict == Verdict::accepted;
}

Task<bool> Acceptor::challenge(Socket& socket, Handshake& handshake) {
  const Place place(challenged_, limits_.challenged, ++arrivals_, socket);
  Greeting greeting = handshake.say();
  co_await socket.write_all(greeting);
  co_await socket.read_all(greeting);
  if (handshake.hear(greeting) != Verdict::accepted) co_return false;
  if (credentials_.tls) {
    const Digest key = handshake.session_key();
    co_await TlsSession::start(socket, TlsSession::Role::listener, key);
  }
  co_return true;
}

}  // namespace epocharray::tcp
