#include "cluster/metadata/catalogue.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "base/malformed.h"
#include "base/run_list.h"
#include "epocharray/errors.hpp"

namespace epocharray {

Geometry::Geometry(const wire::Array& array, uint32_t block_bytes) : id(ArrayId{array.id()}) {
  if (array.record_bytes() == 0 || array.record_bytes() > block_bytes ||
      array.id() >= kRunLimit / kMaxArrayBlocks) {
    throw Malformed("array");
  }
  records_per_block = block_bytes / array.record_bytes();
  blocks = array.size() / records_per_block + (array.size() % records_per_block != 0 ? 1 : 0);
  extents = blocks / kExtentBlocks + (blocks % kExtentBlocks != 0 ? 1 : 0);
}

Catalogue::Catalogue(const wire::Catalogue& encoded) : last_id_(encoded.last_id()) {
  for (const wire::Array& array : encoded.arrays()) put(array);
  for (const wire::Attribute& attribute : encoded.attributes()) put(attribute);
}

wire::Catalogue Catalogue::encode() const {
  wire::Catalogue encoded;
  encoded.set_last_id(last_id_);
  for (const auto& [id, array] : *arrays_) *encoded.add_arrays() = array;
  for (const auto& [name, value] : *attributes_) {
    wire::Attribute& attribute = *encoded.add_attributes();
    attribute.set_name(name);
    attribute.set_value(value);
  }
  return encoded;
}

size_t Catalogue::bytes() const {
  constexpr size_t kFramingBytes = 16;
  size_t total = kFramingBytes * (1 + attributes_->size()) + attribute_bytes_;
  for (const auto& [id, array] : *arrays_) total += kFramingBytes + array.ByteSizeLong();
  return total;
}

const wire::Array* Catalogue::find(ArrayId id) const {
  const auto found = arrays_->find(id);
  return found == arrays_->end() ? nullptr : &found->second;
}

/// A guest's scratch has no claim to its name, which a user's array may have too.
const wire::Array* Catalogue::find(std::string_view name) const {
  const auto found = std::find_if(arrays_->begin(), arrays_->end(), [&](const auto& entry) {
    return entry.second.name() == name && !entry.second.is_scratch();
  });
  return found == arrays_->end() ? nullptr : &found->second;
}

const wire::Array* Catalogue::made_from(ArrayId source) const {
  for (const ArrayId id : derived_) {
    if (std::ranges::count(find(id)->derivation().sources(), raw(source)) > 0) return find(id);
  }
  return nullptr;
}

bool Catalogue::is_made_from_input(const wire::Array& array) {
  return std::ranges::count(array.derivation().sources(), raw(kInput)) > 0;
}

std::vector<ArrayId> Catalogue::derived_by_others(uint64_t run) const {
  std::vector<ArrayId> found;
  for (const ArrayId id : derived_) {
    if (find(id)->derivation().run() != run) found.push_back(id);
  }
  return found;
}

void Catalogue::drop(ArrayId id) {
  wire::Edit edit;
  edit.set_kind(wire::Edit::DROP);
  edit.set_drops_all_attributes(true);
  edit.mutable_array()->set_id(raw(id));
  apply(edit);
}

std::optional<std::string> Catalogue::attribute(std::string_view name) const {
  const auto found = attributes_->find(name);
  if (found == attributes_->end()) return std::nullopt;
  return found->second;
}

void Catalogue::put(const wire::Array& array) {
  arrays_.to_change()[ArrayId{array.id()}] = array;
  if (array.has_derivation()) derived_.insert(ArrayId{array.id()});
  last_id_ = std::max(last_id_, array.id());
}

void Catalogue::put(const wire::Attribute& attribute) {
  erase_attribute(attribute.name());
  attributes_.to_change().emplace(attribute.name(), attribute.value());
  attribute_bytes_ += attribute.name().size() + attribute.value().size();
}

void Catalogue::erase_attribute(const std::string& name) {
  if (!attributes_->contains(name)) return;
  const auto erased = attributes_.to_change().extract(name);
  attribute_bytes_ -= name.size() + erased.mapped().size();
}

bool Catalogue::is_attribute_of(const std::string& array_name, std::string_view name,
                                bool with_colons) const {
  for (size_t end = array_name.size() + 1; (end = name.find(':', end)) != name.npos; ++end) {
    if (!with_colons || find(name.substr(0, end)) != nullptr) return false;
  }
  return name.starts_with(array_name + ':');
}

void Catalogue::drop_attributes_of(const std::string& array_name, bool with_colons) {
  const std::string prefix = array_name + ':';
  std::vector<std::string> dropped;
  for (auto entry = attributes_->lower_bound(prefix);
       entry != attributes_->end() && entry->first.starts_with(prefix); ++entry) {
    if (is_attribute_of(array_name, entry->first, with_colons)) dropped.push_back(entry->first);
  }
  for (const std::string& name : dropped) erase_attribute(name);
}

void Catalogue::apply(const wire::Edit& edit) {
  if (edit.kind() == wire::Edit::DROP || edit.kind() == wire::Edit::HIDE) {
    const wire::Array* array = find(ArrayId{edit.array().id()});
    if (array != nullptr && !array->is_scratch())
      drop_attributes_of(array->name(), edit.drops_all_attributes());
    arrays_.to_change().erase(ArrayId{edit.array().id()});
    derived_.erase(ArrayId{edit.array().id()});
  } else {
    put(edit.array());
  }
}

void Catalogue::apply(const wire::Outcome& outcome) {
  for (const wire::Edit& edit : outcome.step().edits()) apply(edit);
  for (const wire::Attribute& attribute : outcome.attributes()) {
    if (attribute.value().empty()) {
      erase_attribute(attribute.name());
    } else {
      put(attribute);
    }
  }
}

void check_array_size(const wire::Array& array, uint32_t block_bytes) {
  if (Geometry(array, block_bytes).blocks > kMaxArrayBlocks) {
    throw UsageError("array '" + array.name() + "' would have more than 2^32 blocks");
  }
}

uint32_t end_of_records(const Catalogue& catalogue, uint32_t block_bytes, BlockId block) {
  const wire::Array* array = catalogue.find(array_of(block));
  if (array == nullptr) return 0;
  const uint64_t records = Geometry(*array, block_bytes).records_per_block;
  const uint64_t first = std::min(index_in_array(block) * records, array->size());
  return static_cast<uint32_t>(std::min(records, array->size() - first)) * array->record_bytes();
}

RowRange rows_with(const wire::Array& array, uint64_t begin, uint64_t end) {
  // Such a type is "chunks(100, 10, 10) of (20, 30)<f8".
  const std::string_view type = array.type();
  if (!type.starts_with("chunks(")) return {begin, end};
  const auto number_after = [type](size_t at) {
    uint64_t number = 1;
    at = std::min(type.find_first_not_of(' ', at + 1), type.size());
    std::from_chars(type.data() + at, type.data() + type.size(), number);
    return std::max<uint64_t>(number, 1);
  };
  const uint64_t chunk_rows = number_after(type.find('('));
  uint64_t first = begin, last = std::max<uint64_t>(end, 1) - 1, rows = array.size();
  const size_t shape = type.find('(', type.find(')')), shape_end = type.find(')', shape);
  for (size_t at = shape; at < shape_end; at = type.find(',', at + 1)) {
    for (uint64_t* count : {&first, &last, &rows}) *count /= number_after(at);
  }
  return {first - first % chunk_rows, std::min(last - last % chunk_rows + chunk_rows, rows), true};
}

std::string describe_rows(RowRange rows) {
  return fmt::format("{} [{}, {})", rows.is_chunked ? "parts of rows" : "records", rows.begin,
                     rows.end);
}

std::string describe_blocks(const Catalogue& catalogue, uint32_t block_bytes, BlockId begin,
                            BlockId end) {
  const wire::Array* array = catalogue.find(array_of(begin));
  if (array == nullptr) return "a block of a dropped array";
  const uint64_t records = Geometry(*array, block_bytes).records_per_block;
  const uint64_t first = index_in_array(begin) * records;
  const uint64_t last = std::min(first + (raw(end) - raw(begin)) * records, array->size());
  return fmt::format("array '{}', {}", array->name(),
                     describe_rows(rows_with(*array, first, last)));
}

std::string describe_extents(const Catalogue& catalogue, uint32_t block_bytes,
                             std::string_view extents) {
  constexpr size_t kRangesToName = 8;
  std::vector<std::string> ranges;
  size_t count = 0;
  for (RunReader runs(extents); runs.peek(); runs.skip_to(runs.peek()->end)) {
    if (++count > kRangesToName) continue;
    ranges.push_back(describe_blocks(catalogue, block_bytes,
                                     block_at(ExtentId{runs.peek()->begin}, 0),
                                     block_at(ExtentId{runs.peek()->end}, 0)));
  }
  if (count > kRangesToName) ranges.push_back(fmt::format("{} more ranges", count - kRangesToName));
  return fmt::format("{}", fmt::join(ranges, "; "));
}

}  // namespace epocharray
