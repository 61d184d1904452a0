#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <arrow/util/utf8.h>
#include <parquet/arrow/writer.h>
#include <parquet/exception.h>
#include <parquet/file_writer.h>

#include <cstring>

#include "dataflow/parquet/requests.h"
#include "dataflow/parquet/types.h"

namespace epocharray::parquet_link {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

/// A file ends with its footer's length, and the magic.
constexpr std::size_t kTailBytes = sizeof(std::uint32_t) + kMagic.size();

/// Collects a file of one row group. Once it has the magic, it gives the positions that the group
/// will have in the whole file, since the writer notes those in the footer.
class Piece : public arrow::io::OutputStream {
 public:
  explicit Piece(std::size_t offset) : offset_(offset) {}

  arrow::Status Write(const void* data, std::int64_t size) override {
    bytes.append(static_cast<const char*>(data), size);
    return arrow::Status::OK();
  }
  arrow::Result<std::int64_t> Tell() const override {
    return static_cast<std::int64_t>(bytes.empty() ? 0 : bytes.size() - kMagic.size() + offset_);
  }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

  std::string bytes;

 private:
  std::size_t offset_;
};

std::string utf8_of(std::string_view padded, const Values& column) {
  std::string text(padded);
  if (column.type[1] == 'U') {
    std::wstring wide(padded.size() / sizeof(wchar_t), L'\0');
    std::memcpy(wide.data(), padded.data(), padded.size());
    PARQUET_ASSIGN_OR_THROW(text, arrow::util::WideStringToUTF8(wide));
  }
  text.erase(text.find_last_not_of('\0') + 1);
  return text;
}

ArrayPtr text_array(std::string_view bytes, const Values& column) {
  arrow::StringBuilder builder;
  for (const std::size_t size = element_bytes(column); !bytes.empty(); bytes.remove_prefix(size))
    PARQUET_THROW_NOT_OK(builder.Append(utf8_of(bytes.substr(0, size), column)));
  PARQUET_ASSIGN_OR_THROW(ArrayPtr array, builder.Finish());
  if (array->ValidateFull().ok()) return array;
  throw std::runtime_error("column '" + column.name +
                           "' has text that is not UTF-8. Write .npy, .h5 or .fits instead");
}

/// A bitmap of the elements that differ from the low bytes of `value`.
std::shared_ptr<arrow::Buffer> those_other_than(std::int64_t value, std::string_view bytes,
                                                std::size_t size) {
  std::string bits((bytes.size() / size + 7) / 8, '\0');
  for (std::size_t index = 0; index * size < bytes.size(); ++index) {
    if (std::memcmp(&bytes[index * size], &value, size) != 0)
      bits[index / 8] = static_cast<char>(bits[index / 8] | 1 << index % 8);
  }
  return arrow::Buffer::FromString(std::move(bits));
}

ArrayPtr number_array(std::string_view bytes, const Values& column) {
  const auto type = element_type_of(column);
  const std::size_t size = element_bytes(column);
  const char kind = column.type[1];
  std::shared_ptr<arrow::Buffer> present, values;
  if (column.has_null) present = those_other_than(column.null, bytes, size);
  if (kind == 'M' || kind == 'm') present = those_other_than(INT64_MIN, bytes, size);
  if (kind == 'b') {
    values = those_other_than(0, bytes, size);
  } else if (type->id() == arrow::Type::DATE32) {
    std::string days;
    for (std::size_t at = 0; at < bytes.size(); at += size) days += bytes.substr(at, size / 2);
    values = arrow::Buffer::FromString(std::move(days));
  } else {
    values = arrow::Buffer::FromString(std::string(bytes));  // The copy is aligned.
  }
  const auto count = static_cast<std::int64_t>(bytes.size() / size);
  return arrow::MakeArray(arrow::ArrayData::Make(type, count, {present, values}));
}

std::shared_ptr<arrow::Table> table_of(const Json& head, std::size_t rows, std::string_view bytes) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const Values& column : head.at("columns").get<std::vector<Values>>()) {
    const std::size_t size = rows * elements_from(column, 0) * element_bytes(column);
    const bool is_text = element_type_of(column)->id() == arrow::Type::STRING;
    ArrayPtr array = (is_text ? text_array : number_array)(bytes.substr(0, size), column);
    bytes.remove_prefix(size);
    for (auto length = column.shape.rbegin(); length != column.shape.rend(); ++length) {
      PARQUET_ASSIGN_OR_THROW(array, arrow::FixedSizeListArray::FromArrays(array, *length));
    }
    fields.push_back(arrow::field(
        column.name, array->type(), /*nullable=*/true,
        column.unit.empty() ? nullptr : arrow::key_value_metadata({"unit"}, {column.unit})));
    arrays.push_back(array);
  }
  const std::string annotations = head.value("annotations", "");
  const auto metadata =
      annotations.empty() ? nullptr : arrow::key_value_metadata({kAnnotationsKey}, {annotations});
  return arrow::Table::Make(arrow::schema(fields, metadata), arrays);
}

