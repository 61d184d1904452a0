#include "platform/tcp/socket.h"

#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <limits>
#include <system_error>

#include "base/log.h"
#include "platform/tcp/address.h"
#include "platform/tcp/round_trip.h"
#include "platform/tcp/tls_session.h"

namespace epocharray::tcp {
namespace {

constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

/// Linux begins each connection with a window of under 128 KiB, and widens it only under steady
/// traffic. Among many workers most connections carry a burst now and then, so that each burst
/// would wait for the window several times. The buffer takes memory only for bytes that are unread.
constexpr int kReceiveBufferBytes = 768 << 10;  // Linux doubles it. More brought more ACKs.

/// Once SO_RCVBUF is set, Linux no longer tunes the buffer. So if the system's limit is below the
/// size that we want, as it is by default on older systems, it is better not to set it.
bool may_widen_window() {
  static const bool is_granted = [] {
    int most_bytes = 0;
    std::ifstream("/proc/sys/net/core/rmem_max") >> most_bytes;
    return most_bytes >= kReceiveBufferBytes;
  }();
  return is_granted;
}

[[noreturn]] void throw_socket_error(int error = errno) {
  throw std::system_error(error, std::generic_category());
}

/// Callers only try again, so to the job it would look as if some peer were silent.
[[noreturn]] void throw_no_socket(const Loop& loop) {
  constexpr Duration kWarningPeriod = std::chrono::minutes(1);
  static std::atomic<Time> next_warning{};
  const int error = errno;
  if ((error == EMFILE || error == ENFILE) && loop.now() >= next_warning.load()) {
    next_warning = loop.now() + kWarningPeriod;
    write_log_line(LogLevel::warning,
                   "this process has too many open files to make a connection, so its peers may "
                   "seem silent. Keep fewer files open, or raise ulimit -n");
  }
  throw_socket_error(error);
}

Endpoint endpoint_of(int descriptor, int (*get_name)(int, sockaddr*, socklen_t*)) {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (get_name(descriptor, endpoint.data(), &size) != 0) throw_socket_error();
  return endpoint;
}

msghdr message_of(std::span<const iovec> parts) {
  return {.msg_iov = const_cast<iovec*>(parts.data()), .msg_iovlen = parts.size()};
}

/// A short count is treated like EAGAIN, which saves the next call that would only return EAGAIN.
Progress progress_of(ssize_t result, std::span<const iovec> parts) {
  if (result < 0) return errno == EAGAIN ? Progress{.blocked = true} : Progress{.error = errno};
  const auto bytes = static_cast<size_t>(result);
  return {.bytes = bytes, .blocked = bytes < bytes_in(parts)};
}

}  // namespace

Socket::Socket(RealLoop& loop, int descriptor)
    : loop_(&loop), descriptor_(descriptor), watch_(loop.watch(descriptor)) {}

Socket::~Socket() {
  if (watch_) watch_->stop();
}

template <class T>
void Socket::set_option(int level, int name, T value) {
  if (setsockopt(descriptor(), level, name, &value, sizeof value) != 0) throw_socket_error();
}

std::shared_ptr<Socket> Socket::open(RealLoop& loop, const Endpoint& endpoint) {
  const int descriptor = ::socket(endpoint.protocol().family(), SOCK_STREAM | kFlags, 0);
  if (descriptor < 0) throw_no_socket(loop);
  auto socket = std::make_shared<Socket>(loop, descriptor);
  socket->set_option(IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  // On outgoing sockets too: one of them may be given the port that a restarting worker needs.
  socket->set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (!endpoint.address().is_loopback() && may_widen_window()) {
    socket->set_option(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);  // That is inherited too.
  }
  return socket;
}

std::shared_ptr<Socket> Socket::connect(RealLoop& loop, const Endpoint& endpoint) {
  auto socket = open(loop, endpoint);
  // A caller hangs up only on calls that it has given up, so it may do that by a reset. This leaves
  // no TIME_WAIT, of which a thousand workers on a host would make millions.
  socket->set_option(SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  socket->delay_first_acks();
  const int result = ::connect(socket->descriptor(), endpoint.data(), endpoint.size());
  if (result != 0 && errno != EINPROGRESS) throw_socket_error();
  return socket;
}

std::shared_ptr<Socket> Socket::listen(RealLoop& loop, const Endpoint& endpoint) {
  auto socket = open(loop, endpoint);
  socket->listen_at(endpoint);
  return socket;
}

void Socket::listen_at(const Endpoint& endpoint) {
  if (endpoint.address().is_v6()) set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Accepted sockets inherit these. A machine that is gone never closes its idle connections.
  constexpr int kIdleSecondsBeforeProbes = 600;
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kIdleSecondsBeforeProbes);
  if (::bind(descriptor(), endpoint.data(), endpoint.size()) != 0) throw_socket_error();
  constexpr int kLongestBacklog = std::numeric_limits<int>::max();  // The kernel lowers it.
  if (::listen(descriptor(), kLongestBacklog) != 0) throw_socket_error();
  delay_first_acks();  // Not before `listen`, which would undo it.
}

bool Socket::is_crowded() {
  tcp_info info{};
  socklen_t bytes = sizeof info;
  // For a listener, these two fields hold the queue's length and its limit.
  return getsockopt(descriptor(), IPPROTO_TCP, TCP_INFO, &info, &bytes) == 0 &&
         info.tcpi_unacked > info.tcpi_sacked / 2;
}

std::shared_ptr<Socket> Socket::listen_again() {
  const Endpoint endpoint = local_endpoint();
  auto second = open(*loop_, endpoint);
  for (Socket* each : {this, second.get()}) each->set_option(SOL_SOCKET, SO_REUSEPORT, 1);
  second->listen_at(endpoint);
  return second;
}

/// The program returns a listener's number. It compares only the last four bytes of an address.
void Socket::divert(std::span<const Address> sources) {
  constexpr auto kIpHeader = static_cast<uint32_t>(SKF_NET_OFF);
  std::vector<sock_filter> program = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeader),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 0x60, 2, 0),     // The version of IP.
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeader + 12),  // The source in IPv4,
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeader + 20)};  // or its end in IPv6.
  for (const Address& source : sources) {
    const uint32_t end = boost::endian::load_big_u32(&pack({source, 0}).address[12]);
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, end, 0, 1));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, 1));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  set_option(SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
             sock_fprog{static_cast<uint16_t>(program.size()), program.data()});
}

