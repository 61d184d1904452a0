// Refusing an input that has a point with an unusable coordinate.
//
// A phase does not throw when it finds such a row, because the message must name the first one of
// the whole input, and because the earlier phases' arrays must be dropped. The phase reports the
// row, and after the pass all workers clean up and throw.
#pragma once

#include "dataflow/passes/pass.h"
#include "trees/point_set.h"

namespace epocharray::trees {

/// Reports the first unusable point, and returns whether there is one. `first_row` is the row of
/// points[0].
bool report_unusable(Phase& phase, std::uint64_t first_row, std::span<const Point> points);
/// If the pass has reported such a point, calls `clean_up` and throws UnusableRow. `origin` starts
/// the message.
void throw_if_unusable(const PassResults& results, const std::string& origin,
                       const std::function<void()>& clean_up);

}  // namespace epocharray::trees
