// The searches without a job, on NumPy's arrays.
#include "in_process.h"

#include "dataflow/tables/annotations.h"
#include "dataflow/tables/dtype.h"
#include "launcher/link/host_resources.h"
#include "tasks.h"
#include "trees/tasks/in_process.h"

namespace epocharray::python {
namespace {

using namespace trees;

/// An array whose rows may lie apart, but each without gaps. Create and destroy it with the GIL.
class ColumnBuffer {
 public:
  ColumnBuffer(const py::handle& array, std::uint64_t rows, std::uint64_t bytes) : bytes_(bytes) {
    if (PyObject_GetBuffer(array.ptr(), &buffer_, PyBUF_STRIDES) != 0)
      throw py::error_already_set();
    EA_CHECK(buffer_.ndim >= 1 && std::uint64_t(buffer_.len) == rows * bytes);
  }
  ColumnBuffer(const ColumnBuffer&) = delete;
  ColumnBuffer& operator=(const ColumnBuffer&) = delete;
  ~ColumnBuffer() { PyBuffer_Release(&buffer_); }

  std::span<const std::byte> operator[](std::uint64_t row) const {
    return {static_cast<const std::byte*>(buffer_.buf) + std::int64_t(row) * buffer_.strides[0],
            bytes_};
  }

 private:
  Py_buffer buffer_{};
  std::size_t bytes_;
};

/// It reads the arrays where they are.
class NumPyTable final : public TableReader {
 public:
  NumPyTable(const std::string& name, const std::string& descr, const std::string& annotations,
             const py::list& arrays) {
    origin = name;
    rows = py::len(arrays[0]);
    columns = columns_of(Literal::parse(descr));
    decode_annotations(annotations, *this);
    drop_stale_kinds(*this);
    for (std::size_t i = 0; i < columns.size(); ++i)
      buffers_.push_back(std::make_unique<ColumnBuffer>(arrays[i], rows, columns[i].bytes()));
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    const std::uint64_t bytes = row_bytes(columns);
    for (std::size_t i = 0; i < columns.size(); ++i) {
      if (!wanted[i]) continue;
      for (std::uint64_t at = offset_of(columns, i), row = first_row; at < into.size(); at += bytes)
        std::ranges::copy((*buffers_[i])[row++], &into[at]);
    }
  }

 private:
  std::vector<std::unique_ptr<ColumnBuffer>> buffers_;
};

HeldInput hold(const std::string& name, const std::string& descr, const std::string& annotations,
               const py::list& arrays) {
  return {.table = std::make_shared<NumPyTable>(name, descr, annotations, arrays)};
}

const HeldInput& for_python(const HeldInput& tree) { return tree; }
py::dict for_python(const PairTotals& totals) { return figures_of(totals); }

/// `make_table(descr, annotations, bytes)` must return an array that outlives the call.
template <class Task, class Result>
auto in_process(Task (*parse)(Options&), Result (*run)(const Process&, const Task&)) {
  return [=](const py::dict& keywords, int threads, const py::function& make_table) {
    Options options(keywords);
    const Task task = parse(options);
    const auto make = [&](std::uint64_t rows, const Columns& columns, const TableHeader& header) {
      const py::gil_scoped_acquire gil;
      return WritableBuffer(make_table(descr_of(columns), encode_annotations(header, columns),
                                       py::int_(rows) * py::int_(row_bytes(columns))))
          .bytes();
    };
    if constexpr (std::is_void_v<Result>) {
      run_on_threads(threads, [&](Threads& pool) { run({pool, make}, task); });
    } else {
      Result result;
      run_on_threads(threads, [&](Threads& pool) { result = run({pool, make}, task); });
      return for_python(result);
    }
  };
}

}  // namespace

void run_on_threads(int count, const std::function<void(Threads&)>& work) {
  const py::object main_thread = py::module_::import("threading").attr("main_thread")();
  std::function<void()> poll;
  if (main_thread.attr("ident").cast<unsigned long>() == PyThread_get_thread_ident()) {
    poll = [] {
      const py::gil_scoped_acquire gil;
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    };
  }
  Threads threads(count, poll);
  // A daemon thread that asks for the GIL at the interpreter's exit is unwound. In a destructor,
  // such as that of gil_scoped_release, that would abort the process.
  std::exception_ptr failure;
  PyThreadState* const state = PyEval_SaveThread();
  try {
    work(threads);
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  PyEval_RestoreThread(state);
  if (failure) std::rethrow_exception(failure);
}

void bind_in_process(py::module_& module) {
  py::class_<HeldInput>(module, "Held").def(py::init(&hold)).def("rows", [](const HeldInput& held) {
    return held.table->rows;
  });
  module.def("knn_in_process", in_process(knn_task, run_knn))
      .def("match_in_process", in_process(match_task, run_match))
      .def("pairs_in_process", in_process(pairs_task, run_pairs))
      .def("fof_in_process", in_process(fof_task, run_fof))
      .def("density_in_process", in_process(density_task, run_density))
      .def("tree_in_process", in_process(tree_task, run_tree))
      .def("usable_cores", usable_cores)
      .def("usable_memory_bytes", usable_memory_bytes);
}

}  // namespace epocharray::python
