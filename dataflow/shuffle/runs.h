// Records on their way to buckets: the all-to-all transfer that every shuffle and sort uses.
//
// A writer groups its records by bucket and stores them as one *run*, on its own disk and in whole
// blocks. A bucket's reader then pulls its *piece* of each run. So no two workers write near each
// other, and nobody needs to know the buckets' sizes in advance.
//
// Long runs can instead be *delivered*: each shard's part of a run is stored on that shard's
// machine. The transfer that makes the second copy then also brings the records to their readers.
#pragma once

#include "dataflow/passes/integers.h"
#include "dataflow/passes/offsets.h"
#include "dataflow/passes/thread_scratch.h"
#include "dataflow/shuffle/directory.h"
#include "dataflow/shuffle/grouping.h"
#include "dataflow/shuffle/readers.h"

namespace epocharray::dataflow {

/// Starts to load a record into the processor's cache. The processor finds the rest of a long one
/// by itself.
[[gnu::always_inline]] inline void prefetch_record(std::span<const std::byte> record) {
  constexpr std::size_t kLineBytes = 64, kMostBytes = 4 * kLineBytes;
  const std::size_t last = std::min(record.size(), kMostBytes) - 1;
  for (std::size_t at = 0; at < last; at += kLineBytes) __builtin_prefetch(&record[at]);
  __builtin_prefetch(&record[last]);
}

/// The memory in which a thread fills a run, before Runs::write groups and stores it.
struct RunInMemory {
  std::span<std::byte> records;        ///< In any order.
  std::span<std::uint32_t> buckets;    ///< Of each record.
  std::span<std::uint32_t> workspace;  ///< A word for each record.

  template <class T>
  std::span<T> records_as() const {
    return {reinterpret_cast<T*>(records.data()), buckets.size()};
  }
};

/// Room for one run for each thread, taken out of the cache. Thread-safe.
class RunBuffer {
 public:
  /// The length of the longest run that fits in `thread_bytes`.
  static constexpr std::uint64_t records_in(std::uint64_t thread_bytes,
                                            std::uint64_t record_bytes) {
    return thread_bytes / (record_bytes + kExtraBytes);
  }

  static constexpr std::uint64_t bytes_for(std::uint64_t records, std::uint64_t record_bytes) {
    return records * (record_bytes + kExtraBytes);
  }

  RunBuffer(Job& job, std::uint64_t run_records, std::uint64_t record_bytes)
      : record_bytes_(record_bytes),
        records_offset_(ceil_div(run_records * kExtraBytes, kAlignment) * kAlignment),
        scratch_(job, records_offset_ + run_records * record_bytes) {}

  /// The first `count` records of the calling thread's run. Records and their buckets stay where
  /// they are from call to call, so a run may be filled before its length is known. Only inside a
  /// for_each.
  RunInMemory first(std::uint64_t count) const {
    const auto words = scratch_.get<std::uint32_t>(2 * count);
    return {scratch_.get<std::byte>(count * record_bytes_, records_offset_), words.first(count),
            words.last(count)};
  }

 private:
  /// For each record: its bucket, and its word of workspace.
  static constexpr std::uint64_t kExtraBytes = 2 * sizeof(std::uint32_t);
  static constexpr std::uint64_t kAlignment = 64;

  std::uint64_t record_bytes_;
  std::uint64_t records_offset_;
  ThreadScratch scratch_;
};

/// One pass writes the runs. Then every worker calls `take_in` and `index`, and a later pass reads
/// them. A copy refers to the same arrays. The const functions are thread-safe.
class Runs {
 public:
  struct Shape {
    std::uint64_t runs;
    std::uint64_t run_records;  ///< The most in one run.
    std::uint64_t run_pieces;   ///< The most buckets that one run has records for.
    std::uint64_t buckets;
    /// Within a run, the buckets lie in the order of these waves, and ascend within each.
    Grouping waves = {};
    /// If not 0, the runs are delivered to the shards of `waves`, and this is the number of workers
    /// in all those shards. The buckets of one reader then lie together, so a block that two
    /// pieces share is still in that reader's cache when it needs the second.
    std::uint64_t readers = 0;
    /// Whether most pieces are read on the machine that wrote them, as migrants are.
    bool is_local = false;
    /// Whether no extent may have records of two runs.
    bool has_own_extents = false;
  };

  /// Collective. Makes the arrays, for records like those of `like`.
  Runs(Job& job, const std::string& name, const ArrayInfo& like, const Shape& shape);

