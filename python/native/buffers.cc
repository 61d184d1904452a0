#include "buffers.h"

namespace epocharray::python {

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

}  // namespace epocharray::python
