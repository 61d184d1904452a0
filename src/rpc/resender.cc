#include "rpc/resender.h"

#include <algorithm>

namespace epocharray {
namespace {

constexpr int kTicksPerTimeout = 20;
constexpr Duration kLongestTick = std::chrono::milliseconds(250);

/// Whether the request does no harm if it is carried out twice, or after its call has ended.
bool may_be_repeated(const wire::Request& request) {
  return request.has_fetch() || request.has_fetch_parts() || request.has_ping() ||
         request.has_probe() || request.has_watch();
}

bool may_wait_long(const wire::Request& request) {
  return request.has_round() || request.has_steal() || request.has_confirm_commit();
}

}  // namespace

Resender::Resender(Context& context, Network& network, const Roster& roster, WorkerId self,
                   Duration timeout)
    : context_(context),
      network_(network),
      roster_(roster),
      self_(self),
      tick_(std::min(timeout / kTicksPerTimeout, kLongestTick)) {
  if (roster.machines() > 1) scope_.spawn(replace_slow_connections());
}

Task<Network::Outcome> Resender::call(WorkerId peer, TrafficClass traffic_class,
                                      wire::Request& request, Buffer payload, Buffer reply_space) {
  CallNumbers::Call open_call;
  if (!may_be_repeated(request)) {
    CallNumbers& numbers = numbers_[peer];
    numbers.open(open_call, may_wait_long(request));
    request.set_number(open_call.number);
    numbers.report_ended(request);
  } else if (request.has_ping()) {
    // The peer may be keeping a round's decision, which can be large.
    numbers_[peer].report_ended(request);
  }
  TimedCall timed;
  if (!may_wait_long(request) && !request.has_watch() && !roster_.same_machine(peer, self_)) {
    timed.peer = peer;
    timed.traffic_class = traffic_class;
    timed.began = context_.loop.now();
    timed_calls_.push_back(timed);
  }
  for (;;) {
    Packet packet{request.SerializeAsString(), payload};
    packet.is_idempotent = request.has_fetch_parts();
    count(peer, packet);
    Future<Network::Outcome> future(context_.loop);
    const auto pending = network_.call(roster_.member(peer).address, traffic_class,
                                       std::move(packet), reply_space, future.callback());
    Network::Outcome outcome = co_await future.get();
    if (!outcome.was_replaced) {
      count(peer, outcome.reply);
      co_return outcome;
    }
    context_.counters.add(Counter::calls_resent);
    request.set_resends(request.resends() + 1);
  }
}

void Resender::count(WorkerId peer, const Packet& packet) {
  const uint64_t bytes = kFrameHeaderBytes + packet.head.size() + packet.payload.size();
  context_.counters.add(Counter::network_bytes, bytes);
  if (roster_.same_machine(peer, self_)) return;
  context_.counters.add(Counter::network_bytes_between_machines, bytes);
}

std::unique_ptr<Responder> Resender::admit(const wire::Request& request,
                                           std::unique_ptr<Responder> responder) {
  if (request.ended_below() == 0) return responder;
  responder = logs_[request.from()].admit(request, std::move(responder));
  if (!responder) context_.counters.add(Counter::repeats_dropped);
  return responder;
}

std::optional<Holdup> Resender::longest_holdup() const {
  if (timed_calls_.empty()) return std::nullopt;
  const TimedCall& oldest = timed_calls_.front();
  Holdup holdup{oldest.peer, Holdup::Part::disk, context_.loop.now() - oldest.began};
  if (oldest.traffic_class == TrafficClass::control) holdup.part = Holdup::Part::worker;
  if (judge_.is_backed_up(roster_.member(oldest.peer).address, oldest.traffic_class)) {
    holdup.part = Holdup::Part::link;
  }
  return holdup;
}

Task<> Resender::replace_slow_connections() {
  const std::span<const Roster::Member> here = roster_.members_on(roster_.member(self_).machine);
  for (;;) {
    co_await sleep(context_.loop, tick_);
    std::vector<Flow> flows = network_.flows();
    std::erase_if(flows, [&](const Flow& flow) {
      return std::ranges::count(here, flow.address, &Roster::Member::address) > 0;
    });
    for (const uint64_t connection : judge_.judge(flows)) {
      context_.counters.add(Counter::connections_replaced);
      network_.replace(connection);
    }
  }
}

}  // namespace epocharray
