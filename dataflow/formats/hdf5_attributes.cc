#include "dataflow/formats/hdf5_attributes.h"

#include <fmt/format.h>

namespace epocharray::dataflow::hdf5 {
namespace {

std::vector<std::string> attribute_names(hid_t object) {
  std::vector<std::string> names;
  const auto add = [](hid_t, const char* name, const H5A_info_t*, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return herr_t{0};
  };
  H5Aiterate2(object, H5_INDEX_NAME, H5_ITER_INC, nullptr, add, &names);
  return names;
}

}  // namespace

Attributes::Attributes(hid_t file, const std::string& name)
    : object_(H5Lexists(file, name.c_str(), H5P_DEFAULT) > 0
                  ? H5Oopen(file, name.c_str(), H5P_DEFAULT)
                  : H5Gcreate2(file, name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT),
              "HDF5 can't write " + name) {}

void Attributes::remove(const char* name) const {
  if (has(name)) H5Adelete(*object_, name);
}

void Attributes::write(const char* name, hid_t type, hid_t space, hid_t memory_type,
                       const void* values) const {
  remove(name);
  const std::string failure = fmt::format("HDF5 can't write the attribute '{}'", name);
  const Handle attribute(H5Acreate2(*object_, name, type, space, H5P_DEFAULT, H5P_DEFAULT),
                         failure);
  if (H5Awrite(*attribute, memory_type, values) < 0) fail(failure);
}

void Attributes::set(const char* name, const std::vector<double>& values, hid_t type) const {
  const bool was_list =
      has(name) && H5Sget_simple_extent_ndims(
                       *Handle(H5Aget_space(*Handle(H5Aopen(*object_, name, H5P_DEFAULT))))) > 0;
  const hsize_t count = values.size();
  const Handle space(count == 1 && !was_list ? H5Screate(H5S_SCALAR)
                                             : H5Screate_simple(1, &count, nullptr));
  write(name, type, *space, H5T_NATIVE_DOUBLE, values.data());
}

void Attributes::set_text(const char* name, const std::string& text) const {
  const Handle type(H5Tcreate(H5T_STRING, text.size() + 1));
  write(name, *type, *Handle(H5Screate(H5S_SCALAR)), *type, text.c_str());
}

void Attributes::update(const char* name, double value) const {
  if (!has(name)) return;
  const bool is_integer =
      H5Tget_class(*Handle(H5Aget_type(*Handle(H5Aopen(*object_, name, H5P_DEFAULT))))) ==
      H5T_INTEGER;
  set(name, value, is_integer && value == static_cast<int>(value) ? H5T_STD_I32LE : H5T_IEEE_F64LE);
}

void Attributes::add(const char* name, double value, hid_t type) const {
  if (!has(name)) set(name, value, type);
}

void Attributes::copy_from(hid_t source) const {
  for (const std::string& name : attribute_names(source)) {
    const Handle attribute(H5Aopen(source, name.c_str(), H5P_DEFAULT));
    const Handle type(H5Tcopy(*Handle(H5Aget_type(*attribute)))), space(H5Aget_space(*attribute));
    // A reference would point into the other file.
    if (has(name.c_str()) || H5Tdetect_class(*type, H5T_REFERENCE) > 0) continue;
    std::vector<std::byte> values(H5Sget_simple_extent_npoints(*space) * H5Tget_size(*type) + 1);
    if (H5Aread(*attribute, *type, values.data()) < 0) continue;
    write(name.c_str(), *type, *space, *type, values.data());
    H5Dvlen_reclaim(*type, *space, H5P_DEFAULT, values.data());
  }
}

}  // namespace epocharray::dataflow::hdf5
