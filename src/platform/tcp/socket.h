#pragma once

#include <sys/uio.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <span>

#include "io/network.h"
#include "platform/loop/real_loop.h"

namespace epocharray::tcp {

class TlsSession;

using Endpoint = boost::asio::ip::tcp::endpoint;

/// The result of one attempt to read or write.
struct Progress {
  size_t bytes = 0;
  /// Trying again is futile until the socket is ready.
  bool blocked = false;
  /// An errno. The end of the stream is ECONNRESET, as the protocol has no orderly end.
  int error = 0;
  /// After a write: as `Socket::has_backlog`.
  bool has_backlog = false;
};

inline size_t bytes_in(std::span<const iovec> parts) {
  size_t bytes = 0;
  for (const iovec& part : parts) bytes += part.iov_len;
  return bytes;
}

inline iovec iovec_of(std::span<const std::byte> bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

/// A non-blocking TCP socket. A Watch tells when it is ready; the system calls are made here, so
/// an idle socket needs no buffer. Use it on the loop, except that one `read` and one `write` at a
/// time may run on any thread.
/// `read` and `write` return their errors. Everything else that can fail throws std::system_error.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  using Event = Watch::Event;

  /// Returns at once. A failure to connect may also show in `until_connected`.
  static std::shared_ptr<Socket> connect(RealLoop& loop, const Endpoint& endpoint);
  static std::shared_ptr<Socket> listen(RealLoop& loop, const Endpoint& endpoint);
  /// Takes over the descriptor.
  Socket(RealLoop& loop, int descriptor);
  ~Socket();

  RealLoop& loop() const { return *loop_; }

  /// Null if no connection is pending. It tells the caller's endpoint even if that has hung up.
  std::shared_ptr<Socket> accept(Endpoint& caller);
  /// Whether over half of a listener's queue in the kernel is taken. A full queue drops calls.
  bool is_crowded();
  /// Gives a listener's port a second listener, with a queue of its own. No other process can have
  /// the port for that, since they all bind it without SO_REUSEPORT first.
  std::shared_ptr<Socket> listen_again();
  /// Has the kernel queue calls from these addresses at the second listener, and all others here.
  void divert(std::span<const boost::asio::ip::address> sources);
  Endpoint local_endpoint();
  Endpoint remote_endpoint();
  uint16_t local_port() { return local_endpoint().port(); }
  /// See round_trip.h.
  Duration least_round_trip();
  bool measure_flow(Flow& flow);
  /// Makes an idle connection fail within a few minutes of the death of the other host.
  void keep_alive();

  Progress read(std::span<const iovec> parts);
  Progress write(std::span<const iovec> parts);
  /// What has arrived in the kernel. Like `read`, it may run on any thread.
  size_t unread_bytes();
  /// How much TLS may have taken from the kernel, and not yet handed to `read`.
  size_t max_buffered_bytes() const;
  Task<> read_all(std::span<std::byte> bytes);
  /// Waits for at least one byte. It needs no buffer while it waits. It always lets the other
  /// sockets have a turn, so a peer that never pauses can't hold the loop.
  Task<std::string> read_some(size_t max_bytes);
  Task<> write_all(std::span<const std::byte> bytes);
  /// Has the bytes of the next write wait for those of the one after it, so that they share a
  /// packet.
  void cork_next_write() { is_corked_ = true; }

  void encrypt_with(std::unique_ptr<TlsSession> session);
  /// Whether TLS holds bytes that `write` took. Another `write`, even of nothing, sends them.
  bool has_backlog() const;
  /// These bypass TLS.
  Progress read_raw(std::span<const iovec> parts);
  Progress write_raw(std::span<const iovec> parts);

  /// Calls back when the event happens. Each event may have one waiter, which is not called after
  /// the socket's destruction.
  void when(Event event, std::function<void()> callback);
  /// Like `when`, for when `bytes` have arrived in the kernel. It may call back sooner:
  /// on an error, or if the kernel has no room for that many.
  void when_readable(size_t bytes, std::function<void()> callback);
  /// Changes that number, also for a wait that has begun.
  void set_readable_at(size_t bytes);
  /// For a socket on which a reply is due. See Watch::borrow.
  void borrow() {
    if (watch_) loop_->borrow(*watch_);
  }
  void forget_waiters() { waiters_ = {}; }
  /// Hands the socket to another I/O thread, chosen round robin. The socket must have no waiters.
  void move_to_next_io_thread();
  /// Likewise to another loop, on which it must be used from then on.
  void move_to(RealLoop& loop, size_t io_thread = 0);
  /// Like `when`, but assumes that the event has happened: it calls back once the other sockets
  /// have had their turn.
  void soon(Event event, std::function<void()> callback);
  Task<> until(Event event);
  Task<> until_connected();

  /// Makes both directions fail, but what has arrived can still be read.
  void shut_down();
  /// Gives up the descriptor now. Waiters wake, and whatever they try fails.
  void close();

 private:
  static std::shared_ptr<Socket> open(RealLoop& loop, const Endpoint& endpoint);
  void listen_at(const Endpoint& endpoint);
  template <class T>
  void set_option(int level, int name, T value);
  void delay_first_acks();
  auto make_handler();
  void set_waiter(Event event, std::function<void()> callback);
  void wake_soon(Event event);
  int descriptor() const { return descriptor_.get(); }

  RealLoop* loop_;
  size_t io_thread_ = 0;
  Descriptor descriptor_;
  std::shared_ptr<Watch> watch_;  ///< Null once it is closed.
  std::array<std::function<void()>, 2> waiters_;
  bool is_corked_ = false;
  int readable_at_bytes_ = 1;
  mutable std::mutex tls_mutex_;
  std::unique_ptr<TlsSession> tls_;
};

}  // namespace epocharray::tcp
