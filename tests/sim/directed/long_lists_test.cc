// Lists that grow with a call go out in pieces. A list that outgrows a message takes terabytes, so
// these tests make lists of a few pieces, and look at the longest.
#include "base/run_list.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Runs the bodies on two machines, and returns the greatest `length` of any request.
size_t longest_list(std::vector<Body> bodies,
                    const std::function<size_t(const wire::Request&)>& length) {
  Script script({.machines = {1, 1}, .disk_bytes = uint64_t{2} << 30}, std::move(bodies));
  size_t longest = 0;
  script.cluster.fabric.on_request = [&](const std::string& head, MachineId) {
    wire::Request request;
    if (request.ParseFromString(head)) longest = std::max(longest, length(request));
  };
  script.finish();
  EXPECT_TRUE(script.errors.empty());
  return longest;
}

TEST(LongLists, DiscardsGoOutInPieces) {
  static constexpr uint64_t kBlocks = 3000;
  const Body fill = [](Client& client) -> Task<> {
    co_await create(client, kBlocks * kBlockBytes);
    for (uint64_t block = 0; client.rank_info().rank == 0 && block < kBlocks; ++block) {
      co_await client.put(kArray, {block * kBlockBytes, (block + 1) * kBlockBytes});
    }
  };
  const Body discard = [](Client& client) -> Task<> {
    for (uint64_t block = 0; client.rank_info().rank == 0 && block < kBlocks; block += 2) {
      co_await client.discard(kArray, {block * kBlockBytes, (block + 1) * kBlockBytes});
    }
  };
  const auto runs_of = [](const wire::Request& request) {
    size_t count = 0;
    for (RunReader runs(request.zero().blocks()); runs.peek(); runs.skip_to(runs.peek()->end)) {
      ++count;
    }
    return count;
  };
  EXPECT_EQ(longest_list({fill, discard, read_all}, runs_of), 1024);
}

TEST(LongLists, ASyncsLongListsTravelDeflated) {
  static constexpr uint64_t kChanged = 20'000;
  const Body scatter = [](Client& client) -> Task<> {
    co_await create(client, 2 * kChanged * kBlockBytes);
    if (client.rank_info().rank != 1) co_return;
    std::vector<uint64_t> indices;
    for (uint64_t block = 0; block < kChanged; ++block) indices.push_back(2 * block * kBlockBytes);
    const bool granted = co_await client.scatter(kArray, std::move(indices));
    EXPECT_TRUE(granted);
  };
  Script script({.machines = {1, 1}, .disk_bytes = uint64_t{2} << 30}, {scatter, do_nothing});
  // Each of those blocks takes a byte of the plain list, on its way up and again on its way down.
  const uint64_t bytes = script.finish()["sync_link_bytes"];
  EXPECT_GT(bytes, 0);
  EXPECT_LT(bytes, kChanged / 2);
}

TEST(LongLists, AScatterIsResolvedInPieces) {
  static constexpr uint64_t kExtents = 9000;
  const Body scatter = [](Client& client) -> Task<> {
    co_await create(client, kExtents * kExtentBytes);
    std::vector<uint64_t> indices;
    for (uint64_t extent = 0; extent < kExtents; ++extent) {
      indices.push_back(extent * kExtentBytes + client.rank_info().rank);
    }
    const bool granted = co_await client.scatter(kArray, std::move(indices));
    EXPECT_TRUE(granted);
  };
  const auto extents_of = [](const wire::Request& request) {
    return request.resolve_batch().extents_size();
  };
  EXPECT_EQ(longest_list({scatter, do_nothing}, extents_of), 4096);
}

/// The workers' items alternate, so each is a run of its own. Worker 1 leaves all to the thief.
TEST(LongLists, AThiefGetsItemsInPieces) {
  static constexpr uint64_t kItems = 280'000;
  uint64_t taken = 0, most_stolen = 0;
  const Body loop = [&](Client& client) -> Task<> {
    co_await client.open_loop(kItems, [](uint64_t item) { return static_cast<int>(item % 2); });
    while (client.rank_info().rank == 1 && taken < kItems) co_await sleep(client.loop(), 100ms);
    for (;;) {
      const std::optional<uint64_t> item = co_await client.take_item();
      if (!item) break;
      if (++taken == kItems / 2 + 1) most_stolen = client.worker().attempt()->work().size() + 1;
    }
  };
  Script({.machines = {1, 1}}, {loop, do_nothing}).finish();
  EXPECT_EQ(taken, kItems);
  EXPECT_EQ(most_stolen, 1 << 16);
}

}  // namespace
}  // namespace epocharray::sim
