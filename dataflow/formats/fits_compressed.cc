#include "dataflow/formats/fits_compressed.h"

#include <fmt/format.h>

extern "C" {
#include <fitsio2.h>
}

namespace epocharray::dataflow::fits {
namespace {

constexpr char kScheme[] = "epocharray://";
constexpr std::size_t kGzipOverheadBytes = 1024;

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

void copy_compressed_column(fitsfile* from, fitsfile* to, int column, LONGLONG row, int& status) {
  LONGLONG length = 0, offset = 0;
  // TSCAL and TZERO are meant for the values, and not for these bytes.
  for (fitsfile* file : {from, to}) fits_set_tscale(file, column, 1, 0, &status);
  fits_read_descriptll(from, column, row, &length, &offset, &status);
  std::vector<unsigned char> bytes(status == 0 ? length : 0);
  fits_read_col_byt(from, column, row, 1, length, 0, bytes.data(), nullptr, &status);
  fits_write_col_byt(to, column, 1, 1, length, bytes.data(), &status);
}

/// Writes zeros in place of a column that points into the heap, since the heap is not copied with a
/// tile.
void put_zeros(fitsfile* to, int column, int width, LONGLONG rows, int& status) {
  fits_update_key_str(to, fmt::format("ZFORM{}", column).c_str(), fmt::format("{}B", width).c_str(),
                      nullptr, &status);
  fits_update_key_str(to, fmt::format("ZCTYP{}", column).c_str(), "GZIP_1", nullptr, &status);
  std::vector<char> zeros(width * rows);
  std::size_t room = zeros.size() + kGzipOverheadBytes, length = 0;
  std::vector<char> gzipped(room);
  char* start = gzipped.data();
  compress2mem_from_mem(zeros.data(), zeros.size(), &start, &room, nullptr, &length, &status);
  fits_write_col(to, TBYTE, column, 1, 1, static_cast<LONGLONG>(length), start, &status);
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
    if (descriptor_bytes(keyword(file, "ZFORM", column, status)) == 0) continue;
    tiling.unread_columns.insert(keyword(file, "TTYPE", column, status));
  }
  check(status == 0 && tiling.tile_rows == 0 ? BAD_DIMEN : status,
        origin + ": its compressed table can't be read");
  return tiling;
}

Handle uncompress_tile(fitsfile* file, const Tiling& tiling, std::uint64_t tile,
                       const std::string& origin) {
  int status = 0, columns = 0;
  const Handle one = file_in_memory(status);
  Handle plain = file_in_memory(status);
  const auto rows =
      static_cast<LONGLONG>(std::min(tiling.tile_rows, tiling.rows - tile * tiling.tile_rows));
  fits_copy_header(file, one.get(), &status);
  for (const auto& [name, value] : {std::pair<const char*, LONGLONG>{"NAXIS2", 1},
                                    {"PCOUNT", 0},
                                    {"ZNAXIS2", rows},
                                    {"ZTILELEN", rows},
                                    {"ZPCOUNT", 0}}) {
    fits_update_key_lng(one.get(), name, value, nullptr, &status);
  }
  fits_set_hdustruc(one.get(), &status);
  fits_get_num_cols(file, &columns, &status);
  for (int column = 1; column <= columns && status == 0; ++column) {
    if (const int bytes = descriptor_bytes(keyword(file, "ZFORM", column, status))) {
      put_zeros(one.get(), column, bytes, rows, status);
    } else {
      copy_compressed_column(file, one.get(), column, LONGLONG(tile) + 1, status);
    }
  }
  fits_uncompress_table(one.get(), plain.get(), &status);
  check(status, fmt::format("{}: the tile from row {} on can't be uncompressed", origin,
                            tile * tiling.tile_rows));
  return plain;
}

}  // namespace epocharray::dataflow::fits
