#include "sim/world.h"

#include "io/off_loop.h"

#include <algorithm>
#include <utility>

namespace epocharray::sim {

using namespace std::chrono_literals;

namespace {

constexpr int64_t kMillion = 1'000'000;
/// How late a timer may fire. It decides the order of timers that are due together.
constexpr Duration kTimerSlack = 20us;

Duration scale(Duration duration, int64_t numerator, int64_t denominator) {
  return Duration(static_cast<int64_t>(__int128{duration.count()} * numerator / denominator));
}

void hand_to_queue(std::unique_ptr<Event> event) { event.release()->owned_by_queue = true; }

}  // namespace

SimLoop::SimLoop(World& world, uint64_t number, int64_t drift_ppm)
    : world_(world),
      number_(number),
      random_(world.random().bits()),
      clock_offset_(random_.between(1s, 1000h)),
      drift_ppm_(drift_ppm) {}

Time SimLoop::now() const {
  return Time(clock_offset_ + scale(world_.now(), kMillion + drift_ppm_, kMillion));
}

std::unique_ptr<Pending> SimLoop::after(Duration delay, std::function<void()> action) {
  const Duration bounded = std::clamp<Duration>(delay, 0ns, 10'000h);
  const Duration true_delay = scale(bounded, kMillion, kMillion + drift_ppm_);
  return world_.enqueue(true_delay + random_.between(2ns, kTimerSlack), this, std::move(action));
}

void SimLoop::offload(std::shared_ptr<OffLoopWork> work) {
  post(offloading_.latency(std::chrono::microseconds(20)), [work = std::move(work)] {
    work->run();
    work->finish();
  });
}

bool SimLoop::defer(Waiter& waiter) {
  if (offloading_.percent(50)) return false;
  deferred_.push_back(waiter);
  post(offloading_.latency(std::chrono::microseconds(20)), [this] { wake(deferred_); });
  return true;
}

void SimLoop::post(Duration delay, std::function<void()> action) {
  hand_to_queue(world_.enqueue(delay, this, std::move(action)));
}

void SimLoop::resume() {
  paused_ = false;
  while (Event* event = overdue_.unlink_leftmost_without_rebalance()) {
    event->due = world_.now() + random_.between(0ns, 10 * kTimerSlack);
    world_.queue_.insert(*event);
  }
}

void SimLoop::kill() {
  dead_ = true;
  resume();
}

World::~World() {
  // Dropping an event frees what its action holds, which may queue further events.
  for (SimLoop& loop : loops_) loop.kill();
  while (!queue_.empty()) {
    Event& event = *queue_.begin();
    event.unlink();
    if (event.owned_by_queue) delete &event;
  }
}

SimLoop& World::new_loop(int64_t drift_ppm) {
  return loops_.emplace_back(*this, loops_.size() + 1, drift_ppm);
}

std::unique_ptr<Event> World::enqueue(Duration delay, SimLoop* loop, std::function<void()> action) {
  auto event = std::make_unique<Event>();
  event->due = now_ + delay;
  event->loop = loop;
  event->action = std::move(action);
  queue_.insert(*event);
  return event;
}

void World::schedule(Duration delay, std::function<void()> action) {
  hand_to_queue(enqueue(delay, nullptr, std::move(action)));
}

bool World::step() {
  if (queue_.empty()) return false;
  Event& event = *queue_.begin();
  event.unlink();
  now_ = event.due;
  SimLoop* const loop = event.loop;
  if (loop && loop->paused_) {
    loop->overdue_.insert(event);
    return true;
  }
  // Moved out first, since the action may destroy its own event.
  std::function<void()> action = std::move(event.action);
  if (event.owned_by_queue) delete &event;
  if (loop && loop->dead_) return true;

  ++events_;
  trace(static_cast<uint64_t>(now_.count()) ^ (loop ? loop->number_ << 48 : 0));
  std::exchange(action, nullptr)();
  if (loop) loop->run_ready();
  return true;
}

bool World::has_event_by(Duration deadline) const {
  return !queue_.empty() && queue_.begin()->due <= deadline;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Duration deadline = now_ + limit;
  while (!condition()) {
    if (!has_event_by(deadline)) {
      now_ = deadline;
      return false;
    }
    step();
  }
  return true;
}

}  // namespace epocharray::sim
