#include "dataflow/shuffle/run_rewriter.h"

#include "base/check.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kBufferBytes = 4 << 20;

}  // namespace

RunRewriter::RunRewriter(const Runs& runs, std::uint64_t run,
                         const std::function<bool(std::uint32_t bucket)>& is_wanted,
                         bool fills_all_extents)
    : records_(runs.records()),
      record_bytes_(records_.info().record_bytes),
      first_extent_(runs.place_of(run).begin / records_.records_per_extent()),
      piece_of_(runs.shape().buckets, kUnwanted) {
  EA_CHECK(runs.shape().has_own_extents);
  const Range place = runs.place_of(run);
  const std::uint64_t extent = records_.records_per_extent();
  for (std::uint64_t first = place.begin; first < place.end; first += extent) {
    is_extent_open_.push_back(fills_all_extents || records_.home_of(first) < 0);
  }
  const auto has_open_extent = [&](Range range) {
    for (std::uint64_t at = range.begin / extent * extent; at < range.end; at += extent) {
      if (is_open(at)) return true;
    }
    return false;
  };

  const std::vector<Directory::Piece> row = runs.directory().row(run);
  std::uint64_t start = place.begin;
  for (std::size_t i = 0; i < row.size(); start += row[i++].records) {
    const Range range{start, start + row[i].records};
    const std::uint32_t bucket = row[i].bucket;
    if (bucket == Directory::Piece::kGap || !is_wanted(bucket) || !has_open_extent(range)) continue;
    piece_of_[bucket] = pieces_.size();
    pieces_.push_back({range, i + 1 == row.size() || row[i + 1].bucket == Directory::Piece::kGap});
  }
  if (pieces_.empty()) return;
  buffer_records_ = std::clamp<std::uint64_t>(kBufferBytes / record_bytes_ / pieces_.size(), 1,
                                              records_.records_per_block());
  buffers_.resize(pieces_.size() * buffer_records_ * record_bytes_);
  for (Piece& piece : pieces_) set_due(piece);
}

bool RunRewriter::add(std::span<const std::byte> records, std::span<const std::uint32_t> buckets) {
  for (std::size_t i = 0; i < buckets.size(); ++i) {
    const std::uint32_t index = piece_of_[buckets[i]];
    if (index == kUnwanted) continue;
    Piece& piece = pieces_[index];
    if (piece.due == 0) return false;
    std::memcpy(buffer_of(index) + piece.waiting * record_bytes_, &records[i * record_bytes_],
                record_bytes_);
    if (++piece.waiting == piece.due) flush(index);
  }
  return true;
}

bool RunRewriter::is_open(std::uint64_t record) const {
  return is_extent_open_[record / records_.records_per_extent() - first_extent_];
}

std::byte* RunRewriter::buffer_of(std::size_t piece) {
  return &buffers_[piece * buffer_records_ * record_bytes_];
}

void RunRewriter::flush(std::size_t index) {
  Piece& piece = pieces_[index];
  const std::uint64_t first = piece.unwritten.begin;
  const std::span waiting(buffer_of(index), piece.waiting * record_bytes_);
  piece.unwritten.begin += std::exchange(piece.waiting, 0);
  set_due(piece);
  if (!is_open(first)) return;
  records_.put(first, waiting);
  if (!piece.unwritten.empty() || !piece.is_padded) return;
  const Range padding{piece.unwritten.end, records_.block_of(first).end};
  if (padding.empty()) return;
  const Checkout<std::byte> rest = records_.overwrite(padding);
  for (std::byte* to = rest.begin(); to != rest.end(); to += record_bytes_) {
    std::ranges::copy(waiting.last(record_bytes_), to);
  }
}

/// No write spans two blocks.
void RunRewriter::set_due(Piece& piece) const {
  const std::uint64_t block = records_.records_per_block();
  piece.due =
      std::min({buffer_records_, piece.unwritten.size(), block - piece.unwritten.begin % block});
}

}  // namespace epocharray::dataflow
