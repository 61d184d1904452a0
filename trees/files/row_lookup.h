// Fetching a table's rows in any order, without random reads: a join by two shuffles. The requests
// go to their rows, the table is read once in order, and the values go back to their places.
#pragma once

#include "dataflow/passes/thread_scratch.h"
#include "dataflow/shuffle/shuffle.h"
#include "dataflow/tables/table.h"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// Each of a sequence of *places* wants one row of the table, or none. Any number may want the
/// same.
class RowLookup {
 public:
  static constexpr std::uint64_t kNoRow = UINT64_MAX;

  struct Requests {
    std::uint64_t places = 0;
    std::uint64_t unit = 1;  ///< A bucket has a multiple of so many places.
    /// Tells the rows that some consecutive places want. Called in a phase, from many threads.
    std::function<void(Range places, std::span<std::uint64_t> rows)> rows_at;
    /// Optional. Is shown the value of each request as it is fetched.
    std::function<void(Phase& phase, const std::byte* value)> inspect = nullptr;
  };

  /// The values of one bucket's places. Valid until the thread reads another bucket.
  struct Values {
    static constexpr std::uint32_t kNone = UINT32_MAX;

    /// Null if the place wants no row.
    const std::byte* operator[](std::uint64_t place) const;

    std::uint64_t first_place, record_bytes;
    std::span<const std::uint32_t> indices;
    std::span<const std::byte> records;
  };

  /// Throws UsageError if the table's rows are too wide for a lookup.
  static void check_fits(const Job& job, const TableReader& table);

  /// Collective. Of the layout, it uses only the threads and their memory.
  RowLookup(Job& job, const std::string& name, const TableReader& table, const Layout& layout,
            const Requests& requests);

  /// Of the pass that called `inspect`.
  const PassResults& results() const { return results_; }
  /// Each bucket but the last has so many consecutive places.
  std::uint64_t bucket_places() const { return bucket_places_; }
  /// In a later pass, whose items are the buckets.
  Values read(std::uint64_t bucket) const;
  /// Collective.
  void drop();

 private:
  Shuffle ask(const Requests& requests, std::uint64_t table_rows, std::uint64_t bucket_rows) const;
  void answer(const TableReader& table, const Requests& requests);

  Job& job_;
  std::string name_;
  Layout layout_;
  std::uint64_t record_bytes_;  // A place, and its value.
  std::uint64_t bucket_places_;
  std::optional<Shuffle> answers_;
  PassResults results_;
  std::optional<ThreadScratch> scratch_;
};

}  // namespace epocharray::trees
