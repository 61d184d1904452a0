#include <set>

#include "base/run_list.h"
#include "base/set_aside.h"
#include "cluster/metadata/metadata.h"
#include "ledger/record/incarnation.h"
#include "platform/disk/data_folder.h"
#include "recovery/reopen/reopen.h"
#include "storage/store/inspect.h"
#include "storage/store/replay.h"

namespace epocharray {
namespace {

bool is_whole(const store::ExtentBlocks& blocks, const std::set<uint64_t>& lost_offsets) {
  const auto is_lost = [&](const auto& place) { return lost_offsets.contains(place.offset()); };
  return std::ranges::none_of(blocks.locations(), is_lost, &store::Location::slot) &&
         std::ranges::none_of(blocks.deltas(), is_lost);
}

DiskSummary::State state_of(const store::Replayed& manifest, const Metadata& metadata,
                            const std::set<uint64_t>& lost_offsets) {
  DiskSummary::State state;
  *state.mutable_commit() = encode(commit_id(metadata.ledger().incarnation(), manifest.committed));
  state.set_map_digest(metadata.map().digest());
  *state.mutable_run() = metadata.run();
  state.mutable_same_blocks_as()->Assign(metadata.same_blocks_as().begin(),
                                         metadata.same_blocks_as().end());

  RunWriter written;
  metadata.map().for_each([&](ExtentId extent, Placement) {
    if (!metadata.derived().includes(extent)) written.add(raw(extent));
  });
  state.set_written(written.finish());
  RunWriter held;
  for (const auto& [extent, blocks] : manifest.held) {
    if (!metadata.derived().includes(extent) && is_whole(blocks, lost_offsets))
      held.add(raw(extent));
  }
  state.set_held(held.finish());

  *state.mutable_catalogue() = metadata.catalogue().encode();
  state.mutable_catalogue()->clear_attributes();
  return state;
}

std::set<std::string> machines_with_blocks(const Metadata& metadata) {
  std::set<std::string> machines;
  WorkerId worker = WorkerId::none;
  for (const wire::Identity& identity : metadata.ledger().identities()) {
    worker = next(worker);
    if (metadata.map().tally().held(worker) > 0) machines.insert(identity.machine());
  }
  return machines;
}

}  // namespace

DiskSummary summarize_manifest(store::Replayed manifest, std::string name,
                               const std::set<uint64_t>& lost_offsets) {
  DiskSummary summary;
  summary.set_name(std::move(name));
  summary.set_damage(manifest.damage);
  if (manifest.latest_named.epoch > manifest.committed.epoch && !manifest.has_recorded_prepared()) {
    summary.set_lost_epoch(raw(manifest.latest_named.epoch));
    summary.set_lost_generation(raw(manifest.latest_named.generation));
  }
  if (manifest.id == StoreId::none) return summary;
  summary.set_store(raw(manifest.id));
  summary.set_block_bytes(manifest.block_bytes);

  Metadata metadata(manifest.block_bytes, manifest.metadata.snapshot);
  for (const std::string& delta : manifest.metadata.deltas) {
    metadata.apply(wire::parse<wire::Delta>(delta));
  }
  const auto commit_prepared = [&] {
    metadata.apply(wire::parse<wire::Delta>(manifest.metadata.prepared_delta));
    store::resolve_prepared(manifest, true);
  };
  if (manifest.has_recorded_prepared()) {
    *summary.mutable_parent() = state_of(manifest, metadata, lost_offsets);
    commit_prepared();
  }
  *summary.mutable_ledger() = metadata.ledger();
  *summary.mutable_committed() = state_of(manifest, metadata, lost_offsets);
  for (const std::string& machine : machines_with_blocks(metadata)) summary.add_machines(machine);
  // A prepare that is older than the copy of the ledger is one that this ledger has undone.
  if (manifest.last_prepared.epoch > manifest.committed.epoch &&
      raw(manifest.last_prepared.generation) >= metadata.ledger().generation()) {
    *summary.mutable_under_way() =
        encode(commit_id(metadata.ledger().incarnation(), manifest.last_prepared));
  }
  if (manifest.prepared) {
    commit_prepared();
    *summary.mutable_prepared() = state_of(manifest, metadata, lost_offsets);
  }
  return summary;
}

DiskSummary in_brief(DiskSummary summary) {
  const auto shorten = [](DiskSummary::State& state) {
    state.clear_written();
    state.clear_catalogue();
    if (!state.has_run()) return;
    state.mutable_run()->clear_inputs();
    state.mutable_run()->clear_exported();
    state.mutable_run()->clear_earlier();
  };
  summary.set_is_brief(true);
  summary.clear_machines();
  summary.mutable_ledger()->clear_identities();
  summary.mutable_ledger()->clear_commit_machines();
  summary.mutable_ledger()->clear_machines();
  summary.mutable_ledger()->clear_listed_hosts();
  summary.mutable_ledger()->clear_drained();
  summary.mutable_ledger()->clear_purpose();
  summary.mutable_ledger()->clear_launches();
  summary.mutable_ledger()->clear_finished_launches();
  summary.mutable_ledger()->clear_unsaved_commands();
  summary.mutable_ledger()->clear_guest_run();
  shorten(*summary.mutable_committed());
  if (summary.has_prepared()) shorten(*summary.mutable_prepared());
  if (summary.has_parent()) shorten(*summary.mutable_parent());
  return summary;
}

DiskSummary summarize_folder(const std::filesystem::path& folder, std::string name) {
  const Descriptor lock = DataFolder::lock_for_reading(folder);
  StoreInspector disk(folder);
  DiskSummary summary = summarize_manifest(disk.manifest(), name);
  // In a store with one copy, no other disk could make up for a lost block. So a lost block must
  // not prevent the reopening.
  if (summary.ledger().copies() < 2) return summary;
  summary = summarize_manifest(disk.manifest(), std::move(name), disk.find_lost_offsets());
  for (const SetAsideFolder& old : find_set_aside(folder.parent_path())) {
    if (std::filesystem::path(old.path).filename() == folder.filename())
      summary.set_set_aside(old.path);
  }
  return summary;
}

}  // namespace epocharray
