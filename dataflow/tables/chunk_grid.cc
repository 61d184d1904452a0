#include "dataflow/tables/chunk_grid.h"

#include <charconv>
#include <cstring>

namespace epocharray::dataflow {
namespace {

constexpr std::string_view kPrefix = "chunks";
constexpr std::string_view kInfix = " of ";
constexpr std::uint64_t kBatchBytes = 4 << 20;
constexpr std::size_t kBatchRuns = 1 << 15;

/// Elements that are consecutive both among the records and along the selection's last axis.
struct Run {
  std::int64_t memory_offset;
  std::size_t batch_offset;
  std::uint64_t count;
};

struct Batch {
  std::vector<Run> runs;
  std::vector<Range> records;  // Those of the runs, joined where they touch.
  std::vector<std::byte> bytes;
};

/// The numbers of the "(2, 3)" with which `text` begins, if it does.
std::vector<std::uint64_t> leading_shape(std::string_view text) {
  std::vector<std::uint64_t> shape;
  if (!text.starts_with('(')) return shape;
  text = text.substr(0, text.find(')'));
  for (std::size_t at = 1; at < text.size(); at = text.find_first_not_of(", ", at)) {
    std::from_chars(text.data() + at, text.data() + text.size(), shape.emplace_back());
    at = text.find(',', at);
  }
  return shape;
}

/// Calls `copy(memory_offset, batch_offset, bytes)` until it has covered the runs.
void copy_runs(std::span<const Run> runs, std::int64_t stride, auto element_bytes, auto copy) {
  // In a transposed array, neighbouring runs share their cache lines. So this goes in squares.
  constexpr std::size_t kSide = 16;
  for (std::size_t first = 0; first < runs.size(); first += kSide) {
    const auto group = runs.subspan(first, std::min(kSide, runs.size() - first));
    const std::uint64_t longest = std::ranges::max(group, {}, &Run::count).count;
    for (std::uint64_t begin = 0; begin < longest; begin += kSide) {
      for (const Run run : group) {
        for (std::uint64_t i = begin; i < std::min(begin + kSide, run.count); ++i) {
          copy(run.memory_offset + static_cast<std::int64_t>(i) * stride,
               run.batch_offset + i * element_bytes, element_bytes);
        }
      }
    }
  }
}

/// As `copy_runs`, but quicker for runs without gaps and for the commonest elements.
void copy_batch(const Batch& batch, std::int64_t stride, std::size_t element_bytes, auto copy) {
  if (stride == static_cast<std::int64_t>(element_bytes)) {
    for (const Run& run : batch.runs) {
      copy(run.memory_offset, run.batch_offset, run.count * element_bytes);
    }
  } else if (element_bytes == sizeof(double)) {
    copy_runs(batch.runs, stride, std::integral_constant<std::size_t, sizeof(double)>(), copy);
  } else if (element_bytes == sizeof(float)) {
    copy_runs(batch.runs, stride, std::integral_constant<std::size_t, sizeof(float)>(), copy);
  } else {
    copy_runs(batch.runs, stride, element_bytes, copy);
  }
}

}  // namespace

/// Cuts a selection into batches of runs, in the order of the chunks.
class ChunkGrid::Walk {
 public:
  Walk(const ChunkGrid& grid, const Selection& selection, std::function<void(Batch&)> visit)
      : grid_(grid),
        selection_(selection),
        visit_(std::move(visit)),
        // A scatter takes an index of eight bytes for each element.
        most_elements_(kBatchBytes / std::max(grid.element_bytes_, sizeof(std::uint64_t)) +
                       (grid.element_bytes_ > kBatchBytes ? 1 : 0)),
        in_chunk_(selection.size()),
        corner_(selection.size()) {
    if (selection.size() != grid.shape_.size()) throw UsageError("a selection lacks an axis");
    for (std::size_t axis = 0; axis < selection.size(); ++axis) pieces_.push_back(cut(axis));
  }

