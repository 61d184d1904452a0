#include "inspection/read_records.h"

#include <fmt/format.h>

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <cstring>

#include "epocharray/errors.hpp"
#include "inspection/in_parallel.h"

namespace epocharray {
namespace {

/// Starting a thread costs about a tenth of the time that it takes to read this much.
constexpr uint64_t kBytesPerThread = 2 << 20;
/// Bounds the memory of a call, at 24 MiB.
constexpr size_t kMaxPieces = 1 << 20;

/// Some bytes of one block, and where they go.
struct Piece {
  BlockId block;
  uint32_t offset;
  uint32_t bytes;
  std::byte* into;
};

/// Reads each block once, since the pieces are in the order of their blocks.
void copy_in_order(const SavedCommit& commit, std::span<const Piece> pieces) {
  const uint32_t block_bytes = commit.metadata().block_bytes();
  const auto bytes = std::make_unique_for_overwrite<std::byte[]>(block_bytes);
  std::optional<BlockId> held;
  for (const Piece& piece : pieces) {
    if (piece.bytes == block_bytes) {
      commit.read_block(piece.block, {piece.into, block_bytes});
      continue;
    }
    if (std::exchange(held, piece.block) != piece.block) {
      commit.read_block(piece.block, {bytes.get(), block_bytes});
    }
    std::memcpy(piece.into, &bytes[piece.offset], piece.bytes);
  }
}

void copy(const SavedCommit& commit, std::span<Piece> pieces) {
  if (pieces.size() <= 2) {
    for (const Piece& piece : pieces) {
      std::memcpy(piece.into, commit.cached_block(piece.block).get() + piece.offset, piece.bytes);
    }
    return;
  }
  boost::sort::spreadsort::integer_sort(
      pieces.begin(), pieces.end(),
      [](const Piece& piece, unsigned shift) { return raw(piece.block) >> shift; },
      [](const Piece& a, const Piece& b) { return a.block < b.block; });
  std::vector<size_t> starts{0};  // Of each block's pieces.
  for (size_t i = 1; i <= pieces.size(); ++i) {
    if (i == pieces.size() || pieces[i].block != pieces[i - 1].block) starts.push_back(i);
  }
  // Each thread gets one stretch, so that the kernel sees it read in order.
  const uint64_t blocks = starts.size() - 1;
  const size_t threads = std::clamp<uint64_t>(
      blocks * commit.metadata().block_bytes() / kBytesPerThread, 1, kDiskThreads);
  in_parallel(threads, threads, [&](size_t thread) {
    const size_t begin = starts[blocks * thread / threads];
    const size_t end = starts[blocks * (thread + 1) / threads];
    copy_in_order(commit, pieces.subspan(begin, end - begin));
  });
}

void check_fits(const wire::Array& array, std::span<const Range> ranges, uint64_t bytes) {
  uint64_t records = 0;
  for (const Range range : ranges) {
    if (range.begin > range.end || range.end > array.size()) {
      throw UsageError(fmt::format("records [{}, {}) are out of bounds: array '{}' has {}",
                                   range.begin, range.end, array.name(), array.size()));
    }
    records = std::min(records + range.size(), bytes + 1);
  }
  if (records != bytes / array.record_bytes() || bytes % array.record_bytes() != 0) {
    throw UsageError(fmt::format("a buffer of {} bytes does not fit those records of array '{}'",
                                 bytes, array.name()));
  }
}

}  // namespace

void read_records(const SavedCommit& commit, const wire::Array& array,
                  std::span<const Range> ranges, std::span<std::byte> into) {
  check_fits(array, ranges, into.size());
  const Geometry geometry(array, commit.metadata().block_bytes());
  std::vector<Piece> pieces;
  pieces.reserve(std::min(ranges.size(), kMaxPieces));
  std::byte* place = into.data();
  for (const Range range : ranges) {
    for (uint64_t first = range.begin; first < range.end;) {
      const uint64_t skipped = first % geometry.records_per_block;
      const uint64_t count = std::min(geometry.records_per_block - skipped, range.end - first);
      pieces.push_back({block_at(geometry.id, first / geometry.records_per_block),
                        static_cast<uint32_t>(skipped * array.record_bytes()),
                        static_cast<uint32_t>(count * array.record_bytes()), place});
      place += pieces.back().bytes;
      first += count;
      if (pieces.size() < kMaxPieces) continue;
      copy(commit, pieces);
      pieces.clear();
    }
  }
  copy(commit, pieces);
}

void read_records(const SavedCommit& commit, const wire::Array& array, uint64_t first,
                  std::span<std::byte> into) {
  const Range range{first, first + into.size() / array.record_bytes()};
  read_records(commit, array, {&range, 1}, into);
}

}  // namespace epocharray
