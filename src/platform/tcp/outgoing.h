#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "platform/tcp/connection.h"
#include "platform/tcp/dialer.h"

namespace epocharray::tcp {

/// The caller's end of a connection to one traffic class of one peer. It matches replies to open
/// calls. The hook is for its owner's lists.
class Outgoing final : public Connection,
                       public boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  class Owner {
   public:
    /// A connection is busy while it has an open call. These two alternate.
    virtual void on_busy(Outgoing& connection) = 0;
    virtual void on_idle(Outgoing& connection) = 0;
    /// In place of `on_idle`, or after it.
    virtual void on_closed(Outgoing& connection) = 0;
    /// After `dial_successor`. The connection has been closed just before.
    virtual void on_successor(const Outgoing& connection, ProvenSocket successor) = 0;

   protected:
    ~Owner() = default;
  };

  /// The owner must close the connection before the owner is destroyed.
  Outgoing(RealLoop& loop, Owner& owner, std::string address, TrafficClass traffic_class,
           size_t stripe, uint64_t number);

  /// Starts connecting. Calls are queued until the connection is made.
  void dial(Dialer& dialer) { dialing_.spawn(connect(dialer)); }
  /// In place of `dial`.
  void succeed(const Outgoing& predecessor, ProvenSocket socket);
  /// As `Network::replace`.
  void dial_successor(Dialer& dialer);
  /// Nothing unless the connection is established.
  std::optional<Flow> flow() const;
  /// As `Network::call`. The result may outlive the connection.
  std::unique_ptr<Pending> call(Packet request, Buffer reply_space,
                                std::function<void(Network::Outcome)> done);

  const std::string& address() const { return address_; }
  bool is_busy() const { return busy_; }
  size_t open_calls() const { return calls_.size(); }
  size_t stripe() const { return stripe_; }
  uint64_t number() const { return number_; }
  Time creation_time() const { return creation_time_; }

 private:
  struct Call;

  Task<> connect(Dialer& dialer);
  Task<> connect_successor(Dialer& dialer);
  void give_way_to(ProvenSocket successor);
  Call* find_call(uint64_t id) const;
  void detach(Call& call);
  void cancel(Call& call);
  void fail(Call& call, const std::string& reason);
  void report_if_idle();

  bool place_payload(const FrameHeader& header) override;
  void on_frame(const FrameHeader& header, Packet packet) override;
  void on_closed(const std::string& reason) override;

  RealLoop& loop_;
  Owner& owner_;
  const std::string address_;
  const size_t stripe_;
  const uint64_t number_;
  const Time creation_time_;
  uint64_t predecessor_ = 0;
  bool is_replaced_ = false;
  bool busy_ = false;
  uint64_t last_call_ = 0;
  absl::flat_hash_map<uint64_t, Call*> calls_;
  std::unique_ptr<Pending> closing_;
  Scope dialing_;
};

}  // namespace epocharray::tcp
