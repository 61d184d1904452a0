#include "trees/mesh/deposit.h"

#include <bit>
#include <cmath>

#include "base/check.h"
#include "dataflow/shuffle/runs.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees::mesh {
namespace {

using fft::Domain;

/// The weights are summed in batches of these rows, so their sums don't depend on the items.
constexpr std::uint64_t kBatchRows = 1 << 12;
constexpr std::uint64_t kItemsPerThread = 2;
/// Smaller items would only make more pieces for the tiles to fetch.
constexpr std::uint64_t kLeastItemRows = 1 << 15;
/// The integers of all cells together stay below two to this power, and one more.
constexpr int kSumBits = 61;
constexpr char kSums[] = "weights", kPoints[] = "points";

/// A point travels to a tile as a word for each axis, and then its weight's bits, unless all
/// weights are equal. Those words have its place in cells, in fixed point, and above that a third
/// of the tile's number.
using Word = std::uint64_t;
constexpr int kFractionBits = 40, kPlaceBits = 57, kTileBits = 64 - kPlaceBits;
constexpr Word kCell = Word{1} << kFractionBits, kHalfCell = kCell / 2;
constexpr Word kPlaceMask = (Word{1} << kPlaceBits) - 1;

std::size_t words_for(const std::optional<double>& common_weight) { return common_weight ? 3 : 4; }

/// A stencil reaches one cell below an axis, and up to three beyond it. So tables about cells have
/// this many more entries, and *slot* s of a table is about cell s - 1.
constexpr std::uint64_t kExtraSlots = 5;

/// The integer part is the stencil's first slot, and the fraction decides the shares.
Word in_slots(Word place, int width) { return place + (3 - width) * kHalfCell; }

std::uint64_t cell_of(std::uint64_t slot, std::uint64_t length) {
  return (slot + length - 1) % length;
}

template <int kWidth>
std::array<double, kWidth> shares_at(double fraction) {
  if constexpr (kWidth == 1) {
    return {1};
  } else if constexpr (kWidth == 2) {
    return {1 - fraction, fraction};
  } else {
    const double low = (1 - fraction) * (1 - fraction) / 2, high = fraction * fraction / 2;
    return {low, 1 - low - high, high};
  }
}

/// Makes a record of a point for each tile that it touches.
class Sender {
 public:
  Sender(const fft::Grid& grid, const Assignment& assignment, const Space& space)
      : assignment_(assignment),
        space_(space),
        lengths_(grid.shape().lengths),
        width_(static_cast<int>(assignment.scheme)),
        last_shift_(assignment.is_interlaced ? kHalfCell : 0) {
    const fft::Tiling& tiling = grid.tiling(Domain::space);
    EA_CHECK(tiling.count() <= Word{1} << 3 * kTileBits);
    EA_CHECK(std::ranges::max(lengths_) <= kPlaceMask / kCell);
    for (int axis = 0; axis < 3; ++axis)
      places_per_length_[axis] =
          static_cast<double>(lengths_[axis] * kCell) / space.length(assignment.axes[axis]);
    for (const int axis : {0, 1}) {
      const std::uint64_t step = axis == 0 ? tiling.parts(1) : 1;
      for (std::uint64_t slot = 0; slot < lengths_[axis] + kExtraSlots; ++slot)
        tile_terms_[axis].push_back(step * tiling.part_of(axis, cell_of(slot, lengths_[axis])));
      const std::uint64_t narrowest = lengths_[axis] / tiling.parts(axis);
      const std::uint64_t borders = width_ - (assignment.is_interlaced ? 0 : 1);
      most_copies_ *= std::min(tiling.parts(axis), 1 + ceil_div(borders, narrowest));
    }
  }

  std::uint64_t most_copies() const { return most_copies_; }

  /// Moves the point by its velocity. A bad row gets a position of NaN.
  void shift(Point& point) const {
    for (int axis = 0; axis < 3; ++axis)
      point.position[axis] += point.velocity[axis] * assignment_.shift_per_velocity[axis];
    if (std::isnan(point.mass)) point.position[0] = NAN;
  }

  void add(const Point& point, std::size_t words, std::vector<Word>& records) const {
    const Position position = space_.wrap(point.position);
    std::array<Word, 3> place{};
    for (int axis = 0; axis < 3; ++axis) {
      const double scaled = position[assignment_.axes[axis]] * places_per_length_[axis];
      place[axis] = lengths_[axis] == 1 ? kHalfCell : std::llrint(scaled);
    }
    for_each_term(0, place[0], [&](std::uint32_t first) {
      for_each_term(1, place[1], [&](std::uint32_t second) {
        const Word tile = first + second;
        for (int axis = 0; axis < 3; ++axis)
          records.push_back(place[axis] | tile >> axis * kTileBits << kPlaceBits);
        if (words > 3) records.push_back(point.user);
      });
    });
  }

