#include "trees/files/joined_rows.h"

#include <fmt/format.h>

#include <cstring>

#include "dataflow/tables/combine.h"
#include "dataflow/tables/dtype.h"
#include "trees/files/row_lookup.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kBytesPerRead = 1 << 20;

/// A table with other units.
class WithUnits : public TableReader {
 public:
  WithUnits(std::shared_ptr<const TableReader> table, const ColumnChoice& chosen)
      : TableReader(*table), table_(std::move(table)) {
    columns = with_chosen_units(*table_, chosen);
  }
  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    table_->read(wanted, first_row, into);
  }
  void check_unchanged() const override { table_->check_unchanged(); }

 private:
  std::shared_ptr<const TableReader> table_;
};

/// Reads rows that are asked for in ascending order, a window at a time.
class Window {
 public:
  Window(const TableReader& table, std::uint64_t end_row)
      : table_(table), bytes_(row_bytes(table.columns)), end_row_(end_row) {}

  std::span<const std::byte> operator[](std::uint64_t row) {
    if (row >= held_.end) {
      held_ = {row, std::min(end_row_, row + kBytesPerRead / bytes_ + 1)};
      rows_.resize(held_.size() * bytes_);
      table_.read_all(row, rows_);
    }
    return std::span(rows_).subspan((row - held_.begin) * bytes_, bytes_);
  }

 private:
  const TableReader& table_;
  std::uint64_t bytes_, end_row_;
  Range held_;
  std::vector<std::byte> rows_;
};

/// The columns with `prefix` before their names. If such a name is `taken`, "input_" follows the
/// prefix. A mask is renamed with its column.
Columns renamed(const Columns& columns, const std::string& prefix, const Columns& taken) {
  Columns result = columns;
  for (Column& column : result) {
    column.name.insert(0, prefix);
    column.needs_unit = false;
  }
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (!find_column(taken, result[i].name)) continue;
    std::string name = result[i].name;
    while (find_column(taken, name) || find_column(result, name)) {
      name.insert(prefix.size(), "input_");
      if (const auto mask = mask_of(columns, columns[i]))
        result[*mask].name.insert(prefix.size(), "input_");
    }
    result[i].name = name;
  }
  return result;
}

/// One row's value of a column whose elements all are that integer.
std::vector<std::byte> filled_with(const Column& column, std::int64_t integer) {
  std::vector<std::byte> value(column.bytes());
  const std::size_t bytes = column.element_bytes();
  for (std::size_t at = 0; at < value.size(); ++at) {
    const std::size_t place = column.type[0] == '>' ? bytes - 1 - at % bytes : at % bytes;
    value[at] = std::byte(integer >> 8 * place);
  }
  return value;
}

/// The least of a signed type, and the greatest of an unsigned one.
std::int64_t usual_null(const Column& column) {
  const std::uint64_t unused_bits = 64 - 8 * column.element_bytes();
  return column.type[1] == 'u' ? std::int64_t(UINT64_MAX >> unused_bits) : INT64_MIN >> unused_bits;
}

}  // namespace

std::shared_ptr<const TableReader> columns_to_keep(const std::shared_ptr<const TableReader>& table,
                                                   const std::vector<std::string>& names,
                                                   const ColumnChoice& chosen) {
  if (names.empty()) return nullptr;
  if (std::ranges::count(names, "") > 0)
    throw UsageError(table->origin + ": a column to keep needs a name");
  auto kept = select_columns(std::make_shared<WithUnits>(table, chosen), names);
  for (const Column& column : kept->columns) {
    if (const auto why = table->unreadable.find(column.name); why != table->unreadable.end())
      throw UsageError(fmt::format("the output can't keep '{}'. {}", why->first, why->second));
  }
  return kept;
}

JoinedRows::JoinedRows(Results results, std::shared_ptr<const TableReader> points,
                       std::shared_ptr<const TableReader> references)
    : results_(std::move(results)), points_(std::move(points)), references_(std::move(references)) {
  if (points_) own_columns_ = renamed(points_->columns, "", results_.columns);
  if (references_) take_references();
}

