// How the chosen columns of a table, in their units, become Points.
#pragma once

#include "trees/files/column_choice.h"
#include "trees/load.h"
#include "trees/space.h"

namespace epocharray::trees {

/// Reads rows as points. A point's id is its row. Thread-safe, once it has been set up.
class PointDecoder {
 public:
  /// Whether to read velocities and masses too. If they are ignored, they are 0 and 1. `read`
  /// throws if it is unclear which columns hold them. `if_clear` then ignores the unclear ones
  /// instead, and records that in `doubts`. With `or_nan`, unclear and bad ones are NaN: they spoil
  /// only the results of a program that uses them. `masses` is `if_clear` without the velocities.
  enum class Dynamics { ignored, read, if_clear, or_nan, masses };
  /// The units of the decoded numbers. Each is empty if the table doesn't say.
  struct Units {
    std::string length, velocity, mass;
  };

  /// Whether the table certainly holds points: its rows are three numbers, or have a `position`.
  static bool holds_points(const Columns& columns);
  /// Throws UsageError, which says what is missing or in doubt.
  explicit PointDecoder(std::shared_ptr<const TableReader> table, ColumnChoice chosen = {},
                        Dynamics dynamics = Dynamics::or_nan);
  /// From now on, lengths are converted to that unit. Throws UsageError if they can't be.
  void convert_lengths_to(const std::string& unit);
  /// `load_points` gives the points that space, and wraps them into it. By default it is the
  /// header's periodic box, if there is one. `Space()` is open.
  void set_space(const Space& space) { space_ = space; }
  /// From now on, velocities are multiplied by that, before they are rounded to float32.
  void scale_velocities(double factor);
  /// From now on, the points get the remainders of their velocities (remainders.h), and no weights.
  void keep_remainders() { keeps_remainders_ = true; }
  /// From now on, each point's weight is its mass in the table, as a float64.
  void weigh_by_mass() {
    weight_ = mass_;
    common_weight_ = common_mass_;
  }
  /// Collective. Chooses `mass_scale` from a sample of the rows.
  void fit_masses(Job& job);
  /// The same without a job.
  void fit_masses() { mass_scale_ = find_mass_scale(); }
  /// From now on, `load_points` leaves bad rows out instead of refusing them, and then calls this
  /// on every worker with their number. With Dynamics::if_clear, a bad velocity or mass then
  /// spoils no row, but is NaN.
  using OnSkipped = std::function<void(std::uint64_t count)>;
  void skip_bad_rows(OnSkipped on_skipped) { on_skipped_ = std::move(on_skipped); }

  const OnSkipped& on_skipped() const { return on_skipped_; }
  /// The table's columns that are read for that role. Empty if all bodies have the same value.
  enum class Role { position, velocity, mass };
  std::vector<std::size_t> columns_of(Role role) const;
  /// The unit in which such a column is read. Empty for a length that has none.
  const std::string& unit_of(std::size_t column) const { return columns_[column].unit; }
  /// Whether the user has changed the unit of such a column.
  bool has_corrected_units() const;
  const Doubts& doubts() const { return doubts_; }
  bool has_weights() const { return !weight_.empty() || common_weight_; }
  /// The weight of every point, unless a column has the weights.
  std::optional<double> common_weight() const {
    return weight_.empty() ? common_weight_ : std::nullopt;
  }
  /// Unless a space was set, this throws like `sure_box`.
  Space space() const;
  /// The table's header, with its box, softening lengths, time and H0 in the units of the columns
  /// that are read. Those may have been converted since. Throws UsageError if the units don't
  /// convert.
  TableHeader converted_header() const;
  /// Whether the column that is read for it had a unit when the header was written, and has none
  /// now.
  bool has_lost_unit(Quantity quantity) const;
  /// A point's mass times this is its mass in the table. It is a power of two, and 1 unless the
  /// table's masses are too large or too small for float32.
  double mass_scale() const { return mass_scale_; }
  /// The mass of every point, if no column is read for that.
  double common_mass() const { return common_mass_; }
  const std::shared_ptr<const TableReader>& shared_table() const { return table_; }
  const TableReader& table() const { return *table_; }
  /// The header's box, in the unit of the decoded positions. Sky coordinates have none. Throws like
  /// `converted_header`.
  std::optional<Position> box() const;
  /// Also throws if the header has a box whose lengths are not known, or the columns are no
  /// lengths.
  std::optional<Position> sure_box() const;
  const Units& units() const { return units_; }
  /// For the user: which columns it reads, and in which units.
  const std::string& description() const { return description_; }
  /// Valid as long as this decoder.
  PointOrigin origin() const;
  bool has_sky_coordinates() const { return !sky_.empty(); }
  /// Whether the points are directions, and so on the unit sphere.
  bool is_on_sky() const { return sky_.size() == 2; }
  /// Whether the points have two coordinates. Their z is then 0.
  bool is_in_plane() const { return position_.size() == 2; }

