#include "epocharray/store.hpp"

#include <fmt/format.h>

#include "api/array_handles.h"
#include "inspection/read_records.h"

namespace epocharray {
namespace {

const wire::Array& entry_of(const SavedCommit& commit, uint32_t id) {
  return *commit.metadata().catalogue().find(ArrayId{id});
}

}  // namespace

uint64_t RawSavedArray::records_per_block() const {
  return commit_->metadata().block_bytes() / info_.record_bytes;
}

uint64_t RawSavedArray::records_per_extent() const { return records_per_block() * kExtentBlocks; }

void RawSavedArray::get(uint64_t first, std::span<std::byte> into) const {
  read_records(*commit_, entry_of(*commit_, id_), first, into);
}

void RawSavedArray::gather(std::span<const uint64_t> indices, std::span<std::byte> into) const {
  std::vector<Range> ranges;
  ranges.reserve(indices.size());
  for (const uint64_t index : indices) ranges.push_back({index, index + 1});
  get_scattered(ranges, into);
}

void RawSavedArray::get_scattered(std::span<const Range> ranges, std::span<std::byte> into) const {
  read_records(*commit_, entry_of(*commit_, id_), ranges, into);
}

inline namespace reading {

Store Store::open(const std::string& folder, std::optional<uint64_t> epoch) {
  return Store(open_saved_commit(folder, epoch));
}

uint64_t Store::epoch() const { return commit_->epoch(); }

std::string Store::commit_name() const {
  const wire::CommitId id = commit_->id();
  return fmt::format("{:016x}-{:x}-{:x}-{}-{}", raw(commit_->store()), id.incarnation(),
                     id.author(), id.generation(), id.epoch());
}

RawSavedArray Store::array(std::string_view name, std::string_view type,
                           uint32_t record_bytes) const {
  const wire::Array& entry = commit_->array(name);
  check_type(entry, type);
  if (record_bytes != 0 && record_bytes != entry.record_bytes()) {
    throw UsageError(fmt::format("array '{}' has records of {} bytes, not {}", name,
                                 entry.record_bytes(), record_bytes));
  }
  RawSavedArray array;
  array.commit_ = commit_;
  array.id_ = entry.id();
  array.info_ = info_of(entry);
  return array;
}

bool Store::exists(std::string_view name) const {
  return commit_->metadata().shown_catalogue().find(name) != nullptr;
}

std::vector<ArrayInfo> Store::arrays() const {
  std::vector<ArrayInfo> infos;
  const Catalogue shown = commit_->metadata().shown_catalogue();
  for (const auto& [id, array] : shown.arrays()) {
    if (!array.is_scratch()) infos.push_back(info_of(array));
  }
  return infos;
}

std::optional<std::string> Store::attribute(std::string_view name) const {
  return commit_->metadata().catalogue().attribute(name);
}

std::vector<std::string> Store::attribute_names() const {
  std::vector<std::string> names;
  for (const auto& entry : commit_->metadata().catalogue().attributes()) {
    names.push_back(entry.first);
  }
  return names;
}

}  // namespace reading
}  // namespace epocharray
