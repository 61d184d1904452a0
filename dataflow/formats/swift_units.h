// The attributes in which SWIFT gives each dataset's unit. swiftsimio reads no dataset without
// them.
#pragma once

#include "dataflow/formats/hdf5_library.h"

namespace epocharray::dataflow::hdf5 {

inline constexpr char kSwiftsPhysicalFactor[] =
    "Conversion factor to physical CGS (including cosmological corrections)";

/// Gives them to the dataset `name` of that group, if it lacks them and is one that `nbody` makes.
/// The file's group `Units` must be complete, or nothing is written.
void add_swifts_units(hid_t file, const std::string& group, const std::string& name,
                      double scale_factor, const std::string& failure);

}  // namespace epocharray::dataflow::hdf5
