#include "session.h"
#include "trees/files/input.h"
#include "trees/tables/combine.h"
#include "trees/tasks/tasks.h"

namespace epocharray::python {
namespace {

using namespace trees;
using Names = std::vector<std::string>;

/// Returns what was left out.
Names import_file(Session& session, const std::string& path, const std::string& name,
                  const Names& columns, bool check) {
  return session.call([&](Job& job) {
    const auto table = select_columns(open_file(job, path), columns);
    import_table(job, name, table, check);
    return table->left_out;
  });
}

void export_array(const ArrayHandle& handle, const std::string& path, const Names& columns) {
  handle.session->call([&](Job& job) {
    const auto table = select_columns(table_of(handle.existing()), columns);
    OutputTable(job, {path}, table->rows, table->columns).copy_from(*table);
  });
}

void knn(Session& session, const PointInput& queries, const PointInput& references, int k,
         bool kth_only, const Destination& output) {
  session.call([&](Job& job) { run_knn(job, {queries, references, k, kth_only, output}); });
}

void nbody(Session& session, const PointInput& bodies, std::uint64_t steps, double dt,
           double softening, double accuracy, const Destination& output,
           const py::function& report) {
  const auto call_report = [&](const gravity::Totals& now) {
    call_back(report, now.step, now.time, now.kinetic, now.potential, now.momentum,
              now.angular_momentum);
  };
  session.call([&](Job& job) {
    run_nbody(job, {bodies, {{softening, accuracy}, steps, dt, call_report}, output});
  });
}

}  // namespace

void bind_trees(py::module_& module) {
  py::class_<PointInput>(module, "PointInput")
      .def(py::init([](std::string name, Names position, Names sky) {
        return PointInput{std::move(name), {std::move(position), std::move(sky)}};
      }));
  py::class_<Destination>(module, "Destination").def(py::init<std::string, bool>());
  module.def("import_file", import_file)
      .def("export_array", export_array)
      .def("knn", knn)
      .def("nbody", nbody);
}

}  // namespace epocharray::python
