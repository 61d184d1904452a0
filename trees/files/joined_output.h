// Writing a search's results together with columns of its inputs, none of which need fit in memory.
#pragma once

#include "trees/files/joined_rows.h"
#include "trees/files/output.h"

namespace epocharray::trees {

/// All calls are collective.
class JoinedOutput {
 public:
  /// Throws UsageError if such rows can't be written there. With `only_matched`, results without
  /// their reference are left out.
  JoinedOutput(Job& job, Destination destination, JoinedRows rows, TableHeader header,
               bool only_matched);

  /// Takes `count` results, as OutputTable::write takes rows.
  void take(std::uint64_t count, const Schedule& schedule, const OutputTable::Produce& produce);
  /// Takes one for each row of `by_row`, which must be finished, and is consumed. A skipped row's
  /// result is `missing_row`, with its own number.
  void take(std::uint64_t count, RowShuffle& by_row, const RowShuffle::Decode& decode);
  /// After `take`. Returns the number of rows. Of the layout, it uses only the threads and their
  /// memory.
  std::uint64_t write(const Layout& layout);

 private:
  /// Calls `visit(first, words)` for short consecutive parts of those results.
  void read(Range results, const auto& visit) const;

  Job& job_;
  Destination destination_;
  JoinedRows rows_;
  TableHeader header_;
  bool only_matched_;
  std::uint64_t count_ = 0;
  Array<std::uint64_t> words_;
};

/// The same in memory, for all `results`. `make_table` returns room for the rows.
void join_in_memory(
    JoinedRows rows, std::span<const std::uint64_t> results, bool only_matched,
    const std::function<std::span<std::byte>(std::uint64_t rows, const Columns&)>& make_table);

}  // namespace epocharray::trees
