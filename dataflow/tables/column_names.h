// What a column's name tells of its numbers, where no unit does.
#pragma once

#include <string>

namespace epocharray::dataflow {

/// The unit in a name such as "ra_rad", "RArad" or "RA [h]", or else degrees.
std::string angle_in_name(const std::string& name);
bool is_named_parallax(const std::string& name);
bool is_named_distance(const std::string& name);
/// A velocity, or another vector of a body that is no position, such as its acceleration.
bool is_named_motion(const std::string& name);
/// It may be that of a motion too, as "CentreOfMassVelocity" is.
bool is_named_position(const std::string& name);
/// True of "halopos" too, and so of "deposit".
bool may_be_named_position(const std::string& name);

}  // namespace epocharray::dataflow