  const RawArray& records() const { return records_; }
  /// All that a reader of the runs uses.
  std::vector<RawArray> arrays() const;
  const Shape& shape() const { return shape_; }
  const Directory& directory() const { return directory_; }
  /// The room that a run has among the records.
  Range place_of(std::uint64_t run) const { return {run * run_stride_, (run + 1) * run_stride_}; }
  /// The same runs, whose pieces lie at the same places in another array.
  Runs with_records(RawArray records) const;

  /// The `home` of a Pass whose items read the groups of the shape's `waves`. Null if the runs are
  /// not delivered.
  std::function<int(std::uint64_t group)> homes() const;

  /// Asks in advance for the claims that `write` will need for a run of that many records.
  void expect(std::uint64_t run, std::uint64_t records) const;
  /// Stores a run, and reports it through the phase's reductions. It must fit the shape.
  void write(Phase& phase, std::uint64_t run, const RunInMemory& contents) const;
  /// Like `write`, but if the run does not fit, this does nothing and returns false.
  bool try_write(Phase& phase, std::uint64_t run, const RunInMemory& contents) const;

  /// Takes in what the pass that wrote the runs has reported.
  void take_in(const PassResults& results) { directory_.take_in(results); }
  std::uint64_t total_records() const { return directory_.total_records(); }
  /// Collective. If the directory is too large for every reader to scan, this sorts its entries by
  /// bucket. That is a small shuffle of its own, which takes `thread_bytes` for each thread. The
  /// index of delivered runs is delivered too.
  void index(Job& job, std::uint64_t thread_bytes);

  /// The number of records for each of the buckets. Like the reads below, it needs a phase.
  void measure(Range buckets, std::span<std::uint64_t> sizes) const;
  std::uint64_t size_of(std::uint64_t bucket) const;
  /// `measure` as a function, for Offsets. It refers to this object.
  Offsets::Measure measurer() const { return std::bind_front(&Runs::measure, this); }

  static constexpr double kUsualPrefetchShare = 0.2;
  /// Fetches as much of the buckets' records as fits in `cache_share` of this thread's part of the
  /// cache.
  void prefetch(Range buckets, double cache_share = kUsualPrefetchShare) const;
  /// Reads the records bucket after bucket, in no promised order within a bucket. Reading several
  /// buckets at once takes fewer requests, if their pieces are adjacent in the runs.
  void read(Range buckets, std::span<std::byte> into) const;
  /// `part` selects among one bucket's records.
  void read_part(std::uint64_t bucket, Range part, std::span<std::byte> into) const;

  /// The index of the last phase in which the reading pass needs that bucket.
  using PhaseOf = std::function<int(std::uint64_t bucket)>;
  /// Collective. Call it as the `release` of the reading pass. Discards the blocks that phase
  /// `index` was the last to need; or whole extents, if the records are derived.
  void discard_read(Phase& phase, int index, const PhaseOf& phase_of) const;
  /// Collective.
  void drop() const;

 private:
  /// For runs that go to readers who have been chosen already.
  Runs(Job& job, const std::string& name, const ArrayInfo& like, const Shape& shape,
       std::shared_ptr<const Readers> readers);

  void deliver(Phase& phase, std::uint64_t run, const RunInMemory& contents,
               std::span<const Directory::Piece> pieces) const;
  void write_in_order(std::uint64_t first, std::span<const std::byte> records,
                      std::span<const std::uint32_t> order) const;
  Grouping group_for_index() const;
  Runs write_index(Job& job, std::uint64_t thread_bytes) const;
  void for_each_piece(Range buckets, const auto& visit) const;
  void for_each_indexed_piece(std::uint64_t index_bucket, const auto& visit) const;
  std::vector<Range> locate(Range buckets) const;

  const Job* job_;
  Shape shape_;
  std::uint64_t run_stride_;  // In records: room for the longest run, in whole blocks.
  RawArray records_;          // Sparse, since each run starts at a multiple of the stride.
  Directory directory_;
  std::shared_ptr<const Readers> readers_;  // If the runs are delivered.
  std::shared_ptr<const Runs> index_;       // If there is one.
  Grouping index_groups_;                   // The buckets that each of the index's buckets serves.
  std::uint64_t cache_blocks_;              // One thread's share.
};

/// Chooses the length of the runs for `records` records in all. The records are divided into
/// `shares` equal parts, and each part into equally many runs of at most `most` records. The length
/// is a multiple of a block, or of an extent if a run has at least eight extents.
std::uint64_t even_run_records(std::uint64_t records, std::uint64_t shares, std::uint64_t most,
                               std::uint64_t block_records);

}  // namespace epocharray::dataflow
