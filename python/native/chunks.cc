#include "chunks.h"

#include "session.h"
#include "write_parts.h"

namespace epocharray::python {
namespace {

/// Each put may wait for a claim. That takes about as long as to scatter this many records.
constexpr std::uint64_t kLeastRecordsToPut = 2048;
constexpr std::uint64_t kMostCloseExtents = 4;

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

bool is_one_scatter(const RawArray& array, std::size_t ranges, std::size_t bytes) {
  return bytes / array.info().record_bytes < ranges * kLeastRecordsToPut;
}

/// Whether the ranges lie in so few extents that claiming those in turn is cheap.
bool are_close(const RawArray& array, std::span<const Range> ranges) {
  const std::uint64_t per_extent = array.records_per_extent();
  std::uint64_t extents = 0, last = UINT64_MAX;
  for (const Range range : ranges) {
    const std::uint64_t first = range.begin / per_extent;
    extents += first != std::exchange(last, (range.end - 1) / per_extent) ? 1 : 0;
    extents += last - first;
  }
  return extents <= kMostCloseExtents;
}

void put_ranges(const RawArray& array, std::span<const Range> ranges,
                std::span<const std::byte> from) {
  if (is_one_scatter(array, ranges.size(), from.size()) && are_close(array, ranges)) {
    array.put_scattered(ranges, from);
    ++t_parts_written;
    return;
  }
  if (is_one_scatter(array, ranges.size(), from.size())) {
    return scatter_part(array, indices_in(ranges), from);
  }
  const std::size_t record_bytes = array.info().record_bytes;
  for (const Range range : ranges) {
    put_part(array, range.begin, from.first(range.size() * record_bytes));
    from = from.subspan(range.size() * record_bytes);
  }
}

void claim_selection(const RawArray& array, const ChunkSelection& chosen) {
  std::vector<Range> all;
  chosen.visit([&](std::span<const Range> ranges) {
    if (all.size() <= kMostRangesToClaim) all.insert(all.end(), ranges.begin(), ranges.end());
  });
  if (all.size() <= kMostRangesToClaim) array.claim(all);
}

/// `like` gives only the selection's shape.
void claim_chunks(const ArrayHandle& handle, const py::list& starts, const py::buffer& like) {
  const ChunkSelection chosen(handle.existing().info(), starts, like, /*is_written=*/false);
  handle.call([&](const RawArray& array) { claim_selection(array, chosen); });
}

void get_chunks(const ArrayHandle& handle, const py::list& starts, const py::buffer& into) {
  const ChunkSelection chosen(handle.existing().info(), starts, into, /*is_written=*/true);
  handle.call([&](const RawArray& array) { chosen.read(std::bind_front(get_ranges, array)); });
}

void put_chunks(const ArrayHandle& handle, const py::list& starts, const py::buffer& from) {
  const ChunkSelection chosen(handle.existing().info(), starts, from, /*is_written=*/false);
  handle.call([&](const RawArray& array) {
    bool is_first = true;
    chosen.write([&](std::span<const Range> ranges, std::span<const std::byte> bytes) {
      const bool is_one_part =
          bytes.size() == chosen.bytes() &&
          (ranges.size() == 1 || is_one_scatter(array, ranges.size(), bytes.size()));
      if (std::exchange(is_first, false) && !is_one_part) claim_selection(array, chosen);
      put_ranges(array, ranges, bytes);
    });
  });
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
      .def("claim_chunks", claim_chunks)
      .def("put_chunks", put_chunks)
      .def("records_of", records_of);
}

}  // namespace epocharray::python
