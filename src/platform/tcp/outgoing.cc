#include "platform/tcp/outgoing.h"

#include <fmt/format.h>

#include <map>

namespace epocharray::tcp {
namespace {

constexpr size_t kMaxIdleCallSlots = 7;

}  // namespace

struct Outgoing::Call final : Pending, Recycled {
  ~Call() override {
    if (connection) connection->cancel(*this);
  }

  /// Null once the call has its outcome.
  Outgoing* connection = nullptr;
  uint64_t id = 0;
  SendQueue::Ticket ticket = 0;
  Buffer reply_space;
  bool is_reply_arriving = false;  ///< Whether the reader has that space.
  std::function<void(Network::Outcome)> done;
  /// A failure is reported from a timer, as whoever caused it may still be on the stack.
  std::unique_ptr<Pending> failure;
};

Outgoing::Outgoing(RealLoop& loop, Owner& owner, std::string address, TrafficClass traffic_class,
                   size_t stripe, uint64_t number)
    : Connection(loop, traffic_class),
      loop_(loop),
      owner_(owner),
      address_(std::move(address)),
      stripe_(stripe),
      number_(number),
      creation_time_(loop.now()) {}

Task<> Outgoing::connect(Dialer& dialer) {
  try {
    attach(co_await dialer.dial(address_, traffic_class()));
    resume_reading();
  } catch (const DialError& error) {
    // Close from a timer, since closing destroys this task.
    closing_ = loop_.after({}, [this, reason = std::string(error.what())] { close(reason); });
  }
}

void Outgoing::succeed(const Outgoing& predecessor, ProvenSocket socket) {
  predecessor_ = predecessor.number();
  attach(std::move(socket));
  resume_reading();
}

void Outgoing::dial_successor(Dialer& dialer) {
  if (dialing_.empty() && !closing_) dialing_.spawn(connect_successor(dialer));
}

Task<> Outgoing::connect_successor(Dialer& dialer) {
  try {
    const ProvenSocket successor = co_await dialer.dial(address_, traffic_class());
    closing_ = loop_.after({}, [this, successor] { give_way_to(successor); });
  } catch (const DialError&) {
    // If the peer has died, this connection fails by itself.
  }
}

void Outgoing::give_way_to(ProvenSocket successor) {
  if (is_closed()) return;
  const auto keep_alive = shared_from_this();
  is_replaced_ = true;
  close("its connection was too slow");
  owner_.on_successor(*this, std::move(successor));
}

std::optional<Flow> Outgoing::flow() const {
  Flow flow{number_, address_, traffic_class(), predecessor_};
  if (!is_open() || !socket().measure_flow(flow)) return std::nullopt;
  flow.is_mid_reply = is_receiving() && socket().unread_bytes() == 0;
  return flow;
}

std::unique_ptr<Pending> Outgoing::call(Packet request, Buffer reply_space,
                                        std::function<void(Network::Outcome)> done) {
  auto call = std::make_unique<Call>();
  call->connection = this;
  call->id = ++last_call_;
  call->ticket = send(FrameKind::request, call->id, std::move(request));
  // Blocks come in bursts, which the I/O threads read while the program goes on.
  const bool moves_block =
      traffic_class() == TrafficClass::write || reply_space.size() > kSmallReplyBytes;
  if (is_open() && !moves_block) socket().borrow();
  call->reply_space = std::move(reply_space);
  call->done = std::move(done);
  calls_.emplace(call->id, call.get());
  if (!std::exchange(busy_, true)) owner_.on_busy(*this);
  return call;
}

Outgoing::Call* Outgoing::find_call(uint64_t id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : found->second;
}

void Outgoing::detach(Call& call) {
  calls_.erase(call.id);
  call.connection = nullptr;
  call.reply_space = {};
}

void Outgoing::cancel(Call& call) {
  withdraw(call.ticket);
  if (call.is_reply_arriving) drop_payload_of(call.id);
  detach(call);
  // A write that has begun to leave would keep its buffer for as long as the peer takes no bytes.
  if (calls_.empty() && traffic_class() == TrafficClass::write && !is_done_through(last_ticket())) {
    return close("nobody wants it any more");
  }
  report_if_idle();
}

void Outgoing::fail(Call& call, const std::string& reason) {
  detach(call);
  call.failure = loop_.after(
      {}, [done = std::move(call.done), error = fmt::format("{}: {}", address_, reason),
           was_replaced = is_replaced_] { done({.error = error, .was_replaced = was_replaced}); });
}

void Outgoing::report_if_idle() {
  if (is_closed() || !busy_ || !calls_.empty()) return;
  if (!is_open()) return close("nobody wants it any more");
  busy_ = false;
  // One burst of calls to each of a thousand peers would otherwise leave megabytes of tables.
  if (calls_.capacity() > kMaxIdleCallSlots) calls_.rehash(0);
  owner_.on_idle(*this);
}

bool Outgoing::place_payload(const FrameHeader& header) {
  Call* call = find_call(header.call);
  // A second reply to a call must not land in its space after the first was handed over.
  if (!call || call->is_reply_arriving) {
    skip_payload();
  } else if (!call->reply_space) {
    receive_payload_on_heap();
  } else if (header.payload_bytes <= call->reply_space.size()) {
    call->is_reply_arriving = true;
    receive_payload_into(call->reply_space);
  } else {
    fail(*call, "its reply is larger than the space for it");
    skip_payload();
  }
  return true;
}

void Outgoing::on_frame(const FrameHeader& header, Packet packet) {
  if (header.kind == FrameKind::request) return close("it sent a request in place of a reply");
  if (Call* call = find_call(header.call); call && header.kind == FrameKind::failure) {
    fail(*call, packet.head);
  } else if (call) {
    detach(*call);
    std::exchange(call->done, nullptr)({.reply = std::move(packet)});
  }
  report_if_idle();
}

void Outgoing::on_closed(const std::string& reason) {
  dialing_.clear();
  // Oldest first, so that calls which are sent again keep their order.
  const std::map<uint64_t, Call*> calls(calls_.begin(), calls_.end());
  for (const auto& [id, call] : calls) fail(*call, reason);
  owner_.on_closed(*this);
}

}  // namespace epocharray::tcp
