// Listening, dialing, and the bounds on connections.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <epocharray/errors.hpp>

#include "unit/platform/tcp/raw_socket.h"
#include "unit/platform/tcp/segments.h"
#include "unit/platform/tcp/test_worker.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct ConnectionsTest : testing::Test {
  static TcpOptions with(const std::function<void(TcpOptions&)>& change) {
    TcpOptions options = kTestOptions;
    change(options);
    return options;
  }
  void start_servers(size_t count) {
    for (size_t i = 0; i < count; ++i) servers.emplace_back().serve();
  }

  std::deque<TestWorker> servers;
  TestWorker client{with([](TcpOptions& options) { options.max_connections = 2; })};
};

TEST_F(ConnectionsTest, ACallToNobodyFailsWithTheReason) {
  const std::string gone = TestWorker().address;
  EXPECT_EQ(client.call(gone).error, gone + ": Connection refused");
  EXPECT_THAT(client.call("nonsense").error, HasSubstr("host:port"));
}

TEST_F(ConnectionsTest, APortInUseIsAUsageError) {
  const auto options = with([&](TcpOptions& options) { options.port = client.port(); });
  EXPECT_THAT([&] { TestWorker second(options); },
              ThrowsMessage<UsageError>(HasSubstr(client.address + ": Address already in use")));
}

TEST_F(ConnectionsTest, TooFewDescriptorsIsAUsageError) {
  const auto options = with([](TcpOptions& options) { options.workers = 1'000'000'000; });
  EXPECT_THAT([&] { TestWorker worker(options); }, ThrowsMessage<UsageError>(HasSubstr("ulimit")));
}

TEST_F(ConnectionsTest, NothingListensBeyondLoopbackWithoutASecret) {
  EXPECT_THROW(TestWorker({.host = "node7"}), UsageError);
}

TEST_F(ConnectionsTest, AHostIsFoundByName) {
  // "0x7f.1" is 127.0.0.1 to getaddrinfo alone, which therefore needs no name server.
  start_servers(1);
  EXPECT_EQ(client.call("0x7f.1:" + std::to_string(servers[0].port())).head, "hello");
}

TEST_F(ConnectionsTest, ARestartedWorkerGetsItsPortBackAtOnce) {
  start_servers(1);
  const auto same_port = with([&](TcpOptions& options) { options.port = servers[0].port(); });
  RawSocket lingering(servers[0].port());
  ASSERT_TRUE(lingering.authenticate(kTestOptions.secret));
  servers.clear();
  servers.emplace_back(same_port).serve();
  EXPECT_EQ(client.call(servers[0].address).head, "hello");
}

TEST_F(ConnectionsTest, AConnectionLostBeforeItsHandshakeEndsIsDialedAgain) {
  auto listener = RawSocket::listen();
  const auto& call = client.start(RawSocket::address_of(listener), TrafficClass::control, "");
  for (int dropped = 0; dropped < 3; ++dropped) RawSocket(listener).receive_greeting();
  listener.close();
  EXPECT_THAT(client.result_of(call).error, HasSubstr("refused"));
}

TEST_F(ConnectionsTest, ACallOutlastsAShortageOfDescriptors) {
  start_servers(2);
  client.call(servers[1].address);  // UBSan needs descriptors when it first meets a type.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none = {0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const auto& call = client.start(servers[0].address, TrafficClass::control, "hello");
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(client.result_of(call).head, "hello");
}

TEST_F(ConnectionsTest, IdleConnectionsAreClosedAboveTheBoundButNoBusyOne) {
  start_servers(8);
  const size_t before = open_descriptors();
  const auto& open = client.start(servers[0].address, TrafficClass::read, "hold");
  for (int round = 0; round < 3; ++round) {
    for (TestWorker& server : servers) ASSERT_EQ(client.call(server.address).error, "");
  }
  constexpr size_t kEnds = 2;
  EXPECT_TRUE(eventually([&] { return open_descriptors() == before + 2 * kEnds; }));
  ASSERT_TRUE(servers[0].sees([&] { return servers[0].held.size() == 1; }));
  servers[0].loop.enter([&] { servers[0].held[0].responder->reply({.head = "still there"}); });
  EXPECT_EQ(client.result_of(open).head, "still there");
}

TEST_F(ConnectionsTest, WhenAllAreBusyABlockWaitsButNotForEverAndControlDoesNot) {
  start_servers(3);
  const size_t before = open_descriptors();
  auto listener = RawSocket::listen();  // It never accepts, so a call to it costs one descriptor.
  const std::string nobody = RawSocket::address_of(listener);
  const auto& waiting = client.loop.enter([&]() -> TestWorker::Call& {
    client.start_on_loop(nobody, TrafficClass::read, {});
    client.start_on_loop(nobody, TrafficClass::write, {});
    auto& third = client.start_on_loop(servers[0].address, TrafficClass::read, {"hello"});
    EXPECT_EQ(open_descriptors(), before + 3);
    client.start_on_loop(nobody, TrafficClass::control, {});
    EXPECT_EQ(open_descriptors(), before + 4);
    return third;
  });
  EXPECT_EQ(client.result_of(waiting).head, "hello");
}

TEST_F(ConnectionsTest, AFirstCallIsThreeRoundTripsOfOnePacketEachWay) {
  // On a busy host a delayed acknowledgement may come due, so one try of several will do.
  uint32_t fewest = UINT32_MAX;
  for (int tries = 0; tries < 50 && fewest > 6; ++tries) {
    TestWorker server;
    server.serve();
    client.call(server.address);
    fewest = std::min(fewest, segments_of_connections_to(server.port()));
  }
  EXPECT_EQ(fewest, 6);
}

TEST_F(ConnectionsTest, NoSocketSurvivesAnExec) {
  const auto inheritable = [] {
    int count = 0;
    for (int descriptor = 0; descriptor < 1024; ++descriptor) {
      count += fcntl(descriptor, F_GETFD) == 0;
    }
    return count;
  };
  const auto before = inheritable();
  start_servers(1);
  client.call(servers[0].address);
  EXPECT_EQ(inheritable(), before);
}

TEST_F(ConnectionsTest, ABurstOfManyPeersAllGetThrough) {
  start_servers(1);
  std::vector<std::unique_ptr<Network>> peers;
  std::vector<std::unique_ptr<Pending>> calls;
  size_t answered = 0;
  constexpr size_t kPeers = 300;
  servers[0].loop.enter([&] {  // The server is starved until all have dialed.
    client.loop.enter([&] {
      for (size_t i = 0; i < kPeers; ++i) {
        peers.push_back(listen_tcp(client.loop, kTestOptions));
        calls.push_back(
            peers.back()->call(servers[0].address, TrafficClass::control, {}, {},
                               [&](const auto& got) { answered += got.error.empty(); }));
      }
    });
  });
  EXPECT_TRUE(client.sees([&] { return answered == kPeers; }));
  client.loop.enter([&] {
    calls.clear();
    peers.clear();
  });
}

}  // namespace
}  // namespace epocharray
