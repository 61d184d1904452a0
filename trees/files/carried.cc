#include "trees/files/carried.h"

#include <fmt/format.h>

#include <cstring>

#include "base/check.h"
#include "dataflow/formats/file_writer.h"
#include "dataflow/tables/chunk_grid.h"
#include "trees/files/input.h"
#include "trees/files/row_lookup.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kPointsPerRead = 1 << 12, kReadsAhead = 8;

class NotingReader : public StoredTreeReader {
 public:
  NotingReader(const Tree& tree, NeighbourValues& values)
      : StoredTreeReader(tree, /*with_summaries=*/false), values_(values) {}

  std::span<const SourcePoint> read_sources(const Node& leaf) override {
    values_.include(leaf.points);
    return StoredTreeReader::read_sources(leaf);
  }

 private:
  NeighbourValues& values_;
};

/// Calls `visit(index, point)` for each of these points of the tree, in order.
void for_each_source(const Tree& tree, Range points, const auto& visit) {
  const Array<SourcePoint>& sources = tree.points.sources();
  for (std::uint64_t index = points.begin; index < points.end;) {
    const Checkout<const SourcePoint> some =
        sources.read({index, std::min(points.end, sources.block_of(index).end)});
    for (const SourcePoint& point : some) visit(index++, point);
  }
}

void read_ids(const Tree& tree, Range points, std::span<std::uint64_t> ids) {
  const std::uint64_t ahead = points.end + kReadsAhead * kPointsPerRead;
  tree.points.sources().prefetch({points.begin, std::min(ahead, tree.layout.points)});
  for_each_source(tree, points, [&](std::uint64_t index, const SourcePoint& point) {
    ids[index - points.begin] = point.id;
  });
}

void merge(std::vector<Range>& ranges) {
  std::ranges::sort(ranges, {}, &Range::begin);
  std::vector<Range> merged;
  for (const Range range : ranges) {
    if (merged.empty() || range.begin > merged.back().end) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  ranges = std::move(merged);
}

}  // namespace

RawArray carry(Job& job, const std::string& name, const Tree& tree, const TableReader& table) {
  const std::uint64_t points = tree.layout.points, bytes = row_bytes(table.columns);
  RowLookup lookup(job, name + ".lookup", table, tree.layout,
                   {.places = points, .rows_at = std::bind_front(read_ids, std::cref(tree))});
  job.phase("create " + name, [&](Phase& phase) {
    if (job.exists(name)) job.open(name, kAnyLayout).drop();
    create_table_array(job, phase, name, points, table.columns, {});
  });
  RawArray carried = job.open(name);
  const Chunks buckets = carried.chunks(lookup.bucket_places());
  const auto body = [&](Phase&, std::uint64_t bucket) {
    const RowLookup::Values values = lookup.read(bucket);
    std::vector<std::byte> rows;
    for (Range left = buckets[bucket]; !left.empty(); left.begin += rows.size() / bytes) {
      rows.resize(std::min(left.size(), FileWriter::rows_per_write(bytes)) * bytes);
      for (std::uint64_t at = 0, place = left.begin; at < rows.size(); at += bytes)
        std::memcpy(&rows[at], values[place++], bytes);
      carried.put(left.begin, rows);
    }
  };
  run_pass(job, {.name = "carry the columns",
                 .schedule = Schedule::even(ceil_div(points, lookup.bucket_places()),
                                            tree.layout.shards, 1),
                 .body = body});
  lookup.drop();
  return carried;
}

void write_by_row(Job& job, const Tree& tree, const TableReader& table, const Destination& output) {
  const Layout& layout = tree.layout;
  if (table.rows < layout.points || table.rows > layout.rows()) {
    throw UsageError(fmt::format("{}: it has {} rows, but the tree has {} points", table.origin,
                                 table.rows, layout.points));
  }
  check_keeps_input(output, table);
  RowLookup::check_fits(job, table);
  const OutputTable written(job, output, layout.rows(), table.columns);
  const auto bytes = std::uint32_t(row_bytes(table.columns));
  RowShuffle by_row(job, "_by_row.results", tree, bytes);
  const auto body = [&](Phase& phase, std::uint64_t item) {
    std::vector<std::uint64_t> ids;
    std::vector<std::byte> rows;
    for (Range left = layout.item(item); !left.empty(); left.begin += ids.size()) {
      ids.resize(std::min({left.size(), kPointsPerRead, FileWriter::rows_per_write(bytes)}));
      rows.resize(ids.size() * bytes);
      read_ids(tree, {left.begin, left.begin + ids.size()}, ids);
      table.read_all(left.begin, rows);
      by_row.add(phase, left.begin, ids, rows);
    }
  };
  by_row.finish(run_pass(job, {.name = "send the results to their rows",
                               .schedule = Schedule::even(layout.items(), layout.shards, 1),
                               .body = body}));
  written.write_rows(by_row, [&](const std::byte* record, std::byte* row) {
    std::memcpy(row, record + sizeof(Point::id), bytes);
  });
}

std::unique_ptr<TreeReader> NeighbourValues::reader() {
  return std::make_unique<NotingReader>(tree_, *this);
}

std::vector<std::uint64_t> NeighbourValues::locate() {
  merge(ranges_);
  std::vector<std::uint64_t> indices(slots_.size());
  in_order_.clear();
  for (const Range range : ranges_) {
    for_each_source(tree_, range, [&](std::uint64_t index, const SourcePoint& point) {
      const auto found = slots_.find(std::uint64_t{point.id});
      if (found == slots_.end()) return;
      indices[found->second] = index;
      in_order_.push_back(found->second);
    });
  }
  EA_CHECK(in_order_.size() == slots_.size());
  return indices;
}

// Whole blocks are fetched, since the next batches will want the rest of them.
std::vector<std::byte> NeighbourValues::fetch(const RawArray& values,
                                              std::span<const std::uint64_t> indices) const {
  std::vector<Range> blocks;
  for (const std::uint32_t slot : in_order_) {
    if (blocks.empty() || indices[slot] >= blocks.back().end)
      blocks.push_back(values.block_of(indices[slot]));
  }
  values.prefetch(blocks);
  const std::uint64_t bytes = values.info().record_bytes;
  std::vector<std::byte> fetched(indices.size() * bytes);
  auto slot = in_order_.begin();
  for (const Range block : blocks) {
    const Checkout<const std::byte> records = values.read(block);
    for (; slot != in_order_.end() && indices[*slot] < block.end; ++slot)
      std::memcpy(&fetched[*slot * bytes], &records[(indices[*slot] - block.begin) * bytes], bytes);
  }
  return fetched;
}

}  // namespace epocharray::trees
