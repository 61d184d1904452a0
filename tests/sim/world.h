// Simulated time, and the processes that live in it. Everything runs on the caller's one thread.
#pragma once

#include <boost/intrusive/set.hpp>
#include <deque>

#include "io/loop.h"
#include "sim/random.h"

namespace epocharray::sim {

class SimLoop;
class World;

/// Something that will happen. It leaves its queue when it is destroyed.
struct Event final
    : Pending,
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  friend bool operator<(const Event& a, const Event& b) { return a.due < b.due; }

  Duration due{};
  SimLoop* loop = nullptr;  ///< Null for what happens outside any process.
  bool owned_by_queue = false;
  std::function<void()> action;
};
using EventQueue = boost::intrusive::multiset<Event, boost::intrusive::constant_time_size<false>>;

/// One process's loop. It has its own clock, and can be paused and killed.
class SimLoop final : public Loop {
 public:
  SimLoop(World& world, uint64_t number, int64_t drift_ppm);

  Time now() const override;
  uint64_t random() override { return random_.bits(); }
  std::unique_ptr<Pending> after(Duration delay, std::function<void()> action) override;
  /// Both at random, and the work runs as late as it can: just before its callback.
  bool is_worth_offloading(size_t /*bytes*/) override { return offloading_.percent(50); }
  void offload(std::shared_ptr<OffLoopWork> work) override;
  /// Likewise at random.
  bool defer(Waiter& waiter) override;

  /// Runs `action` on this loop after `delay` of true time, unless the process is dead by then.
  void post(Duration delay, std::function<void()> action);

  /// The clock goes on during a pause. What fell due meanwhile runs afterwards, in any order.
  void pause() { paused_ = true; }
  void resume();
  void kill();

 private:
  friend class World;

  World& world_;
  uint64_t number_;
  Random random_;
  Random offloading_{number_};
  WaiterList deferred_;
  Duration clock_offset_;
  int64_t drift_ppm_;
  bool paused_ = false;
  bool dead_ = false;
  EventQueue overdue_;
};

class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  /// True time, which no process can read.
  Duration now() const { return now_; }
  Random& random() { return random_; }

  /// The loop lasts as long as the world, because a dead process's buffers may still refer to it.
  SimLoop& new_loop(int64_t drift_ppm = 0);
  /// Runs `action` outside any process, so it may kill one.
  void schedule(Duration delay, std::function<void()> action);

  /// Runs the next event. False if there is none.
  bool step();
  void run_for(Duration duration);
  /// False if `limit` passed first.
  bool run_until(const std::function<bool()>& condition, Duration limit);

  /// The trace hash covers when and where every event ran, and whatever is passed to `trace`.
  void trace(uint64_t value) { trace_hash_ = scramble(trace_hash_ ^ value) + 1; }
  uint64_t trace_hash() const { return trace_hash_; }
  uint64_t events() const { return events_; }

 private:
  friend class SimLoop;
  std::unique_ptr<Event> enqueue(Duration delay, SimLoop* loop, std::function<void()> action);
  bool has_event_by(Duration deadline) const;

  Random random_;
  Duration now_{};
  uint64_t trace_hash_ = 0;
  uint64_t events_ = 0;
  std::deque<SimLoop> loops_;
  EventQueue queue_;
};

}  // namespace epocharray::sim
