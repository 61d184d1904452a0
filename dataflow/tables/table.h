// What every file format is reduced to: rows of fixed size, made of named columns.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "dataflow/passes/layout.h"
#include "dataflow/tables/cosmology.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

struct Column {
  /// The `unit` of a column that several files give different units.
  static constexpr char kMixedUnits[] = "mixed";
  /// The `unit` of a column whose file gives units in a way that is not understood.
  static constexpr char kUnclearUnit[] = "unclear";

  std::string name;                  ///< Empty in a plain array, and for padding.
  std::string type;                  ///< Of one element, as NumPy spells it: "<f8".
  std::vector<std::uint64_t> shape;  ///< Of one row's value; empty for a scalar.
  std::string unit;                  ///< As the file spells it; empty if it gives none.
  /// The integer that stands for a missing value. For a uint64, these are its bits.
  std::optional<std::int64_t> null;
  /// The table had no such column without a unit when its header was written. So if this one has
  /// none, its numbers may be in any unit.
  bool needs_unit = false;
  /// If a row holds several records, their fields as NumPy spells them. `type` is then opaque.
  std::string fields;

  std::uint64_t element_bytes() const;
  std::uint64_t bytes() const;
  bool is_padding() const { return name.empty() && type[1] == 'V'; }
  friend bool operator==(const Column&, const Column&) = default;
};

/// A row holds its columns in order, with nothing between them.
using Columns = std::vector<Column>;
std::uint64_t row_bytes(const Columns& columns);
/// The row that stands for no result: NaN in its floats, and all bits set in its integers.
std::vector<std::byte> missing_row(const Columns& columns);
/// Copies consecutive values of `value_bytes` each to their place, `offset`, in each of `rows`.
void interleave(std::span<const std::byte> values, std::uint64_t value_bytes, std::uint64_t offset,
                std::span<std::byte> rows);

/// The rows that come from one group `PartTypeN` of a snapshot.
struct ParticleKind {
  int type = 0;  ///< The N.
  std::uint64_t first_row = 0;
  std::uint64_t rows = 0;
  /// From the header's `MassTable`; 0 if each has its own.
  double common_mass = 0;
  /// The equivalent Plummer length, as the codes give it. It is comoving if the positions are. 0 if
  /// the header has none.
  double softening = 0;
  /// A limit on the softening times the scale factor. 0 if there is none.
  double max_physical_softening = 0;
  /// If it is not empty, these lengths are not what the code used, and this says why.
  std::string softening_doubt;

  friend bool operator==(const ParticleKind&, const ParticleKind&) = default;
};

/// The options of the `nbody` run that wrote the rows, as far as the header has no other place for
/// them. A run that starts from those rows takes them as its defaults, up to `step_accuracy`.
struct RunRecord {
  std::string kernel;    ///< "plummer" or "spline".
  double softening = 0;  ///< Of all rows. 0 if the kinds of particle have the lengths.
  double accuracy = 0;
  double step_accuracy = 0;
  double dt = 0;  ///< 0 if the accelerations chose the steps.
  bool individual_steps = false;
  /// It only converted some kinds of a snapshot, so nobody has chosen to do without the others'
  /// pull.
  bool lacks_matter_unasked = false;

  friend bool operator==(const RunRecord&, const RunRecord&) = default;
};

/// What a file says of all of its rows, as far as that changes an answer. The header stays with the
/// rows through an import and an export.
struct TableHeader {
  /// The rows come from a simulation, and so are in its units, even if the file names none.
  bool is_snapshot = false;
  std::optional<std::array<double, 3>> box;  ///< The lengths of a box, which may be periodic.
  /// Why the lengths are not known, if the file has a box. It means nothing beside a `box`.
  std::string box_doubt;
  std::optional<double> gravitational_constant;
  /// Where the header seems to have a G that is not understood. It means nothing beside a G.
  std::string unknown_constant;
  /// The units of length, velocity and mass that G and the header's other numbers are in. Each is
  /// empty if it is not known. Older outputs have no such record.
  std::optional<std::array<std::string, 3>> units_of_constant;
  /// If there is a cosmology, positions are comoving, and its scale factor tells the time.
  std::optional<Cosmology> cosmology;
  /// The time, if there is no cosmology. It is in the unit of the positions over that of the
  /// velocities.
  std::optional<double> time;
  /// The kinds of particle, in the order of the rows. Together they cover all rows. Empty if the
  /// file is no snapshot.
  std::vector<ParticleKind> kinds;
  /// The softening lengths of kinds that were forgotten, since they no longer fitted the rows.
  std::vector<double> lost_softening;
  /// The softening kernel of the code that wrote the rows, if `nbody` has no such kernel.
  std::string foreign_kernel;
  std::optional<RunRecord> run;
  /// For a catalogue of groups: the linking length, in the unit of its centres, or in degrees.
  std::optional<double> link;
  /// Other numbers and words with which a command made the rows, such as a mesh's scheme. They are
  /// a record for the user, and change no later answer.
  std::map<std::string, std::variant<double, std::string>> settings;
  /// The snapshot's kinds of particle that are not among these rows.
  std::vector<std::string> other_particles;
  /// What the rows' file had that fits in no row of fixed size, such as lists of varying length.
  std::vector<std::string> left_out;
  /// The columns are only numbered, and a comment may say what they are, or one may count the rows.
  bool has_unread_names = false;

