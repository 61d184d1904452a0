#include "platform/udp/port.h"

#include <sys/socket.h>

#include <system_error>

#include "platform/tcp/address.h"

namespace epocharray::udp {
namespace {

constexpr size_t kDatagramsPerRead = 16;
/// That takes about a hundredth of a thread's time.
constexpr size_t kMaxUselessInPeriod = 256;
constexpr Duration kPeriod = std::chrono::milliseconds(100);
constexpr Duration kFloodMemory = std::chrono::seconds(1);
constexpr size_t kMaxUnsent = 1024;
/// For the datagrams that arrive while this worker has no core. The kernel may grant less.
constexpr int kReceiveBufferBytes = 1 << 20;

int open_socket(const Endpoint& local) {
  const int descriptor =
      socket(local.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category());
  const int no = 0;
  if (local.address().is_v6()) setsockopt(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  if (bind(descriptor, local.data(), local.size()) == 0) return descriptor;
  const int error = errno;
  close(descriptor);
  throw std::system_error(error, std::generic_category());
}

mmsghdr message_of(Endpoint& peer, size_t peer_bytes, iovec& bytes) {
  return {{.msg_name = peer.data(),
           .msg_namelen = static_cast<socklen_t>(peer_bytes),
           .msg_iov = &bytes,
           .msg_iovlen = 1}};
}

}  // namespace

Port::Port(RealLoop& loop, const Endpoint& local, const tcp::Credentials& credentials,
           Receiver receiver)
    : loop_(loop),
      is_ipv6_(local.address().is_v6()),
      descriptor_(open_socket(local)),
      watcher_(std::make_shared<tcp::Socket>(loop, descriptor_)),
      receiver_(std::move(receiver)),
      send_at_end_of_turn_(loop, [this] { start_sending(); }),
      signer_(credentials),
      verifier_(credentials) {
  watcher_->when(tcp::Socket::Event::readable, [this] { start_receiving(); });
}

Port::~Port() {
  if (sending_) sending_->cancel();
  if (receiving_) receiving_->cancel();
  watcher_->forget_waiters();
}

void Port::send(Endpoint to, Datagram datagram) {
  if (unsent_.size() >= kMaxUnsent) return;
  if (is_ipv6_) to = tcp::as_ipv6(to);
  unsent_.push_back({to, std::move(datagram)});
  send_at_end_of_turn_.schedule();
}

void Port::start_sending() {
  if (sending_ || unsent_.empty()) return;
  const auto batch = std::make_shared<Batch>(std::exchange(unsent_, {}));
  const auto done = [this] {
    sending_.reset();
    send_at_end_of_turn_.schedule();
  };
  sending_ = make_recycled<OffLoopWork>([this, batch] { send_now(*batch); }, done);
  loop_.offload_call(sending_);
}

void Port::send_now(Batch& batch) {
  std::vector<std::string> encoded(batch.size());
  std::vector<iovec> parts(batch.size());
  std::vector<mmsghdr> messages(batch.size());
  for (size_t index = 0; index < batch.size(); ++index) {
    encoded[index] = signer_.encode(batch[index].datagram);
    parts[index] = {encoded[index].data(), encoded[index].size()};
    messages[index] = message_of(batch[index].peer, batch[index].peer.size(), parts[index]);
  }
  for (size_t next = 0; next < messages.size();) {
    const int sent = sendmmsg(descriptor_, &messages[next], messages.size() - next, 0);
    next += std::max(sent, 1);  // One that fails is lost.
  }
}

void Port::start_receiving() {
  struct Read {
    Batch batch;
    size_t count = 0;  // Forged ones included.
  };
  const auto read = std::make_shared<Read>();
  const auto call = [this, read] { read->count = receive_now(read->batch); };
  const auto done = [this, read] {
    receiving_.reset();
    size_t useless = read->count;
    for (Addressed& each : read->batch) {
      if (receiver_(each.peer, std::move(each.datagram))) --useless;
    }
    if (const Duration rest = rest_after(useless); rest > Duration::zero()) {
      resting_ = loop_.after(rest, [this] { start_receiving(); });
      return;
    }
    if (read->count == kDatagramsPerRead) return start_receiving();
    watcher_->when_after_turn(tcp::Socket::Event::readable, [this] { start_receiving(); });
  };
  receiving_ = make_recycled<OffLoopWork>(call, done);
  loop_.offload_call(receiving_);
}

Duration Port::rest_after(size_t useless) {
  if (useless == 0) return {};
  const Time now = loop_.now();
  if (now >= period_end_) {
    period_end_ = now + kPeriod;
    useless_in_period_ = 0;
  }
  useless_in_period_ += useless;
  if (useless_in_period_ < kMaxUselessInPeriod) return {};
  flooded_until_ = now + kFloodMemory;
  return period_end_ - now;
}

/// Returns how many datagrams it has read. The batch gets those that are signed.
size_t Port::receive_now(Batch& batch) {
  std::array<std::array<char, kMaxDatagramBytes>, kDatagramsPerRead> bytes;
  std::array<Endpoint, kDatagramsPerRead> peers;
  std::array<iovec, kDatagramsPerRead> parts{};
  std::array<mmsghdr, kDatagramsPerRead> messages{};
  for (size_t index = 0; index < kDatagramsPerRead; ++index) {
    parts[index] = {bytes[index].data(), kMaxDatagramBytes};
    messages[index] = message_of(peers[index], peers[index].capacity(), parts[index]);
  }
  const int count = recvmmsg(descriptor_, messages.data(), kDatagramsPerRead, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    if (auto datagram = verifier_.decode({bytes[index].data(), messages[index].msg_len})) {
      batch.push_back({peers[index], std::move(*datagram)});
    }
  }
  return std::max(count, 0);
}

}  // namespace epocharray::udp
