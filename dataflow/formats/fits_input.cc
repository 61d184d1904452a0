#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <cstring>

#include "dataflow/formats/astropy.h"
#include "dataflow/formats/fits.h"
#include "dataflow/formats/fits_compressed.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/encoding.h"
#include "dataflow/tables/recent.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow {
namespace {

using namespace fits;

constexpr int kMaxDimensions = 8;
/// What a missing integer of an ASCII table is read as.
constexpr std::int64_t kAsciiNull = INT64_MIN;

/// A keyword of the present extension, or nothing.
std::optional<std::string> text_keyword(fitsfile* file, const std::string& name) {
  int status = 0;
  char* value = nullptr;
  if (fits_read_key_longstr(file, name.c_str(), &value, nullptr, &status) != 0) return std::nullopt;
  std::string text = value != nullptr ? value : "";
  fits_free_memory(value, &status);
  return text;
}

/// TCUNIn is the unit of a column's world coordinate. The column holds that coordinate itself,
/// unless other keywords say how to compute it from pixels.
std::string unit_of_column(fitsfile* file, int number) {
  const auto keyword = [&](const char* stem) {
    return text_keyword(file, fmt::format("{}{}", stem, number)).value_or("");
  };
  std::string own = tidy_unit(keyword("TUNIT")), of_world = tidy_unit(keyword("TCUNI"));
  if (!own.empty() || of_world.empty()) return own;
  for (const auto& [stem, neutral] : {std::pair{"TCRVL", 0.0}, {"TCRPX", 0.0}, {"TCDLT", 1.0}}) {
    int status = 0;
    double value = neutral;
    fits_read_key_dbl(file, fmt::format("{}{}", stem, number).c_str(), &value, nullptr, &status);
    if (value != neutral) return "pixel";
  }
  return of_world;
}

std::optional<std::array<double, 3>> box_keyword(fitsfile* file) {
  int status = 0;
  double length = 0;
  fits_read_key_dbl(file, "BOXSIZE", &length, nullptr, &status);
  return status == 0 && length > 0 ? std::optional(std::array{length, length, length})
                                   : std::nullopt;
}

/// The rest of each card that begins with `start`.
std::vector<std::string> cards_of(fitsfile* file, std::string_view start) {
  int status = 0, cards = 0;
  fits_get_hdrspace(file, &cards, nullptr, &status);
  std::vector<std::string> lines;
  for (int number = 1; number <= cards; ++number) {
    char card[FLEN_CARD] = "";
    fits_read_record(file, number, card, &status);
    if (std::string_view(card).starts_with(start)) lines.emplace_back(card + start.size());
  }
  return lines;
}

/// The YAML in which astropy keeps what FITS can't express, such as a unit with h, or nothing. It
/// is in comments, and one that ends in a backslash goes on in the next.
std::string astropy_description(fitsfile* file) {
  std::string text;
  bool has_begun = false;
  for (const std::string& line : cards_of(file, "COMMENT ")) {
    if (line == "--END-ASTROPY-SERIALIZED-COLUMNS--") break;
    const bool goes_on = line.ends_with('\\');
    if (has_begun) text.append(line.substr(0, line.size() - goes_on)).append(goes_on ? "" : "\n");
    has_begun |= line == "--BEGIN-ASTROPY-SERIALIZED-COLUMNS--";
  }
  return text;
}

Handle open_for_reading(const std::string& path) {
  fitsfile* file = nullptr;
  int status = 0;
  fits_open_diskfile(&file, path.c_str(), READONLY, &status);
  check(status, path + ": this is not a FITS file");
  return Handle(file);
}

void move_to_table(fitsfile* file, const std::string& path, std::string part) {
  int status = 0, kind = IMAGE_HDU, number = 0;
  const char* end = part.data() + part.size();
  if (part.empty()) {
    while (status == 0 && kind == IMAGE_HDU) fits_movrel_hdu(file, 1, &kind, &status);
    return check(status, path + ": it has no table");
  }
  if (std::from_chars(part.data(), end, number).ptr == end) {
    fits_movabs_hdu(file, number + 1, nullptr, &status);
  } else {
    fits_movnam_hdu(file, ANY_HDU, part.data(), 0, &status);
  }
  fits_get_hdu_type(file, &kind, &status);
  check(status, fmt::format("{}: it has no extension '{}'", path, part));
  if (kind == IMAGE_HDU) {
    throw UsageError(fmt::format("{}:{} is an image, not a table", path, part));
  }
}

/// What to read a column as. FITS stores unsigned integers as signed ones with an offset.
int reading_code(int stored, double scale, double zero) {
  if (stored == TSTRING || stored == TBIT || stored == TCOMPLEX || stored == TDBLCOMPLEX) {
    return stored;
  }
  if (scale != 1) return TDOUBLE;
  if (zero == 0) return stored == TLONG ? TINT : stored;
  if (stored == TBYTE && zero == -0x1p7) return TSBYTE;
  if (stored == TSHORT && zero == 0x1p15) return TUSHORT;
  if (stored == TLONG && zero == 0x1p31) return TUINT;
  if (stored == TLONGLONG && zero == 0x1p63) return TULONGLONG;
  return TDOUBLE;
}

std::string type_for(int code, LONGLONG width) {
  if (code == TSTRING) return fmt::format("|S{}", width);
  const std::string_view type =
      std::ranges::find(kElementTypes, code == TBIT ? TLOGICAL : code, &ElementType::code)->type;
  return (type.substr(1) == "1" ? "|" : "<") + std::string(type);
}

/// Overwrites `value` if `field` is a plain number. CFITSIO reads all text as float64, digit by
/// digit, which rounds a long integer and can miss the nearest float. But it also knows the rarer
/// forms, such as a decimal point that is only implied, so for those forms CFITSIO's value is kept.
/// A field that is blank, or equals `null`, is missing: the library would read it as a number.
/// Of a scaled field, only that is checked.
template <class T>
void parse_exactly(std::string field, const std::string& null, bool is_scaled,
                   std::span<std::byte> value) {
  std::erase(field, ' ');
  if (field.empty() || field == null) {
    const T missing =
        std::is_floating_point_v<T> ? std::numeric_limits<T>::quiet_NaN() : T(kAsciiNull);
    std::memcpy(value.data(), &missing, sizeof(T));
    return;
  }
  if (is_scaled) return;
  if (field.starts_with('+')) field.erase(0, 1);
  if constexpr (std::is_floating_point_v<T>) {
    T theirs;
    std::memcpy(&theirs, value.data(), sizeof(T));
    if (std::isnan(theirs) || field.find('.') == std::string::npos) return;
    std::ranges::replace(field, 'D', 'E');
  }
  T number;
  const auto [end, error] = std::from_chars(field.data(), field.data() + field.size(), number);
  if (error == std::errc() && end == field.data() + field.size()) {
    std::memcpy(value.data(), &number, sizeof(T));
  }
}

/// astropy gives each table that it writes this comment, and fpack keeps it.
bool is_from_astropy(fitsfile* file) {
  int status = 0;
  char value[FLEN_VALUE] = "", comment[FLEN_COMMENT] = "";
  fits_read_keyword(file, "BITPIX", value, comment, &status);
  return std::string_view(comment) == "array data type";
}

/// The TNULL of an unsigned column, if it may be meant with or without the offset. astropy means it
/// with the offset, unless it has only copied it from another file.
std::optional<std::uint64_t> ambiguous_null(fitsfile* file, const std::string& keyword,
                                            const Column& column) {
  std::uint64_t null = 0;
  const bool fits_both = column.type[1] == 'u' && absl::SimpleAtoi(keyword, &null) &&
                         null < offset_of_integers(column) && !is_astropys_null(null, column);
  return fits_both && is_from_astropy(file) ? std::optional(null) : std::nullopt;
}

std::optional<std::int64_t> integer_null(std::string_view keyword, const Column& column) {
  const auto parse = [&](auto& number) {
    return std::from_chars(keyword.begin(), keyword.end(), number).ec == std::errc();
  };
  if (keyword.starts_with('+')) keyword.remove_prefix(1);
  const std::uint64_t offset = offset_of_integers(column);
  // One that is too large to be a stored value has its offset already.
  if (std::uint64_t null = 0; column.type[1] == 'u' && parse(null) && null >= offset) return null;
  std::int64_t null = 0;
  if (!parse(null)) return std::nullopt;
  return is_astropys_null(null, column) ? null : static_cast<std::int64_t>(null + offset);
}

class FitsReader : public TableReader {
 public:
  /// `file` is at the table, and has that many bytes. `box` is that of its primary header.
  FitsReader(std::string name, Handle file, std::uint64_t file_bytes,
             std::optional<std::array<double, 3>> box, const std::set<std::string>& unread = {})
      : file_(std::move(file)) {
    origin = std::move(name);
    header.box = box_keyword(file_.get());
    if (!header.box) header.box = box;
    int status = 0, count = 0, kind = 0;
    LONGLONG row_count = 0, data_offset = 0;
    fits_get_hdu_type(file_.get(), &kind, &status);
    fits_get_num_cols(file_.get(), &count, &status);
    fits_get_num_rowsll(file_.get(), &row_count, &status);
    fits_read_key(file_.get(), TLONGLONG, "NAXIS1", &stored_row_bytes_, nullptr, &status);
    fits_get_hduaddrll(file_.get(), nullptr, &data_offset, nullptr, &status);
    fits_get_rowsize(file_.get(), &buffered_rows_, &status);
    check(status == 0 && count > 0 && stored_row_bytes_ == 0 ? BAD_ROW_WIDTH : status, origin);
    for (int number = 1; number <= count; ++number) add_column(number, kind == ASCII_TBL, unread);
    if (columns.empty()) throw UsageError(origin + ": its table has no column of fixed size");
    AstropyDescription(astropy_description(file_.get()), origin).give_units(columns);
    decode_annotations(text_keyword(file_.get(), kHeaderKeyword).value_or(""), *this);
    forget_what_differs_in_stack(cards_of(file_.get(), "HISTORY "), header);
    for (std::size_t index = 0; index < columns.size(); ++index) check_null(index);
    rows = row_count;
    check_not_truncated(origin, file_bytes - data_offset, stored_row_bytes_, rows);
  }

