#pragma once

#include "io/loop.h"

namespace epocharray {

/// Measures how much computing this process can get done. Use it on the loop.
class ProcessorGauge {
 public:
  virtual ~ProcessorGauge() = default;

  /// Computes for so long, outside the loop.
  virtual void start(Duration length) = 0;
  /// The speed of a core in some fixed unit, times the part of one core that the whole process got
  /// meanwhile. So the program's own threads don't lower it. 0 unless the test has ended.
  virtual double rate() const = 0;
};

}  // namespace epocharray
