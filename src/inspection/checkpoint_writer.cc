#include "inspection/checkpoint_writer.h"

#include <fmt/format.h>

#include <cstring>
#include <random>

#include "checkpoint/format/descent.h"
#include "checkpoint/format/heads.h"
#include "checkpoint/format/names.h"
#include "inspection/checkpoint_reader.h"
#include "inspection/in_parallel.h"
#include "launcher/link/folder_checks.h"
#include "launcher/link/starts.h"
#include "ledger/record/runs.h"
#include "platform/disk/posix_folder.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

using namespace checkpoint;

constexpr size_t kWriteBytes = 1 << 20;
constexpr size_t kLeastExtentsPerFile = 16;

bool is_readable(const OfflineStore& store, ExtentId extent) try {
  std::vector<std::byte> bytes(store.metadata().block_bytes());
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    store.read_block(block_at(extent, position), bytes);
  }
  return true;
} catch (const DataUnavailable&) {
  return false;
}

/// A run list of the extents that pass a test which reads the disks.
std::string extents_where(std::span<const ExtentId> extents, const auto& test) {
  std::vector<uint8_t> passes(extents.size());
  in_parallel(extents.size(), kDiskThreads,
              [&](size_t i) { passes[i] = test(extents[i]) ? 1 : 0; });
  RunWriter list;
  for (size_t i = 0; i < extents.size(); ++i) {
    if (passes[i] != 0) list.add(raw(extents[i]));
  }
  return list.finish();
}

/// A derived extent whose only copy is gone or corrupt is recorded as lost, for a resume to remake.
Metadata metadata_with_losses(const OfflineStore& store) {
  Metadata metadata(store.metadata().block_bytes(), portable_metadata(store.metadata()));
  std::vector<ExtentId> derived;
  store.metadata().map().scan([&](ExtentId extent, Placement) {
    if (metadata.derived().includes(extent)) derived.push_back(extent);
  });
  const auto is_lost = [&](ExtentId extent) { return !is_readable(store, extent); };
  metadata.note_lost(merge_runs(metadata.derived().lost(), extents_where(derived, is_lost)));
  return metadata;
}

/// By the word of the store's launchers, of which there may be one for each host.
bool has_run_succeeded(const OfflineStore& store) {
  Settings all{.earlier_launches = launches_in(store.folder())};
  std::error_code unreadable;
  for (const auto& host : std::filesystem::directory_iterator(store.folder(), unreadable)) {
    std::ranges::copy(launches_in(host), std::back_inserter(all.earlier_launches));
  }
  // The last word counts, and a failure outweighs any success.
  std::ranges::stable_partition(all.earlier_launches,
                                [](const auto& each) { return each.fate != Fate::failed; });
  return succeeded_run(store.commit().ledger, all) != 0;
}

Manifest manifest_without_files(const OfflineStore& store, uint64_t sequence) {
  const Stamp commit{Generation{store.id().generation()}, Epoch{store.id().epoch()}};
  Manifest manifest = name_commit(store.store(), commit, store.metadata());
  manifest.set_sequence(sequence);
  manifest.set_may_be_shared(true);
  manifest.set_unix_seconds(std::time(nullptr));
  Metadata metadata = metadata_with_losses(store);
  metadata.set_run_succeeded(has_run_succeeded(store));
  manifest.set_metadata(portable_metadata(metadata));
  return manifest;
}

bool is_same_in_both(const SavedCommit& ours, const SavedCommit& theirs, ExtentId extent) {
  const size_t block_bytes = ours.metadata().block_bytes();
  std::vector<std::byte> bytes(2 * block_bytes);
  try {
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      ours.read_block(block_at(extent, position), std::span(bytes).first(block_bytes));
      theirs.read_block(block_at(extent, position), std::span(bytes).last(block_bytes));
      if (std::memcmp(bytes.data(), &bytes[block_bytes], block_bytes) != 0) return false;
    }
  } catch (const DataUnavailable&) {
    return false;  // If the damage is ours, writing the extent will report it.
  }
  return true;
}

/// A run list. It compares the bytes, so nothing that is damaged in `base` is passed on.
std::string find_unchanged(const OfflineStore& store, const CheckpointReader& base) {
  return extents_where(base.extents(), [&](ExtentId extent) {
    return store.metadata().map().at(extent) && is_same_in_both(store, base, extent);
  });
}

