#include "rpc/rounds.h"

namespace epocharray {
namespace {

constexpr size_t kLeastBytesToDeflate = 16 << 10;

/// Removes and returns the calls from the chosen workers. Both lists keep their order.
std::vector<Incoming> take_if(std::vector<Incoming>& calls,
                              const std::function<bool(WorkerId)>& is_chosen) {
  std::vector<Incoming> chosen;
  for (Incoming& call : std::exchange(calls, {})) {
    std::vector<Incoming>& list = is_chosen(call.from()) ? chosen : calls;
    list.push_back(std::move(call));
  }
  return chosen;
}

}  // namespace

Rounds::Rounds(Context& context, Peers& peers)
    : context_(context),
      peers_(peers),
      parent_(peers.roster().parent(peers.self())),
      children_(peers.roster().children(peers.self())),
      arrival_(context.loop) {
  context_.counters.raise_to(Counter::tree_neighbours, children_.size() + (parent_ ? 1 : 0));
}

void Rounds::receive(Incoming call) {
  const wire::Round::Kind kind = call.request().round().kind();
  if (!wire::Round::Kind_IsValid(kind) || peers_.roster().parent(call.from()) != peers_.self()) {
    throw Malformed("round");
  }
  arrived_[kind].push_back(std::move(call));
  arrival_.notify_all();
}

Payload Rounds::pack(std::string part) {
  if (part.size() >= kLeastBytesToDeflate) {
    const std::string packed = deflated(part);
    if (packed.size() + 1 < part.size()) part = kDeflated + packed;
  }
  return Payload::of(Buffer::of(std::move(part)));
}

Task<Payload> Rounds::part_of(wire::Round::Kind kind, size_t arrival) {
  while (arrived_[kind].size() <= arrival) co_await arrival_.wait();
  co_return arrived_[kind][arrival].take_payload();
}

Task<Payload> Rounds::ask_parent(wire::Round::Kind kind, Payload part) {
  wire::Request request;
  request.mutable_round()->set_kind(kind);
  const size_t bytes_up = part.bytes.size();
  Answer answer = co_await peers_.call(*parent_, std::move(request), std::move(part), Buffer());
  // An estimate for the counter, which sums a sync's two rounds. The request's head is no longer at
  // hand, but it has the same fields as the reply's head, plus the addressee.
  const size_t bytes = bytes_up + answer.payload.bytes.size() + 2 * answer.head.ByteSizeLong() + 16;
  link_bytes_ = kind == wire::Round::PREPARE ? link_bytes_ + bytes : bytes;
  if (kind == wire::Round::PREPARE) context_.counters.add(Counter::sync_link_bytes, link_bytes_);
  co_return std::move(answer.payload);
}

/// Children on other machines are answered first, because their replies have further to go. Also, a
/// worker of this machine that is woken by its reply may take this worker's core.
void Rounds::answer_children(wire::Round::Kind kind, const Payload& decision) {
  std::vector<Incoming> calls = std::exchange(arrived_[kind], {});
  EA_CHECK(calls.size() >= children_.size());  // A round decides nothing without every worker.
  const auto is_local = [&](WorkerId child) {
    return peers_.roster().same_machine(child, peers_.self());
  };
  for (Incoming& call : take_if(calls, is_local)) calls.push_back(std::move(call));
  if (kind == wire::Round::PREPARE) {
    EA_CHECK(held_.empty());
    held_ = std::move(calls);
    held_decision_ = decision;
  } else {
    for (Incoming& call : calls) call.reply({}, decision);
  }
}

void Rounds::release(const std::function<bool(WorkerId)>& is_due) {
  for (Incoming& call : take_if(held_, is_due)) call.reply({}, held_decision_);
}

}  // namespace epocharray
