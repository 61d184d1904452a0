// From files and stored arrays to points and arrays. Every worker reads its own part, so on several
// hosts a file must be at the same path on each.
#pragma once

#include "dataflow/formats/open_file.h"
#include "trees/files/point_decoder.h"

namespace epocharray::trees {

/// Collective. The store's array of that name if there is one, and otherwise as open_file.
std::shared_ptr<const TableReader> open_table(Job& job, const std::string& name_or_path,
                                              const std::vector<std::string>& key_columns = {},
                                              bool keeps_empty_rows = false);
/// The table in an array. If the array is a saved tree, the table that the tree was built from.
/// With a `type`, as in ArrayInfo, the records are seen as that. It must keep any columns that have
/// a unit or a null.
std::shared_ptr<const TableReader> table_of(Job& job, const RawArray& array,
                                            const std::string& type = "");
/// The same, but a saved tree's table also has the units and the box that the tree was given.
std::shared_ptr<const TableReader> table_to_export(Job& job, const RawArray& array,
                                                   const std::string& type = "");

/// Describes an array for such rows. Normally each row is one record. But if a row is a plain array
/// of numbers and is larger than a block, each number is a record, and only the array's type gives
/// the row's shape.
ArrayInfo array_for(const Job& job, const std::string& name, std::uint64_t rows,
                    const Columns& columns);

/// Collective, in a phase. Creates that array. Its attribute NAME:header gets the table's header,
/// the units and null values of its columns.
RawArray create_table_array(Job& job, Phase& phase, const std::string& name, std::uint64_t rows,
                            const Columns& columns, const TableHeader& header);

/// Collective. Copies the rows as they are into a new array, whose name must be free. With `check`,
/// a table of points must have usable coordinates. The array appears whole or not at all, however
/// the job ends.
RawArray import_table(Job& job, const std::string& name,
                      const std::shared_ptr<const TableReader>& table, bool check);
/// For the user: which columns with numbers are text, which line makes them so, and how many
/// empty rows were left out. May be empty.
std::string describe_doubtful_lines(const TableReader& table);
/// Collective. Like `import_table`, but any array or saved tree of that name goes in the same
/// commit. Unless it `is_wanted`, the phase does nothing. Returns whether the phase that was saved
/// did it.
bool replace_array(Job& job, const std::string& name, const TableReader& table,
                   bool is_wanted = true);

}  // namespace epocharray::trees
