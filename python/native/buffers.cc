#include "buffers.h"

#include <utility>

namespace epocharray::python {
namespace {

/// How an ndarray begins, in the ABI of both NumPy 1 and 2. No function can move an array's data.
struct ArrayFields {
  PyObject head;
  const std::byte* data;
  int dimensions;
  Py_ssize_t* shape;
  Py_ssize_t* strides;
  PyObject* base;
};

}  // namespace

py::object copy_of(std::span<const std::byte> bytes) {
  return array_with(std::span(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()));
}

py::object array_over(const py::handle& owner, const py::handle& dtype, const py::handle& shape) {
  py::object array = py::module_::import("numpy").attr("ndarray")(shape, dtype, owner);
  if (array.attr("nbytes").cast<std::size_t>() != Buffer(owner).bytes().size()) {
    throw py::value_error("that is not its shape");
  }
  return array;
}

void move_to_copy(const py::object& view) {
  const py::object root = view.attr("base");
  auto& fields = *reinterpret_cast<ArrayFields*>(view.ptr());
  if (fields.base != root.ptr()) throw py::type_error("this NumPy has an unknown kind of array");
  const Buffer old_memory(root);
  const py::object copy = copy_of(old_memory.bytes());
  py::object owner = py::make_tuple(copy, root.attr("base"));
  fields.data = Buffer(copy).bytes().data() + (fields.data - old_memory.bytes().data());
  Py_DECREF(std::exchange(fields.base, owner.release().ptr()));
}

}  // namespace epocharray::python
