// Arrays that are stored chunk by chunk, as Python's `chunks=` makes them (journal/chunks.md).
#pragma once

#include <functional>
#include <optional>

#include "epocharray/array.hpp"

namespace epocharray::dataflow {

/// The type with which to open an array that may be chunked. The empty type refuses such an array,
/// since its caller would take the records for rows.
inline constexpr std::string_view kAnyLayout = "*";

/// The rows' type, "(2000,)<f8", whether or not `type` begins with "chunks(100, 100) of ".
std::string row_type_of(std::string_view type);

/// Where the elements of a chunked array are. Each is one record. The chunks follow each other in C
/// order, and so do the elements of each. Chunks at the edges are cut short, so nothing is padded.
class ChunkGrid {
 public:
  /// The chosen indices along one axis, in the order that they have in memory.
  struct Axis {
    std::vector<Range> indices;
    std::int64_t stride_bytes = 0;
  };
  using Selection = std::vector<Axis>;
  /// These move the records of the ranges, which lie back to back in the bytes.
  using Getter = std::function<void(std::span<const Range>, std::span<std::byte>)>;
  using Putter = std::function<void(std::span<const Range>, std::span<const std::byte>)>;

  /// Nothing if the array is not chunked. Throws UsageError if its type is malformed.
  static std::optional<ChunkGrid> of(const ArrayInfo& array);

  /// Replaces indices in the C order of the whole array by those of the same elements' records.
  void to_records(std::span<std::uint64_t> indices) const;
  /// Whole rows, back to back.
  Selection select_rows(std::vector<Range> rows) const;

  /// These go chunk by chunk, a few megabytes at a time. The pointer is to the selection's first
  /// element. If an index repeats, its last value is put last.
  void read(const Selection& selection, std::byte* into, const Getter& get) const;
  void write(const Selection& selection, const std::byte* from, const Putter& put) const;
  /// The same walk, with no bytes moved.
  void visit(const Selection& selection,
             const std::function<void(std::span<const Range>)>& look) const;

 private:
  class Walk;
  ChunkGrid() = default;

  std::uint64_t record_at(std::span<const std::uint64_t> place) const;

  std::vector<std::uint64_t> shape_;
  std::vector<std::uint64_t> chunk_;
  std::size_t element_bytes_ = 0;
};

}  // namespace epocharray::dataflow
