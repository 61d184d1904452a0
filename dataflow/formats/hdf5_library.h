// What reading and writing HDF5 share: handles, errors, and the translation of types.
#pragma once

#include <hdf5.h>

#include <mutex>
#include <utility>

#include "dataflow/tables/table.h"

namespace epocharray::dataflow::hdf5 {

/// Hold it around every call: not all builds of the library are thread-safe. It also keeps the
/// library from printing its errors.
std::unique_lock<std::recursive_mutex> lock();

/// The library's own reason for the failure of the latest call. It may be empty.
std::string last_error();
/// Throws a UsageError of `failure` and that reason.
[[noreturn]] void fail(const std::string& failure);

class Handle {
 public:
  /// Throws UsageError if `id` is the result of a failed call.
  explicit Handle(hid_t id, const std::string& failure = "HDF5 failed");
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  Handle& operator=(Handle&&) = delete;
  ~Handle();

  hid_t operator*() const { return id_; }
  /// For a file that was written, once all else in it is closed. Unlike the destructor, it throws
  /// if the file system reports an error.
  void close(const std::string& failure);

 private:
  hid_t id_;
};

/// The properties with which to open a file that exists. They ask for a lock unless its file system
/// has none, as some mounts of NFS and Lustre don't.
Handle access_to(const std::string& path);
/// Creation properties of that `kind` which record no time, so that equal outputs have equal bytes.
Handle without_times(hid_t kind);
Handle open_for_reading(const std::string& path);
/// In the order of their creation, if the file records that.
std::vector<std::string> names_in(hid_t group);

/// The attribute that holds a table's header, as encode_annotations gives it.
inline constexpr char kHeaderAttribute[] = "epocharray";
/// The attribute in which we record a column's null value.
inline constexpr char kNullAttribute[] = "null";

/// A slash would make a path of a dataset's name. So a column such as "[Fe/H]" has '_' there, and
/// its true name in this attribute.
inline constexpr char kNameAttribute[] = "column_name";
inline std::string without_slashes(std::string name) {
  std::ranges::replace(name, '/', '_');
  return name;
}

std::vector<std::string> attribute_names(hid_t object);
inline bool has_attribute(hid_t place, const char* name, const char* attribute) {
  return H5Aexists_by_name(place, name, attribute, H5P_DEFAULT) > 0;
}
/// An attribute of the object `name`, which is relative to `place`. The result is empty if the
/// attribute is missing, or has another type.
std::vector<double> numbers_attribute(hid_t place, const std::string& name, const char* attribute);
std::string text_attribute(hid_t place, const std::string& name, const char* attribute);
std::vector<std::string> texts_attribute(hid_t place, const std::string& name,
                                         const char* attribute);

/// The type of one element, as h5py would store it. What HDF5 has no type for is opaque.
Handle element_type(const Column& column);
/// A nameless column that holds values of `type`, if there can be one.
std::optional<Column> column_for(hid_t type);
/// The type that reads such values into the layout of that column.
Handle memory_type(hid_t type, const Column& column);
std::string member_name(hid_t compound, unsigned index);

/// The attributes of one group or dataset.
class Attributes {
 public:
  /// Makes a group of that name if the file has nothing there.
  Attributes(hid_t file, const std::string& name);

  bool has(const char* name) const { return H5Aexists(*object_, name) > 0; }
  void remove(const char* name) const;
  /// One number is stored as a scalar, unless it replaces a list, as SWIFT has them.
  void set(const char* name, const std::vector<double>& values, hid_t type = H5T_IEEE_F64LE) const;
  void set(const char* name, double value, hid_t type = H5T_IEEE_F64LE) const {
    set(name, std::vector{value}, type);
  }
  /// Of fixed length, as the simulation codes write text.
  void set_text(const char* name, const std::string& text) const;
  /// `update` sets the attribute only if the object has it already, and `add` only if it does not.
  void update(const char* name, double value) const;
  void add(const char* name, double value, hid_t type = H5T_IEEE_F64LE) const;
  /// Copies those attributes of `source` that this object doesn't have yet.
  void copy_from(hid_t source) const;

 private:
  void write(const char* name, hid_t type, hid_t space, hid_t memory_type,
             const void* values) const;

  Handle object_;
};

}  // namespace epocharray::dataflow::hdf5
