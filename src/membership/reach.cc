#include "membership/reach.h"

#include <map>

#include "wire/convert.h"

namespace epocharray {
namespace {

/// A request for no process is refused. That, or any other failure, has come through the link.
Task<> call_on(Loop& loop, Network& network, std::string address, uint32_t& unreached) {
  wire::Request request;
  request.mutable_ping();
  Future<Network::Outcome> outcome(loop);
  const auto pending = network.call(address, Lane::control, {request.SerializeAsString(), Buffer()},
                                    Buffer(), outcome.callback());
  co_await outcome.get();
  --unreached;
}

std::map<std::string, std::string> address_by_machine(const wire::LedgerRecord& record) {
  std::map<std::string, std::string> addresses;
  for (const wire::Member& member : record.members()) {
    // The last, as a machine's first worker has the most connections already.
    addresses[record.seats(static_cast<int>(member.worker()) - 1).machine()] = member.address();
  }
  return addresses;
}

}  // namespace

Task<uint32_t> count_unreached(Context& context, Network& network, const wire::LedgerRecord& record,
                               Duration patience) {
  std::map<std::string, std::string> addresses = address_by_machine(record);
  addresses.erase(context.settings.machine);
  auto unreached = static_cast<uint32_t>(addresses.size());
  TaskGroup calling(context.loop);
  for (const auto& [machine, address] : addresses) {
    calling.spawn(call_on(context.loop, network, address, unreached));
  }
  co_await calling.wait_for(patience);
  context.counters.add(Counter::machines_unreached, unreached);
  // TCP tries ever more seldom, so a connection that hangs now would go on hanging after a cure.
  if (unreached > 0) network.reset();
  co_return unreached;
}

}  // namespace epocharray
