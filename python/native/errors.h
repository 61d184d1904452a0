// Exceptions on their way between the two languages.
#pragma once

#include <pybind11/pybind11.h>

#include "forks.h"

namespace epocharray::python {

namespace py = pybind11;

/// Turns an Error into the matching exception of epocharray.errors. Each extension registers it.
EA_EXPORTED void translate_error(std::exception_ptr thrown);

/// The exception as a Python object.
EA_EXPORTED py::object with_traceback(const py::error_already_set& raised);

/// Rethrows what a Python callback raised, in a form that Job::phase can classify and report. It
/// reaches Python again as the same object, with its traceback.
EA_EXPORTED [[noreturn]] void pass_through_library(const py::error_already_set& raised);

/// Ends a process that was forked inside a callback, as `error` would have ended the interpreter.
/// `error` is None if the callback has returned.
EA_EXPORTED [[noreturn]] void end_forked_child(const py::handle& error);

/// Calls Python from a thread that does not hold the GIL. A child that the callback forks must not
/// come back into the library, so it ends here.
void call_back(const py::handle& function, const auto&... arguments) {
  const py::gil_scoped_acquire gil;
  try {
    function(arguments...);
  } catch (const py::error_already_set& raised) {
    if (is_forked()) end_forked_child(with_traceback(raised));
    pass_through_library(raised);
  }
  if (is_forked()) end_forked_child(py::none());
}

}  // namespace epocharray::python
