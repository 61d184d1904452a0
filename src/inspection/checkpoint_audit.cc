#include "inspection/checkpoint_audit.h"

#include <set>

#include "epocharray/errors.hpp"
#include "inspection/in_parallel.h"

namespace epocharray {

Findings audit_checkpoint(const CheckpointReader& checkpoint) {
  const Metadata& metadata = checkpoint.metadata();
  const std::vector<ExtentId> extents = checkpoint.extents();
  std::vector<BlockMask> unsound(extents.size());
  std::atomic<uint64_t> blocks_read = 0;
  std::mutex mutex;
  std::set<std::string> problems;
  in_parallel(extents.size(), kDiskThreads, [&](size_t i) {
    std::vector<std::byte> bytes(metadata.block_bytes());
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extents[i], position);
      if (end_of_records(metadata.catalogue(), metadata.block_bytes(), block) == 0) break;
      ++blocks_read;
      try {
        checkpoint.read_from_file(block, bytes);
      } catch (const DataUnavailable& error) {
        unsound[i] |= mask_of(block);
        const std::lock_guard lock(mutex);
        if (problems.size() < kMaxProblemsNamed) problems.insert(error.what());
      }
    }
  });

  RunWriter lost;
  uint64_t lost_blocks = 0;
  for (size_t i = 0; i < extents.size(); ++i) {
    for (BlockMask rest = unsound[i]; rest != 0; rest &= rest - 1, ++lost_blocks) {
      lost.add(raw(block_at(extents[i], static_cast<uint32_t>(std::countr_zero(rest)))));
    }
  }
  return {{"ok", problems.empty()},
          {"epoch", checkpoint.epoch()},
          {"copies", 1},
          {"checkpoint_files", checkpoint.manifest().files_size()},
          {"block_copies_read", blocks_read.load()},
          {"blocks_without_a_sound_copy", lost_blocks},
          {"lost", list_lost_records(lost.finish(), metadata)},
          {"problems", problems}};
}

}  // namespace epocharray
