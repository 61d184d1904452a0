// Reading a gzipped file at any offset, without a copy on disk and in bounded memory.
//
// Such a file can be inflated only from its start. So the inflater's state is saved at intervals,
// and a read goes on from the nearest saved state, or from where an earlier read ended.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "dataflow/tables/file.h"

namespace epocharray::dataflow {

/// Thread-safe. Every failure is a UsageError that names the file.
class GzipReader {
 public:
  /// Inflates all of it, and so verifies its checksums.
  static std::uint64_t inflated_size(const File& file);

  /// `file` must outlive it.
  GzipReader(const File& file, std::uint64_t inflated_size, int threads);
  ~GzipReader();

  void read(std::uint64_t offset, std::span<std::byte> into) const;

 private:
  struct State;
  class Cursor;

  std::unique_ptr<Cursor> take_cursor(std::uint64_t offset) const;
  void save(const State& state) const;

  const File& file_;
  const std::uint64_t interval_bytes_;
  const std::size_t most_cursors_;
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<State>> saved_;  // At each multiple of the interval so far.
  mutable std::list<std::unique_ptr<Cursor>> idle_;    // The latest first.
};

}  // namespace epocharray::dataflow
