#include "dataflow/formats/file_writer.h"

#include <fcntl.h>

#include "base/check.h"
#include "dataflow/passes/integers.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kBytesPerWrite = 2 << 20;
constexpr std::uint64_t kMaxBytesPerWrite = 2 * kBytesPerWrite;

/// Null where the file system has no direct I/O.
std::unique_ptr<File> open_direct(const std::string& path) try {
  return std::make_unique<File>(path, O_WRONLY | O_DIRECT);
} catch (const UsageError&) {
  return nullptr;
}

}  // namespace

std::uint64_t FileWriter::rows_per_write(std::uint64_t row_bytes) {
  const std::uint64_t rows = ceil_div(kBytesPerWrite, row_bytes);
  if (kAlignment * row_bytes > kMaxBytesPerWrite) return rows;
  return std::max(kAlignment, rows / kAlignment * kAlignment);
}

FileWriter::FileWriter(const PartialFile& partial, FileChecksum& written, const Columns& columns,
                       bool is_direct, std::size_t first_place)
    : places_(std::span(partial.places()).subspan(first_place)),
      written_(written),
      columns_(columns) {
  if (partial.wants_only_checksum()) return;
  buffered_.emplace(partial.path(), O_WRONLY);
  buffered_->share_among_hosts();
  if (is_direct) direct_ = open_direct(partial.path());
}

void FileWriter::write(std::uint64_t first_row, std::span<const std::byte> rows) {
  const std::uint64_t bytes = row_bytes(columns_), count = rows.size() / bytes;
  if (places_[0].stride == bytes) {
    const std::uint64_t offset = places_[0].offset + first_row * bytes;
    if (!direct_) return write_at(offset, rows);
    const std::span<std::byte> copy = aligned_room(rows.size());
    std::copy(rows.begin(), rows.end(), copy.begin());
    return write_at(offset, copy);
  }
  for (std::uint64_t offset = 0, index = 0; index < columns_.size();
       offset += columns_[index++].bytes()) {
    const auto [start, stride] = places_[index];
    if (stride == 0) continue;
    EA_CHECK(stride == columns_[index].bytes());
    const std::span<std::byte> values = aligned_room(count * stride);
    for (std::uint64_t row = 0; row < count; ++row) {
      std::memcpy(&values[row * stride], &rows[row * bytes + offset], stride);
    }
    write_at(start + first_row * stride, values);
  }
}

void FileWriter::close() {
  if (buffered_) buffered_->close();
  if (direct_) direct_->close();
}

std::span<std::byte> FileWriter::aligned_room(std::uint64_t bytes) {
  if (room_.size() < bytes + kAlignment) room_.resize(bytes + kAlignment);
  return std::span(room_).subspan(-reinterpret_cast<std::uintptr_t>(room_.data()) % kAlignment,
                                  bytes);
}

// A write of whole pages uses direct I/O, and any other write uses the page cache, except on NFS.
// Writes don't overlap, so no page is written in both ways.
void FileWriter::write_at(std::uint64_t offset, std::span<const std::byte> aligned_bytes) const {
  written_.add(offset, aligned_bytes);
  const bool is_aligned = offset % kAlignment == 0 && aligned_bytes.size() % kAlignment == 0;
  if (direct_ && is_aligned && direct_->try_write(offset, aligned_bytes)) return;
  if (buffered_) buffered_->write(offset, aligned_bytes);
}

}  // namespace epocharray::dataflow
