#include "dataflow/formats/fits_compressed.h"

#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

extern "C" {
#include <fitsio2.h>
}

namespace epocharray::dataflow::fits {
namespace {

constexpr char kScheme[] = "epocharray://";
constexpr int kRiceBlock = 32;
/// Neither gzip nor Rice shrinks anything by more than this.
constexpr std::uint64_t kMostCompression = 1100;

using Bytes = std::vector<unsigned char>;

/// CFITSIO's drivers know a file by a number, which we put in the place of its name.
struct Driver {
  struct Stream {
    std::shared_ptr<const InputFile> file;
    std::uint64_t offset = 0;
  };
  static std::map<int, Stream>& streams() {
    static auto* const all = new std::map<int, Stream>;  // A file may be closed during the exit.
    return *all;
  }

  static int open(char* name, int, int* number) {
    *number = std::atoi(name);
    return 0;
  }
  static int close(int number) {
    streams().erase(number);
    return 0;
  }
  static int size(int number, LONGLONG* bytes) {
    *bytes = static_cast<LONGLONG>(streams().at(number).file->size());
    return 0;
  }
  static int seek(int number, LONGLONG offset) {
    streams().at(number).offset = offset;
    return 0;
  }
  static int read(int number, void* into, long bytes) try {
    auto& [file, offset] = streams().at(number);
    if (offset + bytes > file->size()) return END_OF_FILE;
    file->read(std::exchange(offset, offset + bytes),
               {static_cast<std::byte*>(into), std::size_t(bytes)});
    return 0;
  } catch (const std::exception&) {
    return READ_ERROR;
  }

