#include "cluster/health/timed_transfer.h"

#include "cluster/health/judge.h"
#include "rpc/peers.h"

namespace epocharray::health {
namespace {

using namespace std::chrono_literals;

constexpr int kTrips = 32;

Payload zeros() { return Payload::of(Buffer::of(std::string(kTransferBytes, '\0'))); }

/// A round trip that fails lasts as long as any caller waits.
Task<> echo(Loop& loop, Network& network, const std::string& address, const Payload& payload) {
  wire::Request request;
  request.mutable_probe();
  request.set_payload_checksum(payload.checksum);
  Future<Network::Outcome> future(loop);
  // Heartbeats must not wait behind these bytes.
  const auto pending =
      network.call(address, TrafficClass::read, {request.SerializeAsString(), payload.bytes},
                   Buffer(), future.callback());
  const Network::Outcome outcome = co_await future.get();
  if (outcome.was_replaced) co_return co_await echo(loop, network, address, payload);
  if (!outcome.error.empty()) co_await sleep(loop, kLongestTransfer);
}

Task<> echo_in_turn(Loop& loop, Network& network, const std::string& address, int& trips) {
  const Payload payload = zeros();
  while (trips < kTrips) {
    ++trips;
    co_await echo(loop, network, address, payload);
  }
}

Task<Duration> time_burst(Loop& loop, Network& network, const std::string& address,
                          const Payload& payload, int trips) {
  const Time began = loop.now();
  TaskGroup burst(loop);
  for (int trip = 0; trip < trips; ++trip) burst.spawn(echo(loop, network, address, payload));
  co_await burst.wait_for(kLongestTransfer);
  co_return loop.now() - began;
}

float bytes_per_s(int trips, Duration taken) {
  return static_cast<float>(2 * kTransferBytes * trips) /
         std::chrono::duration<float>(taken + Duration(1)).count();
}

}  // namespace

Duration period_of(const Settings& settings) {
  return std::max<Duration>(1s, Duration(settings.failure_timeout) / (kStrikesForRemoval - 1));
}

Task<float> time_transfer(Context& context, Network& network, std::string address) {
  context.counters.add(Counter::links_timed);
  const Time began = context.loop.now();
  int trips = 0;
  TaskGroup transfer(context.loop);
  transfer.spawn(echo_in_turn(context.loop, network, address, trips));
  co_await transfer.wait_for(kLongestTransfer);
  co_return bytes_per_s(trips, context.loop.now() - began);
}

Task<float> time_bandwidth(Context& context, Network& network, std::string address) {
  const Payload payload = zeros();
  int trips = 1;
  Duration taken = co_await time_burst(context.loop, network, address, payload, trips);
  while (trips < kMostTripsAtOnce && taken <= kLongestBurstToDouble) {
    trips *= 2;
    taken = co_await time_burst(context.loop, network, address, payload, trips);
  }
  // One late answer spoils a burst, so a short one is repeated.
  if (taken <= kLongestBurstToDouble) {
    const Duration again = co_await time_burst(context.loop, network, address, payload, trips);
    taken = std::min(taken, again);
  }
  co_return bytes_per_s(trips, taken);
}

}  // namespace epocharray::health
