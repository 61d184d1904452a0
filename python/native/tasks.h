// The searches' tasks, from the keywords of a call. They may run in a job or in this process.
#pragma once

#include "options.h"
#include "trees/tasks/density.h"
#include "trees/tasks/tasks.h"

namespace epocharray::python {

/// Each takes all keywords. The result refers to `options`, and must not outlive it.
trees::KnnTask knn_task(Options& options);
trees::TreeTask tree_task(Options& options);
trees::MatchTask match_task(Options& options);
trees::PairsTask pairs_task(Options& options);
trees::FofTask fof_task(Options& options);
trees::DensityTask density_task(Options& options);

py::dict figures_of(const trees::PairTotals& totals);

void bind_in_process(py::module_& module);
void bind_meshes(py::module_& module);
void bind_neighbours(py::module_& module);

}  // namespace epocharray::python
