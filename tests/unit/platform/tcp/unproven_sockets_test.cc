// A worker faced with strangers, garbage and other jobs.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <cstring>

#include "unit/platform/tcp/raw_socket.h"
#include "unit/platform/tcp/read_frames.h"
#include "unit/platform/tcp/test_worker.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

/// With a valid checksum, so that only the length is wrong.
tcp::EncodedHeader header_with_huge_length_at(size_t offset) {
  tcp::EncodedHeader header = tcp::encode_header(tcp::FrameKind::request, 1, {});
  std::memset(&header[offset], 0xff, sizeof(uint32_t));
  tcp::mend_checksum(header);
  return header;
}

struct UnprovenSocketsTest : testing::Test {
  static TcpOptions patient() {
    TcpOptions options = kTestOptions;
    options.max_silence = 1h;
    return options;
  }
  void SetUp() override { server.serve(); }
  /// Nothing got through, and no harm was done.
  void TearDown() override {
    EXPECT_EQ(client.call(server.address).head, "hello");
    EXPECT_EQ(server.loop.enter([&] { return server.served; }), 1);
  }

  template <class Bytes>
  bool member_is_dropped_for(const Bytes& bytes) {
    RawSocket member(server.port());
    EXPECT_TRUE(member.authenticate(kTestOptions.secret));
    member.send(bytes);
    return member.is_hung_up_on();
  }

  const tcp::Credentials credentials{.secret = kTestOptions.secret};
  const tcp::EncodedHeader empty_request = tcp::encode_header(tcp::FrameKind::request, 1, {});
  TestWorker server{patient()};
  TestWorker client;
};

TEST_F(UnprovenSocketsTest, AnotherSecretOrTlsSettingIsNamedAsTheCause) {
  EXPECT_THAT(TestWorker({.host = "127.0.0.1", .secret = "guess"}).call(server.address).error,
              HasSubstr(server.address + ": it holds another secret"));
  TcpOptions with_tls = kTestOptions;
  with_tls.tls = true;
  EXPECT_THAT(TestWorker(with_tls).call(server.address).error, HasSubstr("--tls"));
}

