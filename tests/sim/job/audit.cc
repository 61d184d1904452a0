#include "sim/job/audit.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster/metadata/durable_state.h"
#include "ledger/record/incarnation.h"
#include "sim/job/scenario.h"

namespace epocharray::sim {
namespace {

Buffer aligned_block() {
  auto* memory = static_cast<std::byte*>(std::aligned_alloc(kPageBytes, kBlockBytes));
  return {std::shared_ptr<std::byte>(memory, std::free), kBlockBytes};
}

bool is_derived(const Commit& commit, ExtentId extent) {
  const auto array = commit.arrays.find(array_of(extent));
  return array != commit.arrays.end() && array->second.has_derivation();
}

}  // namespace

bool Audit::add(SimDisk disk, MachineId machine, Corrupt corrupt) {
  disk.faults = {};
  disk.lose_power();
  World world(0);
  SimLoop& loop = world.new_loop();
  const std::unique_ptr<Disk> attached = disk.attach(loop);
  bool is_at_commit = false;
  Scope scope;
  scope.spawn(examine(loop, *attached, machine, corrupt, is_at_commit));
  loop.run_ready();
  EA_CHECK(world.run_until([&] { return scope.empty(); }, std::chrono::hours(1)));
  return is_at_commit;
}

Task<> Audit::examine(Loop& loop, Disk& disk, MachineId machine, Corrupt corrupt,
                      bool& is_at_commit) {
  const Store::Options options{"audit", uint64_t{1} << 30, std::chrono::minutes(1)};
  std::unique_ptr<Store> opened = co_await Store::open(loop, disk, options);
  Context context{loop, {}, [](LogLevel, const std::string&) {}};
  DurableState durable_state(context, std::move(opened), kBlockBytes);
  Store& store = durable_state.store();
  if (store.id() == StoreId::none) co_return;
  const auto has_the_blocks = [this](std::optional<Stamp> stamp) {
    return stamp == commit_.stamp || std::ranges::count(commit_.same_blocks_as, stamp) > 0;
  };
  if (has_the_blocks(store.prepared())) durable_state.commit();
  const CommitId id = durable_state.committed();
  is_at_commit = id.incarnation == commit_.incarnation && has_the_blocks(id.stamp);
  if (!is_at_commit) co_return;
  if (!owned_) {
    owned_.emplace();
    durable_state.metadata().map().for_each([&](ExtentId extent, Placement) {
      if (!is_derived(commit_, extent)) owned_->push_back(extent);
    });
  }

  const Buffer buffer = aligned_block();
  for (const ExtentId extent : store.held()) {
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extent, position);
      const Store::Read read = co_await store.read(block, Store::Version::committed, buffer);
      const auto expected = commit_.blocks.find(block);
      const bool is_zeros = expected == commit_.blocks.end();
      if (read.status == Store::Read::Status::corrupt) {
        if (corrupt == Corrupt::is_lost) continue;
        if (corrupt == Corrupt::is_a_failure) {
          report_.fail("saved: " + describe(block) + " is torn");
        }
      } else if ((read.status == Store::Read::Status::zeros ? zero_block() : buffer.view()) !=
                 (is_zeros ? zero_block() : *expected->second)) {
        report_.fail(fmt::format("saved: machine {} has wrong bytes for {} at epoch {}",
                                 static_cast<int>(machine), describe(block),
                                 raw(commit_.stamp.epoch)));
      }
      sound_[extent] |= mask_of(block);
      if (!is_zeros) replicas_[block].insert(machine);
    }
  }
}

std::optional<BlockId> Audit::short_of(size_t copies) const {
  for (const auto& [block, bytes] : commit_.blocks) {
    if (is_derived(commit_, extent_of(block))) continue;
    std::set<MachineId> machines = credited_;
    if (const auto found = replicas_.find(block); found != replicas_.end()) {
      machines.insert(found->second.begin(), found->second.end());
    }
    if (machines.size() < copies) return block;
  }
  return std::nullopt;
}

bool Audit::has_lost_something() const {
  if (!owned_) return commit_.stamp != Stamp();
  return std::ranges::any_of(*owned_, [&](ExtentId extent) {
    const auto found = sound_.find(extent);
    return found == sound_.end() || found->second != kAllBlocks;
  });
}

}  // namespace epocharray::sim
