#include "trees/tasks/kept_columns.h"

#include <fmt/format.h>

namespace epocharray::trees {

JoinedRows joined_rows_of(const OpenedInputs& inputs, const PointInput& references,
                          JoinedRows::Results results) {
  const ColumnChoice& own = inputs.origins.front().columns;
  return {std::move(results), columns_to_keep(inputs.points().shared_table(), own.keep, own),
          columns_to_keep(inputs.references().shared_table(), references.columns.keep,
                          inputs.origins.back().columns)};
}

std::vector<std::string> explanation_of(const OpenedInputs& inputs, const JoinedRows& rows,
                                        const Destination& output) {
  std::vector<std::string> lines = inputs.explanation;
  if (!rows.keeps_columns()) return lines;
  lines.push_back(rows.description());
  if (output.is_array) return lines;
  if (const auto lost = annotations_lost_in(output.name, {}, rows.columns()); !lost.empty()) {
    lines.push_back(
        fmt::format("unlike .h5 and .fits, {} does not record the unit or null value of: {}",
                    output.name, fmt::join(lost, ", ")));
  }
  return lines;
}

void make_joined_table(const Process& process, const JoinedRows& rows, const TableHeader& header,
                       std::uint64_t count, bool only_matched,
                       const std::function<void(std::byte* results)>& fill) {
  if (!rows.keeps_columns() && !only_matched)
    return fill(process.make_table(count, rows.columns(), header).data());
  // A result that is too large is refused by `make_table`, so ask that for the scratch memory too.
  const std::span<std::byte> results = process.make_table(count, rows.results().columns, {});
  fill(results.data());
  join_in_memory(
      rows, {reinterpret_cast<const std::uint64_t*>(results.data()), count * rows.result_words()},
      only_matched, [&](std::uint64_t size, const Columns& columns) {
        return process.make_table(size, columns, header);
      });
}

}  // namespace epocharray::trees
