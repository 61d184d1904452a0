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

  /// False if the other end has hung up, which it may do at any time.
  template <class Bytes>
  bool send(const Bytes& bytes) {
    boost::system::error_code error;
    boost::asio::write(socket_, boost::asio::buffer(bytes), error);
    return !error;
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
    const bool accepted = greet(handshake);
    send(handshake.say());
    signers = handshake.frame_signers();
    return accepted;
  }
  /// Sends the first greeting, and hears the second.
  bool greet(tcp::Handshake& handshake) {
    send(handshake.say());
    bind(handshake);
    return handshake.hear(receive_greeting()) == tcp::HandshakeResult::accepted;
  }
  void bind(tcp::Handshake& caller) {
    caller.bind_to(socket_.local_endpoint(), socket_.remote_endpoint(), "127.0.0.1");
  }

  tcp::FrameSigners signers;  ///< After `authenticate`.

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
