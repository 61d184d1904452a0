#include "platform/tcp/acceptor.h"

#include <system_error>

#include "platform/tcp/tls_session.h"

namespace epocharray::tcp {

Acceptor::Acceptor(RealLoop& loop, std::shared_ptr<Socket> listener, const Credentials& credentials,
                   Limits limits, OnPeer on_peer)
    : loop_(loop),
      listener_(std::move(listener)),
      credentials_(credentials),
      limits_(limits),
      on_peer_(std::move(on_peer)),
      strangers_(limits.strangers),
      challenged_(limits.challenged) {
  scope_.spawn(accept_forever(loop, *listener_, [this](std::shared_ptr<Socket> socket) {
    scope_.spawn(admit(std::move(socket)));
  }));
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
  const UnprovenSockets::Entry entry(strangers_, socket);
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
  const UnprovenSockets::Entry entry(challenged_, socket);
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