 private:
  /// Visits the axis's term in the number of each tile that is touched, once.
  void for_each_term(int axis, Word place, const auto& visit) const {
    const std::uint32_t* const terms = tile_terms_[axis].data();
    const std::uint64_t first = in_slots(place, width_) / kCell;
    const std::uint64_t end = in_slots(place + last_shift_, width_) / kCell + width_;
    visit(terms[first]);
    for (std::uint64_t slot = first + 1; slot < end; ++slot) {
      if (terms[slot] != terms[slot - 1] && terms[slot] != terms[first]) visit(terms[slot]);
    }
  }

  const Assignment& assignment_;
  Space space_;
  fft::Index3 lengths_;
  Position places_per_length_{};
  int width_;
  Word last_shift_;
  std::vector<std::uint32_t> tile_terms_[2];  // By slot.
  std::uint64_t most_copies_ = 1;
};

/// Adds shares to the cells of a tile. Until `finish`, each double there holds an integer's bits.
class Adder {
 public:
  Adder(const fft::Tile& tile, const fft::Index3& lengths, double all_weight,
        std::optional<double> common_weight)
      : common_weight_(common_weight),
        exponent_(std::isnormal(all_weight) ? std::max(std::ilogb(all_weight) - kSumBits, -1000)
                                            : -1000) {
    const fft::Index3 strides{2 * tile.size[1] * tile.size[2], 2 * tile.size[2], 1};
    for (int axis = 0; axis < 3; ++axis) {
      for (std::uint64_t slot = 0; slot < lengths[axis] + kExtraSlots; ++slot) {
        const std::uint64_t cell = cell_of(slot, lengths[axis]) - tile.first[axis];
        offsets_[axis].push_back(axis == 2 || cell < tile.size[axis] ? cell * strides[axis]
                                                                     : kOutside);
      }
    }
  }

  template <int kWidth>
  void add(std::span<const Word> records, Word shift, double* cells) const {
    const double per_unit = std::ldexp(1.0, -exponent_);
    const std::size_t words = words_for(common_weight_);
    for (std::size_t i = 0; i < records.size(); i += words) {
      const Stencil later =
          stencil_of<kWidth>(&records[std::min(i + kAhead * words, records.size() - words)], shift);
      for_each_line<kWidth>(later, [&](int, int, std::uint64_t line) {
        __builtin_prefetch(&cells[line + later.offsets[2][0]], 1);
      });
      const Stencil stencil = stencil_of<kWidth>(&records[i], shift);
      const auto along = [&](int axis) { return shares_at<kWidth>(stencil.fractions[axis]); };
      const std::array<double, kWidth> in_x = along(0), in_y = along(1), in_z = along(2);
      const double weight =
          (common_weight_ ? *common_weight_ : std::bit_cast<double>(records[i + 3])) * per_unit;
      for_each_line<kWidth>(stencil, [&](int x, int y, std::uint64_t line) {
        for (int z = 0; z < kWidth; ++z) {
          double& cell = cells[line + stencil.offsets[2][z]];
          cell = std::bit_cast<double>(std::bit_cast<std::int64_t>(cell) +
                                       std::llrint(weight * in_x[x] * in_y[y] * in_z[z]));
        }
      });
    }
  }

  void finish(std::span<double> cells) const {
    const double unit = std::ldexp(1.0, exponent_);
    for (double& cell : cells) cell = static_cast<double>(std::bit_cast<std::int64_t>(cell)) * unit;
  }

 private:
  static constexpr std::uint64_t kOutside = UINT64_MAX;
  /// The cells of a point are fetched so many points before it is added.
  static constexpr std::size_t kAhead = 16;

  struct Stencil {
    const std::uint64_t* offsets[3];
    double fractions[3];
  };

  template <int kWidth>
  [[gnu::always_inline]] Stencil stencil_of(const Word* record, Word shift) const {
    Stencil stencil;
    for (int axis = 0; axis < 3; ++axis) {
      const Word slots = in_slots((record[axis] & kPlaceMask) + shift, kWidth);
      stencil.offsets[axis] = &offsets_[axis][slots / kCell];
      stencil.fractions[axis] =
          static_cast<double>(static_cast<std::int64_t>(slots % kCell)) / kCell;
    }
    return stencil;
  }

  /// Visits the stencil's lines along z that lie in the tile, each with its offset there.
  template <int kWidth>
  [[gnu::always_inline]] static void for_each_line(const Stencil& stencil, const auto& visit) {
    for (int x = 0; x < kWidth; ++x) {
      if (stencil.offsets[0][x] == kOutside) continue;
      for (int y = 0; y < kWidth; ++y) {
        if (stencil.offsets[1][y] != kOutside)
          visit(x, y, stencil.offsets[0][x] + stencil.offsets[1][y]);
      }
    }
  }