/// Linux acknowledges a connection's first packets at once. But ours begin with a handshake of
/// requests and replies, which can carry those acknowledgements.
void Socket::delay_first_acks() { set_option(IPPROTO_TCP, TCP_QUICKACK, 0); }

std::shared_ptr<Socket> Socket::accept(Endpoint& caller) {
  auto size = static_cast<socklen_t>(caller.capacity());
  const int accepted = accept4(descriptor(), caller.data(), &size, kFlags);
  if (accepted >= 0) return std::make_shared<Socket>(*loop_, accepted);
  if (errno != EAGAIN && errno != ECONNABORTED) throw_no_socket(*loop_);
  return nullptr;
}

Endpoint Socket::local_endpoint() { return endpoint_of(descriptor(), getsockname); }

Endpoint Socket::remote_endpoint() { return endpoint_of(descriptor(), getpeername); }

Duration Socket::least_round_trip() { return tcp::least_round_trip(descriptor()); }

bool Socket::measure_flow(Flow& flow) { return tcp::measure_flow(descriptor(), flow); }

void Socket::keep_alive() {
  constexpr int kProbePeriodSeconds = 15;
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kProbePeriodSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kProbePeriodSeconds);
}

void Socket::encrypt_with(std::unique_ptr<TlsSession> session) { tls_ = std::move(session); }

bool Socket::has_backlog() const {
  if (!tls_) return false;
  const std::lock_guard lock(tls_mutex_);
  return tls_->has_backlog();
}

Progress Socket::read(std::span<const iovec> parts) {
  if (!tls_) return read_raw(parts);
  const std::lock_guard lock(tls_mutex_);
  return tls_->read(parts);
}

Progress Socket::write(std::span<const iovec> parts) {
  if (!tls_) return write_raw(parts);
  const std::lock_guard lock(tls_mutex_);
  Progress progress = tls_->write(parts);
  progress.has_backlog = tls_->has_backlog();
  return progress;
}

size_t Socket::max_buffered_bytes() const { return tls_ ? TlsSession::kMaxBufferedBytes : 0; }

size_t Socket::unread_bytes() {
  int bytes = 0;
  return ioctl(descriptor(), FIONREAD, &bytes) == 0 ? static_cast<size_t>(bytes) : 0;
}

Progress Socket::read_raw(std::span<const iovec> parts) {
  msghdr message = message_of(parts);
  const ssize_t result = recvmsg(descriptor(), &message, 0);
  return result == 0 ? Progress{.error = ECONNRESET} : progress_of(result, parts);
}

Progress Socket::write_raw(std::span<const iovec> parts) {
  const msghdr message = message_of(parts);
  const int flags = MSG_NOSIGNAL | (std::exchange(is_corked_, false) ? MSG_MORE : 0);
  return progress_of(sendmsg(descriptor(), &message, flags), parts);
}

