#include "trees/files/input.h"

#include <fmt/format.h>

#include "dataflow/tables/annotations.h"
#include "dataflow/tables/chunk_grid.h"
#include "dataflow/tables/dtype.h"
#include "trees/files/saved_tree.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kReadAheadBlocks = 32;

class ArrayReader : public TableReader {
 public:
  ArrayReader(const Job& job, const RawArray& array, const std::string& type = "")
      : array_(array), grid_(ChunkGrid::of(array.info())) {
    origin = fmt::format("array '{}'", array.name());
    columns = columns_of_record(array.info().type, array.info().record_bytes);
    decode_annotations(job.attribute(annotations_attribute(array.name())).value_or(""), *this);
    if (!type.empty()) see_as(columns_of_record(type, array.info().record_bytes));
    records_per_row_ = row_bytes(columns) / array.info().record_bytes;
    rows = array.size() / records_per_row_;
    drop_stale_kinds(*this);
    this->array = array.name();
  }
  void read(const Wanted&, std::uint64_t first_row, std::span<std::byte> into) const override {
    if (grid_)
      return read_chunks({{first_row, first_row + into.size() / row_bytes(columns)}}, into);
    // Callers read a few blocks at a time, and usually go on from there.
    const std::uint64_t first = first_row * records_per_row_;
    const std::uint64_t end = first + kReadAheadBlocks * array_.records_per_block();
    array_.prefetch({first, std::min(end, array_.size())});
    array_.get(first, into);
  }
  void pick(const Wanted&, std::span<const std::uint64_t> picked,
            std::span<std::byte> into) const override {
    std::vector<Range> ranges;
    const std::uint64_t step = grid_ ? 1 : records_per_row_;
    for (const std::uint64_t row : picked) ranges.push_back({row * step, (row + 1) * step});
    if (grid_) return read_chunks(std::move(ranges), into);
    array_.get_scattered(ranges, into);
  }

 private:
  void see_as(Columns others) {
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const Column& column = columns[index];
      const std::optional<std::size_t> same = find_column(others, column.name);
      if (same && others[*same].type == column.type && others[*same].shape == column.shape &&
          offset_of(others, *same) == offset_of(columns, index)) {
        others[*same].unit = column.unit;
        others[*same].null = column.null;
        others[*same].needs_unit = column.needs_unit;
      } else if (!column.unit.empty() || column.null) {
        throw UsageError(fmt::format(
            "{}: the dtype that it was opened with would lose the unit or null value of '{}'",
            origin, column.name));
      }
    }
    columns = std::move(others);
  }

  void read_chunks(std::vector<Range> wanted_rows, std::span<std::byte> into) const {
    grid_->read(grid_->select_rows(std::move(wanted_rows)), into.data(),
                std::bind_front(&RawArray::get_scattered, &array_));
  }

  RawArray array_;
  std::optional<ChunkGrid> grid_;
  std::uint64_t records_per_row_;
};

/// A row that is wider than a block may straddle two chunks, and is then read for both.
void copy_chunk(Phase& phase, const TableReader& table, const PointDecoder* decoder,
                const RawArray& array, Range chunk) {
  const std::uint64_t bytes = row_bytes(table.columns), record_bytes = array.info().record_bytes;
  const Range rows{chunk.begin * record_bytes / bytes, ceil_div(chunk.end * record_bytes, bytes)};
  array.prefetch(chunk, Intent::overwrite);
  std::vector<std::byte> buffer(rows.size() * bytes);
  table.read_all(rows.begin, buffer);
  array.put(chunk.begin, std::span(buffer).subspan(chunk.begin * record_bytes - rows.begin * bytes,
                                                   chunk.size() * record_bytes));
  if (decoder == nullptr) return;
  std::vector<Point> points;
  for (std::uint64_t done = 0; done < rows.size(); done += points.size()) {
    points.resize(std::min(array.records_per_block(), rows.size() - done));
    decoder->decode(rows.begin + done, std::span(buffer).subspan(done * bytes), points);
    if (report_unusable(phase, rows.begin + done, points)) return;
  }
}

}  // namespace

std::shared_ptr<const TableReader> table_of(Job& job, const RawArray& array,
                                            const std::string& type) {
  const std::string rows = array_with_rows(job, array.name());
  if (rows == array.name()) return std::make_shared<ArrayReader>(job, array, type);
  const auto table = std::make_shared<ArrayReader>(job, job.open(rows));
  table->origin = fmt::format("tree '{}'", array.name());
  table->array = array.name();  // Its rows go when that is replaced.
  return table;
}

