#include "platform/loop/resident.h"

#include <pthread.h>

#include <ctime>
#include <utility>

#include "base/threads.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// The resident is invited when this many actions have found the lock taken within this time.
constexpr size_t kContendedActions = 128;
constexpr Duration kContentionTime = 8ms;
/// A stay hides whether the threads still compete, so it ends to find that out.
constexpr Duration kLongestStay = 100ms;
constexpr Duration kLongestIdleTime = 1ms;
/// A resident that loses its core holds up the whole worker. So after a stay in which it ran for
/// less than this share of the time, it keeps away for some multiple of the time lost.
constexpr double kLeastRunningShare = 0.8;
constexpr int kAbsenceOverTimeLost = 30;
constexpr Duration kLongestAbsence = 5s;

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Resident::Resident(const Loop& loop, std::function<void()> stay)
    : loop_(loop), stay_(std::move(stay)), thread_(start_thread([this] { run(); })) {}

void Resident::stop() {
  state_ = State::stopping;
  state_.notify_one();
  thread_ = {};
}

bool Resident::note_contention(size_t actions) {
  contended_actions_ += actions;
  if (contended_actions_ < kContendedActions) return false;
  contended_actions_ = 0;
  const Time now = loop_.now();
  return now - std::exchange(counting_since_, now) < kContentionTime && now >= away_until_.load();
}

void Resident::invite() {
  State expected = State::away;
  if (state_.compare_exchange_strong(expected, State::invited)) state_.notify_one();
}

bool Resident::may_stay(Time last_action) const {
  return is_staying() &&
         loop_.now() < std::min(stay_began_ + kLongestStay, last_action + kLongestIdleTime);
}

void Resident::run() {
  pthread_setname_np(pthread_self(), "ea-resident");
  for (state_.wait(State::away); state_ == State::invited; state_.wait(State::away)) {
    stay_began_ = loop_.now();
    const Duration cpu_time_before = thread_cpu_time();
    stay_();
    const Duration running_time = thread_cpu_time() - cpu_time_before;
    const Time now = loop_.now();
    if (const Duration length = now - stay_began_; running_time < length * kLeastRunningShare) {
      away_until_ = now + std::min((length - running_time) * kAbsenceOverTimeLost, kLongestAbsence);
    }
    State expected = State::invited;
    state_.compare_exchange_strong(expected, State::away);
  }
}

}  // namespace epocharray
