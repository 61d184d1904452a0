#include "data/sharing/directory.h"

#include <atomic>

#include "base/hash.h"

namespace epocharray {
namespace {

// The header's words.
enum : size_t { kProcess, kVersion, kGeneration, kEpoch, kFrameSets, kExtentSets, kRows };
constexpr size_t kHeaderWords = 8;

// The words of a frame's slot. A key is the block or the extent plus one, and 0 marks a free slot.
enum : size_t { kFrameKey, kFrameVersion, kFrameAddress, kFrameChecksum, kFrameWords };
constexpr size_t kFrameWays = 4;

enum : size_t { kExtentKey, kExtentRow, kExtentWords };
constexpr size_t kExtentWays = 8;

// The words of a block within a row.
enum : size_t { kPlaceOffset, kPlaceBytesAndChecksum, kPlaceWords };
constexpr size_t kRowWords = kExtentBlocks * kPlaceWords;

/// The offset of a block that has deltas. Only its own worker can put it together.
constexpr uint64_t kNoPlace = UINT64_MAX;

/// There are twice as many slots as entries, so that few sets overflow.
constexpr size_t kSlotsPerEntry = 2;

uint64_t load(std::span<const uint64_t> table, size_t word) {
  return __atomic_load_n(&table[word], __ATOMIC_ACQUIRE);
}

void put(std::span<uint64_t> table, size_t word, uint64_t value) {
  __atomic_store_n(&table[word], value, __ATOMIC_RELEASE);
}

/// Orders plain accesses, to frames and rows, with those to the versions. The thread sanitizer has
/// no fences, and can't see the other process anyway.
void fence([[maybe_unused]] std::memory_order order) {
#ifndef __SANITIZE_THREAD__
  std::atomic_thread_fence(order);
#endif
}

void raise_version(std::span<uint64_t> table, size_t word) {
  put(table, word, table[word] + 1);
  fence(std::memory_order_release);
}

uint64_t key_of(auto id) { return raw(id) + 1; }

/// The first word of the set's slot that has this key.
std::optional<size_t> find_slot(std::span<const uint64_t> table, size_t set, size_t ways,
                                size_t slot_words, uint64_t key) {
  for (size_t slot = set; slot < set + ways * slot_words; slot += slot_words) {
    if (load(table, slot) == key) return slot;
  }
  return std::nullopt;
}

}  // namespace

DirectoryShape DirectoryShape::for_room(size_t frames, size_t extents) {
  return {frames * kSlotsPerEntry / kFrameWays + 1, extents * kSlotsPerEntry / kExtentWays + 1,
          extents};
}

size_t DirectoryShape::frame_set_of(BlockId block) const {
  return kHeaderWords + scramble(raw(block)) % frame_sets * kFrameWays * kFrameWords;
}

size_t DirectoryShape::extent_set_of(ExtentId extent) const {
  return kHeaderWords + frame_sets * kFrameWays * kFrameWords +
         scramble(raw(extent)) % extent_sets * kExtentWays * kExtentWords;
}

size_t DirectoryShape::row(size_t index) const {
  return kHeaderWords + frame_sets * kFrameWays * kFrameWords +
         extent_sets * kExtentWays * kExtentWords + index * kRowWords;
}

// ---- The writer

DirectoryWriter::DirectoryWriter(std::span<uint64_t> table, DirectoryShape shape, uint64_t process)
    : table_(table), shape_(shape) {
  EA_CHECK(table.size() == shape.words());
  put(table_, kVersion, 1);
  put(table_, kFrameSets, shape.frame_sets);
  put(table_, kExtentSets, shape.extent_sets);
  put(table_, kRows, shape.rows);
  put(table_, kProcess, process);
}

void DirectoryWriter::open(Stamp stamp) {
  EA_CHECK(table_[kVersion] % 2 == 1);
  put(table_, kGeneration, raw(stamp.generation));
  put(table_, kEpoch, raw(stamp.epoch));
  raise_version(table_, kVersion);
}

void DirectoryWriter::close() {
  if (table_[kVersion] % 2 == 0) raise_version(table_, kVersion);
}

void DirectoryWriter::list_frame(BlockId block, std::span<const std::byte> frame) {
  set_frame(block, reinterpret_cast<uintptr_t>(frame.data()), checksum(frame));
}

void DirectoryWriter::list_fetch(BlockId block) { set_frame(block, 0, 0); }

void DirectoryWriter::set_frame(BlockId block, uint64_t address, uint32_t checksum) {
  const size_t set = shape_.frame_set_of(block);
  std::optional<size_t> slot = find_slot(table_, set, kFrameWays, kFrameWords, key_of(block));
  if (!slot) slot = find_slot(table_, set, kFrameWays, kFrameWords, 0);
  // In a full set it replaces some entry, since a new block is the likeliest to be wanted.
  write_frame_slot(slot.value_or(set + raw(block) % kFrameWays * kFrameWords), key_of(block),
                   address, checksum);
}

void DirectoryWriter::remove_frame(BlockId block) {
  const auto slot =
      find_slot(table_, shape_.frame_set_of(block), kFrameWays, kFrameWords, key_of(block));
  if (slot) write_frame_slot(*slot, 0, 0, 0);
}

void DirectoryWriter::write_frame_slot(size_t slot, uint64_t key, uint64_t address,
                                       uint32_t checksum) {
  raise_version(table_, slot + kFrameVersion);
  put(table_, slot + kFrameKey, key);
  put(table_, slot + kFrameAddress, address);
  put(table_, slot + kFrameChecksum, checksum);
  raise_version(table_, slot + kFrameVersion);
}

void DirectoryWriter::update_extent(ExtentId extent, const Store& store) {
  EA_CHECK(table_[kVersion] % 2 == 1);
  const size_t set = shape_.extent_set_of(extent);
  if (const auto old = find_slot(table_, set, kExtentWays, kExtentWords, key_of(extent))) {
    remove_extent(*old);
  }
  const std::optional<size_t> slot = find_slot(table_, set, kExtentWays, kExtentWords, 0);
  if (free_rows_.empty() && rows_used_ < shape_.rows) free_rows_.push_back(rows_used_++);
  if (!store.holds(extent) || !slot || free_rows_.empty()) return;

  const size_t row = free_rows_.back();
  free_rows_.pop_back();
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const Store::FileRange place = store.place_of(block_at(extent, position));
    const size_t word = shape_.row(row) + position * kPlaceWords;
    table_[word + kPlaceOffset] = place.has_deltas ? kNoPlace : place.offset;
    table_[word + kPlaceBytesAndChecksum] = uint64_t{place.encoded_bytes} << 32 | place.checksum;
  }
  put(table_, *slot + kExtentRow, row);
  put(table_, *slot + kExtentKey, key_of(extent));
}

