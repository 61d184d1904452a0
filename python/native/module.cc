// epocharray._native: the C++ API, with little added but the handling of the GIL and of lifetimes.
// What makes it look like Python is in ../epocharray.
#include "launcher/link/loaded_code.h"
#include "session.h"

PYBIND11_MODULE(_native, module) {
  using namespace epocharray::python;
  module.attr("version") = EPOCHARRAY_VERSION;
  py::register_local_exception_translator(translate_error);
  module.def("note_module", epocharray::note_module);
  module.def("take_python_files", [] {
    py::list files;
    for (const std::string& file : epocharray::take_python_files()) files.append(py::bytes(file));
    return files;
  });
  bind_arrays(module);
  bind_job(module);
  bind_store(module);
}