std::shared_ptr<const TableReader> table_to_export(Job& job, const RawArray& array,
                                                   const std::string& type) {
  const std::optional<TreeRecipe> recipe = saved_recipe(job, array.name());
  const auto table = table_of(job, array, type);
  return recipe ? described_by(*recipe, table) : table;
}

RawArray create_table_array(Job& job, Phase& phase, const std::string& name, std::uint64_t rows,
                            const Columns& columns, const TableHeader& header) {
  phase.set_attribute(annotations_attribute(name), encode_annotations(header, columns));
  return job.array(array_for(job, name, rows, columns));
}

std::shared_ptr<const TableReader> open_table(Job& job, const std::string& name_or_path,
                                              const std::vector<std::string>& key_columns,
                                              bool keeps_empty_rows) {
  if (job.exists(name_or_path)) return table_of(job, job.open(name_or_path, kAnyLayout));
  return open_file(job, name_or_path, key_columns, keeps_empty_rows);
}

ArrayInfo array_for(const Job& job, const std::string& name, std::uint64_t rows,
                    const Columns& columns) {
  const std::uint64_t bytes = row_bytes(columns);
  const std::uint64_t record_bytes =
      bytes > job.block_bytes() && is_plain(columns) ? columns[0].element_bytes() : bytes;
  if (record_bytes > job.block_bytes()) {
    throw UsageError(fmt::format(
        "array '{}': rows of {} bytes don't fit in a block; take fewer columns, or larger blocks",
        name, bytes));
  }
  return {name, rows * (bytes / record_bytes), static_cast<std::uint32_t>(record_bytes),
          record_type_of(columns)};
}

RawArray import_table(Job& job, const std::string& name,
                      const std::shared_ptr<const TableReader>& table, bool check) {
  if (job.exists(name)) throw UsageError(fmt::format("the store has an array '{}' already", name));
  std::optional<PointDecoder> decoder;
  if (check && PointDecoder::holds_points(table->columns))
    decoder.emplace(table, ColumnChoice(), PointDecoder::Dynamics::ignored);
  const ArrayInfo info = array_for(job, name, table->rows, table->columns);
  declare_task(job, fmt::format("an import of {} as {}", table->origin, info.type));

  // One phase creates the array and fills it, so that the commit is what makes it all or nothing.
  const Results results = job.phase("import " + name, [&](Phase& phase) {
    const RawArray array =
        create_table_array(job, phase, name, table->rows, table->columns, table->header);
    phase.for_each(phase.large_chunks(array), [&](Range chunk) {
      copy_chunk(phase, *table, decoder ? &*decoder : nullptr, array, chunk);
    });
    table->check_unchanged();
  });
  throw_if_unusable({{results}}, table->origin, [&] { job.open(name).drop(); });
  return job.open(name);
}

std::string describe_doubtful_lines(const TableReader& table) {
  std::vector<std::string> parts;
  for (const Column& column : table.columns) {
    if (!table.text_among_numbers.contains(column.name)) continue;
    parts.push_back(fmt::format("'{}' is text, since {} has no number there", column.name,
                                table.first_text.at(column.name)));
  }
  if (!table.place_of_doubtful_names.empty()) {
    parts.push_back(table.place_of_doubtful_names +
                    " was taken for names, but may be a row with missing values. If it is a row, "
                    "put a line of names above it. If not, put the names in quotes");
  }
  if (table.header.has_unread_names) {
    parts.push_back(fmt::format(
        "the columns of {} are only numbered, since it has no line that alone may be their names. "
        "To name them, put such a line, without #, straight above the rows",
        table.origin));
  }
  if (table.last_empty_rows > 0) {
    parts.push_back(
        fmt::format("lines of separators alone that were left out at the end of {1}: {0}",
                    table.last_empty_rows, table.origin));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

bool replace_array(Job& job, const std::string& name, const TableReader& table, bool is_wanted) {
  const Results results = job.phase("replace " + name, [&](Phase& phase) {
    if (!is_wanted) return phase.max("skipped", 1);
    if (job.exists(name)) drop_with_parts(job, name);
    const RawArray array =
        create_table_array(job, phase, name, table.rows, table.columns, table.header);
    phase.for_each(phase.large_chunks(array),
                   [&](Range chunk) { copy_chunk(phase, table, nullptr, array, chunk); });
  });
  return results.integer("skipped") == 0;
}

}  // namespace epocharray::trees
