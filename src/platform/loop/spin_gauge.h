#pragma once

#include <atomic>
#include <thread>

#include "io/processor_gauge.h"

namespace epocharray {

/// Runs each test in a thread of its own.
class SpinGauge final : public ProcessorGauge {
 public:
  void start(Duration length) override;
  double rate() const override { return rate_; }

 private:
  std::atomic<double> rate_ = 0;
  std::atomic<bool> is_running_ = false;
  std::jthread thread_;
};

}  // namespace epocharray
