#pragma once

#include "platform/tcp/socket.h"
#include "platform/udp/datagram.h"

namespace epocharray::udp {

using tcp::Endpoint;

/// A worker's one UDP socket. It signs and verifies datagrams, and moves those of a turn in one
/// system call, offloaded from the loop. Any datagram may be lost, here or on the way. Use and
/// destroy it on the loop.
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
  bool is_flooded() const { return loop_.now() < flooded_until_; }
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
  size_t receive_now(Batch& batch);
  Duration rest_after(size_t useless);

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

  Time period_end_{};
  size_t useless_in_period_ = 0;
  Time flooded_until_{};
  std::unique_ptr<Pending> resting_;
};

}  // namespace epocharray::udp