struct Encoded {
  std::string group, footer;
};

/// Without rows, the footer also has Arrow's own schema, with the units.
Encoded encode_table(const arrow::Table& table, std::size_t offset) {
  parquet::WriterProperties::Builder pages;
  pages.compression(parquet::Compression::SNAPPY)->disable_dictionary();
  pages.disable_write_page_index()->enable_page_checksum()->max_row_group_length(INT64_MAX);
  for (const auto& field : table.schema()->fields()) {
    if (field->type()->id() == arrow::Type::STRING) pages.enable_dictionary(field->name());
  }
  parquet::ArrowWriterProperties::Builder arrays;
  if (table.num_rows() == 0) arrays.store_schema();
  const auto piece = std::make_shared<Piece>(offset);
  PARQUET_ASSIGN_OR_THROW(const auto writer, parquet::arrow::FileWriter::Open(
                                                 *table.schema(), arrow::default_memory_pool(),
                                                 piece, pages.build(), arrays.build()));
  if (table.num_rows() > 0) PARQUET_THROW_NOT_OK(writer->WriteTable(table, table.num_rows()));
  PARQUET_THROW_NOT_OK(writer->Close());
  const std::string& file = piece->bytes;
  std::uint32_t footer_bytes = 0;
  std::memcpy(&footer_bytes, &file[file.size() - kTailBytes], sizeof footer_bytes);
  const std::size_t end = file.size() - kTailBytes - footer_bytes;
  return {file.substr(kMagic.size(), end - kMagic.size()), file.substr(end, footer_bytes)};
}

std::shared_ptr<parquet::FileMetaData> parse_footer(std::string_view footer) {
  auto size = static_cast<std::uint32_t>(footer.size());
  return parquet::FileMetaData::Make(footer.data(), &size);
}

}  // namespace

Message encode(const Message& request) {
  const auto table = table_of(request.head, request.head.at("count"), request.bytes);
  const Encoded encoded = encode_table(*table, request.head.at("offset"));
  return {{{"footer_bytes", encoded.footer.size()}}, encoded.group + encoded.footer};
}

Message conclude(const Message& request) {
  const auto whole = parse_footer(encode_table(*table_of(request.head, 0, ""), 0).footer);
  std::string_view footers = request.bytes;
  for (const std::size_t size : request.head.at("sizes")) {
    whole->AppendRowGroups(*parse_footer(footers.substr(0, size)));
    footers.remove_prefix(size);
  }
  PARQUET_ASSIGN_OR_THROW(const auto end, arrow::io::BufferOutputStream::Create());
  parquet::WriteFileMetaData(*whole, end.get());
  PARQUET_ASSIGN_OR_THROW(const auto bytes, end->Finish());
  return {Json::object(), bytes->ToString()};
}

}  // namespace epocharray::parquet_link
