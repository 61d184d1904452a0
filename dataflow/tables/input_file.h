// The bytes of an input, which may be gzipped.
#pragma once

#include <map>
#include <optional>

#include "dataflow/tables/gzip.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// `path` without a final ".gz", in either case.
std::string_view without_gz(std::string_view path);

/// Thread-safe.
class InputFile {
 public:
  /// It is gzipped if it has an `inflated_size`.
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
  /// Collective. If any is gzipped, a phase finds their sizes, with a file for each thread.
  InputFiles(Job& job, const std::vector<std::string>& paths);

  std::shared_ptr<const InputFile> open(const std::string& path) const;

 private:
  int threads_;
  std::map<std::string, std::uint64_t> inflated_sizes_;
};

}  // namespace epocharray::dataflow
