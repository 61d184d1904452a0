#include "sim/sim_socket.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "sim/sim_network.h"

namespace epocharray::sim {

using namespace std::chrono_literals;

namespace {

constexpr Duration kRetransmitMin = 100ms;
constexpr Duration kRetransmitMax = 300ms;

size_t bytes_of(const Packet& packet) { return packet.head.size() + packet.payload.size(); }

Buffer copy_into(const Buffer& space, const Buffer& bytes) {
  std::memcpy(space.data(), bytes.data(), bytes.size());
  return space.first(bytes.size());
}

class SocketResponder final : public Responder {
 public:
  SocketResponder(std::weak_ptr<SimSocket> socket, uint64_t call)
      : socket_(std::move(socket)), call_(call) {}
  ~SocketResponder() override { answer(SimSocket::Message::Kind::refusal, {}); }

  void reply(Packet packet) override { answer(SimSocket::Message::Kind::reply, std::move(packet)); }

 private:
  void answer(SimSocket::Message::Kind kind, Packet packet) {
    if (auto socket = std::exchange(socket_, {}).lock()) {
      socket->send({kind, call_, std::move(packet)});
    }
  }

  std::weak_ptr<SimSocket> socket_;
  uint64_t call_;
};

}  // namespace

class SimSocket::CallHandle final : public Pending {
 public:
  CallHandle(std::shared_ptr<SimSocket> socket, uint64_t call)
      : socket_(std::move(socket)), call_(call) {}
  ~CallHandle() override { socket_->cancel(call_); }

