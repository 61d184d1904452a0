// Every request from a peer comes in through the Router, which refuses those of other generations.
#pragma once

#include "cluster/membership/admission.h"
#include "cluster/membership/reach.h"
#include "worker/generation_state.h"

namespace epocharray {

/// A request of the current generation goes to the GenerationState. A peer may see a view change
/// finish before this worker does, so a request of the generation that this worker has registered
/// for is held. All other requests are refused, except probes, which belong to no generation.
class Router {
 public:
  /// Serves the network until it is destroyed.
  Router(Context& context, Network& network, Admission& admission);
  ~Router();

  /// Gives `generation_state` the requests that were held for it, and all later ones until
  /// `disconnect`.
  void connect(GenerationState& generation_state);
  void disconnect();
  /// For a worker that will never join another generation.
  void hold_no_more() { holds_requests_ = false; }

 private:
  void receive(Packet packet, std::unique_ptr<Responder> responder);
  void route(Incoming call);
  void hold(Incoming call);

  Context& context_;
  Network& network_;
  Admission& admission_;
  ProbeServer probes_;
  GenerationState* generation_state_ = nullptr;
  Generation served_{};  // The latest generation that was connected.
  bool holds_requests_ = true;
  std::vector<Incoming> held_;
  Time held_since_{};
};

}  // namespace epocharray
