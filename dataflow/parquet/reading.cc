#include <arrow/api.h>
#include <arrow/io/file.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/statistics.h>

#include <cstring>

#include "dataflow/parquet/requests.h"
#include "dataflow/parquet/types.h"

namespace epocharray::parquet_link {
namespace {

using arrow::Array;
using parquet::arrow::FileReader;

constexpr std::int64_t kBufferBytes = 128 << 10;
/// A batch has about this many values, over all of its columns.
constexpr std::int64_t kBatchValues = 1 << 17;

std::unique_ptr<FileReader> open_file(const std::string& path) {
  parquet::ReaderProperties pages;
  pages.enable_buffered_stream();
  pages.set_buffer_size(kBufferBytes);
  pages.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties batches(/*use_threads=*/false);
  batches.set_pre_buffer(false);
  batches.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);  // Nanoseconds would wrap.
  parquet::arrow::FileReaderBuilder builder;
  PARQUET_THROW_NOT_OK(builder.OpenFile(path, /*memory_map=*/false, pages));
  PARQUET_ASSIGN_OR_THROW(auto reader, builder.properties(batches)->Build());
  return reader;
}

/// A field that fits in a row has one column of Parquet's.
int leaf_of(const FileReader& file, int field) {
  const parquet::arrow::SchemaField* inner = &file.manifest().schema_fields.at(field);
  while (!inner->is_leaf()) inner = &inner->children.at(0);
  return inner->column_index;
}

bool may_have_nulls(const FileReader& file, int field) {
  const auto metadata = file.parquet_reader()->metadata();
  const int leaf = leaf_of(file, field);
  if (metadata->schema()->Column(leaf)->max_definition_level() == 0) return false;
  for (int index = 0; index < metadata->num_row_groups(); ++index) {
    const auto group = metadata->RowGroup(index);
    if (group->num_rows() == 0) continue;
    const auto counts = group->ColumnChunk(leaf)->statistics();
    if (!counts || !counts->HasNullCount() || counts->null_count() > 0) return true;
  }
  return false;
}

std::string text_at(const std::shared_ptr<const arrow::KeyValueMetadata>& all, const char* key) {
  return all ? all->Get(key).ValueOr("") : "";
}

/// pandas saves an index of evenly spaced numbers only in its own description.
Json names_of_range_indices(const parquet::FileMetaData& file) {
  const Json pandas = Json::parse(text_at(file.key_value_metadata(), "pandas"), nullptr, false);
  Json names = Json::array();
  if (!pandas.contains("index_columns")) return names;
  for (const Json& index : pandas["index_columns"]) {
    if (index.contains("name") && index["name"].is_string()) names.push_back(index["name"]);
  }
  return names;
}

/// Goes through some columns of one row group, a batch at a time.
class Cursor {
 public:
  /// The batch that has this row, and the row's place in it.
  std::pair<const arrow::RecordBatch&, std::int64_t> seek(const Json& request, std::int64_t row) {
    const Json place{request.at("path"), request.at("group"), request.at("columns")};
    if (place != place_ || row < first_) restart(place);
    while (!batch_ || row >= first_ + batch_->num_rows()) {
      if (batch_) first_ += batch_->num_rows();
      const Json valid = std::exchange(place_, {});
      PARQUET_THROW_NOT_OK(batches_->ReadNext(&batch_));
      if (!batch_) throw std::runtime_error("it has fewer rows than its footer says");
      place_ = valid;
    }
    return {*batch_, row - first_};
  }

 private:
  void restart(const Json& place) {
    const bool is_same_file = !place_.empty() && place_[0] == place[0];
    place_ = {};
    batch_.reset();
    batches_.reset();
    first_ = 0;
    if (!is_same_file) file_ = open_file(place[0]);
    std::vector<int> leaves;
    std::size_t values = 0;
    for (const Values& column : place[2].get<std::vector<Values>>()) {
      leaves.push_back(leaf_of(*file_, column.field));
      values += std::max<std::size_t>(1, elements_from(column, 0));
    }
    file_->set_batch_size(kBatchValues / static_cast<std::int64_t>(values + 1) + 1);
    PARQUET_ASSIGN_OR_THROW(batches_, file_->GetRecordBatchReader({place[1].get<int>()}, leaves));
    place_ = place;
  }

