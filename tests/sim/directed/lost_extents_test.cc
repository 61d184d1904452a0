// A job that looks after a store, while both copies of some extents are out of reach.
#include <gmock/gmock.h>

#include "base/run_list.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// With so many, some have both copies on the two machines that go.
constexpr uint64_t kExtents = 12;

Task<> create_large(Client& client) {
  co_await create(client, kExtents * kExtentBytes);
  co_await rewrite(client);
}

std::string unavailable_for(Client& client) { return client.worker().layout().unavailable(); }

Range records_of(uint64_t extent) {
  const uint64_t first = index_in_array(block_at(ExtentId{extent}, 0)) * kBlockBytes;
  return {first, first + kExtentBytes};
}

/// The first attempt fills the caches, and lasts until the test's fault has aborted it.
Body after_loss(Body body) {
  return [body](Client& client) -> Task<> {
    if (client.rank_info().size < 4) co_return co_await body(client);
    co_await read_all(client);
    co_await sleep(client.loop(), 2s);
  };
}

/// The oracle compares every byte that is read.
Task<> read_the_rest(Client& client) {
  const std::string unavailable = unavailable_for(client);
  const uint64_t first = raw(extent_of(block_at(kArray, 0)));
  for (uint64_t extent = first; extent < first + kExtents; ++extent) {
    if (RunReader(unavailable).contains(extent)) continue;
    const Range block{records_of(extent).begin, records_of(extent).begin + kBlockBytes};
    co_await client.read(kArray, block);
  }
}

void lose_two_machines(Script& script, Duration away) {
  script.run_to_epoch(1);
  script.cluster.world.run_for(1s);
  for (const size_t machine : {2, 3}) script.faults.cut_power(script.machine(machine), away);
}

// The rewrite would make the absent disks old, so it must wait for them, and so must the reads.
TEST(LostExtents, OtherReadsAndCommitsGoOnAndLateDisksStillCount) {
  int attempts_with_loss = 0;
  with_many_seeds({1, 1, 1, 1}, [&](Scenario scenario) {
    scenario.leaves_two_copies = false;
    scenario.timeouts_of_patience = 4;
    bool has_loss = false;
    const Body read_beside_loss = [&](Client& client) -> Task<> {
      has_loss |= !unavailable_for(client).empty();
      co_await read_the_rest(client);
    };
    const Body change_one_block = [](Client& client) -> Task<> {
      const Range block{0, kBlockBytes};
      if (client.rank_info().rank == 0) co_await client.put(kArray, block);
    };
    const Body next = scenario.seed % 2 == 0 ? Body(read_all) : change_one_block;
    Script script(scenario, {create_large, after_loss(read_beside_loss), next, read_all});
    lose_two_machines(script, 16 * script.timeout());
    script.run_to_epoch(2);
    if (has_loss) {
      ++attempts_with_loss;
      script.run_until([&] { return script.was_told(ErrorKind::data_unavailable); });
      EXPECT_THAT(script.errors.back().what(), HasSubstr("no copy is within reach of array"));
      EXPECT_EQ(raw(script.cluster.oracle.last_commit().stamp.epoch), 2);
    }
    return script.finish();
  });
  EXPECT_GT(attempts_with_loss, 10);
}

TEST(LostExtents, OnceGivenUpTheyAreZerosAndTheRestHasTwoCopies) {
  int extents_given_up = 0;
  with_many_seeds({1, 1, 1, 1}, [&](Scenario scenario) {
    scenario.leaves_two_copies = false;
    const Body give_up = [&](Client& client) -> Task<> {
      const std::string unavailable = unavailable_for(client);
      client.worker().give_up_unavailable();
      if (client.rank_info().rank != 0) co_return;
      // This tells the oracle which records become zeros.
      for (RunReader runs(unavailable); runs.peek(); runs.skip_to(runs.peek()->begin + 1)) {
        co_await client.discard(kArray, records_of(runs.peek()->begin));
        ++extents_given_up;
      }
    };
    Script script(scenario, {create_large, after_loss(give_up), read_all, computing_for(10s),
                             rewrite, read_all});
    lose_two_machines(script, 8s);
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
  EXPECT_GT(extents_given_up, 10);
}

}  // namespace
}  // namespace epocharray::sim