void JoinedRows::take_references() {
  const Columns& given = references_->columns;
  std::set<std::size_t> masks;
  for (const Column& column : given) {
    if (const auto mask = mask_of(given, column)) masks.insert(*mask);
  }
  for (const Column& column : renamed(given, "reference_", columns()))
    fields_.push_back({column, offset_of(given, fields_.size()), missing_row({column})});
  for (std::size_t i = 0; i < given.size() && results_.may_lack_references; ++i) {
    Field& field = fields_[i];
    const char kind = given[i].type[1];
    if (masks.contains(i) && std::string_view("biu").find(kind) != std::string_view::npos) {
      field.missing = filled_with(field.column, 1);
    } else if (field.column.null || kind == 'M' || kind == 'm') {
      field.missing = filled_with(field.column, field.column.null.value_or(INT64_MIN));
    } else if (mask_of(given, given[i])) {
      continue;
    } else if (kind == 'i' || kind == 'u') {
      field.column.null = usual_null(field.column);
      field.missing = filled_with(field.column, *field.column.null);
      new_nulls_.push_back(i);
    } else if (kind == 'b') {
      use_mask(i);
    }
  }
}

void JoinedRows::find_clashes(const std::byte* value,
                              const std::function<void(std::size_t)>& found) const {
  for (const std::size_t i : new_nulls_) {
    const Field& field = fields_[i];
    const std::size_t bytes = field.element_bytes;
    for (std::size_t at = 0; at < field.missing.size(); at += bytes) {
      const std::byte* const element = value + *field.offset + at;
      if (*element == field.missing[0] && std::memcmp(element, field.missing.data(), bytes) == 0)
        found(i);
    }
  }
}

void JoinedRows::use_mask(std::size_t column) {
  fields_[column].column.null.reset();
  const Column mask{fields_[column].column.name + ".mask", "|b1", fields_[column].column.shape};
  fields_.push_back({mask, std::nullopt, filled_with(mask, 1)});
}

Columns JoinedRows::columns() const {
  Columns all = results_.columns;
  all.insert(all.end(), own_columns_.begin(), own_columns_.end());
  for (const Field& field : fields_) {
    Column& column = all.emplace_back(field.column);
    if (results_.axis) column.shape.insert(column.shape.begin(), *results_.axis);
  }
  return all;
}

std::string JoinedRows::description() const {
  const Columns all = columns();
  std::vector<std::string> names;
  for (const Column& column : std::span(all).subspan(results_.columns.size()))
    names.push_back(column.name);
  return fmt::format("the output also has {}", fmt::join(names, ", "));
}

void JoinedRows::join(std::uint64_t first, std::span<const std::uint64_t> results,
                      const ValueAt& value_at, bool only_matched,
                      std::vector<std::byte>& rows) const {
  const std::uint64_t words = result_words(), count = results.size() / words;
  rows.assign(count * row_bytes(columns()), std::byte{0});  // A new mask starts as 0.
  if (count == 0) return;
  const auto row_of = [&](std::uint64_t i) {
    return results_.row_word ? results[i * words + *results_.row_word] : first + i;
  };
  std::optional<Window> own;
  if (points_) own.emplace(*points_, row_of(count - 1) + 1);
  std::vector<const std::byte*> values(references_ ? references_per_row() : 0);
  std::byte* to = rows.data();
  for (std::uint64_t i = 0; i < count; ++i) {
    const auto result = results.subspan(i * words, words);
    if (only_matched && result[results_.first_reference_word] == RowLookup::kNoRow) continue;
    to = std::ranges::copy(std::as_bytes(result), to).out;
    if (own) to = std::ranges::copy((*own)[row_of(i)], to).out;
    for (std::size_t n = 0; n < values.size(); ++n)
      values[n] = value_at((first + i) * values.size() + n);
    for (const Field& field : fields_) {
      for (const std::byte* value : values) {
        if (value == nullptr || field.offset)
          std::memcpy(to, value ? value + *field.offset : field.missing.data(),
                      field.missing.size());
        to += field.missing.size();
      }
    }
  }
  rows.resize(to - rows.data());
}

void JoinedRows::check_unchanged() const {
  if (points_) points_->check_unchanged();
}

}  // namespace epocharray::trees