  Json place_;  // Null unless the rest is valid.
  std::unique_ptr<FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  std::shared_ptr<arrow::RecordBatch> batch_;
  std::int64_t first_ = 0;
};

/// Calls `look(column, array, first, count)` for the parts of the request's rows, in order.
void visit_rows(const Json& request, const auto& look) {
  static Cursor cursor;
  std::int64_t row = request.at("first");
  for (const std::int64_t end = row + request.at("count").get<std::int64_t>(); row < end;) {
    const auto [batch, first] = cursor.seek(request, row);
    const std::int64_t count = std::min(end - row, batch.num_rows() - first);
    for (int index = 0; index < batch.num_columns(); ++index)
      look(index, *batch.column(index), first, count);
    row += count;
  }
}

/// Calls `look` with the array as that one of these classes which it is. False if it is none.
template <class... Kinds>
bool as_one_of(const Array& array, const auto& look) {
  const auto as = [&](const auto* typed) { return typed != nullptr && (look(*typed), true); };
  return (as(dynamic_cast<const Kinds*>(&array)) || ...);
}
bool as_text(const Array& array, const auto& look) {
  return as_one_of<arrow::BinaryArray, arrow::LargeBinaryArray, arrow::BinaryViewArray,
                   arrow::FixedSizeBinaryArray>(array, look);
}
bool as_lists(const Array& array, const auto& look) {
  return as_one_of<arrow::ListArray, arrow::LargeListArray, arrow::FixedSizeListArray>(array, look);
}

/// Appends an array's values to `bytes`, in the layout of `column`.
class Unpacker {
 public:
  explicit Unpacker(Values column)
      : column_(std::move(column)), size_(element_bytes(column_)), missing_(size_, '\0') {
    const char kind = column_.type[1];
    // For floats, that is NaN, and for times NaT.
    const std::int64_t bits = kind == 'f'        ? (size_ == 8   ? 0x7ff8000000000000
                                                    : size_ == 4 ? 0x7fc00000
                                                                 : 0x7e00)
                              : column_.has_null ? column_.null
                                                 : INT64_MIN;
    if (kind != 'S') std::memcpy(missing_.data(), &bits, size_);
    needs_null_ = std::string_view("iub").find(kind) != std::string_view::npos;
  }

  void add(const Array& array, std::int64_t first, std::int64_t count, std::size_t axis = 0) {
    if (array.null_count() == 0) return add_present(array, first, count, axis);
    for (const std::int64_t end = first + count; first < end;) {
      std::int64_t next = first;
      while (next < end && array.IsValid(next)) ++next;
      if (next > first) add_present(array, first, next - first, axis);
      if (next < end) add_missing(axis);
      first = next + 1;
    }
  }

  std::string bytes;

 private:
  [[noreturn]] void refuse(const std::string& why) const {
    throw std::runtime_error("column '" + column_.name + "' " + why);
  }

  void add_missing(std::size_t axis) {
    if (needs_null_ && !column_.has_null) refuse("has nulls, although its statistics have none");
    for (std::size_t left = elements_from(column_, axis); left > 0; --left) bytes += missing_;
  }

  void add_present(const Array& array, std::int64_t first, std::int64_t count, std::size_t axis) {
    const auto lists = [&](const auto& typed) {
      const auto length = static_cast<std::int64_t>(column_.shape.at(axis));
      for (std::int64_t row = first; row < first + count; ++row) {
        if (typed.value_length(row) != length) refuse("has lists of several lengths");
      }
      add(*typed.values(), typed.value_offset(first), count * length, axis + 1);
    };
    const auto text = [&](const auto& typed) {
      for (std::int64_t row = first; row < first + count; ++row) {
        const std::string_view value = typed.GetView(row);
        if (value.size() > size_) refuse("has changed while it was being read");
        bytes.append(value).append(size_ - value.size(), '\0');
      }
    };
    const auto coded = [&](const arrow::DictionaryArray& typed) {
      for (std::int64_t row = first; row < first + count; ++row)
        add(*typed.dictionary(), typed.GetValueIndex(row), 1, axis);
    };
    const auto truths = [&](const arrow::BooleanArray& typed) {
      for (std::int64_t row = first; row < first + count; ++row) add_integer(typed.Value(row));
    };
    if (!as_lists(array, lists) && !as_text(array, text) &&
        !as_one_of<arrow::DictionaryArray>(array, coded) &&
        !as_one_of<arrow::BooleanArray>(array, truths)) {
      add_numbers(array, first, count);
    }
  }

