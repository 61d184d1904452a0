#include "monitoring/status/ticker.h"

#include <condition_variable>

#include "base/threads.h"

namespace epocharray::monitoring {

std::jthread start_ticker(std::chrono::milliseconds period, std::function<void()> tick) {
  const NoSignals no_signals;
  return start_thread([period, tick = std::move(tick)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "ea-ticker");
    std::mutex unshared;
    std::unique_lock lock(unshared);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) tick();
  });
}

}  // namespace epocharray::monitoring
