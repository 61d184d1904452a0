// A process that is forked from a worker has the Job's memory, but none of its threads. Whatever
// it asked of the library would wait for them for ever.
#pragma once

/// Marks what the extension _science calls in _native. All else is hidden, as pybind11 requires.
#define EA_EXPORTED [[gnu::visibility("default")]]

namespace epocharray::python {

/// Call it once this process is a worker.
void watch_for_forks();
/// Whether this process descends from one that had called `watch_for_forks`.
EA_EXPORTED bool is_forked();

}  // namespace epocharray::python
