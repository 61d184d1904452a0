#include "epocharray/store.hpp"
#include "chunks.h"
#include "session.h"

namespace epocharray::python {
namespace {

/// At the interpreter's exit, a daemon thread that asks for the GIL is ended by unwinding. That
/// would abort the process if it began in the destructor of a py::gil_scoped_release.
void without_gil(const auto& action) {
  std::exception_ptr error;
  PyThreadState* const thread = PyEval_SaveThread();
  try {
    action();
  } catch (...) {
    error = std::current_exception();
  }
  PyEval_RestoreThread(thread);
  if (error) std::rethrow_exception(error);
}

/// Fills `into` from equally long runs of records.
void get(const RawSavedArray& array, const py::object& first_records, const py::buffer& into) {
  const WritableBuffer buffer(into);
  const std::vector<Range> runs =
      runs_of(array.info(), numbers_of<std::uint64_t>(first_records), buffer.bytes().size());
  without_gil([&] { array.get_scattered(runs, buffer.bytes()); });
}

void get_chunks(const RawSavedArray& array, const py::list& starts, const py::buffer& into) {
  const ChunkSelection chosen(array.info(), starts, into, /*is_written=*/true);
  without_gil([&] { chosen.read(std::bind_front(&RawSavedArray::get_scattered, &array)); });
}

Store open(const std::string& folder, std::optional<std::uint64_t> epoch) {
  std::optional<Store> store;
  without_gil([&] { store = Store::open(folder, epoch); });
  return *store;
}

}  // namespace

void bind_store(py::module_& module) {
  using Self = const RawSavedArray&;
  py::class_<RawSavedArray>(module, "SavedArray")
      .def_property_readonly("size", &RawSavedArray::size)
      .def_property_readonly("record_bytes", [](Self self) { return self.info().record_bytes; })
      .def_property_readonly("type", [](Self self) { return self.info().type; })
      .def("records_per_block", &RawSavedArray::records_per_block)
      .def("records_per_extent", &RawSavedArray::records_per_extent)
      .def("get", get)
      .def("get_chunks", get_chunks);
  py::class_<Store>(module, "Store")
      .def(py::init(&open))
      .def("epoch", &Store::epoch)
      .def("commit_name", &Store::commit_name)
      .def("open", [](const Store& self,
                      const std::string& name) { return self.array(name, dataflow::kAnyLayout); })
      .def("exists", &Store::exists)
      .def("array_names", [](const Store& self) { return names_of(self.arrays()); })
      .def("attribute_names", &Store::attribute_names)
      .def("attribute", [](const Store& self, const std::string& name) {
        return py::bytes(self.attribute(name).value_or(""));
      });
}

}  // namespace epocharray::python
