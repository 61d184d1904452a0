// Whether a worker is too slow for what is left of a long loop (journal/pace.md).
//
// A worker's *pace* is the CPU time that its items get for each second that they run. A starved
// processor lowers it, and so do waits for a slow link or disk. Unlike the time of an item, it does
// not depend on the item's size, and shows before the item ends. All of this is only a hint.
#pragma once

#include "rpc/weights.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

void combine(wire::Pace& into, const wire::Pace& other);

struct ItemTimes {
  double wall_s = 0;
  double cpu_s = 0;
};

/// One worker's conclusions from a poll, which hold until the next one.
class Outlook {
 public:
  struct Facts {
    ItemTimes
        own;  ///< Of this worker's latest items. It and `all` are empty before the first poll.
    wire::Pace all;
    Weights::Machine machine;
    double rounds_left = 0;  ///< How many items wait for each of the job's threads.
    double poll_period_s = 0;
    bool is_cpu_bound = false;  ///< As in Items.
  };
  explicit Outlook(const Facts& facts);

  /// The mean time of the loop's items, or 0 until one has ended.
  double usual_item_s() const { return usual_item_s_; }
  /// How many times as long as usual an item takes here. A worker that has hardly run any lately
  /// goes by its weight.
  double slowdown() const { return slowdown_; }
  /// Whether an item that began here would end after the rest of the loop.
  bool is_behind() const;
  /// Whether the loop ends much sooner if this item starts again elsewhere.
  bool should_hand_back(ItemTimes item) const;
  /// The same for an item that can start again only after the loop's other items and a sync.
  bool should_hand_back_at_save(ItemTimes item) const;

 private:
  bool is_late_by(ItemTimes item, double rounds) const;

  double usual_item_s_;
  double usual_pace_;
  double slowdown_;
  double rounds_left_;  // At the next poll.
  double rounds_to_be_overdue_;
};

}  // namespace epocharray
