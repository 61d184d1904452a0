// The promises of io/network.h, between two well-behaved workers.
#include <gmock/gmock.h>

#include <future>

#include "platform/tcp/send_queue.h"
#include "unit/platform/tcp/raw_socket.h"
#include "unit/platform/tcp/test_worker.h"

namespace epocharray {
namespace {

using testing::HasSubstr;

constexpr size_t kBlockBytes = 64 << 10;
/// More than the kernel buffers for a connection that is not being read.
constexpr size_t kHugeBytes = 24 << 20;

/// By whether TLS is on.
struct CallsTest : testing::TestWithParam<bool> {
  static TcpOptions options() {
    TcpOptions options = kTestOptions;
    options.tls = GetParam();
    return options;
  }
  void SetUp() override { server.serve(); }
  void wait_until_held(size_t count) {
    ASSERT_TRUE(server.sees([&] { return server.held.size() == count; }));
  }

  TestWorker server{options()};
  TestWorker client{options()};
};
INSTANTIATE_TEST_SUITE_P(Tls, CallsTest, testing::Bool());

TEST_P(CallsTest, PacketsOfAllSizesCrossEveryTrafficClassIntactWhenSentAtOnce) {
  server.use_pool(3, 1 << 20);
  const std::vector<size_t> sizes = {0, 1, 995, 996, 1024, 16384, kBlockBytes, 1 << 20};
  for (const TrafficClass traffic_class :
       {TrafficClass::control, TrafficClass::read, TrafficClass::write}) {
    for (const size_t head : sizes) {
      for (const size_t payload : sizes) {
        client.start(server.address, traffic_class, pattern(head, payload), pattern(payload, head));
      }
    }
  }
  for (size_t i = 0; i < client.calls.size(); ++i) {
    const size_t head = sizes[i / sizes.size() % sizes.size()];
    const size_t payload = sizes[i % sizes.size()];
    const auto result = client.result_of(client.calls[i]);
    ASSERT_EQ(result.error, "");
    ASSERT_TRUE(result.head == pattern(head, payload) && result.payload == pattern(payload, head));
  }
}

TEST_P(CallsTest, AReplacedConnectionFailsItsCallsAndItsSuccessorWorks) {
  const auto& held = client.start(server.address, TrafficClass::read, "hold", pattern(kBlockBytes));
  wait_until_held(1);
  const auto flows = [&] { return client.network->flows(); };
  ASSERT_TRUE(client.sees([&] { return flows().at(0).acknowledged_bytes > kBlockBytes; }));
  const uint64_t old = client.loop.enter(flows).at(0).connection;
  client.loop.enter([&] { client.network->replace(old); });
  EXPECT_TRUE(client.result_of(held).was_replaced);

  client.start(server.address, TrafficClass::read, "hold");
  wait_until_held(2);
  EXPECT_EQ(client.loop.enter(flows).at(0).predecessor, old);
}

TEST_P(CallsTest, AFlowShowsThatThePeerHasNoRoom) {
  server.use_pool(1, kHugeBytes);
  client.start(server.address, TrafficClass::write, "hold", "takes the buffer");
  client.start(server.address, TrafficClass::write, "waits", pattern(kHugeBytes));
  EXPECT_TRUE(client.sees([&] {
    const std::vector<Flow> flows = client.network->flows();
    return !flows.empty() && flows[0].is_peer_full &&
           flows[0].sent_bytes > flows[0].acknowledged_bytes;
  }));
}

TEST_P(CallsTest, ACancelledWriteGivesUpItsBufferAlthoughThePeerReadsNothing) {
  server.use_pool(1, kHugeBytes);
  client.use_pool(1, kHugeBytes);
  auto& first = client.start(server.address, TrafficClass::write, "hold", "takes the buffer");
  auto& second = client.loop.enter([&]() -> TestWorker::Call& {
    return client.start_on_loop(server.address, TrafficClass::write,
                                {"waits", client.pool->try_acquire()});
  });
  ASSERT_TRUE(client.sees(
      [&] { return std::ranges::any_of(client.network->flows(), &Flow::is_peer_full); }));
  client.loop.enter([&] {
    first.pending.reset();
    second.pending.reset();
  });
  EXPECT_TRUE(client.sees([&] { return client.pool->available() == 1; }));
}

TEST_P(CallsTest, ALaterCallOvertakesOneThatIsHeld) {
  const auto& first = client.start(server.address, TrafficClass::read, "hold");
  EXPECT_EQ(client.call(server.address, TrafficClass::read, "second").head, "second");
  server.loop.enter([&] { server.held[0].responder->reply({.head = "first"}); });
  EXPECT_EQ(client.result_of(first).head, "first");
}

TEST_P(CallsTest, OnASlowLinkRepliesWaitForEachOtherButOnlySoManyAndSoLong) {
  using namespace std::chrono_literals;
  TcpOptions slow = options();
  slow.reply_hold = 1h;
  TestWorker patient(slow);
  patient.serve();
  const auto ask = [&](const char* head) {
    return &client.start(patient.address, TrafficClass::read, head);
  };
  ask("hold");
  const auto* first = ask("first");
  ASSERT_TRUE(patient.sees([&] { return patient.served == 2; }));
  std::this_thread::sleep_for(20ms);
  EXPECT_FALSE(client.loop.enter([&] { return first->result.has_value(); }));
  for (int more = 1; more < 32; ++more) ask("more");
  EXPECT_EQ(client.result_of(*first).head, "first");

  const auto* last = ask("last");
  ASSERT_TRUE(patient.sees([&] { return patient.served == 34; }));
  patient.loop.enter([&] { patient.held[0].responder->reply({}); });
  EXPECT_EQ(client.result_of(*last).head, "last");

  slow.reply_hold = 5ms;
  TestWorker brisk(slow);
  brisk.serve();
  client.start(brisk.address, TrafficClass::read, "hold");
  EXPECT_EQ(client.call(brisk.address, TrafficClass::read, "alone").head, "alone");
}

TEST_P(CallsTest, OnASlowLinkABurstOfWritesIsReadToItsEnd) {
  TcpOptions slow = options();
  slow.reply_hold = std::chrono::milliseconds(1);
  TestWorker receiver(slow);
  receiver.serve();
  receiver.use_pool(2, kHugeBytes);
  client.start(receiver.address, TrafficClass::write, "hold", "open all along");
  // This one can't arrive in one piece, so the receiver reads it in many.
  const std::string payload = pattern(kHugeBytes);
  EXPECT_TRUE(client.call(receiver.address, TrafficClass::write, "", payload).payload == payload);
}

TEST_P(CallsTest, AReplyLandsInItsSpaceOrFailsAloneIfItDoesNotFit) {
  const auto fetch_into = [&](const Buffer& space) {
    return client.result_of(client.loop.enter([&]() -> TestWorker::Call& {
      return client.start_on_loop(server.address, TrafficClass::read,
                                  {"", Buffer::of(pattern(kBlockBytes))}, space);
    }));
  };
  const auto& bystander = client.start(server.address, TrafficClass::read, "hold");
  EXPECT_THAT(fetch_into(Buffer::of("small")).error, HasSubstr("larger than the space"));
  const Buffer space = Buffer::of(std::string(2 * kBlockBytes, 0));
  EXPECT_EQ(fetch_into(space).payload.size(), kBlockBytes);
  EXPECT_TRUE(space.view().starts_with(pattern(kBlockBytes)));
  EXPECT_TRUE(client.sees([&] { return !bystander.result; }));
}

TEST_P(CallsTest, ARequestThatIsDroppedFailsItsCall) {
  EXPECT_THAT(client.call(server.address, TrafficClass::control, "drop").error,
              HasSubstr("refused"));
}

TEST_P(CallsTest, RequestsWaitUntilTheyAreServed) {
  TestWorker late(options());
  const auto& call = client.start(late.address, TrafficClass::control, "early");
  client.call(server.address);
  late.serve();
  EXPECT_EQ(client.result_of(call).head, "early");
}

TEST_P(CallsTest, WritesWaitForThePoolWithoutHoldingUpOtherTrafficClasses) {
  server.use_pool(2, kBlockBytes);
  for (int i = 0; i < 3; ++i)
    client.start(server.address, TrafficClass::write, "hold", pattern(100, i));
  wait_until_held(2);
  EXPECT_EQ(client.call(server.address).error, "");
  wait_until_held(2);
  server.loop.enter([&] { server.held[0].packet = {}; });
  wait_until_held(3);
  EXPECT_EQ(server.held[2].packet.payload.view(), pattern(100, 2));
}

TEST_P(CallsTest, RunsOfWritesArriveIntactWhateverThePool) {
  for (const size_t buffers : {1, 5, 100}) {
    server.use_pool(buffers, kBlockBytes);
    const size_t first = client.calls.size();
    const auto bytes_of = [](size_t index) { return index == 7 ? kBlockBytes + 1 : index * 600; };
    client.loop.enter([&] {
      for (size_t index = 0; index < 100; ++index) {
        client.start_on_loop(server.address, TrafficClass::write,
                             {"", Buffer::of(pattern(bytes_of(index), index))});
      }
    });
    for (size_t index = 0; index < 100; ++index) {
      const auto result = client.result_of(client.calls[first + index]);
      ASSERT_EQ(result.error.empty(), index != 7) << result.error;
      ASSERT_TRUE(index == 7 || result.payload == pattern(bytes_of(index), index));
    }
  }
}

TEST(RunsTest, ARunOfWritesThatStallsHoldsAtMostOneBufferAndThenGoesOn) {
  TestWorker server;
  server.serve();
  server.use_pool(4, kBlockBytes);
  RawSocket writer(server.port());
  const tcp::Credentials credentials{.secret = kTestOptions.secret};
  tcp::Handshake handshake(credentials, TrafficClass::write);
  ASSERT_TRUE(writer.greet(handshake));
  writer.send(handshake.say());
  tcp::SendQueue queue;
  for (uint64_t call = 0; call < 3; ++call) {
    queue.push(tcp::FrameKind::request, call, {"hold", Buffer::of(pattern(kBlockBytes, call))});
  }
  queue.begin_batch();
  std::string run;
  for (const iovec& part : queue.signed_batch(handshake.frame_signers().sending)) {
    run.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }

  const size_t cut = run.size() - kBlockBytes * 3 / 2;
  writer.send(run.substr(0, cut));
  ASSERT_TRUE(server.sees([&] { return server.held.size() == 1; }));
  EXPECT_GE(server.loop.enter([&] { return server.pool->available(); }), 2);
  writer.send(run.substr(cut));
  ASSERT_TRUE(server.sees([&] { return server.held.size() == 3; }));
  EXPECT_TRUE(server.held[2].packet.payload.view() == pattern(kBlockBytes, 2));
}

TEST_P(CallsTest, AWriteFailsWithoutAPoolOrIfItIsTooLarge) {
  EXPECT_THAT(client.call(server.address, TrafficClass::write, "", "x").error,
              HasSubstr("no buffer"));
  server.use_pool(1, 4096);
  EXPECT_NE(client.call(server.address, TrafficClass::write, "", pattern(kBlockBytes)).error, "");
  EXPECT_EQ(client.call(server.address, TrafficClass::write, "", "x").payload, "x");
}

TEST_P(CallsTest, AWaitingWriteMovesToANewPool) {
  server.use_pool(1, 4096);
  client.start(server.address, TrafficClass::write, "hold", "x");
  const auto& waiting = client.start(server.address, TrafficClass::write, "", "y");
  wait_until_held(1);
  server.use_pool(1, 4096);
  EXPECT_EQ(client.result_of(waiting).payload, "y");
}

TEST_P(CallsTest, ACancelledCallIsNotSentIfItHasNotBegun) {
  client.call(server.address);
  client.loop.enter(
      [&] { client.start_on_loop(server.address, TrafficClass::control, {}).pending.reset(); });
  client.call(server.address);
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 2);
}

TEST_P(CallsTest, ARequestCancelledHalfwayStillLeavesTheStreamInOrder) {
  client.call(server.address);
  server.loop.enter([&] {  // Keeps the server from reading.
    auto& call = client.start(server.address, TrafficClass::control, "", pattern(kHugeBytes));
    client.loop.enter([&] { call.pending.reset(); });
  });
  EXPECT_EQ(client.call(server.address).head, "hello");
  EXPECT_EQ(server.loop.enter([&] { return server.served; }), 3);
}

/// Scheduled after a send, it runs `action` straight after the first system call of that, and so
/// keeps the rest from being sent meanwhile.
RealLoop::EndOfTurn after_first_write(RealLoop& loop, const std::function<void()>& action) {
  return {loop,
          [&loop, action] { loop.offload_call(std::make_shared<OffLoopWork>(action, [] {})); }};
}

/// The socket may be writing to it at this moment.
__attribute__((no_sanitize_thread, noinline)) std::byte peek(const volatile std::byte* byte) {
  return *byte;
}

TEST_P(CallsTest, AReplyCancelledHalfwayLetsGoOfItsSpace) {
  auto& call = client.loop.enter([&]() -> TestWorker::Call& {
    client.pool = std::make_unique<BufferPool>(client.loop, 1, kHugeBytes);
    return client.start_on_loop(server.address, TrafficClass::read, {"hold"},
                                client.pool->try_acquire());
  });
  wait_until_held(1);
  const auto cancel = [&] {
    EXPECT_TRUE(client.sees([&] { return peek(client.pool->address_of(0)) == std::byte{'x'}; }));
    client.loop.enter([&] {
      call.pending.reset();
      EXPECT_EQ(client.pool->available(), 1);
    });
  };
  RealLoop::EndOfTurn cancel_once_begun = after_first_write(server.loop, cancel);
  server.loop.enter([&] {
    server.held[0].responder->reply({"", Buffer::of(std::string(kHugeBytes, 'x'))});
    cancel_once_begun.schedule();
  });
  EXPECT_EQ(client.call(server.address, TrafficClass::read).head, "hello");
}

TEST_P(CallsTest, ManyThreadsCallAndCancelOverSeveralConnections) {
  constexpr size_t kThreads = 4;
  TestWorker big_server(options(), kThreads);
  TestWorker big_client(options(), kThreads);
  big_server.serve();
  big_server.use_pool(3, kBlockBytes);
  const size_t descriptors_before = open_descriptors();
  const auto call_and_cancel = [&](size_t seed) {
    for (size_t round = 0; round < 100; ++round) {
      const TrafficClass traffic_class = round % 2 == 0 ? TrafficClass::read : TrafficClass::write;
      const std::string payload = pattern(kBlockBytes, seed + round);
      TestWorker::Call& unwanted = big_client.start(big_server.address, traffic_class, "", payload);
      const TestWorker::Call& wanted =
          big_client.start(big_server.address, traffic_class, "", payload);
      big_client.loop.enter([&] { unwanted.pending.reset(); });
      EXPECT_TRUE(big_client.result_of(wanted).payload == payload);
    }
  };
  std::vector<std::jthread> callers;
  for (size_t thread = 0; thread < kThreads; ++thread)
    callers.emplace_back(call_and_cancel, thread);
  callers.clear();
  EXPECT_GT(open_descriptors(), descriptors_before + 2 * kThreads);
}

TEST_P(CallsTest, ABigWorkerOpensAStripeForEachThreadToItsOneBusyPeerAmongMany) {
  constexpr size_t kThreads = 4;
  TcpOptions in_large_job = options();
  in_large_job.workers = 50;
  TestWorker big(in_large_job, kThreads);
  big.call(server.address, TrafficClass::read);
  const size_t descriptors = open_descriptors();
  big.call(server.address, TrafficClass::read);
  EXPECT_EQ(open_descriptors(), descriptors);
  for (size_t calls = 1; calls <= 3 * kThreads; ++calls) {
    const size_t before = open_descriptors();
    big.start(server.address, TrafficClass::read, "hold");
    wait_until_held(calls);
    EXPECT_EQ(open_descriptors() > before, calls > 1 && calls <= kThreads) << calls;
  }
}

TEST_P(CallsTest, AResetAtEitherEndFailsOpenCallsAndLaterOnesWork) {
  size_t held = 0;
  for (TestWorker* worker : {&client, &server}) {
    const auto& call = client.start(server.address, TrafficClass::control, "hold");
    wait_until_held(++held);
    worker->loop.enter([&] { worker->network->reset(); });
    EXPECT_NE(client.result_of(call).error, "");
    server.loop.enter([&] { server.held.back().responder->reply({.head = "too late"}); });
    EXPECT_EQ(client.call(server.address).head, "hello");
  }
}

TEST_P(CallsTest, AResetOfBusyConnectionsKeepsTheIdleOnesAndTheRepliesThatAreQueued) {
  client.call(server.address, TrafficClass::read);
  const auto& answered = client.start(server.address, TrafficClass::control, "hold");
  wait_until_held(1);
  const size_t descriptors = open_descriptors();
  server.loop.enter([&] {
    server.held[0].responder->reply({.head = "farewell"});
    server.network->reset_busy();
  });
  EXPECT_EQ(client.result_of(answered).head, "farewell");
  EXPECT_EQ(open_descriptors(), descriptors);

  const auto& open = client.start(server.address, TrafficClass::control, "hold");
  wait_until_held(2);
  client.loop.enter([&] { client.network->reset_busy(); });
  EXPECT_NE(client.result_of(open).error, "");
  EXPECT_TRUE(eventually([&] { return open_descriptors() == descriptors - 2; }));

  client.loop.enter([&] { client.network->keep_only({server.address}); });
  EXPECT_EQ(open_descriptors(), descriptors - 2);
  client.loop.enter([&] { client.network->keep_only({}); });
  EXPECT_TRUE(eventually([&] { return open_descriptors() == descriptors - 4; }));
}

TEST_P(CallsTest, AResetOfBusyConnectionsFreesTheBufferOfAWriteThatHasStalled) {
  server.use_pool(1, kHugeBytes);
  client.call(server.address, TrafficClass::write);
  const auto reset = [&] {
    EXPECT_TRUE(server.sees([&] { return server.pool->available() == 0; }));
    server.loop.enter([&] { server.network->reset_busy(); });
    EXPECT_TRUE(server.sees([&] { return server.pool->available() == 1; }));
  };
  RealLoop::EndOfTurn reset_once_begun = after_first_write(client.loop, reset);
  const auto& call = client.loop.enter([&]() -> TestWorker::Call& {
    auto& started = client.start_on_loop(server.address, TrafficClass::write,
                                         {"", Buffer::of(pattern(kHugeBytes))});
    reset_once_begun.schedule();
    return started;
  });
  EXPECT_NE(client.result_of(call).error, "");
}

TEST_P(CallsTest, AResetOfBusyConnectionsFreesTheBufferOfAReplyToAReaderThatIsGone) {
  server.use_pool(1, kHugeBytes);
  client.start(server.address, TrafficClass::read, "hold");
  wait_until_held(1);
  // While its loop is taken, the client reads nothing, and says nothing.
  client.loop.enter([&] {
    std::async(std::launch::async, [&] {
      server.loop.enter([&] {
        server.held[0].responder->reply({"", server.pool->try_acquire()});
        server.network->reset_busy();
      });
      EXPECT_TRUE(server.sees([&] { return server.pool->available() == 1; }));
    }).get();
  });
}

TEST_P(CallsTest, ACallbackMayDestroyItsOwnNetwork) {
  std::unique_ptr<Pending> last;
  const auto& open = client.start(server.address, TrafficClass::control, "hold");
  client.loop.enter([&] {
    last = client.network->call(server.address, TrafficClass::control, {}, {}, [&](const auto&) {
      client.network.reset();
      last.reset();
    });
  });
  EXPECT_NE(client.result_of(open).error, "");
}

TEST_P(CallsTest, AReplyArrivesIfItsWorkerStopsAfterAFlush) {
  const auto& call = client.start(server.address, TrafficClass::read, "hold");
  wait_until_held(1);
  server.loop.enter([&] {
    server.held[0].responder->reply({"", Buffer::of(pattern(kHugeBytes))});
    server.network->flush([&] { server.network.reset(); });
  });
  EXPECT_TRUE(client.result_of(call).payload == pattern(kHugeBytes));
}

TEST_P(CallsTest, ManyThreadsMayCallThroughOneLoop) {
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t i = 0; i < 200; ++i) {
        const std::string payload = pattern(i * 300, thread);
        ASSERT_TRUE(client.call(server.address, TrafficClass::read, "", payload).payload ==
                    payload);
      }
    });
  }
}

}  // namespace
}  // namespace epocharray
