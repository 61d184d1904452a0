// The fence by generation, through which every request from a peer comes in.
#pragma once

#include "cluster/membership/admission.h"
#include "cluster/membership/reach.h"
#include "worker/generation_state.h"

namespace epocharray {

/// A request goes to the generation state of its generation. A peer may see a list closed before
/// this worker does, so one for the generation that it has registered for is held. All others are
/// refused, but for probes, which belong to no generation.
class Router {
 public:
  /// Serves the network until it is destroyed.
  Router(Context& context, Network& network, Admission& admission);
  ~Router();

  /// The generation state gets what was held for it, and all that follows until `disconnect`.
  void connect(GenerationState& generation_state);
  void disconnect();
  /// For a worker that will begin no other generation state.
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
  Generation served_{};  // That of the latest generation state.
  bool holds_requests_ = true;
  std::vector<Incoming> held_;
  Time held_since_{};
};

}  // namespace epocharray
