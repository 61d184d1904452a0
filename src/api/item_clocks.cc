#include "api/item_clocks.h"

#include <pthread.h>

#include <cmath>
#include <utility>

#include "base/check.h"

namespace epocharray {
namespace {

Time now() { return std::chrono::steady_clock::now(); }

double seconds_on(clockid_t clock) {
  timespec time{};
  EA_CHECK(clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

void ItemClocks::begin_item(int thread) {
  Running item{.read_at = now()};
  EA_CHECK(pthread_getcpuclockid(pthread_self(), &item.cpu_clock) == 0);
  item.cpu_read_s = seconds_on(item.cpu_clock);
  const std::lock_guard lock(mutex_);
  running_[thread] = item;
}

void ItemClocks::end_item(int thread, bool is_finished) {
  const std::lock_guard lock(mutex_);
  if (!running_[thread]) return;
  Running item = *std::exchange(running_[thread], std::nullopt);
  catch_up(item);
  if (!is_finished) return;
  pace_.set_finished_items(pace_.finished_items() + 1);
  pace_.set_finished_s(pace_.finished_s() + item.so_far.wall_s);
}

void ItemClocks::catch_up(Running& item) {
  const Time time = now();
  const double cpu_now_s = seconds_on(item.cpu_clock);
  const double wall_s =
      std::chrono::duration<double>(time - std::exchange(item.read_at, time)).count();
  const double cpu_s = cpu_now_s - std::exchange(item.cpu_read_s, cpu_now_s);
  item.so_far = {item.so_far.wall_s + wall_s, item.so_far.cpu_s + cpu_s};
  lately_ = {lately_.wall_s + wall_s, lately_.cpu_s + cpu_s};
  pace_.set_wall_s(pace_.wall_s() + wall_s);
  pace_.set_cpu_s(pace_.cpu_s() + cpu_s);
}

ItemClocks::Reading ItemClocks::read(std::chrono::duration<double> memory) {
  const std::lock_guard lock(mutex_);
  for (std::optional<Running>& item : running_) {
    if (item) catch_up(*item);
  }
  const Time time = now();
  const double kept = std::exp(-(time - std::exchange(read_at_, time)) / memory);
  return {pace_, std::exchange(lately_, {kept * lately_.wall_s, kept * lately_.cpu_s})};
}

std::optional<ItemTimes> ItemClocks::item_of(int thread) const {
  const std::lock_guard lock(mutex_);
  if (!running_[thread]) return std::nullopt;
  return running_[thread]->so_far;
}

}  // namespace epocharray
