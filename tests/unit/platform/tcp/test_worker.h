#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <filesystem>
#include <thread>

#include "base/hash.h"
#include "platform/tcp_network.h"

namespace epocharray {

inline const TcpOptions kTestOptions = {.host = "127.0.0.1", .secret = "the job's secret"};

/// Bytes that differ from place to place, and with the seed.
inline std::string pattern(size_t bytes, size_t seed = 0) {
  std::string text(bytes, 0);
  for (size_t i = 0; i < bytes; ++i) text[i] = static_cast<char>((i + seed) * 2654435761U >> 13);
  return text;
}

inline size_t open_descriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

/// Gives up only after a time that no machine should need.
inline bool eventually(const std::function<bool()>& condition) {
  using namespace std::chrono_literals;
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(200us);
  }
  return true;
}

/// A network on a loop of its own, driven from the test's thread. Its members are for the loop.
struct TestWorker {
  struct Result {
    std::string error;
    std::string head;
    std::string payload;
    bool was_replaced = false;
  };
  struct Call {
    std::unique_ptr<Pending> pending;
    std::optional<Result> result;
  };
  struct Request {
    Packet packet;
    std::unique_ptr<Responder> responder;
  };

  explicit TestWorker(const TcpOptions& options = kTestOptions, size_t io_threads = 1)
      : loop(io_threads) {
    loop.enter([&] {
      network = listen_tcp(loop, options);
      address = network->address();
    });
  }
  ~TestWorker() {
    loop.enter([&] {
      network.reset();
      calls.clear();
      held.clear();
      pool.reset();
    });
  }

  uint16_t port() const { return std::stoi(address.substr(address.rfind(':') + 1)); }
  bool sees(const std::function<bool()>& condition) {
    return eventually([&] { return loop.enter(condition); });
  }

  /// Echoes requests, except that it keeps those with the head "hold" and drops those with "drop".
  void serve() {
    loop.enter([&] {
      network->serve([this](Packet packet, std::unique_ptr<Responder> responder) {
        ++served;
        if (packet.head == "hold") {
          held.push_back({std::move(packet), std::move(responder)});
        } else if (packet.head != "drop") {
          responder->reply(std::move(packet));
        }
      });
    });
  }
  void use_pool(size_t count, size_t buffer_bytes) {
    loop.enter([&] {
      auto fresh = std::make_unique<BufferPool>(loop, count, buffer_bytes);
      network->receive_writes_into(fresh.get());
      pool = std::move(fresh);
    });
  }

  Call& start_on_loop(const std::string& to, TrafficClass traffic_class, Packet request,
                      Buffer reply_space = {}) {
    Call& call = calls.emplace_back();
    call.pending = network->call(
        to, traffic_class, std::move(request), std::move(reply_space),
        [&call](Network::Outcome outcome) {
          call.pending.reset();
          if (const Buffer& payload = outcome.reply.payload) {
            EXPECT_EQ(outcome.reply.received_checksum, checksum(payload.span()));
          }
          call.result = {outcome.error, outcome.reply.head,
                         std::string(outcome.reply.payload.view()), outcome.was_replaced};
        });
    EXPECT_FALSE(call.result) << "called back from inside the call";
    return call;
  }
  Call& start(const std::string& to, TrafficClass traffic_class, std::string head,
              std::string payload = {}) {
    return loop.enter([&]() -> Call& {
      return start_on_loop(to, traffic_class, {std::move(head), Buffer::of(std::move(payload))});
    });
  }
  Result result_of(const Call& call) {
    if (!sees([&] { return call.result.has_value(); })) throw std::runtime_error("the call hangs");
    return *call.result;
  }
  Result call(const std::string& to, TrafficClass traffic_class = TrafficClass::control,
              std::string head = "hello", std::string payload = {}) {
    return result_of(start(to, traffic_class, std::move(head), std::move(payload)));
  }

  RealLoop loop;
  std::unique_ptr<Network> network;
  std::unique_ptr<BufferPool> pool;
  std::string address;
  std::deque<Call> calls;
  std::deque<Request> held;
  size_t served = 0;
};

}  // namespace epocharray
