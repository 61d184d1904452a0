// Changing the attributes of an HDF5 file that is being made. Call these under `lock()`.
#pragma once

#include "dataflow/formats/hdf5_library.h"

namespace epocharray::dataflow::hdf5 {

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
  /// These leave the object as it is if it lacks the attribute, or if it has it.
  void update(const char* name, double value) const;
  void add(const char* name, double value, hid_t type = H5T_IEEE_F64LE) const;
  /// Those of `source` that it doesn't have yet.
  void copy_from(hid_t source) const;

 private:
  void write(const char* name, hid_t type, hid_t space, hid_t memory_type,
             const void* values) const;

  Handle object_;
};

}  // namespace epocharray::dataflow::hdf5
