#include "sim/directed/script.h"

#include <algorithm>

namespace epocharray::sim {
namespace {

constexpr uint64_t kSeeds = 25;
constexpr int kTimeoutsToWait = 200;

}  // namespace

Script::Script(const Scenario& scenario, std::vector<Body> bodies)
    : cluster(scenario,
              [this](Client& client) {
                return client.run([this, &client] { return run(client); },
                                  [this](const Error& error) { errors.push_back(error); });
              }),
      faults(cluster),
      moments(cluster),
      bodies_(std::move(bodies)) {}

Task<> Script::run(Client& client) {
  const Client::Body body = [&] {
    ++attempts[{client.name(), client.phases_passed()}];
    return bodies_.at(client.phases_passed())(client);
  };
  client.hear_of_every_abort();
  while (client.phases_passed() + 1 < bodies_.size()) co_await client.phase("scripted", body);
  co_await client.leave(body);
}

void Script::run_until(const std::function<bool()>& condition) {
  cluster.world.run_until([&] { return cluster.report.failed() || condition(); },
                          kTimeoutsToWait * timeout());
  EXPECT_TRUE(condition()) << cluster.report.failure;
}

void Script::run_to_epoch(uint64_t epoch) {
  run_until([&] { return raw(cluster.oracle.last_commit().stamp.epoch) >= epoch; });
}

std::map<std::string, uint64_t> Script::finish() {
  run_until([this] { return cluster.is_finished(); });
  EXPECT_FALSE(moments.is_waiting()) << "the moment for the test's fault never came";
  const Report report = cluster.finish();
  EXPECT_EQ(report.failure, "");
  return report.counts;
}

bool Script::was_told(ErrorKind kind) const {
  return std::ranges::count(errors, kind, &Error::kind) > 0;
}

std::map<std::string, uint64_t> with_many_seeds(
    std::vector<int> machines,
    const std::function<std::map<std::string, uint64_t>(Scenario)>& play) {
  std::map<std::string, uint64_t> totals;
  for (uint64_t seed = 1; seed <= kSeeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    for (const auto& [name, count] : play({.seed = seed, .machines = machines})) {
      accumulate(name, totals[name], count);
    }
  }
  return totals;
}

Range whole_array(const Client& client) { return {0, client.arrays().at(kArray).size()}; }

Task<> create(Client& client, uint64_t bytes) {
  wire::Array array;
  array.set_id(raw(kArray));
  array.set_name("bytes");
  array.set_record_bytes(1);
  array.set_size(bytes);
  co_await client.edit(wire::Edit::CREATE, array);
}

Task<> create_and_fill(Client& client) {
  co_await create(client, 2 * kExtentBytes * client.rank_info().size);
  co_await rewrite(client);
}

Task<> rewrite(Client& client) {
  const Worker::RankInfo& rank_info = client.rank_info();
  const uint64_t first = (rank_info.rank + raw(rank_info.stamp.epoch)) % rank_info.size;
  for (uint64_t begin = first * kExtentBytes; begin < whole_array(client).end;
       begin += rank_info.size * kExtentBytes) {
    const Range extent{begin, begin + kExtentBytes};
    const bool granted = co_await client.put(kArray, extent);
    EXPECT_TRUE(granted);
  }
}

Task<> read_all(Client& client) {
  for (uint64_t begin = 0; begin < whole_array(client).end; begin += kBlockBytes) {
    const Range block{begin, begin + kBlockBytes};
    co_await client.read(kArray, block);
  }
}

Task<> do_nothing(Client& /*client*/) { co_return; }

Body computing_for(Duration duration) {
  return [duration](Client& client) { return sleep(client.loop(), duration); };
}

}  // namespace epocharray::sim
