#include "storage/store/replay.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/settings.h"
#include "epocharray/errors.hpp"
#include "storage/store/frame.h"

namespace epocharray::store {
namespace {

std::optional<record::Record> record_in(const Frame& frame) {
  record::Record record;
  if (!record.ParseFromArray(frame.body.data(), static_cast<int>(frame.body.size()))) return {};
  return record;
}

bool is_blank(std::string_view page) { return page.find_first_not_of('\0') == page.npos; }

bool has_zeroed_blocks(const BlockTable& table) {
  return std::ranges::any_of(table, [](const auto& entry) { return entry.second.zeroed() != 0; });
}

/// Whether each delta lies over a committed block, and is no longer than one.
bool has_sound_deltas(const BlockTable& table, const Replayed& store) {
  const auto fits = [&](const BlockDelta& delta) { return delta.bytes <= store.block_bytes; };
  return std::ranges::all_of(table, [&](const auto& entry) {
    return (entry.second.with_deltas() & ~stored_in(store.held, entry.first)) == 0 &&
           std::ranges::all_of(entry.second.deltas(), fits);
  });
}

bool has_sound_slots(const Replayed& store) {
  absl::btree_set<Slot> delta_pages;
  for (const BlockTable* table : {&store.held, &store.changes.staged}) {
    if (!has_sound_deltas(*table, store)) return false;
    for_each_delta(*table, [&](const BlockDelta& delta) {
      for_each_page(delta, [&](Slot page) { delta_pages.insert(page); });
    });
  }
  std::vector<Slot> slots(delta_pages.begin(), delta_pages.end());
  const auto collect = [&](Slot slot) { slots.push_back(slot); };
  for_each_slot(store.held, collect);
  for_each_slot(store.changes.staged, collect);
  std::ranges::sort(slots);
  uint64_t end_page = kLabelPages;
  for (const Slot slot : slots) {
    if (slot.bytes == 0 || slot.bytes > store.block_bytes || slot.first_page < end_page) {
      return false;
    }
    end_page = uint64_t{slot.first_page} + slot.run().pages;
  }
  return end_page <= kMaxPages;
}

/// The store as of a file's head, with nothing held yet.
std::optional<Replayed> read_head(const Frame& frame, FileId file) {
  const auto record = record_in(frame);
  if (!record || !record->has_head() || frame.label.store == StoreId::none) return {};
  const record::Head& head = record->head();
  const uint32_t block_bytes = head.block_bytes();
  if (block_bytes == 0 || block_bytes % kPageBytes != 0 || block_bytes > kMaxBlockBytes) return {};
  Replayed store;
  store.id = frame.label.store;
  store.block_bytes = block_bytes;
  store.committed = frame.label.stamp;
  store.blocks_label = record->blocks_label();
  store.repeats_commits = head.repeats_commits();
  store.position = {file, head.sequence(), frame.label.salt, head.log_offset(), frame.end_offset};
  store.position.format_version = std::max(frame.label.format_version, kFormatWithoutDeltas);
  return store;
}

/// Carries a store forward from a file's head, frame by frame.
class FileReplay {
 public:
  FileReplay(std::string_view file, Replayed& store)
      : file_(file), store_(store), offset_(store.position.end_offset) {}

  bool read_checkpoint() {
    while (offset_ < store_.position.log_offset) {
      const auto frame = frame_at(offset_);
      if (!frame || frame->label.stamp != store_.committed) return false;
      const auto record = record_in(*frame);
      if (!record || !record->has_checkpoint_part()) return false;
      if (!decode_extents(record->checkpoint_part().extents(), store_.held)) return false;
      store_.metadata.snapshot += record->checkpoint_part().snapshot_chunk();
      offset_ = frame->end_offset;
    }
    return offset_ == store_.position.log_offset && !has_zeroed_blocks(store_.held);
  }

  /// False if the log ends in damage. A frame is written only when the one before it is durable,
  /// so a crash can spoil the last one alone: an intact frame after a bad one proves corruption.
  bool read_log() {
    while (const auto frame = frame_at(offset_)) {
      if (!take(*frame)) return false;
      store_.position.last_offset = std::exchange(offset_, frame->end_offset);
    }
    for (uint64_t later = offset_ + kPageBytes; later < file_.size(); later += kPageBytes) {
      const auto frame = frame_at(later);
      if (!frame) continue;
      // It gives the outcome of the prepare. Recording one again would cut off the later frames.
      move_to(frame->label.stamp);
      return false;
    }
    return true;
  }

 private:
  std::optional<Frame> frame_at(uint64_t offset) const {
    const auto frame = decode_frame(file_, offset);
    const bool is_ours = frame && is_known_format(frame->label.format_version) &&
                         frame->label.store == store_.id &&
                         frame->label.salt == store_.position.salt;
    return is_ours ? frame : std::nullopt;
  }

  /// Applies the frame's record. Changes nothing unless the whole record is valid.
  bool take(const Frame& frame) {
    auto record = record_in(frame);
    const Stamp stamp = frame.label.stamp;
    if (!record || (stamp != store_.committed && stamp != store_.prepared)) return false;
    if (!take_record(stamp, *record)) return false;
    store_.position.ends_tentatively = record->outcome().is_tentative();
    if (record->blocks_label() != 0) store_.blocks_label = record->blocks_label();
    return true;
  }

  bool take_record(Stamp stamp, record::Record& record) {
    if (record.has_prepare()) return take_prepare(stamp, *record.mutable_prepare());
    if (record.has_seals()) return take_seals(stamp, record.seals());
    if (record.has_heals()) return take_heals(stamp, record.heals());
    if (record.has_outcome() && !record.outcome().is_tentative()) move_to(stamp);
    return record.has_outcome();
  }