  std::optional<double> common_weight_;
  int exponent_;                           // The integers count this power of two.
  std::vector<std::uint64_t> offsets_[3];  // By slot.
};

void route(std::size_t words, std::span<const std::byte> records, std::span<std::uint32_t> tiles) {
  const auto* record = reinterpret_cast<const Word*>(records.data());
  for (std::uint32_t& tile : tiles) {
    tile = 0;
    for (int axis = 0; axis < 3; ++axis) tile |= record[axis] >> kPlaceBits << axis * kTileBits;
    record += words;
  }
}

void send_batch(Phase& phase, const Sender& sender, std::span<const Point> points,
                std::size_t words, std::vector<Word>& records) {
  records.clear();
  WeightSums sums;
  std::uint64_t count = 0;
  for (const Point& point : points) {
    if (!is_usable(point.position)) continue;
    const auto weight = std::bit_cast<double>(point.user);
    sums = {sums.plain + weight, sums.absolute + std::abs(weight), sums.squared + weight * weight};
    ++count;
    sender.add(point, words, records);
  }
  sum_exactly(phase, kSums, std::array{sums.plain, sums.absolute, sums.squared});
  phase.sum(kPoints, count);
}

}  // namespace

Deposit::Deposit(const fft::Grid& grid, const std::string& name, const PointDecoder& input,
                 const Assignment& assignment)
    : grid_(grid), assignment_(assignment), common_weight_(input.common_weight()) {
  const PassResults results = send(name, input);
  try {
    throw_if_unusable(results, input.table().origin, [&] { drop(); });
  } catch (const UnusableRow& error) {
    refuse_row(grid.job(), input, error.row());
  }
  points_ = results.integer(kPoints, Reduce::sum);
  if (input.on_skipped()) input.on_skipped()(input.table().rows - points_);
  if (const std::vector<double> sums = results.exact_sums(kSums); !sums.empty())
    sums_ = {sums[0], sums[1], sums[2]};
  if (!std::isfinite(sums_.squared)) {
    drop();
    throw UsageError(input.table().origin + ": the squares of its weights add up beyond float64");
  }
  by_tile_->finish(grid.job(), results);
}

PassResults Deposit::send(const std::string& name, const PointDecoder& input) {
  const Sender sender(grid_, assignment_, input.space());
  const std::uint64_t rows = input.table().rows;
  const Layout layout = basic_layout(grid_.cluster(), rows);
  const std::size_t words = words_for(common_weight_);
  const auto bytes = static_cast<std::uint32_t>(words * sizeof(Word));
  // An item should make about one run, though some of its points go to several tiles.
  const std::uint64_t fitting = RunBuffer::records_in(layout.thread_bytes, bytes) * 2 / 3;
  const std::uint64_t shares =
      std::clamp<std::uint64_t>(rows / kLeastItemRows, 1, layout.threads() * kItemsPerThread);
  const std::uint64_t item_rows = even_run_records(rows, shares, fitting, kBatchRows);
  const std::uint64_t items = std::max<std::uint64_t>(1, ceil_div(rows, item_rows));
  by_tile_.emplace(
      grid_.job(), layout,
      Shuffle::Shape{name, bytes, items, item_rows * sender.most_copies(),
                     grid_.tiling(Domain::space).count(), std::bind_front(route, words)});
  const auto body = [&](Phase& phase, std::uint64_t item) {
    Shuffle::Writer writer(*by_tile_, phase, item);
    std::vector<Point> points;
    std::vector<Word> records;
    const std::uint64_t end = std::min(rows, (item + 1) * item_rows);
    for (std::uint64_t first = item * item_rows; first < end; first += kBatchRows) {
      points.resize(std::min(kBatchRows, end - first));
      input.read(first, points);
      for (Point& point : points) sender.shift(point);
      if (!input.on_skipped() && report_unusable(phase, first, points)) break;
      send_batch(phase, sender, points, words, records);
      writer.add(std::as_bytes(std::span(records)));
    }
    writer.close();
  };
  return run_pass(grid_.job(), {.name = "load " + name,
                                .schedule = Schedule::even(items, layout.shards, 1),
                                .body = body,
                                .before_sync = [&](Phase&) { input.table().check_unchanged(); }});
}

void Deposit::fill(std::uint64_t item, const fft::Tile& tile, int field) const {
  const int fields = assignment_.is_interlaced ? 2 : 1;
  const std::span cells(reinterpret_cast<double*>(tile.field(field).data()),
                        2 * tile.cells() * fields);
  std::ranges::fill(cells, 0);
  const Adder adder(tile, grid_.shape().lengths, sums_.absolute, common_weight_);
  const auto add = std::array{&Adder::add<1>, &Adder::add<2>,
                              &Adder::add<3>}[static_cast<int>(assignment_.scheme) - 1];
  const std::size_t words = words_for(common_weight_);
  const std::span room(reinterpret_cast<Word*>(grid_.buffer().data()), 2 * grid_.buffer().size());
  for (Range left{0, by_tile_->size_of(item)}; !left.empty();) {
    const Range part{left.begin, std::min(left.end, left.begin + room.size() / words)};
    const std::span<Word> records = room.first(part.size() * words);
    by_tile_->read_part(item, part, std::as_writable_bytes(records));
    left.begin = part.end;
    for (int i = 0; i < fields; ++i)
      (adder.*add)(records, i * kHalfCell, &cells[2 * tile.cells() * i]);
  }
  adder.finish(cells);
}

}  // namespace epocharray::trees::mesh
