#pragma once

#include <mutex>
#include <thread>

#include "base/files.h"
#include "platform/tcp/socket.h"
#include "platform/udp/datagram.h"

namespace epocharray::udp {

using tcp::Endpoint;

/// A worker's one UDP socket. It signs the datagrams of a turn, and sends them in one system call,
/// offloaded from the loop. A thread of its own reads and verifies those that arrive, so a forged
/// one never reaches the loop. Any datagram may be lost, here or on the way. Use and destroy it on
/// the loop.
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
  bool is_flooded() const { return loop_.now() < flooded_until_.load(); }
  void send(Endpoint to, Datagram datagram);

 private:
  struct Addressed {
    Endpoint peer;
    Datagram datagram;
  };
  using Batch = std::vector<Addressed>;

  void start_sending();
  void send_now(Batch& batch);
  void deliver();

  // These run on `reader_`.
  void read_until_stopped();
  size_t receive_now(Batch& batch);
  void hand_over(Batch& batch);
  Duration rest_after(size_t useless);

  RealLoop& loop_;
  const bool is_ipv6_;
  const Descriptor socket_;
  const Receiver receiver_;

  Batch unsent_;
  RealLoop::EndOfTurn send_at_end_of_turn_;
  std::shared_ptr<OffLoopWork> sending_;
  /// Used only by `sending_`.
  Signer signer_;

  /// What the loop and the reader share.
  std::mutex mutex_;
  Batch undelivered_;
  std::atomic<size_t> useless_delivered_ = 0;
  std::atomic<Time> flooded_until_{};
  /// A delivery that is still on its way to the loop has a weak reference to this.
  const std::shared_ptr<Port*> self_ = std::make_shared<Port*>(this);

  /// The reader's own.
  Signer verifier_;
  Time period_end_{};
  size_t useless_in_period_ = 0;
  /// Becomes readable when the reader is to end.
  const Descriptor stop_;
  std::jthread reader_;
};

}  // namespace epocharray::udp
