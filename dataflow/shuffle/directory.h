// Where the pieces of some runs lie. A *piece* is the records that one run has for one bucket.
#pragma once

#include "dataflow/passes/integers.h"
#include "dataflow/passes/pass.h"

namespace epocharray::dataflow {

/// An array with a row for each run, which lists the run's pieces in order.
///
/// A reader has to scan rows to find a bucket's pieces. So that it can skip most rows, the writers
/// report which runs have anything for each *stripe* of consecutive buckets. There are at most a
/// thousand stripes, so that the reports stay small however many buckets there are.
///
/// Its const functions are thread-safe.
class Directory {
 public:
  /// A piece without records marks the end of its row.
  struct Piece {
    /// As a `bucket`, this marks a gap: so many records of the array are unused here.
    static constexpr std::uint32_t kGap = UINT32_MAX;

    std::uint32_t bucket;
    std::uint32_t records;
  };

  struct Shape {
    std::uint64_t runs;
    std::uint64_t run_stride;  ///< In records, from the start of one run to that of the next.
    std::uint64_t row_pieces;
    std::uint64_t buckets;
  };

  /// Collective. Makes the array, which the constructor then opens.
  static void create(Job& job, const std::string& name, const Shape& shape);
  Directory(Job& job, const std::string& name, const Shape& shape);

  /// Stores the run's row, and reports it through the phase's reductions.
  void put(Phase& phase, std::uint64_t run, std::span<const Piece> row) const;
  /// A row that has been saved.
  std::vector<Piece> row(std::uint64_t run) const;
  /// Adds the reports of a pass that put rows. The functions below need them.
  void take_in(const PassResults& results);

  std::uint64_t total_records() const { return total_records_; }
  std::uint64_t total_pieces() const { return total_pieces_; }
  std::uint64_t longest_row() const { return longest_row_; }
  std::uint64_t stripe_buckets() const { return stripe_buckets_; }
  /// The runs that may have pieces for the stripe's buckets, in ascending order.
  std::span<const Range> runs_of(std::uint64_t stripe) const { return runs_of_[stripe]; }
  /// The most bytes of the directory that the reader of one stripe has to scan.
  std::uint64_t most_scan_bytes() const;

  /// Calls `visit(bucket, range of records)` for each piece of the runs, in order.
  void for_each_piece(Range runs, const auto& visit) const;

  /// Collective.
  void drop() const { rows_.drop(); }
  const RawArray& array() const { return rows_; }

 private:
  void prefetch(Range runs) const;

  Shape shape_;
  Array<Piece> rows_;
  std::uint64_t stripe_buckets_;
  std::vector<std::vector<Range>> runs_of_;
  std::uint64_t total_records_ = 0;
  std::uint64_t total_pieces_ = 0;
  std::uint64_t longest_row_ = 0;
};

void Directory::for_each_piece(Range runs, const auto& visit) const {
  if (longest_row_ == 0) return;
  prefetch(runs);
  std::vector<Piece> row(longest_row_);
  for (std::uint64_t run = runs.begin; run < runs.end; ++run) {
    rows_.get(run * shape_.row_pieces, row);
    std::uint64_t start = run * shape_.run_stride;
    for (const Piece& piece : row) {
      if (piece.records == 0) break;
      if (piece.bucket != Piece::kGap) visit(piece.bucket, Range{start, start + piece.records});
      start += piece.records;
    }
  }
}

}  // namespace epocharray::dataflow
