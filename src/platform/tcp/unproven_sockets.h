// What every listening port needs in order to outlast a flood of connections that don't
// authenticate.
#pragma once

#include <map>

#include "platform/tcp/address.h"

namespace epocharray::tcp {

/// Passes on each new connection. It takes a few at a time, so other sockets get their turn, and it
/// waits when there are no descriptors. An address that calls faster than that gets another queue
/// in the kernel, so that it can't fill the one in which the others wait.
Task<> accept_forever(RealLoop& loop, Socket& listener,
                      std::function<void(std::shared_ptr<Socket>)> on_connection);

/// A bounded set of connections whose other ends have yet to prove that they hold the secret. It is
/// shared fairly between their source addresses. When the set is full, adding a connection closes
/// the oldest of the source that has the most. So no number of idle connections can keep a real
/// peer out, and a flood from one host displaces no other host's.
class UnprovenSockets {
 public:
  UnprovenSockets(Loop& loop, size_t limit) : loop_(loop), limit_(limit) {}

  /// Keeps a socket in the set for as long as the entry lives.
  class Entry {
   public:
    /// Throws std::system_error if the connection is broken already.
    Entry(UnprovenSockets& set, Socket& socket);
    Entry(UnprovenSockets& set, Socket& socket, Address source);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { set_.remove(*this); }

    /// To be awaited before costly work. The sources take turns, and the loop sees to its other
    /// events in between. Of one source's connections the latest to ask goes first, because under a
    /// flood the earliest is about to be closed. Throws std::system_error if the entry is dropped.
    Task<> wait_for_turn();
    /// Closes the socket, and ends any wait for a turn.
    void drop();

   private:
    friend UnprovenSockets;

    UnprovenSockets& set_;
    Socket& socket_;
    const Address source_;
    const uint64_t arrival_;
    Waiter waiter_;
    bool is_dropped_ = false;
  };

 private:
  struct Source {
    std::map<uint64_t, Entry*> by_arrival;
    WaiterList waiting;
  };

  void add(Entry& entry);
  void remove(Entry& entry);
  void schedule_turn();
  void give_turn();

  Loop& loop_;
  const size_t limit_;
  size_t size_ = 0;
  uint64_t arrivals_ = 0;
  std::map<Address, Source> sources_;
  Address last_served_;
  std::unique_ptr<Pending> next_turn_;
};

}  // namespace epocharray::tcp
