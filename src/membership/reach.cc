#include "membership/reach.h"

#include <map>

#include "membership/patience.h"

namespace epocharray {
namespace {

/// The ping names no process, and so is refused. But even a refusal shows that the link works.
Task<> call_on(Loop& loop, Network& network, std::string address, std::set<std::string>& silent) {
  wire::Request request;
  request.mutable_ping();
  Future<Network::Outcome> outcome(loop);
  const auto pending = network.call(address, Lane::control, {request.SerializeAsString(), Buffer()},
                                    Buffer(), outcome.callback());
  co_await outcome.get();
  silent.erase(address);
}

std::set<std::string> one_on_each_machine(const wire::LedgerRecord& record,
                                          const std::string& own_machine) {
  std::map<std::string, std::string> by_machine;
  for (const wire::Member& member : record.members()) {
    // The last, as a machine's first worker has the most connections already.
    by_machine[seat_of(record, member).machine()] = member.address();
  }
  by_machine.erase(own_machine);
  std::set<std::string> addresses;
  for (const auto& [machine, address] : by_machine) addresses.insert(address);
  return addresses;
}

}  // namespace

Task<std::set<std::string>> find_silent_machines(Context& context, Network& network,
                                                 const wire::LedgerRecord& record) {
  return find_silent(context, network, one_on_each_machine(record, context.settings.machine),
                     shortest_window(record, context.settings) / 3);
}

Task<std::set<std::string>> find_silent(Context& context, Network& network,
                                        std::set<std::string> addresses, Duration patience) {
  std::set<std::string> silent = addresses;
  TaskGroup calling(context.loop);
  for (const std::string& address : addresses) {
    calling.spawn(call_on(context.loop, network, address, silent));
  }
  co_await calling.wait_for(patience);
  context.counters.add(Counter::machines_unreached, silent.size());
  // TCP tries ever more seldom, so a connection that hangs now would go on hanging after a cure.
  if (!silent.empty()) network.reset();
  co_return silent;
}

}  // namespace epocharray
