#include <liburing.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "platform/disk/disk_call.h"
#include "platform/loop/real_loop.h"

namespace epocharray {
namespace {

using Kind = DiskRequest::Kind;

class UringEngine final : public DiskEngine, public std::enable_shared_from_this<UringEngine> {
 public:
  UringEngine(std::shared_ptr<Watch> watch, Finished finished, const io_uring& ring)
      : finished_(std::move(finished)), ring_(ring), watch_(std::move(watch)) {}
  ~UringEngine() override {
    watch_->stop();
    io_uring_queue_exit(&ring_);
  }

  void open() {
    watch_->set_handler([weak = weak_from_this()](Watch::Event) {
      if (const auto self = weak.lock()) self->report();
    });
  }

  void start(std::span<DiskCall* const> calls) override {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    for (DiskCall* call : calls) describe(*call, io_uring_get_sqe(&ring_));
    under_way_ += calls.size();
    while (io_uring_sq_ready(&ring_) > 0) {
      const int result = io_uring_submit(&ring_);
      EA_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -ENOMEM);
      if (result <= 0) std::this_thread::yield();
    }
    watch_->borrow();
    watch_->arm(Watch::Event::readable);
  }

  bool stop(std::chrono::milliseconds limit) override {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    watch_->stop();
    const auto deadline = std::chrono::steady_clock::now() + limit;
    for (reap(); under_way_ > 0 && std::chrono::steady_clock::now() < deadline; reap()) {
      constexpr int kPollMs = 10;
      pollfd ring{.fd = ring_.ring_fd, .events = POLLIN};
      poll(&ring, 1, kPollMs);
    }
    return under_way_ == 0;
  }

 private:
  static void describe(DiskCall& call, io_uring_sqe* entry) {
    EA_CHECK(entry != nullptr);
    if (call.kind == Kind::sync) {
      io_uring_prep_fsync(entry, call.descriptor, IORING_FSYNC_DATASYNC);
    } else {
      const auto prepare = call.kind == Kind::read ? io_uring_prep_readv : io_uring_prep_writev;
      const std::span<const iovec> pieces = call.begin_transfer();
      prepare(entry, call.descriptor, pieces.data(), pieces.size(), call.offset);
    }
    io_uring_sqe_set_data(entry, &call);
  }

  static std::error_code error_of(const DiskCall& call, int result) {
    const bool is_short = result >= 0 && static_cast<uint64_t>(result) != call.bytes;
    // The kernel cancels a call, before it has begun, if it can't start a thread for it.
    if (is_short || result == -EAGAIN || result == -ECANCELED)
      return std::make_error_code(std::errc::interrupted);
    return {result < 0 ? -result : 0, std::generic_category()};
  }

  /// Needs the lock.
  DiskCalls reap() {
    DiskCalls done;
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; --under_way_) {
      DiskCall* call = done.emplace_back(static_cast<DiskCall*>(io_uring_cqe_get_data(entry)));
      call->error = error_of(*call, entry->res);
      if (!call->error) call->end_transfer();
      io_uring_cqe_seen(&ring_, entry);
    }
    return done;
  }

  void report() {
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    const DiskCalls done = reap();
    if (under_way_ > 0) watch_->arm(Watch::Event::readable);
    lock.unlock();
    if (!done.empty()) finished_(done);
  }

  const Finished finished_;
  std::mutex mutex_;
  io_uring ring_;
  const std::shared_ptr<Watch> watch_;
  size_t under_way_ = 0;
  bool stopped_ = false;
};

}  // namespace

std::shared_ptr<DiskEngine> make_uring_engine(RealLoop& loop, size_t io_thread,
                                              DiskEngine::Finished finished, size_t depth,
                                              bool is_for_desk) {
  io_uring ring{};
  // An I/O thread is never long without a system call, so a completion need not interrupt it.
  // That flag came with Linux 5.19.
  if (io_uring_queue_init(depth, &ring, is_for_desk ? 0 : IORING_SETUP_COOP_TASKRUN) != 0 &&
      io_uring_queue_init(depth, &ring, 0) != 0) {
    return nullptr;
  }
  // Before Linux 5.12, which brought this feature, io_uring's workers were not threads of the
  // process.
  const bool is_recent = (ring.features & IORING_FEAT_NATIVE_WORKERS) != 0;
  // A seccomp filter may allow a ring's setup, but not its use.
  if (is_recent && syscall(SYS_io_uring_enter, ring.ring_fd, 0, 0, 0, nullptr, size_t{0}) >= 0) {
    try {
      auto engine = std::make_shared<UringEngine>(loop.watch(ring.ring_fd, io_thread),
                                                  std::move(finished), ring);
      engine->open();
      return engine;
    } catch (const std::system_error&) {
      // The threads' engine needs no watch.
    }
  }
  io_uring_queue_exit(&ring);
  return nullptr;
}

}  // namespace epocharray
