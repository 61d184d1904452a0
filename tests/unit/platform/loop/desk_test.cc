// A thread at a desk takes its own replies, and what it leaves behind goes to the I/O threads.
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <latch>

#include "io/buffer_pool.h"
#include "platform/disk/disk_call.h"
#include "platform/disk/file_disk.h"
#include "unit/platform/tcp/test_worker.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

enum class Way { connection, datagram, disk };

class DeskTest : public testing::TestWithParam<Way> {
 protected:
  static constexpr size_t kBytes = 4096;

  void SetUp() override {
    server_.serve();
    std::promise<void> written;
    loop().enter([&] {
      pool_.emplace(loop(), 64, kBytes);
      disk_ = open_file_disk(loop(), folder_, {});
      disk_->open({"file"}, [&](const Disk::Opened&) {
        const Buffer page = pool_->try_acquire();
        std::ranges::copy(std::as_bytes(std::span(contents_)), page.data());
        disk_->start({.kind = DiskRequest::Kind::write, .buffer = page},
                     [&](std::error_code) { written.set_value(); });
      });
    });
    written.get_future().wait();
  }
  void TearDown() override {
    loop().enter([&] {
      disk_.reset();
      pool_.reset();
    });
    std::filesystem::remove_all(folder_);
  }

  RealLoop& loop() { return client_.loop; }

  std::unique_ptr<Pending> start(const std::function<void(bool)>& done) {
    if (GetParam() == Way::disk) {
      const Buffer page = pool_->try_acquire();
      std::ranges::fill(page.span(), std::byte{0});
      disk_->start({.kind = DiskRequest::Kind::read, .buffer = page},
                   [this, page, done](auto error) { done(!error && page.view() == contents_); });
      return nullptr;
    }
    const std::string head = std::to_string(++calls_);
    return client_.network->call(
        server_.address, TrafficClass::read,
        {.head = head, .is_idempotent = GetParam() == Way::datagram}, Buffer::of("room"),
        [head, done](const Network::Outcome& outcome) { done(outcome.reply.head == head); });
  }

  /// Makes one operation from a desk, and calls `after_desk` once it has left that. Returns whether
  /// the answer had come by then.
  bool ask(
      bool waits_at_desk, const std::function<void()>& after_desk = [] {}) {
    Latch answered;
    std::unique_ptr<Pending> pending;
    {
      RealLoop::Seat seat(loop());
      loop().enter([&] {
        pending = start([&](bool is_right) {
          EXPECT_TRUE(is_right);
          loop().after_unlock([&] { answered.open(); });
        });
      });
      if (waits_at_desk) seat.wait_for(answered);
    }
    const bool has_answer = answered.is_open();
    after_desk();
    answered.wait();
    loop().enter([&] { pending.reset(); });
    return has_answer;
  }

  TestWorker server_;
  TestWorker client_;

 private:
  const std::string folder_ = testing::TempDir() + "desk-" + std::to_string(getpid());
  const std::string contents_ = pattern(kBytes);
  std::optional<BufferPool> pool_;
  std::unique_ptr<Disk> disk_;
  uint64_t calls_ = 0;
};

TEST_P(DeskTest, TheAnswerComesWhileTheIoThreadIsBusy) {
  if (GetParam() == Way::disk && !make_uring_engine(loop(), 0, nullptr, 1))
    GTEST_SKIP() << "no io_uring";
  ask(true);  // This one connects, or probes.
  EXPECT_TRUE(eventually([&] {
    const auto is_busy = std::make_shared<std::latch>(1),
               may_go_on = std::make_shared<std::latch>(1);
    boost::asio::post(loop().context(), [=] {
      is_busy->count_down();
      may_go_on->wait();
    });
    is_busy->wait();
    if (GetParam() == Way::datagram) loop().enter([&] { client_.network->keep_only({}); });
    return ask(true, [&] { may_go_on->count_down(); });
  }));
}

TEST_P(DeskTest, NoAnswerIsLostWhenThreadsComeAndGo) {
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < Desk::kCount + 4; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t step = 0; step < 100; ++step) ask((step + thread) % 3 != 0);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(, DeskTest, testing::Values(Way::connection, Way::datagram, Way::disk));

TEST(Desk, ABrokenConnectionEndsTheWait) {
  TestWorker server, client;
  server.serve();
  client.call(server.address);
  RealLoop::Seat seat(client.loop);
  const TestWorker::Call& call = client.start(server.address, TrafficClass::control, "hold");
  ASSERT_TRUE(server.sees([&] { return !server.held.empty(); }));
  server.loop.enter([&] { server.network->reset(); });
  Latch never;
  seat.wait_for(never);
  EXPECT_NE(client.result_of(call).error, "");
}

}  // namespace
}  // namespace epocharray
