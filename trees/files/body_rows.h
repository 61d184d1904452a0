// The rows of an output of `nbody`: what has changed comes from the bodies, and the rest is copied
// from the input. Both are in the input's order, so the copied columns never enter the store.
#pragma once

#include "trees/files/body_output.h"

namespace epocharray::trees {

class BodyRows {
 public:
  /// For a table: `id`, `position`, `velocity`, `mass`, perhaps the forces, and the other columns.
  BodyRows(const PointDecoder& input, const TableHeader& header, const Extras& extras);
  /// For the kind of that index in a snapshot, with GADGET's names.
  BodyRows(const PointDecoder& input, const TableHeader& header, const Extras& extras,
           std::size_t kind);

  const Columns& columns() const { return columns_; }
  /// The rows of the input for which this object makes output.
  Range rows() const { return rows_; }
  /// For the header's table of masses. If it is not 0, the output has no column of masses.
  double common_mass() const { return common_mass_; }
  bool copies_columns() const { return std::ranges::count(wanted_, true) > 0; }

  /// `bodies` are those of consecutive rows from `first_row` on, which must lie in `rows()`. `sink`
  /// gets the output rows a few megabytes at a time, numbered from `rows().begin`.
  void make(std::uint64_t first_row, std::span<const Body> bodies,
            const RowShuffle::Sink& sink) const;

 private:
  enum class Value { row, position, velocity, mass, acceleration, potential, copied };
  struct Origin {
    Value value;
    std::uint64_t offset = 0;  ///< In a row of the source, for a value that is copied.
  };

  void add(Value value, Column column);
  void add_motion(const PointDecoder& input, const TableHeader& header, const Extras& extras,
                  const char* position, const char* velocity);
  void add_forces(const PointDecoder& input, const TableHeader& header, const char* acceleration,
                  const char* potential);
  void copy(std::size_t index);
  /// Copies all other columns, except those that the points were read from, and those that would be
  /// out of date.
  void copy_others(const PointDecoder& input, const Extras& extras, const std::string& except);
  void fill_column(std::size_t index, std::uint64_t first_row, std::span<const Body> bodies,
                   std::span<const std::byte> source, std::span<std::byte> rows) const;

  std::shared_ptr<const TableReader> source_;
  Range rows_;
  std::uint64_t source_start_ = 0;  // The input's row that is the source's first.
  TableReader::Wanted wanted_;
  double mass_scale_;
  double common_mass_ = 0;
  Columns columns_;
  std::vector<Origin> origins_;  // One for each column.
};

}  // namespace epocharray::trees
