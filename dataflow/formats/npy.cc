#include "dataflow/formats/npy.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>

#include "dataflow/tables/annotations.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/dtype.h"
#include "dataflow/tables/encoding.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
/// The magic, two bytes of version, and the header's length in two bytes, or from version 2 four.
constexpr std::size_t kLongestPreamble = 12;
constexpr std::size_t kLengthOffset = 8;
constexpr std::size_t kMaxHeaderBytes = 1 << 20;
constexpr std::size_t kDataAlignment = 64;

class NpyReader : public TableReader {
 public:
  explicit NpyReader(const std::string& path) : file_(path, O_RDONLY) {
    origin = path;
    const std::string text = read_header();
    try {
      interpret(Literal::parse(text));
    } catch (const UsageError& error) {
      throw UsageError(fmt::format("{}: {}", path, error.what()));
    }
    decode_annotation_comment(text, *this);
    check_not_truncated(path, file_.size() - data_offset_, row_bytes(columns), rows);
  }

  void read(const Wanted&, std::uint64_t first_row, std::span<std::byte> into) const override {
    const std::uint64_t bytes = row_bytes(columns);
    if (!by_column_) return file_.read(data_offset_ + first_row * bytes, into);
    const std::uint64_t element = columns[0].element_bytes(), count = into.size() / bytes;
    std::vector<std::byte> values(count * element);
    for (std::uint64_t column = 0; column < bytes / element; ++column) {
      file_.read(data_offset_ + (column * rows + first_row) * element, values);
      interleave(values, element, column * element, into);
    }
  }

 private:
  std::string read_text(std::uint64_t offset, std::size_t bytes) const {
    std::string text(bytes, '\0');
    file_.read(offset, std::as_writable_bytes(std::span(text)));
    return text;
  }

  std::string read_header() {
    const std::string preamble = read_text(0, kLongestPreamble);
    const std::size_t length_bytes = preamble[kMagic.size()] == 1 ? 2 : 4;
    std::uint32_t length = 0;
    std::memcpy(&length, &preamble[kLengthOffset], length_bytes);
    if (!preamble.starts_with(kMagic) || length > kMaxHeaderBytes) {
      check_is_not_packed(InputFile(origin, std::nullopt, 0));
      throw UsageError(origin + ": this is not a .npy file");
    }
    data_offset_ = kLengthOffset + length_bytes + length;
    return read_text(kLengthOffset + length_bytes, length);
  }

  void interpret(const Literal& dictionary) {
    columns = columns_of(dictionary.at("descr"));
    const std::vector<std::uint64_t> shape = dictionary.at("shape").as_shape();
    const bool plain = dictionary.at("descr").kind == Literal::Kind::string;
    by_column_ = dictionary.at("fortran_order").text == "True" && shape.size() > 1;
    if (shape.empty() || (by_column_ && shape.size() > 2)) {
      throw UsageError(
          fmt::format("the shape {} is not supported for this array", spell_shape(shape)));
    }
    rows = shape[0];
    const std::vector of_row(shape.begin() + 1, shape.end());
    if (plain) columns[0].shape = of_row;
    if (!plain && !of_row.empty()) columns = {column_of_records(dictionary.at("descr"), of_row)};
    if (row_bytes(columns) == 0) throw UsageError("its rows are empty");
  }

  File file_;
  std::uint64_t data_offset_ = 0;
  bool by_column_ = false;
};

std::string header_for(std::uint64_t rows, const Columns& columns, const std::string& comment) {
  const std::string descr = descr_of(columns);
  std::vector<std::uint64_t> shape{rows};
  if (is_plain(columns)) {
    shape.insert(shape.end(), columns[0].shape.begin(), columns[0].shape.end());
  }
  std::string text = fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': {}, }}", descr,
                                 spell_shape(shape));
  if (!comment.empty()) text += " " + comment;

  const std::size_t alignment =
      rows * row_bytes(columns) >= kLargeFileBytes ? kPageBytes : kDataAlignment;
  const bool is_short = text.size() + alignment <= UINT16_MAX;
  std::string preamble =
      std::string(kMagic) + char(is_short ? 1 : 2) + std::string(is_short ? 3 : 5, '\0');
  text.append(alignment - 1 - (preamble.size() + text.size()) % alignment, ' ') += '\n';
  const auto length = static_cast<std::uint32_t>(text.size());
  std::memcpy(&preamble[kLengthOffset], &length, preamble.size() - kLengthOffset);
  return preamble + text;
}

}  // namespace

std::shared_ptr<const TableReader> open_npy(Job& job, const Location& location) {
  check_has_no_part(location);
  return concatenate(job.threads(), location.paths,
                     [](const std::string& path) { return std::make_shared<NpyReader>(path); });
}

std::vector<Placement> create_npy(const std::string& path, std::uint64_t rows,
                                  const Columns& columns, const TableHeader& table_header) {
  const std::string header = header_for(
      rows, columns, annotation_comment(table_header, columns, /*has_empty_fields=*/false));
  File file(path, O_WRONLY | O_CREAT | O_TRUNC);
  file.write(0, std::as_bytes(std::span(header)));
  file.resize(header.size() + rows * row_bytes(columns));
  file.close();
  return places_in_rows(header.size(), columns);
}

}  // namespace epocharray::dataflow
