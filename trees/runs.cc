#include "trees/runs.h"

#include <numeric>

#include "base/check.h"
#include "trees/layout.h"
#include "trees/mix.h"

namespace epocharray::trees {
namespace {

/// Of a thread's share of the cache, what may be fetched for the next buckets, and pinned to write.
constexpr std::uint64_t kCacheOverPrefetch = 5;
constexpr std::uint64_t kCacheOverPinned = 64;
constexpr std::uint64_t kMaxPinnedBlocks = 16;
/// Where their pieces lie is reported for this many buckets together, which keeps the saved results
/// small. One worker tends to read them all.
constexpr std::uint64_t kBucketsPerStripe = 16;
constexpr std::uint64_t kPiecesPerRead = 1 << 15;
/// What a reader may have to scan of the directory: so many bytes, and this share of its memory.
constexpr std::uint64_t kMaxScanBytes = 2 << 20;
constexpr std::uint64_t kMemoryOverScan = 32;
constexpr std::uint64_t kMaxIndexRunPieces = 1 << 19;
/// So that no few workers have to send the index to all.
constexpr std::uint64_t kLeastIndexRuns = 48;
constexpr std::uint64_t kExtentBlocks = 32;
constexpr std::size_t kCopyAhead = 16;

/// Keeps the ranges ascending and apart.
void unite(std::vector<Range>& ranges, Range added) {
  std::erase_if(ranges, [&](Range range) {
    const bool meets = range.begin <= added.end && added.begin <= range.end;
    if (meets) added = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
    return meets;
  });
  ranges.insert(std::ranges::lower_bound(ranges, added.begin, {}, &Range::begin), added);
}

/// The whole blocks within the ranges, which may touch.
std::vector<Range> whole_blocks(std::vector<Range> ranges, std::uint64_t block_records) {
  std::ranges::sort(ranges, {}, &Range::begin);
  std::vector<Range> blocks;
  for (std::size_t i = 0; i < ranges.size();) {
    Range joined = ranges[i];
    while (++i < ranges.size() && ranges[i].begin == joined.end) joined.end = ranges[i].end;
    for (std::uint64_t block = Layout::ceil_div(joined.begin, block_records);
         block < joined.end / block_records; ++block) {
      blocks.push_back({block * block_records, (block + 1) * block_records});
    }
  }
  return blocks;
}

}  // namespace

Runs::Runs(Job& job, const std::string& name, const ArrayInfo& like, const Shape& shape)
    : shape_(shape),
      sizes_(shape.buckets),
      runs_of_(Layout::ceil_div(shape.buckets, kBucketsPerStripe)),
      cache_blocks_(job.pinnable_bytes() / job.block_bytes() / job.threads()) {
  if (shape_.order.empty()) {
    shape_.order.resize(shape.buckets);
    std::iota(shape_.order.begin(), shape_.order.end(), 0u);
  }
  const std::uint64_t block = std::max<std::uint64_t>(1, job.block_bytes() / like.record_bytes);
  run_stride_ = Layout::ceil_div(shape.run_records, block) * block;
  records_ = fresh_array(job, {name, shape.runs * run_stride_, like.record_bytes, like.type});
  directory_ = fresh_array<Piece>(job, name + ".directory", shape.runs * shape.run_pieces);
}

void Runs::expect(std::uint64_t run, std::uint64_t records) const {
  records_.prefetch({run * run_stride_, run * run_stride_ + records}, Intent::overwrite);
}

bool Runs::write(Phase& phase, std::uint64_t run, std::span<const std::byte> records,
                 std::span<const std::uint32_t> buckets, std::span<std::uint32_t> order) const {
  std::vector<std::uint32_t> next(shape_.buckets);
  for (const std::uint32_t bucket : buckets) ++next[bucket];
  std::vector<Piece> row;
  for (std::uint32_t start = 0; const std::uint32_t bucket : shape_.order) {
    if (next[bucket] > 0) row.push_back({bucket, next[bucket]});
    start += std::exchange(next[bucket], start);
  }
  if (buckets.size() > shape_.run_records || row.size() > shape_.run_pieces) return false;
  if (row.empty()) return true;

  expect(run, buckets.size());
  for (std::uint32_t i = 0; i < buckets.size(); ++i) order[next[buckets[i]]++] = i;
  write_in_order(run * run_stride_, records, order.first(buckets.size()));
  directory_.put(run * shape_.run_pieces, row);
  report(phase, run, row);
  return true;
}

/// The last block is filled up with zeros, since whole blocks need no merging.
void Runs::write_in_order(std::uint64_t first, std::span<const std::byte> records,
                          std::span<const std::uint32_t> order) const {
  const std::size_t bytes = records_.info().record_bytes;
  const std::uint64_t block_records = records_.records_per_block();
  const std::uint64_t step =
      std::clamp<std::uint64_t>(cache_blocks_ / kCacheOverPinned, 1, kMaxPinnedBlocks) *
      block_records;
  const std::uint64_t end = first + Layout::ceil_div(order.size(), block_records) * block_records;
  for (std::size_t i = 0; i < order.size();) {
    const Range blocks{first + i, std::min(first + i + step, end)};
    for (const Checkout<std::byte>& block : records_.overwrite_batch({&blocks, 1})) {
      std::byte* to = block.begin();
      for (; to != block.end() && i < order.size(); to += bytes, ++i) {
        __builtin_prefetch(&records[order[std::min(i + kCopyAhead, order.size() - 1)] * bytes]);
        std::memcpy(to, &records[order[i] * bytes], bytes);
      }
      std::fill(to, block.end(), std::byte{0});
    }
  }
}

void Runs::report(Phase& phase, std::uint64_t run, std::span<const Piece> row) const {
  std::vector<std::int64_t> sizes(shape_.buckets);
  // Each stripe's first run, negated so that one maximum serves, and the run after its last.
  std::vector<std::int64_t> rows(2 * runs_of_.size(), -static_cast<std::int64_t>(shape_.runs));
  for (const Piece& piece : row) {
    sizes[piece.bucket] = piece.records;
    const std::size_t stripe = piece.bucket / kBucketsPerStripe;
    rows[2 * stripe] = -static_cast<std::int64_t>(run);
    rows[2 * stripe + 1] = static_cast<std::int64_t>(run) + 1;
  }
  phase.reduce("runs.sizes", Reduce::sum, sizes);
  phase.reduce("runs.rows", Reduce::max, rows);
}

void Runs::take_in(const PassResults& results) {
  for (const Results& phase : results.phases) {
    const auto sizes = phase.integers("runs.sizes"), rows = phase.integers("runs.rows");
    for (std::size_t bucket = 0; bucket < sizes.size(); ++bucket) sizes_[bucket] += sizes[bucket];
    for (std::size_t stripe = 0; 2 * stripe < rows.size(); ++stripe) {
      const std::int64_t begin = -rows[2 * stripe], end = rows[2 * stripe + 1];
      if (begin < end) unite(runs_of_[stripe], {std::uint64_t(begin), std::uint64_t(end)});
    }
  }
}

/// Calls `visit(bucket, records)` for each piece of the runs, in order.
void Runs::for_each_piece(Range runs, const auto& visit) const {
  std::vector<Piece> rows;
  directory_.prefetch({runs.begin * shape_.run_pieces, runs.end * shape_.run_pieces});
  const std::uint64_t step = Layout::ceil_div(kPiecesPerRead, shape_.run_pieces);
  for (std::uint64_t run = runs.begin; run < runs.end; run += step) {
    const std::uint64_t count = std::min(step, runs.end - run);
    rows.resize(count * shape_.run_pieces);
    directory_.get(run * shape_.run_pieces, rows);
    for (std::uint64_t row = 0; row < count; ++row) {
      std::uint64_t start = (run + row) * run_stride_;
      for (const Piece& piece :
           std::span(rows).subspan(row * shape_.run_pieces, shape_.run_pieces)) {
        if (piece.records == 0) break;
        visit(piece.bucket, Range{start, start + piece.records});
        start += piece.records;
      }
    }
  }
}

/// The same for the pieces of a stripe's buckets, and perhaps for others.
void Runs::for_each_piece_in_stripe(std::uint64_t stripe, const auto& visit) const {
  if (!index_) {
    for (const Range runs : runs_of_[stripe]) for_each_piece(runs, visit);
    return;
  }
  std::vector<Place> places(index_->sizes()[stripe]);
  index_->read({stripe, stripe + 1}, std::as_writable_bytes(std::span(places)));
  for (const Place& place : places) {
    visit(place.bucket, Range{place.first, place.first + place.records});
  }
}

std::uint64_t Runs::most_rows_to_scan() const {
  std::uint64_t most = 0;
  for (const std::vector<Range>& ranges : runs_of_) {
    std::uint64_t rows = 0;
    for (const Range runs : ranges) rows += runs.size();
    most = std::max(most, rows);
  }
  return most;
}

void Runs::index(Job& job, std::uint64_t thread_bytes) {
  const std::uint64_t scan_bytes = most_rows_to_scan() * shape_.run_pieces * sizeof(Piece);
  if (scan_bytes <= std::min(kMaxScanBytes, thread_bytes / kMemoryOverScan)) return;
  constexpr std::uint64_t kPlaceBytes = sizeof(Place) + kWorkspaceBytes;
  const std::uint64_t fitting =
      std::min(kMaxIndexRunPieces, thread_bytes / kPlaceBytes) / shape_.run_pieces;
  const std::uint64_t rows =
      std::max<std::uint64_t>(2, std::min(fitting, shape_.runs / kLeastIndexRuns));
  const Shape shape{Layout::ceil_div(shape_.runs, rows), rows * shape_.run_pieces, runs_of_.size(),
                    runs_of_.size()};
  Runs index(job, records_.name() + ".index", {.record_bytes = sizeof(Place)}, shape);
  {
    const ThreadScratch scratch(job, shape.run_records * kPlaceBytes);
    const auto body = [&](Phase& phase, std::uint64_t run) {
      const auto places = scratch.get<Place>(shape.run_records);
      const auto words = scratch.get<std::uint32_t>(2 * shape.run_records, places.size_bytes());
      std::size_t count = 0;
      for_each_piece({run * rows, std::min((run + 1) * rows, shape_.runs)},
                     [&](std::uint32_t bucket, Range piece) {
                       places[count] = {piece.begin, bucket, std::uint32_t(piece.size())};
                       words[count++] = bucket / kBucketsPerStripe;
                     });
      const bool fits = index.write(phase, run, std::as_bytes(places.first(count)),
                                    words.first(count), words.last(count));
      EA_CHECK(fits);
    };
    index.take_in(run_pass(job, {.name = "index " + records_.name(),
                                 .schedule = Schedule::even(shape.runs, 1, 1),
                                 .body = body}));
  }
  index.index(job, thread_bytes);
  index_ = std::make_shared<Runs>(std::move(index));
}

/// The buckets' pieces, bucket after bucket.
std::vector<Range> Runs::locate(Range buckets) const {
  std::vector<std::vector<Range>> pieces(buckets.size());
  for (std::uint64_t first = buckets.begin; first < buckets.end;) {
    const std::uint64_t stripe = first / kBucketsPerStripe;
    const std::uint64_t end = std::min(buckets.end, (stripe + 1) * kBucketsPerStripe);
    for_each_piece_in_stripe(stripe, [&](std::uint64_t bucket, Range piece) {
      if (first <= bucket && bucket < end) pieces[bucket - buckets.begin].push_back(piece);
    });
    first = end;
  }
  std::vector<Range> all;
  for (std::uint64_t bucket = buckets.begin; bucket < buckets.end; ++bucket) {
    std::uint64_t records = 0;
    for (const Range piece : pieces[bucket - buckets.begin])
      records += all.emplace_back(piece).size();
    // A directory that disagreed with the saved sizes would lose points silently.
    EA_CHECK(records == sizes_[bucket]);
  }
  return all;
}

void Runs::prefetch(Range buckets) const {
  if (index_) return;  // Reading it twice would cost more than so small pieces could gain.
  std::vector<Range> blocks = whole_blocks(locate(buckets), records_.records_per_block());
  if (blocks.empty()) return;
  // Not everybody from the first run on.
  std::ranges::rotate(blocks, blocks.begin() + mix(buckets.begin) % blocks.size());
  blocks.resize(std::min(blocks.size(), cache_blocks_ / kCacheOverPrefetch));
  records_.prefetch(blocks);
}

void Runs::read(Range buckets, std::span<std::byte> into) const {
  records_.get_scattered(locate(buckets), into);
}

void Runs::read_part(std::uint64_t bucket, Range part, std::span<std::byte> into) const {
  std::vector<Range> wanted;
  for (std::uint64_t passed = 0; const Range piece : locate({bucket, bucket + 1})) {
    const std::uint64_t begin = std::max(part.begin, passed);
    const std::uint64_t end = std::min(part.end, passed + piece.size());
    if (begin < end) wanted.push_back({piece.begin + begin - passed, piece.begin + end - passed});
    passed += piece.size();
  }
  records_.get_scattered(wanted, into);
}

void Runs::discard_read(Phase& phase, int index, const PhaseOf& phase_of) const {
  const Items runs{shape_.runs,
                   [&](std::uint64_t run) { return records_.home_of(run * run_stride_); }};
  const std::uint64_t block = records_.records_per_block();
  phase.for_each(runs, [&](std::uint64_t run) {
    const std::uint64_t start = run * run_stride_;
    std::vector<int> last_reader(run_stride_ / block, -1);
    for_each_piece({run, run + 1}, [&](std::uint64_t bucket, Range piece) {
      const int reader = phase_of(bucket);
      for (auto i = (piece.begin - start) / block; i <= (piece.end - 1 - start) / block; ++i) {
        last_reader[i] = std::max(last_reader[i], reader);
      }
    });
    for (std::size_t end = 0; end < last_reader.size();) {
      const std::size_t begin = end;
      while (end < last_reader.size() && last_reader[end] == last_reader[begin]) ++end;
      if (last_reader[begin] == index)
        records_.discard({start + begin * block, start + end * block});
    }
  });
}

void Runs::drop() const {
  records_.drop();
  directory_.drop();
  if (index_) index_->drop();
}

std::uint64_t even_run_records(std::uint64_t records, std::uint64_t shares, std::uint64_t most,
                               std::uint64_t block_records) {
  const std::uint64_t share = std::max<std::uint64_t>(1, Layout::ceil_div(records, shares));
  const std::uint64_t extent_records = kExtentBlocks * block_records;
  const std::uint64_t unit =
      std::min(share, most) >= 8 * extent_records ? extent_records : block_records;
  const std::uint64_t units = Layout::ceil_div(share, unit);
  const std::uint64_t rounds = Layout::ceil_div(units, std::max<std::uint64_t>(1, most / unit));
  return Layout::ceil_div(units, rounds) * unit;
}

}  // namespace epocharray::trees
