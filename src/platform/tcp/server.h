#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "platform/tcp/handshake.h"
#include "platform/tcp/incoming.h"
#include "platform/tcp/unproven_sockets.h"

namespace epocharray::tcp {

/// Accepts connections, and hands over those whose other end proves that it holds the secret. The
/// others cost a descriptor and a kilobyte for a short while, and their number is bounded. Until
/// then a connection is served by a thread of this object, so that strangers take nothing of
/// `loop`.
class Acceptor {
 public:
  struct Limits {
    /// Connections that have yet to send a valid greeting. A real peer that is dropped here has
    /// sent no request, and dials again.
    size_t unauthenticated = 0;
    /// How long each of those may take.
    Duration silence{};
    /// Connections that have sent a valid greeting, and have yet to answer our challenge. Dropping
    /// a real peer at this stage would fail its calls. So these have no deadline, and are counted
    /// apart from the unauthenticated ones.
    size_t challenged = 0;
  };
  using OnPeer = std::function<void(ProvenSocket, TrafficClass)>;

  /// Peers know this worker by `host`. The credentials must outlive it. `on_peer` is called on
  /// `loop`, and must not destroy it.
  Acceptor(RealLoop& loop, std::shared_ptr<Socket> listener, std::string host,
           const Credentials& credentials, Limits limits, OnPeer on_peer);
  ~Acceptor();

 private:
  Task<> admit(std::shared_ptr<Socket> socket);
  Task<bool> hear_greeting(Socket& socket, Handshake& handshake);
  Task<bool> challenge(Socket& socket, Handshake& handshake);
  void let_in(ProvenSocket proven, TrafficClass traffic_class);

  RealLoop& loop_;
  const std::string host_;
  const Credentials& credentials_;
  const Limits limits_;
  /// A connection on its way to `loop_` has a weak reference to it.
  const std::shared_ptr<OnPeer> on_peer_;

  /// What follows it lives on this loop.
  RealLoop door_;
  std::shared_ptr<Socket> listener_;
  std::optional<UnprovenSockets> unauthenticated_;
  std::optional<UnprovenSockets> challenged_;
  Scope scope_;
};

/// A worker's incoming connections, at most three for each peer. An idle connection is closed by
/// its calling end, since only that end can know that no request is on its way. The methods are
/// those of Network.
class Server {
 public:
  Server(RealLoop& loop, std::shared_ptr<Socket> listener, std::string host,
         const Credentials& credentials, Acceptor::Limits limits,
         std::optional<Duration> reply_hold);
  ~Server() { reset(); }

  void serve(Network::Handler handler);
  void receive_writes_into(BufferPool* pool);
  void reset();
  void reset_busy();
  void flush(std::function<void()> done);

 private:
  struct Flush {
    /// The connections that still have replies to send, each with the last one to wait for.
    std::vector<std::pair<std::weak_ptr<Incoming>, SendQueue::Ticket>> behind;
    std::function<void()> done;
    std::unique_ptr<Pending> next_poll;
  };

  void add(ProvenSocket proven, TrafficClass traffic_class);
  void watch(std::list<Flush>::iterator flush, Duration delay);

  RealLoop& loop_;
  Incoming::Service service_;
  absl::flat_hash_map<const Incoming*, std::shared_ptr<Incoming>> connections_;
  std::list<Flush> flushes_;
  Acceptor acceptor_;
};

}  // namespace epocharray::tcp
