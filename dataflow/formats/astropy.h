// astropy's description of a table. That is YAML: at the top of an ECSV file, beside a dataset of
// HDF5, or in the comments of FITS.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

struct AstropyDescription {
  struct Item {
    std::string name, unit, datatype, subtype;
  };

  AstropyDescription() = default;
  /// Throws UsageError, which names `origin`, if that is no such description. It may be empty.
  AstropyDescription(const std::string& yaml, const std::string& origin);

  /// Gives those columns that have no unit that of the item of their name.
  void give_units(Columns& columns) const;
  /// Gives the table what the keywords say.
  void annotate(TableReader& table) const;

  std::vector<Item> items;  ///< One for each column.
  char delimiter = ' ';
  std::string annotations;  ///< See annotations.h.
  double box_size = 0;      ///< The keyword BOXSIZE. NaN if that is no number.
};

}  // namespace epocharray::dataflow
