// From files and stored arrays to points and arrays. Every worker reads its own part, so on several
// hosts a file must be at the same path on each.
#pragma once

#include "dataflow/formats/open_file.h"
#include "trees/files/point_decoder.h"

namespace epocharray::trees {

/// Collective. The store's array of that name if there is one, and otherwise as open_file.
std::shared_ptr<const TableReader> open_table(Job& job, const std::string& name_or_path);
/// For a saved tree, the table that it was built from.
std::shared_ptr<const TableReader> table_of(Job& job, const RawArray& array);

/// An array for such rows. Each is one record; but one that is larger than a block, and a plain
/// array of numbers, has a record for each number, and the row's shape only in its type.
ArrayInfo array_for(const Job& job, const std::string& name, std::uint64_t rows,
                    const Columns& columns);

/// Collective, in a phase. Creates that array. Its attribute NAME:header gets the table's header,
/// and the units and null values of its columns.
RawArray create_table_array(Job& job, Phase& phase, const std::string& name, std::uint64_t rows,
                            const Columns& columns, const TableHeader& header);

/// Collective. Copies the rows as they are into a new array, whose name must be free. With `check`,
/// a table of points must have usable coordinates. The array appears whole or not at all, however
/// the job ends.
RawArray import_table(Job& job, const std::string& name,
                      const std::shared_ptr<const TableReader>& table, bool check);

}  // namespace epocharray::trees
