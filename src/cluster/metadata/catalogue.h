// The store's arrays and attributes, by name.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/metadata/copy_on_write.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

/// How an array's records fall into blocks.
struct Geometry {
  Geometry(const wire::Array& array, uint32_t block_bytes);

  ArrayId id;
  uint64_t records_per_block;
  uint64_t blocks;
  uint64_t extents;

  ExtentId first_extent() const { return extent_of(block_at(id, 0)); }
  ExtentId end_extent() const { return ExtentId{raw(first_extent()) + extents}; }
};

/// Each attempt and each rollback makes a copy, so that costs nothing until the copy is changed. A
/// change ends the life of all pointers and references into this catalogue.
class Catalogue {
 public:
  Catalogue() = default;
  /// Throws Malformed.
  explicit Catalogue(const wire::Catalogue& encoded);
  wire::Catalogue encode() const;
  /// About as many as it takes when encoded, and no fewer.
  size_t bytes() const;

  const std::map<ArrayId, wire::Array>& arrays() const { return *arrays_; }
  const wire::Array* find(ArrayId id) const;
  const wire::Array* find(std::string_view name) const;
  const std::set<ArrayId>& derived() const { return derived_; }
  /// One of the derived arrays that have this source, or null.
  const wire::Array* made_from(ArrayId source) const;
  /// Among a derivation's sources, this stands for an input outside the store.
  static constexpr ArrayId kInput{};
  static bool is_made_from_input(const wire::Array& array);
  /// The derived arrays whose recipes are in the program of another run than `run`.
  std::vector<ArrayId> derived_by_others(uint64_t run) const;
  std::optional<std::string> attribute(std::string_view name) const;
  /// Whether an attribute of that name goes when the array is dropped.
  bool is_attribute_of(const std::string& array_name, std::string_view name,
                       bool with_colons = true) const;
  const auto& attributes() const { return *attributes_; }
  ArrayId unused_id() const { return ArrayId{last_id_ + 1}; }

  void apply(const wire::Edit& edit);
  void drop(ArrayId id);
  /// Applies the outcome's edits and attributes.
  void apply(const wire::Outcome& outcome);

 private:
  /// Drops the attributes named ARRAY:KEY, so that they don't describe a later array of the same
  /// name. Names and keys may both have colons, so an attribute is that of the array with the
  /// longest name that fits.
  void drop_attributes_of(const std::string& array_name, bool with_colons);
  void put(const wire::Array& array);
  void put(const wire::Attribute& attribute);
  void erase_attribute(const std::string& name);

  CopyOnWrite<std::map<ArrayId, wire::Array>> arrays_;
  CopyOnWrite<std::map<std::string, std::string, std::less<>>> attributes_;
  std::set<ArrayId> derived_;
  size_t attribute_bytes_ = 0;  // Of their names and values.
  uint32_t last_id_ = 0;
};

/// Where the last record in `block` ends. The bytes from there on are zeros.
uint32_t end_of_records(const Catalogue& catalogue, uint32_t block_bytes, BlockId block);

/// Where some stored records are, as a user counts. An array with `chunks` stores its elements
/// chunk by chunk, so its records are parts of a range of rows.
struct RowRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_chunked = false;
};
RowRange rows_with(const wire::Array& array, uint64_t begin, uint64_t end);
/// "records [10, 20)", or "parts of rows [10, 20)".
std::string describe_rows(RowRange rows);

/// "array 'stars', records [10, 20)", for messages. The blocks need not be in any array.
std::string describe_blocks(const Catalogue& catalogue, uint32_t block_bytes, BlockId begin,
                            BlockId end);
/// The same for a run list of extents. Beyond the first few runs, it only counts them.
std::string describe_extents(const Catalogue& catalogue, uint32_t block_bytes,
                             std::string_view extents);

/// Throws UsageError if the array has more blocks than can be numbered.
void check_array_size(const wire::Array& array, uint32_t block_bytes);

}  // namespace epocharray
