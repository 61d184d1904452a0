// What `nbody` writes: the bodies of an input at another time, in the input's order.
#pragma once

#include "trees/files/output.h"
#include "trees/files/point_decoder.h"
#include "trees/remainders.h"

namespace epocharray::trees {

/// A body in the units of the input, and with the input's convention for velocities. Only the mass
/// is still scaled as in a Point.
struct Body {
  Remainders remainders{};  ///< Of the velocity.
  std::uint32_t padding = 0;
  Position position{};
  Velocity velocity{};
  float mass = 0;
  /// Only for an output with forces. They include G.
  std::array<double, 3> acceleration{};
  double potential = 0;
};

/// What an output has besides the bodies' ids, positions, velocities and masses.
struct Extras {
  bool forces = false;
  std::vector<std::string> keep;  ///< As in ColumnChoice.
  bool remainders = true;         ///< Without them, the velocities are written as float32.

  friend bool operator==(const Extras&, const Extras&) = default;
};

/// The columns that the run does not use and that `keep` asks for, but that a later run would take
/// for its positions, velocities, masses or softening. An output has kInputPrefix before their
/// names.
inline constexpr char kInputPrefix[] = "input_";
std::vector<std::string> renamed_columns(const PointDecoder& input,
                                         const std::vector<std::string>& keep);

class BodyRows;

/// One output of a run, with the other columns of its input. A snapshot that goes to HDF5 is
/// written as a snapshot.
class BodyOutput {
 public:
  /// In a sweep. `bodies` start as copies of the batch's points.
  using Complete = std::function<void(const Batch& batch, std::span<Body> bodies)>;

  /// Collective. `input` must outlive this object. For `header`, take `input.header()`, and set its
  /// time or scale factor, and the box and G that the run has used.
  ///
  /// This throws if the path can't be written. So a run that doesn't know its final time yet should
  /// make a BodyOutput at its start, to test the path, and abandon it.
  BodyOutput(Job& job, const Destination& destination, const PointDecoder& input,
             const TableHeader& header, Extras extras = {});
  ~BodyOutput();

  /// As for a PartialFile.
  bool is_given_up() const { return table_ ? table_->is_given_up() : snapshot_->is_given_up(); }
  FileContents contents() const { return table_ ? table_->contents() : snapshot_->contents(); }

  /// Collective. Takes the bodies by a sweep, which leaves the tree as it is, and returns its
  /// results. `complete` may convert the velocities, and add the forces.
  PassResults collect(const Tree& tree, const Complete& complete = nullptr);
  /// Collective. Writes the bodies, and gives the file its name. It takes half of the cache, so
  /// first free any memory that `complete` needed.
  void write();
  /// Collective. Removes the partial file.
  void abandon() const;

 private:
  /// Gets the bodies of consecutive rows.
  using Take = std::function<void(std::uint64_t first_row, std::span<const Body> bodies)>;

  void create_snapshot_file(TableHeader header);
  void write_table(const RowShuffle& by_row) const;
  void write_snapshot(const RowShuffle& by_row) const;
  void read_bucket(const RowShuffle& by_row, std::uint64_t bucket, const Take& take) const;
  /// The part of a Body that the output needs: where it starts, and its size.
  std::size_t body_offset() const;
  std::size_t body_bytes() const;

  Job& job_;
  Destination destination_;
  const PointDecoder& input_;
  Extras extras_;
  std::vector<BodyRows> parts_;  // One for a table, or one for each kind of a snapshot.
  std::optional<OutputTable> table_;
  std::optional<PartialFile> snapshot_;
  std::optional<RowShuffle> by_row_;
  PassResults collected_;
};

}  // namespace epocharray::trees
