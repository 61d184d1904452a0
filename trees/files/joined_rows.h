// The rows of a search's output that keeps columns of its inputs: their names, what marks a missing
// value, and how a row is put together.
#pragma once

#include "trees/files/column_choice.h"

namespace epocharray::trees {

/// Only those columns of the table, and then their masks. Throws UsageError if one can't be read.
/// They have the units that `chosen` gives them.
std::shared_ptr<const TableReader> columns_to_keep(const std::shared_ptr<const TableReader>& table,
                                                   const std::vector<std::string>& names,
                                                   const ColumnChoice& chosen);

/// A *result* is what the search has found for one output row: some words of 8 bytes. The output
/// row has those, then the point's kept columns, and then those of its references.
class JoinedRows {
 public:
  struct Results {
    Columns columns;
    /// The word that has the point's row. Without it, each point has one result, in their order.
    std::optional<std::size_t> row_word;
    std::size_t first_reference_word = 0;
    /// If it is set, a result has so many references, and their columns get that as an axis.
    std::optional<std::uint64_t> axis;
    bool may_lack_references = false;  ///< Their rows are then -1.
  };

  /// The tables come from `columns_to_keep`. Either may be null.
  JoinedRows(Results results, std::shared_ptr<const TableReader> points,
             std::shared_ptr<const TableReader> references);

  bool keeps_columns() const { return points_ || references_; }
  const TableReader* references() const { return references_.get(); }
  const Results& results() const { return results_; }
  std::uint64_t result_words() const { return row_bytes(results_.columns) / sizeof(std::uint64_t); }
  std::uint64_t references_per_row() const { return results_.axis.value_or(1); }
  /// For the user: the names of the kept columns.
  std::string description() const;

  /// An integer without a null value gets one for missing references. If a true value is the same,
  /// the column gets a mask instead. So show each value that is used to `find_clashes`, and call
  /// `use_mask` with what that finds, before `columns` and `join`.
  bool may_clash() const { return !new_nulls_.empty(); }
  void find_clashes(const std::byte* value, const std::function<void(std::size_t)>& found) const;
  void use_mask(std::size_t column);

  Columns columns() const;

  /// Returns the kept columns of a result's reference, or null if it is missing. A place counts the
  /// references of all results.
  using ValueAt = std::function<const std::byte*(std::uint64_t place)>;
  /// Gives the rows of consecutive results, whose points' rows must not descend. With
  /// `only_matched` it leaves out those that lack their reference.
  void join(std::uint64_t first, std::span<const std::uint64_t> results, const ValueAt& value_at,
            bool only_matched, std::vector<std::byte>& rows) const;
  /// After the last `join` of an item.
  void check_unchanged() const;

 private:
  /// A column of the output that comes from the references.
  struct Field {
    Column column;  ///< Without the axis.
    std::optional<std::uint64_t>
        offset;  ///< In a value. A new mask has none, and is 0 beside a value.
    std::vector<std::byte> missing;
    std::size_t element_bytes = column.element_bytes();
  };

  void take_references();

  Results results_;
  std::shared_ptr<const TableReader> points_, references_;
  Columns own_columns_;
  std::vector<Field> fields_;
  std::vector<std::size_t> new_nulls_;  // Indices of `fields_`.
};

}  // namespace epocharray::trees
