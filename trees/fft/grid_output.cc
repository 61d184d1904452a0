#include "trees/fft/grid_output.h"

#include <fmt/format.h>

#include <cstring>

#include "dataflow/formats/format.h"
#include "dataflow/tables/annotations.h"
#include "trees/files/input.h"
#include "trees/files/saved_tree.h"

namespace epocharray::trees::fft {
namespace {

/// Takes some of the output's bytes, and the place of the first.
using Sink = std::function<void(std::uint64_t offset, std::span<std::byte> bytes)>;

struct Lines {
  const Grid& grid;
  std::uint64_t bytes;  ///< Of one line, without what is unused at the end of a real one.

  std::uint64_t total_bytes() const {
    return grid.shape().lengths[0] * grid.shape().lengths[1] * bytes;
  }

  /// Packs each run of lines where it lies, since the tile is not needed again.
  void send(const Tile& tile, const Sink& sink) const {
    const std::uint64_t plane_lines = grid.shape().lengths[1];
    const std::uint64_t most_bytes = std::max(grid.buffer().size_bytes(), grid.job().block_bytes());
    for_each_run(tile, plane_lines, most_bytes / bytes, [&](const Region& run) {
      Complex* const first = tile.line(0, run.first[0], run.first[1]).data();
      const std::span packed(reinterpret_cast<std::byte*>(first),
                             run.size[0] * run.size[1] * bytes);
      for (std::uint64_t line = 1; line < run.size[0] * run.size[1]; ++line)
        std::memmove(&packed[line * bytes], first + line * tile.size[2], bytes);
      sink((run.first[0] * plane_lines + run.first[1]) * bytes, packed);
    });
  }
};

/// One phase makes the array and fills it, so its commit is what replaces the old one.
void write_array(const Lines& lines, const std::string& name, Column column,
                 const TableHeader& header, const std::function<Tile(std::uint64_t)>& make_tile) {
  Job& job = lines.grid.job();
  const Tiling& tiling = lines.grid.tiling(Domain::space);
  column.name.clear();
  ArrayInfo info = array_for(job, name, lines.total_bytes() / column.bytes(), {column});
  if (tiling.parts(1) > 1) {  // A record must not lie in two tiles.
    info.record_bytes = column.element_bytes();
    info.size = lines.total_bytes() / info.record_bytes;
  }
  job.phase("replace " + name, [&](Phase& phase) {
    if (job.exists(name)) drop_with_parts(job, name);
    phase.set_attribute(annotations_attribute(name), encode_annotations(header, {column}));
    const RawArray array = job.array(info);
    phase.for_each(tiling.count(), [&](std::uint64_t item) {
      lines.send(make_tile(item), [&](std::uint64_t offset, std::span<std::byte> bytes) {
        array.put(offset / info.record_bytes, bytes);
      });
    });
  });
}

}  // namespace

void check_holds_grid(const Destination& output, const Column& column) {
  if (output.is_array || column.shape.size() < 2 || format_of(output.name).write == nullptr) return;
  throw UsageError(output.name +
                   ": this format can't hold a grid of three dimensions. Give a .h5, .npy or .fits "
                   "file, or --project");
}

void write_grid(const Grid& grid, const Destination& output, const Column& column,
                const TableHeader& header, const std::function<Tile(std::uint64_t)>& make_tile) {
  const std::uint64_t values = column.element_bytes() == sizeof(Complex)
                                   ? grid.tiling(Domain::space).lengths()[2]
                                   : grid.shape().lengths[2];
  const Lines lines{grid, values * column.element_bytes()};
  if (output.is_array) return write_array(lines, output.name, column, header, make_tile);

  // A tile may have only part of a plane. So the file is filled as a table of lines.
  Column line = column;
  line.shape = {values};
  const auto create = [&](const std::string& path) {
    std::vector<Placement> places =
        format_of(output.name).create(path, lines.total_bytes() / column.bytes(), {column}, header);
    for (Placement& place : places) place.stride = lines.bytes;
    return places;
  };
  OutputTable(grid.job(), output, lines.total_bytes() / lines.bytes, {line}, header, std::nullopt,
              create)
      .write(grid.schedule(Domain::space),
             [&](Phase&, std::uint64_t item, const OutputTable::Sink& sink) {
               lines.send(make_tile(item), [&](std::uint64_t offset, std::span<std::byte> bytes) {
                 sink(offset / lines.bytes, bytes);
               });
             });
}

}  // namespace epocharray::trees::fft
