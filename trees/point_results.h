// A result for each point of a sweep, written to a file or an array in the order of the input.
//
//     PointResults<double> densities(job, tree, {"densities.npy"});
//     densities.write(sweep(job, "densities", tree, [&](const Batch& batch) {
//       std::vector<double> found = ...;  // One for each of batch.points.
//       densities.set(batch, found);
//     }));
#pragma once

#include "dataflow/tables/dtype.h"
#include "trees/files/output.h"

namespace epocharray::trees {

/// T is a number, or a struct whose `kRecordType` names its fields, which become the columns. The
/// points' ids must be their rows, as they are for points that were read from a table. A row that
/// the tree has skipped gets NaN, or an integer with all bits set.
template <class T>
class PointResults {
  static_assert(std::is_trivially_copyable_v<T>, "results are copied as bytes");

 public:
  /// Collective. The object serves one sweep over `tree`.
  PointResults(Job& job, const Tree& tree, const Destination& destination)
      : output_(job, destination, tree.layout.rows(),
                columns_of_record(record_type<T>(), sizeof(T))),
        by_row_(job, "_results." + destination.name, tree, sizeof(T)) {}

  /// Call it inside the sweep, once for every batch.
  void set(const Batch& batch, std::span<const T> results) const {
    by_row_.add(batch, std::as_bytes(results));
  }

  /// Collective. Writes the output. `results` is what the sweep returned. The tree may have been
  /// dropped by now.
  void write(const PassResults& results) {
    by_row_.finish(results);
    output_.write_rows(by_row_, [](const std::byte* record, std::byte* row) {
      std::memcpy(row, record + sizeof(Point::id), sizeof(T));
    });
  }

 private:
  OutputTable output_;
  RowShuffle by_row_;
};

}  // namespace epocharray::trees
