#include "platform/loop/real_loop.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/set.hpp>
#include <ctime>
#include <deque>
#include <mutex>
#include <random>
#include <thread>

#include "base/hash.h"
#include "base/threads.h"

namespace epocharray {
namespace {

namespace asio = boost::asio;
namespace intrusive = boost::intrusive;

/// How long a thread spins before it sleeps: about one read of a fast disk, with the network before
/// and after it.
constexpr Duration kSpinLimit = std::chrono::microseconds(250);
/// The loop's thread spins only for this long after the program has last waited for it. A program
/// that computes while its reads go on would gain nothing.
constexpr Duration kSpinAfterWait = std::chrono::milliseconds(1);
/// Most turns of other threads are over sooner than a sleep and its wake-up would be.
constexpr Duration kSpinForTurn = std::chrono::microseconds(20);

/// A longer wait gains nothing by a desk, and its thread may have to look out for interruptions.
constexpr Duration kLongestWaitAtDesk = std::chrono::milliseconds(50);

/// Offloading costs about a microsecond, and so does a checksum of this many bytes.
constexpr size_t kLeastOffloadedBytes = 16 << 10;
/// How many pieces of offloaded work one thread takes in a round. Waking a helper costs about as
/// much as running one piece.
constexpr size_t kWorkPerRound = 8;
/// A callback may offload more work. After this many rounds a thread leaves the rest to an I/O
/// thread, and returns to its program or to its other events.
constexpr int kRoundsOfIoThread = 10;
constexpr int kRoundsOfOtherThread = 3;
/// Bounds a turn. Other threads may leave actions as fast as the lock's holder runs them, and the
/// turn's system calls can't start until the turn ends.
constexpr int kPassesOverActions = 3;

/// Which loop's I/O thread this is.
thread_local const RealLoop* t_loop = nullptr;
thread_local size_t t_io_thread = 0;
/// Whether this thread has nothing else to do: it is an I/O thread, or is about to sleep.
thread_local bool t_takes_bulk_work = false;
/// For a thread of the program, that ends when this opens.
thread_local const Latch* t_awaited = nullptr;

struct Timer final : Pending,
                     Recycled,
                     intrusive::set_base_hook<intrusive::link_mode<intrusive::auto_unlink>> {
  Timer(Time deadline, std::function<void()> callback)
      : deadline(deadline), callback(std::move(callback)) {}
  friend bool operator<(const Timer& a, const Timer& b) { return a.deadline < b.deadline; }

  Time deadline;
  std::function<void()> callback;
};

/// Nearly every request sets a timer and cancels it. So all timers share one alarm, which is reset
/// only when a new timer is due before it. Cancelling a timer then costs no system call, and at
/// most one needless wake-up.
class Timers {
 public:
  Timers(RealLoop& loop, asio::io_context& context) : loop_(loop), alarm_(context) {}

  void add(Timer& timer) {
    queue_.insert(queue_.end(), timer);
    set_alarm(timer.deadline);
  }

 private:
  void set_alarm(Time deadline) {
    if (deadline >= alarm_time_) return;
    alarm_time_ = deadline;
    alarm_.expires_after(deadline - loop_.now());
    alarm_.async_wait([this](boost::system::error_code replaced) {
      if (!replaced) loop_.dispatch([this] { fire_due(); });
    });
  }

  void fire_due() {
    // Timers that the callbacks set wait for the next alarm, so that they can't starve the sockets.
    const Time now = loop_.now();
    alarm_time_ = Time::min();
    while (!queue_.empty() && queue_.begin()->deadline < now) {
      Timer& timer = *queue_.begin();
      timer.unlink();
      std::exchange(timer.callback, nullptr)();
      loop_.run_ready();
    }
    alarm_time_ = Time::max();
    if (!queue_.empty()) set_alarm(queue_.begin()->deadline);
  }

  RealLoop& loop_;
  intrusive::multiset<Timer, intrusive::constant_time_size<false>> queue_;
  asio::steady_timer alarm_;
  Time alarm_time_ = Time::max();
};

/// Offloaded work that was too much for the thread whose turn asked for it. Any thread may take
/// some, without the loop's lock.
class SharedWorkQueue {
 public:
  using Work = std::shared_ptr<OffLoopWork>;

  /// A long call may move a whole run of blocks. Where there are threads to spare, each takes one.
  explicit SharedWorkQueue(size_t io_threads)
      : long_calls_per_round_(io_threads > 2 ? 1 : kWorkPerRound) {}

  bool empty() const { return is_empty_; }
  size_t long_calls_per_round() const { return long_calls_per_round_; }

