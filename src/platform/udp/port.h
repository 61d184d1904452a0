#pragma once

#include "platform/tcp/socket.h"
#include "platform/udp/datagram.h"

namespace epocharray::udp {

using tcp::Endpoint;

/// A worker's one UDP socket. It signs and verifies datagrams, and moves those of a turn in one
/// system call, offloaded from the loop. Any datagram may be lost, here or on the way. Use and
/// destroy it on the loop.
class Port {
 public:
  using Receiver = std::function<void(const Endpoint& from, Datagram)>;

  /// Throws std::system_error if the endpoint can't be bound.
  Port(RealLoop& loop, const Endpoint& local, const tcp::Credentials& credentials,
       Receiver receiver);
  ~Port();

  void send(Endpoint to, Datagram datagram);

 private:
  struct Addressed {
    Endpoint peer;
    Datagram datagram;
  };
  using Batch = std::vector<Addressed>;

  void start_sending();
  void send_now(Batch& batch);
  void start_receiving();
  bool receive_now(Batch& batch);

  RealLoop& loop_;
  const bool is_ipv6_;
  const int descriptor_;
  /// Owns the descriptor, and tells when that is readable.
  const std::shared_ptr<tcp::Socket> watcher_;
  const Receiver receiver_;

  Batch unsent_;
  RealLoop::EndOfTurn send_at_end_of_turn_;
  std::shared_ptr<OffLoopWork> sending_;
  std::shared_ptr<OffLoopWork> receiving_;
  /// Used only by `sending_` and `receiving_` respectively, which may run at the same time.
  Signer signer_;
  Signer verifier_;
};

}  // namespace epocharray::udp
