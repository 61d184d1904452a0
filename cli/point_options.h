// The options with which every science command names its points.
#pragma once

#include "options.h"
#include "trees/tasks/given_cosmology.h"
#include "trees/tasks/inputs.h"

namespace epocharray::cli {

/// The input itself, --position, --sky and --units; and --box, --open, --length-unit and
/// --skip-bad, which hold for all inputs.
void add_point_options(CLI::App& app, trees::PointInput& points, trees::InputOptions& options);
/// --reference, with that `help`, and its own --reference-position and so on.
void add_reference_options(CLI::App& app, trees::PointInput& references, const std::string& help);
/// Lets --box, --radius and the command's other lengths end in a unit, as in 1arcsec. They are all
/// converted to one, which becomes `options.length_unit`. Call it once they have been added.
void accept_units_in_lengths(CLI::App& app, trees::InputOptions& options);
/// --keep and --reference-keep.
void add_keep_options(CLI::App& app, trees::PointInput& points, trees::PointInput& references);
/// --velocity and --mass.
void add_dynamics_options(CLI::App& app, trees::ColumnChoice& columns);
void add_cosmology_option(CLI::App& app, trees::GivenCosmology& cosmology);

}  // namespace epocharray::cli