  /// The library reads by column, so the rows are taken in runs that fit in its buffers.
  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    const std::uint64_t bytes = row_bytes(columns), count = into.size() / bytes;
    std::vector<std::byte> values;
    for (std::uint64_t done = 0; done < count; done += buffered_rows_) {
      const std::uint64_t run = std::min<std::uint64_t>(buffered_rows_, count - done);
      const auto held = lock();
      for (std::size_t index = 0, offset = 0; index < columns.size();
           offset += columns[index++].bytes()) {
        if (!wanted[index]) continue;
        values.assign(run * columns[index].bytes(), std::byte{0});
        read_column(index, first_row + done, values);
        interleave(values, columns[index].bytes(), offset, into.subspan(done * bytes, run * bytes));
      }
    }
  }

 private:
  struct Field {
    int number;
    int code;
    bool marks_nulls;  ///< The library is to replace what the file calls null: by NaN, or
                       ///< kAsciiNull.
    Range digits;      ///< Where a row has it, if it is a number in an ASCII table.
    bool is_scaled;
    std::string null;  ///< Its TNULL, without blanks.
  };

  void add_column(int number, bool is_ascii, const std::set<std::string>& unread) {
    int status = 0, stored = 0;
    char name[FLEN_VALUE] = "";
    double scale = 1, zero = 0;
    LONGLONG repeat = 0, width = 0;
    long first_character = 0;  // Counted from 1.
    if (is_ascii) {
      fits_get_acolparms(file_.get(), number, name, &first_character, nullptr, nullptr, &scale,
                         &zero, nullptr, nullptr, &status);
    } else {
      fits_get_bcolparmsll(file_.get(), number, name, nullptr, nullptr, nullptr, &scale, &zero,
                           nullptr, nullptr, &status);
    }
    fits_get_coltypell(file_.get(), number, &stored, &repeat, &width, &status);
    check(status, fmt::format("{}: column {}", origin, number));
    Column column{*name != '\0' ? name : fmt::format("col{}", number)};
    if (stored < 0 || repeat == 0 || width == 0 || unread.contains(name))
      return header.left_out.push_back(column.name);

    // A number in text may have more digits than its format's letter suggests.
    Range digits;
    if (is_ascii && stored != TSTRING) {
      stored = stored == TFLOAT || stored == TDOUBLE ? TDOUBLE : TLONGLONG;
      const std::uint64_t start = first_character - 1;
      digits = {start, start + width};
    }
    const bool is_scaled = scale != 1 || zero != 0;
    const int code = !digits.empty() && is_scaled ? TDOUBLE : reading_code(stored, scale, zero);
    column.type = type_for(code, width);
    if (!is_ascii) column.shape = shape_of(number, code == TSTRING ? repeat / width : repeat);
    column.unit = unit_of_column(file_.get(), number);
    std::string null = text_keyword(file_.get(), fmt::format("TNULL{}", number)).value_or("");
    std::erase(null, ' ');
    if ((column.type[1] == 'i' || column.type[1] == 'u') &&
        !ambiguous_null(file_.get(), null, column)) {
      column.null = is_ascii ? kAsciiNull : integer_null(null, column);
    }
    const bool marks_nulls =
        is_ascii ? code == TDOUBLE || code == TLONGLONG : code == TDOUBLE && stored != TDOUBLE;
    fields_.push_back({number, code, marks_nulls, digits, is_scaled, null});
    columns.push_back(std::move(column));
  }

