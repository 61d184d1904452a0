// The rows of a table that can be used as points, as a source for a load.
#pragma once

#include "dataflow/passes/offsets.h"
#include "trees/files/point_decoder.h"

namespace epocharray::trees {

/// A load has to know how many points it gets, and to read them in any order. So a first pass over
/// the table saves a bit for each row. The points keep their rows' numbers as ids.
class GoodRows {
 public:
  /// Collective. Its arrays' names start with `name`.
  GoodRows(Job& job, const std::string& name, const PointDecoder& decoder);

  std::uint64_t count() const { return offsets_.total(); }
  /// In a phase. Fills `rows` with the numbers of the good rows, starting at the `first` good row.
  void find(std::uint64_t first, std::span<std::uint64_t> rows) const;
  /// In a phase, as a PointSource.
  void read(std::uint64_t first, std::span<Point> points) const;
  /// Collective.
  void drop() const;

 private:
  static constexpr std::uint64_t kWordBits = 64, kPartWords = 16,
                                 kPartRows = kWordBits * kPartWords;

  std::uint64_t mark(std::uint64_t part, std::span<std::uint64_t> words) const;

  const PointDecoder& decoder_;
  Array<std::uint64_t> bits_;
  Offsets offsets_;  // How many good rows come before each part.
};

}  // namespace epocharray::trees
