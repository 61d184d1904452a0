#include "cluster/health/timed_transfer.h"

#include "cluster/health/judge.h"
#include "rpc/peers.h"

namespace epocharray::health {
namespace {

using namespace std::chrono_literals;

constexpr int kTrips = 32;
constexpr Duration kTimeLimit = 480ms;

Task<> echo(Loop& loop, Network& network, const std::string& address, int& trips) {
  const Payload payload = Payload::of(Buffer::of(std::string(kTransferBytes, '\0')));
  wire::Request request;
  request.mutable_probe();
  request.set_payload_checksum(payload.checksum);
  while (trips < kTrips) {
    ++trips;
    Future<Network::Outcome> future(loop);
    // Heartbeats must not wait behind these bytes.
    const auto pending =
        network.call(address, TrafficClass::read, {request.SerializeAsString(), payload.bytes},
                     Buffer(), future.callback());
    const Network::Outcome outcome = co_await future.get();
    if (!outcome.error.empty()) co_await sleep(loop, kTimeLimit);
  }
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
  transfer.spawn(echo(context.loop, network, address, trips));
  co_await transfer.wait_for(kTimeLimit);
  const std::chrono::duration<float> taken = context.loop.now() - began + Duration(1);
  co_return static_cast<float>(2 * kTransferBytes * trips) / taken.count();
}

}  // namespace epocharray::health
