// NumPy's spelling of types, in .npy headers and in an array's `type`.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

/// A Python literal, with as much of the syntax as NumPy's types need. Tuples and lists are alike,
/// and a dict is a list of its keys and values in turn.
struct Literal {
  enum class Kind { word, string, list };
  Kind kind = Kind::word;
  std::string text;
  std::vector<Literal> items;

  /// These throw UsageError, without saying where the text came from.
  static Literal parse(std::string_view text);
  const Literal& at(std::string_view key) const;
  std::vector<std::uint64_t> as_shape() const;
};

/// Whether the columns describe an array of numbers or strings, rather than of records.
bool is_plain(const Columns& columns);
/// From "'<f8'" or "[('id', '<u8'), ...]". Nested records and Python objects are refused.
Columns columns_of(const Literal& descr);
/// The one column of an array of such records, whose rows have that shape.
Column column_of_records(const Literal& descr, std::vector<std::uint64_t> shape);
/// The columns' names as NumPy can have them: unique, and without quotes or bytes beyond ASCII.
std::vector<std::string> spelled_names(const Columns& columns);
/// The reverse of columns_of, without the shape of a plain array.
std::string descr_of(const Columns& columns);
/// "(3,)", "(2, 3)"
std::string spell_shape(const std::vector<std::uint64_t>& shape);

/// To and from ArrayInfo::type. An opaque record becomes its bytes. See also `array_for` in
/// trees/files/input.h.
Columns columns_of_record(const std::string& type, std::uint64_t record_bytes);
std::string record_type_of(const Columns& columns);

}  // namespace epocharray::dataflow
