#include "storage/store/folder_guard.h"

#include <fmt/format.h>

#include <cstring>

#include "base/hash.h"
#include "storage/store/delta_pages.h"

namespace epocharray::store {
namespace {

using Kind = DiskRequest::Kind;

constexpr size_t kSampledBlocks = 4;
/// The memory for blocks that are being read back.
constexpr size_t kReadingBytes = 512 << 10;
/// While the kernel reports no other writer, reading back can find only corruption. Short epochs
/// that write no block here share those reads, which would be most of their requests to the disk.
constexpr Duration kReadBackPeriod = std::chrono::milliseconds(100);

using LabelPages = std::array<LabelPage, kLabelPages>;

LabelPages label_pages_in(std::span<const std::byte> bytes) {
  LabelPages pages;
  for (size_t page = 0; page < kLabelPages; ++page) {
    std::memcpy(&pages[page], bytes.data() + page * kPageBytes, sizeof(LabelPage));
  }
  return pages;
}

DiskRequest read_of_labels() {
  return {Kind::read, kBlocksFile, 0, 0, page_buffer(kLabelSlot.bytes)};
}

size_t count_blocks(const BlockTable& table) {
  size_t count = 0;
  for (const auto& [extent, blocks] : table)
    count += blocks.locations().size() + blocks.deltas().size();
  return count;
}

/// `holes` ascend.
bool touches_a_hole(uint64_t offset, uint32_t bytes, const std::vector<Disk::Hole>& holes) {
  const auto hole = std::ranges::upper_bound(holes, offset, {}, &Disk::Hole::end);
  return hole != holes.end() && hole->begin < offset + bytes;
}

}  // namespace

/// One page must have the label, and the other one the label before it or after it.
bool has_label(std::span<const std::byte, kLabelSlot.bytes> start_of_file, uint64_t label) {
  if (label == 0) return true;
  auto [own, other] = label_pages_in(start_of_file);
  if (own.label != label) std::swap(own, other);
  return own.label == label && (other.label == own.previous_label || other.previous_label == label);
}

FolderGuard::FolderGuard(Loop& loop, WatchedDisk& disk, Quota& quota, SlotPool& slots,
                         ManifestWriter& manifest, const Contents& contents)
    : loop_(loop),
      disk_(disk),
      quota_(quota),
      slots_(slots),
      manifest_(manifest),
      contents_(contents),
      // Only DiskFailure is thrown here, and WatchedDisk throws it again to the next caller.
      watching_([](const std::exception_ptr&) {}) {}

Task<> FolderGuard::resume(uint64_t label) {
  label_ = label;
  if (contents_.id == StoreId::none) co_return;
  const Disk::Examined examined = co_await disk_.examine();
  const std::vector<Disk::FileState>& files = examined.files;
  std::copy_n(files.begin(), kManifestFiles, manifest_states_.begin());
  unexplained_bytes_ = unexplained_bytes(files);

  const DiskRequest request = read_of_labels();
  const std::error_code error = co_await disk_.attempt(request);
  const LabelPages pages = label_pages_in(request.buffer.span());
  pages_ = {pages[0], pages[1]};
  newest_page_ = label != 0 && pages[1].label == label ? 1 : 0;
  is_suspect_ = error || !has_label(request.buffer.span().first<kLabelSlot.bytes>(), label);
  if (!is_suspect_) is_suspect_ = co_await has_block_in_a_hole();
  if (is_suspect_) co_await make_suspect();
}

/// Erases the label, so that the file is still suspect after a restart. The holes might not show it
/// then: mending fills them, and some file systems never report any.
Task<> FolderGuard::make_suspect() {
  is_suspect_ = true;
  co_await write_unrecorded_label();
  co_await disk_.sync(kBlocksFile);
}

Task<> FolderGuard::reset() {
  label_ = 0;
  is_suspect_ = lacks_label_ = false;
  return write_unrecorded_label();
}

void FolderGuard::clear_suspicion() { lacks_label_ |= std::exchange(is_suspect_, false); }

/// Writes a label that no manifest names. It only lets the guard notice if the file is replaced
/// before the next label is written.
Task<> FolderGuard::write_unrecorded_label() {
  const LabelPage first{loop_.random() | 1};
  newest_page_ = 0;
  co_await write_label_page(0, first);
  co_await write_label_page(1, LabelPage());
}

Task<> FolderGuard::write_new_label() {
  label_ = loop_.random() | 1;
  lacks_label_ = false;
  if (is_suspect_) co_return;
  const LabelPage contents{label_, pages_[newest_page_].value_or(LabelPage()).label};
  newest_page_ = 1 - newest_page_;
  co_await write_label_page(newest_page_, contents);
}

Task<> FolderGuard::write_label_page(size_t page, LabelPage contents) {
  const DiskRequest request{Kind::write, kBlocksFile, page * kPageBytes, 0,
                            page_buffer(kPageBytes)};
  std::memcpy(request.buffer.data(), &contents, sizeof contents);
  // The write can lack space only if the file was truncated. The missing label then makes the file
  // suspect when it is next opened.
  const bool is_written = co_await disk_.take_space(request);
  pages_[page] = is_written ? std::optional(contents) : std::nullopt;
}

Task<> FolderGuard::check_without_new_blocks() {
  if (loop_.now() < read_back_due_) {
    co_await check_files();
    if (other_writers_seen_ == other_writers_checked_) co_return;
  }
  co_await check_blocks(contents_.changes.staged, Record::prepare);
  co_await check();
}

Task<> FolderGuard::check() {
  // In step with the clock, so that a host's workers all delay the same sync.
  read_back_due_ = loop_.now() + kReadBackPeriod - loop_.now().time_since_epoch() % kReadBackPeriod;
  TaskGroup checks(loop_);
  checks.spawn(check_files());
  checks.spawn(check_label());
  checks.spawn(check_manifest(false));
  checks.spawn(check_spare_manifest());
  co_await checks.wait();
}

Task<> FolderGuard::check_blocks(const BlockTable& fresh, Record record) {
  const Disk::Examined examined = co_await disk_.examine();
  const bool is_undisturbed = examined.other_writers == other_writers_checked_;
  // Even so a few are read, for a writer that the kernel does not report.
  const size_t stride = is_undisturbed ? count_blocks(fresh) / kSampledBlocks + 1 : 1;
  co_await require_intact(fresh, stride);
  if (is_undisturbed || !examined.other_writers || record != Record::prepare) co_return;
  // A suspect file counts as no copy before it has been mended, and this must come after that.
  if (is_suspect_) co_return;
  co_await require_intact(contents_.held, 1);
  co_await check_manifest(true);
  other_writers_checked_ = *examined.other_writers;
}

Task<> FolderGuard::check_committed() {
  const BlockTable none;
  co_await check_blocks(none, Record::prepare);
  co_await check_label();
  co_await check_manifest(false);
  co_await check_spare_manifest();
}

/// Reads every `stride`th block.
Task<> FolderGuard::require_intact(const BlockTable& table, size_t stride) {
  bool has_lost_block = false;
  TaskGroup reads(loop_);
  size_t index = 0;
  const size_t window = std::max<size_t>(kReadingBytes / contents_.block_bytes, 1);
  for (const auto& [extent, blocks] : table) {
    for (const Location location : blocks.locations()) {
      if (index++ % stride != 0 || has_lost_block) continue;
      reads.spawn(note_if_lost(is_intact(location), has_lost_block));
      co_await reads.wait(window - 1);
    }
    for (const BlockDelta delta : blocks.deltas()) {
      if (index++ % stride != 0 || has_lost_block) continue;
      reads.spawn(note_if_lost(is_intact(delta), has_lost_block));
      co_await reads.wait(window - 1);
    }
  }
  co_await reads.wait();
  if (!has_lost_block) co_return;
  co_await make_suspect();
  disk_.fail_for_damage(kBlocksFile, "has lost blocks that were written to it");
}

Task<> FolderGuard::note_if_lost(Task<bool> is_intact, bool& has_lost_block) {
  const bool is_sound = co_await is_intact;
  has_lost_block = has_lost_block || !is_sound;
}

Task<> FolderGuard::check_label() {
  const DiskRequest request = read_of_labels();
  co_await disk_.read_or_fail(request);
  const LabelPages found = label_pages_in(request.buffer.span());
  for (size_t page = 0; page < kLabelPages; ++page) {
    if (pages_[page] && pages_[page] != found[page]) {
      disk_.fail_for_damage(kBlocksFile, "was overwritten or truncated");
    }
  }
}

Task<> FolderGuard::check_manifest(bool is_whole) {
  const bool is_intact = co_await manifest_.reads_back(is_whole);
  if (!is_intact) disk_.fail_for_damage(manifest_.file(), "was overwritten or truncated");
}

Task<> FolderGuard::check_spare_manifest() {
  const bool is_intact = co_await manifest_.spare_reads_back();
  if (!is_intact) disk_.fail_for_damage(other_manifest(manifest_.file()), "was overwritten");
}

Task<> FolderGuard::check_files() {
  const uint64_t changes_before = std::exchange(changes_seen_, disk_.changes_of_blocks_file());
  const Disk::Examined examined = co_await disk_.examine();
  const std::vector<Disk::FileState>& files = examined.files;
  other_writers_seen_ = examined.other_writers;
  const size_t manifest = raw(manifest_.file());
  const bool manifest_has_changed_size = files[manifest] != manifest_states_[manifest];
  std::copy_n(files.begin(), kManifestFiles, manifest_states_.begin());
  const int64_t before = std::exchange(unexplained_bytes_, unexplained_bytes(files));

  if (manifest_has_changed_size) co_await check_manifest(true);
  // If the file takes less space than the Quota counts, it has holes in its free slots, as after a
  // restart. Writes that fill those holes can make up exactly for a new hole, and so hide it.
  const bool may_have_filled_holes = before < 0 && disk_.changes_of_blocks_file() != changes_before;
  if ((unexplained_bytes_ == before && !may_have_filled_holes) || is_suspect_) co_return;
  const bool has_lost_block = co_await has_block_in_a_hole();
  if (has_lost_block) disk_.fail_for_damage(kBlocksFile, "was truncated, or has new holes");
}

/// The blocks file's allocated size, less what the Quota has counted. It also changes for harmless
/// reasons, as when the file system's own index of the file grows.
int64_t FolderGuard::unexplained_bytes(const std::vector<Disk::FileState>& files) const {
  return static_cast<int64_t>(files[raw(kBlocksFile)].allocated_bytes - quota_.slot_bytes);
}

/// A hole alone proves nothing, since some file systems and copying tools turn runs of zeros into
/// holes. So each block that touches a hole is read and verified.
Task<bool> FolderGuard::has_block_in_a_hole() {
  const std::vector<Disk::Hole> holes = co_await disk_.find_holes(kBlocksFile);
  for (const BlockTable* table : {&contents_.held, &contents_.changes.staged}) {
    for (const auto& [extent, blocks] : *table) {
      for (const Location location : blocks.locations()) {
        if (!touches_a_hole(location.slot.offset(), location.slot.bytes, holes)) continue;
        const bool is_sound = co_await is_intact(location);
        if (!is_sound) co_return true;
      }
      for (const BlockDelta delta : blocks.deltas()) {
        if (!touches_a_hole(delta.offset(), delta.bytes, holes)) continue;
        const bool is_sound = co_await is_intact(delta);
        if (!is_sound) co_return true;
      }
    }
  }
  co_return false;
}

Task<bool> FolderGuard::is_intact(Location location) {
  const Slot slot = location.slot;
  const DiskRequest request{Kind::read, kBlocksFile, slot.offset(), 0,
                            page_buffer(round_up_to_page(slot.bytes))};
  const std::error_code error = co_await slots_.read(slot, request);
  co_return !error && checksum(request.buffer.span().first(slot.bytes)) == location.checksum;
}

Task<bool> FolderGuard::is_intact(BlockDelta delta) {
  const Buffer parts = co_await read_delta(disk_, slots_, delta);
  co_return static_cast<bool>(parts);
}

void FolderGuard::start_watching(Duration period) { watching_.spawn(watch(period)); }

Task<> FolderGuard::watch(Duration period) {
  for (;;) {
    co_await sleep(loop_, period);
    co_await disk_.examine();
  }
}

}  // namespace epocharray::store
