// Small idempotent calls go as datagrams, and by a connection whenever that fails.
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/files.h"
#include "platform/udp/datagram.h"
#include "platform/udp/paths.h"
#include "unit/platform/tcp/test_worker.h"

namespace epocharray {
namespace {

using udp::Datagram;

/// Answers a head of digits with that many bytes, and keeps the requests with the head "hold".
void serve_reads(TestWorker& worker) {
  worker.loop.enter([&] {
    worker.network->serve([&worker](Packet packet, std::unique_ptr<Responder> responder) {
      ++worker.served;
      if (packet.head == "hold") return worker.held.push_back({packet, std::move(responder)});
      if (packet.head == "drop") return;
      responder->reply({"read", Buffer::of(pattern(std::stoul(packet.head)))});
    });
  });
}

TestWorker::Call& start_read(TestWorker& client, const std::string& to, std::string head,
                             size_t space_bytes = kSmallReplyBytes) {
  return client.loop.enter([&]() -> TestWorker::Call& {
    return client.start_on_loop(to, TrafficClass::read,
                                {.head = std::move(head), .is_idempotent = true},
                                Buffer::of(std::string(space_bytes, 0)));
  });
}

/// A UDP socket of the test's own, on loopback.
class RawPort {
 public:
  explicit RawPort(uint16_t number = 0) : port(number), socket_(socket(AF_INET, SOCK_DGRAM, 0)) {
    const sockaddr_in local = address_of(number);
    is_bound = bind(socket_.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0;
  }
  void send(uint16_t to_port, const std::string& bytes) const {
    const sockaddr_in to = address_of(to_port);
    sendto(socket_.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&to),
           sizeof to);
  }
  std::string receive() const {
    std::string bytes(udp::kMaxDatagramBytes, 0);
    bytes.resize(recv(socket_.get(), bytes.data(), bytes.size(), 0));
    return bytes;
  }

  uint16_t port;
  bool is_bound = false;

 private:
  static sockaddr_in address_of(uint16_t port) {
    return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  }
  Descriptor socket_;
};

/// One whose number is free for TCP.
RawPort port_without_worker() {
  for (;;) {
    const uint16_t number = TestWorker().port();
    if (RawPort port(number); port.is_bound) return port;
  }
}

struct SmallReadsTest : testing::Test {
  void SetUp() override {
    serve_reads(server);
    serve_reads(other);
    // The first call to a host takes a connection, while a probe finds out about datagrams.
    // A slow read has turned to a new connection, and that worker gets no datagrams for a while.
    ASSERT_TRUE(eventually([&] {
      const auto began = std::chrono::steady_clock::now();
      return reads_without_connection(other) &&
             std::chrono::steady_clock::now() - began < udp::kAnswerTimeout;
    }));
  }
  /// Whether a read gets its answer although all connections are broken beneath it.
  bool reads_without_connection(TestWorker& from) {
    const TestWorker::Call& call = client.loop.enter([&]() -> TestWorker::Call& {
      auto& started = client.start_on_loop(from.address, TrafficClass::read,
                                           {.head = "1024", .is_idempotent = true},
                                           Buffer::of(std::string(1024, 0)));
      client.network->keep_only({});
      return started;
    });
    return client.result_of(call).payload == pattern(1024);
  }