  /// A column with an ambiguous TNULL is read only if our own keyword has said what is meant.
  void check_null(std::size_t index) {
    const Column& column = columns[index];
    const auto null = ambiguous_null(file_.get(), fields_[index].null, column);
    if (!null || column.null) return;
    const auto choice = [&](std::uint64_t value) {
      return fmt::format("{} = '{}' if {} stands for a missing value", kHeaderKeyword,
                         encode_annotations({}, {{.name = column.name, .null = value}}), value);
    };
    unreadable[column.name] = fmt::format(
        "{}: astropy and the standard differ on what TNULL{} means for the unsigned column '{}'. "
        "Add "
        "to the table's header {}, as astropy reads it, or {}",
        origin, fields_[index].number, column.name, choice(*null),
        choice(*null + offset_of_integers(column)));
  }

  std::vector<std::uint64_t> shape_of(int number, std::uint64_t elements) const {
    if (elements == 1) return {};
    int status = 0, count = 0;
    LONGLONG lengths[kMaxDimensions];
    fits_read_tdimll(file_.get(), number, kMaxDimensions, &count, lengths, &status);
    // TDIM has the fastest axis first. For text, that axis counts the characters, and is left out
    // of the shape.
    std::vector<std::uint64_t> shape;
    std::uint64_t product = 1;
    for (int axis = std::min(count, kMaxDimensions) - 1; axis >= 0 && product < elements; --axis) {
      product *= shape.emplace_back(lengths[axis]);
    }
    return status == 0 && product == elements ? shape : std::vector{elements};
  }

