#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "platform/tcp/outgoing.h"

namespace epocharray::tcp {

/// A worker's outgoing connections: one for each peer and traffic class in use, and few beyond
/// those. One connection keeps only one thread busy at each end, so a worker with more I/O threads
/// than peers spreads the calls of the traffic classes for blocks over several *stripes*.
class Client final : Outgoing::Owner {
 public:
  /// Above `max_connections`, idle ones are closed, and with that many busy with blocks a new one
  /// waits its turn. The credentials must outlive it.
  Client(RealLoop& loop, const Credentials& credentials, size_t max_connections, size_t stripes);
  ~Client() { reset(); }

  /// The result is good until the caller returns to the loop, and must be given a call.
  Outgoing& connection_to(const std::string& address, TrafficClass traffic_class);
  void reset();
  void close_if(const std::function<bool(const Outgoing&)>& condition);

 private:
  using List = boost::intrusive::list<Outgoing, boost::intrusive::constant_time_size<false>>;

  void on_busy(Outgoing& connection) override;
  void on_idle(Outgoing& connection) override;
  void on_closed(Outgoing& connection) override;

  void next_stripe();
  void dial(Outgoing& connection);
  void dial_waiting();
  void close_surplus();

  RealLoop& loop_;
  Dialer dialer_;
  const size_t max_connections_;
  /// By stripe and traffic class, and then by address.
  static constexpr size_t kTrafficClasses = 3;
  std::vector<absl::flat_hash_map<std::string, std::shared_ptr<Outgoing>>> connections_;
  /// The calls of one turn share a stripe, and so a system call, unless they are many.
  size_t stripe_ = 0;
  size_t calls_on_stripe_ = 0;
  RealLoop::EndOfTurn change_stripe_;
  /// Those that have been dialed, and of them those that are busy on a traffic class for blocks.
  absl::flat_hash_set<const Outgoing*> dialed_;
  absl::flat_hash_set<const Outgoing*> moving_blocks_;
  /// Both oldest first.
  List idle_;
  List waiting_;
  std::unique_ptr<Pending> timeout_;
};

}  // namespace epocharray::tcp