  /// System calls go ahead of the rest.
  void add(std::span<Work> calls, std::span<Work> long_calls, std::span<Work> bulk_work) {
    if (calls.empty() && long_calls.empty() && bulk_work.empty()) return;
    const std::lock_guard lock(mutex_);
    std::ranges::move(calls, std::back_inserter(calls_));
    std::ranges::move(long_calls, std::back_inserter(long_calls_));
    std::ranges::move(bulk_work, std::back_inserter(bulk_work_));
    is_empty_ = false;
  }

  /// Fills `into` up to one round's worth.
  void take(std::vector<Work>& into) {
    if (empty() || into.size() >= kWorkPerRound) return;
    into.reserve(kWorkPerRound);
    const std::lock_guard lock(mutex_);
    const auto take_from = [&into](std::deque<Work>& queue, size_t most) {
      for (; most > 0 && into.size() < kWorkPerRound && !queue.empty(); --most, queue.pop_front()) {
        into.push_back(std::move(queue.front()));
      }
    };
    take_from(calls_, kWorkPerRound);
    take_from(long_calls_, long_calls_per_round_);
    take_from(bulk_work_, kWorkPerRound);
    is_empty_ = calls_.empty() && long_calls_.empty() && bulk_work_.empty();
  }

 private:
  const size_t long_calls_per_round_;
  std::mutex mutex_;
  std::deque<Work> calls_;
  std::deque<Work> long_calls_;
  std::deque<Work> bulk_work_;
  std::atomic<bool> is_empty_ = true;
};

/// Moves the first of `work` to `into`, up to one round's worth, and returns the others.
std::span<SharedWorkQueue::Work> fill_round(std::vector<SharedWorkQueue::Work>& into,
                                            std::span<SharedWorkQueue::Work> work,
                                            size_t most = kWorkPerRound) {
  const size_t count = std::min({most, work.size(), kWorkPerRound - into.size()});
  if (count > 0) into.reserve(kWorkPerRound);
  std::ranges::move(work.first(count), std::back_inserter(into));
  return work.subspan(count);
}

/// A large cache has large reserves, and so as many blocks under way as several threads have.
size_t threads_like(uint64_t cache_bytes) { return std::min<size_t>(cache_bytes / (64 << 20), 16); }

uint64_t fresh_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

struct RealLoop::State {
  struct IoThread {
    ~IoThread() { poller_readiness.release(); }

    void await_poller() {
      poller_readiness.async_wait(poller_readiness.wait_read, [this](auto /*error*/) {
        poller->run_ready();
        await_poller();
      });
    }

    /// The hint says that one thread runs it. Asio still locks against the others that use it.
    asio::io_context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
    const std::shared_ptr<Poller> poller = std::make_shared<Poller>();
    asio::posix::stream_descriptor poller_readiness{context, poller->descriptor()};
    std::jthread thread;
    std::atomic<bool> is_working = false;
    std::atomic<bool> is_asked_for_help = false;
  };

  State(RealLoop& loop, size_t count)
      : io_threads(count), timers(loop, io_threads[0].context), shared_work(count) {}

