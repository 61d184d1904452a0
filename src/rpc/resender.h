// Carries one generation's calls past connections that stall or crawl.
#pragma once

#include <absl/container/node_hash_map.h>

#include "io/context.h"
#include "rpc/call_log.h"
#include "rpc/flow_judge.h"
#include "rpc/roster.h"

namespace epocharray {

/// The peer that has left a call unanswered for longest, and what the call is held up by.
struct Holdup {
  enum class Part {
    link,    ///< Bytes are waiting for the network.
    disk,    ///< A read or a write has arrived, or waits for the peer's buffers.
    worker,  ///< The peer is silent, or has yet to answer a request that moves no blocks.
  };
  WorkerId peer{};
  Part part{};
  Duration time{};
};

/// Has slow connections to other machines replaced, and sends their open calls again. A peer that
/// answers no new connection is left to Peers, whose deadlines go on meanwhile.
class Resender {
 public:
  /// `timeout` is that for a peer's silence.
  Resender(Context& context, Network& network, const Roster& roster, WorkerId self,
           Duration timeout);

  /// Like Network::call, but the outcome is never `was_replaced`. It numbers the request.
  Task<Network::Outcome> call(WorkerId peer, TrafficClass traffic_class, wire::Request& request,
                              Buffer payload, Buffer reply_space);
  /// For every request from a peer, once. See CallLog::admit.
  std::unique_ptr<Responder> admit(const wire::Request& request,
                                   std::unique_ptr<Responder> responder);
  /// Among the calls to other machines that don't wait for the program there.
  std::optional<Holdup> longest_holdup() const;

 private:
  struct TimedCall : boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    WorkerId peer{};
    TrafficClass traffic_class{};
    Time began{};
  };

  Task<> replace_slow_connections();
  void count(WorkerId peer, const Packet& packet);

  Context& context_;
  Network& network_;
  const Roster& roster_;
  const WorkerId self_;
  const Duration tick_;
  FlowJudge judge_{tick_};
  boost::intrusive::list<TimedCall, boost::intrusive::constant_time_size<false>> timed_calls_;
  absl::node_hash_map<WorkerId, CallNumbers> numbers_;
  absl::node_hash_map<uint32_t, CallLog> logs_;  // By sender.
  Scope scope_;
};

}  // namespace epocharray