TEST_F(UnprovenSocketsTest, AnotherVersionIsToldOurs) {
  const tcp::Credentials newer{.secret = kTestOptions.secret, .version = 999};
  tcp::Handshake handshake(newer);
  RawSocket socket(server.port());
  socket.send(handshake.say());
  EXPECT_THAT(handshake.explain(handshake.hear(socket.receive_greeting())),
              HasSubstr("version " + std::to_string(tcp::kProtocolVersion) +
                        " and this worker speaks 999"));
  EXPECT_TRUE(socket.is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, GarbageGetsNoAnswer) {
  RawSocket socket(server.port());
  socket.send(pattern(100'000));
  EXPECT_TRUE(socket.is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, ARecordedHandshakeCannotBeReplayed) {
  tcp::Handshake handshake(credentials);
  const tcp::Greeting first = handshake.say();
  RawSocket original(server.port());
  original.send(first);
  ASSERT_EQ(handshake.hear(original.receive_greeting()), tcp::HandshakeResult::accepted);
  const tcp::Greeting third = handshake.say();

  RawSocket replay(server.port());
  replay.send(first);
  replay.receive_greeting();
  replay.send(third);
  replay.send(empty_request);
  EXPECT_TRUE(replay.is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, AnImpostorThatEchoesTheGreetingGetsNoRequest) {
  auto listener = RawSocket::listen();
  const auto& call =
      client.start(RawSocket::address_of(listener), TrafficClass::control, "private");
  RawSocket impostor(listener);
  impostor.send(impostor.receive_greeting());
  EXPECT_THAT(client.result_of(call).error, HasSubstr("not an epocharray worker"));
  EXPECT_TRUE(impostor.is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, EvenAMemberIsDroppedForGarbageOrAnAbsurdLength) {
  constexpr size_t kHeadBytesOffset = 12;
  EXPECT_TRUE(member_is_dropped_for(pattern(1000)));
  EXPECT_TRUE(member_is_dropped_for(header_with_huge_length_at(kHeadBytesOffset)));
  EXPECT_TRUE(member_is_dropped_for(header_with_huge_length_at(kHeadBytesOffset + 4)));
  EXPECT_TRUE(member_is_dropped_for(tcp::encode_header(tcp::FrameKind::reply, 1, {})));
}

TEST_F(UnprovenSocketsTest, ASilentConnectionIsDroppedInTime) {
  TcpOptions impatient = kTestOptions;
  impatient.max_silence = 20ms;
  const TestWorker other(impatient);
  EXPECT_TRUE(RawSocket(other.port()).is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, AFloodDisplacesOlderStrangersButNotASlowMember) {
  tcp::Handshake handshake(credentials);
  RawSocket slow_member(server.port());
  slow_member.send(handshake.say());
  ASSERT_EQ(handshake.hear(slow_member.receive_greeting()), tcp::HandshakeResult::accepted);

  constexpr size_t kMaxUnauthenticated = 1024;
  std::deque<RawSocket> flood;
  for (size_t i = 0; i < kMaxUnauthenticated + 100; ++i) {
    flood.emplace_back(server.port());
    if (flood.size() <= kMaxUnauthenticated) continue;
    ASSERT_TRUE(flood.front().is_hung_up_on());
    flood.pop_front();
  }
  slow_member.send(handshake.say());
  slow_member.send(empty_request);
  EXPECT_FALSE(slow_member.is_hung_up_on());
  server.loop.enter([&] { server.served = 0; });
}

TEST_F(UnprovenSocketsTest, AFloodOfOneRecordedGreetingLeavesDescriptorsForTheJob) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const Finally restore([&] { setrlimit(RLIMIT_NOFILE, &usual); });
  rlimit limit{256, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &limit);
  const TestWorker victim;  // It raises the limit to what it means to live within.
  getrlimit(RLIMIT_NOFILE, &limit);
  const size_t allowed = std::exchange(limit.rlim_cur, limit.rlim_max);
  if (limit.rlim_max < 3 * allowed) GTEST_SKIP() << "the flood itself needs more descriptors";
  setrlimit(RLIMIT_NOFILE, &limit);

  const size_t before = open_descriptors();
  const tcp::Greeting recorded = tcp::Handshake(credentials).say();
  std::deque<RawSocket> flood;
  while (flood.size() < allowed) {
    flood.emplace_back(victim.port()).send(recorded);
    flood.back().receive_greeting();
  }
  EXPECT_LE(open_descriptors() - before - flood.size(), allowed / 2);
}

/// Lets a test stand between two workers.
struct WiretapTest : testing::TestWithParam<bool> {
  static TcpOptions options() {
    TcpOptions options = kTestOptions;
    options.tls = GetParam();
    return options;
  }

  /// Carries a call whose head is mostly padding. Returns what the caller sent, as it was.
  std::string tap(const std::string& head, bool flip_a_bit) {
    auto listener = RawSocket::listen();
    server.serve();
    const auto& call = client.start(RawSocket::address_of(listener), TrafficClass::control,
                                    std::string(2 * kFlipOffset, ' ') + head);
    RawSocket caller(listener);
    RawSocket callee(server.port());
    std::string recorded;
    std::jthread up([&] {
      for (std::string bytes; !(bytes = caller.receive_some()).empty(); callee.send(bytes)) {
        const size_t offset = kFlipOffset - recorded.size();
        recorded += bytes;
        if (flip_a_bit && offset < bytes.size()) bytes[offset] ^= 1;
      }
      callee.shut_down();
    });
    for (std::string bytes; !(bytes = callee.receive_some()).empty();) {
      caller.send(bytes);
      if (!flip_a_bit && (returned_bytes += bytes.size()) > kFlipOffset) break;
    }
    caller.shut_down();
    up.join();
    client.result_of(call);
    return recorded;
  }

  /// Beyond all handshakes.
  static constexpr size_t kFlipOffset = 4000;
  size_t returned_bytes = 0;
  TestWorker server{options()};
  TestWorker client{options()};
};
INSTANTIATE_TEST_SUITE_P(Tls, WiretapTest, testing::Bool());

TEST_P(WiretapTest, TheSecretIsNeverOnTheWireAndWithTlsNothingIs) {
  const std::string recorded = tap("my data", false);
  EXPECT_THAT(recorded, Not(HasSubstr(kTestOptions.secret)));
  EXPECT_EQ(recorded.find("my data") == std::string::npos, GetParam());
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 1);
}

TEST_P(WiretapTest, ADamagedRequestIsNeverServed) {
  tap("my data", true);
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 0);
}

}  // namespace
}  // namespace epocharray