  void add_numbers(const Array& array, std::int64_t first, std::int64_t count) {
    const auto stored = static_cast<std::size_t>(array.type()->byte_width());
    const char* from = array.data()->GetValues<char>(1, 0) + (array.offset() + first) * stored;
    if (stored == size_ && !column_.has_null) return void(bytes.append(from, count * stored));
    const std::size_t unused_bits = 64 - 8 * stored;
    const bool is_signed = !arrow::is_unsigned_integer(array.type_id());
    for (; count > 0; --count, from += stored) {
      std::int64_t value = 0;
      std::memcpy(&value, from, stored);
      add_integer(is_signed ? value << unused_bits >> unused_bits : value);
    }
  }

  void add_integer(std::int64_t value) {
    if (column_.has_null && value == column_.null) {
      refuse("has both nulls and " +
             (column_.type[1] == 'u' ? std::to_string(static_cast<std::uint64_t>(value))
                                     : std::to_string(value)) +
             ", which stands for a missing value here");
    }
    bytes.append(reinterpret_cast<const char*>(&value), size_);
  }

  const Values column_;
  const std::size_t size_;
  std::string missing_;
  bool needs_null_ = false;
};

}  // namespace

Message describe(const Message& request) {
  const std::unique_ptr<FileReader> file = open_file(request.head.at("path"));
  const auto metadata = file->parquet_reader()->metadata();
  std::shared_ptr<arrow::Schema> schema;
  PARQUET_THROW_NOT_OK(file->GetSchema(&schema));
  Json columns = Json::array(), left_out = names_of_range_indices(*metadata),
       groups = Json::array();
  for (int index = 0; index < schema->num_fields(); ++index) {
    const arrow::Field& field = *schema->field(index);
    std::optional<Values> values = values_of(*field.type());
    if (!values) {
      left_out.push_back(field.name());
      continue;
    }
    values->name = field.name();
    values->unit = text_at(field.metadata(), "unit");
    values->has_null = may_have_nulls(*file, index);
    values->field = index;
    columns.push_back(*values);
  }
  for (int index = 0; index < metadata->num_row_groups(); ++index)
    groups.push_back(metadata->RowGroup(index)->num_rows());
  return {{{"columns", columns},
           {"left_out", left_out},
           {"groups", groups},
           {"annotations", text_at(metadata->key_value_metadata(), kAnnotationsKey)},
           {"astropy", text_at(metadata->key_value_metadata(), "table_meta_yaml")}}};
}

Message measure(const Message& request) {
  const std::size_t columns = request.head.at("columns").size();
  std::vector<std::int64_t> longest(columns, 0), shortest(columns, INT64_MAX);
  visit_rows(request.head, [&](int column, const Array& array, auto first, auto count) {
    const auto* coded = dynamic_cast<const arrow::DictionaryArray*>(&array);
    const auto note = [&](const auto& length_of) {
      for (std::int64_t row = first; row < first + count; ++row) {
        if (array.IsNull(row)) continue;
        const auto length = static_cast<std::int64_t>(length_of(row));
        longest[column] = std::max(longest[column], length);
        shortest[column] = std::min(shortest[column], length);
      }
    };
    as_lists(array, [&](const auto& lists) {
      note([&](std::int64_t row) { return lists.value_length(row); });
    });
    as_text(coded ? *coded->dictionary() : array, [&](const auto& text) {
      note([&](auto row) { return text.GetView(coded ? coded->GetValueIndex(row) : row).size(); });
    });
  });
  return {{{"longest", longest}, {"shortest", shortest}}};
}

Message read(const Message& request) {
  std::vector<Unpacker> columns;
  for (const Json& column : request.head.at("columns")) columns.emplace_back(column.get<Values>());
  visit_rows(request.head, [&](int column, const Array& array, auto first, auto count) {
    columns[column].add(array, first, count);
  });
  Message answer{Json::object()};
  for (const Unpacker& column : columns) answer.bytes += column.bytes;
  return answer;
}

}  // namespace epocharray::parquet_link
