#include "storage/store/inspect.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <set>

#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "storage/codec/encoded_block.h"
#include "storage/store/delta_pages.h"
#include "storage/store/folder_guard.h"
#include "storage/store/replay.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// For reads that reach the medium, as a worker's do. It is closed if the file can't be opened.
Descriptor open_uncached(const fs::path& path) {
  Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return file;
  forget_cached_pages(file.get());
  try_direct_io(file.get());
  return file;
}

/// Returns how many bytes the file has there, or nothing after an error.
std::optional<size_t> read_pages(const Descriptor& file, uint64_t offset, const Buffer& pages) {
  constexpr int kTries = 3;
  size_t done = 0;
  // Only the file's end can lie within a page.
  for (int failures = 0; done < pages.size() && done % kPageBytes == 0;) {
    const ssize_t bytes = pread(file.get(), pages.data() + done, pages.size() - done,
                                static_cast<off_t>(offset + done));
    if (bytes == 0) break;
    if (bytes < 0 && ++failures == kTries) return std::nullopt;
    done += std::max<ssize_t>(bytes, 0);
  }
  return done;
}

/// `unreadable` gets the file if some page can't be read.
Buffer read_manifest(const fs::path& folder, FileId id, std::set<FileId>& unreadable) {
  const fs::path path = folder / store::name_of(id);
  std::error_code error;
  const uintmax_t size = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory || size == 0) return {};
  if (error) throw UsageError("can't read " + path.string() + ": " + error.message());
  // A running worker may have shortened the file meanwhile. The rest then reads as blank.
  Buffer pages = store::page_buffer(round_up_to_page(size));
  const Descriptor file = open_uncached(path);
  if (!file) throw UsageError("can't open " + path.string());
  if (read_pages(file, 0, pages)) return pages;
  for (uint64_t offset = 0; offset < size; offset += kPageBytes) {
    const Buffer page = pages.after(offset).first(kPageBytes);
    if (read_pages(file, offset, page)) continue;
    unreadable.insert(id);
    store::mark_unreadable(page);
  }
  return pages;
}

}  // namespace

StoreInspector::StoreInspector(const fs::path& folder, std::optional<Stamp> ledger_commit)
    : folder_(folder), blocks_(open_uncached(folder / store::name_of(store::kBlocksFile))) {
  std::set<FileId> unreadable;
  const Buffer first = read_manifest(folder, FileId{0}, unreadable);
  const Buffer second = read_manifest(folder, FileId{1}, unreadable);
  found_ = std::make_unique<store::Replayed>(
      store::replay({first.view(), second.view()}, folder.string()));
  for (const FileId file : unreadable) {
    if (store::is_spare(file, *found_)) continue;
    throw UsageError(
        fmt::format("can't read {}. To do without this worker's disk, move its folder away",
                    (folder / store::name_of(file)).string()));
  }
  if (ledger_commit)
    advance_to(found_->has_recorded_prepared() ? *found_->prepared : *ledger_commit);
}

void StoreInspector::advance_to(Stamp commit) {
  if (found_->prepared == commit) store::resolve_prepared(*found_, true);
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

void StoreInspector::use_page_cache() {
  fcntl(blocks_.get(), F_SETFL, 0);
  is_cached_ = true;
}

bool StoreInspector::read_bytes(uint64_t offset, std::span<std::byte> into) {
  if (is_cached_) {
    return pread(blocks_.get(), into.data(), into.size(), static_cast<off_t>(offset)) ==
           std::ssize(into);
  }
  const uint64_t skipped = offset % kPageBytes;
  const uint64_t bytes = round_up_to_page(skipped + into.size());
  if (pages_.size() < bytes) pages_ = store::page_buffer(bytes);
  const auto found = read_pages(blocks_, offset - skipped, pages_.first(bytes));
  if (found.value_or(0) < skipped + into.size()) return false;
  std::memcpy(into.data(), pages_.data() + skipped, into.size());
  return true;
}

std::string StoreInspector::read_delta(const store::BlockDelta& delta) {
  std::string parts(delta.bytes, '\0');
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(parts));
  if (!read_bytes(delta.offset(), bytes) || checksum(bytes) != delta.checksum) parts.clear();
  return parts;
}

bool StoreInspector::has_suspect_blocks_file() {
  uint64_t end = store::kLabelSlot.bytes;
  for (const store::BlockTable* table : {&found_->held, &found_->changes.staged}) {
    for_each_slot(*table,
                  [&](store::Slot slot) { end = std::max(end, slot.offset() + slot.bytes); });
    for_each_delta(*table, [&](const store::BlockDelta& delta) {
      end = std::max(end, delta.offset() + delta.bytes);
    });
  }
  std::array<std::byte, store::kLabelSlot.bytes> bytes{};
  return !read_bytes(end - 1, std::span(bytes).first(1)) || !read_bytes(0, bytes) ||
         !store::has_label(bytes, found_->blocks_label);
}

std::set<uint64_t> StoreInspector::find_lost_offsets() {
  std::set<uint64_t> lost;
  if (!has_suspect_blocks_file()) return lost;
  std::vector<std::byte> bytes(block_bytes());
  for (const store::BlockTable* table : {&found_->held, &found_->changes.staged}) {
    for (const auto& [extent, blocks] : *table) {
      for (const auto& [slot, expected] : blocks.locations()) {
        const auto encoded = std::span(bytes).first(slot.bytes);
        if (!read_bytes(slot.offset(), encoded) || checksum(encoded) != expected)
          lost.insert(slot.offset());
      }
      for (const store::BlockDelta& delta : blocks.deltas()) {
        if (read_delta(delta).empty()) lost.insert(delta.offset());
      }
    }
  }
  return lost;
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
  const std::span<const store::BlockDelta> deltas = store::deltas_in(found_->held, block);
  if (deltas.empty()) {
    return {is_intact ? Status::data : Status::corrupt, place->checksum, place->bytes};
  }
  const auto apply = [&](const store::BlockDelta& delta) {
    const std::string parts = read_delta(delta);
    return !parts.empty() && store::apply_delta(parts, into);
  };
  return {is_intact && std::ranges::all_of(deltas, apply) ? Status::data : Status::corrupt, 0,
          block_bytes()};
}

}  // namespace epocharray
