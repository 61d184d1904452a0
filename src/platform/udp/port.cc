#include "platform/udp/port.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <system_error>

#include "base/threads.h"
#include "platform/tcp/address.h"

namespace epocharray::udp {
namespace {

constexpr size_t kDatagramsPerRead = 16;
/// That takes about a hundredth of a thread's time.
constexpr size_t kMaxUselessInPeriod = 256;
constexpr Duration kPeriod = std::chrono::milliseconds(100);
constexpr Duration kFloodMemory = std::chrono::seconds(1);
constexpr size_t kMaxUnsent = 1024;
constexpr size_t kMaxUndelivered = 1024;
/// For the datagrams that arrive while this worker has no core. The kernel may grant less.
constexpr int kReceiveBufferBytes = 1 << 20;

Descriptor checked(int descriptor) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category());
  return Descriptor(descriptor);
}

Descriptor open_socket(const Endpoint& local) {
  Descriptor opened =
      checked(socket(local.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int no = 0;
  if (local.address().is_v6()) setsockopt(opened.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  setsockopt(opened.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  if (bind(opened.get(), local.data(), local.size()) == 0) return opened;
  throw std::system_error(errno, std::generic_category());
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
      socket_(open_socket(local)),
      receiver_(std::move(receiver)),
      send_at_end_of_turn_(loop, [this] { start_sending(); }),
      signer_(credentials),
      verifier_(credentials),
      stop_(checked(eventfd(0, EFD_CLOEXEC))) {
  const NoSignals no_signals;
  reader_ = start_thread([this] {
    pthread_setname_np(pthread_self(), "ea-datagrams");
    read_until_stopped();
  });
}

Port::~Port() {
  if (sending_) sending_->cancel();
  eventfd_write(stop_.get(), 1);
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
    const int sent = sendmmsg(socket_.get(), &messages[next], messages.size() - next, 0);
    next += std::max(sent, 1);  // One that fails is lost.
  }
}

void Port::deliver() {
  Batch batch;
  {
    const std::lock_guard lock(mutex_);
    batch.swap(undelivered_);
  }
  for (Addressed& each : batch) {
    if (!receiver_(each.peer, std::move(each.datagram))) ++useless_delivered_;
  }
}

void Port::read_until_stopped() {
  std::array<pollfd, 2> awaited{{{stop_.get(), POLLIN}, {socket_.get(), POLLIN}}};
  while (awaited[0].revents == 0) {
    Batch batch;
    const size_t read = receive_now(batch);
    const size_t forged = read - batch.size();
    hand_over(batch);
    const Duration rest = rest_after(forged + useless_delivered_.exchange(0));
    if (rest > Duration::zero()) {
      const auto rest_ms = std::chrono::ceil<std::chrono::milliseconds>(rest).count();
      poll(awaited.data(), 1, static_cast<int>(rest_ms));
    } else {
      poll(awaited.data(), awaited.size(), -1);
    }
  }
}

/// It goes through the loop's own thread, for the reason that `tcp::Acceptor::let_in` gives.
void Port::hand_over(Batch& batch) {
  if (batch.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    const bool is_announced = !undelivered_.empty();
    if (undelivered_.size() < kMaxUndelivered) {
      std::ranges::move(batch, std::back_inserter(undelivered_));
    }
    if (is_announced) return;
  }
  boost::asio::post(loop_.context(), [&loop = loop_, self = std::weak_ptr(self_)] {
    loop.dispatch([self] {
      if (const auto port = self.lock()) (*port)->deliver();
    });
  });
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
  const int count = recvmmsg(socket_.get(), messages.data(), kDatagramsPerRead, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    if (auto datagram = verifier_.decode({bytes[index].data(), messages[index].msg_len})) {
      batch.push_back({peers[index], std::move(*datagram)});
    }
  }
  return std::max(count, 0);
}

}  // namespace epocharray::udp
