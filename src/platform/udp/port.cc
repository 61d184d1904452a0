#include "platform/udp/port.h"

#include <absl/container/inlined_vector.h>
#include <sys/socket.h>

#include <boost/asio/steady_timer.hpp>
#include <system_error>

#include "base/files.h"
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

/// The part of a Port that works without the loop's lock. It may outlive the Port for a moment.
class Port::Wire : public std::enable_shared_from_this<Wire> {
 public:
  Wire(RealLoop& loop, const Endpoint& local, const tcp::Credentials& credentials,
       Receiver receiver)
      : loop_(loop),
        socket_(open_socket(local)),
        watch_(loop.watch(socket_.get())),
        receiver_(std::move(receiver)),
        signer_(credentials),
        verifier_(credentials) {}
  ~Wire() { watch_->stop(); }

  void open() {
    watch_->set_handler([weak = weak_from_this()](Watch::Event) {
      if (const auto self = weak.lock()) self->read();
    });
    watch_->arm(Watch::Event::readable);
  }
  /// On the loop.
  void close() { is_closed_ = true; }
  Watch& watch() { return *watch_; }
  bool is_flooded() const { return loop_.now() < flooded_until_.load(); }
  void send(Batch& batch);

 private:
  void read();
  size_t receive(Batch& batch);
  void hand_over(Batch& batch);
  void deliver();
  Duration rest_after(size_t useless);

  RealLoop& loop_;
  const Descriptor socket_;
  const std::shared_ptr<Watch> watch_;
  const Receiver receiver_;
  bool is_closed_ = false;

  std::mutex signing_;
  Signer signer_;

  /// What the loop and the reader share.
  std::mutex mutex_;
  Batch undelivered_;
  std::atomic<size_t> useless_delivered_ = 0;
  std::atomic<Time> flooded_until_{};

  /// The reader's own. One thread reads at a time, since the watch is armed only after a read.
  Signer verifier_;
  Time period_end_{};
  size_t useless_in_period_ = 0;
};

Port::Port(RealLoop& loop, const Endpoint& local, const tcp::Credentials& credentials,
           Receiver receiver)
    : loop_(loop),
      is_ipv6_(local.address().is_v6()),
      wire_(std::make_shared<Wire>(loop, local, credentials, std::move(receiver))),
      send_at_end_of_turn_(loop, [this] {
        loop_.after_unlock(
            [wire = wire_, batch = std::exchange(unsent_, {})]() mutable { wire->send(batch); });
      }) {
  wire_->open();
}

Port::~Port() { wire_->close(); }

bool Port::is_flooded() const { return wire_->is_flooded(); }

void Port::send(Endpoint to, Datagram datagram) {
  if (unsent_.size() >= kMaxUnsent) return;
  if (is_ipv6_) to = tcp::as_ipv6(to);
  unsent_.push_back({to, std::move(datagram)});
  send_at_end_of_turn_.schedule();
}

void Port::borrow() { loop_.borrow(wire_->watch()); }

void Port::Wire::send(Batch& batch) {
  absl::InlinedVector<std::string, kDatagramsPerRead> encoded(batch.size());
  absl::InlinedVector<iovec, kDatagramsPerRead> parts(batch.size());
  absl::InlinedVector<mmsghdr, kDatagramsPerRead> messages(batch.size());
  for (size_t index = 0; index < batch.size(); ++index) {
    const std::lock_guard lock(signing_);
    encoded[index] = signer_.encode(batch[index].datagram);
    parts[index] = {encoded[index].data(), encoded[index].size()};
    messages[index] = message_of(batch[index].peer, batch[index].peer.size(), parts[index]);
  }
  for (size_t next = 0; next < messages.size();) {
    const int sent = sendmmsg(socket_.get(), &messages[next], messages.size() - next, 0);
    next += std::max(sent, 1);  // One that fails is lost.
  }
}

void Port::Wire::read() {
  Batch batch;
  const size_t read = receive(batch);
  const size_t forged = read - batch.size();
  hand_over(batch);
  const Duration rest = rest_after(forged + useless_delivered_.exchange(0));
  if (rest == Duration::zero()) return watch_->arm(Watch::Event::readable);
  const auto timer = std::make_shared<boost::asio::steady_timer>(loop_.context(), rest);
  timer->async_wait([timer, watch = watch_](auto) { watch->arm(Watch::Event::readable); });
}

void Port::Wire::hand_over(Batch& batch) {
  if (batch.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    if (!undelivered_.empty()) {  // A delivery is on its way to the loop.
      if (undelivered_.size() < kMaxUndelivered)
        std::ranges::move(batch, std::back_inserter(undelivered_));
      return;
    }
    undelivered_.swap(batch);
  }
  loop_.dispatch([self = shared_from_this()] { self->deliver(); });
}

void Port::Wire::deliver() {
  Batch batch;
  {
    const std::lock_guard lock(mutex_);
    batch.swap(undelivered_);
  }
  for (Addressed& each : batch) {
    if (!is_closed_ && !receiver_(each.peer, std::move(each.datagram))) ++useless_delivered_;
  }
}

Duration Port::Wire::rest_after(size_t useless) {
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
size_t Port::Wire::receive(Batch& batch) {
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
