#include "storage/store/inspect.h"

#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "storage/codec/encoded_block.h"
#include "storage/store/folder_guard.h"
#include "storage/store/replay.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

std::string read_file(const fs::path& path) {
  std::error_code error;
  const uintmax_t size = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  std::ifstream file(path, std::ios::binary);
  std::string bytes(error ? 0 : size, '\0');
  // A running worker may have shortened the file meanwhile. The rest then reads as blank.
  if (error || !file || file.read(bytes.data(), std::ssize(bytes)).bad()) {
    throw UsageError("can't read " + path.string() + (error ? ": " + error.message() : ""));
  }
  return bytes;
}

}  // namespace

StoreInspector::StoreInspector(const fs::path& folder, std::optional<Stamp> ledger_commit)
    : folder_(folder), blocks_(folder / store::name_of(store::kBlocksFile), std::ios::binary) {
  const std::string first = read_file(folder / store::name_of(FileId{0}));
  const std::string second = read_file(folder / store::name_of(FileId{1}));
  found_ = std::make_unique<store::Replayed>(store::replay({first, second}, folder.string()));
  if (ledger_commit && found_->prepared == ledger_commit) store::resolve_prepared(*found_, true);
}

StoreInspector::~StoreInspector() = default;

StoreId StoreInspector::id() const { return found_->id; }
uint32_t StoreInspector::block_bytes() const { return found_->block_bytes; }
Stamp StoreInspector::committed() const { return found_->committed; }
std::optional<Stamp> StoreInspector::prepared() const { return found_->prepared; }
const std::string& StoreInspector::damage() const { return found_->damage; }
const Store::Metadata& StoreInspector::metadata() const { return found_->metadata; }
bool StoreInspector::holds(ExtentId extent) const { return found_->held.contains(extent); }

std::optional<StoreInspector::FileRange> StoreInspector::place_of(BlockId block) const {
  const auto location = store::locate(found_->held, block);
  if (!location) return std::nullopt;
  return FileRange{folder_ / store::name_of(store::kBlocksFile), location->slot.offset(),
                   location->slot.bytes, location->checksum};
}

bool StoreInspector::read_bytes(uint64_t offset, std::span<std::byte> into) {
  blocks_.clear();
  blocks_.seekg(static_cast<std::streamoff>(offset));
  return !blocks_.read(reinterpret_cast<char*>(into.data()), std::ssize(into)).fail();
}

bool StoreInspector::has_suspect_blocks_file() {
  uint64_t end = store::kLabelSlot.bytes;
  for (const store::BlockTable* table : {&found_->held, &found_->changes.staged}) {
    for_each_slot(*table,
                  [&](store::Slot slot) { end = std::max(end, slot.offset() + slot.bytes); });
  }
  std::array<std::byte, store::kLabelSlot.bytes> bytes{};
  return !read_bytes(end - 1, std::span(bytes).first(1)) || !read_bytes(0, bytes) ||
         !store::has_label(bytes, found_->blocks_label);
}

void StoreInspector::forget_lost_extents() {
  if (!has_suspect_blocks_file()) return;
  std::vector<std::byte> bytes(block_bytes());
  const auto is_intact = [&](store::Location location) {
    const auto encoded = std::span(bytes).first(location.slot.bytes);
    return read_bytes(location.slot.offset(), encoded) && checksum(encoded) == location.checksum;
  };
  std::vector<ExtentId> lost;
  for (const store::BlockTable* table : {&found_->held, &found_->changes.staged}) {
    for (const auto& [extent, blocks] : *table) {
      if (!std::ranges::all_of(blocks.locations(), is_intact)) lost.push_back(extent);
    }
  }
  for (const ExtentId extent : lost) {
    found_->held.erase(extent);
    std::erase(found_->changes.gained, extent);
  }
}

Store::Read StoreInspector::read(BlockId block, std::span<std::byte> into) {
  using Status = Store::Read::Status;
  EA_CHECK(holds(extent_of(block)) && into.size() == block_bytes());
  const auto place = place_of(block);
  if (!place) {
    std::ranges::fill(into, std::byte{0});
    return {Status::zeros};
  }
  const std::span<std::byte> encoded = into.first(place->bytes);
  const bool is_intact = read_bytes(place->offset, encoded) &&
                         checksum(encoded) == place->checksum && expand(into, place->bytes);
  return {is_intact ? Status::data : Status::corrupt, place->checksum, place->bytes};
}

}  // namespace epocharray
