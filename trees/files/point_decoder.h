// Which columns of a table hold its points, and how they become Points.
#pragma once

#include "trees/load.h"
#include "trees/tables/table.h"

namespace epocharray::trees {

/// Names of columns. If both lists are empty, they are guessed: see docs/files.md.
struct Coordinates {
  /// One column of three numbers, or three columns.
  std::vector<std::string> position;
  /// Right ascension and declination in degrees, and perhaps a distance.
  std::vector<std::string> sky;
};

/// Reads rows as points. A point's id is its row. Thread-safe.
class PointDecoder {
 public:
  /// Whether to read velocities (or else 0) and masses (or else 1), if the table has them.
  enum class Dynamics { ignored, read };

  /// Whether the rows are N x 3 numbers, or have a `position`: points beyond doubt.
  static bool holds_points(const Columns& columns);
  /// Throws UsageError, which says what is missing.
  explicit PointDecoder(std::shared_ptr<const TableReader> table, const Coordinates& chosen = {},
                        Dynamics dynamics = Dynamics::ignored);

  const TableReader& table() const { return *table_; }
  /// Valid as long as this decoder.
  PointOrigin origin() const;
  bool has_sky_coordinates() const { return !sky_.empty(); }
  /// Whether the points are directions, and so on the unit sphere.
  bool is_on_sky() const { return sky_.size() == 2; }

  void read(std::uint64_t first_row, std::span<Point> points) const;
  void decode(std::uint64_t first_row, std::span<const std::byte> rows,
              std::span<Point> points) const;

 private:
  using Names = std::vector<std::string>;
  /// One number of each row.
  struct Field {
    std::uint64_t offset = 0;
    double (*convert)(const std::byte*) = nullptr;

    double in(const std::byte* row) const { return convert(row + offset); }
  };
  using Fields = std::vector<Field>;

  /// The columns must have `count` numbers between them, unless no column is named.
  Fields take(const Names& names, std::size_t count, std::string_view meaning);
  void pick(std::span<const std::uint64_t> picked, std::span<Point> points) const;
  Position position_in(const std::byte* row) const;

  std::shared_ptr<const TableReader> table_;
  TableReader::Wanted wanted_;
  Fields position_, sky_, velocity_, mass_;
};

/// As load_points.
LoadedPoints load_points(Job& job, const std::string& name, const PointDecoder& decoder);

/// The angle between two points of the unit sphere that are `chord` apart.
double degrees_of_chord(double chord);

}  // namespace epocharray::trees
