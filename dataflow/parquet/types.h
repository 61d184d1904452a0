// Converts between Arrow's types and NumPy's.
#pragma once

#include <arrow/type_fwd.h>

#include "dataflow/parquet/message.h"

namespace epocharray::parquet_link {

/// The type and the shape. Nothing if its values fit in no row of fixed size.
std::optional<Values> values_of(const arrow::DataType& type);
/// Of one element. Throws if Parquet has no such type.
std::shared_ptr<arrow::DataType> element_type_of(const Values& values);

std::size_t element_bytes(const Values& values);
/// How many elements a value has from this axis on.
std::size_t elements_from(const Values& values, std::size_t axis);

}  // namespace epocharray::parquet_link
