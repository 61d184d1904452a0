#include "chunks.h"

#include "session.h"

namespace epocharray::python {
namespace {

/// Each put may wait for a claim. That takes about as long as to scatter this many records.
constexpr std::uint64_t kLeastRecordsToPut = 2048;

dataflow::ChunkGrid grid_of(const ArrayInfo& array) {
  auto grid = dataflow::ChunkGrid::of(array);
  if (!grid) throw UsageError("array '" + array.name + "' has no chunks");
  return std::move(*grid);
}

void get_ranges(const RawArray& array, std::span<const Range> ranges, std::span<std::byte> into) {
  const std::size_t record_bytes = array.info().record_bytes;
  if (ranges.size() == 1) return array.get(ranges[0].begin, into);
  if (into.size() / record_bytes < ranges.size() * array.records_per_block()) {
    return array.get_scattered(ranges, into);
  }
  array.prefetch(ranges);
  for (const Range range : ranges) {
    array.get(range.begin, into.first(range.size() * record_bytes));
    into = into.subspan(range.size() * record_bytes);
  }
}

void put_ranges(const RawArray& array, std::span<const Range> ranges,
                std::span<const std::byte> from) {
  const std::size_t record_bytes = array.info().record_bytes;
  if (from.size() / record_bytes < ranges.size() * kLeastRecordsToPut) {
    return array.scatter(indices_in(ranges), from);
  }
  for (const Range range : ranges) {
    array.put(range.begin, from.first(range.size() * record_bytes));
    from = from.subspan(range.size() * record_bytes);
  }
}

void get_chunks(const ArrayHandle& handle, const py::list& starts, const py::buffer& into) {
  const ChunkSelection chosen(handle.existing().info(), starts, into, /*is_written=*/true);
  handle.call([&](const RawArray& array) { chosen.read(std::bind_front(get_ranges, array)); });
}

void put_chunks(const ArrayHandle& handle, const py::list& starts, const py::buffer& from) {
  const ChunkSelection chosen(handle.existing().info(), starts, from, /*is_written=*/false);
  handle.call([&](const RawArray& array) { chosen.write(std::bind_front(put_ranges, array)); });
}

py::object records_of(const ArrayHandle& handle, const py::object& elements) {
  std::vector<std::uint64_t> indices = numbers_of<std::uint64_t>(elements);
  grid_of(handle.existing().info()).to_records(indices);
  return array_with<std::uint64_t>(indices);
}

}  // namespace

ChunkSelection::ChunkSelection(const ArrayInfo& array, const py::list& starts,
                               const py::handle& memory, bool is_written)
    : grid_(grid_of(array)) {
  const int flags = is_written ? PyBUF_STRIDED : PyBUF_STRIDED_RO;
  if (PyObject_GetBuffer(memory.ptr(), &memory_, flags) != 0) throw py::error_already_set();
  release_.reset(&memory_);
  if (memory_.itemsize != array.record_bytes || memory_.ndim != std::ssize(starts)) {
    throw py::value_error("these are not elements of that array");
  }
  for (std::size_t axis = 0; axis < starts.size(); ++axis) {
    const auto firsts = numbers_of<std::uint64_t>(starts[axis]);
    selection_.push_back({{}, memory_.strides[axis]});
    for (const std::uint64_t first : firsts) {
      selection_.back().indices.push_back({first, first + memory_.shape[axis] / firsts.size()});
    }
  }
}

void bind_chunks(py::module_& module) {
  py::class_<ArrayHandle>(module.attr("Array"))
      .def("get_chunks", get_chunks)
      .def("put_chunks", put_chunks)
      .def("records_of", records_of);
}

}  // namespace epocharray::python