  void run() {
    visit_chunks(0);
    flush();
  }

 private:
  /// Consecutive indices of one axis, within one chunk.
  struct Piece {
    std::uint64_t chunk_begin;
    Range indices;
    std::int64_t memory_offset;
  };

  std::vector<Piece> cut(std::size_t axis) const {
    std::vector<Piece> pieces;
    const std::uint64_t step = grid_.chunk_[axis];
    std::int64_t offset = 0;
    for (Range rest : selection_[axis].indices) {
      if (rest.end > grid_.shape_[axis]) throw UsageError("a selection is out of bounds");
      while (rest.begin < rest.end) {
        const std::uint64_t inside = rest.begin % step;
        const std::uint64_t count = std::min(rest.size(), step - inside);
        pieces.push_back({rest.begin - inside, {rest.begin, rest.begin + count}, offset});
        offset += static_cast<std::int64_t>(count) * selection_[axis].stride_bytes;
        rest.begin += count;
      }
    }
    std::ranges::stable_sort(pieces, {}, &Piece::chunk_begin);
    return pieces;
  }

  void visit_chunks(std::size_t axis) {
    if (axis == pieces_.size()) {
      chunk_record_ = grid_.record_at(corner_);
      return visit_elements(0, 0, 0);
    }
    for (std::span<const Piece> rest = pieces_[axis]; !rest.empty();) {
      corner_[axis] = rest.front().chunk_begin;
      const auto end = std::ranges::upper_bound(rest, corner_[axis], {}, &Piece::chunk_begin);
      in_chunk_[axis] = {rest.begin(), end};
      rest = {end, rest.end()};
      visit_chunks(axis + 1);
    }
  }

  /// `outer` is the C-order index within the chunk along the axes before this one.
  void visit_elements(std::size_t axis, std::uint64_t outer, std::int64_t memory_offset) {
    const std::uint64_t length = std::min(grid_.chunk_[axis], grid_.shape_[axis] - corner_[axis]);
    for (const Piece& piece : in_chunk_[axis]) {
      const std::uint64_t first = outer * length + (piece.indices.begin - corner_[axis]);
      std::int64_t offset = memory_offset + piece.memory_offset;
      if (axis + 1 == pieces_.size()) {
        add(chunk_record_ + first, piece.indices.size(), offset);
        continue;
      }
      for (std::uint64_t i = 0; i < piece.indices.size(); ++i) {
        visit_elements(axis + 1, first + i, offset);
        offset += selection_[axis].stride_bytes;
      }
    }
  }

  void add(std::uint64_t record, std::uint64_t left, std::int64_t memory_offset) {
    while (left > 0) {
      const std::uint64_t count = std::min(left, most_elements_ - elements_);
      batch_.runs.push_back({memory_offset, elements_ * grid_.element_bytes_, count});
      if (batch_.records.empty() || batch_.records.back().end != record) {
        batch_.records.push_back({record, record});
      }
      record += count;
      batch_.records.back().end = record;
      elements_ += count;
      left -= count;
      memory_offset += static_cast<std::int64_t>(count) * selection_.back().stride_bytes;
      if (elements_ == most_elements_ || batch_.runs.size() == kBatchRuns) flush();
    }
  }

  void flush() {
    if (elements_ == 0) return;
    batch_.bytes.resize(elements_ * grid_.element_bytes_);
    visit_(batch_);
    batch_.runs.clear();
    batch_.records.clear();
    elements_ = 0;
  }

