#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "platform/tcp/handshake.h"

namespace epocharray {

/// A blocking socket on loopback, for playing a peer that breaks the rules.
class RawSocket {
 public:
  using Tcp = boost::asio::ip::tcp;

  /// Listens on a free port.
  static Tcp::acceptor listen() { return {context(), on_loopback(0)}; }
  static std::string address_of(const Tcp::acceptor& listener) {
    return "127.0.0.1:" + std::to_string(listener.local_endpoint().port());
  }

  explicit RawSocket(uint16_t port) : socket_(context()) { socket_.connect(on_loopback(port)); }
  explicit RawSocket(Tcp::acceptor& listener) : socket_(listener.accept()) {}

  /// Ignores errors, as the other end may hang up at any time.
  template <class Bytes>
  void send(const Bytes& bytes) {
    boost::system::error_code ignored;
    boost::asio::write(socket_, boost::asio::buffer(bytes), ignored);
  }
  tcp::Greeting receive_greeting() {
    tcp::Greeting greeting{};
    boost::asio::read(socket_, boost::asio::buffer(greeting));
    return greeting;
  }
  /// Empty once the other end has hung up.
  std::string receive_some() {
    std::string bytes(64 << 10, 0);
    boost::system::error_code ignored;
    bytes.resize(socket_.read_some(boost::asio::buffer(bytes), ignored));
    return bytes;
  }
  void shut_down() { ::shutdown(socket_.native_handle(), SHUT_RDWR); }
  bool is_hung_up_on() { return receive_some().empty(); }

  bool authenticate(const std::string& secret) {
    const tcp::Credentials credentials{.secret = secret};
    tcp::Handshake handshake(credentials);
    send(handshake.say());
    const bool accepted = handshake.hear(receive_greeting()) == tcp::HandshakeResult::accepted;
    send(handshake.say());
    return accepted;
  }

 private:
  static Tcp::endpoint on_loopback(uint16_t port) {
    return {boost::asio::ip::address_v4::loopback(), port};
  }
  static boost::asio::io_context& context() {
    static boost::asio::io_context shared;
    return shared;
  }

  Tcp::socket socket_;
};

}  // namespace epocharray
