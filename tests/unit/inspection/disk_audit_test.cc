// The exchange of audits in a job too large for real workers. Threads stand in for them.
#include "inspection/disk_audit.h"

#include <gtest/gtest.h>

#include <barrier>
#include <mutex>
#include <thread>

#include "base/hash.h"
#include "cluster/collectives/changes.h"

namespace epocharray {
namespace {

/// What the first worker gets. No round may pass the limit of a sync.
std::vector<DiskAudit> exchange(const std::vector<DiskAudit>& audits) {
  const int workers = static_cast<int>(audits.size());
  std::mutex mutex;
  std::optional<wire::Reduction> so_far;
  wire::Reduction result;
  std::barrier round(workers, [&]() noexcept {
    result = *std::exchange(so_far, std::nullopt);
    EXPECT_LT(result.ByteSizeLong(), kMaxOutcomeBytes);
  });
  const ReduceNow reduce = [&](wire::Reduction mine) {
    {
      const std::scoped_lock lock(mutex);
      so_far ? combine(*so_far, mine) : void(so_far = mine);
    }
    round.arrive_and_wait();
    return result;
  };
  std::vector<std::jthread> others;
  for (int index = 1; index < workers; ++index) {
    others.emplace_back([&, index] { exchange_audits(audits[index], workers, workers, reduce); });
  }
  return exchange_audits(audits[0], workers, workers, reduce);
}

WorkerId id_at(size_t index) { return WorkerId{static_cast<uint16_t>(index + 1)}; }

TEST(Audits, OfAllPairsOfManyWorkersOnlyThoseOfAnOwnerInDoubtTravel) {
  std::vector<DiskAudit> audits(400);
  for (size_t owner = 0; owner < audits.size(); ++owner) {
    audits[owner].worker = id_at(owner);
    for (size_t backup = 0; backup < audits.size(); ++backup) {
      const uint32_t pair = Placement{id_at(owner), id_at(backup)}.packed();
      if (owner != backup)
        audits[owner].digests[pair] = audits[backup].digests[pair] = scramble(pair);
    }
  }
  // Two differences that would cancel in a plain sum.
  const uint32_t first = Placement{id_at(7), id_at(8)}.packed();
  ++audits[8].digests[first];
  --audits[9].digests[Placement{id_at(7), id_at(9)}.packed()];

  const std::vector<DiskAudit> all = exchange(audits);
  ASSERT_EQ(all.size(), audits.size());
  for (size_t index = 0; index < all.size(); ++index) {
    EXPECT_EQ(all[index].digests.size(), index == 7 ? audits.size() - 1 : 1);
  }
  EXPECT_EQ(all[7].digests.at(first) + 1, all[8].digests.at(first));
}

TEST(Audits, ListsOfDamageArriveWholeHoweverLong) {
  const std::vector<DiskAudit> audits{
      {.worker = id_at(0), .corrupt_blocks = std::string(kMaxOutcomeBytes, 'a')},
      {.worker = id_at(1), .blocks_read = 5},
      {.worker = id_at(2), .missing_extents = std::string(kMaxOutcomeBytes / 2, 'b')}};
  const std::vector<DiskAudit> all = exchange(audits);
  ASSERT_EQ(all.size(), 3U);
  EXPECT_TRUE(all[0].corrupt_blocks == audits[0].corrupt_blocks);
  EXPECT_EQ(all[1].blocks_read, 5U);
  EXPECT_TRUE(all[2].missing_extents == audits[2].missing_extents);
}

}  // namespace
}  // namespace epocharray
