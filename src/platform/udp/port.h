#pragma once

#include "platform/tcp/socket.h"
#include "platform/udp/datagram.h"

namespace epocharray::udp {

using tcp::Endpoint;

/// A UDP socket. It signs the datagrams of a turn, and sends them in one system call after the
/// turn. Those that arrive are read and verified without the loop's lock, so a forged one never
/// reaches the loop. Any datagram may be lost, here or on the way. Use and destroy it on the loop.
///
/// It reads only a few useless datagrams in a period. The kernel drops the rest of a flood, and
/// with it real datagrams, whose calls are then made on connections.
class Port {
 public:
  /// Returns whether the datagram was of use, which a recorded one that is sent again is not.
  using Receiver = std::function<bool(const Endpoint& from, Datagram)>;

  /// Throws std::system_error if the endpoint can't be bound.
  Port(RealLoop& loop, const Endpoint& local, const tcp::Credentials& credentials,
       Receiver receiver);
  ~Port();

  /// Whether it has had to rest of late. An answer would then wait behind the flood, or be lost.
  bool is_flooded() const;
  void send(Endpoint to, Datagram datagram);
  /// See Watch::borrow.
  void borrow();

 private:
  struct Addressed {
    Endpoint peer;
    Datagram datagram;
  };
  using Batch = std::vector<Addressed>;
  class Wire;

  RealLoop& loop_;
  const bool is_ipv6_;
  const std::shared_ptr<Wire> wire_;
  Batch unsent_;
  RealLoop::EndOfTurn send_at_end_of_turn_;
};

}  // namespace epocharray::udp
