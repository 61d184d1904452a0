#include "platform/tcp/incoming.h"

namespace epocharray::tcp {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxHeldReplies = 32;  // The writes of one extent.
constexpr size_t kMaxHeldBytes = 256 << 10;
/// On a faster link the hold would add noticeable latency, and its timer would cost about what it
/// saves.
constexpr Duration kLongRoundTrip = 500us;

/// How long a reply may be held. Replies to writes are held much longer than replies to reads: a
/// thread may be waiting for a read but seldom for a write, and a burst of writes takes longer to
/// arrive.
Duration hold_for(TrafficClass traffic_class, Duration round_trip) {
  if (traffic_class == TrafficClass::control || round_trip < kLongRoundTrip) return {};
  return traffic_class == TrafficClass::read ? std::min<Duration>(round_trip / 2, 1ms)
                                             : std::min<Duration>(round_trip * 12, 24ms);
}

class TcpResponder final : public Responder, public Recycled {
 public:
  TcpResponder(std::weak_ptr<Incoming> connection, uint64_t call)
      : connection_(std::move(connection)), call_(call) {}
  ~TcpResponder() override {
    if (!connection_.expired()) answer(FrameKind::failure, {.head = "it refused the request"});
  }

  void reply(Packet packet) override { answer(FrameKind::reply, std::move(packet)); }

 private:
  void answer(FrameKind kind, Packet packet) {
    if (const auto connection = std::exchange(connection_, {}).lock()) {
      connection->answer(kind, call_, std::move(packet));
    }
  }

  std::weak_ptr<Incoming> connection_;
  uint64_t call_;
};

}  // namespace

Incoming::Incoming(RealLoop& loop, const Service& service, ProvenSocket proven,
                   TrafficClass traffic_class)
    : Connection(loop, traffic_class),
      service_(service),
      longest_hold_(
          service.reply_hold.value_or(hold_for(traffic_class, proven.socket->least_round_trip()))) {
  attach(std::move(proven));
}

void Incoming::answer(FrameKind kind, uint64_t call, Packet packet) {
  --open_requests_;
  ++held_replies_;
  held_bytes_ += packet.payload.size();
  queue(kind, call, std::move(packet));
  const bool expects_more = open_requests_ > 0 || is_receiving();
  if (longest_hold_ == Duration::zero() || !expects_more || held_replies_ >= kMaxHeldReplies ||
      held_bytes_ >= kMaxHeldBytes) {
    return release_replies();
  }
  if (!hold_timer_) hold_timer_ = loop().after(longest_hold_, [this] { release_replies(); });
}

void Incoming::release_replies() {
  held_replies_ = held_bytes_ = 0;
  hold_timer_.reset();
  send_queued();
}

bool Incoming::place_payload(const FrameHeader& header) {
  BufferPool* pool = service_.write_pool;
  if (traffic_class() != TrafficClass::write) {
    receive_payload_on_heap();
  } else if (!pool || header.payload_bytes > pool->buffer_bytes()) {
    skip_payload();
  } else if (const Buffer buffer = pool->try_acquire()) {
    receive_payload_into(buffer);
  } else {
    return false;
  }
  return true;
}

Task<> Incoming::wait_for_buffer(BufferPool& pool) {
  const Buffer buffer = co_await pool.acquire();
  receive_payload_into(buffer);
  resume_reading();
}

void Incoming::on_new_write_pool() {
  if (waiting_.empty()) return;
  waiting_.clear();
  resume_reading();
}

void Incoming::on_frame(const FrameHeader& header, Packet packet) {
  if (header.kind != FrameKind::request) return close("it sent a reply in place of a request");
  if (packet.payload.size() != header.payload_bytes) {
    send(FrameKind::failure, header.call, {.head = "it has no buffer for such a write"});
    return;
  }
  ++open_requests_;
  service_.handler(std::move(packet),
                   std::make_unique<TcpResponder>(
                       std::static_pointer_cast<Incoming>(shared_from_this()), header.call));
}

void Incoming::on_closed(const std::string& /*reason*/) {
  waiting_.clear();
  service_.on_closed(*this);
}

}  // namespace epocharray::tcp
