// Compressed FITS. CFITSIO can inflate a gzipped file or a tiled table only whole and into memory,
// and trusts a tiled table's sizes. So we inflate them ourselves, a small part at a time. Call
// these under `lock()`.
#pragma once

#include "dataflow/formats/fits_library.h"
#include "dataflow/tables/input_file.h"

namespace epocharray::dataflow::fits {

/// Opens the file with a driver of our own, by which CFITSIO reads it through the InputFile.
Handle open_gzipped(std::shared_ptr<const InputFile> file);

/// A table that `fpack -table` has compressed. Each of its rows is a tile of the original.
struct Tiling {
  std::uint64_t rows = 0;  ///< Of the original.
  std::uint64_t tile_rows = 0;
  /// The columns whose values vary in length. `uncompress_tile` fills them with zeros.
  std::set<std::string> unread_columns;
  bool has_rice = false;  ///< Whether a column is compressed with that.
};
/// Nothing if the present extension is no such table.
std::optional<Tiling> tiling_of(fitsfile* file, const std::string& origin);
/// Reads the whole table, and compares it with its DATASUM, if it has one.
bool contradicts_datasum(fitsfile* file, const std::string& origin);
/// An ordinary table in memory, with that tile's rows.
Handle uncompress_tile(fitsfile* file, const Tiling& tiling, std::uint64_t tile,
                       const std::string& origin);

}  // namespace epocharray::dataflow::fits
