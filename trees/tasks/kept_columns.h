// The options --keep and --reference-keep of the searches.
#pragma once

#include "trees/files/joined_output.h"
#include "trees/tasks/in_process.h"

namespace epocharray::trees {

/// Without a reference, the references' columns come from the points' table.
JoinedRows joined_rows_of(const OpenedInputs& inputs, const PointInput& references,
                          JoinedRows::Results results);
/// The inputs' lines for the user, and those on the kept columns.
std::vector<std::string> explanation_of(const OpenedInputs& inputs, const JoinedRows& rows,
                                        const Destination& output);

/// Makes the table of a search in this process. `fill` writes `count` results to the memory that
/// it is given.
void make_joined_table(const Process& process, const JoinedRows& rows, const TableHeader& header,
                       std::uint64_t count, bool only_matched,
                       const std::function<void(std::byte* results)>& fill);

}  // namespace epocharray::trees
