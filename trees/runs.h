// Records on their way to buckets: the all-to-all exchange under every sort.
//
// A writer groups its records by bucket and stores them as one run, on its own disk and in whole
// blocks. A bucket's reader then pulls its piece of each run. So no two workers write near each
// other, and nobody needs to know the buckets' sizes in advance.
#pragma once

#include "trees/passes.h"

namespace epocharray::trees {

class Runs {
 public:
  struct Shape {
    std::uint64_t runs;
    std::uint64_t run_records;  ///< The most in one run.
    std::uint64_t run_pieces;   ///< The most buckets that one run has records for.
    std::uint64_t buckets;
    /// Of the buckets within a run. Empty for ascending.
    std::vector<std::uint32_t> order = {};
  };
  /// What `write` needs for each record, beside the record itself.
  static constexpr std::uint64_t kWorkspaceBytes = 2 * sizeof(std::uint32_t);

  /// Collective. Makes the arrays, for records like those of `like`.
  Runs(Job& job, const std::string& name, const ArrayInfo& like, const Shape& shape);

  const RawArray& records() const { return records_; }

  /// Starts the round trips that `write` will need for a run of that many records.
  void expect(std::uint64_t run, std::uint64_t records) const;
  /// Stores a run, and reports it through the phase's reductions. `buckets` has each record's, and
  /// `order` is workspace of the same size. Returns false, and does nothing, if it doesn't fit.
  bool write(Phase& phase, std::uint64_t run, std::span<const std::byte> records,
             std::span<const std::uint32_t> buckets, std::span<std::uint32_t> order) const;
  /// Adds the reports of a pass that wrote runs. Only those runs count for anything below.
  void take_in(const PassResults& results);
  /// Collective, after the last `take_in`. If the directory has grown too large for every reader to
  /// go through, sorts it by bucket: as runs of its own, in `thread_bytes` for each thread.
  void index(Job& job, std::uint64_t thread_bytes);

  /// The number of records for each bucket.
  const std::vector<std::uint64_t>& sizes() const { return sizes_; }
  /// Fetches as much of the buckets' records as this thread's share of the cache can keep.
  void prefetch(Range buckets) const;
  /// Bucket after bucket; within each, in no promised order. Reading several at once takes fewer
  /// requests, if they are neighbours in the runs.
  void read(Range buckets, std::span<std::byte> into) const;
  /// `part` selects among one bucket's records.
  void read_part(std::uint64_t bucket, Range part, std::span<std::byte> into) const;

  using PhaseOf = std::function<int(std::uint64_t bucket)>;
  /// Collective. Discards the blocks whose last reader is in the phase of that index.
  void discard_read(Phase& phase, int index, const PhaseOf& phase_of) const;
  /// Collective.
  void drop() const;

 private:
  /// A run's row in the directory lists its pieces in order. An empty one ends it.
  struct Piece {
    std::uint32_t bucket;
    std::uint32_t records;
  };

  /// A piece that can do without its row.
  struct Place {
    std::uint64_t first;
    std::uint32_t bucket;
    std::uint32_t records;
  };

  void write_in_order(std::uint64_t first, std::span<const std::byte> records,
                      std::span<const std::uint32_t> order) const;
  void for_each_piece(Range runs, const auto& visit) const;
  void for_each_piece_in_stripe(std::uint64_t stripe, const auto& visit) const;
  std::vector<Range> locate(Range buckets) const;
  std::uint64_t most_rows_to_scan() const;
  void report(Phase& phase, std::uint64_t run, std::span<const Piece> row) const;

  Shape shape_;
  RawArray records_;  // Sparse: each run starts at a multiple of `run_stride_`.
  std::uint64_t run_stride_;
  Array<Piece> directory_;
  std::vector<std::uint64_t> sizes_;
  std::vector<std::vector<Range>> runs_of_;  // The rows that may mention some buckets.
  std::shared_ptr<const Runs> index_;        // Of Places, with a bucket for each stripe.
  std::uint64_t cache_blocks_;               // One thread's share.
};

/// The length of runs for `records` in all: whole blocks, or extents if that is many, of at most
/// `most` records, and such that each of `shares` gets equally many runs.
std::uint64_t even_run_records(std::uint64_t records, std::uint64_t shares, std::uint64_t most,
                               std::uint64_t block_records);

}  // namespace epocharray::trees
