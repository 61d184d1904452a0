#pragma once

#include "platform/tcp/client.h"
#include "platform/udp/paths.h"

namespace epocharray::udp {

/// Both ends of the calls that go as datagrams: idempotent requests with small replies. Such a call
/// is two packets, where a seldom used connection takes three, and seven if it has to be made.
///
/// Datagrams are only a short cut. A call that gets no reply in time is made again on a connection,
/// which deals with congestion and finds out whether the peer is dead. journal/datagrams.md has the
/// measurements. Use and destroy it on the loop.
class SmallReads {
 public:
  using Done = std::function<void(Network::Outcome)>;

  /// Throws std::system_error if the endpoint can't be bound. `connections` must outlive it.
  /// `address` is the one that peers call.
  SmallReads(RealLoop& loop, const Endpoint& local, const std::string& address,
             const tcp::Credentials& credentials, tcp::Client& connections);
  ~SmallReads();

  /// Until this is called, requests are declined, and their callers use connections.
  void serve(Network::Handler handler) { handler_ = std::move(handler); }

  /// As Network::call, on the read traffic class. Null if this call can't go as a datagram, and
  /// then the arguments are as they were.
  std::unique_ptr<Pending> try_call(const std::string& address, Packet& request,
                                    Buffer& reply_space, Done& done);
  /// Moves all open calls to connections, so that they fail when those are broken.
  void use_connections();

 private:
  struct Call;
  class Reply;
  /// A port from which requests are sent. The one with the worker's number also takes requests.
  /// Each Desk has another, so that its thread is woken only by its own replies.
  struct Route {
    Route(SmallReads& owner, const Endpoint& local);
    /// Each open Reply has a weak reference to it.
    const std::shared_ptr<Port> port;
    Paths paths;
  };

  Route* route_of_desk();
  void note_silence(const std::string& address);
  void use_connection(Call& call);
  /// These return what a Port::Receiver does.
  bool receive(Route& route, const Endpoint& from, Datagram datagram);
  bool receive_request(const Endpoint& from, Datagram request);
  bool receive_answer(Datagram answer);

  RealLoop& loop_;
  const uint32_t answerer_;
  tcp::Client& connections_;
  const tcp::Credentials credentials_;
  const Endpoint local_;
  Route main_route_;
  /// By desk. Null if it could get no port.
  absl::flat_hash_map<size_t, std::unique_ptr<Route>> routes_;
  Signer cookies_;
  Network::Handler handler_;
  const std::shared_ptr<size_t> open_requests_ = std::make_shared<size_t>();
  /// Starts at random, so that no reply to an earlier process on this port is accepted.
  uint64_t last_call_;
  absl::flat_hash_map<uint64_t, Call*> calls_;
};

}  // namespace epocharray::udp