  std::vector<IoThread> io_threads;
  Timers timers;
  SharedWorkQueue shared_work;
  uint64_t random_counter = fresh_seed();
};

RealLoop::RealLoop(size_t io_threads, uint64_t cache_bytes)
    : recycler_(std::max(io_threads, threads_like(cache_bytes))),
      state_(std::make_unique<State>(*this, io_threads)) {
  const NoSignals no_signals;
  try {
    for (size_t index = 0; index < io_threads; ++index) {
      state_->io_threads[index].thread = start_thread([this, index] {
        pthread_setname_np(pthread_self(), "ea-loop");
        run(index);
      });
    }
  } catch (...) {
    stop_threads();
    throw;
  }
}

RealLoop::~RealLoop() { stop_threads(); }

void RealLoop::stop_threads() {
  for (State::IoThread& each : state_->io_threads) each.context.stop();
  for (State::IoThread& each : state_->io_threads) each.thread = {};
}

void RealLoop::run(size_t io_thread) {
  t_loop = this;
  t_io_thread = io_thread;
  t_takes_bulk_work = true;
  state_->io_threads[io_thread].await_poller();
  asio::io_context& own = context(io_thread);
  while (own.run_one() > 0) {
    Time last_event = now();
    while (now() < last_event + kSpinLimit && is_worth_spinning(last_event, io_thread)) {
      if (own.poll_one() > 0) last_event = now();
    }
  }
}

/// Only the first I/O thread spins. A worker with many threads has other work to do while one of
/// them wakes up.
bool RealLoop::is_worth_spinning(Time now, size_t io_thread) {
  if (io_thread > 0 || now > last_wait_.load(std::memory_order_relaxed) + kSpinAfterWait) {
    return false;
  }
  idle_cores_.update(now);
  return idle_cores_.exist();
}

void RealLoop::help_until(const Latch& latch) {
  t_takes_bulk_work = true;
  if (!latch.is_open() && has_deferred_) run_offloaded({});
  while (!latch.is_open() && !state_->shared_work.empty()) run_offloaded({});
  t_takes_bulk_work = false;
}

RealLoop::Seat::Seat(RealLoop& loop) : loop_(loop) {
  thread_local size_t last_desk = 0;
  for (size_t tried = 0; tried < Desk::kCount && Desk::own() == nullptr; ++tried) {
    const size_t index = (last_desk + tried) % Desk::kCount;
    if (!loop.desks_[index].try_sit()) continue;
    desk_ = &loop.desks_[index];
    last_desk = index;
  }
}

void RealLoop::Seat::wait_for(Latch& latch) {
  if (desk_ == nullptr || !desk_->has_borrowed()) return leave();
  // A signal's handler may take any time, and nobody else would read what is borrowed.
  const NoSignals no_signals;
  const Time began = loop_.now();
  const Time deadline = began + kLongestWaitAtDesk;
  loop_.last_wait_.store(began, std::memory_order_relaxed);
  t_awaited = &latch;
  for (Time now = began; !latch.is_open() && now < deadline; now = loop_.now()) {
    t_takes_bulk_work = true;
    if (loop_.wants_helper()) loop_.run_offloaded({});
    const bool stays_awake =
        loop_.wants_helper() || (now < began + kSpinLimit && loop_.idle_cores_.exist());
    if (!desk_->poll(latch, stays_awake ? Duration::zero() : deadline - now)) break;
  }
  t_takes_bulk_work = false;
  t_awaited = nullptr;
  leave();
}

std::optional<size_t> RealLoop::desk_of_turn() const {
  if (desk_of_turn_ == nullptr) return std::nullopt;
  EA_CHECK(std::ranges::any_of(desks_, [&](const Desk& own) { return &own == desk_of_turn_; }));
  return desk_of_turn_ - desks_.data();
}

std::shared_ptr<Watch> RealLoop::watch(int descriptor, size_t io_thread) {
  return Watch::make(state_->io_threads[io_thread].poller, descriptor);
}

void RealLoop::spin_on(const Latch& latch) {
  if (latch.is_open()) return;
  last_wait_.store(now(), std::memory_order_relaxed);
  if (idle_cores_.exist()) latch.spin_for(kSpinLimit);
}

Time RealLoop::now() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

uint64_t RealLoop::random() {
  constexpr uint64_t kSplitMixStep = 0x9e3779b97f4a7c15;
  return scramble(state_->random_counter += kSplitMixStep);
}

std::unique_ptr<Pending> RealLoop::after(Duration delay, std::function<void()> callback) {
  const Time start = now();
  const Time deadline = start + std::clamp(delay, Duration::zero(), Time::max() - start);
  auto timer = std::make_unique<Timer>(deadline, std::move(callback));
  state_->timers.add(*timer);
  return timer;
}

size_t RealLoop::io_threads() const { return state_->io_threads.size(); }

asio::io_context& RealLoop::context(size_t io_thread) {
  return state_->io_threads[io_thread].context;
}

std::optional<size_t> RealLoop::own_io_thread() const {
  return t_loop == this ? std::optional(t_io_thread) : std::nullopt;
}

bool RealLoop::is_worth_offloading(size_t bytes) { return bytes >= kLeastOffloadedBytes; }

bool RealLoop::defer(Waiter& waiter) {
  if (t_takes_bulk_work) return false;
  deferred_.push_back(waiter);
  has_deferred_ = true;
  return true;
}

/// Whether there is something to do under the lock that this thread should do.
bool RealLoop::wants_turn() const {
  return lock_.has_actions() || (t_takes_bulk_work && has_deferred_);
}

/// Whether there is something to do that a computing thread leaves to others.
bool RealLoop::wants_helper() const { return has_deferred_ || !state_->shared_work.empty(); }

void RealLoop::delegate(std::function<void()> action) {
  lock_.leave_action(std::move(action));
  if (try_lock()) leave();
}

void RealLoop::delegate_and_wait(absl::FunctionRef<void()> action) {
  Latch done;
  std::exception_ptr error;
  const auto run = [&] {
    try {
      action();
    } catch (...) {
      error = std::current_exception();
    }
    if (!done.open_unless_slept_on()) after_unlock([&done] { done.open(); });
  };
  delegate(std::ref(run));
  spin_for_turn(done);
  done.wait();
  if (error) std::rethrow_exception(error);
}

void RealLoop::spin_for_turn(const Latch& latch) {
  for (const Time limit = now() + kSpinForTurn; !latch.is_open() && now() < limit; relax_cpu()) {
    if (lock_.has_actions() && try_lock()) leave();
  }
}

void RealLoop::leave() {
  WorkList work;
  unlock(&work);
  if (!work.empty() || wants_helper() || wants_turn()) run_offloaded(std::move(work));
}

/// Moves up to one round of the turn's offloaded work into `share`, for the caller to run, and the
/// rest to the shared queue. If `share` is null, all of it goes there.
void RealLoop::share_out_work(WorkList* share) {
  std::span<SharedWorkQueue::Work> calls = calls_;
  std::span<SharedWorkQueue::Work> long_calls = long_calls_;
  std::span<SharedWorkQueue::Work> bulk_work = bulk_work_;
  if (share != nullptr) calls = fill_round(*share, calls);
  if (share != nullptr && t_takes_bulk_work) {
    long_calls = fill_round(*share, long_calls, state_->shared_work.long_calls_per_round());
    // Bulk work keeps its order, or some of it could wait for ever.
    if (state_->shared_work.empty()) bulk_work = fill_round(*share, bulk_work);
  }
  state_->shared_work.add(calls, long_calls, bulk_work);
  for (WorkList* list : {&calls_, &long_calls_, &bulk_work_}) list->clear();
}

/// Ends a turn. `share` is as for `share_out_work`.
void RealLoop::unlock(WorkList* share) {
  run_ready();
  desk_of_turn_ = nullptr;  // The rest is for others.
  if (t_takes_bulk_work && has_deferred_) {
    has_deferred_ = false;
    wake(deferred_);
    run_ready();
  }
  for (int pass = 0; pass < kPassesOverActions && lock_.has_actions(); ++pass) {
    lock_.run_actions([this] { run_ready(); });
  }
  finish_turn();
  if (!calls_.empty() || !long_calls_.empty() || !bulk_work_.empty()) share_out_work(share);
  const absl::InlinedVector<std::function<void()>, 4> actions(
      std::make_move_iterator(after_unlock_.begin()), std::make_move_iterator(after_unlock_.end()));
  after_unlock_.clear();
  const auto to_borrow = std::exchange(to_borrow_, {});
  Recycler::use(nullptr);
  lock_.unlock();
  for (const auto& watch : to_borrow) watch->borrow();
  for (const auto& action : actions) action();
}

/// Without the lock: runs this work, what its callbacks offload, and what other threads have left.
void RealLoop::run_offloaded(WorkList work) {
  State::IoThread* const own = own_io_thread() ? &state_->io_threads[t_io_thread] : nullptr;
  if (own != nullptr) own->is_working.store(true, std::memory_order_relaxed);
  for (int rounds = own != nullptr ? kRoundsOfIoThread : kRoundsOfOtherThread; rounds > 0;) {
    if (t_awaited != nullptr && t_awaited->is_open()) t_takes_bulk_work = false;
    if (t_takes_bulk_work) state_->shared_work.take(work);
    if (t_takes_bulk_work ? !state_->shared_work.empty() : wants_helper()) ask_for_help();
    if (work.empty() && !wants_turn()) break;
    for (const auto& piece : work) piece->run();
    if (!report(work, --rounds > 0)) break;
    if (rounds == 0 && (wants_turn() || wants_helper())) ask_for_help();
  }
  if (own != nullptr) own->is_working.store(false, std::memory_order_relaxed);
}

/// Runs the callbacks of the finished `work` on the loop, or leaves them to the lock's holder, and
/// empties `work`. If `wants_more`, it may refill `work` with newly offloaded work. Returns false
/// if `work` was empty and another thread holds the lock: that thread then runs the waiting
/// actions.
bool RealLoop::report(WorkList& work, bool wants_more) {
  if (try_lock()) {
    for (const auto& piece : work) piece->finish();
    work.clear();
  } else if (work.empty()) {
    return false;
  } else {
    lock_.leave_action([finished = std::exchange(work, {})] {
      for (const auto& piece : finished) piece->finish();
    });
    if (!try_lock()) return true;
  }
  unlock(wants_more ? &work : nullptr);
  return true;
}

/// Wakes the first idle I/O thread, so that a light load stays on a few threads. If all are busy it
/// picks one round robin. That may be the calling thread, which then helps after handling its other
/// events.
void RealLoop::ask_for_help() {
  auto helper = std::ranges::find_if(state_->io_threads, [](const State::IoThread& each) {
    return !each.is_working.load(std::memory_order_relaxed);
  });
  if (helper == state_->io_threads.end()) helper = state_->io_threads.begin() + next_io_thread();
  if (helper->is_asked_for_help.exchange(true)) return;
  asio::post(helper->context, [this, helper] {
    helper->is_asked_for_help = false;
    run_offloaded({});
  });
}

void RealLoop::finish_turn() {
  run_ready();
  while (!end_of_turn_.empty()) {
    EndOfTurn& work = end_of_turn_.front();
    end_of_turn_.pop_front();
    work.action_();
    run_ready();
  }
}

}  // namespace epocharray
