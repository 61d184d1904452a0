// A table's header, units and null values as text, for the places that have no keywords for them.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

/// One line of JSON, or an empty string if there is nothing to record.
std::string encode_annotations(const TableHeader& header, const Columns& columns = {});
/// The same without the columns' units and null values, for a format that has keywords for those.
std::string encode_header(const TableHeader& header, const Columns& columns);
/// Encodes only the fields in which `header` differs from `known`.
std::string encode_difference(const TableHeader& header, const TableHeader& known);
/// Sets the table's header, and the units and null values of its columns.
/// Throws UsageError.
void decode_annotations(const std::string& text, TableReader& table);

/// The attribute in which a store keeps the annotations of an array. It is dropped with the array.
inline std::string annotations_attribute(const std::string& array) { return array + ":header"; }

inline constexpr std::string_view kAnnotationComment = "# epocharray: ";
/// The comment in which a .npy or CSV file records the annotations, without a newline. Not every
/// program that reads such files expects a comment. So the comment is empty unless the numbers
/// would be misread without it: if there is a header, an angle in radians or hours, or a null value
/// in a format that can't leave a field empty.
std::string annotation_comment(const TableHeader& header, const Columns& columns,
                               bool has_empty_fields);
/// Decodes such a comment, if `text` has one.
void decode_annotation_comment(std::string_view text, TableReader& table);

/// When astropy stacks tables, it keeps the header of only the last, but the HISTORY of all. So
/// that gets these lines, for the header's box, G and each softening. python/epocharray/_stacks.py
/// has them too.
std::vector<std::string> history_marks(const TableHeader& header);
/// If the texts hold marks that differ, the box, G or a single softening no longer holds for all
/// rows. It is then lost, and with the softening the header's only kind.
void forget_what_differs_in_stack(const std::vector<std::string>& history, TableHeader& header);

}  // namespace epocharray::dataflow
