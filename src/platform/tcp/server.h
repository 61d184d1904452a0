#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "platform/tcp/acceptor.h"
#include "platform/tcp/incoming.h"

namespace epocharray::tcp {

/// A worker's incoming connections, at most three for each peer. The caller closes them when they
/// are idle, as only it can know that no request is on its way. The methods are those of Network.
class Server {
 public:
  Server(RealLoop& loop, std::shared_ptr<Socket> listener, const Credentials& credentials,
         Acceptor::Limits limits, std::optional<Duration> reply_hold);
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
    std::unique_ptr<Pending> next_look;
  };

  void add(std::shared_ptr<Socket> socket, Lane lane);
  void watch(std::list<Flush>::iterator flush, Duration delay);

  RealLoop& loop_;
  Incoming::Service service_;
  absl::flat_hash_map<const Incoming*, std::shared_ptr<Incoming>> connections_;
  std::list<Flush> flushes_;
  Acceptor acceptor_;
};

}  // namespace epocharray::tcp