Task<> Socket::read_all(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const iovec part = iovec_of(bytes);
    const Progress progress = read({&part, 1});
    if (progress.error != 0) throw_socket_error(progress.error);
    bytes = bytes.subspan(progress.bytes);
    if (progress.blocked) co_await until(Event::readable);
  }
}

Task<std::string> Socket::read_some(size_t max_bytes) {
  Future<bool> turn(*loop_);
  soon(Event::readable, [report = turn.callback()] { report(true); });
  co_await turn.get();
  while (true) {
    std::string bytes(max_bytes, '\0');
    const iovec part = iovec_of(std::as_bytes(std::span(bytes)));
    const Progress progress = read({&part, 1});
    if (progress.error != 0) throw_socket_error(progress.error);
    bytes.resize(progress.bytes);
    if (!bytes.empty()) co_return bytes;
    bytes.shrink_to_fit();
    if (progress.blocked) co_await until(Event::readable);
  }
}

Task<> Socket::write_all(std::span<const std::byte> bytes) {
  while (!bytes.empty() || has_backlog()) {
    const iovec part = iovec_of(bytes);
    const Progress progress = write({&part, 1});
    if (progress.error != 0) throw_socket_error(progress.error);
    bytes = bytes.subspan(progress.bytes);
    if (progress.blocked) co_await until(Event::writable);
  }
}

/// Handlers are destroyed off the loop, so the callback is kept in the socket and not in the
/// handler.
auto Socket::make_handler() {
  return [&loop = *loop_, weak = weak_from_this()](Event event) {
    loop.dispatch([weak, index = static_cast<size_t>(event)] {
      std::function<void()> waiter;
      if (const auto socket = weak.lock()) waiter = std::exchange(socket->waiters_[index], nullptr);
      if (waiter) waiter();
    });
  };
}

void Socket::set_waiter(Event event, std::function<void()> callback) {
  std::function<void()>& waiter = waiters_[static_cast<size_t>(event)];
  EA_CHECK(!waiter);
  waiter = std::move(callback);
  if (watch_ && !watch_->has_handler()) watch_->set_handler(make_handler());
}

void Socket::wake_soon(Event event) {
  // Waking another thread is a system call.
  loop_->after_unlock([&context = loop_->context(io_thread_), handler = make_handler(), event] {
    boost::asio::post(context, std::bind_front(handler, event));
  });
}

void Socket::when(Event event, std::function<void()> callback) {
  set_waiter(event, std::move(callback));
  if (!watch_) return wake_soon(event);
  loop_->after_unlock([watch = watch_, event] { watch->arm(event); });
}

void Socket::when_readable(size_t bytes, std::function<void()> callback) {
  set_readable_at(bytes);
  when(Event::readable, std::move(callback));
}

void Socket::set_readable_at(size_t bytes) {
  const int mark = static_cast<int>(bytes);
  // If this is refused, the socket is merely readable sooner.
  if (mark != std::exchange(readable_at_bytes_, mark)) {
    setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
  }
}

void Socket::move_to_next_io_thread() {
  if (loop_->io_threads() > 1) move_to(*loop_, loop_->next_io_thread());
}

void Socket::move_to(RealLoop& loop, size_t io_thread) {
  loop_ = &loop;
  io_thread_ = io_thread;
  if (!watch_) return;
  std::exchange(watch_, nullptr)->stop();
  try {
    watch_ = loop.watch(descriptor(), io_thread);
  } catch (const std::system_error&) {
    close();  // Every later call then fails, which closes the connection.
  }
}

void Socket::soon(Event event, std::function<void()> callback) {
  set_waiter(event, std::move(callback));
  wake_soon(event);
}

Task<> Socket::until(Event event) {
  Future<Event> happened(*loop_);
  when(event, [event, report = happened.callback()] { report(event); });
  co_await happened.get();
}

Task<> Socket::until_connected() {
  while (true) {
    const Progress progress = write_raw({});
    if (progress.error != 0) throw_socket_error(progress.error);
    if (!progress.blocked) co_return;
    co_await until(Event::writable);
  }
}

void Socket::shut_down() { ::shutdown(descriptor(), SHUT_RDWR); }

void Socket::close() {
  if (watch_) std::exchange(watch_, nullptr)->stop();
  descriptor_ = Descriptor();
  for (const Event event : {Event::readable, Event::writable}) {
    if (waiters_[static_cast<size_t>(event)]) wake_soon(event);
  }
}

}  // namespace epocharray::tcp
