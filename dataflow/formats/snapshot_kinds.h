// Several kinds of particle as one table.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow::hdf5 {

/// The kinds of particle of files that are read as one table. They may be the pieces of a snapshot,
/// or whole snapshots that differ in their kinds, masses and softening.
class KindsOfFiles {
 public:
  /// Reads the header of each file. Call it under `lock()`.
  explicit KindsOfFiles(const std::vector<std::string>& paths);

  /// It has a common mass only if all files agree on one, and a doubt if they differ in their
  /// softening. Leaves `first_row` and `rows` at 0.
  ParticleKind kind(int type) const;

  /// As those of Snapshot, for all files together.
  std::vector<std::string> groups, collisionless_groups;

 private:
  void add(const ParticleKind& kind, bool is_from_piece);

  std::map<int, ParticleKind> kinds_;
};

/// The column that tells the kinds apart, if there are several.
inline constexpr char kTypeColumn[] = "PartType";

/// The rows of `tables`, one after another. It has the columns that all of them have, each in a
/// type that holds the numbers of all. `header` has a kind for each table, whose rows are filled
/// in.
std::shared_ptr<const TableReader> stack_kinds(
    std::string origin, TableHeader header, std::vector<std::shared_ptr<const TableReader>> tables);

}  // namespace epocharray::dataflow::hdf5
