// The fence by generation, through which every request from a peer comes in.
#pragma once

#include "cluster/membership/admission.h"
#include "cluster/membership/reach.h"
#include "worker/term.h"

namespace epocharray {

/// A request goes to the term of its generation. A peer may see a list closed before this worker
/// does, so one for the generation that it has registered for is held. All others are refused,
/// but for probes, which belong to no generation.
class Router {
 public:
  /// Serves the network until it is destroyed.
  Router(Context& context, Network& network, Admission& admission);
  ~Router();

  /// The term gets what was held for it, and all that follows until `disconnect`.
  void connect(Term& term);
  void disconnect();
  /// For a worker that will begin no other term.
  void hold_no_more() { holds_requests_ = false; }

 private:
  void receive(Packet packet, std::unique_ptr<Responder> responder);
  void route(Incoming call);
  void hold(Incoming call);

  Context& context_;
  Network& network_;
  Admission& admission_;
  ProbeServer probes_;
  Term* term_ = nullptr;
  Generation served_{};  // That of the latest term.
  bool holds_requests_ = true;
  std::vector<Incoming> held_;
  Time held_since_{};
};

}  // namespace epocharray
