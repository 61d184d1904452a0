// The checksum of an output file, which is made while many workers write the file.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "epocharray/array.hpp"

namespace epocharray::dataflow {

/// Each byte adds its value times a random weight that depends on its offset. So a file's checksum
/// is the sum of those of its pieces, however it is cut, and costs no second reading. Zeros add
/// nothing. A difference goes unnoticed with a chance of at most 2^-32.
///
/// The file's stripes are dealt round-robin to *lanes*, each with its own sum. So workers can check
/// a file in parallel without talking to each other.
class FileChecksum {
 public:
  static constexpr std::uint64_t kLanes = 1024;
  static constexpr std::uint64_t kStripeBytes = 4 << 20;

  /// Each byte of the file must be added once.
  void add(std::uint64_t offset, std::span<const std::byte> bytes);
  /// Adds another's `sums`, or a sum of those. It may be empty.
  void add(std::span<const std::int64_t> sums);
  /// Reads and adds all of the file that lies outside `ranges`.
  void add_file_except(const std::string& path, std::vector<Range> ranges);
  std::span<const std::int64_t> sums() const { return sums_; }

 private:
  std::vector<std::int64_t> sums_ = std::vector<std::int64_t>(kLanes);
};

/// What a finished file holds.
struct FileContents {
  std::uint64_t bytes = 0;
  /// Of the lanes that the file reaches. None if a version that made no checksum began the file.
  std::vector<std::int64_t> sums;

  bool lacks_checksum() const { return bytes > 0 && sums.empty(); }
  /// Of all lanes together.
  std::uint64_t checksum() const;
  /// Decimal numbers between spaces. What version 0.1 wrote is decoded without sums.
  std::string encode() const;
  static FileContents decode(const std::string& text);
  /// Whether the file has this size, and the right bytes in `lanes`. Throws UsageError if it can't
  /// be read.
  bool matches(const std::string& path, std::span<const std::uint64_t> lanes, int threads) const;
};

}  // namespace epocharray::dataflow
