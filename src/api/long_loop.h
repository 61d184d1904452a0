// Job::for_each: a parallel loop that saves its work as it goes, and so may take several phases.
#pragma once

#include <set>

#include "api/for_each.h"
#include "api/item_clocks.h"
#include "data/stealing/unfinished_items.h"

namespace epocharray::detail {

/// The worker's threads run the items, and one more thread, the *saver*, runs the phases. When the
/// workers agree that a save is due, the saver closes the SaveGate, lists this worker's unfinished
/// items in the phase's results, and syncs. Afterwards all threads go on where they were, and the
/// worker keeps its queue.
///
/// The list of unfinished items is used only by a new generation, which assigns them afresh. So an
/// item may be run again from its start, although the epoch in which it began was committed. That
/// is why an item's reductions are held back until it ends.
///
/// An item can outlast an abort (see SaveGate). It then goes on only if nothing was committed
/// without this worker, and the new generation assigns the item to this worker again. So it still
/// counts only once.
///
/// A worker that is too slow for what is left of the loop (Outlook) leaves its items to thieves.
/// Under Items::may_hand_back it also gives up those that it has begun. They return to its queue at
/// once, or with the next save if they have written in this epoch.
///
/// Under Items::most_begun, each phase gives a worker a *quota* of items to begin, by how many it
/// has lately begun. It asks for a save once half of the quota is used, and works on the other half
/// meanwhile.
class LongLoop {
 public:
  using Body = std::function<void(Phase&, uint64_t)>;

  /// The arguments must outlive the LongLoop.
  LongLoop(Client& client, std::string_view name, const std::function<Items()>& describe,
           const Body& body, const std::function<void(Phase&)>& before_sync);

  std::vector<Results> run();

 private:
  void check_saved_count();
  void check_count(uint64_t count, uint64_t saved) const;
  void describe_in_phase();
  bool run_threads();
  bool run_phases();
  void run_attempt(const Phase& phase);
  Assignment assign_items();
  void begin_phase(Assignment assignment);
  void set_quota(uint64_t finished);
  std::optional<uint64_t> next_item();
  /// A save frees nothing if only the items of the last save are under way.
  bool needs_room() const { return has_begun_item_ && quota_left_ <= quota_ / 2; }
  Duration usual_period() const;
  Duration poll_period() const;
  Weights::Machine recall_slow_link(Weights::Machine own);
  void look_ahead(uint64_t items_waiting);
  void wait_until_save_is_due();
  void begin_save(const wire::SavePoll& all);
  bool is_ready() const;
  void get_ready();
  wire::SavePoll poll(bool has_work, bool is_unready);
  bool save();
  bool take_in(wire::Outcome outcome);
  double cores_per_thread() const;

  void work();
  bool may_begin_item();
  void run_item(uint64_t item);
  void hand_back(uint64_t item);

  Client& client_;
  SaveGate& gate_;
  const Settings& settings_;
  const std::string_view name_;
  const std::function<Items()>& describe_;
  const Body& body_;
  const std::function<void(Phase&)>& before_sync_;
  const Time began_ = std::chrono::steady_clock::now();
  int aborts_ = 0;
  std::vector<Results> results_;
  UnfinishedItems unfinished_;
  uint64_t saved_count_ = 0;  // Of all items, as the first save has it. 0 before that.
  Epoch epoch_{};  // The latest epoch in which the running items were assigned to this worker.
  // The saver changes these only while no thread holds the gate.
  Items items_;
  uint64_t loop_ = 0;
  int64_t under_way_ = 0;  // The items that were running when the phase began.
  struct {
    Generation generation{};
    uint64_t own_items_begun = 0;
    uint64_t all_items_begun = 0;
    ItemTimes own_times;
    wire::Pace all_pace;
  } last_poll_;
  int64_t quota_ = 0;
  std::atomic<uint64_t> items_begun_ = 0;     // As in SavePoll.
  std::atomic<int64_t> quota_left_ = 0;       // The threads count it down.
  std::atomic<bool> has_begun_item_ = false;  // In this phase.
  /// As of the last poll. So an item of any other worker costs no further call into the worker.
  std::atomic<bool> is_behind_ = false;
  std::atomic<bool> has_other_machines_ = false;  // Otherwise items are not timed.
  ItemClocks clocks_;
  bool had_slow_link_ = false;  // In this loop.
  std::chrono::duration<double> usual_item_time_{};
  std::optional<Time> ran_out_at_;  // When a poll found that no worker has work, in this phase.
  Duration poll_time_{};            // How long polls have lately taken, at most.
  std::mutex handed_back_mutex_;    // Needless while no thread holds the gate.
  /// Each does so only once, or an item that nobody steals would never end.
  std::set<int> threads_that_handed_back_;
  std::vector<Range> handed_back_;  // In this phase.
  std::optional<Phase> phase_;      // The same for all attempts, since an item may outlast one.
};

}  // namespace epocharray::detail
