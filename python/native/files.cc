#include "dataflow/formats/hdf5.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/dtype.h"
#include "options.h"
#include "trees/files/input.h"

namespace epocharray::python {
namespace {

using namespace trees;
using Names = std::vector<std::string>;

constexpr std::uint64_t kBytesPerRead = 1 << 20;

/// Returns the columns and the kinds of particle that were left out, and what became text.
std::tuple<Names, std::string, std::string> import_file(Session& session, const std::string& path,
                                                        const std::string& name,
                                                        const Names& columns, bool check) {
  return session.call([&](Job& job) {
    const auto table = select_columns(open_file(job, path, columns), columns);
    import_table(job, name, table, check);
    return std::tuple(table->header.left_out, describe_other_particles(*table),
                      describe_doubtful_lines(*table));
  });
}

/// Returns the columns whose unit or null value the file does not record.
Names export_array(const ArrayHandle& handle, const std::string& type, const std::string& path,
                   const Names& columns) {
  return handle.session->call([&](Job& job) {
    const auto table = select_columns(table_to_export(job, handle.existing(), type), columns);
    export_table(job, *table, path);
    return annotations_lost_in(path, *table);
  });
}

/// Returns the rows' type as NumPy spells it, their units and header as JSON, and their bytes.
py::tuple read_hdf5(const std::string& path, const std::string& part) {
  auto table = open_hdf5_alone({{path}, part});
  if (part.empty() && !table->kind_tables.empty()) table = open_hdf5_alone({{path}, "all"});
  const std::uint64_t bytes = row_bytes(table->columns), step = kBytesPerRead / bytes + 1;
  const py::object contents = empty_array<std::uint8_t>(table->rows * bytes);
  const WritableBuffer buffer(contents);
  const std::span all = buffer.bytes();
  for (std::uint64_t first = 0; first < table->rows; first += step) {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    table->read_all(first, all.subspan(first * bytes, std::min(step, table->rows - first) * bytes));
  }
  return py::make_tuple(descr_of(table->columns), encode_annotations(table->header, table->columns),
                        contents);
}

/// How a call with these keywords would read such a table.
PointDecoder decoder_for(const std::string& descr, const std::string& annotations,
                         const py::dict& keywords) {
  struct Empty : TableReader {
    void read(const Wanted&, std::uint64_t, std::span<std::byte>) const override {}
  };
  const auto table = std::make_shared<Empty>();
  table->origin = "the points";
  table->columns = columns_of(Literal::parse(descr));
  decode_annotations(annotations, *table);
  Options options(keywords);
  trees::ColumnChoice columns = options.columns();
  options.take_dynamics(columns);
  return PointDecoder(table, columns, PointDecoder::Dynamics::read);
}

py::tuple units_of(const std::string& descr, const std::string& annotations,
                   const py::dict& keywords) {
  const PointDecoder::Units units = decoder_for(descr, annotations, keywords).units();
  return py::make_tuple(units.length, units.velocity, units.mass);
}

bool has_velocities(const std::string& descr, const std::string& annotations,
                    const py::dict& keywords) {
  return !decoder_for(descr, annotations, keywords)
              .columns_of(PointDecoder::Role::velocity)
              .empty();
}

}  // namespace

void bind_files(py::module_& module) {
  module.def("import_file", import_file)
      .def("export_array", export_array)
      .def("read_hdf5", read_hdf5)
      .def("has_velocities", has_velocities)
      .def("units_of", units_of);
}

}  // namespace epocharray::python