  /// Empties `kinds`, and notes their lengths in `lost_softening`.
  void forget_kinds();
  /// Whether the stored velocities include a power of the scale factor, and so have no unit.
  bool has_root_of_a() const {
    return cosmology && cosmology->scale_factor != 1 && cosmology->velocity_exponent != 0;
  }

  friend bool operator==(const TableHeader&, const TableHeader&) = default;
};

/// Random access to the rows of a file or an array. Thread-safe.
class TableReader {
 public:
  /// One flag for each column.
  using Wanted = std::vector<bool>;

  virtual ~TableReader() = default;

  /// Throws UsageError if the rows can't be read. Columns that are not wanted may be left unfilled.
  virtual void read(const Wanted& wanted, std::uint64_t first_row,
                    std::span<std::byte> into) const = 0;
  void read_all(std::uint64_t first_row, std::span<std::byte> into) const {
    read(Wanted(columns.size(), true), first_row, into);
  }

  /// Like `read`, but for the single rows `picked`, which are in ascending order.
  virtual void pick(const Wanted& wanted, std::span<const std::uint64_t> picked,
                    std::span<std::byte> into) const {
    const std::uint64_t bytes = row_bytes(columns);
    for (std::size_t i = 0; i < picked.size(); ++i) {
      read(wanted, picked[i], into.subspan(i * bytes, bytes));
    }
  }

  /// Throws UsageError if its files have changed since the run first opened them. Every worker
  /// calls it after its last read of a phase, so that no commit holds rows of another version.
  /// It also gives back any memory that those reads took from the cache.
  virtual void check_unchanged() const {}
  /// Collective. Throws UsageError if one of the files that should make up a whole is a copy of
  /// another. open_file calls it. Without a job it runs no phases, and may miss a sorted copy.
  virtual void compare_pieces(Job*) const {}

  std::string origin;  ///< For messages.
  std::uint64_t rows = 0;
  Columns columns;
  TableHeader header;
  /// For a column whose type was inferred to be text: where its first value is that is no number.
  std::map<std::string, std::string> first_text;
  std::set<std::string> text_among_numbers;  ///< Those of these columns that have numbers too.
  /// How many lines of separators alone follow the last row.
  std::uint64_t last_empty_rows = 0;
  /// The line of the names, if that may as well be a row with missing values.
  std::string place_of_doubtful_names;
  /// For a column that `read` is known to refuse: why.
  std::map<std::string, std::string> unreadable;
  /// The files that hold the rows. A format need only list the files that its inputs link to:
  /// open_file adds those that the user named.
  std::set<std::string> files;
  /// The other pieces of the same snapshot or catalogue, which lack the part that is read.
  std::set<std::string> files_without_rows;
  /// The cluster in the first phase that opened those files, if one did.
  std::optional<ClusterSize> first_cluster;
  /// Of all bytes of those files, if the run takes checkpoints. Otherwise 0.
  std::uint64_t digest = 0;
  /// The name of the store's array that holds the rows, if one does.
  std::string array;
  /// For a snapshot that is read from HDF5: a file with its header.
  std::string snapshot_file;
  /// For such a snapshot: a table for each of `header.kinds`, which also has the columns that other
  /// kinds lack.
  std::vector<std::shared_ptr<const TableReader>> kind_tables;
};

/// Appends those of `more` that `names` lacks.
void add_new_names(const std::vector<std::string>& more, std::vector<std::string>& names);
/// For the user: the kinds of particle that the table lacks, and how to get them. Empty if none.
std::string describe_other_particles(const TableReader& table);
/// Forgets the header's kinds unless they cover exactly the table's rows. They don't cover them if
/// the table has only some of the rows that the header was written for, or if it joins several
/// tables. A single kind also holds for fewer rows, and for several `files` that each had the
/// header. Its softening does not hold for more rows, since those may be of another kind.
void drop_stale_kinds(TableReader& table, std::size_t files = 1);

/// An index of `TableHeader::units_of_constant`.
enum Quantity { kOfLength, kOfVelocity, kOfMass };
/// Whether the column has no unit, but `needs_unit`, or has a name under which outputs hold that
/// quantity. Those have a unit whenever their header has one, except for velocities that include a
/// root of the scale factor.
bool is_bare(const Column& column, Quantity quantity);

/// The index of the column of that name; failing that, of one that differs only in case.
std::optional<std::size_t> find_column(const Columns& columns, const std::string& name);
/// astropy stores the mask of the column NAME as NAME.mask. In text, a vector's parts are NAME_0
/// and NAME.mask_0.
std::optional<std::size_t> mask_of(const Columns& columns, const Column& column);
/// Whether the rows' file had something of that name, in any case, which is not among the columns.
bool was_left_out(const TableReader& table, const std::string& name);
/// Throws UsageError if there is none.
std::size_t column_named(const TableReader& table, const std::string& name);
/// Where the column starts in a row, in bytes.
std::uint64_t offset_of(const Columns& columns, std::size_t index);

/// Where a column lies in an output file: row r's value is at `offset + r * stride`. A format
/// writes only its own structure, and then all workers fill in the values side by side.
struct Placement {
  std::uint64_t offset = 0;
  std::uint64_t stride = 0;  ///< 0 for a column that is not stored.
};

}  // namespace epocharray::dataflow
