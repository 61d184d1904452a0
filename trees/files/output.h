// From arrays to files. Every worker writes its own part, so on several hosts the file must be on a
// file system that they share.
#pragma once

#include "dataflow/formats/partial_file.h"
#include "trees/files/row_shuffle.h"
#include "trees/point_set.h"

namespace epocharray::dataflow {
struct Format;
}

namespace epocharray::trees {

struct Destination {
  std::string name;  ///< A path, or the name of an array.
  /// Whether it is an array of the store. That replaces any of the same name, once it is whole.
  bool is_array = false;
  Need need = Need::required;  ///< An array is given up only if it is `unwanted`.
  PartialFile::BeforeNaming before_naming = nullptr;  ///< Not for an array.
};

/// Throws UsageError if writing to `output` would replace a file of `input`, or its array.
void check_keeps_input(const Destination& output, const TableReader& input);

/// Collective, straight before `begin_task`. For the names that a task makes up itself. `refusal`
/// gives a message if one of them is taken, and all workers then throw it as a UsageError. A replay
/// does not look again once the task has begun, since it would find the task's own files.
/// Returns `names`, which is any description of them, as it was when the run looked.
std::string check_names_are_free(Job& job, const std::string& names,
                                 const std::function<std::string()>& refusal);
inline constexpr char kNamesPhase[] = "look for names in use";  ///< Its first phase.

/// The columns whose unit or null value a file of that name will not record.
std::vector<std::string> annotations_lost_in(const std::string& path, const TableReader& table);
std::vector<std::string> annotations_lost_in(const std::string& path, const TableHeader& header,
                                             const Columns& columns);

/// A second table of an output, such as a catalogue of groups beside a result for each point.
struct Companion {
  std::string name;
  std::uint64_t rows = 0;
  Columns columns;
};
/// Where a companion goes: "out.csv" has "out.NAME.csv", and the array "out" has "out.NAME". An
/// HDF5 file instead holds its companion as the group NAME.
Destination companion_of(const Destination& output, const std::string& name);
/// As `check_names_are_free`. A companion replaces only an earlier one, which is known by that
/// `column`, and a file only together with its output.
void check_companion_is_free(Job& job, const Destination& output, const std::string& name,
                             const std::string& column);

/// Collective. Throws UsageError if no file can be written there. For an output whose size will be
/// known only after the work.
void check_writable(Job& job, const Destination& output);

/// Collective. Whether the file system of `output` has that much room, or doesn't say.
bool has_room(Job& job, const Destination& output, double bytes);
/// Collective. Throws `refusal` as a UsageError after `has_room` has said no. But if that verdict
/// `was_replayed`, and the resumed run had ended there, it looks again, and returns if there is
/// room.
void require_room(Job& job, const Destination& output, double bytes, bool was_replayed,
                  const std::string& refusal);

/// Collective. Throws UsageError if `output` has no room for that many bytes, and asks whether
/// that `option` is right.
void check_room(Job& job, const Destination& output, double bytes, const std::string& option);

/// A table that is being written. A file gets its name only when it is whole and durable.
class OutputTable {
 public:
  using Sink = RowShuffle::Sink;
  /// Gives `sink` some of the rows. All items together give each row once.
  using Produce = std::function<void(Phase& phase, std::uint64_t item, const Sink& sink)>;
  /// Makes a file in place of its format's own `create`, and returns the columns' places.
  using Create = std::function<std::vector<dataflow::Placement>(const std::string& path)>;

  /// Collective. Make it before the work, so that a path that can't be written is found out early.
  OutputTable(Job& job, const Destination& destination, std::uint64_t rows, Columns columns,
              TableHeader header = {}, const std::optional<Companion>& companion = std::nullopt,
              const Create& create = nullptr)
      : OutputTable(job, destination, rows, std::move(columns), std::move(header),
                    companion ? std::vector{*companion} : std::vector<Companion>(), create) {}
  OutputTable(Job& job, const Destination& destination, std::uint64_t rows, Columns columns,
              TableHeader header, const std::vector<Companion>& companions,
              const Create& create = nullptr);

  /// As for a PartialFile.
  bool is_given_up() const { return partial_ ? partial_->is_given_up() : is_array_given_up_; }
  FileContents contents() const { return partial_ ? partial_->contents() : FileContents(); }

  /// A companion must be written before this table is. Its file gets its name with this one's.
  const OutputTable& companion(std::size_t index = 0) const { return *companions_.at(index); }

  /// Collective. Each of these writes all rows, and then gives the file its name.
  void copy_from(const TableReader& table) const;
  PassResults write(const Schedule& schedule, const Produce& produce) const;
  /// `records` are in any order, and start with their row's number, as a uint64. The row itself is
  /// at `row_offset` in each. They are consumed.
  void sort_from(const RawArray& records, std::uint64_t row_offset, const Layout& layout) const;
  /// `by_row` must be finished, and is consumed.
  void write_rows(RowShuffle& by_row, const RowShuffle::Decode& decode) const;
  /// Collective. Removes the partial file.
  void abandon() const;

 private:
  void create_file(std::span<const Companion> within, const Create& own_create);
  void publish() const;
  /// `is_direct` as for FileWriter.
  PassResults fill(const Schedule& schedule, const Produce& produce, bool is_direct) const;
  PassResults fill_file(const Schedule& schedule, const Produce& produce, bool is_direct) const;
  /// For text, whose rows have no fixed place, and for an array, which must appear whole.
  PassResults fill_scratch(const Schedule& schedule, const Produce& produce) const;

  Job& job_;
  std::string name_;
  Need need_;
  PartialFile::BeforeNaming before_naming_;
  const Format* format_;  // Null for an array.
  std::uint64_t rows_;
  Columns columns_;
  TableHeader header_;
  std::optional<PartialFile> partial_;  // None for an array.
  std::vector<std::shared_ptr<const OutputTable>> companions_;
  bool is_companion_ = false;  // The main table publishes it.
  bool has_own_file_ = true;
  mutable bool is_published_ = false;
  mutable bool is_array_given_up_ = false;
};

/// id, position, velocity and mass: the start of a Point. So a PointSet is written in the order of
/// its ids by `OutputTable(job, {path}, count, point_columns()).sort_from(set.points, 0,
/// set.layout)`.
Columns point_columns();

/// Collective. Copies the table to a file. It begins again if a stop has cost it the rows so far.
void export_table(Job& job, const TableReader& table, const std::string& path);

}  // namespace epocharray::trees