  void read_column(std::size_t index, std::uint64_t first_row, std::span<std::byte> values) const {
    const Field& field = fields_[index];
    const Column& column = columns[index];
    if (unreadable.contains(column.name)) throw UsageError(unreadable.at(column.name));
    const auto row = static_cast<LONGLONG>(first_row) + 1;
    const auto elements = static_cast<LONGLONG>(values.size() / column.element_bytes());
    int status = 0, any_null = 0;
    double nan = NAN;
    std::int64_t ascii_null = kAsciiNull;
    void* mark = field.code == TDOUBLE ? static_cast<void*>(&nan) : &ascii_null;
    if (field.code == TSTRING) {
      status = read_text(field.number, row, column.element_bytes(), values);
    } else if (field.code == TBIT) {  // Each row's bits are padded to whole bytes.
      const auto bits = static_cast<LONGLONG>(column.bytes());
      for (LONGLONG done = 0; done * bits < elements; ++done) {
        fits_read_col_bit(file_.get(), field.number, row + done, 1, bits,
                          reinterpret_cast<char*>(&values[done * bits]), &status);
      }
    } else {
      fits_read_col(file_.get(), field.code, field.number, row, 1, elements,
                    field.marks_nulls ? mark : nullptr, values.data(), &any_null, &status);
      if (status == 0 && !field.digits.empty()) status = read_digits(field, row, values);
    }
    if (status == 0) return;
    check(status, fmt::format("{}: column '{}', in rows {} to {}", origin, column.name, first_row,
                              first_row + values.size() / column.bytes() - 1));
  }

  /// Returns the status. `values` holds the numbers that the library has read, of 8 bytes each, and
  /// this corrects them.
  int read_digits(const Field& field, LONGLONG row, std::span<std::byte> values) const {
    const auto parse = field.code == TDOUBLE ? parse_exactly<double> : parse_exactly<std::int64_t>;
    const std::size_t count = values.size() / 8;
    std::string text(count * stored_row_bytes_, ' ');
    int status = 0;
    fits_read_tblbytes(file_.get(), row, 1, std::ssize(text),
                       reinterpret_cast<unsigned char*>(text.data()), &status);
    for (std::size_t i = 0; i < count; ++i) {
      parse(text.substr(i * stored_row_bytes_ + field.digits.begin, field.digits.size()),
            field.null, field.is_scaled, values.subspan(i * 8, 8));
    }
    return status;
  }

  /// Returns the status. Trailing blanks mean nothing in FITS, and become zeros.
  int read_text(int number, LONGLONG row, std::size_t width, std::span<std::byte> values) const {
    std::vector<char*> texts(values.size() / width);
    std::vector<char> memory(texts.size() * (width + 2));
    for (std::size_t i = 0; i < texts.size(); ++i) texts[i] = &memory[i * (width + 2)];
    int status = 0, any_null = 0;
    char none[] = "";
    fits_read_col_str(file_.get(), number, row, 1, std::ssize(texts), none, texts.data(), &any_null,
                      &status);
    for (std::size_t i = 0; i < texts.size(); ++i) {
      const std::size_t length = std::string_view(texts[i]).find_last_not_of(' ') + 1;
      std::memcpy(&values[i * width], texts[i], std::min(length, width));
    }
    return status;
  }