  /// A row with a value that is missing or impossible gets a position of NaN.
  void read(std::uint64_t first_row, std::span<Point> points) const;
  void decode(std::uint64_t first_row, std::span<const std::byte> rows,
              std::span<Point> points) const;
  /// For such a bad row, the end of a sentence that names the column and the value.
  std::string fault_of(std::uint64_t row) const;

 private:
  using Names = std::vector<std::string>;
  /// One number of each row.
  struct Field {
    std::size_t column = 0;
    std::uint64_t offset = 0;
    double (*convert)(const std::byte*) = nullptr;
    double null = 0;  ///< NaN if the column has none.
    double factor = 1;
    std::uint64_t mask_offset = 0;
    double (*mask)(const std::byte*) =
        nullptr;  ///< If set, it gives 0 unless the number is masked.

    double in(const std::byte* row) const;
  };
  using Fields = std::vector<Field>;

  /// The columns must have `count` numbers between them; or two, if they `may_be_planar`.
  Fields take(const Names& names, std::size_t count, std::string_view meaning,
              bool may_be_planar = false);
  /// Converts the fields to the unit of the first, and returns that.
  std::string unify(Fields& fields, std::string_view meaning) const;
  void take_sky(const Names& names);
  void take_distance(Field& distance);
  void take_weight(const std::string& name);
  void take_dynamics(ColumnChoice chosen);
  void take_velocity(const ColumnChoice& chosen);
  void take_mass(const ColumnChoice& chosen);
  void take_kind();
  /// Adds the fields' columns and units to the description.
  void describe(std::string_view meaning, std::span<const Field> fields);

  /// What takes the header's lengths or velocities to the unit of that field's column.
  double factor_from_header(Quantity quantity, const Field& field) const;
  void check_may_be_in_box(const Column& column) const;

  void pick(std::span<const std::uint64_t> picked, std::span<Point> points) const;
  Position position_in(const std::byte* row) const;
  double mass_in(const std::byte* row) const;
  void check_is_no_coordinate(std::size_t text, std::uint64_t number, const std::byte* row) const;
  void check_kind(std::uint64_t number, const std::byte* row) const;
  double find_mass_scale() const;

  std::shared_ptr<const TableReader> table_;
  Columns columns_;  // The table's, with the units that the user gave.
  TableReader::Wanted wanted_;
  Fields position_, sky_, velocity_, mass_, weight_, kind_;
  std::vector<std::size_t> text_beside_plane_;  // Those columns, if the plane was only guessed.
  bool has_parallax_ = false;  // The third field of `sky_` is then the inverse of a distance.
  double common_mass_ = 1;     // If `mass_` is empty.
  double mass_scale_ = 1;
  std::optional<ClusterSize> first_cluster_;
  std::optional<double> common_weight_;
  Dynamics dynamics_;
  bool keeps_remainders_ = false;
  Doubts doubts_;
  OnSkipped on_skipped_;
  std::optional<Space> space_;
  Units units_;
  std::string description_;
};

/// Like `load_points` in load.h. The error for a bad row also names the column and the value.
LoadedPoints load_points(Job& job, const std::string& name, const PointDecoder& decoder);
/// Throws that error. The `fault` comes from `fault_of`.
[[noreturn]] void refuse_row(const PointDecoder& decoder, std::uint64_t row,
                             const std::string& fault);
/// Collective. The same, after a phase that finds the fault.
[[noreturn]] void refuse_row(Job& job, const PointDecoder& decoder, std::uint64_t row);

/// The angle between two points of the unit sphere that are `chord` apart.
double degrees_of_chord(double chord);

}  // namespace epocharray::trees
