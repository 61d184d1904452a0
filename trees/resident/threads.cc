#include "trees/resident/threads.h"

#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/check.h"

namespace epocharray::trees {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

/// Ends an item after another has failed.
struct Cancelled : std::exception {};

}  // namespace

Threads::Threads(int count, std::function<void()> poll) : count_(count), poll_(std::move(poll)) {
  EA_CHECK(count >= 1);
}

void Threads::check() {
  if (has_failed_.load(std::memory_order_relaxed)) throw Cancelled();
  if (!poll_ || std::this_thread::get_id() != caller_) return;
  if (Clock::now() - last_poll_ < kPollInterval) return;
  poll_();
  last_poll_ = Clock::now();
}

void Threads::for_each(std::uint64_t items, const std::function<void(std::uint64_t, int)>& body) {
  std::exception_ptr failure;
  const auto guarded = [&](auto action) {
    try {
      action();
    } catch (...) {
      if (!has_failed_.exchange(true)) failure = std::current_exception();
    }
  };
  std::atomic<std::uint64_t> next = 0;
  const auto work = [&](int thread) {
    for (std::uint64_t item = next++; item < items; item = next++) {
      check();
      body(item, thread);
    }
  };

  std::mutex mutex;
  std::condition_variable one_ended;
  std::size_t ended = 0;
  std::vector<std::jthread> others;
  for (int thread = 1; thread < count_ && std::uint64_t(thread) < items && next < items; ++thread) {
    try {
      others.emplace_back([&, thread] {
        guarded([&] { work(thread); });
        const std::lock_guard lock(mutex);
        ++ended;
        one_ended.notify_one();
      });
    } catch (const std::system_error&) {
      break;  // A limit on threads costs only time.
    }
  }
  guarded([&] { work(0); });
  const auto wait_for_others = [&] {
    std::unique_lock lock(mutex);
    return one_ended.wait_for(lock, kPollInterval, [&] { return ended == others.size(); });
  };
  while (!wait_for_others()) guarded([&] { check(); });
  others.clear();
  if (has_failed_.exchange(false)) std::rethrow_exception(failure);
}

}  // namespace epocharray::trees