  const ChunkGrid& grid_;
  const Selection& selection_;
  const std::function<void(Batch&)> visit_;
  const std::uint64_t most_elements_;
  std::vector<std::vector<Piece>> pieces_;
  // The chunk that is being visited: its pieces, its first element, and that element's record.
  std::vector<std::span<const Piece>> in_chunk_;
  std::vector<std::uint64_t> corner_;
  std::uint64_t chunk_record_ = 0;
  Batch batch_;
  std::uint64_t elements_ = 0;  // In the batch.
};

std::string row_type_of(std::string_view type) {
  const std::size_t infix = type.find(kInfix);
  if (!type.starts_with(kPrefix) || infix == std::string_view::npos) return std::string(type);
  return std::string(type.substr(infix + kInfix.size()));
}

std::optional<ChunkGrid> ChunkGrid::of(const ArrayInfo& array) {
  if (!array.type.starts_with(kPrefix)) return std::nullopt;
  ChunkGrid grid;
  grid.element_bytes_ = array.record_bytes;
  grid.chunk_ = leading_shape(std::string_view(array.type).substr(kPrefix.size()));
  grid.shape_ = leading_shape(row_type_of(array.type));
  if (grid.chunk_.size() != grid.shape_.size() + 1 || std::ranges::count(grid.chunk_, 0U) > 0 ||
      std::ranges::count(grid.shape_, 0U) > 0) {
    throw UsageError("array '" + array.name + "' has the malformed type " + array.type);
  }
  std::uint64_t rows = array.size;
  for (const std::uint64_t length : grid.shape_) rows /= length;
  grid.shape_.insert(grid.shape_.begin(), rows);
  return grid;
}

std::uint64_t ChunkGrid::record_at(std::span<const std::uint64_t> place) const {
  // Each of these counts elements, in the array that has only the axes so far.
  std::uint64_t before_chunk = 0, within_chunk = 0, chunk_size = 1;
  for (std::size_t axis = 0; axis < shape_.size(); ++axis) {
    const std::uint64_t inside = place[axis] % chunk_[axis], begin = place[axis] - inside;
    const std::uint64_t length = std::min(chunk_[axis], shape_[axis] - begin);
    before_chunk = before_chunk * shape_[axis] + chunk_size * begin;
    within_chunk = within_chunk * length + inside;
    chunk_size *= length;
  }
  return before_chunk + within_chunk;
}

void ChunkGrid::to_records(std::span<std::uint64_t> indices) const {
  std::vector<std::uint64_t> place(shape_.size());
  for (std::uint64_t& index : indices) {
    for (std::size_t axis = shape_.size() - 1; axis > 0; --axis) {
      place[axis] = index % shape_[axis];
      index /= shape_[axis];
    }
    place[0] = index;
    index = record_at(place);
  }
}

ChunkGrid::Selection ChunkGrid::select_rows(std::vector<Range> rows) const {
  Selection selection(shape_.size());
  std::uint64_t stride = element_bytes_;
  for (std::size_t axis = shape_.size(); axis-- > 0; stride *= shape_[axis]) {
    selection[axis] = {{{0, shape_[axis]}}, static_cast<std::int64_t>(stride)};
  }
  selection[0].indices = std::move(rows);
  return selection;
}

void ChunkGrid::read(const Selection& selection, std::byte* into, const Getter& get) const {
  Walk(*this, selection, [&](Batch& batch) {
    get(batch.records, batch.bytes);
    copy_batch(batch, selection.back().stride_bytes, element_bytes_,
               [into, from = batch.bytes.data()](std::int64_t to, std::size_t at, auto bytes) {
                 std::memcpy(into + to, from + at, bytes);
               });
  }).run();
}

void ChunkGrid::visit(const Selection& selection,
                      const std::function<void(std::span<const Range>)>& look) const {
  Walk(*this, selection, [&](Batch& batch) { look(batch.records); }).run();
}

void ChunkGrid::write(const Selection& selection, const std::byte* from, const Putter& put) const {
  Walk(*this, selection, [&](Batch& batch) {
    copy_batch(batch, selection.back().stride_bytes, element_bytes_,
               [from, into = batch.bytes.data()](std::int64_t at, std::size_t to, auto bytes) {
                 std::memcpy(into + to, from + at, bytes);
               });
    put(batch.records, batch.bytes);
  }).run();
}

}  // namespace epocharray::dataflow