  static int install() {
    if (const int status = fits_init_cfitsio()) return status;
    return fits_register_driver(std::string(kScheme).data(), nullptr, nullptr, nullptr, nullptr,
                                nullptr, nullptr, open, nullptr, nullptr, close, nullptr, size,
                                nullptr, seek, read, nullptr);
  }
};

Handle file_in_memory(int& status) {
  fitsfile* file = nullptr;
  fits_create_file(&file, "mem://", &status);
  fits_create_img(file, BYTE_IMG, 0, nullptr, &status);
  return Handle(file);
}

std::string keyword(fitsfile* file, const char* stem, int column, int& status) {
  char value[FLEN_VALUE] = "";
  fits_read_key_str(file, fmt::format("{}{}", stem, column).c_str(), value, nullptr, &status);
  return value;
}

/// The bytes that a row has for a column whose values lie in the heap; 0 for any other.
int descriptor_bytes(const std::string& form) {
  const std::size_t letter = form.find_first_not_of("0123456789");
  return letter == std::string::npos ? 0 : form[letter] == 'P' ? 8 : form[letter] == 'Q' ? 16 : 0;
}

/// Returns false unless `packed` is a sound gzip stream of just that many bytes.
bool gunzip(Bytes& packed, Bytes& into) {
  const auto inflater = std::make_unique<inflate_state>();
  isal_inflate_init(inflater.get());
  inflater->crc_flag = ISAL_GZIP;
  inflater->next_in = packed.data();
  inflater->avail_in = packed.size();
  inflater->next_out = into.data();
  inflater->avail_out = into.size();
  return isal_inflate(inflater.get()) == ISAL_DECOMP_OK &&
         inflater->block_state == ISAL_BLOCK_FINISH && inflater->avail_out == 0;
}

/// Gives big-endian integers.
template <class T>
bool undo_rice(int (*decode)(unsigned char*, int, T*, int, int), Bytes& packed, Bytes& into) {
  // The decoder looks for the end of its input only between blocks, and skips zeros without limit.
  const auto length = static_cast<int>(packed.size());
  packed.resize(packed.size() + 16 * kRiceBlock, 0xff);
  std::vector<T> values(into.size() / sizeof(T));
  if (decode(packed.data(), length, values.data(), int(values.size()), kRiceBlock) != 0)
    return false;
  for (std::size_t at = 0; at < into.size(); ++at) {
    into[at] = values[at / sizeof(T)] >> 8 * (sizeof(T) - 1 - at % sizeof(T));
  }
  return true;
}

/// GZIP_2 stores the first byte of every number, then the second of every number, and so on.
Bytes unshuffled(const Bytes& bytes, std::size_t number_bytes) {
  Bytes numbers(bytes.size());
  const std::size_t count = bytes.size() / number_bytes;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    numbers[at] = bytes[at % number_bytes * count + at / number_bytes];
  }
  return numbers;
}

/// Fills `into` with a column's values, whose type is `code`. Returns false if they are damaged.
bool uncompress_column(const std::string& algorithm, int code, Bytes packed, Bytes& into) {
  if (algorithm == "RICE_1") {
    return code == TBYTE    ? undo_rice(fits_rdecomp_byte, packed, into)
           : code == TSHORT ? undo_rice(fits_rdecomp_short, packed, into)
                            : code == TLONG && undo_rice(fits_rdecomp, packed, into);
  }
  if (!gunzip(packed, into)) return false;
  if (algorithm == "GZIP_1") return true;
  if (code == TSHORT) into = unshuffled(into, 2);
  if (code == TLONG || code == TFLOAT) into = unshuffled(into, 4);
  if (code == TLONGLONG || code == TDOUBLE) into = unshuffled(into, 8);
  return algorithm == "GZIP_2";
}

/// Gives `plain` the header of an ordinary table of that many rows. A column that points into the
/// heap becomes one of bytes, since the heap is not copied.
void copy_plain_header(fitsfile* file, fitsfile* plain, LONGLONG rows, int& status) {
  int columns = 0;
  LONGLONG row_bytes = 0;
  fits_get_num_cols(file, &columns, &status);
  fits_read_key(file, TLONGLONG, "ZNAXIS1", &row_bytes, nullptr, &status);
  fits_copy_header(file, plain, &status);
  for (const auto& [name, value] :
       {std::pair<const char*, LONGLONG>{"NAXIS1", row_bytes}, {"NAXIS2", rows}, {"PCOUNT", 0}}) {
    fits_update_key_lng(plain, name, value, nullptr, &status);
  }
  for (int column = 1; column <= columns; ++column) {
    std::string form = keyword(file, "ZFORM", column, status);
    if (const int bytes = descriptor_bytes(form)) form = fmt::format("{}B", bytes);
    fits_update_key_str(plain, fmt::format("TFORM{}", column).c_str(), form.c_str(), nullptr,
                        &status);
  }
}

/// One column of a tile, row after row. Sets `status` if it is damaged.
Bytes read_column(fitsfile* file, int column, LONGLONG tile, std::uint64_t rows, int& status) {
  std::string form = keyword(file, "ZFORM", column, status);
  int code = 0;
  long repeat = 0, width = 0;
  LONGLONG length = 0, offset = 0;
  fits_binary_tform(form.data(), &code, &repeat, &width, &status);
  fits_read_descriptll(file, column, tile + 1, &length, &offset, &status);
  const double bytes = double(rows) * (code < 0          ? descriptor_bytes(form)
                                       : code == TBIT    ? (repeat + 7) / 8
                                       : code == TSTRING ? repeat
                                                         : double(repeat) * double(width));
  const bool is_plausible = length >= 0 && length <= file->Fptr->heapsize && length < INT_MAX / 2 &&
                            bytes >= 0 && bytes < INT_MAX &&
                            bytes <= double(kMostCompression * length);
  if (status == 0 && !is_plausible) status = DATA_DECOMPRESSION_ERR;
  if (status != 0) return {};
  Bytes values(static_cast<std::size_t>(bytes));
  if (code < 0 || values.empty()) return values;
  Bytes packed(length);
  fits_set_tscale(file, column, 1, 0, &status);  // TSCAL and TZERO are not meant for these bytes.
  fits_read_col_byt(file, column, tile + 1, 1, length, 0, packed.data(), nullptr, &status);
  const std::string algorithm = keyword(file, "ZCTYP", column, status);
  if (status == 0 && !uncompress_column(algorithm, code, std::move(packed), values)) {
    status = DATA_DECOMPRESSION_ERR;
  }
  return values;
}

}  // namespace

