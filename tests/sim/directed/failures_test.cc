// Errors that the program catches. Workers that commit together must all have got each of them.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// In the second phase, the first worker fails many times with `kind`, while the last one is `busy`
/// for so long in its first attempt. `fault` strikes the last worker as that phase begins.
void expect_all_hear_all(ErrorKind kind, Duration busy,
                         const std::function<void(Faults&, Node&)>& fault, size_t count = 12) {
  with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
    size_t failures = 0;
    Duration busy_for = busy;
    std::map<std::string, std::vector<ErrorKind>> heard;  // By each worker's latest process.
    std::vector<std::vector<ErrorKind>> heard_by_commit;
    const auto program = [&](Client& client) -> Task<> {
      const Client::Body fill = [&] { return create_and_fill(client); };
      const Client::Body fail = [&]() -> Task<> {
        co_await sleep(client.loop(), 100ms);
        if (client.rank_info().rank == 2)
          co_await sleep(client.loop(), std::exchange(busy_for, {}));
        co_await rewrite(client);
        if (client.rank_info().rank == 0 && failures < count) {
          ++failures;
          throw_error(kind, "the program will catch this");
        }
      };
      const Client::Body nothing = [&] { return do_nothing(client); };
      co_await client.phase("fill", fill);
      co_await client.phase("fail", fail);
      heard_by_commit.push_back(heard[client.name()]);
      co_await client.leave(nothing);
    };
    Cluster cluster(scenario, [&](Client& client) {
      heard[client.name()].clear();
      return client.run([&] { return program(client); },
                        [&](const Error& error) {
                          if (!Cause{error.kind()}.worth_retrying())
                            heard[client.name()].push_back(error.kind());
                        });
    });
    Faults faults(cluster);
    cluster.world.run_until([&] { return raw(cluster.oracle.last_commit().stamp.epoch) > 0; }, 60s);
    cluster.world.run_for(50ms);
    fault(faults, cluster.nodes.back());
    cluster.world.run_until([&] { return cluster.is_finished(); }, 200s);
    EXPECT_THAT(heard_by_commit, testing::SizeIs(3));
    EXPECT_THAT(heard_by_commit, testing::Each(std::vector(count, kind)));
    const Report report = cluster.finish();
    EXPECT_EQ(report.failure, "");
    return report.counts;
  });
}

TEST(CaughtErrors, ABusyWorkerGetsEach) {
  for (const ErrorKind kind : {ErrorKind::out_of_disk, ErrorKind::data_unavailable})
    expect_all_hear_all(kind, 20s, [](Faults&, Node&) {});
}

TEST(CaughtErrors, APausedWorkerGetsThoseThatItHasMissed) {
  expect_all_hear_all(ErrorKind::out_of_disk, {},
                      [](Faults& faults, Node& node) { faults.pause(node.machine.nodes, 5s); });
}

TEST(CaughtErrors, ARestartedWorkerGetsThoseThatItHasMissed) {
  expect_all_hear_all(ErrorKind::out_of_disk, {},
                      [](Faults& faults, Node& node) { faults.crash(node, 5s); });
}

TEST(CaughtErrors, EachKeepsItsKindHoweverManyWereMissed) {
  const auto crash = [](Faults& faults, Node& node) { faults.crash(node, 20s); };
  expect_all_hear_all(ErrorKind::out_of_disk, {}, crash, 40);
}

}  // namespace
}  // namespace epocharray::sim
