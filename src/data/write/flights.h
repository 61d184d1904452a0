// The whole blocks that are on their way to each replica.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>
#include <list>
#include <map>
#include <set>

#include "cluster/ownership/ownership_map.h"
#include "data/write/flush_pace.h"
#include "rpc/peers.h"

namespace epocharray {

using Replicas = absl::InlinedVector<WorkerId, 3>;
/// The owner comes last, since it is most often this worker.
Replicas replicas_of(Placement placement);

/// A block keeps its buffer until all of its replicas have answered. So that one slow replica can't
/// take all buffers, each has a *window*: the most blocks that it may leave unanswered. Further
/// blocks for it wait in a queue of its own, in DirtyBlocks. See journal/queues-and-moves.md.
///
/// It lives for one epoch, on the loop.
class Flights {
 public:
  class Flight;

 private:
  /// A flight's call to one replica. It is in that replica's list until it is answered.
  struct Copy : boost::intrusive::list_base_hook<> {
    explicit Copy(Scope::OnError on_error) : call(std::move(on_error)) {}

    BlockId block{};
    WorkerId replica{};
    Time sent{};
    int unanswered_ticks = 0;
    Scope call;
  };

 public:
  /// One block's way to its replicas. It counts in their windows from its construction on.
  class Flight {
   public:
    Flight(Flights& flights, BlockId block, const Replicas& replicas);
    Flight(const Flight&) = delete;
    Flight& operator=(const Flight&) = delete;
    ~Flight();

    /// Returns once all replicas have staged the block.
    Task<> send(Payload encoded);

   private:
    friend class Flights;
    Task<> deliver(Copy& copy);

    Flights& flights_;
    const BlockId block_;
    Payload encoded_;
    std::exception_ptr error_;
    Signal answered_;
    std::list<Copy, RecyclingAllocator<Copy>> copies_;
  };

  /// `on_room` is called when at least half of a replica's window has become free.
  Flights(Context& context, Peers& peers, FlushPace& pace, size_t buffers,
          std::function<void(WorkerId)> on_room);

  bool empty() const { return by_block_.empty(); }
  size_t window() const { return window_; }
  /// This worker's own disk has no window, since it gets nearly every block.
  bool is_full(WorkerId replica) const;
  uint64_t blocks_delivered() const { return blocks_delivered_; }

  /// Waits for the next tick at which blocks are under way, and returns the replicas that are
  /// *stalled* then: those that have left a block unanswered for longer than it takes to replace a
  /// connection, and for much longer than other replicas do. One of low weight gets less time, and
  /// so do all while a sync waits. This worker itself counts only if the weights show that its disk
  /// is slow.
  Task<std::vector<WorkerId>> find_stalled(bool does_sync_wait);

  /// The extents of the blocks that the replica has yet to answer for.
  std::set<ExtentId> extents_at(WorkerId replica) const;
  /// Whether each of the extent's flights goes to `from`, among others.
  bool can_redirect(ExtentId extent, WorkerId from) const;
  /// Sends the extent's flights to `to` in place of `from`, whether that has answered or not. Open
  /// calls to `from` are cancelled, but may still take effect. Returns the blocks of those flights.
  BlockMask redirect(ExtentId extent, WorkerId from, WorkerId to);

 private:
  std::vector<Flight*> flights_of(ExtentId extent) const;
  void enter(Copy& copy, WorkerId replica);
  void leave(Copy& copy);

  Context& context_;
  Peers& peers_;
  FlushPace& pace_;
  const size_t window_;
  const Duration tick_;
  const std::function<void(WorkerId)> on_room_;
  std::map<WorkerId, boost::intrusive::list<Copy>> unanswered_;  // No list is empty.
  absl::flat_hash_map<BlockId, Flight*> by_block_;
  uint64_t blocks_delivered_ = 0;
  Signal began_;
};

}  // namespace epocharray
