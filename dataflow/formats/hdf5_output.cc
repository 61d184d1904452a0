#include "dataflow/formats/hdf5_output.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "dataflow/formats/hdf5.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace hdf5 {

void add_text_attribute(hid_t object, const char* name, const std::string& text,
                        const std::string& failure) {
  if (text.empty()) return;
  const Handle type(H5Tcreate(H5T_STRING, H5T_VARIABLE), failure);
  H5Tset_cset(*type, H5T_CSET_UTF8);
  const char* characters = text.c_str();
  const Handle scalar(H5Screate(H5S_SCALAR), failure);
  const Handle attribute(H5Acreate2(object, name, *type, *scalar, H5P_DEFAULT, H5P_DEFAULT),
                         failure);
  if (H5Awrite(*attribute, *type, &characters) < 0) fail(failure);
}

Placement add_dataset(hid_t group, const std::string& path, std::uint64_t rows,
                      const Column& column) {
  check_has_no_fields(column, path);
  std::string name = column.name.empty() ? "data" : without_slashes(column.name);
  while (H5Lexists(group, name.c_str(), H5P_DEFAULT) > 0) name += '_';
  const std::string failure = fmt::format("{}: HDF5 can't make the dataset '{}'", path, name);
  std::vector<hsize_t> shape{rows};
  shape.insert(shape.end(), column.shape.begin(), column.shape.end());
  const Handle space(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr),
                     failure);
  const Handle type = element_type(column);
  const Handle properties = without_times(H5P_DATASET_CREATE);
  H5Pset_layout(*properties, H5D_CONTIGUOUS);
  H5Pset_alloc_time(*properties, H5D_ALLOC_TIME_EARLY);
  H5Pset_fill_time(*properties, H5D_FILL_TIME_NEVER);
  const Handle dataset(
      H5Dcreate2(group, name.c_str(), *type, *space, H5P_DEFAULT, *properties, H5P_DEFAULT),
      failure);
  if (name != column.name) add_text_attribute(*dataset, kNameAttribute, column.name, failure);
  add_text_attribute(*dataset, "unit", column.unit, failure);
  if (column.null)
    add_text_attribute(*dataset, kNullAttribute, std::to_string(*column.null), failure);
  const haddr_t offset = H5Dget_offset(*dataset);
  if (offset == HADDR_UNDEF && rows * column.bytes() > 0) fail(failure);
  return {offset, column.bytes()};
}

Handle create_file(const std::string& path, std::uint64_t rows, std::uint64_t bytes) {
  const File says_why_not(path, O_WRONLY | O_CREAT);  // The library would not.
  const std::string failure = path + ": HDF5 can't write this file";
  const Handle properties = without_times(H5P_FILE_CREATE);
  H5Pset_link_creation_order(*properties, H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED);
  const Handle access = access_to(path);
  if (bytes >= kLargeFileBytes) H5Pset_alignment(*access, /*threshold=*/rows, kPageBytes);
  return Handle(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, *properties, *access), failure);
}

}  // namespace hdf5

using namespace hdf5;

std::vector<Placement> create_hdf5(const std::string& path, std::uint64_t rows,
                                   const Columns& columns, const TableHeader& header) {
  const auto held = lock();
  const std::string failure = path + ": HDF5 can't write this file";
  Handle file = create_file(path, rows, rows * row_bytes(columns));
  std::vector<Placement> places;
  for (const Column& column : columns) {
    const bool is_stored = columns.size() == 1 || !column.is_padding();
    places.push_back(is_stored ? add_dataset(*file, path, rows, column) : Placement());
  }
  add_text_attribute(*file, kHeaderAttribute, encode_header(header, columns), failure);
  file.close(failure);
  return places;
}

std::vector<Placement> add_hdf5_table(const std::string& path, const std::string& name,
                                      std::uint64_t rows, const Columns& columns,
                                      const TableHeader& header) {
  const auto held = lock();
  const std::string failure = path + ": HDF5 can't write this file";
  Handle file(H5Fopen(path.c_str(), H5F_ACC_RDWR, *access_to(path)), failure);
  const Handle properties = without_times(H5P_GROUP_CREATE);
  H5Pset_link_creation_order(*properties, H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED);
  Handle group(H5Gcreate2(*file, name.c_str(), H5P_DEFAULT, *properties, H5P_DEFAULT), failure);
  std::vector<Placement> places;
  for (const Column& column : columns) places.push_back(add_dataset(*group, path, rows, column));
  add_text_attribute(*group, kHeaderAttribute, encode_header(header, columns), failure);
  group.close(failure);
  file.close(failure);
  return places;
}

}  // namespace epocharray::dataflow
