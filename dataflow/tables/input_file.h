// The bytes of an input, which may be gzipped.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "dataflow/tables/file.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

inline constexpr std::string_view kGzipMagic = "\x1f\x8b";

/// Reading a gzipped file at any offset, without a copy on disk and in bounded memory.
///
/// Such a file can be inflated only from its start. So the inflater's state is saved at intervals,
/// and a read goes on from the nearest saved state, or from where an earlier read ended.
///
/// Thread-safe. Every failure is a UsageError that names the file.
class GzipReader {
 public:
  /// Inflates the whole file, and so verifies its checksums.
  static std::uint64_t inflated_size(const File& file);

  /// `file` must outlive the reader.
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

/// `path` without a final ".gz", in upper or lower case.
std::string_view without_gz(std::string_view path);

/// Thread-safe.
class InputFile {
 public:
  /// The file is taken to be gzipped if `inflated_size` is given.
  InputFile(const std::string& path, std::optional<std::uint64_t> inflated_size, int threads);

  const std::string& path() const { return file_.path(); }
  bool is_gzipped() const { return gzip_.has_value(); }
  std::uint64_t size() const { return size_; }
  void read(std::uint64_t offset, std::span<std::byte> into) const {
    gzip_ ? gzip_->read(offset, into) : file_.read(offset, into);
  }

 private:
  File file_;
  std::uint64_t size_;
  std::optional<GzipReader> gzip_;
};

class InputFiles {
 public:
  /// Collective. If any files are gzipped, by their name or their first bytes, a phase finds their
  /// inflated sizes. Each file is inflated by one thread.
  InputFiles(Job& job, const std::vector<std::string>& paths);

  std::shared_ptr<const InputFile> open(const std::string& path) const;

 private:
  int threads_;
  std::map<std::string, std::uint64_t> inflated_sizes_;
};

}  // namespace epocharray::dataflow
