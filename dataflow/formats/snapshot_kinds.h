// Several kinds of particle as one table.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow::hdf5 {

/// The column that tells the kinds apart, if there are several.
inline constexpr char kTypeColumn[] = "PartType";

/// The rows of `tables`, one after another. It has the columns that all of them have, each in a
/// type that holds the numbers of all. `header` has a kind for each table, whose rows are filled
/// in.
std::shared_ptr<const TableReader> stack_kinds(
    std::string origin, TableHeader header, std::vector<std::shared_ptr<const TableReader>> tables);

}  // namespace epocharray::dataflow::hdf5
