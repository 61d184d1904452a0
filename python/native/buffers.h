// NumPy's arrays, reached through the buffer protocol and NumPy's Python functions.
//
// So one build works with NumPy 1 and 2. Don't include pybind11/numpy.h: before version 2.12 it
// takes every item size of NumPy 2 for 0, without an error.
#pragma once

#include <pybind11/pybind11.h>

#include <cstring>
#include <span>
#include <vector>

#include "errors.h"

namespace epocharray::python {

/// The bytes of a C-contiguous array. Create and destroy it with the GIL.
///
/// It asks for no format, since the protocol has none for some dtypes, such as dates.
template <class Byte>
class BasicBuffer {
 public:
  /// Raises ValueError if the array has gaps, or must be written and is read-only.
  explicit BasicBuffer(const py::handle& array) {
    const int flags = std::is_const_v<Byte> ? PyBUF_SIMPLE : PyBUF_WRITABLE;
    if (PyObject_GetBuffer(array.ptr(), &buffer_, flags) != 0) throw py::error_already_set();
  }
  BasicBuffer(const BasicBuffer&) = delete;
  BasicBuffer& operator=(const BasicBuffer&) = delete;
  ~BasicBuffer() { PyBuffer_Release(&buffer_); }

  std::span<Byte> bytes() const {
    return {static_cast<Byte*>(buffer_.buf), static_cast<std::size_t>(buffer_.len)};
  }
  std::size_t item_bytes() const { return buffer_.itemsize; }

 private:
  Py_buffer buffer_;
};
using Buffer = BasicBuffer<const std::byte>;
using WritableBuffer = BasicBuffer<std::byte>;

/// A copy of a list of numbers, or of a C-contiguous array whose items the caller has made T's.
template <class T>
std::vector<T> numbers_of(const py::handle& numbers) {
  std::vector<T> copy;
  if (PyList_Check(numbers.ptr())) {
    for (const py::handle number : numbers) copy.push_back(number.cast<T>());
    return copy;
  }
  const Buffer buffer(numbers);
  if (buffer.item_bytes() != sizeof(T)) throw py::type_error("these numbers have another size");
  copy.resize(buffer.bytes().size() / sizeof(T));
  if (!copy.empty()) std::memcpy(copy.data(), buffer.bytes().data(), buffer.bytes().size());
  return copy;
}

/// A flat array that owns its memory, which is not initialised.
template <class T>
py::object empty_array(std::size_t size) {
  return py::module_::import("numpy").attr("empty")(size, py::format_descriptor<T>::format());
}

template <class T>
py::object array_with(std::span<const T> values) {
  py::object array = empty_array<T>(values.size());
  const WritableBuffer buffer(array);
  if (!values.empty()) std::memcpy(buffer.bytes().data(), values.data(), values.size_bytes());
  return array;
}

/// A flat array of uint8.
py::object copy_of(std::span<const std::byte> bytes);

/// An array over all the bytes of `owner`, which becomes its `base`.
py::object array_over(const py::handle& owner, const py::handle& dtype, const py::handle& shape);

}  // namespace epocharray::python
