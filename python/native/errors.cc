#include "errors.h"

#include <cstdlib>

#include "epocharray/errors.hpp"

namespace epocharray::python {
namespace {

py::module_ errors() { return py::module_::import("epocharray.errors"); }

class Raised : public Error {
 public:
  Raised(ErrorKind kind, const std::string& message, py::error_already_set original)
      : Error(kind, message), original(std::move(original)) {}

  py::error_already_set original;  // Its destructor takes the GIL itself.
};

}  // namespace

/// It calls no function that is written in Python. That could give up the GIL, and a daemon thread
/// that asks for it again at the interpreter's exit is ended in the middle of this C++ code.
void translate_error(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(thrown);
  } catch (Raised& raised) {
    raised.original.restore();
  } catch (const Overtaken&) {
    PyErr_SetNone(errors().attr("Overtaken").ptr());
  } catch (const Error& error) {
    // A message may quote a file's bytes.
    const py::object text = py::bytes(error.what()).attr("decode")("utf-8", "replace");
    const py::tuple kinds = errors().attr("_KINDS");
    PyErr_SetObject(kinds[static_cast<int>(error.kind()) - 1].ptr(), text.ptr());
  }
}

py::object with_traceback(const py::error_already_set& raised) {
  if (raised.trace()) PyException_SetTraceback(raised.value().ptr(), raised.trace().ptr());
  return raised.value();
}

void end_forked_child(const py::handle& error) {
  std::_Exit(errors().attr("_report_child_exit")(error).cast<int>());
}

void pass_through_library(const py::error_already_set& raised) {
  const auto [kind, message] =
      errors().attr("_cause_of")(with_traceback(raised)).cast<std::pair<int, std::string>>();
  throw Raised(static_cast<ErrorKind>(kind), message, raised);
}

}  // namespace epocharray::python
