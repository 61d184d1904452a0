// Job::for_each: a parallel loop that takes as many phases as its time asks for.
#pragma once

#include <condition_variable>

#include "api/loops.h"
#include "api/save_timer.h"
#include "stealing/unfinished_items.h"

namespace epocharray::detail {

/// When a save is due, a worker's threads meet: each is between two items, or suspended at a
/// safepoint inside one. The first thread then lists the worker's unfinished items in the phase's
/// results, and syncs. Afterwards all go on where they were, and the worker keeps its queue.
///
/// Only a new generation reads that list, and deals its items out afresh. So a suspended item may
/// be run again from its start, although the epoch in which it began was committed. That is why its
/// reductions are held back until it ends, and why it is not suspended once it has written.
class LongLoop {
 public:
  using Body = std::function<void(Phase&, uint64_t)>;

  /// The arguments must outlive it.
  LongLoop(Client& client, std::string_view name, const std::function<Items()>& describe,
           const Body& body, const std::function<void(Phase&)>& before_sync,
           int intervals_per_phase);

  std::vector<Results> run();

  /// Does nothing unless the calling thread is in an item of a long loop.
  static void safepoint(Stretch next);

 private:
  struct Thread {
    SaveTimer timer;
    std::optional<uint64_t> item;
    Contribution held;
  };

  void run_attempt(Phase& phase);
  void begin_phase(Hand hand);
  void work();
  void run_item(Thread& thread, uint64_t item);
  bool should_stop(Thread& thread, Stretch next) const;
  bool meet();
  bool save();
  void report(const std::deque<Range>& queued);
  void take_in(Results results);
  void fail(std::exception_ptr error);
  double cores_per_thread() const;

  Client& client_;
  const std::string_view name_;
  const std::function<Items()>& describe_;
  const Body& body_;
  const std::function<void(Phase&)>& before_sync_;
  const int intervals_;
  Items items_;
  std::vector<Results> results_;
  UnfinishedItems unfinished_;
  std::vector<Thread> threads_;
  Phase* phase_ = nullptr;
  uint64_t loop_ = 0;

  std::mutex mutex_;  // For the rest.
  std::condition_variable changed_;
  size_t waiting_ = 0;
  uint64_t meetings_ = 0;
  bool goes_on_ = true;
  std::exception_ptr error_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace epocharray::detail
