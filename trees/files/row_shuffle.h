// Records on their way back into the order of the input's rows.
#pragma once

#include "dataflow/passes/thread_scratch.h"
#include "dataflow/shuffle/shuffle.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// A shuffle whose buckets are ranges of rows. Each record starts with its row's number, as a
/// uint64, and there must be exactly one record for each row, except for rows that the load
/// skipped.
class RowShuffle {
 public:
  /// Makes a row of the output from a record.
  using Decode = std::function<void(const std::byte* record, std::byte* row)>;
  /// Gets consecutive rows, and may change them.
  using Sink = std::function<void(std::uint64_t first_row, std::span<std::byte> rows)>;

  /// Collective. For one sweep over the tree, which gives each point a result of that size. A
  /// point's row is its id.
  RowShuffle(Job& job, const std::string& name, const Tree& tree, std::uint32_t result_bytes);
  /// In the sweep, once for each batch: the results of its points, back to back. They go straight
  /// into the shuffle, without an array in the tree's order in between.
  void add(const Batch& batch, std::span<const std::byte> results) const;
  /// The same in another pass over the tree's items, for the points from the index `first` on.
  void add(Phase& phase, std::uint64_t first, std::span<const std::uint64_t> ids,
           std::span<const std::byte> results) const;
  /// Collective, with what the sweep returned.
  void finish(const PassResults& results);

  /// Collective. Shuffles an array of records in any order, and consumes it. Don't call `finish`.
  RowShuffle(Job& job, const RawArray& records, const Layout& layout);

  /// The schedule of the pass that reads the buckets.
  Schedule schedule() const;
  /// In that pass. Gives the bucket's rows to `sink`, in order and a few megabytes at a time. A
  /// skipped row is a copy of `missing_row`. Throws UsageError if any other row has no record, or
  /// several.
  void read(std::uint64_t bucket, std::span<const std::byte> missing_row, const Decode& decode,
            const Sink& sink) const;
  /// Collective.
  void drop();

 private:
  struct OpenItem {
    std::optional<Shuffle::Writer> writer;
    std::uint64_t next_point = 0;
  };

  std::uint64_t buckets() const;
  Router router() const;

  Job& job_;
  Layout layout_;
  std::uint64_t record_bytes_;
  std::uint64_t bucket_rows_;
  Shuffle shuffle_;
  mutable std::vector<OpenItem> open_items_;  // One for each thread.
  std::optional<ThreadScratch> scratch_;
};

}  // namespace epocharray::trees
