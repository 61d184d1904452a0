// FITS tables, through CFITSIO.
#pragma once

#include "dataflow/formats/format.h"

namespace epocharray::dataflow {

/// A binary or ASCII table, with TSCAL and TZERO applied. The part is an extension's name or
/// number, and by default the first table.
std::shared_ptr<const TableReader> open_fits(Job& job, const Location& location);

/// A binary table in extension 1. A column without a name is called `data`.
std::vector<Placement> create_fits(const std::string& path, std::uint64_t rows, const Columns&,
                                   const TableHeader&);
void encode_fits(const Columns& columns, std::span<std::byte> rows);

}  // namespace epocharray::dataflow
