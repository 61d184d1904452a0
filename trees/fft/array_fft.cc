#include "trees/fft/array_fft.h"

#include <fmt/format.h>

#include "dataflow/tables/chunk_grid.h"
#include "dataflow/tables/dtype.h"
#include "dataflow/tables/numbers.h"
#include "trees/fft/grid_output.h"
#include "trees/fft/transform.h"

namespace epocharray::trees::fft {
namespace {

/// Reads an array of numbers into tiles that have whole lines.
class NumberReader {
 public:
  NumberReader(const RawArray& array, const std::string& type);

  const std::vector<std::uint64_t>& shape() const { return shape_; }
  Index3 lengths() const {
    return {shape_.size() > 1 ? shape_[0] : 1, shape_.size() > 2 ? shape_[1] : 1, shape_.back()};
  }
  bool is_complex() const { return parts_ == 2; }
  /// Fills the first field with the numbers times `factor`: as real lines, or as complex ones.
  void read(const Grid& grid, const Tile& tile, bool as_real, double factor) const;

 private:
  /// The run's numbers, somewhere in `room`.
  const std::byte* fetch(const Region& run, std::vector<std::byte>& room) const;

  RawArray array_;
  std::optional<ChunkGrid> chunks_;
  std::vector<std::uint64_t> shape_;
  std::uint64_t element_bytes_ = 0, parts_ = 1;
  double (*load_)(const std::byte*) = nullptr;  // A real number, or a part of a complex one.
};

NumberReader::NumberReader(const RawArray& array, const std::string& type)
    : array_(array), chunks_(ChunkGrid::of(array.info())) {
  const ArrayInfo& info = array.info();
  const Columns columns = columns_of_record(type.empty() ? info.type : type, info.record_bytes);
  const Column& column = columns.front();
  element_bytes_ = column.element_bytes();
  if (column.type[1] == 'c') parts_ = 2;
  load_ = for_number_type(
      is_complex() ? fmt::format("{}f{}", column.type[0], element_bytes_ / 2) : column.type,
      []<class Type>(Type) {
        return +[](const std::byte* from) { return static_cast<double>(Type::load(from)); };
      });
  shape_ = column.shape;
  shape_.insert(shape_.begin(), array.size() * info.record_bytes / row_bytes(columns));
  if (!is_plain(columns) || load_ == nullptr) {
    throw UsageError(fmt::format(
        "array '{}' holds {}, but a transform needs integers, or real or complex numbers of single "
        "or double precision",
        info.name, record_type_of(columns)));
  }
  if (shape_.size() > 3 || shape_[0] == 0) {
    throw UsageError(fmt::format(
        "array '{}' has the shape {}, but a transform needs one to three axes, none of them empty",
        info.name, spell_shape(shape_)));
  }
}

const std::byte* NumberReader::fetch(const Region& run, std::vector<std::byte>& room) const {
  const auto [nx, ny, nz] = lengths();
  const std::uint64_t line_bytes = nz * element_bytes_;
  const std::uint64_t bytes = run.size[0] * run.size[1] * line_bytes;
  if (chunks_) {
    const auto axis = [](Range indices, std::uint64_t stride_bytes) {
      return ChunkGrid::Axis{{indices}, static_cast<std::int64_t>(stride_bytes)};
    };
    ChunkGrid::Selection selection;
    if (shape_.size() > 1)
      selection.push_back(axis({run.first[0], run.end(0)}, run.size[1] * line_bytes));
    if (shape_.size() > 2) selection.push_back(axis({run.first[1], run.end(1)}, line_bytes));
    selection.push_back(axis({0, nz}, element_bytes_));
    room.resize(bytes);
    chunks_->read(selection, room.data(), std::bind_front(&RawArray::get_scattered, &array_));
    return room.data();
  }
  const std::uint64_t offset = (run.first[0] * ny + run.first[1]) * line_bytes;
  const std::uint64_t record_bytes = array_.info().record_bytes;
  const Range records{offset / record_bytes, ceil_div(offset + bytes, record_bytes)};
  room.resize(records.size() * record_bytes);
  array_.get_scattered({&records, 1}, room);
  return &room[offset % record_bytes];
}

void NumberReader::read(const Grid& grid, const Tile& tile, bool as_real, double factor) const {
  const auto [nx, ny, nz] = lengths();
  const std::uint64_t numbers = nz * parts_, step = as_real || is_complex() ? 1 : 2;
  std::ranges::fill(tile.field(0), 0);
  std::vector<std::byte> room;
  for_each_run(tile, ny, grid.buffer().size() / nz, [&](const Region& run) {
    const std::byte* next = fetch(run, room);
    double* line = tile.real_line(0, run.first[0], run.first[1]).data();
    for (std::uint64_t left = run.size[0] * run.size[1]; left > 0; --left) {
      for (std::uint64_t i = 0; i < numbers; ++i, next += element_bytes_ / parts_)
        line[i * step] = load_(next) * factor;
      line += 2 * tile.size[2];
    }
  });
}

/// The length of the last axis in space.
std::uint64_t last_length(const FftTask& task, const NumberReader& input) {
  const std::uint64_t given = input.shape().back();
  if (!task.is_real || !task.is_inverse) {
    if (task.length) throw UsageError("a length is only for the inverse of a real transform");
    if (task.is_real && input.is_complex())
      throw UsageError(
          fmt::format("array '{}' is complex, so it has no real transform", task.input));
    return given;
  }
  const std::uint64_t length = task.length.value_or(2 * given - 2);
  if (length > 0 && length / 2 + 1 == given) return length;
  throw UsageError(fmt::format(
      "array '{}' has {} waves along its last axis, which don't belong to a length of {}",
      task.input, given, length));
}

}  // namespace

// The input and the output both go in the tiles of space, which have whole lines. So the waves are
// carried to those tiles, or from them, by one more exchange.
void run_fft(Job& job, const FftTask& task) {
  if (task.output == task.input)
    throw UsageError(task.output + ": the output would replace this input; give another --output");
  const NumberReader input(job.open(task.input, kAnyLayout), task.type);
  Index3 lengths = input.lengths();
  lengths[2] = last_length(task, input);
  declare_task(job, fmt::format("the {}{}transform of '{}' into '{}' ({})",
                                task.is_inverse ? "inverse " : "", task.is_real ? "real " : "",
                                task.input, task.output, fmt::join(lengths, " x ")));
  const Grid grid(job, "_fft", {lengths, task.is_real});
  const auto carry = [&](auto& first, const auto& make_second) {
    grid.for_each_tile("read " + task.input, Domain::space, [&](Phase&, std::uint64_t item) {
      const Tile tile = grid.tile(Domain::space, item);
      input.read(grid, tile, task.is_real && !task.is_inverse,
                 task.is_inverse ? 1.0 / Region{.size = lengths}.cells() : 1);
      first.put(item, tile);
    });
    if constexpr (requires { first.finish(); }) first.finish();
    auto second = make_second();
    grid.for_each_tile("transform " + task.input, Domain::waves,
                       [&](Phase&, std::uint64_t item) { second.put(item, first.get(item)); });
    first.drop();
    if constexpr (requires { second.finish(); }) second.finish();
    const bool is_real = task.is_real && task.is_inverse;
    Column column{"", is_real ? "<f8" : "<c16", {input.shape().begin() + 1, input.shape().end()}};
    if (!column.shape.empty())
      column.shape.back() = is_real ? lengths[2] : grid.tiling(Domain::space).lengths()[2];
    write_grid(grid, {task.output, true}, column, {},
               [&](std::uint64_t item) { return second.get(item); });
    second.drop();
  };
  if (task.is_inverse) {
    Exchange to_waves(grid, "_fft.moved", Domain::space, Domain::waves, 1);
    carry(to_waves, [&] { return Transform(grid, "_fft", Domain::waves); });
  } else {
    Transform forward(grid, "_fft", Domain::space);
    carry(forward, [&] { return Exchange(grid, "_fft.moved", Domain::waves, Domain::space, 1); });
  }
}

}  // namespace epocharray::trees::fft
