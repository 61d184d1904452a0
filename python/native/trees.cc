#include "session.h"
#include "trees/files/input.h"
#include "trees/tables/combine.h"
#include "trees/tasks/tasks.h"

namespace epocharray::python {
namespace {

using namespace trees;
using Names = std::vector<std::string>;

/// A file may have any bytes in a name, but a Python string must be UTF-8.
std::string printable(std::string line) {
  std::ranges::replace_if(
      line, [](unsigned char c) { return c > '~'; }, '?');
  return line;
}

/// Returns what was left out.
Names import_file(Session& session, const std::string& path, const std::string& name,
                  const Names& columns, bool check) {
  return session.call([&](Job& job) {
    const auto table = select_columns(open_file(job, path), columns);
    import_table(job, name, table, check);
    return table->left_out;
  });
}

/// Returns the columns whose unit or null value the file does not record.
Names export_array(const ArrayHandle& handle, const std::string& path, const Names& columns) {
  return handle.session->call([&](Job& job) {
    const auto table = select_columns(table_of(job, handle.existing()), columns);
    OutputTable(job, {path}, table->rows, table->columns, table->header).copy_from(*table);
    return annotations_lost_in(path, *table);
  });
}

void knn(Session& session, const PointInput& queries, const PointInput& references, int k,
         bool kth_only, const Destination& output, bool open_boundaries,
         const py::function& explain) {
  const auto call_explain = [&](const std::string& line) { call_back(explain, printable(line)); };
  session.call([&](Job& job) {
    run_knn(job, {queries,
                  references,
                  k,
                  kth_only,
                  output,
                  {.open = open_boundaries, .explain = call_explain}});
  });
}

void nbody(Session& session, const PointInput& bodies, std::uint64_t steps, double dt,
           double softening, double accuracy, const Destination& output, const py::function& report,
           bool open_boundaries, const py::function& explain,
           std::optional<double> gravitational_constant) {
  const auto call_explain = [&](const std::string& line) { call_back(explain, printable(line)); };
  const auto call_report = [&](const gravity::Totals& now) {
    call_back(report, now.step, now.time, now.kinetic, now.potential, now.momentum,
              now.angular_momentum);
  };
  session.call([&](Job& job) {
    run_nbody(job, {bodies,
                    {{softening, accuracy}, steps, dt, call_report},
                    output,
                    {.open = open_boundaries, .explain = call_explain},
                    gravitational_constant});
  });
}

}  // namespace

void bind_trees(py::module_& module) {
  py::class_<PointInput>(module, "PointInput")
      .def(py::init([](std::string name, Names position, Names sky, Names velocity,
                       std::string mass, Names units) {
        return PointInput{std::move(name),
                          {std::move(position), std::move(sky), std::move(velocity),
                           std::move(mass), std::move(units)}};
      }));
  py::class_<Destination>(module, "Destination").def(py::init<std::string, bool>());
  module.def("import_file", import_file)
      .def("export_array", export_array)
      .def("knn", knn)
      .def("nbody", nbody);
}

}  // namespace epocharray::python
