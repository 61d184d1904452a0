// Where the pieces of some runs lie. A *piece* is the records that one run has for one bucket.
#pragma once

#include "trees/integers.h"
#include "trees/passes/pass.h"

namespace epocharray::trees {

/// An array with a row for each run, which lists the run's pieces in order.
///
/// A reader has to scan rows to find a bucket's pieces. To spare it most of them, the writers
/// report which runs have anything for each *stripe* of consecutive buckets. A report for each
/// bucket would make the saved results too large, and one worker tends to read all of a stripe
/// anyway.
///
/// Its const functions are thread-safe.
class Directory {
 public:
  static constexpr std::uint64_t kBucketsPerStripe = 16;

  /// An empty one ends its row.
  struct Piece {
    std::uint32_t bucket;
    std::uint32_t records;
  };

  struct Shape {
    std::uint64_t runs;
    std::uint64_t run_stride;  ///< In records, from the start of one run to that of the next.
    std::uint64_t row_pieces;
    std::uint64_t buckets;
  };

  /// Collective. Makes the array.
  Directory(Job& job, const std::string& name, const Shape& shape);

  /// Stores the run's row, and reports it through the phase's reductions.
  void put(Phase& phase, std::uint64_t run, std::span<const Piece> row) const;
  /// Adds the reports of a pass that put rows.
  void take_in(const PassResults& results);

  /// The number of records for each bucket.
  const std::vector<std::uint64_t>& sizes() const { return sizes_; }
  std::uint64_t stripes() const { return runs_of_.size(); }
  /// The runs that may have pieces for the stripe's buckets, in ascending order.
  std::span<const Range> runs_of(std::uint64_t stripe) const { return runs_of_[stripe]; }
  /// The most that the reader of one stripe has to scan.
  std::uint64_t most_scan_bytes() const;

  /// Calls `visit(bucket, range of records)` for each piece of the runs, in order.
  void for_each_piece(Range runs, const auto& visit) const;

  /// Collective.
  void drop() const { rows_.drop(); }

 private:
  static constexpr std::uint64_t kPiecesPerRead = 1 << 15;

  Shape shape_;
  Array<Piece> rows_;
  std::vector<std::uint64_t> sizes_;
  std::vector<std::vector<Range>> runs_of_;
};

void Directory::for_each_piece(Range runs, const auto& visit) const {
  const std::uint64_t width = shape_.row_pieces, step = ceil_div(kPiecesPerRead, width);
  rows_.prefetch({runs.begin * width, runs.end * width});
  std::vector<Piece> rows;
  for (std::uint64_t run = runs.begin; run < runs.end; run += step) {
    const std::uint64_t count = std::min(step, runs.end - run);
    rows.resize(count * width);
    rows_.get(run * width, rows);
    for (std::uint64_t row = 0; row < count; ++row) {
      std::uint64_t start = (run + row) * shape_.run_stride;
      for (const Piece& piece : std::span(rows).subspan(row * width, width)) {
        if (piece.records == 0) break;
        visit(piece.bucket, Range{start, start + piece.records});
        start += piece.records;
      }
    }
  }
}

}  // namespace epocharray::trees
