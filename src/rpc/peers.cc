#include "rpc/peers.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace epocharray {
namespace {

constexpr int kTicksPerTimeout = 20;
constexpr int kTicksBeforePing = 2;
/// A peer that answers pings but nothing else may only be overloaded, so it gets much longer.
constexpr int kTimeoutsForProgress = 12;
/// A dead machine is found by its neighbours in the tree. Silence on any other link can only add
/// news of a partial partition. A large job has so many links that one of them is bound to stall
/// now and then, so those links get longer.
constexpr int kTimeoutsForOneOfManyLinks = 3;
constexpr int kFewMachines = 16;
constexpr size_t kPaddingBytes = 16 << 10;

TrafficClass traffic_class_of(const wire::Request& request) {
  if (request.ping().on_write_traffic_class()) return TrafficClass::write;
  if (request.has_write() || request.has_accumulate() || request.has_write_parts())
    return TrafficClass::write;
  if (request.has_fetch() || request.has_read_back() || request.has_fetch_parts() ||
      request.has_get_snapshot())
    return TrafficClass::read;
  return TrafficClass::control;
}

/// None for the calls whose time says little about the peer's speed.
std::optional<CallTimes::Kind> timed_kind_of(const wire::Request& request) {
  if (request.has_write()) return CallTimes::Kind::write;
  if (request.has_fetch_parts()) return CallTimes::Kind::small_read;
  const wire::Fetch::Mode mode = request.fetch().mode();
  // A relay's answer waits for its own fetch.
  if (request.has_fetch() && mode != wire::Fetch::RELAY && mode != wire::Fetch::TREE)
    return CallTimes::Kind::read;
  return std::nullopt;
}

/// The answer to a heartbeat shows that the peer is there, but not that it gets any work done.
bool is_heartbeat(const wire::Request& request) {
  return request.has_ping() || request.has_probe();
}

bool waits_for_program(const wire::Request& request) {
  return request.has_watch() || request.has_round() || request.has_steal();
}

/// The peer's program may take any time. A confirmation waits for the peer's disk, which the peer
/// itself watches. A heartbeat has its own deadline.
bool may_wait_for_ever(const wire::Request& request) {
  return waits_for_program(request) || request.has_confirm_commit() || is_heartbeat(request);
}

class OwnResponder : public Responder {
 public:
  explicit OwnResponder(std::function<void(Network::Outcome)> done) : done_(std::move(done)) {}
  void reply(Packet packet) override { done_({.reply = std::move(packet)}); }

 private:
  std::function<void(Network::Outcome)> done_;
};

Payload verified(Packet& packet, uint32_t expected) {
  Payload payload = packet.received_checksum
                        ? Payload{std::move(packet.payload), *packet.received_checksum}
                        : Payload::of(std::move(packet.payload));
  if (payload.checksum != expected) throw Malformed("payload: its checksum is wrong");
  return payload;
}

}  // namespace

Payload Payload::of(Buffer bytes) {
  const uint32_t sum = bytes.size() == 0 ? 0 : epocharray::checksum(bytes.span());
  return {std::move(bytes), sum};
}

Payload Payload::padding() { return of(Buffer::of(std::string(kPaddingBytes, '\0'))); }

Incoming Incoming::parse(Packet packet, std::unique_ptr<Responder> responder) {
  auto request = wire::parse<wire::Request>(packet.head);
  Payload payload = verified(packet, request.payload_checksum());
  return {std::move(request), std::move(payload), std::move(responder)};
}

Incoming::Incoming(wire::Request request, Payload payload, std::unique_ptr<Responder> responder)
    : request_(std::move(request)),
      payload_(std::move(payload)),
      responder_(std::move(responder)) {}

Incoming::~Incoming() {
  if (!responder_) return;
  wire::Reply late;
  late.set_late(true);
  reply(std::move(late));
}

void Incoming::count_in(Counters& counters) {
  if (std::exchange(counters_, &counters) != nullptr) return;
  counters.add(Counter::bytes_served_to_machines, payload_.bytes.size());
}

