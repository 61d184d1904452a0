#include "cluster/membership/reach.h"

#include <map>

#include "cluster/membership/timeouts.h"

namespace epocharray {
namespace {

using std::chrono::milliseconds;

constexpr int kTriesPerProbe = 8;
/// Bursts of a megabyte show the bandwidth. Single probes follow, since TCP repairs most losses
/// within a burst at once, and takes longer than the limit only for a last packet.
constexpr int kBursts = 3;
constexpr int kProbesPerBurst = 64;
constexpr int kSingleProbes = 64;
constexpr Duration kLongestTrip = milliseconds(200);

/// Returns once `address` has answered. A try may fail although the link works, as when the other
/// worker breaks its connections between two generations.
Task<> probe_until_answered(Loop& loop, Network& network, std::string address, wire::Probe probe,
                            Duration timeout) {
  const Payload padding = Payload::padding();
  wire::Request request;
  *request.mutable_probe() = std::move(probe);
  request.set_payload_checksum(padding.checksum);
  for (;;) {
    Future<Network::Outcome> future(loop);
    const auto pending =
        network.call(address, TrafficClass::control, {request.SerializeAsString(), padding.bytes},
                     Buffer(), future.callback());
    const Network::Outcome outcome = co_await future.get();
    if (outcome.error.empty()) co_return;
    co_await sleep(loop, timeout / kTriesPerProbe);
  }
}

Task<> try_link(Loop& loop, Network& network, std::string address, Duration timeout,
                std::set<std::string>& silent) {
  wire::Probe probe;
  probe.set_call_back(network.address());
  probe.set_timeout_ms(std::chrono::ceil<milliseconds>(timeout).count());
  co_await probe_until_answered(loop, network, address, std::move(probe), timeout);
  silent.erase(address);
}

std::set<std::string> one_on_each_machine(const wire::LedgerRecord& record,
                                          const std::string& own_machine) {
  std::map<std::string, std::string> by_machine;
  for (const wire::Member& member : record.members()) {
    // The last member wins, because a machine's first worker has the most connections already.
    by_machine[member_identity(record, member).machine()] = member.address();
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
                                        std::set<std::string> addresses, Duration timeout) {
  std::set<std::string> silent = addresses;
  TaskGroup calling(context.loop);
  for (const std::string& address : addresses) {
    calling.spawn(try_link(context.loop, network, address, timeout, silent));
  }
  co_await calling.wait_for(timeout);
  context.counters.add(Counter::machines_unreached, silent.size());
  // TCP retransmits at ever longer intervals, so a connection that hangs now would go on hanging
  // after the link has been repaired.
  if (!silent.empty()) network.reset();
  co_return silent;
}

Task<bool> is_link_fit(Loop& loop, Network& network, const wire::LedgerRecord& record) {
  if (record.members().empty()) co_return false;
  const std::string address =
      record.members(static_cast<int>(loop.random() % record.members().size())).address();
  // The first burst also connects, and opens the window.
  for (int trip = 0; trip < kBursts + kSingleProbes; ++trip) {
    const Duration limit = (trip == 0 ? 4 : 1) * kLongestTrip;
    TaskGroup probes(loop);
    for (int probe = 0; probe < (trip < kBursts ? kProbesPerBurst : 1); ++probe)
      probes.spawn(probe_until_answered(loop, network, address, {}, limit));
    const bool is_over = co_await probes.wait_for(limit);
    if (is_over) continue;
    network.reset();  // What is left of the burst would hold up the next call.
    co_return false;
  }
  co_return true;
}

std::vector<uint64_t> processes_at(const std::set<std::string>& addresses,
                                   const wire::LedgerRecord& record) {
  std::vector<uint64_t> processes;
  for (const wire::Member& member : record.members()) {
    if (addresses.contains(member.address())) processes.push_back(member.process());
  }
  return processes;
}

void ProbeServer::answer(Incoming probe) {
  if (probe.request().probe().call_back().empty()) return probe.reply({}, probe.take_payload());
  scope_.spawn(call_back_and_answer(std::move(probe)));
}

/// Gives up at the same time as the prober does, so that the next probe does not use a connection
/// that hangs.
Task<> ProbeServer::call_back_and_answer(Incoming probe) {
  const wire::Probe& asked = probe.request().probe();
  const Duration timeout = milliseconds(asked.timeout_ms());
  TaskGroup calling(loop_);
  calling.spawn(probe_until_answered(loop_, network_, asked.call_back(), wire::Probe(), timeout));
  const bool answered = co_await calling.wait_for(timeout);
  if (!answered) co_return probe.refuse();
  probe.reply({}, probe.take_payload());
}

}  // namespace epocharray
