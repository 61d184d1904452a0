// Finds a file of a snapshot or catalogue that is a copy of another, however it was packed, and in
// whatever order its rows are.
#pragma once

#include "dataflow/formats/hdf5_windows.h"
#include "dataflow/tables/table.h"

namespace epocharray::dataflow::hdf5 {

/// The files that make up a snapshot or catalogue, and the parts that are read from them.
struct Pieces {
  std::vector<std::string> paths, parts;
  /// Null if the file has no rows of that part. Thread-safe.
  std::function<std::shared_ptr<const TableReader>(const std::string& part,
                                                   const std::string& path)>
      open;
  std::vector<std::uint64_t> rows;  ///< Of each part, in all files together.
  bool are_one_whole = false;  ///< Otherwise each file is a snapshot, such as one of two galaxies.
};

/// What `find` returns for each of `count` items, in a phase of that name or, without a `job`, on
/// the caller's thread. Releases the `windows` afterward.
template <class Finding>
std::vector<Finding> find_all(Job* job, const char* name, Windows& windows, std::uint64_t count,
                              const std::function<Finding(std::uint64_t)>& find) {
  if (job == nullptr) {
    std::vector<Finding> findings;
    for (std::uint64_t item = 0; item < count; ++item) findings.push_back(find(item));
    windows.release();
    return findings;
  }
  const Results results = job->phase(name, [&](Phase& phase) {
    phase.for_each(count, [&](std::uint64_t item) { phase.gather("findings", item, find(item)); });
    windows.release();
  });
  return results.gathered<Finding>("findings");
}

/// Of a copy's rows. To find one in the same order, a few rows of each sound file are enough.
enum class Order { any, same };

/// Throws UsageError if two files have the same rows in the whole group that a part is, or is in.
/// Only a group with positions is judged, since other values may well be the same.
///
/// Collective, with up to three phases for each part. Without a `job`, the caller does all the
/// work. It reads rows, and then releases the `windows`, so don't call it under `lock()`.
void check_rows_differ(Job* job, const Pieces& pieces, Windows& windows, Order order);

}  // namespace epocharray::dataflow::hdf5
