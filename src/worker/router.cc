#include "worker/router.h"

namespace epocharray {
namespace {

constexpr int kTimeoutsToReadMembers = 2;

}  // namespace

Router::Router(Context& context, Network& network, Admission& admission)
    : context_(context), network_(network), admission_(admission), probes_(context.loop, network) {
  network_.serve([this](Packet packet, std::unique_ptr<Responder> responder) {
    receive(std::move(packet), std::move(responder));
  });
}

Router::~Router() {
  network_.serve([](const Packet&, std::unique_ptr<Responder>) {});
}

void Router::connect(GenerationState& generation_state) {
  generation_state_ = &generation_state;
  served_ = generation_state.stamp().generation;
  for (Incoming& call : std::exchange(held_, {})) route(std::move(call));
}

void Router::disconnect() {
  generation_state_ = nullptr;
  held_.clear();
}

void Router::receive(Packet packet, std::unique_ptr<Responder> responder) try {
  Incoming call = Incoming::parse(std::move(packet), std::move(responder));
  if (call.request().has_probe()) return probes_.answer(std::move(call));
  route(std::move(call));
} catch (const Malformed& error) {
  context_.log(LogLevel::warning, std::string("refused a request: ") + error.what());
}

void Router::route(Incoming call) {
  const Generation generation{call.request().generation()};
  if (call.request().to() != admission_.process()) return call.refuse();
  if (generation_state_ != nullptr && generation == served_)
    return generation_state_->receive(std::move(call));
  const bool is_awaited = generation == admission_.registered_for() && generation > served_;
  if (generation_state_ != nullptr || !holds_requests_ || !is_awaited) return call.refuse();
  hold(std::move(call));
}

void Router::hold(Incoming call) {
  admission_.hurry();
  if (held_.empty()) held_since_ = context_.loop.now();
  // Pings are answered for a while. This worker may still be waiting for a busy ledger to show it
  // the new members, and must not be taken for dead meanwhile.
  const Duration grace = context_.settings.failure_timeout * kTimeoutsToReadMembers;
  if (call.request().has_ping() && context_.loop.now() < held_since_ + grace) return call.reply();
  held_.push_back(std::move(call));
}

}  // namespace epocharray
