#include "launcher/holdings.h"

#include "rpc/wire/convert.h"
#include "storage/store/replay.h"

namespace epocharray {
namespace {

Metadata metadata_on(const StoreInspector& disk) {
  Metadata metadata(disk.block_bytes(), disk.metadata().snapshot);
  for (const std::string& delta : disk.metadata().deltas)
    metadata.apply(wire::parse<wire::Delta>(delta));
  return metadata;
}

}  // namespace

checkpoint::Manifest commit_on(const StoreInspector& disk) {
  return checkpoint::name_commit(disk.id(), disk.committed(), metadata_on(disk));
}

Holdings::Holdings(const std::vector<Settings>& workers) {
  for (const Settings& worker : workers) {
    const StoreInspector disk(worker.data_folder);
    if (!disk.damage().empty()) last_epoch = UINT64_MAX;
    if (disk.id() == StoreId::none) continue;
    const uint64_t epoch = raw(disk.committed().epoch);
    const bool has_recorded = disk.prepared() && disk.manifest().has_recorded_prepared();
    last_epoch = std::max(last_epoch, has_recorded ? raw(disk.prepared()->epoch) : epoch);
    if (commit.store() != 0 && epoch <= commit.commit().epoch()) continue;
    const Metadata metadata = metadata_on(disk);
    commit = checkpoint::name_commit(disk.id(), disk.committed(), metadata);
    recorded_folder = metadata.ledger().checkpoint_folder();
  }
}

}  // namespace epocharray
