#include "monitoring/status/ticker.h"

#include <condition_variable>
#include <csignal>

namespace epocharray::monitoring {

std::jthread start_ticker(std::chrono::milliseconds period, std::function<void()> tick) {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::jthread thread([period, tick = std::move(tick)](const std::stop_token& stop) {
    std::mutex unshared;
    std::unique_lock lock(unshared);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) tick();
  });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace epocharray::monitoring
