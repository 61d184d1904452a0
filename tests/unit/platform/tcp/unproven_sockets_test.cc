// A worker faced with strangers, garbage and other jobs.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>

#include <cstring>
#include <future>

#include "base/files.h"
#include "platform/tcp/unproven_sockets.h"
#include "unit/platform/tcp/hidden_ports.h"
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
    if constexpr (std::is_same_v<Bytes, tcp::EncodedHeader>) {
      member.send(tcp::signed_frame(bytes, {}, member.signers.sending));
    } else {
      member.send(bytes);
    }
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

TEST_F(UnprovenSocketsTest, AGreetingTakesNothingOfTheWorkersLoop) {
  std::future<bool> is_answered;
  server.loop.enter([&] {
    is_answered = std::async(std::launch::async, [&] {
      tcp::Handshake handshake(credentials);
      return RawSocket(server.port()).greet(handshake);
    });
    EXPECT_EQ(is_answered.wait_for(60s), std::future_status::ready);
  });
  EXPECT_TRUE(is_answered.get());
}

TEST_F(UnprovenSocketsTest, GarbageGetsNoAnswer) {
  RawSocket socket(server.port());
  socket.send(pattern(100'000));
  EXPECT_TRUE(socket.is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, ARecordedHandshakeCannotBeReplayed) {
  tcp::Handshake handshake(credentials);
  const tcp::Greeting first = handshake.say();
  const HiddenPorts hidden;  // So that only the nonces differ.
  RawSocket original(server.port());
  original.send(first);
  original.bind(handshake);
  ASSERT_EQ(handshake.hear(original.receive_greeting()), tcp::HandshakeResult::accepted);
  const tcp::Greeting third = handshake.say();

  RawSocket replay(server.port());
  replay.send(first);
  replay.receive_greeting();
  replay.send(third);
  replay.send(tcp::signed_frame(empty_request, {}, handshake.frame_signers().sending));
  EXPECT_TRUE(replay.is_hung_up_on());
}

TEST_F(UnprovenSocketsTest, AStrangerCannotRelayAHandshakeToAnotherPort) {
  auto listener = RawSocket::listen();
  const auto& call =
      client.start(RawSocket::address_of(listener), TrafficClass::control, "private");
  RawSocket caller(listener);
  RawSocket callee(server.port());
  callee.send(caller.receive_greeting());
  caller.send(callee.receive_greeting());
  ASSERT_TRUE(caller.is_hung_up_on());
  EXPECT_THAT(client.result_of(call).error, HasSubstr("not for this connection"));
}

TEST_F(UnprovenSocketsTest, NoFrameCanBePutIntoAProvenConnection) {
  const Packet packet{"hold", Buffer::of(pattern(100'000))};
  const tcp::EncodedHeader header = tcp::encode_header(tcp::FrameKind::request, 1, packet);
  RawSocket earlier(server.port());
  ASSERT_TRUE(earlier.authenticate(kTestOptions.secret));
  const auto is_dropped = [&](const std::function<std::string(const tcp::FrameSigners&)>& forge) {
    RawSocket member(server.port());
    EXPECT_TRUE(member.authenticate(kTestOptions.secret));
    member.send(forge(member.signers));
    return member.is_hung_up_on();
  };
  // From another connection, from the other direction, and with another payload.
  EXPECT_TRUE(is_dropped(
      [&](const auto&) { return tcp::signed_frame(header, packet, earlier.signers.sending); }));
  EXPECT_TRUE(is_dropped(
      [&](const auto& own) { return tcp::signed_frame(header, packet, own.receiving); }));
  EXPECT_TRUE(is_dropped([&](const auto& own) {
    std::string frame = tcp::signed_frame(header, packet, own.sending);
    frame.back() ^= 1;
    return frame;
  }));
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
  ASSERT_TRUE(slow_member.greet(handshake));

  constexpr size_t kMaxUnauthenticated = 1024;
  std::deque<RawSocket> flood;
  for (size_t i = 0; i < kMaxUnauthenticated + 100; ++i) {
    flood.emplace_back(server.port());
    if (flood.size() <= kMaxUnauthenticated) continue;
    ASSERT_TRUE(flood.front().is_hung_up_on());
    flood.pop_front();
  }
  slow_member.send(handshake.say());
  slow_member.send(tcp::signed_frame(empty_request, {}, handshake.frame_signers().sending));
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

Task<> note_turn(RealLoop& loop, tcp::UnprovenSockets& set, int host, int number,
                 std::vector<int>& served) {
  tcp::Socket socket(loop, ::socket(AF_INET, SOCK_STREAM, 0));
  tcp::UnprovenSockets::Entry entry(set, socket, boost::asio::ip::address_v4(host));
  co_await entry.wait_for_turn();
  served.push_back(number);
}

TEST(UnprovenSockets, AFloodFromOneHostNeitherDisplacesNorDelaysAnother) {
  RealLoop loop;
  std::vector<int> served;
  std::optional<tcp::UnprovenSockets> set(std::in_place, loop, 4);
  Scope scope([](const std::exception_ptr&) {});
  loop.enter([&] {
    scope.spawn(note_turn(loop, *set, 2, 0, served));
    for (int number = 1; number <= 100; ++number)
      scope.spawn(note_turn(loop, *set, 1, number, served));
  });
  EXPECT_TRUE(eventually([&] { return loop.enter([&] { return scope.empty(); }); }));
  loop.enter([&] { set.reset(); });
  EXPECT_THAT(served, testing::ElementsAre(100, 0, 99, 98));
}

/// Whether the kernel takes a call from 127.0.0.`host` into a listener's queue. The caller hangs
/// up.
bool is_queued(uint16_t port, uint8_t host, std::chrono::milliseconds patience) {
  const Descriptor caller(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const tcp::Endpoint from(boost::asio::ip::address_v4({127, 0, 0, host}), 0);
  const tcp::Endpoint to(boost::asio::ip::address_v4::loopback(), port);
  const linger by_reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(caller.get(), SOL_SOCKET, SO_LINGER, &by_reset, sizeof by_reset);
  EXPECT_EQ(::bind(caller.get(), from.data(), from.size()), 0);
  std::ignore = ::connect(caller.get(), to.data(), to.size());
  pollfd connected{.fd = caller.get(), .events = POLLOUT};
  return poll(&connected, 1, static_cast<int>(patience.count())) == 1 &&
         connected.revents == POLLOUT;
}

TEST(UnprovenSockets, AHostThatFillsTheKernelsQueueKeepsNoOtherOut) {
  RealLoop loop;
  std::shared_ptr<tcp::Socket> listener;
  Scope scope;
  uint16_t port = 0;
  size_t calls = 0, accepted = 0;
  const auto flood = [&] {  // On the loop, so that nothing is accepted meanwhile.
    while (is_queued(port, 2, 3s)) ++calls;
  };
  loop.enter([&] {
    listener = tcp::Socket::listen(loop, {boost::asio::ip::address_v4::loopback(), 0});
    port = listener->local_port();
    scope.spawn(tcp::accept_forever(loop, *listener, [&](const auto&) { ++accepted; }));
    flood();
  });
  const auto all_are_accepted = [&] { return loop.enter([&] { return accepted >= calls; }); };
  EXPECT_TRUE(eventually(all_are_accepted));
  loop.enter([&] {
    flood();
    EXPECT_TRUE(is_queued(port, 3, 10s));
  });
  EXPECT_TRUE(eventually(all_are_accepted));
  loop.enter([&] {
    EXPECT_THROW(tcp::Socket::listen(loop, listener->local_endpoint()), std::system_error);
    scope.clear();
    listener.reset();
  });
}

TEST(UnprovenSockets, APeerIsNotTakenForAFloodForItsCallsInEarlierCrowds) {
  RealLoop loop;
  std::shared_ptr<tcp::Socket> listener;
  Scope scope;
  uint16_t port = 0;
  size_t calls = 0, accepted = 0;
  loop.enter([&] {
    listener = tcp::Socket::listen(loop, {boost::asio::ip::address_v4::loopback(), 0});
    port = listener->local_port();
    scope.spawn(tcp::accept_forever(loop, *listener, [&](const auto&) { ++accepted; }));
  });
  const size_t descriptors = open_descriptors();
  const auto call_from = [&](uint8_t host, int times) {
    for (; times > 0; --times, ++calls) ASSERT_TRUE(is_queued(port, host, 10s));
  };
  for (int crowd = 0; crowd < 2; ++crowd) {
    loop.enter([&] {  // So that nothing is accepted meanwhile.
      call_from(3, 30);
      while (!listener->is_crowded() && !HasFailure()) call_from(2, 1);
      call_from(2, 30);
    });
    EXPECT_TRUE(eventually([&] { return loop.enter([&] { return accepted >= calls; }); }));
  }
  loop.enter([&] {
    EXPECT_EQ(open_descriptors(), descriptors) << "there is a second queue";
    scope.clear();
    listener.reset();
  });
}

/// Lets a test stand between two workers, as a router does.
struct WiretapTest : testing::TestWithParam<bool> {
  static TcpOptions options() {
    TcpOptions options = kTestOptions;
    options.tls = GetParam();
    return options;
  }

  /// Carries a call whose head is mostly padding. Returns what the caller sent, as it was.
  /// With `in_payload`, that text is its payload instead.
  std::string tap(const std::string& head, bool flip_a_bit, bool in_payload = false) {
    auto listener = RawSocket::listen();
    const std::string address = RawSocket::address_of(listener);
    const HiddenPorts hidden;
    server.serve();
    const std::string text = std::string(2 * kFlipOffset, ' ') + head;
    const auto& call = client.start(address, TrafficClass::control, in_payload ? "" : text,
                                    in_payload ? text : "");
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

TEST_P(WiretapTest, AHandshakeIsNotPassedOnToAnotherWorker) {
  auto listener = RawSocket::listen();
  const auto& call = client.start(RawSocket::address_of(listener), TrafficClass::control, "hello");
  {
    RawSocket caller(listener);
    RawSocket callee(server.port());
    callee.send(caller.receive_greeting());
    caller.send(callee.receive_greeting());
    ASSERT_TRUE(caller.is_hung_up_on());
  }
  EXPECT_THAT(client.result_of(call).error, HasSubstr("not for this connection"));
}

TEST_P(WiretapTest, ADamagedRequestIsNeverServed) {
  tap("my data", true);
  tap("my data", true, true);
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 0);
}

}  // namespace
}  // namespace epocharray
