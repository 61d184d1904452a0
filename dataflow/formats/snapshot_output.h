// Writing a snapshot, in the layout that GADGET, AREPO and SWIFT share.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

struct SnapshotShape {
  TableHeader header;  ///< With the kinds.
  /// The datasets of each kind.
  std::vector<Columns> columns;
  /// The table that the particles came from, if any. If that is a snapshot, its header's groups and
  /// its datasets' attributes are copied, and brought up to date.
  const TableReader* source = nullptr;
  /// The units to write if the source has no header that names them. Each may be empty.
  std::string length_unit, velocity_unit, mass_unit;
  /// Maps a dataset that every kind has to a name at the top of the file. Under that name, a
  /// virtual dataset joins the rows of all kinds.
  std::map<std::string, std::string> joined;
};

/// Makes the file at its full size. Returns the places of the first kind's columns, then those of
/// the second, and so on.
std::vector<Placement> create_snapshot(const std::string& path, const SnapshotShape& shape);

}  // namespace epocharray::dataflow
