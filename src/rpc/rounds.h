// One trip up the sync tree and back down.
#pragma once

#include <array>

#include "base/deflate.h"
#include "rpc/peers.h"

namespace epocharray {

/// A child's part is a request to its parent, and the decision is the reply.
class Rounds {
 public:
  Rounds(Context& context, Peers& peers);

  const std::vector<WorkerId>& children() const { return children_; }
  std::optional<WorkerId> parent() const { return parent_; }

  /// A root is `deciding` once it has the parts of all workers.
  enum class State { between_rounds, waiting, deciding };
  State state() const { return state_; }

  /// Keeps a child's request until this worker gets to that round.
  void receive(Incoming call);

  /// Merges the parts of all workers on the way up the tree. The root then calls `decide`, which
  /// may change the merged part, and every worker gets the result. That of a PREPARE round reaches
  /// the children only with `release`.
  template <class Part>
  Task<Part> exchange(wire::Round::Kind kind, Part part, std::function<void(Part&, Part)> merge,
                      std::function<Task<>(Part&)> decide) {
    state_ = State::waiting;
    const Finally end([this] { state_ = State::between_rounds; });
    for (size_t child = 0; child < children_.size(); ++child) {
      const Payload payload = co_await part_of(kind, child);
      merge(part, unpack<Part>(payload));
    }
    if (!parent_) {
      state_ = State::deciding;
      co_await decide(part);
    }
    Payload payload = pack(part.SerializeAsString());
    if (parent_) {
      part.Clear();
      payload = co_await ask_parent(kind, std::move(payload));
    }
    answer_children(kind, payload);
    co_return unpack<Part>(payload);
  }

  /// Answers those of the waiting children for which `is_due` is true.
  void release(const std::function<bool(WorkerId)>& is_due);

 private:
  /// A long part travels deflated, behind this byte, with which no message of Protocol Buffers
  /// begins. A parent sends it to each child in turn, and a large sort's lists shrink to a ninth.
  static constexpr char kDeflated = 0;
  static Payload pack(std::string part);
  template <class Part>
  static Part unpack(const Payload& payload) {
    const std::string_view bytes = payload.bytes.view();
    if (!bytes.starts_with(kDeflated)) return wire::parse<Part>(bytes);
    return wire::parse<Part>(inflated(bytes.substr(1)));
  }

  Task<Payload> part_of(wire::Round::Kind kind, size_t arrival);
  Task<Payload> ask_parent(wire::Round::Kind kind, Payload part);
  void answer_children(wire::Round::Kind kind, const Payload& decision);

  Context& context_;
  Peers& peers_;
  const std::optional<WorkerId> parent_;
  const std::vector<WorkerId> children_;
  std::array<std::vector<Incoming>, wire::Round::Kind_ARRAYSIZE> arrived_;
  std::vector<Incoming> held_;  // For `release`, which answers with `held_decision_`.
  Payload held_decision_;
  State state_ = State::between_rounds;
  uint64_t link_bytes_ = 0;
  Signal arrival_;
};

}  // namespace epocharray
