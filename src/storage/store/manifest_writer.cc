#include "storage/store/manifest_writer.h"

#include <cstring>

#include "base/hash.h"

namespace epocharray::store {
namespace {

using Kind = DiskRequest::Kind;

/// A checkpoint is written in parts, so that it needs little memory and never holds up the loop.
constexpr int kPartExtents = 1024;
constexpr size_t kPartSnapshotBytes = 256 << 10;

/// The first write to allocated space changes the file system's metadata, which makes the following
/// sync much slower. So such a write is extended by this many zeros, and the next writes only
/// overwrite them.
constexpr uint64_t kZeroAheadBytes = 128 << 10;

constexpr uint64_t kReadBackBytes = 256 << 10;

/// A prepare of ordinary size, and its outcome.
constexpr uint64_t kNextEpochBytes = 3 * kPageBytes;

/// Takes the next part off the front of what is left.
record::Record next_part(BlockTable::const_iterator& extent, BlockTable::const_iterator end,
                         std::string_view& snapshot) {
  record::Record record;
  record::CheckpointPart& part = *record.mutable_checkpoint_part();
  for (; extent != end && part.extents_size() < kPartExtents; ++extent) {
    part.add_extents(encode_extent(extent->first, extent->second));
  }
  part.set_snapshot_chunk(std::string(snapshot.substr(0, kPartSnapshotBytes)));
  snapshot.remove_prefix(part.snapshot_chunk().size());
  return record;
}

record::Record head_of(const ManifestPosition& position,
                       const ManifestWriter::Checkpoint& checkpoint) {
  record::Record record;
  record.set_blocks_label(checkpoint.blocks_label);
  record.mutable_head()->set_sequence(position.sequence);
  record.mutable_head()->set_block_bytes(checkpoint.block_bytes);
  record.mutable_head()->set_log_offset(position.log_offset);
  record.mutable_head()->set_repeats_commits(true);
  return record;
}

}  // namespace

ManifestWriter::ManifestWriter(Loop& loop, WatchedDisk& disk, Quota& quota, uint64_t min_log_bytes)
    : loop_(loop),
      disk_(disk),
      quota_(quota),
      min_log_bytes_(std::min(min_log_bytes, quota.limit_bytes / 64)) {}

Task<> ManifestWriter::resume(const Replayed& found, std::span<const uint64_t> file_bytes,
                              const ManifestBytes& files) {
  store_ = found.id;
  position_ = found.position;
  is_damaged_ = !found.damage.empty();
  written_bytes_[raw(position_.file)] = position_.end_offset;
  capacity_bytes_ = std::min(file_bytes[0], file_bytes[1]) / kPageBytes * kPageBytes;
  quota_.manifest_bytes = file_bytes[0] + file_bytes[1];

  for (const FileId file : {FileId{0}, FileId{1}}) note_head(file, files[raw(file)]);
  const std::string_view in_use = files[raw(position_.file)].substr(0, position_.end_offset);
  note_pages(position_.file, 0, in_use);
  read_back_from_ = position_.end_offset - std::min(position_.end_offset, kPageBytes);
  if (store_ != StoreId::none) co_await write_last_frame_again(in_use);
}

/// After a sync has failed, Linux may go on showing the frame that the disk never got, and no later
/// sync writes it. The process that saw the failure wrote nothing more, so this can only be the
/// last frame.
Task<> ManifestWriter::write_last_frame_again(std::string_view file) {
  const std::string_view rest = file.substr(position_.last_offset);
  const std::string_view frame = rest.substr(0, stated_frame_bytes(rest));
  const DiskRequest request{Kind::write, position_.file, position_.last_offset, 0,
                            page_buffer(frame.size())};
  std::memcpy(request.buffer.data(), frame.data(), frame.size());
  co_await disk_.require(request);
  co_await disk_.sync(position_.file);
}

uint64_t ManifestWriter::drop_reserve_bytes(size_t held_extents) {
  constexpr uint64_t kBaseBytes = 4 * kPageBytes;
  constexpr uint64_t kBytesPerExtent = 32;
  return kBaseBytes + held_extents * kBytesPerExtent;
}

uint64_t ManifestWriter::missing_bytes(uint64_t bytes) const {
  const uint64_t needed = round_up_to_page(position_.end_offset + bytes);
  return kManifestFiles * (needed - std::min(needed, capacity_bytes_));
}

Task<bool> ManifestWriter::make_room(uint64_t bytes) {
  co_await remove_damage();
  co_return co_await reserve_up_to(position_.end_offset + bytes);
}

Task<> ManifestWriter::append(Stamp stamp, const record::Record& record) {
  co_await remove_damage();
  co_await write_frame(position_, store_, stamp, record);
  co_await disk_.sync(position_.file);
}

Task<> ManifestWriter::append_and_repeat(Stamp commit, const record::Record& record) {
  TaskGroup both(loop_);
  both.spawn(write_frame(position_, store_, commit, record));
  both.spawn(write_to_spare(commit));
  co_await both.wait();
  for (const FileId file : {FileId{0}, FileId{1}}) both.spawn(disk_.sync(file));
  co_await both.wait();
}

Task<> ManifestWriter::repeat_in_spare(Stamp commit) {
  co_await write_to_spare(commit);
  co_await disk_.sync(other_manifest(position_.file));
}

Task<> ManifestWriter::write_to_spare(Stamp commit) {
  record::Record record;
  record.mutable_outcome();
  // With the salt of the file in use, it is never taken for a part of the spare's own log.
  const FrameLabel label{.format_version = position_.format_version,
                         .store = store_,
                         .salt = position_.salt,
                         .stamp = commit,
                         .offset = capacity_bytes_ - kPageBytes};
  const FileId spare = other_manifest(position_.file);
  const DiskRequest request{Kind::write, spare, label.offset, 0, encode_frame(label, record)};
  co_await disk_.require(request);
}

Task<Store::ManifestCheck> ManifestWriter::check_next_record() {
  if (checked_.offset == 0 && checked_.salt != position_.salt) checked_ = {.salt = position_.salt};
  Store::ManifestCheck check;
  if (checked_.salt == position_.salt && checked_.offset < position_.end_offset) {
    const std::optional<uint64_t> bytes = co_await read_back(position_, checked_.offset);
    check.bytes_read = bytes.value_or(kPageBytes);
    // A checkpoint that was finished meanwhile has made this file obsolete.
    check.is_corrupt = !bytes && checked_.salt == position_.salt;
    checked_.is_corrupt |= check.is_corrupt;
    checked_.offset += check.bytes_read;
    if (bytes) co_return check;
  }
  checked_.offset = 0;
  check.is_last = true;
  co_return check;
}

/// Returns the length of the frame at `offset`, if the disk still has it as it was written.
Task<std::optional<uint64_t>> ManifestWriter::read_back(ManifestPosition position,
                                                        uint64_t offset) {
  for (uint64_t bytes = kPageBytes; bytes <= position.end_offset - offset;) {
    const DiskRequest request{Kind::read, position.file, offset, 0, page_buffer(bytes)};
    const std::error_code error = co_await disk_.attempt(request);
    if (error) break;
    const std::optional<Frame> frame = decode_frame_from(request.buffer.view(), offset);
    if (frame && frame->label.salt == position.salt) co_return bytes;
    const uint64_t stated_bytes = stated_frame_bytes(request.buffer.view());
    if (stated_bytes <= bytes) break;
    bytes = stated_bytes;
  }
  co_return std::nullopt;
}

/// With a log as long as the checkpoint, checkpoints at most double what is written.
uint64_t ManifestWriter::log_allowance_bytes() const {
  return std::max(min_log_bytes_, position_.log_offset);
}

bool ManifestWriter::wants_checkpoint(size_t held_extents) const {
  return !has_latest_format() || (checked_.is_corrupt && checked_.salt == position_.salt) ||
         position_.end_offset - position_.log_offset >= log_allowance_bytes() ||
         missing_bytes(drop_reserve_bytes(held_extents) + kNextEpochBytes) > 0;
}

Task<bool> ManifestWriter::write_checkpoint(const Checkpoint& checkpoint) {
  co_await remove_damage();
  ManifestPosition fresh{.file = other_manifest(position_.file),
                         .sequence = position_.sequence + 1,
                         .salt = loop_.random(),
                         .end_offset = kPageBytes};
  auto extent = checkpoint.held.begin();
  std::string_view snapshot = checkpoint.snapshot;
  do {
    const record::Record part = next_part(extent, checkpoint.held.end(), snapshot);
    if (!co_await reserve_up_to(fresh.end_offset + frame_bytes(part))) co_return false;
    co_await write_frame(fresh, checkpoint.store, checkpoint.commit, part);
  } while (extent != checkpoint.held.end() || !snapshot.empty());
  fresh.log_offset = fresh.end_offset;
  if (const std::optional<record::Record>& prepare = checkpoint.prepare) {
    // One page more, for the outcome.
    if (!co_await reserve_up_to(fresh.end_offset + frame_bytes(*prepare) + kPageBytes))
      co_return false;
    co_await write_frame(fresh, checkpoint.store, checkpoint.commit, *prepare);
  }
  co_await disk_.sync(fresh.file);

  const uint64_t end_offset = std::exchange(fresh.end_offset, 0);
  const record::Record head = head_of(fresh, checkpoint);
  co_await write_frame(fresh, checkpoint.store, checkpoint.commit, head);
  co_await disk_.sync(fresh.file);
  fresh.end_offset = end_offset;
  position_ = fresh;
  read_back_from_ = 0;
  store_ = checkpoint.store;
  co_await fit_capacity(checkpoint.held.size());
  co_return true;
}

Task<> ManifestWriter::erase() {
  if (quota_.manifest_bytes > 0) {
    // The older file goes first, or a crash in between would bring it back into use.
    co_await cut(other_manifest(position_.file), 0);
    co_await cut(position_.file, 0);
  }
  position_ = {};
  is_damaged_ = false;
  set_capacity(0);
}

/// Truncates the files at the damage. Whatever lies past it must never be read again, even if the
/// damage turns out to be transient.
Task<> ManifestWriter::remove_damage() {
  if (!std::exchange(is_damaged_, false)) co_return;
  co_await cut(other_manifest(position_.file), 0);
  co_await cut(position_.file, position_.end_offset);
  set_capacity(0);
  co_await reserve_up_to(position_.end_offset + drop_reserve_bytes(0));
}

Task<> ManifestWriter::cut(FileId file, uint64_t bytes) {
  co_await disk_.truncate(file, bytes);
  co_await disk_.sync(file);
  written_bytes_[raw(file)] = std::min(written_bytes_[raw(file)], bytes);
  if (bytes == 0) note_head(file, {});
}

Task<> ManifestWriter::write_frame(ManifestPosition& position, StoreId store, Stamp stamp,
                                   const record::Record& record) {
  // No frame may go on naming a commit that is undone.
  if (position.ends_tentatively && record.has_outcome()) position.end_offset = position.last_offset;
  position.ends_tentatively = record.outcome().is_tentative();
  const uint64_t offset = position.end_offset;
  const uint64_t end = offset + frame_bytes(record);
  uint64_t& written = written_bytes_[raw(position.file)];
  const uint64_t room = capacity_bytes_ - std::min(capacity_bytes_, end);
  const uint64_t zeros = end > written ? std::min(kZeroAheadBytes, room) : 0;
  const FrameLabel label{.format_version = position.format_version,
                         .store = store,
                         .salt = position.salt,
                         .stamp = stamp,
                         .offset = offset};
  const DiskRequest request{Kind::write, position.file, offset, 0,
                            encode_frame(label, record, zeros)};
  co_await disk_.require(request);
  written = std::max(written, end + zeros);
  position.last_offset = std::exchange(position.end_offset, end);
  note_pages(position.file, offset, request.buffer.view().substr(0, end - offset));
}

/// `bytes` is the whole file. An empty one reads as zeros.
void ManifestWriter::note_head(FileId file, std::string_view bytes) {
  std::string head(bytes.substr(0, kPageBytes));
  head.resize(kPageBytes);
  note_pages(file, 0, head);
}

void ManifestWriter::note_pages(FileId file, uint64_t offset, std::string_view pages) {
  std::vector<uint32_t>& checksums = page_checksums_[raw(file)];
  checksums.resize(std::max<size_t>(checksums.size(), (offset + pages.size()) / kPageBytes));
  for (size_t at = 0; at < pages.size(); at += kPageBytes) {
    checksums[(offset + at) / kPageBytes] =
        checksum(std::as_bytes(std::span(pages.substr(at, kPageBytes))));
  }
}

Task<bool> ManifestWriter::reads_back(bool is_whole) {
  const uint64_t end = position_.end_offset;
  const uint64_t begin = is_whole ? 0 : std::exchange(read_back_from_, end - kPageBytes);
  return pages_read_back(position_.file, begin, end);
}

Task<bool> ManifestWriter::spare_reads_back() {
  return pages_read_back(other_manifest(position_.file), 0, kPageBytes);
}

Task<bool> ManifestWriter::pages_read_back(FileId file, uint64_t begin, uint64_t end) {
  for (uint64_t offset = begin; offset < end; offset += kReadBackBytes) {
    const DiskRequest request{Kind::read, file, offset, 0,
                              page_buffer(std::min(kReadBackBytes, end - offset))};
    co_await disk_.read_or_fail(request);
    for (size_t at = 0; at < request.buffer.size(); at += kPageBytes) {
      const uint32_t expected = page_checksums_[raw(file)][(offset + at) / kPageBytes];
      if (checksum(request.buffer.span().subspan(at, kPageBytes)) != expected) co_return false;
    }
  }
  co_return true;
}

void ManifestWriter::set_capacity(uint64_t bytes) {
  capacity_bytes_ = bytes;
  quota_.manifest_bytes = kManifestFiles * bytes;
}

Task<bool> ManifestWriter::grow_to(uint64_t bytes) {
  bytes = round_up_to_page(bytes);
  const uint64_t before = capacity_bytes_;
  if (bytes <= before) co_return true;
  if (quota_.slot_bytes + quota_.page_sum_bytes + kManifestFiles * bytes > quota_.limit_bytes)
    co_return false;
  set_capacity(bytes);  // In advance, so that the slots can't take the same room meanwhile.
  // Slots may have just given this room back. A power loss must not leave it taken by both files.
  co_await disk_.sync(kBlocksFile);
  for (const FileId file : {FileId{0}, FileId{1}}) {
    const DiskRequest request{Kind::allocate, file, before, bytes - before};
    if (co_await disk_.take_space(request)) continue;
    set_capacity(before);
    co_return false;
  }
  co_return true;
}

Task<bool> ManifestWriter::reserve_up_to(uint64_t offset) {
  if (offset <= capacity_bytes_) co_return true;
  const bool has_grown = co_await grow_to(offset + offset / 8);
  if (has_grown) co_return true;
  co_return co_await grow_to(offset);
}

/// Allocates room for the whole of the coming log now. The files' size is left alone while it is
/// roughly right, so that a store in a steady state does not resize them.
Task<> ManifestWriter::fit_capacity(size_t held_extents) {
  const uint64_t wanted = round_up_to_page(position_.end_offset + log_allowance_bytes() +
                                           kNextEpochBytes + drop_reserve_bytes(held_extents));
  if (capacity_bytes_ < wanted - log_allowance_bytes() / 2) {
    co_await grow_to(wanted);
  } else if (capacity_bytes_ > 2 * wanted) {
    for (const FileId file : {FileId{0}, FileId{1}}) co_await cut(file, wanted);
    set_capacity(wanted);
  }
}

}  // namespace epocharray::store
