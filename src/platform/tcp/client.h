#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "platform/tcp/outgoing.h"

namespace epocharray::tcp {

/// A worker's outgoing connections: one for each peer and traffic class in use, and a bounded
/// number of idle ones. A connection keeps only one thread busy at each end. So while a worker has
/// fewer busy connections than I/O threads, it opens further ones to a busy peer, called *stripes*,
/// and spreads its reads and writes over them.
class Client final : Outgoing::Owner {
 public:
  /// When more than `max_connections` are open, idle ones are closed. When that many are busy with
  /// reads or writes, a new connection for reads or writes waits before it is dialed. The
  /// credentials must outlive the client.
  Client(RealLoop& loop, const Credentials& credentials, size_t max_connections);
  ~Client() { reset(); }

  /// The result is valid until the caller returns to the loop. The caller must make a call on it.
  Outgoing& connection_to(const std::string& address, TrafficClass traffic_class);
  Dialer& dialer() { return dialer_; }
  /// As in Network.
  std::vector<Flow> flows() const;
  void replace(uint64_t connection);
  void reset();
  void close_if(const std::function<bool(const Outgoing&)>& condition);

 private:
  using List = boost::intrusive::list<Outgoing, boost::intrusive::constant_time_size<false>>;
  using ByAddress = absl::flat_hash_map<std::string, std::shared_ptr<Outgoing>>;

  void on_busy(Outgoing& connection) override;
  void on_idle(Outgoing& connection) override;
  void on_closed(Outgoing& connection) override;
  void on_successor(const Outgoing& connection, ProvenSocket successor) override;

  Outgoing& find_or_add(const std::string& address, TrafficClass traffic_class, size_t stripe);
  size_t choose_stripe(const std::string& address, TrafficClass traffic_class);
  bool may_add_stripe();
  ByAddress& table_of(size_t stripe, TrafficClass traffic_class);
  void dial(Outgoing& connection);
  void dial_waiting();
  void close_surplus();

  RealLoop& loop_;
  Dialer dialer_;
  const size_t max_connections_;
  /// By stripe and traffic class, and then by address.
  static constexpr size_t kTrafficClasses = 3;
  std::vector<ByAddress> connections_;
  uint64_t connections_added_ = 0;
  size_t further_stripes_ = 0;  ///< The connections of all stripes but the first.
  /// The connections that have been dialed, and the subset that is busy with reads or writes.
  absl::flat_hash_set<Outgoing*> dialed_;
  absl::flat_hash_set<const Outgoing*> moving_blocks_;
  /// Both oldest first.
  List idle_;
  List waiting_;
  std::unique_ptr<Pending> timeout_;
};

}  // namespace epocharray::tcp
