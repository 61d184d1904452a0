// What a disk or the sync tree hands a worker: a snapshot, a block report, two subtrees' changes.
// Each is a sound one with any bytes after it. They are taken through a commit, or found malformed.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/run_list.h"
#include "cluster/collectives/changes.h"
#include "commit/commit_plan.h"
#include "rpc/wire/convert.h"
#include "sim/world.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

constexpr uint32_t kBlockBytes = kMinBlockBytes;

/// An array may really have 2^32 blocks, and its map then really takes half a gigabyte.
bool is_sound_but_large(const wire::Array& array) {
  const uint64_t blocks = Geometry(array, kBlockBytes).blocks;
  return blocks > 1 << 16 && blocks <= kMaxArrayBlocks;
}

wire::Changes sound_changes() {
  wire::Changes changes;
  wire::Step& step = *changes.mutable_outcome()->mutable_step();
  step.set_kind(wire::Step::PHASE);
  wire::Array& array = *step.add_edits()->mutable_array();
  array.set_id(1);
  array.set_size(100'000);
  array.set_record_bytes(8);
  RunWriter moves;
  moves.add(raw(extent_of(block_at(ArrayId{1}, 0))), Placement{worker(1), worker(2)}.packed());
  changes.set_moves(moves.finish());
  return changes;
}

wire::Delta delta_of(const wire::Changes& changes) {
  wire::Delta delta;
  *delta.mutable_outcome() = changes.outcome();
  delta.set_moves(changes.moves());
  return delta;
}

std::string sound_snapshot() {
  Metadata metadata(kBlockBytes);
  metadata.apply(delta_of(sound_changes()));
  return metadata.snapshot();
}

void commit_with(FuzzedDataProvider& input) {
  const std::string snapshot = sound_snapshot() + input.ConsumeRandomLengthString();
  if (std::ranges::any_of(wire::parse<wire::Snapshot>(snapshot).catalogue().arrays(),
                          is_sound_but_large)) {
    return;
  }
  Metadata metadata(kBlockBytes, snapshot);
  if (const uint64_t saved = metadata.phases_saved_by(0); saved > 0) {
    metadata.saved_phase(saved - 1);
  }

  static const Roster roster(running_record(registrations_of(3, 1)));
  Layout layout(metadata.map(), roster, 2);
  layout.amend(wire::parse<wire::BlockReport>(input.ConsumeRandomLengthString()));

  const std::string both = sound_changes().SerializeAsString() + input.ConsumeRandomLengthString();
  auto changes = wire::parse<wire::Changes>(both);
  combine(changes, wire::parse<wire::Changes>(both + input.ConsumeRemainingBytesAsString()),
          roster);
  finish(*changes.mutable_outcome());
  for (const wire::Edit& edit : changes.outcome().step().edits()) {
    if (is_sound_but_large(edit.array())) return;
  }
  const wire::Delta delta = delta_of(changes);
  const CommitPlan plan(metadata, layout, delta, worker(1), {});
  sim::World world(1);
  Cache cache(world.new_loop(), 8, kBlockBytes);
  invalidate(cache, changes, kBlockBytes, [](BlockId) { return false; });
  metadata.apply(delta);
  EA_CHECK(metadata.map().digest() == plan.map_digest);
}

}  // namespace
}  // namespace epocharray

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  epocharray::commit_with(input);
  return 0;
} catch (const epocharray::Malformed&) {
  return 0;
} catch (const epocharray::UsageError&) {
  return 0;
}