  void move_to(Stamp stamp) { resolve_prepared(store_, stamp == store_.prepared); }

  bool take_prepare(Stamp parent, record::Prepare& prepare) {
    const Stamp commit{Generation{prepare.generation()}, Epoch{prepare.epoch()}};
    Changes changes;
    if (commit.epoch <= parent.epoch) return false;
    if (!decode_extents(prepare.staged(), changes.staged)) return false;
    for (const uint64_t extent : prepare.dropped()) changes.dropped.push_back(ExtentId{extent});
    for (const uint64_t extent : prepare.gained()) changes.gained.push_back(ExtentId{extent});
    move_to(parent);
    store_.prepared = store_.last_prepared = commit;
    store_.changes = std::move(changes);
    store_.metadata.prepared_delta = std::move(*prepare.mutable_delta());
    return true;
  }

  bool take_seals(Stamp stamp, const record::Seals& seals) {
    BlockTable sealed;
    if (!decode_extents(seals.extents(), sealed) || has_zeroed_blocks(sealed)) return false;
    move_to(stamp);
    store_.held.merge(sealed);  // An extent that is held already stays as it is.
    return true;
  }

  bool take_heals(Stamp stamp, const record::Heals& heals) {
    Changes changes;
    if (!decode_extents(heals.extents(), changes.staged)) return false;
    move_to(stamp);
    apply_changes(changes, store_.held);
    return true;
  }

  std::string_view file_;
  Replayed& store_;
  uint64_t& offset_;
};

class DamageReport {
 public:
  void add(FileId file, std::string_view what) {
    findings_.push_back(fmt::format("{}: {}", name_of(file), what));
  }
  std::string text() const { return fmt::format("{}", fmt::join(findings_, "; ")); }

 private:
  std::vector<std::string> findings_;
};

/// The newest first.
std::vector<Replayed> read_heads(const ManifestBytes& files, std::string_view whose,
                                 DamageReport& damage) {
  std::vector<Replayed> heads;
  for (const FileId file : {FileId{0}, FileId{1}}) {
    const std::string_view bytes = files[raw(file)];
    const auto frame = decode_frame(bytes, 0);
    if (frame && !is_known_format(frame->label.format_version)) {
      throw UsageError(
          fmt::format("the data of {} is in disk format {}, and this epocharray knows only 3 to {}",
                      whose, frame->label.format_version, kFormatVersion));
    }
    if (auto head = frame ? read_head(*frame, file) : std::nullopt) {
      heads.push_back(std::move(*head));
    } else if (!is_blank(bytes.substr(0, kPageBytes))) {
      damage.add(file, "its head is corrupt");
    }
  }
  // The epoch comes first, because the sequence begins again when a disk is refilled.
  const auto age = [](const Replayed& head) {
    return std::pair(head.committed.epoch, head.position.sequence);
  };
  if (heads.size() == 2 && age(heads[0]) < age(heads[1])) std::swap(heads[0], heads[1]);
  return heads;
}

bool read_body(std::string_view bytes, Replayed& store, DamageReport& damage) {
  const FileId file = store.position.file;
  FileReplay replay(bytes, store);
  if (!replay.read_checkpoint()) {
    damage.add(file, "its checkpoint is corrupt");
    return false;
  }
  if (!replay.read_log()) {
    damage.add(file, fmt::format("its log is corrupt at byte {}", store.position.end_offset));
  }
  if (!has_sound_slots(store)) {
    damage.add(file, "it gives one slot to two blocks, or names one that can't be");
    return false;
  }
  return true;
}

/// Looks at every page, so that it also finds the frames that damage has cut off from their head.
void note_named_commits(Replayed& store, const ManifestBytes& files) {
  int naming_frames = 0;
  for (const std::string_view file : files) {
    for (uint64_t offset = 0; offset < file.size(); offset += kPageBytes) {
      const auto frame = decode_frame(file, offset);
      if (!frame || (store.id != StoreId::none && frame->label.store != store.id)) continue;
      const Stamp named = frame->label.stamp;
      if (named.epoch > store.latest_named.epoch) store.latest_named = named;
      naming_frames += named == store.committed;
    }
  }
  store.is_named_once = naming_frames == 1;
}

/// Takes account of the frames that the replay did not reach.
void note_later_frames(Replayed& store, const ManifestBytes& files, DamageReport& damage) {
  note_named_commits(store, files);
  const Epoch latest = store.latest_named.epoch;
  if (store.id == StoreId::none || latest <= store.committed.epoch) return;
  if (store.prepared && latest == store.prepared->epoch) return;
  damage.add(store.position.file, fmt::format("it ends before epoch {}", raw(latest)));
  resolve_prepared(store, false);
}

}  // namespace

Replayed replay(const ManifestBytes& files, std::string_view whose) {
  DamageReport damage;
  Replayed result;
  for (Replayed& store : read_heads(files, whose, damage)) {
    if (!read_body(files[raw(store.position.file)], store, damage)) continue;
    result = std::move(store);
    break;
  }
  note_later_frames(result, files, damage);
  result.damage = damage.text();
  return result;
}

void mark_unreadable(const Buffer& page) { std::ranges::fill(page.span(), std::byte{0xff}); }

bool is_spare(FileId file, const Replayed& store) {
  return store.repeats_commits && file != store.position.file &&
         store.latest_named.epoch <= store.prepared.value_or(store.committed).epoch;
}

void resolve_prepared(Replayed& store, bool committed) {
  if (committed) {
    apply_changes(store.changes, store.held);
    store.committed = *store.prepared;
    store.metadata.deltas.push_back(std::move(store.metadata.prepared_delta));
  }
  store.prepared.reset();
  store.changes = {};
  store.metadata.prepared_delta.clear();
}

}  // namespace epocharray::store
