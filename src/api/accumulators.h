// The program's side of accumulating: the buffers in which its threads' values are combined.
#pragma once

#include <memory>
#include <vector>

#include "api/array_state.h"
#include "epocharray/job.hpp"

namespace epocharray::detail {

/// The accumulators of the running epoch. Use it in collective calls only.
class Accumulators {
 public:
  ~Accumulators() { clear(); }

  /// As Accumulating::accumulate.
  RawAccumulator begin(Target target, Reduce how, std::string_view element_type);

  /// Before a sync: sends what is buffered, and refuses further values.
  void flush();
  /// Accepts values again. For when a sync was refused, so that the epoch goes on.
  void reopen();
  /// Closes and forgets all accumulators. Call it once the epoch has ended, in whatever way.
  void clear();

 private:
  struct Open {
    std::shared_ptr<AccumulatorState> state;
    Scratch reservation;  ///< Never touched. It shrinks the cache by what the buffers take.
  };
  std::vector<Open> open_;
};

}  // namespace epocharray::detail
