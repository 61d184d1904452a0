// The Client's remakes of derived arrays. The oracle stands in for the recipe.
#include <cstring>

#include "base/run_list.h"
#include "sim/job/client.h"
#include "sim/job/scenario.h"

namespace epocharray::sim {

Task<> Client::remake(Remade how) {
  // After an abort there may be no layout, and the sync that follows throws.
  if (worker_.attempt() == nullptr || worker_.layout().has_damaged_copies()) co_return;
  contribution_.mutable_step()->set_is_remake(true);
  std::vector<ExtentId> lost;
  for_each_in(worker_.layout().lost(),
              [&](uint64_t extent, uint32_t) { lost.push_back(ExtentId{extent}); });
  // Neighbouring blocks have different writers, as where two parts meet.
  for (const ExtentId extent : lost) {
    for (uint32_t at = rank_info_.rank; at < kExtentBlocks; at += rank_info_.size) {
      co_await remake_block(block_at(extent, at), how);
    }
    if (rank_info_.rank == 0) count("sim.extents_remade");
  }
}

Task<> Client::remake_block(BlockId block, Remade how) {
  const uint64_t records = kBlockBytes / arrays().at(array_of(block)).record_bytes();
  const std::vector<Range> ranges(
      1, {index_in_array(block) * records, (index_in_array(block) + 1) * records});
  std::vector<OpenWrite> writes;
  co_await claim(array_of(block), ranges,
                 open_writes(array_of(block), ranges, Intent::overwrite, writes));
  for (const OpenWrite& write : writes) {
    const std::span<std::byte> bytes = write.span();
    std::memcpy(bytes.data(), oracle_.expected(*uncommitted_, block).data(), bytes.size());
    if (how == Remade::otherwise) scribble(bytes);
  }
  end_writes(std::move(writes), 0);
}

}  // namespace epocharray::sim
