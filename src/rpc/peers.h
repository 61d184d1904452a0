// Calls between the members of one generation. This stamps each call, and detects failed peers.
#pragma once

#include <array>
#include <set>

#include "io/context.h"
#include "io/network.h"
#include "io/task.h"
#include "rpc/call_times.h"
#include "rpc/cause.h"
#include "rpc/machine_waits.h"
#include "rpc/resender.h"
#include "rpc/roster.h"
#include "rpc/weights.h"
#include "rpc/wire/convert.h"

namespace epocharray {

/// Bytes with their checksum, which is computed once and then travels with them.
struct Payload {
  Buffer bytes;
  uint32_t checksum = 0;

  static Payload of(Buffer bytes);
  /// For a probe: more than fits into a packet, even with jumbo frames.
  static Payload padding();
};

struct Answer {
  wire::Reply head;
  Payload payload;
};

/// A request that awaits its reply. Destroying it unanswered means that its epoch is over, and
/// sends the caller a reply that says so (`late`).
class Incoming {
 public:
  /// Throws Malformed, also for a payload that fails its checksum.
  static Incoming parse(Packet packet, std::unique_ptr<Responder> responder);
  Incoming(wire::Request request, Payload payload, std::unique_ptr<Responder> responder);
  Incoming(Incoming&&) = default;
  Incoming& operator=(Incoming&&) = default;
  ~Incoming();

  const wire::Request& request() const { return request_; }
  WorkerId from() const { return WorkerId{static_cast<uint16_t>(request_.from())}; }
  Payload take_payload() { return std::move(payload_); }

  /// Counts both payloads as `bytes_served_to_machines`.
  void count_in(Counters& counters);

  void reply(wire::Reply reply = {}, Payload payload = {});
  /// Fails the call, as a dead process would.
  void refuse() { responder_.reset(); }

  /// Call it once for a peer's request. False if that is a repeat, which must be dropped.
  bool is_admitted_by(Resender& resender) {
    responder_ = resender.admit(request_, std::move(responder_));
    return responder_ != nullptr;
  }

 private:
  wire::Request request_;
  Payload payload_;
  std::unique_ptr<Responder> responder_;
  Counters* counters_ = nullptr;
};

/// A call either returns its answer or never returns. If the peer is dead or silent, the generation
/// is aborted, and that cancels the caller. So the layers above need no error paths for calls.
class Peers {
 public:
  using Handler = std::function<void(Incoming)>;

  /// A peer that is silent for `timeout` is suspected. Calls to this worker itself go straight to
  /// `handle_own`.
  Peers(Context& context, Network& network, const Roster& roster, WorkerId self, Stamp stamp,
        Duration timeout, Abort abort, Handler handle_own);

  Loop& loop() const { return context_.loop; }
  const Roster& roster() const { return roster_; }
  WorkerId self() const { return self_; }
  Stamp stamp() const { return stamp_; }
  void enter_next_epoch() { stamp_.epoch = next(stamp_.epoch); }

  /// Of the calls to other machines that don't wait for the program there.
  const MachineWaits& machine_waits() const { return machine_waits_; }
  CallTimes& call_times() { return call_times_; }
  /// That of the worker's machine, from nearly 0 to 1. It is only a hint (rpc/weights.h).
  float weight(WorkerId worker) const { return machine_of(worker).weight; }
  Weights::Machine machine_of(WorkerId id) const { return weights_[roster_.member(id).machine]; }
  bool is_slow(WorkerId worker) const { return weight(worker) < kSlowWeight; }
  const Weights& weights() const { return weights_; }
  void set_weights(Weights weights) { weights_ = std::move(weights); }
  /// Whether the worker is near its quota, and should get no new copies. This is a hint too.
  bool is_filling(WorkerId worker) const { return filling_workers_.contains(worker); }
  void set_filling(std::set<WorkerId> workers) { filling_workers_ = std::move(workers); }

  Task<Answer> call(WorkerId peer, wire::Request request, Payload payload, Buffer reply_space);
  Task<Answer> call(WorkerId peer, wire::Request request) {
    return call(peer, std::move(request), {}, {});
  }
  /// For calls whose answer says nothing.
  Task<> tell(WorkerId peer, wire::Request request, Payload payload);
  Task<> tell(WorkerId peer, wire::Request request) { return tell(peer, std::move(request), {}); }

  Resender& resender() { return resender_; }
  std::optional<Holdup> longest_holdup() const;

  /// Opens the connection for writes now, once in a generation. Connecting takes two round trips,
  /// which can then overlap with those of the claim.
  void connect_for_writes(WorkerId replica);

  /// Watches a neighbour in the sync tree. Returns when the neighbour announces the generation's
  /// end. The result is the worker whose silence was the cause, if any.
  Task<WorkerId> watch(WorkerId neighbour);

 private:
  /// Time is counted in ticks that this worker was awake for, so that its own pause or starvation
  /// is never held against a peer.
  struct Health {
    int open_calls = 0;
    int silent_ticks = 0;
    bool pinging = false;
    bool is_neighbour = false;
    bool is_connected_for_writes = false;
    /// By traffic class: the calls that must make progress, and for how long none has.
    std::array<int, 3> urgent_calls{};
    std::array<int, 3> stalled_ticks{};
  };

  Task<Network::Outcome> call_remote(WorkerId peer, wire::Request& request, Buffer payload,
                                     Buffer reply_space);
  Task<Network::Outcome> call_self(wire::Request request, Payload payload);
  Task<> monitor();
  void examine(WorkerId peer, Health& health);
  Task<> ping(WorkerId peer);
  Task<> probe(WorkerId peer);
  Cause suspicion(WorkerId peer, const std::string& what) const;

  Context& context_;
  const Roster& roster_;
  const WorkerId self_;
  Stamp stamp_;
  const Duration timeout_;
  Abort abort_;
  Handler handle_own_;
  Resender resender_;
  std::vector<Health> health_;  // By rank.
  MachineWaits machine_waits_{context_.loop, roster_.machines()};
  CallTimes call_times_{context_.loop, roster_.machines()};
  Weights weights_{std::vector<Weights::Machine>(roster_.machines())};
  std::set<WorkerId> filling_workers_;
  Signal never_;
  Scope scope_;
};

}  // namespace epocharray
