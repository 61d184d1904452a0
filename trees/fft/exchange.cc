#include "trees/fft/exchange.h"

#include "dataflow/passes/arrays.h"

namespace epocharray::trees::fft {
namespace {

/// Visits the piece's parts of the tile's lines, in the order in which they are stored.
void for_each_segment(const Tile& tile, const Region& piece, int fields, const auto& visit) {
  for (int field = 0; field < fields; ++field) {
    for (std::uint64_t x = piece.first[0]; x < piece.end(0); ++x) {
      for (std::uint64_t y = piece.first[1]; y < piece.end(1); ++y)
        visit(tile.line(field, x, y).subspan(piece.first[2] - tile.first[2], piece.size[2]));
    }
  }
}

std::uint64_t in_whole_blocks(const Job& job, std::uint64_t values) {
  const std::uint64_t block = job.block_bytes() / sizeof(Complex);
  return ceil_div(values, block) * block;
}

}  // namespace

Exchange::Exchange(const Grid& grid, const std::string& name, Domain from, Domain to, int fields)
    : grid_(&grid),
      from_(from),
      to_(to),
      fields_(fields),
      stride_(in_whole_blocks(grid.job(), grid.tiling(from).most_cells() * fields)),
      array_(fresh_array<Complex>(grid.job(), name, stride_ * grid.tiling(from).count())) {}

/// Counts the cells of the writer's earlier pieces: those at a lower x, then y, then z.
std::uint64_t Exchange::place_of(std::uint64_t writer, const Region& piece) const {
  const Region whole = grid_->tiling(from_)[writer];
  const auto before = [&](int axis) { return piece.first[axis] - whole.first[axis]; };
  const std::uint64_t cells =
      before(0) * whole.size[1] * whole.size[2] +
      piece.size[0] * (before(1) * whole.size[2] + piece.size[1] * before(2));
  return writer * stride_ + cells * fields_;
}

void Exchange::put(std::uint64_t item, const Tile& tile) const {
  std::uint64_t place = item * stride_;
  array_.prefetch({place, place + in_whole_blocks(grid_->job(), tile.cells() * fields_)},
                  Intent::overwrite);
  std::optional<Checkout<Complex>> block;
  std::span<Complex> room;
  const auto append = [&](std::span<const Complex> segment) {
    while (!segment.empty()) {
      if (room.empty()) {
        block.reset();
        block.emplace(array_.overwrite(array_.block_of(place)));
        room = {block->begin(), block->end()};
        place += room.size();
      }
      const std::size_t count = std::min(room.size(), segment.size());
      std::copy_n(segment.begin(), count, room.begin());
      room = room.subspan(count);
      segment = segment.subspan(count);
    }
  };
  grid_->tiling(to_).for_each_overlap(tile, [&](std::uint64_t, const Region& piece) {
    for_each_segment(tile, piece, fields_, append);
  });
}

Tile Exchange::get(std::uint64_t item) const {
  const Tile tile = grid_->tile(to_, item);
  const std::span<Complex> buffer = grid_->buffer();
  std::vector<Range> ranges;
  std::vector<std::span<Complex>> segments;  // Where the ranges' values go.
  std::uint64_t waiting = 0;
  const auto fetch = [&] {
    array_.get_scattered(ranges, buffer.first(std::exchange(waiting, 0)));
    for (const Complex* next = buffer.data(); const std::span<Complex> segment : segments) {
      std::copy_n(next, segment.size(), segment.begin());
      next += segment.size();
    }
    ranges.clear();
    segments.clear();
  };
  grid_->tiling(from_).for_each_overlap(tile, [&](std::uint64_t writer, const Region& piece) {
    std::uint64_t place = place_of(writer, piece);
    for_each_segment(tile, piece, fields_, [&](std::span<Complex> segment) {
      if (waiting + segment.size() > buffer.size()) fetch();
      if (ranges.empty() || ranges.back().end != place) ranges.push_back({place, place});
      ranges.back().end = place += segment.size();
      segments.push_back(segment);
      waiting += segment.size();
    });
  });
  fetch();
  return tile;
}

}  // namespace epocharray::trees::fft
