#include "point_options.h"

namespace epocharray::cli {
namespace {

void add_column_options(CLI::App& app, const std::string& prefix, trees::ColumnChoice& columns) {
  add_names_option(app, prefix + "position", columns.position,
                   "The columns with the coordinates, as in x,y,z");
  add_names_option(app, prefix + "sky", columns.sky,
                   "Or those with RA and Dec, and perhaps a distance or parallax");
  add_names_option(app, prefix + "units", columns.units,
                   "Units that the file lacks or has wrong, as in ra=rad,dec=rad");
  app.get_option(prefix + "units")->type_name("A=UNIT,B=UNIT");
}

}  // namespace

void add_point_options(CLI::App& app, trees::PointInput& points, trees::InputOptions& options) {
  app.add_option("input", points.name, "A stored array, or FILE or FILE:PART, as for `import`")
      ->required();
  add_column_options(app, "--", points.columns);
  app.add_option("--box", options.box, "Space is a periodic box; by default, if the header has one")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(above_zero())
      ->type_name("L|LX,LY,LZ");
  // This gains right answers for an isolated system whose header has a box (not measured). It is
  // off since it gives wrong ones near the faces of a box that really is periodic. Use it for a
  // halo that was cut out of one (journal/units-and-headers.md, journal/searches.md).
  app.add_flag("--open", options.open, "Ignore the box in a header: space is not periodic");
  app.add_option("--length-unit", options.length_unit,
                 "Of the lengths or angles among the options, as in arcsec or kpc/h")
      ->type_name("UNIT");
  // This gains an answer from a catalogue with bad rows. It is off so that no row is left out
  // unasked, and since it reads the input once more: 14.0 core-seconds against 12.7, for 16 million
  // rows. Use it if such rows may be left out (journal/catalogues.md).
  app.add_flag("--skip-bad", options.skip_bad,
               "Leave out and count the rows with missing or impossible values");
}

void add_reference_options(CLI::App& app, trees::PointInput& references, const std::string& help) {
  app.add_option("--reference", references.name, help);
  add_column_options(app, "--reference-", references.columns);
}

void add_dynamics_options(CLI::App& app, trees::ColumnChoice& columns) {
  add_names_option(app, "--velocity", columns.velocity,
                   "The columns with the velocity; or 0, for bodies at rest");
  app.add_option("--mass", columns.mass,
                 "The column with the mass; or a number, the mass of every body");
}

}  // namespace epocharray::cli