void Incoming::reply(wire::Reply reply, Payload payload) {
  if (counters_ != nullptr) counters_->add(Counter::bytes_served_to_machines, payload.bytes.size());
  reply.set_generation(request_.generation());
  reply.set_epoch(request_.epoch());
  reply.set_payload_checksum(payload.checksum);
  std::exchange(responder_, nullptr)->reply({reply.SerializeAsString(), std::move(payload.bytes)});
}

Peers::Peers(Context& context, Network& network, const Roster& roster, WorkerId self, Stamp stamp,
             Duration timeout, Abort abort, Handler handle_own)
    : context_(context),
      roster_(roster),
      self_(self),
      stamp_(stamp),
      timeout_(timeout),
      abort_(std::move(abort)),
      handle_own_(std::move(handle_own)),
      resender_(context, network, roster, self, timeout),
      health_(roster.size()),
      never_(context.loop) {
  scope_.spawn(monitor());
}

Task<Answer> Peers::call(WorkerId peer, wire::Request request, Payload payload,
                         Buffer reply_space) {
  if (!roster_.contains(peer)) throw Malformed("reference to a worker that is no member");
  const Stamp stamp = stamp_;
  request.set_generation(raw(stamp.generation));
  request.set_epoch(raw(stamp.epoch));
  request.set_to(roster_.member(peer).process);
  request.set_from(raw(self_));
  request.set_payload_checksum(payload.checksum);

  Network::Outcome outcome;
  if (peer == self_) {
    outcome = co_await call_self(std::move(request), std::move(payload));
  } else {
    outcome = co_await call_remote(peer, request, std::move(payload.bytes), std::move(reply_space));
  }
  try {
    if (outcome.error.empty()) {
      auto head = wire::parse<wire::Reply>(outcome.reply.head);
      if (Stamp{Generation{head.generation()}, Epoch{head.epoch()}} != stamp) {
        throw Malformed("reply: it belongs to another epoch");
      }
      Payload bytes = verified(outcome.reply, head.payload_checksum());
      // After a late reply, news of the commit is on its way here, and will cancel the caller.
      if (!head.late()) co_return Answer{std::move(head), std::move(bytes)};
    }
  } catch (const Malformed& error) {
    outcome.error = error.what();
  }
  if (!outcome.error.empty()) {
    Cause cause = suspicion(peer, "was lost (" + outcome.error + ")");
    cause.was_disconnected = true;
    abort_(std::move(cause));
  }
  for (;;) co_await never_.wait();
}

Task<> Peers::tell(WorkerId peer, wire::Request request, Payload payload) {
  co_await call(peer, std::move(request), std::move(payload), Buffer());
}

Task<Network::Outcome> Peers::call_self(wire::Request request, Payload payload) {
  Future<Network::Outcome> outcome(context_.loop);
  handle_own_(
      {std::move(request), std::move(payload), std::make_unique<OwnResponder>(outcome.callback())});
  co_return co_await outcome.get();
}

Task<Network::Outcome> Peers::call_remote(WorkerId peer, wire::Request& request, Buffer payload,
                                          Buffer reply_space) {
  const TrafficClass traffic_class = traffic_class_of(request);
  const auto traffic_class_index = static_cast<size_t>(traffic_class);
  const int urgent = may_wait_for_ever(request) ? 0 : 1;
  Health& health = health_[roster_.rank_of(peer)];
  ++health.open_calls;
  health.urgent_calls[traffic_class_index] += urgent;
  const int machine = roster_.member(peer).machine;
  const bool is_timed = !roster_.same_machine(peer, self_) && !waits_for_program(request);
  if (is_timed) machine_waits_.begin(machine);
  std::optional<CallTimes::Timer> timer;
  if (const auto kind = timed_kind_of(request); kind && is_timed)
    timer.emplace(call_times_, machine, *kind);
  const Finally close([&] {
    if (is_timed) machine_waits_.end(machine);
    --health.open_calls;
    health.urgent_calls[traffic_class_index] -= urgent;
  });

  Network::Outcome outcome = co_await resender_.call(peer, traffic_class, request,
                                                     std::move(payload), std::move(reply_space));
  if (timer) timer->note_answer();
  health.silent_ticks = 0;
  if (!is_heartbeat(request)) health.stalled_ticks[traffic_class_index] = 0;
  co_return outcome;
}

