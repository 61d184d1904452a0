// A thread for work that comes round regularly.
#pragma once

#include <chrono>
#include <functional>
#include <thread>

namespace epocharray::monitoring {

/// Calls `tick` after each `period`, in a thread that takes no signals, until the result is
/// destroyed or assigned to.
std::jthread start_ticker(std::chrono::milliseconds period, std::function<void()> tick);

}  // namespace epocharray::monitoring
