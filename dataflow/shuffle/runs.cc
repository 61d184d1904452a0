#include "dataflow/shuffle/runs.h"

#include <fmt/format.h>

#include <numeric>

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "dataflow/passes/integers.h"

namespace epocharray::dataflow {
namespace {

/// To write a run, a thread may pin its share of the cache divided by this.
constexpr std::uint64_t kCacheOverPinned = 64;
constexpr std::uint64_t kMaxPinnedBlocks = 16;
/// A directory gets an index if a reader would have to scan more than kMaxScanBytes of it, or more
/// than a thread's memory divided by kMemoryOverScan.
constexpr std::uint64_t kMaxScanBytes = 2 << 20;
constexpr std::uint64_t kMemoryOverScan = 32;
constexpr std::uint64_t kMaxIndexRunPieces = 1 << 19;
/// With fewer runs, a few workers would have to send the index to all the others.
constexpr std::uint64_t kLeastIndexRuns = 48;
/// Each bucket of an index covers enough of the runs' buckets to have about this many entries. A
/// reader of the index also holds about this many at a time.
constexpr std::uint64_t kIndexEntriesPerRead = 1 << 15;
constexpr std::uint64_t kMaxBucketsPerIndexBucket = 16;
/// A run whose buckets lie further apart than this is sorted by comparing, and not by counting.
constexpr std::uint32_t kMaxCountedBuckets = 1 << 16;
/// So many blocks of a delivered run go to one shard at a time.
constexpr std::uint64_t kBurstBlocks = 16;
constexpr std::size_t kCopyAhead = 16;

/// A record of an index: a piece with its position in the array, which in the directory follows
/// from the pieces before it.
struct IndexEntry {
  std::uint64_t first;
  std::uint32_t bucket;
  std::uint32_t records;
};

/// A shard's part of a delivered run is followed by a gap, up to the next extent.
std::uint64_t most_gaps(const Runs::Shape& shape) {
  return shape.readers > 0 ? shape.waves.shards : 0;
}

std::uint64_t run_stride_for(const Job& job, const Runs::Shape& shape, std::uint64_t record_bytes) {
  const std::uint64_t block = std::max<std::uint64_t>(1, job.block_bytes() / record_bytes);
  const std::uint64_t unit =
      shape.readers > 0 || shape.has_own_extents ? kExtentBlocks * block : block;
  return (ceil_div(shape.run_records, unit) + most_gaps(shape)) * unit;
}

std::string directory_name(const std::string& name) { return name + ".directory"; }

Directory::Shape directory_shape(const Runs::Shape& shape, std::uint64_t run_stride) {
  return {shape.runs, run_stride, shape.run_pieces + most_gaps(shape), shape.buckets};
}

/// Makes the records' array and the directory's, and returns the records' array.
RawArray create_arrays(Job& job, const std::string& name, const ArrayInfo& like,
                       const Runs::Shape& shape, std::uint64_t run_stride) {
  const RawArray records =
      fresh_array(job, {name, shape.runs * run_stride, like.record_bytes, like.type});
  Directory::create(job, directory_name(name), directory_shape(shape, run_stride));
  return records;
}

/// The blocks that the ranges cover entirely, once adjacent ranges are joined. `with_edges` adds
/// the blocks that they cover in part.
std::vector<Range> blocks_of(std::vector<Range> ranges, std::uint64_t block_records,
                             bool with_edges) {
  std::ranges::sort(ranges, {}, &Range::begin);
  std::vector<Range> blocks;
  for (std::size_t i = 0; i < ranges.size();) {
    Range joined = ranges[i];
    while (++i < ranges.size() && ranges[i].begin == joined.end) joined.end = ranges[i].end;
    if (with_edges) {
      joined = {joined.begin / block_records * block_records,
                ceil_div(joined.end, block_records) * block_records};
    }
    for (std::uint64_t block = ceil_div(joined.begin, block_records);
         block < joined.end / block_records; ++block) {
      blocks.push_back({block * block_records, (block + 1) * block_records});
    }
  }
  return blocks;
}

/// std::ranges::minmax compares neighbours with a branch, which is mispredicted half the time.
Range span_of(std::span<const std::uint32_t> buckets) {
  std::uint32_t least = UINT32_MAX, most = 0;
  for (const std::uint32_t bucket : buckets) {
    least = std::min(least, bucket);
    most = std::max(most, bucket);
  }
  return {least, most + std::uint64_t{1}};
}

using Row = std::vector<Directory::Piece>;
/// A run's pieces lie in the order of their buckets' sections, and ascend within each section.
using SectionOf = std::function<std::uint64_t(std::uint64_t bucket)>;

/// These two put the indices of the run's records into its workspace, in the order in which they
/// are to be stored, and return the pieces that this gives.
Row sort_by_counting(const RunInMemory& run, const SectionOf& section_of, Range buckets) {
  // `next` first counts each bucket's records, and then says where its next one goes.
  std::vector<std::uint32_t> next(buckets.size());
  for (const std::uint32_t bucket : run.buckets) ++next[bucket - buckets.begin];
  Row row;
  for (std::uint32_t i = 0; i < next.size(); ++i) {
    if (next[i] > 0) row.push_back({std::uint32_t(buckets.begin + i), next[i]});
  }
  std::ranges::stable_sort(row, {}, [&](const auto& piece) { return section_of(piece.bucket); });
  for (std::uint32_t start = 0; const Directory::Piece& piece : row) {
    next[piece.bucket - buckets.begin] = std::exchange(start, start + piece.records);
  }
  for (std::uint32_t i = 0; i < run.buckets.size(); ++i) {
    run.workspace[next[run.buckets[i] - buckets.begin]++] = i;
  }
  return row;
}

Row sort_by_comparing(const RunInMemory& run, const SectionOf& section_of) {
  std::iota(run.workspace.begin(), run.workspace.end(), 0u);
  std::ranges::sort(run.workspace, {}, [&](std::uint32_t i) {
    return std::tuple(section_of(run.buckets[i]), run.buckets[i], i);
  });
  Row row;
  for (const std::uint32_t i : run.workspace) {
    if (row.empty() || row.back().bucket != run.buckets[i]) row.push_back({run.buckets[i], 0});
    ++row.back().records;
  }
  return row;
}

}  // namespace

Runs::Runs(Job& job, const std::string& name, const ArrayInfo& like, const Shape& shape)
    : Runs(job, name, like, shape, nullptr) {
  if (shape.readers == 0) return;
  readers_ = std::make_shared<Readers>(job, name + ".readers", shape.waves, shape.readers);
}

Runs::Runs(Job& job, const std::string& name, const ArrayInfo& like, const Shape& shape,
           std::shared_ptr<const Readers> readers)
    : job_(&job),
      shape_(shape),
      run_stride_(run_stride_for(job, shape, like.record_bytes)),
      records_(create_arrays(job, name, like, shape, run_stride_)),
      directory_(job, directory_name(name), directory_shape(shape, run_stride_)),
      readers_(std::move(readers)),
      cache_blocks_(job.pinnable_bytes() / job.block_bytes() / job.threads()) {}

Runs Runs::with_records(RawArray records) const {
  Runs other = *this;
  other.records_ = std::move(records);
  return other;
}

std::function<int(std::uint64_t)> Runs::homes() const {
  if (!readers_) return nullptr;
  return std::bind_front(&Readers::of_group, readers_);
}

void Runs::expect(std::uint64_t run, std::uint64_t records) const {
  if (readers_) return;  // Their places are not known yet.
  records_.prefetch({run * run_stride_, run * run_stride_ + records}, Intent::overwrite);
}

void Runs::write(Phase& phase, std::uint64_t run, const RunInMemory& contents) const {
  const bool fits = try_write(phase, run, contents);
  EA_CHECK(fits);
}

bool Runs::try_write(Phase& phase, std::uint64_t run, const RunInMemory& contents) const {
  if (contents.buckets.empty()) return true;
  const Range buckets = span_of(contents.buckets);
  const SectionOf section_of = [&](std::uint64_t bucket) {
    const std::uint64_t wave = shape_.waves.wave_of(bucket);
    return readers_ ? readers_->index_at(shape_.waves.shard_of(bucket), wave) : wave;
  };
  const Row row = buckets.size() <= kMaxCountedBuckets
                      ? sort_by_counting(contents, section_of, buckets)
                      : sort_by_comparing(contents, section_of);
  if (contents.buckets.size() > shape_.run_records || row.size() > shape_.run_pieces) return false;

  if (readers_) {
    deliver(phase, run, contents, row);
  } else {
    expect(run, contents.buckets.size());
    write_in_order(run * run_stride_, contents.records, contents.workspace);
    directory_.put(phase, run, row);
  }
  return true;
}

void Runs::deliver(Phase& phase, std::uint64_t run, const RunInMemory& contents,
                   std::span<const Directory::Piece> pieces) const {
  const std::uint64_t extent = records_.records_per_extent();
  Row row;
  std::vector<Home> homes;
  std::vector<std::span<const std::uint32_t>> orders;
  std::uint64_t place = run * run_stride_, done = 0;
  for (std::size_t i = 0; i < pieces.size();) {
    const std::uint64_t shard = shape_.waves.shard_of(pieces[i].bucket);
    std::uint64_t count = 0;
    for (; i < pieces.size() && shape_.waves.shard_of(pieces[i].bucket) == shard; ++i) {
      count += row.emplace_back(pieces[i]).records;
    }
    // After an abort there is no reader, and the next call throws.
    homes.push_back({.range = {place, place + count},
                     .rank = std::max(0, readers_->of_shard(shard, job_->rank())),
                     .writer_keeps_backup = true});
    orders.push_back(contents.workspace.subspan(std::exchange(done, done + count), count));
    const std::uint64_t gap = ceil_div(count, extent) * extent - count;
    if (gap > 0) row.push_back({Directory::Piece::kGap, std::uint32_t(gap)});
    place += count + gap;
  }
  EA_CHECK(homes.size() <= shape_.waves.shards);  // The run has room for no more gaps.
  records_.place(homes);
  // One link is slower than many, so the shards take turns. Each run begins at a different shard,
  // or all writers would wait for the same machine.
  const std::uint64_t burst = kBurstBlocks * records_.records_per_block();
  const std::uint64_t longest = std::ranges::max(orders, {}, std::ranges::size).size();
  for (std::uint64_t first = 0; first < longest; first += burst) {
    for (std::size_t step = 0; step < homes.size(); ++step) {
      const std::size_t i = (mix(run) % homes.size() + step) % homes.size();
      if (first >= orders[i].size()) continue;
      write_in_order(homes[i].range.begin + first, contents.records,
                     orders[i].subspan(first, std::min(burst, orders[i].size() - first)));
    }
  }
  directory_.put(phase, run, row);
}

/// The last block is filled up, since whole blocks need no merging. The padding repeats the last
/// record, because that compresses better among the records than zeros do.
void Runs::write_in_order(std::uint64_t first, std::span<const std::byte> records,
                          std::span<const std::uint32_t> order) const {
  const std::size_t bytes = records_.info().record_bytes;
  const std::uint64_t block_records = records_.records_per_block();
  const std::uint64_t step =
      std::clamp<std::uint64_t>(cache_blocks_ / kCacheOverPinned, 1, kMaxPinnedBlocks) *
      block_records;
  const std::uint64_t end = first + ceil_div(order.size(), block_records) * block_records;
  for (std::size_t i = 0; i < order.size();) {
    const Range blocks{first + i, std::min(first + i + step, end)};
    for (const Checkout<std::byte>& block : records_.overwrite_batch({&blocks, 1})) {
      std::byte* to = block.begin();
      for (; to != block.end() && i < order.size(); to += bytes, ++i) {
        prefetch_record(
            records.subspan(order[std::min(i + kCopyAhead, order.size() - 1)] * bytes, bytes));
        std::memcpy(to, &records[order[i] * bytes], bytes);
      }
      for (; to != block.end(); to += bytes) std::memcpy(to, to - bytes, bytes);
    }
  }
}

void Runs::index(Job& job, std::uint64_t thread_bytes) {
  const std::uint64_t most_scan_bytes = std::min(kMaxScanBytes, thread_bytes / kMemoryOverScan);
  if (shape_.runs <= 2 || directory_.most_scan_bytes() <= most_scan_bytes) return;
  index_groups_ = group_for_index();
  Runs index = write_index(job, thread_bytes);
  index.index(job, thread_bytes);  // This ends, since each level has fewer runs.
  index_ = std::make_shared<Runs>(std::move(index));
}

/// If the runs are delivered, no group has buckets of two shards.
Grouping Runs::group_for_index() const {
  const std::uint64_t shards = readers_ ? shape_.waves.shards : 1;
  const std::uint64_t width =
      std::clamp<std::uint64_t>(kIndexEntriesPerRead * shape_.buckets / directory_.total_pieces(),
                                1, kMaxBucketsPerIndexBucket);
  return {shape_.buckets, shards, ceil_div(shape_.buckets, shards * width)};
}

/// Each run of the index is made from some consecutive rows of the directory.
Runs Runs::write_index(Job& job, std::uint64_t thread_bytes) const {
  const std::uint64_t fitting_rows =
      std::min(kMaxIndexRunPieces, RunBuffer::records_in(thread_bytes, sizeof(IndexEntry))) /
      directory_.longest_row();
  const std::uint64_t rows =
      std::max<std::uint64_t>(2, std::min(fitting_rows, shape_.runs / kLeastIndexRuns));
  const std::uint64_t buckets = index_groups_.count();
  const Shape shape{
      .runs = ceil_div(shape_.runs, rows),
      .run_records = rows * directory_.longest_row(),
      .run_pieces = std::min(buckets, rows * directory_.longest_row()),
      .buckets = buckets,
      .waves = readers_ ? Grouping{buckets, index_groups_.shards, index_groups_.waves} : Grouping{},
      .readers = shape_.readers};
  Runs index(job, records_.name() + ".index", {.record_bytes = sizeof(IndexEntry)}, shape,
             readers_);
  const RunBuffer buffer(job, shape.run_records, sizeof(IndexEntry));
  const auto body = [&](Phase& phase, std::uint64_t run) {
    const RunInMemory room = buffer.first(shape.run_records);
    std::size_t count = 0;
    const auto add = [&](std::uint32_t bucket, Range piece) {
      room.records_as<IndexEntry>()[count] = {piece.begin, bucket, std::uint32_t(piece.size())};
      room.buckets[count++] = index_groups_.group_of(bucket);
    };
    directory_.for_each_piece({run * rows, std::min((run + 1) * rows, shape_.runs)}, add);
    index.write(phase, run, buffer.first(count));
  };
  index.take_in(run_pass(job, {.name = "index " + records_.name(),
                               .schedule = Schedule::even(shape.runs, 1, 1),
                               .body = body}));
  return index;
}

void Runs::for_each_indexed_piece(std::uint64_t index_bucket, const auto& visit) const {
  const std::vector<Range> places = index_->locate({index_bucket, index_bucket + 1});
  std::vector<IndexEntry> entries;
  for (std::span<const Range> left = places; !left.empty();) {
    std::size_t taken = 0, count = 0;
    while (taken < left.size() && count < kIndexEntriesPerRead) count += left[taken++].size();
    entries.resize(count);
    index_->records_.get_scattered(left.first(taken), std::as_writable_bytes(std::span(entries)));
    for (const IndexEntry& entry : entries) {
      visit(entry.bucket, Range{entry.first, entry.first + entry.records});
    }
    left = left.subspan(taken);
  }
}

/// Calls `visit(bucket, range of records)` for each piece of the buckets. The pieces of one bucket
/// come in the order of their runs.
void Runs::for_each_piece(Range buckets, const auto& visit) const {
  if (buckets.end > shape_.buckets) {
    throw UsageError(fmt::format("'{}' has no bucket {}", records_.name(), buckets.end - 1));
  }
  const std::uint64_t width = directory_.stripe_buckets();
  for (std::uint64_t first = buckets.begin; first < buckets.end;) {
    const std::uint64_t group = index_ ? index_groups_.group_of(first) : first / width;
    const std::uint64_t end =
        std::min(buckets.end, index_ ? index_groups_.buckets_of(group).end : (group + 1) * width);
    const auto visit_if_wanted = [&](std::uint64_t bucket, Range piece) {
      if (first <= bucket && bucket < end) visit(bucket, piece);
    };
    if (index_) {
      for_each_indexed_piece(group, visit_if_wanted);
    } else {
      for (const Range runs : directory_.runs_of(group)) {
        directory_.for_each_piece(runs, visit_if_wanted);
      }
    }
    first = end;
  }
}

/// The buckets' pieces, bucket after bucket.
std::vector<Range> Runs::locate(Range buckets) const {
  std::vector<std::vector<Range>> pieces(buckets.size());
  for_each_piece(buckets, [&](std::uint64_t bucket, Range piece) {
    pieces[bucket - buckets.begin].push_back(piece);
  });
  std::vector<Range> all;
  for (const std::vector<Range>& some : pieces) all.insert(all.end(), some.begin(), some.end());
  return all;
}

void Runs::measure(Range buckets, std::span<std::uint64_t> sizes) const {
  std::ranges::fill(sizes, 0);
  for_each_piece(buckets, [&](std::uint64_t bucket, Range piece) {
    sizes[bucket - buckets.begin] += piece.size();
  });
}

std::uint64_t Runs::size_of(std::uint64_t bucket) const {
  std::uint64_t size = 0;
  measure({bucket, bucket + 1}, {&size, 1});
  return size;
}

void Runs::prefetch(Range buckets, double cache_share) const {
  const auto most_blocks = static_cast<std::size_t>(cache_share * cache_blocks_);
  // With an index the pieces are many and small. Prefetching only a few of them would gain less
  // than it costs to read the index twice.
  if (index_ && (!readers_ || most_blocks < shape_.runs)) return;
  // If a remote block also holds other buckets' records, the read will fetch only the bytes that it
  // needs. So such a block is prefetched only if it is on this machine.
  const bool is_near = readers_ || shape_.is_local;
  std::vector<Range> blocks = blocks_of(locate(buckets), records_.records_per_block(), is_near);
  if (blocks.empty()) return;
  // If all readers began with the first run, they would all wait for the same replicas.
  std::ranges::rotate(blocks, blocks.begin() + mix(buckets.begin) % blocks.size());
  blocks.resize(std::min(blocks.size(), most_blocks));
  records_.prefetch(blocks);
}

void Runs::read(Range buckets, std::span<std::byte> into) const {
  records_.get_scattered(locate(buckets), into);
}

void Runs::read_part(std::uint64_t bucket, Range part, std::span<std::byte> into) const {
  std::vector<Range> wanted;
  std::uint64_t passed = 0;
  for_each_piece({bucket, bucket + 1}, [&](std::uint64_t, Range piece) {
    const std::uint64_t begin = std::max(part.begin, passed);
    const std::uint64_t end = std::min(part.end, passed + piece.size());
    if (begin < end) wanted.push_back({piece.begin + begin - passed, piece.begin + end - passed});
    passed += piece.size();
  });
  records_.get_scattered(wanted, into);
}

void Runs::discard_read(Phase& phase, int index, const PhaseOf& phase_of) const {
  const Items runs{shape_.runs,
                   [&](std::uint64_t run) { return records_.home_of(run * run_stride_); }};
  const std::uint64_t block =
      records_.is_derived() ? records_.records_per_extent() : records_.records_per_block();
  phase.for_each(runs, [&](std::uint64_t run) {
    const std::uint64_t start = run * run_stride_;
    std::vector<int> last_reader(run_stride_ / block, -1);
    directory_.for_each_piece({run, run + 1}, [&](std::uint64_t bucket, Range piece) {
      const int reader = phase_of(bucket);
      for (auto i = (piece.begin - start) / block; i <= (piece.end - 1 - start) / block; ++i) {
        last_reader[i] = std::max(last_reader[i], reader);
      }
    });
    for (std::size_t end = 0; end < last_reader.size();) {
      const std::size_t begin = end;
      while (end < last_reader.size() && last_reader[end] == last_reader[begin]) ++end;
      if (last_reader[begin] == index) {
        records_.discard({start + begin * block, start + end * block});
      }
    }
  });
}

void Runs::drop() const {
  std::ranges::for_each(arrays(), &RawArray::drop);
  if (readers_) readers_->drop();
}

std::vector<RawArray> Runs::arrays() const {
  std::vector<RawArray> all;
  for (const Runs* level = this; level != nullptr; level = level->index_.get()) {
    all.insert(all.end(), {level->records_, level->directory_.array()});
  }
  return all;
}

std::uint64_t even_run_records(std::uint64_t records, std::uint64_t shares, std::uint64_t most,
                               std::uint64_t block_records) {
  const std::uint64_t share = std::max<std::uint64_t>(1, ceil_div(records, shares));
  const std::uint64_t extent_records = kExtentBlocks * block_records;
  const std::uint64_t unit =
      std::min(share, most) >= 8 * extent_records ? extent_records : block_records;
  const std::uint64_t units = ceil_div(share, unit);
  const std::uint64_t rounds = ceil_div(units, std::max<std::uint64_t>(1, most / unit));
  return ceil_div(units, rounds) * unit;
}

}  // namespace epocharray::dataflow
