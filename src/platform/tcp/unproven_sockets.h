// What every listening port needs in order to outlast a flood of connections that don't
// authenticate.
#pragma once

#include <map>

#include "platform/tcp/socket.h"

namespace epocharray::tcp {

/// Passes on each new connection. It takes a few at a time, so other sockets get their turn, and it
/// waits when there are no descriptors.
Task<> accept_forever(RealLoop& loop, Socket& listener,
                      std::function<void(std::shared_ptr<Socket>)> on_connection);

/// A bounded set of connections whose other ends have yet to prove that they hold the secret. When
/// the set is full, adding a connection closes the oldest. So no number of idle connections can
/// keep a real peer out.
class UnprovenSockets {
 public:
  explicit UnprovenSockets(size_t limit) : limit_(limit) {}

  /// Keeps a socket in the set for as long as the entry lives.
  class Entry {
   public:
    Entry(UnprovenSockets& set, Socket& socket);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { set_.by_arrival_.erase(arrival_); }

   private:
    UnprovenSockets& set_;
    const uint64_t arrival_;
  };

 private:
  const size_t limit_;
  uint64_t arrivals_ = 0;
  std::map<uint64_t, Socket*> by_arrival_;
};

}  // namespace epocharray::tcp
