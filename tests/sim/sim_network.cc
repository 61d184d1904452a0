#include "sim/sim_network.h"

#include <fmt/format.h>

#include <algorithm>

namespace epocharray::sim {

using namespace std::chrono_literals;

constexpr uint64_t kRepeatedOneIn = 8;

SimNetwork* Fabric::listener_at(const std::string& address) const {
  const auto found = listeners_.find(address);
  return found == listeners_.end() ? nullptr : found->second;
}

SimNetwork::SimNetwork(Fabric& fabric, SimLoop& loop, MachineId machine, uint64_t port)
    : fabric_(fabric),
      loop_(loop),
      machine_(machine),
      address_(fmt::format("m{}:{}", static_cast<int>(machine), port)) {
  EA_CHECK(fabric_.listeners_.emplace(address_, this).second);
  fabric_.machine_of_[address_] = machine;
}

SimNetwork::~SimNetwork() {
  reset();
  fabric_.listeners_.erase(address_);
}

void SimNetwork::serve(Handler handler) {
  handler_ = std::move(handler);
  for (const auto& socket : sockets_) socket->read_soon();
}

std::unique_ptr<Pending> SimNetwork::call(const std::string& address, TrafficClass traffic_class,
                                          Packet request, Buffer reply_space,
                                          std::function<void(Outcome)> done) {
  if (request.is_idempotent && fabric_.world().random().below(kRepeatedOneIn) == 0) {
    repeat_later(address, traffic_class, request.head);
  }
  const uint64_t which =
      fabric_.world().random().below(fabric_.options().connections_per_traffic_class);
  std::shared_ptr<SimSocket>& socket = outgoing_[{traffic_class, which, address}];
  if (!socket || socket->closed()) {
    // A call of an address that nobody has ever had must fail too. This machine refuses it.
    const auto known = fabric_.machine_of_.find(address);
    const std::shared_ptr<SimSocket> old = std::exchange(
        socket,
        open_socket(traffic_class, known != fabric_.machine_of_.end() ? known->second : machine_));
    if (old) socket->follow(*old);
    socket->connect(address);
    ++fabric_.connections_made;
  }
  return socket->call(std::move(request), {std::move(reply_space), std::move(done)});
}

/// As a datagram that arrives after its call was made again, perhaps epochs or generations later.
void SimNetwork::repeat_later(const std::string& address, TrafficClass traffic_class,
                              const std::string& head) {
  const auto repeat = repeats_.emplace(repeats_.end());
  *repeat = loop_.after(fabric_.world().random().latency(20ms), [=, this] {
    *repeat = call(address, traffic_class, {.head = head}, {},
                   [this, repeat](const Outcome&) { repeats_.erase(repeat); });
  });
}

std::vector<Flow> SimNetwork::flows() {
  std::vector<Flow> flows;
  for (const auto& socket : sockets_) {
    if (std::optional<Flow> flow = socket->flow()) flows.push_back(std::move(*flow));
  }
  return flows;
}

void SimNetwork::replace(uint64_t connection) {
  const auto found = std::ranges::find(sockets_, connection, &SimSocket::number);
  if (found != sockets_.end()) (*found)->dial_successor();
}

void SimNetwork::slow_down(const std::function<bool(const SimSocket&)>& is_chosen,
                           uint64_t bytes_per_s, Duration pause) {
  for (const auto& socket : sockets_) {
    if (socket->remote_machine() == machine_ || !is_chosen(*socket)) continue;
    socket->slow_down(bytes_per_s, pause);
  }
}

void SimNetwork::reset() {
  while (!sockets_.empty()) sockets_.back()->close("connection closed");
}

void SimNetwork::reset_busy() {
  for (const auto& socket : std::vector(sockets_)) {
    if (socket->is_busy()) socket->close("connection closed");
  }
}

void SimNetwork::keep_only(const std::set<std::string>& addresses) {
  for (const auto& [key, socket] : outgoing_) {
    if (!addresses.contains(std::get<std::string>(key))) socket->close("connection closed");
  }
}

void SimNetwork::flush(std::function<void()> done) {
  flushes_.push_back(loop_.after(1ms, [this, done = std::move(done)] {
    const bool busy = std::ranges::any_of(sockets_, &SimSocket::has_unsent_reply);
    busy ? flush(done) : done();
  }));
}

void SimNetwork::break_a_connection() {
  if (sockets_.empty()) return;
  const std::shared_ptr<SimSocket> victim = fabric_.world().random().pick(sockets_);
  loop_.post({}, [victim] { victim->close("connection reset"); });
}

std::shared_ptr<SimSocket> SimNetwork::open_socket(TrafficClass traffic_class,
                                                   MachineId remote_machine) {
  return sockets_.emplace_back(std::make_shared<SimSocket>(*this, traffic_class, remote_machine));
}

void SimNetwork::forget(SimSocket& socket) {
  std::erase_if(sockets_, [&](const auto& open) { return open.get() == &socket; });
}

}  // namespace epocharray::sim
