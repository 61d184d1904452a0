// Selections of chunked arrays, from Python.
#pragma once

#include "buffers.h"
#include "dataflow/tables/chunk_grid.h"

namespace epocharray::python {

/// Some elements of a chunked array, and their places in an array of NumPy's, which may have any
/// strides. Create and destroy it with the GIL.
class ChunkSelection {
 public:
  /// `starts` has, for each axis, the first indices of equally long runs.
  ChunkSelection(const ArrayInfo& array, const py::list& starts, const py::handle& memory,
                 bool is_written);
  ChunkSelection(const ChunkSelection&) = delete;
  ChunkSelection& operator=(const ChunkSelection&) = delete;

  void read(const dataflow::ChunkGrid::Getter& get) const {
    grid_.read(selection_, static_cast<std::byte*>(memory_.buf), get);
  }
  void write(const dataflow::ChunkGrid::Putter& put) const {
    grid_.write(selection_, static_cast<const std::byte*>(memory_.buf), put);
  }
  void visit(const std::function<void(std::span<const Range>)>& look) const {
    grid_.visit(selection_, look);
  }
  std::size_t bytes() const { return memory_.len; }

 private:
  dataflow::ChunkGrid grid_;
  dataflow::ChunkGrid::Selection selection_;
  Py_buffer memory_{};
  std::unique_ptr<Py_buffer, void (*)(Py_buffer*)> release_{nullptr, PyBuffer_Release};
};

void bind_chunks(py::module_& module);

}  // namespace epocharray::python