std::optional<Holdup> Peers::longest_holdup() const {
  std::optional<Holdup> holdup = resender_.longest_holdup();
  if (holdup && holdup->part == Holdup::Part::disk &&
      health_[roster_.rank_of(holdup->peer)].silent_ticks > 2 * kTicksBeforePing) {
    holdup->part = Holdup::Part::worker;
  }
  return holdup;
}

void Peers::connect_for_writes(WorkerId replica) {
  if (replica == self_ || !roster_.contains(replica)) return;
  if (std::exchange(health_[roster_.rank_of(replica)].is_connected_for_writes, true)) return;
  wire::Request request;
  request.mutable_ping()->set_on_write_traffic_class(true);
  scope_.spawn(tell(replica, std::move(request)));
}

Task<WorkerId> Peers::watch(WorkerId neighbour) {
  wire::Request request;
  request.mutable_watch();
  health_[roster_.rank_of(neighbour)].is_neighbour = true;
  const Answer answer = co_await call(neighbour, std::move(request));
  co_return WorkerId{static_cast<uint16_t>(answer.head.silent_worker())};
}

Task<> Peers::monitor() {
  const Duration tick = timeout_ / kTicksPerTimeout;
  for (;;) {
    co_await sleep(context_.loop, tick);
    for (int rank = 0; rank < roster_.size(); ++rank) {
      examine(roster_.members()[rank].id, health_[rank]);
    }
  }
}

void Peers::examine(WorkerId peer, Health& health) {
  const double timeout_s = std::chrono::duration<double>(timeout_).count();
  health.silent_ticks = health.open_calls > 0 ? health.silent_ticks + 1 : 0;
  if (health.silent_ticks >= kTicksBeforePing && !health.pinging) scope_.spawn(ping(peer));
  const int timeouts =
      health.is_neighbour || roster_.machines() <= kFewMachines ? 1 : kTimeoutsForOneOfManyLinks;
  if (health.silent_ticks > kTicksBeforePing + timeouts * kTicksPerTimeout) {
    abort_(suspicion(peer, fmt::format("was silent for {} s", timeouts * timeout_s)));
  }
  for (size_t traffic_class = 0; traffic_class < health.urgent_calls.size(); ++traffic_class) {
    int& stalled = health.stalled_ticks[traffic_class];
    stalled = health.urgent_calls[traffic_class] > 0 ? stalled + 1 : 0;
    if (stalled == kTicksPerTimeout && !roster_.same_machine(self_, peer)) {
      scope_.spawn(probe(peer));
    }
    if (stalled > kTimeoutsForProgress * kTicksPerTimeout) {
      abort_(suspicion(
          peer, fmt::format("answered no request for {} s", kTimeoutsForProgress * timeout_s)));
    }
  }
}

Task<> Peers::ping(WorkerId peer) {
  Health& health = health_[roster_.rank_of(peer)];
  wire::Request request;
  request.mutable_ping();
  health.pinging = true;
  co_await call(peer, std::move(request));
  health.pinging = false;
}

/// Sends a padded request, to tell a link that loses large packets from a peer that is only busy. A
/// busy peer answers the probe at once. On a bad link the probe holds up the pings behind it, so
/// the peer is suspected of silence. That happens long before the workers that are only waiting for
/// this worker would suspect this worker.
Task<> Peers::probe(WorkerId peer) {
  wire::Request request;
  request.mutable_probe();
  return tell(peer, std::move(request), Payload::padding());
}

Cause Peers::suspicion(WorkerId peer, const std::string& what) const {
  return {ErrorKind::epoch_aborted,
          fmt::format("{} {}, says {}", roster_.describe(peer), what, context_.settings.name),
          peer};
}

}  // namespace epocharray