Handle open_gzipped(std::shared_ptr<const InputFile> file) {
  static const int installed = Driver::install();
  static int last_number = 0;
  const std::string failure = file->path() + ": this is not a FITS file";
  Driver::streams()[++last_number] = {std::move(file)};
  fitsfile* opened = nullptr;
  int status = installed;
  fits_open_file(&opened, fmt::format("{}{}", kScheme, last_number).c_str(), READONLY, &status);
  check(status, failure);
  return Handle(opened);
}

std::optional<Tiling> tiling_of(fitsfile* file, const std::string& origin) {
  int status = 0, is_tiled = 0, columns = 0;
  if (fits_read_key_log(file, "ZTABLE", &is_tiled, nullptr, &status) != 0 || is_tiled == 0)
    return std::nullopt;
  Tiling tiling;
  fits_read_key(file, TULONGLONG, "ZNAXIS2", &tiling.rows, nullptr, &status);
  fits_read_key(file, TULONGLONG, "ZTILELEN", &tiling.tile_rows, nullptr, &status);
  fits_get_num_cols(file, &columns, &status);
  for (int column = 1; column <= columns; ++column) {
    int ignored = 0;
    tiling.has_rice |= keyword(file, "ZCTYP", column, ignored) == "RICE_1";
    if (descriptor_bytes(keyword(file, "ZFORM", column, status)) == 0) continue;
    tiling.unread_columns.insert(keyword(file, "TTYPE", column, status));
  }
  LONGLONG tiles = 0;
  fits_get_num_rowsll(file, &tiles, &status);
  const bool fits_its_tiles = tiling.rows > 0 && tiling.tile_rows > 0 &&
                              (tiling.rows - 1) / tiling.tile_rows + 1 == std::uint64_t(tiles);
  check(status == 0 && !fits_its_tiles ? BAD_DIMEN : status,
        origin + ": its compressed table can't be read");
  return tiling;
}

bool contradicts_datasum(fitsfile* file, const std::string& origin) {
  int status = 0, data_verdict = 0, header_verdict = 0;
  fits_verify_chksum(file, &data_verdict, &header_verdict, &status);
  check(status, origin + ": its compressed table can't be read");
  return data_verdict < 0;
}

Handle uncompress_tile(fitsfile* file, const Tiling& tiling, std::uint64_t tile,
                       const std::string& origin) {
  int status = 0, columns = 0;
  const std::string failure = fmt::format("{}: the tile from row {} on can't be uncompressed",
                                          origin, tile * tiling.tile_rows);
  const std::uint64_t rows = std::min(tiling.tile_rows, tiling.rows - tile * tiling.tile_rows);
  fits_get_num_cols(file, &columns, &status);
  std::vector<Bytes> values;
  std::size_t bytes = 0;
  for (int column = 1; column <= columns; ++column) {
    bytes += values.emplace_back(read_column(file, column, LONGLONG(tile), rows, status)).size();
  }
  LONGLONG row_bytes = 0;
  fits_read_key(file, TLONGLONG, "ZNAXIS1", &row_bytes, nullptr, &status);
  const bool has_that_width = row_bytes > 0 && std::uint64_t(row_bytes) == bytes / rows;
  check(status == 0 && !has_that_width ? BAD_ROW_WIDTH : status, failure);

  std::vector<std::byte> table(bytes);
  for (std::size_t offset = 0; const Bytes& column : values) {
    if (!column.empty())
      interleave(std::as_bytes(std::span(column)), column.size() / rows, offset, table);
    offset += column.size() / rows;
  }
  Handle plain = file_in_memory(status);
  copy_plain_header(file, plain.get(), LONGLONG(rows), status);
  fits_set_hdustruc(plain.get(), &status);
  fits_write_tblbytes(plain.get(), 1, 1, std::ssize(table),
                      reinterpret_cast<unsigned char*>(table.data()), &status);
  check(status, failure);
  return plain;
}

}  // namespace epocharray::dataflow::fits
