// The simulated seams must misbehave in the ways that the simulator's results rest on.
#include <gtest/gtest.h>

#include "sim/sim_ledger.h"
#include "sim/sim_network.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr MachineId kClient{0};
constexpr MachineId kServer{1};

class SimSeams : public testing::Test {
 protected:
  SimSeams() {
    server->serve([this](Packet request, std::unique_ptr<Responder> responder) {
      received.push_back(request);
      responder->reply({request.head});
    });
  }

  void call(const std::string& head, TrafficClass traffic_class = TrafficClass::control,
            size_t payload_bytes = 0) {
    const Packet request{head, Buffer::of(std::string(payload_bytes, 'x'))};
    calls.push_back(
        client.call("m1:1", traffic_class, request, {}, [this](Network::Outcome outcome) {
          outcomes.push_back(outcome.error + outcome.reply.head);
        }));
  }

  using Strings = std::vector<std::string>;
  World world{1};
  Links links{world, 1ms};
  Fabric fabric{world, links, {}};
  SimLoop& client_loop = world.new_loop();
  SimLoop& server_loop = world.new_loop(100'000);
  SimNetwork client{fabric, client_loop, kClient, 1};
  std::optional<SimNetwork> server{std::in_place, fabric, server_loop, kServer, 1};
  std::vector<std::unique_ptr<Pending>> calls;
  std::vector<Packet> received;
  Strings outcomes;
};

TEST_F(SimSeams, ClocksDriftAndGoOnDuringAPause) {
  const Time start = server_loop.now();
  bool fired = false;
  const auto timer = server_loop.after(1s, [&] { fired = true; });
  server_loop.pause();
  world.run_for(10s);
  EXPECT_FALSE(fired);
  EXPECT_EQ(server_loop.now() - start, 11s);
  server_loop.resume();
  world.run_for(1ms);
  EXPECT_TRUE(fired);
}

TEST_F(SimSeams, AOneWayCutHoldsUpRepliesButNotRequests) {
  call("a");
  world.run_for(1s);
  links.cut(kServer, kClient);
  call("b");
  call("c");
  world.run_for(5s);
  EXPECT_EQ(received.size(), 3);
  EXPECT_EQ(outcomes, Strings{"a"});
  links.heal(kServer, kClient);
  world.run_for(1s);
  EXPECT_EQ(outcomes, (Strings{"a", "b", "c"}));
}

TEST_F(SimSeams, ADeadMachineIsSilentAndADeadProcessRefuses) {
  links.set_power(kServer, false);
  server.reset();
  call("a");
  world.run_for(60s);
  EXPECT_TRUE(outcomes.empty());
  links.set_power(kServer, true);
  world.run_for(1s);
  EXPECT_EQ(outcomes, Strings{"connection refused"});
}

TEST_F(SimSeams, ACallOfAnUnknownAddressFails) {
  const auto pending =
      client.call("nowhere", TrafficClass::control, {}, {},
                  [&](Network::Outcome outcome) { outcomes.push_back(outcome.error); });
  world.run_for(1s);
  EXPECT_EQ(outcomes, Strings{"connection refused"});
}

TEST_F(SimSeams, AResetFailsTheCallsOfTheOtherEnd) {
  server_loop.pause();
  call("a");
  world.run_for(1s);
  server->reset();
  world.run_for(1s);
  EXPECT_EQ(outcomes, Strings{"connection reset by peer"});
}

TEST_F(SimSeams, AnEmptyPoolStopsTheWriteTrafficClassAlone) {
  BufferPool pool(server_loop, 1, 4096);
  server->receive_writes_into(&pool);
  call("a", TrafficClass::write, 4096);
  call("b", TrafficClass::write, 4096);
  world.run_for(1s);
  call("c");
  world.run_for(1s);
  EXPECT_EQ(outcomes, (Strings{"a", "c"}));
  server_loop.post({}, [&] { received.clear(); });
  world.run_for(1s);
  EXPECT_EQ(outcomes, (Strings{"a", "c", "b"}));
}

TEST_F(SimSeams, ASwapMayLandAfterItsCallerGaveUp) {
  LedgerService service{.late_swap_percent = 100};
  SimLedger ledger(world, links, service, client_loop, kClient);
  int landed_after_failing = 0;
  for (Ledger::Version version = 0; version < 20; ++version) {
    ledger.swap(version, "record", [&](const Ledger::Swap& swap) {
      EXPECT_FALSE(swap.error.empty());
      landed_after_failing += service.version == version;
    });
    world.run_for(20s);
    EXPECT_EQ(service.version, version + 1);
  }
  EXPECT_GT(landed_after_failing, 0);
}

}  // namespace
}  // namespace epocharray::sim
