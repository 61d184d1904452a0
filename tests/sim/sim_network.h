#pragma once

#include <list>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "io/network.h"
#include "sim/links.h"
#include "sim/sim_socket.h"

namespace epocharray::sim {

/// What all the simulated networks share: the links, and who listens where.
class Fabric {
 public:
  struct Options {
    /// How much a sender can have under way on one connection before it has to wait.
    size_t window_bytes = 64 << 10;
    /// With more than one, calls overtake each other.
    uint64_t connections_per_traffic_class = 1;
  };

  Fabric(World& world, Links& links, Options options)
      : world_(world), links_(links), options_(options) {}

  World& world() const { return world_; }
  Links& links() const { return links_; }
  const Options& options() const { return options_; }
  SimNetwork* listener_at(const std::string& address) const;

  uint64_t connections_made = 0;
  std::set<MachineId> machines_without_launcher;
  /// A wiretap. It is called inside the sender's process, as a request leaves.
  std::function<void(const std::string& head, MachineId sender)> on_request;

 private:
  friend class SimNetwork;

  World& world_;
  Links& links_;
  Options options_;
  std::map<std::string, SimNetwork*> listeners_;
  /// Every address that was ever listened on.
  std::map<std::string, MachineId> machine_of_;
};

/// One process's network. Destroying it is the process's death: its connections break, and new ones
/// are refused, as far as the links let the peers learn that.
class SimNetwork final : public Network {
 public:
  SimNetwork(Fabric& fabric, SimLoop& loop, MachineId machine, uint64_t port);
  ~SimNetwork() override;

  std::string address() const override { return address_; }
  void serve(Handler handler) override;
  void receive_writes_into(BufferPool* pool) override { write_pool_ = pool; }
  std::unique_ptr<Pending> call(const std::string& address, TrafficClass traffic_class,
                                Packet request, Buffer reply_space,
                                std::function<void(Outcome)> done) override;
  Task<bool> is_port_closed(std::string address, uint16_t /*port*/) override {
    co_return fabric_.machines_without_launcher.contains(fabric_.machine_of_.at(address));
  }
  std::vector<Flow> flows() override;
  void replace(uint64_t connection) override;
  void reset() override;
  void reset_busy() override;
  void keep_only(const std::set<std::string>& addresses) override;
  void flush(std::function<void()> done) override;

  /// A fault: breaks one connection, as a firewall might.
  void break_a_connection();
  /// A fault: see SimSocket::slow_down. It strikes those of the present connections to other
  /// machines that are `chosen`.
  void slow_down(const std::function<bool(const SimSocket&)>& is_chosen, uint64_t bytes_per_s,
                 Duration pause);

 private:
  friend class SimSocket;
  std::shared_ptr<SimSocket> open_socket(TrafficClass traffic_class, MachineId remote_machine);
  void forget(SimSocket& socket);
  void repeat_later(const std::string& address, TrafficClass traffic_class,
                    const std::string& head);

  Fabric& fabric_;
  SimLoop& loop_;
  MachineId machine_;
  std::string address_;
  uint64_t sockets_opened_ = 0;
  Handler handler_;
  BufferPool* write_pool_ = nullptr;
  std::vector<std::shared_ptr<SimSocket>> sockets_;
  std::map<std::tuple<TrafficClass, uint64_t, std::string>, std::shared_ptr<SimSocket>> outgoing_;
  std::vector<std::unique_ptr<Pending>> flushes_;
  std::list<std::unique_ptr<Pending>> repeats_;
};

}  // namespace epocharray::sim