DataFile write_data_file(const OfflineStore& store, std::span<const ExtentId> extents,
                         SharedFolder& folder, const FileName& name) {
  const std::unique_ptr<SharedFile> file = run_now(folder.create(data_file_name(name)));
  std::string pending;
  uint64_t offset = 0;
  const auto flush = [&] {
    run_now(file->write(offset, unowned(std::as_writable_bytes(std::span(pending)))));
    offset += pending.size();
    pending.clear();
  };
  const std::vector<std::byte> zeros(store.metadata().block_bytes());
  std::vector<std::byte> bytes = zeros;
  DataFileBuilder builder;
  for (const ExtentId extent : extents) {
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extent, position);
      store.read_block(block, bytes);
      if (std::memcmp(bytes.data(), zeros.data(), zeros.size()) == 0) continue;
      builder.add_block(block, std::span(bytes).first(compress(bytes.data(), bytes)), pending);
      if (pending.size() >= kWriteBytes) flush();
    }
    builder.end_extent(extent, pending);
  }
  DataFile entry = builder.finish(name, pending);
  flush();
  run_now(file->sync());
  return entry;
}

/// Writes the extents that the manifest lacks.
std::vector<DataFile> write_the_rest(const OfflineStore& store, const Manifest& manifest,
                                     SharedFolder& folder, uint64_t attempt) {
  const Metadata recorded(manifest.block_bytes(), manifest.metadata());
  const std::string shared_or_lost = merge_runs(extents_of(manifest), recorded.derived().lost());
  RunReader skipped(shared_or_lost);
  std::vector<ExtentId> extents;
  store.metadata().map().scan([&](ExtentId extent, Placement) {
    if (!skipped.contains(raw(extent))) extents.push_back(extent);
  });
  const size_t count =
      std::min((extents.size() + kLeastExtentsPerFile - 1) / kLeastExtentsPerFile, kDiskThreads);
  std::vector<DataFile> files(count);
  in_parallel(count, count, [&](size_t part) {
    FileName name;
    name.set_sequence(manifest.sequence());
    name.set_attempt(attempt);
    name.set_part(static_cast<uint32_t>(part));
    const size_t begin = extents.size() * part / count;
    const size_t end = extents.size() * (part + 1) / count;
    files[part] = write_data_file(store, {&extents[begin], end - begin}, folder, name);
  });
  return files;
}

/// Removes the files that no checkpoint needs. `attempt` is as in `remove_unpublished`.
void make_room(SharedFolder& folder, uint64_t next_sequence, std::optional<uint64_t> attempt) try {
  run_now(remove_unpublished(folder, next_sequence, attempt));
  run_now(prune(folder, /*run=*/0, /*keep=*/1));
} catch (const std::system_error& error) {
  fmt::print(stderr, "epocharray: files that no checkpoint needs are left: {}\n", error.what());
}

/// Whether this store's last job held that very head, so that no job can be ahead of the store. One
/// host's disks have no ledger to tell that, and a copy's ledger has an earlier head.
bool has_last_word(const OfflineStore& store, const std::filesystem::path& folder,
                   const Head& head) {
  const wire::LedgerRecord& ledger = store.commit().ledger;
  std::error_code missing;
  return ledger.head() == head.number &&
         std::filesystem::equivalent(ledger.checkpoint_folder(), folder, missing);
}

void close(SharedFolder& folder, const Head& open, const Manifest& last, uint64_t random) {
  const Head closed = closed_at(open, last);
  run_now(add_head(folder, open, run_now(draft_head(folder, open, closed, random))));
}

}  // namespace

CheckpointBytes write_checkpoint(const OfflineStore& store, const std::filesystem::path& folder) {
  make_folder_for_checkpoints(folder);
  const std::unique_ptr<SharedFolder> shared = posix_folder(folder);
  const Head head = run_now(read_last_head(*shared));
  const SeriesEnd end = run_now(read_end(*shared));
  const std::optional<Manifest>& last = end.last_sound;
  Manifest manifest = manifest_without_files(store, end.next_sequence);
  if (last) check_descends(manifest, *last, folder);
  if (head.number != 0 && !is_live(head, last, manifest))
    throw UsageError(why_outdated(folder, head));
  put_under_head(manifest, head.is_implied ? 0 : head.number);
  if (end.has_base()) {
    const CheckpointReader base(folder, *last, Caching::bypassed);
    share_files(*last, find_unchanged(store, base), manifest);
  }
  CheckpointBytes bytes;
  for (const DataFile& file : manifest.files()) bytes.shared += file.bytes();
  std::random_device random;
  const uint64_t attempt = std::uniform_int_distribution<uint64_t>()(random);
  make_room(*shared, manifest.sequence(), std::nullopt);
  const Finally tidy([&] { make_room(*shared, manifest.sequence(), attempt); });
  Draft draft = run_now(begin_attempt(*shared, manifest.sequence(), attempt));
  for (DataFile& file : write_the_rest(store, manifest, *shared, attempt)) {
    bytes.written += file.bytes();
    *manifest.add_files() = std::move(file);
  }
  run_now(publish(*shared, manifest, draft));
  if (head.is_open && has_last_word(store, folder, head)) close(*shared, head, manifest, attempt);
  return bytes;
}

}  // namespace epocharray
