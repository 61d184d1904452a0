// Sending records of any type to numbered buckets, through the disks.
//
//     const Shuffle by_halo = shuffle_array(job, "by_halo", stars, layout, buckets, route);
//     job.phase("use them", [&](Phase& phase) {
//       phase.for_each(buckets, [&](std::uint64_t bucket) {
//         std::vector<Star> arrived(by_halo.size_of(bucket));
//         by_halo.read(bucket, std::as_writable_bytes(std::span(arrived)));
//       });
//     });
//     by_halo.drop();
//
// The records are written once and read once. With very many buckets they go in two levels, and are
// written twice. For `layout`, use a tree's own, or call `basic_layout`.
#pragma once

#include "dataflow/passes/layout.h"
#include "dataflow/passes/pass.h"

namespace epocharray::dataflow {

/// Tells the bucket of each record. Called from many threads, and perhaps twice for a record.
using Router =
    std::function<void(std::span<const std::byte> records, std::span<std::uint32_t> buckets)>;

/// One pass sends the records, each of its items through a Writer. Then every worker calls
/// `finish`, and later phases read the buckets. A copy refers to the same arrays. The const
/// functions are thread-safe.
class Shuffle {
 public:
  struct Shape {
    std::string name;  ///< Its arrays' names start with this.
    std::uint32_t record_bytes = 0;
    std::uint64_t items = 0;         ///< Of the pass that sends.
    std::uint64_t item_records = 0;  ///< The most that one item sends.
    std::uint64_t buckets = 0;
    Router route;
    /// Set this if the records are few beside the job's other data. The shuffle then keeps to one
    /// level for up to about a thousand buckets, since the phases of a second level would cost more
    /// than the reads that it saves.
    bool is_light = false;
  };

  /// Collective. Until `finish`, each thread takes up to the layout's `thread_bytes` from its
  /// cache.
  Shuffle(Job& job, const Layout& layout, const Shape& shape);

  /// The most buckets with which a shuffle is sure to take one level, if each item sends
  /// `item_bytes`.
  static std::uint64_t most_buckets_in_one_level(const Job& job, const Layout& layout,
                                                 std::uint64_t item_bytes);

 private:
  struct State;

 public:
  /// Collects what one item sends. Use it inside that item's call. A thread may use only one Writer
  /// of a shuffle at a time.
  class Writer {
   public:
    Writer(const Shuffle& shuffle, Phase& phase, std::uint64_t item);

    /// Room for at least one more record and at most `count`, all of which the caller fills. Throws
    /// UsageError if the item has sent `item_records` already.
    std::span<std::byte> append(std::uint64_t count);
    void add(std::span<const std::byte> records);
    /// Must be called after the item's last record.
    void close();

   private:
    const State& state_;
    Phase& phase_;
    std::uint64_t run_;
    std::uint64_t records_left_;
    std::uint64_t records_in_run_ = 0;
  };

  /// Collective, with the results of the pass that sent the records.
  void finish(Job& job, const PassResults& results);

  /// These work inside a phase. The order of a bucket's records is the same whenever it is read.
  std::uint64_t size_of(std::uint64_t bucket) const;
  void prefetch(std::uint64_t bucket) const;
  /// `into` has room for exactly the bucket's records, or for that part of them.
  void read(std::uint64_t bucket, std::span<std::byte> into) const;
  void read_part(std::uint64_t bucket, Range part, std::span<std::byte> into) const;

  /// Collective.
  void drop() const;

 private:
  std::shared_ptr<State> state_;
};

/// Collective. Sends the records of `input`, and drops that array.
Shuffle shuffle_array(Job& job, const std::string& name, const RawArray& input,
                      const Layout& layout, std::uint64_t buckets, const Router& route);

}  // namespace epocharray::dataflow