 private:
  std::shared_ptr<SimSocket> socket_;
  uint64_t call_;
};

SimSocket::SimSocket(SimNetwork& network, TrafficClass traffic_class, MachineId remote_machine)
    : network_(&network),
      world_(network.fabric_.world()),
      links_(network.fabric_.links()),
      loop_(network.loop_),
      traffic_class_(traffic_class),
      machine_(network.machine_),
      remote_machine_(remote_machine),
      number_(++network.sockets_opened_) {}

void SimSocket::later(Duration delay, std::function<void(SimSocket&)> action) {
  loop_.post(delay, [self = shared_from_this(), action = std::move(action)] {
    if (!self->closed()) action(*self);
  });
}

void SimSocket::connect(const std::string& address) {
  address_ = address;
  if (!links_.can_connect(machine_, remote_machine_)) {
    later(world_.random().between(kRetransmitMin, kRetransmitMax),
          [address](SimSocket& self) { self.connect(address); });
    return;
  }
  later(2 * links_.latency(machine_, remote_machine_), [address](SimSocket& self) {
    SimNetwork* const listener = self.network_->fabric_.listener_at(address);
    if (!listener) return self.close("connection refused");
    self.peer_ = listener->open_socket(self.traffic_class_, self.machine_);
    self.peer_->peer_ = self.shared_from_this();
    self.write();
  });
}

std::unique_ptr<Pending> SimSocket::call(Packet request, OpenCall call) {
  calls_.emplace(++last_call_, std::move(call));
  send({Message::Kind::request, last_call_, std::move(request)});
  return std::make_unique<CallHandle>(shared_from_this(), last_call_);
}

/// As in TCP, a connection is closed if all of its writes are cancelled and some have yet to leave.
void SimSocket::cancel(uint64_t call) {
  if (calls_.erase(call) == 0 || traffic_class_ != TrafficClass::write) return;
  if (calls_.empty() && !unsent_.empty()) close("nobody wants it any more");
}

void SimSocket::send(Message message) {
  EA_CHECK(message.packet.head.size() <= kMaxHeadBytes);
  EA_CHECK(message.packet.payload.size() <= kMaxPayloadBytes);
  if (closed() || (peer_ && peer_->is_replaced_)) return;
  unsent_.push_back(std::move(message));
  write_soon();
}

bool SimSocket::has_unsent_reply() const {
  return std::ranges::any_of(unsent_, [](auto& m) { return m.kind != Message::Kind::request; });
}

bool SimSocket::is_busy() const {
  const bool is_blocked = !unsent_.empty() && !write_due_;
  const bool has_reply_to_read = traffic_class_ == TrafficClass::read && has_unsent_reply();
  return !calls_.empty() || is_blocked || has_reply_to_read || landing_ || !landing_wait_.empty();
}

bool SimSocket::has_arrived(const InFlight& in_flight) const {
  return in_flight.arrival <= world_.now() &&
         (in_flight.got_through || links_.reaches(remote_machine_, machine_)) &&
         !links_.is_too_large(remote_machine_, machine_, bytes_of(in_flight.message.packet));
}

uint64_t SimSocket::arrived_bytes() const {
  uint64_t bytes = read_bytes_;
  for (const InFlight& in_flight : incoming_) {
    if (!has_arrived(in_flight)) break;
    bytes += bytes_of(in_flight.message.packet);
  }
  return bytes;
}

std::optional<Flow> SimSocket::flow() const {
  constexpr Duration kPacketTime = 10ms;  // A message that takes longer is arriving in pieces.
  if ((calls_.empty() && incoming_.empty()) || address_.empty() || !peer_ || peer_->closed())
    return std::nullopt;
  Flow flow{number_, address_, traffic_class_, predecessor_};
  flow.sent_bytes = peer_->read_bytes_ + peer_->incoming_bytes_;
  const bool is_frozen = world_.now() < links_.frozen_until(remote_machine_);
  flow.acknowledged_bytes = is_frozen ? peer_->read_bytes_ : peer_->arrived_bytes();
  flow.received_bytes = arrived_bytes();
  flow.is_mid_reply = !incoming_.empty() && !has_arrived(incoming_.front()) &&
                      incoming_.front().departure + kPacketTime < world_.now();
  flow.is_peer_full = !unsent_.empty() && flow.acknowledged_bytes == flow.sent_bytes;
  return flow;
}

void SimSocket::dial_successor() {
  if (std::exchange(is_dialing_successor_, true)) return;
  const bool is_answered = links_.can_connect(machine_, remote_machine_);
  const Duration delay = is_answered ? 2 * links_.latency(machine_, remote_machine_)
                                     : world_.random().between(kRetransmitMin, kRetransmitMax);
  later(delay, [is_answered](SimSocket& self) {
    self.is_dialing_successor_ = false;
    if (!is_answered) return self.dial_successor();
    if (self.peer_ && !self.peer_->closed()) self.give_way();
  });
}

/// The reset frees the replies that the peer has queued. Requests that are under way still arrive,
/// however late, as those in the peer's kernel may.
void SimSocket::give_way() {
  peer_->later(links_.latency(machine_, remote_machine_),
               [](SimSocket& peer) { peer.unsent_.clear(); });
  is_replaced_ = true;
  close("its connection was too slow");
}

void SimSocket::slow_down(uint64_t bytes_per_s, Duration pause) {
  crawl_bytes_per_s_ = bytes_per_s;
  crawls_until_ = std::max(crawls_until_, world_.now() + pause);
}

void SimSocket::write_soon() {
  if (closed() || std::exchange(write_due_, true)) return;
  later(world_.random().latency(10us), [](SimSocket& self) {
    self.write_due_ = false;
    self.write();
  });
}

// A payload is copied only here, some time after `send`, so that changing it too early shows.
void SimSocket::write() {
  if (!peer_ || peer_->closed()) return;
  const size_t window_bytes = network_->fabric_.options().window_bytes;
  while (!unsent_.empty() && peer_->incoming_bytes_ < window_bytes) {
    Message message = std::move(unsent_.front());
    unsent_.pop_front();
    Packet& packet = message.packet;
    packet.payload =
        packet.payload.size() ? Buffer::of(std::string(packet.payload.view())) : Buffer();
    world_.trace(checksum(std::as_bytes(std::span(packet.head))));
    const auto& wiretap = network_->fabric_.on_request;
    if (wiretap && message.kind == Message::Kind::request) wiretap(packet.head, machine_);
    Duration queued = links_.time_in_queues(machine_, remote_machine_, bytes_of(packet));
    // The bulk waits in its own connections, so the others wait only for a switch's short queue.
    if (traffic_class_ == TrafficClass::control) queued = std::min<Duration>(queued, 100ms);
    if (traffic_class_ == TrafficClass::write && packet.payload && machine_ != remote_machine_) {
      queued = std::max(queued, links_.writes_held_until(remote_machine_) - world_.now());
    }
    if (crawl_bytes_per_s_ != 0) {
      crawls_until_ = std::max(crawls_until_, world_.now()) +
                      Duration(bytes_of(packet) * std::nano::den / crawl_bytes_per_s_);
      queued = std::max(queued, crawls_until_ - world_.now());
    }
    const Duration latency = links_.latency(machine_, remote_machine_) + queued;
    const bool got_through =
        links_.reaches(machine_, remote_machine_) && world_.random().percent(80);
    peer_->incoming_bytes_ += bytes_of(packet);
    peer_->incoming_.push_back(
        {world_.now(), world_.now() + latency, got_through, std::move(message)});
    peer_->read_soon(latency);
  }
}

void SimSocket::read_soon(Duration delay) {
  if (closed() || std::exchange(read_due_, true)) return;
  later(delay, [](SimSocket& self) {
    self.read_due_ = false;
    self.read();
  });
}

void SimSocket::read() {
  if (incoming_.empty() && !(peer_ && peer_->closed())) return;
  const bool is_here = !incoming_.empty() && incoming_.front().got_through;
  if (!is_here && !links_.reaches(remote_machine_, machine_)) {
    return read_soon(world_.random().between(kRetransmitMin, kRetransmitMax));
  }
  if (incoming_.empty()) return close("connection reset by peer");
  if (links_.is_too_large(remote_machine_, machine_, bytes_of(incoming_.front().message.packet))) {
    // It holds up all that follows it, but for a reset.
    if (peer_->closed()) return close("connection reset by peer");
    return read_soon(world_.random().between(kRetransmitMin, kRetransmitMax));
  }
  if (incoming_.front().arrival > world_.now()) {
    return read_soon(incoming_.front().arrival - world_.now());
  }
  if (!ready_for(incoming_.front().message)) return;

  Message message = std::move(incoming_.front().message);
  incoming_.pop_front();
  incoming_bytes_ -= bytes_of(message.packet);
  read_bytes_ += bytes_of(message.packet);
  if (!peer_->unsent_.empty()) peer_->write_soon();
  if (!incoming_.empty() || peer_->closed()) read_soon(world_.random().latency(2us));
  if (message.kind == Message::Kind::request) {
    take_request(std::move(message));
  } else {
    take_reply(std::move(message));
  }
}

bool SimSocket::ready_for(const Message& message) {
  if (message.kind != Message::Kind::request) return true;
  if (!network_->handler_) return false;
  BufferPool* const pool = network_->write_pool_;
  if (traffic_class_ != TrafficClass::write || !message.packet.payload || !pool || landing_)
    return true;
  if (landing_wait_.empty()) landing_wait_.spawn(wait_for_landing(*pool));
  return false;
}

Task<> SimSocket::wait_for_landing(BufferPool& pool) {
  landing_ = co_await pool.acquire();
  read_soon(world_.random().latency(10us));
}

void SimSocket::take_request(Message message) {
  auto responder = std::make_unique<SocketResponder>(weak_from_this(), message.call);
  Buffer& payload = message.packet.payload;
  if (traffic_class_ == TrafficClass::write && payload) {
    const Buffer landing = std::exchange(landing_, {});
    if (landing.size() < payload.size()) return;
    payload = copy_into(landing, payload);
  }
  network_->handler_(std::move(message.packet), std::move(responder));
}

void SimSocket::take_reply(Message message) {
  auto entry = calls_.extract(message.call);
  if (!entry) return;
  OpenCall& call = entry.mapped();
  if (message.kind == Message::Kind::refusal) return call.done({"the peer dropped the call"});
  Buffer& payload = message.packet.payload;
  if (call.reply_space && payload) {
    if (call.reply_space.size() < payload.size()) return call.done({"the reply does not fit"});
    payload = copy_into(std::exchange(call.reply_space, {}), payload);
  }
  call.done({"", std::move(message.packet)});
}

void SimSocket::close(const std::string& reason) {
  if (closed()) return;
  const auto self = shared_from_this();
  std::exchange(network_, nullptr)->forget(*this);
  landing_wait_.clear();
  landing_ = {};
  unsent_.clear();
  incoming_.clear();
  Duration delay{};
  for (auto& [number, call] : calls_) {
    call.reply_space = {};
    // Calls that are sent again keep their order.
    delay = (is_replaced_ ? delay : Duration()) + world_.random().latency(10us);
    loop_.post(delay, [self, number, reason] {
      auto entry = self->calls_.extract(number);
      if (entry) entry.mapped().done({.error = reason, .was_replaced = self->is_replaced_});
    });
  }
  if (const auto peer = std::exchange(peer_, nullptr)) {
    peer->read_soon(links_.latency(machine_, remote_machine_));
  }
}

}  // namespace epocharray::sim
