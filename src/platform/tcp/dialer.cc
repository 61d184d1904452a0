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
      Addresses addresses = co_await resolve(peer->host);
      co_return co_await try_each(std::move(addresses), peer->port, traffic_class);
    } catch (const std::system_error& error) {
      resolved_.erase(peer->host);  // A replacement may have come up under the same name.
      if (error.code() == std::errc::connection_refused) throw DialError(error.what());
    }
    co_await sleep(loop_, backoff + Duration(loop_.random() % backoff.count()));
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

/// If all addresses fail, throws the first one's error.
Task<ProvenSocket> Dialer::try_each(Addresses addresses, uint16_t port,
                                    TrafficClass traffic_class) {
  std::exception_ptr first_error;
  for (const ip::address& address : addresses) {
    const Endpoint endpoint(address, port);
    try {
      co_return co_await introduce(endpoint, traffic_class);
    } catch (const std::system_error&) {
      if (!first_error) first_error = std::current_exception();
    }
  }
  std::rethrow_exception(first_error);
}

Task<ProvenSocket> Dialer::introduce(Endpoint endpoint, TrafficClass traffic_class) {
  const auto socket = Socket::connect(loop_, endpoint);
  Handshake handshake(credentials_, traffic_class);
  Greeting greeting = handshake.say();
  co_await socket->write_all(greeting);
  handshake.bind_to(socket->local_endpoint(), socket->remote_endpoint());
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
