// The first half of a sort of any records, such as results on their way back into the order of
// the input: from an array to runs. Points go through load.h.
#pragma once

#include "trees/exchange/runs.h"
#include "trees/passes/layout.h"

namespace epocharray::trees {

/// Collective. Consumes `input`. That takes one pass; or two, if there are so many buckets that a
/// run's pieces would be much smaller than the blocks in which they are fetched. The runs are
/// ready to be read.
Runs distribute(Job& job, const std::string& name, const RawArray& input, const Layout& layout,
                std::uint64_t buckets, const Router& route);

}  // namespace epocharray::trees
