// What reading and writing FITS share.
#pragma once

#include <fitsio.h>

#include <memory>
#include <mutex>
#include <string>

#include "dataflow/tables/table.h"

namespace epocharray::dataflow::fits {

/// Hold it around every call. Handles of the same file share their buffers inside the library.
inline std::unique_lock<std::recursive_mutex> lock() {
  static std::recursive_mutex mutex;
  return std::unique_lock(mutex);
}

/// A call does nothing if its status is not 0 already, so one check serves a run of calls.
inline void check(int status, const std::string& failure) {
  if (status == 0) return;
  char reason[FLEN_STATUS];
  fits_get_errstatus(status, reason);
  fits_clear_errmsg();
  throw UsageError(failure + ": " + reason);
}

struct Close {
  void operator()(fitsfile* file) const {
    const auto held = lock();
    int ignored = 0;
    fits_close_file(file, &ignored);
  }
};
using Handle = std::unique_ptr<fitsfile, Close>;

/// The keyword that holds a table's header, as encode_header gives it.
inline constexpr char kHeaderKeyword[] = "EPOCHARR";

/// The TZERO with which FITS stores integers of a type that it lacks, or 0. For a uint64 it wraps.
inline std::uint64_t offset_of_integers(const Column& column) {
  const std::uint64_t half = std::uint64_t{1} << (8 * column.element_bytes() - 1);
  if (column.element_bytes() == 1) return column.type[1] == 'i' ? -half : 0;
  return column.type[1] == 'u' ? half : 0;
}

struct ElementType {
  std::string_view type;  ///< As NumPy spells it, without the byte order.
  int code;               ///< CFITSIO's.
  char form;              ///< For TFORM. The library turns S, U, V and W into a TZERO.
};
inline constexpr ElementType kElementTypes[] = {
    {"b1", TLOGICAL, 'L'},    {"u1", TBYTE, 'B'},  {"i1", TSBYTE, 'S'},  {"i2", TSHORT, 'I'},
    {"u2", TUSHORT, 'U'},     {"i4", TINT, 'J'},   {"u4", TUINT, 'V'},   {"i8", TLONGLONG, 'K'},
    {"u8", TULONGLONG, 'W'},  {"f4", TFLOAT, 'E'}, {"f8", TDOUBLE, 'D'}, {"c8", TCOMPLEX, 'C'},
    {"c16", TDBLCOMPLEX, 'M'}};

/// TNULL is a stored value, without that offset. But astropy writes and reads it with the offset.
/// This tells its default for an unsigned column, which nobody would choose as a stored value.
inline bool is_astropys_null(std::int64_t null, const Column& column) {
  constexpr std::int64_t kDefault = 999999;
  return column.type[1] == 'u' &&
         null == (column.element_bytes() == 2 ? kDefault & UINT16_MAX : kDefault);
}

}  // namespace epocharray::dataflow::fits
