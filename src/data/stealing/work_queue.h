// The items of a parallel loop that this worker has yet to start, and the stealing of others'.
#pragma once

#include "data/stealing/assignment.h"
#include "rpc/peers.h"

namespace epocharray {

/// An item is in exactly one worker's queue, or in a reply on its way to one. A lost reply aborts
/// the epoch, so each item runs once in an attempt that commits. Lives for one epoch.
class WorkQueue {
 public:
  /// `on_steal` is told of each worker on another machine from which this one has got items.
  WorkQueue(Context& context, Peers& peers, std::function<void(WorkerId)> on_steal = nullptr);

  /// Begins the epoch's next loop.
  void open(Assignment assignment);
  /// Adds to the digest a number that decides what a loop's items stand for.
  void note_meaning(uint64_t number);
  /// How many loops the epoch has begun.
  uint64_t loop() const { return loop_; }
  /// The program has called `accumulate`, and will wait there for all workers. A thief that has not
  /// called it must get an error, or the two would wait for each other.
  void note_accumulation();
  /// There will be no more loops in this epoch.
  void close();
  /// Gives up the items that are waiting here, and begins no further steal in this loop.
  void abandon();
  /// Takes out the items that are waiting here, for a later epoch. No `take` may be under way.
  std::deque<Range> withdraw();
  uint64_t digest() const { return digest_; }
  /// How many items are waiting here.
  uint64_t size() const;
  /// Whether this loop has handed out an item, and has told nobody since that there are no more.
  bool is_amid_item() const { return taken_ > 0 && !has_told_end_; }

  struct Taken {
    uint64_t item = 0;
    /// The item that this thread is likely to take next, assuming that each of the other threads
    /// takes one item first.
    std::optional<uint64_t> following;
  };
  /// Returns nothing once neither this worker nor those that it steals from have an item left.
  Task<std::optional<Taken>> take();

  /// For items that mostly compute. Returns true if the caller should `take` now. Otherwise it
  /// sleeps for a while, and returns false.
  ///
  /// An item that has begun can't be stolen, and if ten workers share two cores, each item takes
  /// five times as long. So while the machine's cores are busy anyway, a worker neither begins one
  /// of its last few items nor steals. A slow machine then has few items under way when the fast
  /// machines run out of work, and they can steal the rest.
  Task<bool> wait_for_core();
  Weights::Machine own_weight() const { return peers_.machine_of(peers_.self()); }
  /// A worker that is *behind* is too slow for what is left of the loop, and steals nothing. Until
  /// this is called in a loop, that goes by the machine's weight.
  void set_behind(bool is_behind) { is_behind_ = is_behind; }
  /// Like `wait_for_core`, for any items. A worker that is behind leaves its items to the workers
  /// that may steal them, for as long as one of those is at work. Only a loop whose workers all go
  /// on to its end may call this.
  Task<bool> wait_for_thieves();
  /// Takes back an item that was begun here, and has left nothing behind in this epoch. Returns
  /// false if no thief would come for it.
  Task<bool> put_back(uint64_t item);

  Task<> answer(Incoming call);

  /// For the latest loop: how many items this worker has finished, and how many it has been
  /// assigned or has stolen, less those that were stolen from it.
  struct Progress {
    uint64_t done = 0;
    uint64_t items = 0;
  };
  Progress progress() const;

 private:
  /// The result of asking some workers how many items they have left.
  struct QueueSizes {
    WorkerId fullest = WorkerId::none;
    uint64_t most_items = 0;
    bool is_fullest_waiting = false;
    int at_work = 0;
    int waiting_with_items = 0;
    int answers = 0;
  };

  /// The item at position `place` of the queue, counted from 0.
  std::optional<uint64_t> peek(uint64_t place) const;
  Task<> steal();
  bool is_behind() const;
  Task<QueueSizes> poll(std::vector<WorkerId> victims, std::optional<uint64_t> enough = {});
  Task<> add_to(QueueSizes& sizes, WorkerId victim);
  bool is_crowded(int workers_at_work, int threads_per_core) const;
  Task<Answer> ask(WorkerId victim, bool only_count);
  std::string give_half();

  Context& context_;
  Peers& peers_;
  const std::function<void(WorkerId)> on_steal_;
  std::deque<Range> items_;
  uint64_t loop_ = 0;
  uint64_t accumulations_ = 0;
  uint64_t takes_ = 0;
  uint64_t taken_ = 0;
  uint64_t withdrawn_ = 0;
  uint64_t finished_before_ = 0;
  uint64_t digest_ = 0;
  bool closed_ = false;
  bool stealing_ = false;
  bool exhausted_ = false;
  bool has_told_end_ = false;
  bool is_withdrawn_ = false;          // `withdraw` was called before this worker ran out of items.
  bool waits_for_cores_ = false;       // The loop calls `wait_for_core`.
  std::optional<Time> waiting_since_;  // Since when this worker has waited for a core.
  std::optional<Time> yielding_since_;  // Likewise for thieves.
  std::optional<bool> is_behind_;
  Signal changed_;
};

}  // namespace epocharray
