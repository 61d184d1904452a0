#include "cluster/membership/reach.h"

#include <map>

#include "cluster/membership/patience.h"

namespace epocharray {
namespace {

using std::chrono::milliseconds;

constexpr int kTriesPerProbe = 8;

/// Returns once `address` has answered. A try may fail although the link works, as when the other
/// worker breaks its connections between two generations.
Task<> probe_until_answered(Loop& loop, Network& network, std::string address, wire::Probe probe,
                            Duration patience) {
  const Payload padding = Payload::padding();
  wire::Request request;
  *request.mutable_probe() = std::move(probe);
  request.set_payload_checksum(padding.checksum);
  for (;;) {
    Future<Network::Outcome> future(loop);
    const auto pending =
        network.call(address, Lane::control, {request.SerializeAsString(), padding.bytes}, Buffer(),
                     future.callback());
    const Network::Outcome outcome = co_await future.get();
    if (outcome.error.empty()) co_return;
    co_await sleep(loop, patience / kTriesPerProbe);
  }
}

Task<> try_link(Loop& loop, Network& network, std::string address, Duration patience,
                std::set<std::string>& silent) {
  wire::Probe probe;
  probe.set_call_back(network.address());
  probe.set_patience_ms(std::chrono::ceil<milliseconds>(patience).count());
  co_await probe_until_answered(loop, network, address, std::move(probe), patience);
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
    calling.spawn(try_link(context.loop, network, address, patience, silent));
  }
  co_await calling.wait_for(patience);
  context.counters.add(Counter::machines_unreached, silent.size());
  // TCP tries ever more seldom, so a connection that hangs now would go on hanging after a cure.
  if (!silent.empty()) network.reset();
  co_return silent;
}

void ProbeServer::answer(Incoming probe) {
  if (probe.request().probe().call_back().empty()) return probe.reply({}, probe.take_payload());
  scope_.spawn(call_back_and_answer(std::move(probe)));
}

/// It gives up when the prober does, so that the next probe is not left to a connection that hangs.
Task<> ProbeServer::call_back_and_answer(Incoming probe) {
  const wire::Probe& asked = probe.request().probe();
  const Duration patience = milliseconds(asked.patience_ms());
  TaskGroup calling(loop_);
  calling.spawn(probe_until_answered(loop_, network_, asked.call_back(), wire::Probe(), patience));
  const bool answered = co_await calling.wait_for(patience);
  if (!answered) co_return probe.refuse();
  probe.reply({}, probe.take_payload());
}

}  // namespace epocharray
