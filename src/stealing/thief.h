// Finding items in other workers' queues.
#pragma once

#include <deque>

#include "epocharray/checkout.hpp"
#include "membership/peers.h"
#include "stealing/pace.h"

namespace epocharray {

/// One search, by a worker that has run out of items. A stolen item finds nothing at hand and costs
/// both sides traffic, so it is taken only if that ends the loop sooner.
class Thief {
 public:
  /// `own` is this worker's pace in the loop of that number.
  Thief(Context& context, Peers& peers, uint64_t loop, const Pace& own);

  /// Nothing, if there is no point in looking any longer. No items, if another thief was faster.
  Task<std::optional<std::deque<Range>>> steal();

 private:
  struct Victim {
    WorkerId id{};
    Pace pace;
  };
  /// The workers to ask, and how many times as long as its own the thief expects their items to
  /// take.
  struct Circle {
    std::vector<Victim> victims;
    double first_penalty = 1;
    double later_penalty = 1;
  };

  Task<> ask_all(Circle& circle);
  Task<> ask(Victim& victim);
  bool is_crowded() const;
  Cost cost_in(const Circle& circle) const;
  const Victim* choose(const Circle& circle) const;
  Task<std::deque<Range>> take_from(WorkerId victim, Cost cost);
  std::optional<Seconds> time_to_look_again() const;

  Context& context_;
  Peers& peers_;
  const uint64_t loop_;
  const Pace own_;
  Circle near_;
  Circle far_;
};

/// The victim's side of the same messages.
wire::Pace to_wire(const Pace& pace);
Cost cost_of(const wire::Steal& steal);

}  // namespace epocharray
