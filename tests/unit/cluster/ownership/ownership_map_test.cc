#include "cluster/ownership/ownership_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

TEST(OwnershipMap, AgreesWithAPlainMapAndItsDigestIgnoresHistory) {
  std::mt19937 random(1);
  OwnershipMap map;
  std::map<ExtentId, Placement> plain;
  for (int change = 0; change < 20'000; ++change) {
    const ExtentId extent{(uint64_t{random() % 3} << 40) + 1700 + random() % 700};
    const int owner = random() % 4;
    const Placement placement =
        owner == 0 ? Placement{} : Placement{worker(owner), worker(owner + 1)};
    const ExtentId end{raw(extent) + (change % 10 == 0 ? random() % 20 : 1)};
    map.set({extent, end, placement});
    for (ExtentId each = extent; each < end; each = next(each)) plain[each] = placement;
  }
  std::erase_if(plain, [](const auto& entry) { return !entry.second; });

  std::map<ExtentId, Placement> seen;
  map.for_each([&](ExtentId extent, Placement placement) { seen[extent] = placement; });
  EXPECT_EQ(seen, plain);
  EXPECT_EQ(map.tally().held(worker(2)), std::ranges::count_if(plain, [](auto& entry) {
              return entry.second.includes(worker(2));
            }));

  OwnershipMap direct;
  for (const auto& [extent, placement] : plain) direct.set(extent, placement);
  EXPECT_EQ(direct.digest(), map.digest());
  EXPECT_EQ(direct.encode(), map.encode());
  const auto [extent, placement] = *plain.begin();
  direct.set(extent, {placement.backup, placement.owner});
  EXPECT_NE(direct.digest(), map.digest());
}

TEST(OwnershipMap, ItsMemoryGoesByRangesAndComesBack) {
  constexpr uint64_t kExtents = 100'000;
  OwnershipMap map;
  const auto set_in_ranges_of = [&](uint64_t length) {
    for (uint64_t extent = 0; extent < kExtents; ++extent)
      map.set(ExtentId{extent}, {worker(1), worker(2 + int(extent / length % 5))});
  };
  set_in_ranges_of(1);
  EXPECT_LT(map.bytes(), 7 * kExtents);
  set_in_ranges_of(100);
  EXPECT_LT(map.bytes(), kExtents / 5);
  EXPECT_GT(map.bytes(), map.encode().size());

  OwnershipMap sparse;
  for (uint64_t extent = 0; extent < kExtents; extent += 200)
    sparse.set(ExtentId{extent}, {worker(1)});
  EXPECT_LT(sparse.bytes(), 20 * kExtents / 200);
}

TEST(OwnershipMap, CanBeEmptiedWhileItIsVisited) {
  OwnershipMap map;
  for (uint64_t extent = 0; extent < 1000; ++extent) map.set(ExtentId{extent}, {worker(1)});
  const auto release = [&](ExtentId extent, Placement) { map.set(extent, {}); };
  map.for_each(release, ExtentId{10}, ExtentId{600});
  EXPECT_EQ(map.next_owned(ExtentId{10}), ExtentId{600});
  EXPECT_EQ(map.tally().owned(worker(1)), 410);
  map.for_each(release);
  EXPECT_TRUE(map.empty());
  EXPECT_EQ(map.digest(), 0U);
}

}  // namespace
}  // namespace epocharray