void DirectoryWriter::remove_extent(size_t slot) {
  free_rows_.push_back(static_cast<uint32_t>(table_[slot + kExtentRow]));
  put(table_, slot + kExtentKey, 0);
}

void DirectoryWriter::update_all_extents(const Store& store) {
  EA_CHECK(table_[kVersion] % 2 == 1);
  const size_t end = shape_.row(0);
  for (size_t slot = end - shape_.extent_sets * kExtentWays * kExtentWords; slot < end;
       slot += kExtentWords) {
    if (table_[slot + kExtentKey] != 0) remove_extent(slot);
  }
  for (const ExtentId extent : store.held()) update_extent(extent, store);
}

// ---- A neighbour

std::optional<DirectoryReader> DirectoryReader::of(std::unique_ptr<Neighbour> neighbour,
                                                   uint64_t process) {
  if (!neighbour) return std::nullopt;
  const std::span<const uint64_t> table = neighbour->table();
  if (table.size() < kHeaderWords || load(table, kProcess) != process) return std::nullopt;
  const DirectoryShape shape{load(table, kFrameSets), load(table, kExtentSets), load(table, kRows)};
  if (shape.frame_sets == 0 || shape.extent_sets == 0 || shape.words() != table.size()) {
    return std::nullopt;
  }
  return DirectoryReader(std::move(neighbour), shape);
}

DirectoryReader::DirectoryReader(std::unique_ptr<Neighbour> neighbour, DirectoryShape shape)
    : neighbour_(std::move(neighbour)), table_(neighbour_->table()), shape_(shape) {}

/// The directory's version, if it is open for that epoch. What the caller reads next is valid only
/// if `is_still` finds the same version afterwards.
std::optional<uint64_t> DirectoryReader::version_at(Stamp stamp) const {
  const uint64_t version = load(table_, kVersion);
  const Stamp theirs{Generation{load(table_, kGeneration)}, Epoch{load(table_, kEpoch)}};
  if (version % 2 == 1 || theirs != stamp) return std::nullopt;
  return version;
}

bool DirectoryReader::is_still(size_t word, uint64_t version) const {
  fence(std::memory_order_acquire);
  return load(table_, word) == version;
}

std::optional<DirectoryReader::Frame> DirectoryReader::find_frame(BlockId block,
                                                                  Stamp stamp) const {
  const auto slot =
      find_slot(table_, shape_.frame_set_of(block), kFrameWays, kFrameWords, key_of(block));
  const std::optional<uint64_t> version = slot ? version_at(stamp) : std::nullopt;
  if (!version) return std::nullopt;
  const uint64_t slot_version = load(table_, *slot + kFrameVersion);
  if (slot_version % 2 == 1 || load(table_, *slot + kFrameKey) != key_of(block))
    return std::nullopt;
  return Frame{load(table_, *slot + kFrameAddress),
               static_cast<uint32_t>(load(table_, *slot + kFrameChecksum)), *slot, slot_version,
               *version};
}

Task<DirectoryReader::Copy> DirectoryReader::copy(Frame frame, std::span<std::byte> into) {
  const bool was_read = co_await neighbour_->read_memory(frame.address, into);
  if (!is_still(frame.slot + kFrameVersion, frame.slot_version) ||
      !is_still(kVersion, frame.version)) {
    co_return Copy::changed;
  }
  if (!was_read) co_return Copy::refused;
  co_return checksum(into) == frame.checksum ? Copy::valid : Copy::changed;
}

std::optional<DirectoryReader::Stored> DirectoryReader::find_stored(BlockId block, Stamp stamp) {
  const std::optional<uint64_t> version = version_at(stamp);
  if (!version) return std::nullopt;
  const ExtentId extent = extent_of(block);
  const auto slot =
      find_slot(table_, shape_.extent_set_of(extent), kExtentWays, kExtentWords, key_of(extent));
  if (!slot) return std::nullopt;
  const size_t first =
      shape_.row(load(table_, *slot + kExtentRow)) + position_in_extent(block) * kPlaceWords;
  std::array<uint64_t, kPlaceWords> words{};
  if (!neighbour_->read_table(first, words) || !is_still(kVersion, *version)) return std::nullopt;
  if (words[kPlaceOffset] == kNoPlace) return std::nullopt;
  const uint64_t packed = words[kPlaceBytesAndChecksum];
  return Stored{
      {words[kPlaceOffset], static_cast<uint32_t>(packed >> 32), static_cast<uint32_t>(packed)},
      *version};
}

bool DirectoryReader::is_valid(const Stored& stored, std::span<const std::byte> encoded) const {
  return is_still(kVersion, stored.version) && checksum(encoded) == stored.place.checksum;
}

}  // namespace epocharray
