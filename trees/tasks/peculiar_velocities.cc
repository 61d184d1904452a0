#include "trees/tasks/peculiar_velocities.h"

#include <absl/strings/strip.h>

#include <cmath>

#include "dataflow/formats/snapshot.h"

namespace epocharray::trees {
namespace {

/// Whether the velocities are read from the column to which the header's convention applies: a
/// snapshot's, or that of an output of `nbody`. A catalogue's SubhaloVel, say, has its own.
bool reads_stored_velocities(const PointDecoder& input) {
  const std::vector<std::size_t> columns = input.columns_of(PointDecoder::Role::velocity);
  if (columns.empty()) return false;
  const Column& column = input.table().columns[columns[0]];
  const std::string name(absl::StripSuffix(column.name, "_0"));
  return hdf5::usual_name(name) == hdf5::kVelocities || (name == "velocity" && column.unit.empty());
}

double hubble_constant_of(const PointDecoder& input) try {
  return input.converted_header().cosmology.value().hubble_constant;
} catch (const UsageError&) {
  return 0;  // Most results don't depend on it.
}

}  // namespace

PeculiarVelocities::PeculiarVelocities(const PointDecoder& input,
                                       const std::optional<Cosmology>& completed)
    : unit_(input.units().velocity),
      cosmology_(completed ? completed : input.table().header.cosmology) {
  if (!cosmology_) return;
  if (reads_stored_velocities(input)) {
    factor_ = std::pow(cosmology_->scale_factor, cosmology_->velocity_exponent);
    if (unit_.empty()) unit_ = cosmology_->peculiar_unit;
  }
  cosmology_->velocity_exponent = 0;
  cosmology_->peculiar_unit.clear();
  if (!completed) cosmology_->hubble_constant = hubble_constant_of(input);
}

}  // namespace epocharray::trees