  TestWorker server;
  TestWorker other;
  TestWorker client;
};

TEST_F(SmallReadsTest, NeedNoConnectionToAnyWorkerOfAKnownHost) {
  EXPECT_TRUE(reads_without_connection(server));
}

TEST_F(SmallReadsTest, ArriveIntactWhenThereAreMoreThanMayBeUnderWay) {
  const size_t first = client.calls.size();
  client.loop.enter([&] {
    for (size_t bytes = 0; bytes <= kSmallReplyBytes; ++bytes) {
      client.start_on_loop(server.address, TrafficClass::read,
                           {.head = std::to_string(bytes), .is_idempotent = true},
                           Buffer::of(std::string(kSmallReplyBytes, 0)));
    }
  });
  for (size_t bytes = 0; bytes <= kSmallReplyBytes; ++bytes) {
    const auto result = client.result_of(client.calls[first + bytes]);
    ASSERT_EQ(result.error, "");
    ASSERT_EQ(result.payload, pattern(bytes));
  }
}

TEST_F(SmallReadsTest, OneThatGetsNoAnswerIsMadeAgainOnAConnection) {
  const auto& call = start_read(client, server.address, "hold");
  ASSERT_TRUE(server.sees([&] { return server.held.size() == 2; }));
  server.loop.enter([&] {
    for (auto& request : server.held) request.responder->reply({.head = "late"});
  });
  EXPECT_EQ(client.result_of(call).head, "late");
}

TEST_F(SmallReadsTest, AnAnswerThatAStrangerBringsFromAnotherWorkerIsNotUsed) {
  const RawPort stranger = port_without_worker();
  const std::string dead = "127.0.0.1:" + std::to_string(stranger.port);
  const auto& call = start_read(client, dead, "8");
  udp::Signer signer({.secret = kTestOptions.secret});
  Datagram request = signer.decode(stranger.receive()).value();
  // A stranger gets its own cookie into requests by passing on a probe. This is a short cut.
  request.cookie = signer.cookie_of({boost::asio::ip::address_v4::loopback(), stranger.port});
  stranger.send(server.port(), signer.encode(request));
  stranger.send(client.port(), stranger.receive());
  EXPECT_EQ(client.result_of(call).error, dead + ": Connection refused");
}

TEST_F(SmallReadsTest, FailAsOtherCallsDo) {
  EXPECT_NE(client.result_of(start_read(client, server.address, "drop")).error, "");
  EXPECT_NE(client.result_of(start_read(client, server.address, "101", 100)).error, "");
  EXPECT_NE(client.result_of(start_read(client, server.address, "5000")).error, "");

  const auto& held = start_read(client, server.address, "hold");
  client.loop.enter([&] { client.network->reset(); });
  EXPECT_NE(client.result_of(held).error, "");

  const std::string dead = TestWorker().address;
  EXPECT_NE(client.result_of(start_read(client, dead, "1")).error, "");
}

TEST_F(SmallReadsTest, OtherRequestsAreNeverDeliveredTwice) {
  client.loop.enter([&] {
    client.start_on_loop(server.address, TrafficClass::read, {.head = "hold"}, Buffer::of("room"));
  });
  // This one is repeated only after the first would have been.
  start_read(client, other.address, "hold");
  ASSERT_TRUE(other.sees([&] { return other.held.size() == 2; }));
  EXPECT_EQ(client.call(server.address, TrafficClass::read, "1").error, "");
  EXPECT_EQ(server.loop.enter([&] { return server.held.size(); }), 1);
}

TEST(SmallReads, AHostThatDropsDatagramsIsSentOnlyProbes) {
  const RawPort firewall = port_without_worker();
  TcpOptions options = kTestOptions;
  options.port = firewall.port;
  TestWorker server(options);
  serve_reads(server);
  TestWorker client;
  for (int call = 0; call < 3; ++call) {
    EXPECT_EQ(client.result_of(start_read(client, server.address, "9")).payload, pattern(9));
  }
  firewall.send(options.port, "the end");
  udp::Signer signer({.secret = options.secret});
  for (std::string bytes; (bytes = firewall.receive()) != "the end";) {
    EXPECT_EQ(signer.decode(bytes).value().kind, Datagram::Kind::probe);
  }
}

TEST(SmallReads, NothingIsSentInTheClearWithTls) {
  TcpOptions options = kTestOptions;
  options.tls = true;
  const TestWorker worker(options);
  EXPECT_TRUE(RawPort(worker.port()).is_bound);
}

uint64_t ask_for_cookie(const RawPort& port, const TestWorker& server) {
  udp::Signer signer({.secret = kTestOptions.secret});
  port.send(server.port(), signer.encode({.kind = Datagram::Kind::probe}));
  return signer.decode(port.receive()).value().cookie;
}

TEST(SmallReads, AFloodIsReadOnlyAtABoundedRate) {
  using namespace std::chrono_literals;
  TestWorker server;
  serve_reads(server);
  const RawPort stranger;
  const auto began = std::chrono::steady_clock::now();
  // 4096 datagrams, half of them forged and half of them recorded, are 16 periods' worth.
  for (int pair = 0; pair < 2048; ++pair) {
    stranger.send(server.port(), pattern(100));
    ask_for_cookie(stranger, server);
  }
  EXPECT_GE(std::chrono::steady_clock::now() - began, 1400ms);
  TestWorker client;
  EXPECT_EQ(client.result_of(start_read(client, server.address, "9")).payload, pattern(9));
}

TEST(SmallReads, AForgedDatagramTakesNothingOfTheWorkersLoop) {
  RealLoop loop;
  const uint16_t number = port_without_worker().port;
  const RawPort stranger;
  loop.enter([&] {
    const udp::Port port(loop, {boost::asio::ip::address_v4::loopback(), number},
                         {.secret = "secret"}, [](const auto&, auto) { return true; });
    // All this while the loop is taken, so another thread must have read them.
    EXPECT_TRUE(eventually([&] {
      for (int each = 0; each < 300; ++each) stranger.send(number, "forged");
      return port.is_flooded();
    }));
  });
}

TEST_F(SmallReadsTest, AWorkerWhosePortIsFloodedWaitsForNoDatagram) {
  const RawPort stranger;
  EXPECT_TRUE(eventually([&] {
    for (int burst = 0; burst < 3; ++burst) {
      for (int each = 0; each < 100; ++each) stranger.send(client.port(), "forged");
      ask_for_cookie(stranger, client);
    }
    return !reads_without_connection(server);
  }));
  EXPECT_TRUE(eventually([&] { return reads_without_connection(server); }));
}

TEST_F(SmallReadsTest, AWorkerThatMissedADatagramIsSentNoneThoughItsHostAnswers) {
  EXPECT_TRUE(eventually([&] {
    server.loop.enter([&] { server.held.clear(); });
    start_read(client, server.address, "hold");
    std::this_thread::sleep_for(2 * udp::kAnswerTimeout);
    return eventually([&] { return reads_without_connection(other); }) &&
           !reads_without_connection(server);
  }));
  EXPECT_TRUE(eventually([&] { return reads_without_connection(server); }));
}

TEST(SmallReads, ARecordedRequestGetsNoDataFromAnotherPort) {
  TestWorker server;
  serve_reads(server);
  const RawPort caller;
  const RawPort stranger;
  udp::Signer signer({.secret = kTestOptions.secret});
  const std::string request =
      signer.encode({Datagram::Kind::request, 1, 0, "8", "", ask_for_cookie(caller, server)});
  caller.send(server.port(), request);
  EXPECT_EQ(signer.decode(caller.receive()).value().payload, pattern(8));

  stranger.send(server.port(), request);
  const std::string answer = stranger.receive();
  EXPECT_EQ(signer.decode(answer).value().kind, Datagram::Kind::declined);
  EXPECT_LT(answer.size(), request.size());
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 1);
}

TEST(SmallReads, ACookieThatAStrangerPassesOnIsNotUsed) {
  const RawPort holder = port_without_worker();
  const std::string address = "127.0.0.1:" + std::to_string(holder.port);
  const RawPort stranger;
  udp::Signer signer({.secret = kTestOptions.secret});
  TestWorker client;
  start_read(client, address, "9");
  ASSERT_EQ(signer.decode(holder.receive()).value().kind, Datagram::Kind::probe);
  holder.send(client.port(), signer.encode({.kind = Datagram::Kind::declined, .cookie = 7}));
  stranger.send(client.port(), signer.encode({.kind = Datagram::Kind::declined, .cookie = 8}));
  ask_for_cookie(stranger, client);  // Once this is answered, the client has read the other two.

  start_read(client, address, "9");
  EXPECT_EQ(signer.decode(holder.receive()).value().cookie, 7);
}

TEST(SmallReads, StrangersGetNoAnswer) {
  TestWorker server;
  serve_reads(server);
  const RawPort port;
  udp::Signer signer({.secret = kTestOptions.secret});
  const uint64_t cookie = ask_for_cookie(port, server);
  const Datagram forged{Datagram::Kind::request, 1, 0, "8", "", cookie};
  port.send(server.port(), udp::Signer({.secret = "a guess"}).encode(forged));
  port.send(server.port(),
            udp::Signer({.secret = kTestOptions.secret, .version = 1}).encode(forged));
  const std::string bytes = signer.encode(forged);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    port.send(server.port(), changed);
    port.send(server.port(), bytes.substr(0, index));
  }
  port.send(server.port(), signer.encode({Datagram::Kind::request, 2, 0, "8", "", cookie}));
  const Datagram first_answer = signer.decode(port.receive()).value();
  EXPECT_EQ(first_answer.call, 2);
  EXPECT_EQ(first_answer.payload, pattern(8));
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 1);
}

}  // namespace
}  // namespace epocharray
