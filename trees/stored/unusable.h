// Refusing an input that has a point with an unusable coordinate.
//
// Such a row does not throw inside its phase, since the first one is to be named, and the phases
// before it are to be undone. It is reported, and after the pass all workers clean up and throw.
#pragma once

#include "dataflow/passes/pass.h"
#include "trees/point_set.h"

namespace epocharray::trees {

/// Returns whether there is such a point. `first_row` is the number of the first of `points`.
bool report_unusable(Phase& phase, std::uint64_t first_row, std::span<const Point> points);
/// If the pass has reported any, calls `clean_up` and throws UnusableRow. `origin` starts the
/// message.
void throw_if_unusable(const PassResults& results, const std::string& origin,
                       const std::function<void()>& clean_up);

}  // namespace epocharray::trees
