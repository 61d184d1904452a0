#pragma once

#include <deque>
#include <map>

#include "io/network.h"
#include "sim/links.h"

namespace epocharray::sim {

class SimNetwork;

/// One end of a simulated TCP connection. Messages arrive whole and in order. A cut holds them up
/// without breaking the connection, and a reader that stops reading fills the sender's window.
/// Whatever touches a process's buffers or callbacks runs on that process's loop.
class SimSocket : public std::enable_shared_from_this<SimSocket> {
 public:
  struct Message {
    enum class Kind { request, reply, refusal };
    Kind kind;
    uint64_t call = 0;
    Packet packet;
  };
  struct OpenCall {
    Buffer reply_space;
    std::function<void(Network::Outcome)> done;
  };

  SimSocket(SimNetwork& network, TrafficClass traffic_class, MachineId remote_machine);

  /// Keeps trying while either direction is cut.
  void connect(const std::string& address);
  std::unique_ptr<Pending> call(Packet request, OpenCall call);
  void send(Message message);
  /// Fails the open calls here at once, and at the other end once the news gets there.
  void close(const std::string& reason);
  /// Looks for messages again, after whatever held them up has changed.
  void read_soon(Duration delay = {});

  /// As in Network. Only the caller's end has a flow.
  std::optional<Flow> flow() const;
  void dial_successor();
  /// For a connection that takes the place of one that has closed.
  void follow(const SimSocket& old) { predecessor_ = old.is_replaced_ ? old.number_ : 0; }
  /// A fault: for good, what this end sends goes at this rate, after this pause.
  void slow_down(uint64_t bytes_per_s, Duration pause);

  uint64_t number() const { return number_; }
  MachineId remote_machine() const { return remote_machine_; }
  TrafficClass traffic_class() const { return traffic_class_; }
  bool closed() const { return network_ == nullptr; }
  bool has_unsent_reply() const;
  /// As in Network::reset_busy.
  bool is_busy() const;

 private:
  struct InFlight {
    Duration departure;
    Duration arrival;
    bool got_through;  ///< If so, a later cut does not hold it up: it waits in the reader's socket.
    Message message;   ///< Its payload is a copy.
  };
  class CallHandle;

  void later(Duration delay, std::function<void(SimSocket&)> action);
  bool has_arrived(const InFlight& in_flight) const;
  uint64_t arrived_bytes() const;
  void give_way();
  void cancel(uint64_t call);
  void write_soon();
  void write();
  void read();
  bool ready_for(const Message& message);
  Task<> wait_for_landing(BufferPool& pool);
  void take_request(Message message);
  void take_reply(Message message);

  SimNetwork* network_;  ///< Null once closed.
  World& world_;
  Links& links_;
  SimLoop& loop_;
  TrafficClass traffic_class_;
  MachineId machine_;
  MachineId remote_machine_;
  const uint64_t number_;
  uint64_t predecessor_ = 0;
  std::string address_;  ///< Only at the caller's end.
  /// Closing drops this, which ends the cycle.
  std::shared_ptr<SimSocket> peer_;

  std::deque<Message> unsent_;
  std::deque<InFlight> incoming_;
  size_t incoming_bytes_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t crawl_bytes_per_s_ = 0;
  Duration crawls_until_{};
  bool is_dialing_successor_ = false;
  bool is_replaced_ = false;
  bool write_due_ = false;
  bool read_due_ = false;

  uint64_t last_call_ = 0;
  std::map<uint64_t, OpenCall> calls_;
  Buffer landing_;  ///< For the payload of the next request of TrafficClass::write.
  Scope landing_wait_;
};

}  // namespace epocharray::sim
