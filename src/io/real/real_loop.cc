#include "io/real/real_loop.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/set.hpp>
#include <csignal>
#include <ctime>
#include <random>
#include <thread>

#include "base/hash.h"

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

/// Offloading costs about a microsecond, and so does a checksum of this many bytes.
constexpr size_t kLeastOffloadedBytes = 16 << 10;
/// What one thread takes at a time. Waking a helper costs about as much as one piece.
constexpr size_t kBulkWorkPerRound = 8;
/// A callback may offload more. After so many rounds a thread leaves that to an I/O thread, and
/// returns to its program or to its other events.
constexpr int kRoundsOfIoThread = 10;
constexpr int kRoundsOfOtherThread = 3;

/// Which loop's I/O thread this is.
thread_local const RealLoop* t_loop = nullptr;
thread_local size_t t_io_thread = 0;

struct Timer final : Pending,
                     intrusive::set_base_hook<intrusive::link_mode<intrusive::auto_unlink>> {
  Timer(Time deadline, std::function<void()> callback)
      : deadline(deadline), callback(std::move(callback)) {}
  friend bool operator<(const Timer& a, const Timer& b) { return a.deadline < b.deadline; }

  Time deadline;
  std::function<void()> callback;
};

/// Nearly every request sets a timer and cancels it, so they all share one alarm, which is only
/// ever brought nearer. A cancelled timer may thus cause one idle wake-up, but no system call.
class Timers {
 public:
  Timers(RealLoop& loop, asio::io_context& context) : loop_(loop), alarm_(context) {}

  void add(Timer& timer) {
    queue_.insert(queue_.end(), timer);
    ring_by(timer.deadline);
  }

 private:
  void ring_by(Time deadline) {
    if (deadline >= alarm_time_) return;
    alarm_time_ = deadline;
    alarm_.expires_after(deadline - loop_.now());
    alarm_.async_wait([this](boost::system::error_code replaced) {
      if (!replaced) loop_.enter([this] { fire_due(); });
    });
  }

  void fire_due() {
    // Timers set from here on wait for the next ring, so that they can't keep sockets waiting.
    const Time now = loop_.now();
    alarm_time_ = Time::min();
    while (!queue_.empty() && queue_.begin()->deadline < now) {
      Timer& timer = *queue_.begin();
      timer.unlink();
      std::exchange(timer.callback, nullptr)();
      loop_.run_ready();
    }
    alarm_time_ = Time::max();
    if (!queue_.empty()) ring_by(queue_.begin()->deadline);
  }

  RealLoop& loop_;
  intrusive::multiset<Timer, intrusive::constant_time_size<false>> queue_;
  asio::steady_timer alarm_;
  Time alarm_time_ = Time::max();
};

uint64_t fresh_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

/// A new thread inherits the mask. Signals are the business of the user's threads.
std::thread start_without_signals(std::function<void()> body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const Finally restore([&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  return std::thread(std::move(body));
}

}  // namespace

struct RealLoop::State {
  struct IoThread {
    /// The hint says that one thread runs it. Asio still locks against the others that use it.
    asio::io_context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
    std::thread thread;
    bool is_asked_for_help = false;
  };

  State(RealLoop& loop, size_t count) : io_threads(count), timers(loop, io_threads[0].context) {}

  std::vector<IoThread> io_threads;
  Timers timers;
  uint64_t random_counter = fresh_seed();
};

RealLoop::RealLoop(size_t io_threads) : state_(std::make_unique<State>(*this, io_threads)) {
  for (size_t index = 0; index < io_threads; ++index) {
    state_->io_threads[index].thread = start_without_signals([this, index] {
      pthread_setname_np(pthread_self(), "ea-loop");
      run(index);
    });
  }
}

RealLoop::~RealLoop() {
  for (State::IoThread& each : state_->io_threads) each.context.stop();
  for (State::IoThread& each : state_->io_threads) each.thread.join();
}

void RealLoop::run(size_t io_thread) {
  t_loop = this;
  t_io_thread = io_thread;
  asio::io_context& own = context(io_thread);
  while (own.run_one() > 0) {
    Time last_event = now();
    while (now() < last_event + kSpinLimit && is_worth_spinning(last_event, io_thread)) {
      if (own.poll_one() > 0) last_event = now();
    }
  }
}

/// With many threads there is other work to do while one of them wakes.
bool RealLoop::is_worth_spinning(Time now, size_t io_thread) {
  if (io_thread > 0 || now > last_wait_.load(std::memory_order_relaxed) + kSpinAfterWait) {
    return false;
  }
  spare_cores_.update(now);
  return spare_cores_.exist();
}

void RealLoop::spin_until(const std::atomic<bool>& has_ended) {
  if (has_ended) return;
  last_wait_.store(now(), std::memory_order_relaxed);
  if (!spare_cores_.exist()) return;
  for (const Time limit = now() + kSpinLimit; !has_ended && now() < limit;) relax_cpu();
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

/// Ends a turn, and releases the lock.
void RealLoop::leave() {
  WorkList work;
  std::vector<std::function<void()>> actions;
  const int rounds = own_io_thread() ? kRoundsOfIoThread : kRoundsOfOtherThread;
  for (int round = 0;; ++round) {
    finish_turn();
    if (round < rounds) take_work(work);
    if (!calls_.empty() || !bulk_work_.empty()) ask_for_help();
    if (!after_unlock_.empty()) actions.swap(after_unlock_);
    Recycler::use(nullptr);
    lock_.unlock();

    for (const auto& action : actions) action();
    actions.clear();
    if (work.empty()) return;
    for (const auto& piece : work) piece->run();

    lock();
    for (const auto& piece : work) piece->finish();
    work.clear();
  }
}

void RealLoop::take_work(WorkList& into) {
  if (!calls_.empty()) into.swap(calls_);
  for (size_t taken = 0; taken < kBulkWorkPerRound && !bulk_work_.empty(); ++taken) {
    into.push_back(std::move(bulk_work_.front()));
    bulk_work_.pop_front();
  }
}

/// The helper takes a turn, at the end of which it finds the work, and perhaps asks another.
void RealLoop::ask_for_help() {
  if (own_io_thread() == next_helper_) next_helper_ = (next_helper_ + 1) % io_threads();
  State::IoThread& helper = state_->io_threads[next_helper_];
  if (std::exchange(helper.is_asked_for_help, true)) return;
  after_unlock([this, &helper] {
    asio::post(helper.context, [this, &helper] {
      enter([&] {
        helper.is_asked_for_help = false;
        next_helper_ = (next_helper_ + 1) % io_threads();
      });
    });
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
