// The items of a parallel loop that this worker has yet to start, and the stealing of others'.
#pragma once

#include "data/stealing/assignment.h"
#include "rpc/peers.h"

namespace epocharray {

/// An item is in exactly one worker's queue, or in a reply on its way to one. A lost reply aborts
/// the epoch, so each item runs once in an attempt that commits. Lives for one epoch.
class WorkQueue {
 public:
  WorkQueue(Context& context, Peers& peers);

  /// Begins the epoch's next loop.
  void open(Assignment assignment);
  /// How many loops the epoch has begun.
  uint64_t loop() const { return loop_; }
  /// There will be no more loops in this epoch.
  void close();
  /// Takes out the items that are waiting here, for a later epoch. No `take` may be under way.
  std::deque<Range> withdraw();
  uint64_t digest() const { return digest_; }
  /// How many items are waiting here.
  uint64_t size() const;

  struct Taken {
    uint64_t item = 0;
    /// What this worker will start when the item ends, if each other thread has taken one
    /// meanwhile.
    std::optional<uint64_t> following;
  };
  /// Nothing, once neither this worker nor those that it steals from have an item left.
  Task<std::optional<Taken>> take();

  /// For items that mostly compute: whether to `take` now. If not, it has slept for a while.
  ///
  /// An item that has begun can't be stolen, and ten workers on two cores all take five times as
  /// long for theirs. So while the machine's cores are busy anyway, a worker begins none of its
  /// last few items, and steals none. A slow machine then has little under way when the fast ones
  /// run out.
  Task<bool> wait_for_core();

  Task<> answer(Incoming call);

  /// Of the latest loop: the items that this worker has finished, and all that it has had and kept.
  struct Progress {
    uint64_t done = 0;
    uint64_t items = 0;
  };
  Progress progress() const;

 private:
  /// What some workers have left.
  struct QueueSizes {
    WorkerId richest = WorkerId::none;
    uint64_t most_items = 0;
    int at_work = 0;
    int waiting_with_items = 0;
  };

  /// The item that has so many before it in the queue.
  std::optional<uint64_t> peek(uint64_t place) const;
  Task<> steal();
  Task<QueueSizes> poll(std::vector<WorkerId> victims);
  Task<> add_to(QueueSizes& poll, WorkerId victim);
  bool is_crowded(int workers_at_work, int threads_per_core) const;
  Task<Answer> ask(WorkerId victim, bool only_count);
  std::string give_half();

  Context& context_;
  Peers& peers_;
  std::deque<Range> items_;
  uint64_t loop_ = 0;
  uint64_t takes_ = 0;
  uint64_t taken_ = 0;
  uint64_t withdrawn_ = 0;
  uint64_t finished_before_ = 0;
  uint64_t digest_ = 0;
  bool closed_ = false;
  bool stealing_ = false;
  bool exhausted_ = false;
  bool is_withdrawn_ = false;          // Before this worker ran out of items.
  bool minds_cores_ = false;           // The loop calls `wait_for_core`.
  std::optional<Time> waiting_since_;  // For a core.
  Signal changed_;
};

}  // namespace epocharray
