#include "chunks.h"
#include "session.h"
#include "trees/files/saved_tree_parts.h"
#include "write_parts.h"

namespace epocharray::python {
namespace {

using Starts = std::vector<std::uint64_t>;

/// A read's checkout, which lasts for as long as its `with` block.
struct Pin {
  std::shared_ptr<Job> job;
  Checkout<const std::byte> checkout;
};

/// A write checkout ends with its `with` block, so Python never gets a pointer to its memory. The
/// view is a copy, which `release` copies back.
struct OpenWrite {
  std::shared_ptr<Job> job;
  Checkout<std::byte> checkout;
  py::object view;

  OpenWrite(std::shared_ptr<Job> job, Checkout<std::byte> checkout, py::object view)
      : job(std::move(job)), checkout(std::move(checkout)), view(std::move(view)) {}
  OpenWrite(OpenWrite&&) = default;
  /// A write that the garbage collector finds unreleased was never finished.
  ~OpenWrite() { cancel(); }

  void cancel() { checkout.cancel(); }
  void release() {
    if (checkout.empty()) return;
    const Buffer buffer(view);
    const std::span bytes = buffer.bytes();
    if (bytes.size() != checkout.size()) throw py::value_error("the view has changed its size");
    std::copy(bytes.begin(), bytes.end(), checkout.begin());
    checkout.release();
  }
};

Pin read(const ArrayHandle& handle, std::uint64_t begin, std::uint64_t end) {
  Pin pin{handle.session->job()};
  pin.checkout = handle.call([&](const RawArray& array) { return array.read({begin, end}); });
  return pin;
}

OpenWrite write(const ArrayHandle& handle, std::uint64_t begin, std::uint64_t end, Intent intent,
                const py::object& dtype, const py::tuple& shape) {
  Checkout<std::byte> checkout = handle.call([&](const RawArray& array) {
    return intent == Intent::write ? array.write({begin, end}) : array.overwrite({begin, end});
  });
  py::object view = array_over(copy_of(checkout.span()), dtype, shape);
  return {handle.session->job(), std::move(checkout), std::move(view)};
}

/// Fills `into` from equally long runs of records.
void get(const ArrayHandle& handle, const py::object& first_records, const py::buffer& into) {
  const Starts starts = numbers_of<std::uint64_t>(first_records);
  const WritableBuffer buffer(into);
  const std::span bytes = buffer.bytes();
  if (starts.size() > 1 && bytes.size() == starts.size() * handle.array.info().record_bytes) {
    return handle.call([&](const RawArray& array) { array.gather(starts, bytes); });
  }
  const std::vector<Range> runs = runs_of(handle.array.info(), starts, bytes.size());
  const std::size_t run_bytes = bytes.size() / runs.size();
  handle.call([&](const RawArray& array) {
    if (runs.size() > 1 && runs[0].size() < array.records_per_block()) {
      return array.get_scattered(runs, bytes);
    }
    for (std::size_t i = 0; i < runs.size(); ++i) {
      array.get(runs[i].begin, bytes.subspan(i * run_bytes, run_bytes));
    }
  });
}

/// Fills `into` with equal parts of `count` records, each from byte `offset` on. False unless all
/// of them are cached.
bool try_get_columns(const ArrayHandle& handle, std::uint64_t first, std::uint64_t count,
                     std::size_t offset, const py::buffer& into) {
  const WritableBuffer buffer(into);
  const std::size_t bytes = buffer.bytes().size() / std::max<std::uint64_t>(count, 1);
  if (offset + bytes > handle.array.info().record_bytes) throw py::value_error("no such columns");
  return handle.call([&](const RawArray& array) {
    std::byte* to = buffer.bytes().data();
    for (std::uint64_t row = first; row < first + count; ++row, to += bytes) {
      if (!array.cached(row)) return false;
      std::memcpy(to, array.read({row, row + 1}).data() + offset, bytes);
    }
    return true;
  });
}

/// Writes `from` to equally long runs of records.
void put(const ArrayHandle& handle, const py::object& first_records, const py::buffer& from) {
  const Starts starts = numbers_of<std::uint64_t>(first_records);
  const Buffer buffer(from);
  const std::span bytes = buffer.bytes();
  if (bytes.size() == starts.size() * handle.array.info().record_bytes) {
    return handle.call([&](const RawArray& array) { scatter_part(array, starts, bytes); });
  }
  const std::vector<Range> runs = runs_of(handle.array.info(), starts, bytes.size());
  const std::size_t run_bytes = bytes.size() / runs.size();
  handle.call([&](const RawArray& array) {
    if (runs.size() > 1 && runs[0].size() < array.records_per_block()) {
      return scatter_part(array, indices_in(runs), bytes);
    }
    if (runs.size() > 1 && runs.size() <= kMostRangesToClaim) array.claim(runs);
    for (std::size_t i = 0; i < runs.size(); ++i) {
      put_part(array, runs[i].begin, bytes.subspan(i * run_bytes, run_bytes));
    }
  });
}

void claim(const ArrayHandle& handle, const py::object& first_records, std::uint64_t records_each) {
  std::vector<Range> runs;
  for (const std::uint64_t first : numbers_of<std::uint64_t>(first_records)) {
    runs.push_back({first, first + records_each});
  }
  handle.call([&](const RawArray& array) { array.claim(runs); });
}

template <class T>
auto info(T ArrayInfo::*member) {
  return [member](const ArrayHandle& handle) { return handle.array.info().*member; };
}

}  // namespace

std::vector<Range> runs_of(const ArrayInfo& array, const Starts& starts, std::size_t bytes) {
  const std::uint64_t record_bytes = array.record_bytes, count = starts.size();
  if (count == 0 || bytes % (count * record_bytes) != 0) throw py::value_error("uneven runs");
  std::vector<Range> runs;
  for (const std::uint64_t start : starts) {
    runs.push_back({start, start + bytes / count / record_bytes});
  }
  return runs;
}

std::vector<std::uint64_t> indices_in(std::span<const Range> runs) {
  std::vector<std::uint64_t> indices;
  std::size_t count = 0;
  for (const Range run : runs) count += run.size();
  indices.reserve(count);
  for (const Range run : runs) {
    for (std::uint64_t index = run.begin; index < run.end; ++index) indices.push_back(index);
  }
  return indices;
}

std::vector<std::string> names_of(const std::vector<ArrayInfo>& arrays) {
  std::vector<std::string> names(arrays.size());
  std::ranges::transform(arrays, names.begin(), &ArrayInfo::name);
  return names;
}

void bind_arrays(py::module_& module) {
  py::enum_<Intent>(module, "Intent")
      .value("read", Intent::read)
      .value("write", Intent::write)
      .value("overwrite", Intent::overwrite);
  py::class_<Pin>(module, "Pin").def("copy", [](const Pin& self) {
    return copy_of(self.checkout.span());
  });
  py::class_<OpenWrite>(module, "OpenWrite")
      .def_readonly("view", &OpenWrite::view)
      .def("release", &OpenWrite::release)
      .def("cancel", &OpenWrite::cancel);
  module.def("parts_written", [] { return t_parts_written; });
  module.attr("MOST_RANGES_TO_CLAIM") = kMostRangesToClaim;

  using Handle = const ArrayHandle&;
  using Raw = const RawArray&;
  py::class_<ArrayHandle>(module, "Array")
      .def_property_readonly("name", info(&ArrayInfo::name))
      .def_property_readonly("size", [](Handle self) { return self.existing().size(); })
      .def_property_readonly("record_bytes", info(&ArrayInfo::record_bytes))
      .def_property_readonly("type", info(&ArrayInfo::type))
      .def("records_per_block", [](Handle self) { return self.array.records_per_block(); })
      .def("is_derived", [](Handle self) { return self.array.is_derived(); })
      .def("records_per_extent", [](Handle self) { return self.array.records_per_extent(); })
      .def("get", get)
      .def("try_get_columns", try_get_columns)
      .def("put", put)
      .def("claim", claim)
      .def("note_torn_write",
           [](Handle self, const std::string& cause) { self.array.note_torn_write(cause); })
      .def("read", read)
      .def("write", write)
      .def("prefetch",
           [](Handle self, std::uint64_t begin, std::uint64_t end, Intent intent) {
             self.call([&](Raw array) { array.prefetch({begin, end}, intent); });
           })
      .def("discard",
           [](Handle self, std::uint64_t begin, std::uint64_t end) {
             self.call([&](Raw array) { array.discard({begin, end}); });
           })
      .def("resize", [](Handle self,
                        std::uint64_t size) { self.call([&](Raw array) { array.resize(size); }); })
      .def("drop", [](Handle self) {
        self.session->call([&](Job& job) { trees::drop_with_parts(job, self.existing()); });
      });
  bind_chunks(module);
}

}  // namespace epocharray::python
