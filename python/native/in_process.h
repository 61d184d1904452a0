// Work on the threads of the interpreter's own process.
#pragma once

#include "errors.h"
#include "trees/resident/threads.h"

namespace epocharray::python {

/// Runs `work` without the GIL. On the main thread, a signal's handler that raises ends it.
void run_on_threads(int count, const std::function<void(trees::Threads&)>& work);

}  // namespace epocharray::python
