#include "platform/tcp/dialer.h"

#include <system_error>

#include "platform/tcp/tls_session.h"

namespace epocharray::tcp {
namespace {

namespace ip = boost::asio::ip;
using namespace std::chrono_literals;

constexpr Duration kFirstBackoff = 2ms;
constexpr Duration kLongestBackoff = 500ms;

}  // namespace

Task<ProvenSocket> Dialer::dial(std::string address, TrafficClass traffic_class) {
  const std::optional<HostAndPort> peer = split_address(address);
  if (!peer) throw DialError("that is not of the form host:port");
  for (Duration backoff = kFirstBackoff;; backoff = std::min(2 * backoff, kLongestBackoff)) {
    try {
      co_return co_await dial_once(*peer, traffic_class);
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::connection_refused) throw DialError(error.what());
    }
    co_await sleep(loop_, backoff + Duration(loop_.random() % backoff.count()));
  }
}

Task<bool> Dialer::is_port_closed(std::string address, uint16_t port) {
  const std::optional<HostAndPort> peer = split_address(address);
  if (!peer) co_return false;
  try {
    const Addresses addresses = co_await resolve(peer->host);
    co_await connect_to_any(loop_, addresses, port);
    co_return false;
  } catch (const std::system_error& error) {
    co_return error.code() == std::errc::connection_refused;
  } catch (const DialError&) {
    co_return false;
  }
}

Task<Dialer::Addresses> Dialer::resolve(std::string host) {
  if (const auto literal = literal_address(host)) co_return Addresses(1, *literal);
  if (const auto known = resolved_.find(host); known != resolved_.end()) co_return known->second;

  Addresses addresses = co_await tcp::resolve(loop_, host);
  if (addresses.empty()) throw DialError("no host has that name");
  resolved_[host] = addresses;
  co_return addresses;
}

/// A replacement may have come up under the same name, so any end but success forgets the name's
/// addresses. That includes being cancelled, which is how a dial to a silent address ends.
Task<ProvenSocket> Dialer::dial_once(const HostAndPort& peer, TrafficClass traffic_class) {
  bool has_succeeded = false;
  const Finally forget([&] {
    if (!has_succeeded) resolved_.erase(peer.host);
  });
  const Addresses addresses = co_await resolve(peer.host);
  const auto socket = co_await connect_to_any(loop_, addresses, peer.port);
  const ProvenSocket proven = co_await introduce(socket, peer.host, traffic_class);
  has_succeeded = true;
  co_return proven;
}

Task<ProvenSocket> Dialer::introduce(std::shared_ptr<Socket> socket, std::string host,
                                     TrafficClass traffic_class) {
  Handshake handshake(credentials_, traffic_class);
  Greeting greeting = handshake.say();
  co_await socket->write_all(greeting);
  handshake.bind_to(socket->local_endpoint(), socket->remote_endpoint(), host);
  co_await socket->read_all(greeting);
  const HandshakeResult result = handshake.hear(greeting);
  if (result != HandshakeResult::accepted) throw DialError(handshake.explain(result));
  greeting = handshake.say();
  socket->cork_next_write();  // The first request follows at once, or else TLS's first message.
  co_await socket->write_all(greeting);
  if (credentials_.tls) {
    const Digest key = handshake.session_key();
    co_await TlsSession::start(*socket, TlsSession::Role::caller, key);
  }
  co_return ProvenSocket{socket, handshake.frame_signers()};
}

}  // namespace epocharray::tcp