  Handle file_;
  std::vector<Field> fields_;  // One for each column.
  LONGLONG stored_row_bytes_ = 0;
  long buffered_rows_ = 1;
};

class TiledReader : public TableReader {
 public:
  TiledReader(std::string name, Handle file, Tiling tiling,
              std::optional<std::array<double, 3>> box, int threads)
      : file_(std::move(file)), tiling_(std::move(tiling)), box_(box), tiles_(threads + 1) {
    origin = std::move(name);
    TableReader::operator=(*tile(0));
    rows = tiling_.rows;
  }

  void read(const Wanted& wanted, std::uint64_t first_row,
            std::span<std::byte> into) const override {
    for (const std::uint64_t bytes = row_bytes(columns); !into.empty();) {
      const std::uint64_t within = first_row % tiling_.tile_rows;
      const std::uint64_t count = std::min(tiling_.tile_rows - within, into.size() / bytes);
      tile(first_row / tiling_.tile_rows)->read(wanted, within, into.first(count * bytes));
      into = into.subspan(count * bytes);
      first_row += count;
    }
  }

  bool has_rice() const { return tiling_.has_rice; }
  bool contradicts_its_checksum() const {
    const auto held = lock();
    return contradicts_datasum(file_.get(), origin);
  }

 private:
  std::shared_ptr<const FitsReader> tile(std::uint64_t index) const {
    return tiles_.get(index, [&] {
      const auto held = lock();
      return std::make_shared<FitsReader>(origin,
                                          uncompress_tile(file_.get(), tiling_, index, origin),
                                          UINT64_MAX, box_, tiling_.unread_columns);
    });
  }

  Handle file_;
  Tiling tiling_;
  std::optional<std::array<double, 3>> box_;
  mutable Recent<FitsReader> tiles_;
};

std::shared_ptr<const TableReader> open_one(const InputFiles& inputs, const std::string& part,
                                            int threads, const std::string& path) {
  const std::shared_ptr<const InputFile> input = inputs.open(path);
  check_is_not_packed(*input);  // CFITSIO would unpack all of it into memory.
  const auto held = lock();
  Handle file = input->is_gzipped() ? open_gzipped(input) : open_for_reading(path);
  const auto box = box_keyword(file.get());
  move_to_table(file.get(), path, part);
  std::string origin = part.empty() ? path : path + ":" + part;
  if (std::optional<Tiling> tiling = tiling_of(file.get(), origin)) {
    return std::make_shared<TiledReader>(std::move(origin), std::move(file), std::move(*tiling),
                                         box, threads);
  }
  return std::make_shared<FitsReader>(std::move(origin), std::move(file), input->size(), box);
}

/// Verifies the DATASUM of each of these tiled tables, on one worker each. Collective.
void check_checksums(Job& job, const std::vector<std::string>& paths, const OpenOne& open) {
  const Results results = job.phase("verify the checksums of the input", [&](Phase& phase) {
    phase.for_each(paths.size(), [&](std::uint64_t index) {
      const auto table = std::dynamic_pointer_cast<const TiledReader>(open(paths[index]));
      if (!table || table->contradicts_its_checksum()) phase.gather("damaged", index, index);
    });
  });
  const std::vector<std::uint64_t> damaged = results.gathered<std::uint64_t>("damaged");
  if (damaged.empty()) return;
  throw UsageError(paths.at(damaged[0]) +
                   ": its compressed table is damaged: it does not match its DATASUM");
}

}  // namespace

std::shared_ptr<const TableReader> open_fits(Job& job, const Location& location) {
  const OpenOne open =
      std::bind_front(open_one, InputFiles(job, location.paths), location.part, job.threads());
  // Unlike gzip, Rice has no checksum of its own.
  std::vector<std::string> with_rice;
  auto table = concatenate(job.threads(), location.paths, open,
                           [&](const std::string& path, const TableReader& file) {
                             const auto* tiled = dynamic_cast<const TiledReader*>(&file);
                             if (tiled != nullptr && tiled->has_rice()) with_rice.push_back(path);
                           });
  if (location.checks_contents && !with_rice.empty()) check_checksums(job, with_rice, open);
  return table;
}

}  // namespace epocharray::dataflow
