#include "point_options.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "dataflow/tables/units.h"
#include "help.h"
#include "numbers.h"

namespace epocharray::cli {
namespace {

constexpr char kInputGroup[] = "Columns, units and space";

/// Takes the units off a command's lengths, one length after another.
class LengthUnits {
 public:
  LengthUnits(const CLI::Option* option, trees::InputOptions& options)
      : option_(option), common_(options.length_unit), is_implied_(options.is_unit_implied) {}

  /// The number alone, in the common unit: that of --length-unit, or else of the first length.
  std::string convert(const std::string& name, const std::string& text) {
    char* end = nullptr;
    const double number = std::strtod(text.c_str(), &end);
    if (end == text.c_str()) return text;  // CLI11 refuses it.
    const std::string unit(absl::StripAsciiWhitespace(end));
    (unit.empty() ? bare_ : with_unit_) = fmt::format("{} has '{}'", name, text);
    if (!unit.empty()) check_is_known(unit);
    if (option_->count() > 0) {
      common_ = option_->results().back();
    } else if (!bare_.empty() && !with_unit_.empty()) {
      throw UsageError(
          fmt::format("{}, but {}: give a unit to every length, or to none", with_unit_, bare_));
    }
    if (unit.empty()) return text;
    if (common_.empty()) common_ = unit;
    is_implied_ = option_->count() == 0;
    const std::optional<double> factor = dataflow::conversion_factor(unit, common_);
    if (!factor)
      throw UsageError(fmt::format("{}, which can't be converted to '{}'", with_unit_, common_));
    return fmt::format("{:a}",
                       number * *factor);  // In hexadecimal, so that it is not rounded again.
  }

 private:
  void check_is_known(const std::string& unit) const {
    if (dataflow::degrees_in(unit)) return;
    // A unit may begin with a factor, but here that is a slip, as in "1.5.2kpc".
    if (absl::ascii_isalpha(unit[0]) &&
        dataflow::parse_unit(unit).value_or(dataflow::Unit()).is_length())
      return;
    throw UsageError(
        fmt::format("{}, but '{}' is no unit such as deg, arcmin, arcsec, mas, rad, pc or Mpc/h",
                    with_unit_, unit));
  }

  const CLI::Option* option_;
  std::string& common_;
  bool& is_implied_;
  std::string bare_, with_unit_;  // The last length of each kind, for messages.
};

void add_column_options(CLI::App& app, const std::string& prefix, trees::ColumnChoice& columns) {
  add_names_option(app, prefix + "position", columns.position,
                   "The columns with the coordinates, as in x,y,z or x,y");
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
  app.option_defaults()->group(kInputGroup);
  add_column_options(app, "--", points.columns);
  app.add_option("--box", options.box, "Space is a periodic box; by default, if the header has one")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(above_zero())
      ->transform(rounded_once)
      ->type_name("L|LX,LY,LZ");
  // This gains right answers for an isolated system whose header has a box (not measured). It is
  // off since it gives wrong ones near the faces of a box that really is periodic. Use it for a
  // halo that was cut out of one (journal/units-and-headers.md, journal/searches.md).
  app.add_flag("--open", options.open, "Ignore the box in a header: space is not periodic");
  app.add_option("--length-unit", options.length_unit,
                 "Of the lengths or angles among the options, as in arcsec or kpc/h")
      ->type_name("UNIT");
  // For Python, which has taken the units off its lengths already.
  app.add_flag("--implied-unit", options.is_unit_implied)->group("");
  // This gains an answer from a catalogue with bad rows. It is off so that no row is left out
  // unasked, and since it reads the input once more: 14.0 core-seconds against 12.7, for 16 million
  // rows. Use it if such rows may be left out (journal/catalogues.md).
  app.add_flag("--skip-bad", options.skip_bad,
               "Leave out and count the rows with missing or impossible values");
  app.option_defaults()->group(kOwnGroup);
}

void accept_units_in_lengths(CLI::App& app, trees::InputOptions& options) {
  const auto units = std::make_shared<LengthUnits>(app.get_option("--length-unit"), options);
  for (const char* name : {"--box", "--radius", "--link", "--edges", "--softening"}) {
    if (CLI::Option* option = app.get_option_no_throw(name))
      option->transform(
          [units, name](const std::string& text) { return units->convert(name, text); });
  }
}

void add_reference_options(CLI::App& app, trees::PointInput& references, const std::string& help) {
  app.add_option("--reference", references.name, help);
  app.option_defaults()->group(kInputGroup);
  add_column_options(app, "--reference-", references.columns);
  app.option_defaults()->group(kOwnGroup);
}

void add_keep_options(CLI::App& app, trees::PointInput& points, trees::PointInput& references) {
  add_names_option(app, "--keep", points.columns.keep,
                   "Columns of the input to copy to the output");
  add_names_option(app, "--reference-keep", references.columns.keep,
                   "Columns of the references to copy, as reference_NAME");
}

void add_dynamics_options(CLI::App& app, trees::ColumnChoice& columns) {
  add_names_option(app, "--velocity", columns.velocity,
                   "The columns with the velocity; or 0, for bodies at rest");
  app.add_option("--mass", columns.mass,
                 "The column with the mass; or a number, the mass of every body");
}

void add_cosmology_option(CLI::App& app, trees::GivenCosmology& cosmology) {
  app.add_option_function<std::vector<std::string>>(
         "--cosmology",
         [&cosmology](const std::vector<std::string>& words) {
           cosmology = trees::parse_cosmology(words);
         },
         "What the header lacks, as in Om=0.31,h=0.68,Or=7.9e-5,w0=-1,wa=0; or only OMEGA_M,h")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("NAME=VALUE,...");
}

}  // namespace epocharray::cli
