// What an input's header and units mean for a computation, and how the user is told.
#pragma once

#include "trees/tasks/tasks.h"

namespace epocharray::trees {

/// A line that says how the input is read. Throws UsageError if its header has a box, unless the
/// user has asked for open boundaries.
std::string explain_input(const PointDecoder& input, bool open_boundaries);

struct GravitationalConstant {
  double value = 1;
  bool is_default = false;  ///< Neither the user nor the input had anything to say.
  /// Where it comes from, and what of a snapshot's physics is left out.
  std::vector<std::string> explanation;
};
/// Throws UsageError, which asks for --G, if the input has units that don't settle it.
GravitationalConstant choose_gravitational_constant(const PointDecoder& input,
                                                    const NbodyTask& task);

/// Collective. Declares the task, so that no run is resumed with another reading of its inputs, and
/// then gives the lines to `explain`, if that is set.
void begin_task(Job& job, const std::string& task, const std::vector<std::string>& lines,
                const Explain& explain);

}  // namespace epocharray::trees
