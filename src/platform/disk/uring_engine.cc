#include <liburing.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <mutex>
#include <thread>
#include <utility>

#include "platform/disk/disk_call.h"

namespace epocharray {
namespace {

using Kind = DiskRequest::Kind;
using Watcher = boost::asio::posix::stream_descriptor;

class UringEngine final : public DiskEngine, public std::enable_shared_from_this<UringEngine> {
 public:
  UringEngine(boost::asio::io_context& context, Finished finished, const io_uring& ring)
      : finished_(std::move(finished)), ring_(ring), readiness_(context, ring.ring_fd) {}
  ~UringEngine() override { io_uring_queue_exit(&ring_); }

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
    await_completions();
  }

  bool stop(std::chrono::milliseconds limit) override {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    readiness_.release();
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

  /// These two need the lock.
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

  void await_completions() {
    if (under_way_ == 0 || std::exchange(is_awaiting_, true)) return;
    readiness_.async_wait(Watcher::wait_read, [self = shared_from_this()](auto /*error*/) {
      std::unique_lock lock(self->mutex_);
      if (self->stopped_) return;
      self->is_awaiting_ = false;
      const DiskCalls done = self->reap();
      self->await_completions();
      lock.unlock();
      if (!done.empty()) self->finished_(done);
    });
  }

  const Finished finished_;
  std::mutex mutex_;
  io_uring ring_;
  Watcher readiness_;  ///< Borrows the ring's descriptor, until `stop`.
  size_t under_way_ = 0;
  bool is_awaiting_ = false;
  bool stopped_ = false;
};

}  // namespace

std::shared_ptr<DiskEngine> make_uring_engine(boost::asio::io_context& context,
                                              DiskEngine::Finished finished, size_t depth) {
  io_uring ring{};
  // The loop's thread is never long without a system call, so a completion need not interrupt it.
  // That flag came with Linux 5.19.
  if (io_uring_queue_init(depth, &ring, IORING_SETUP_COOP_TASKRUN) != 0 &&
      io_uring_queue_init(depth, &ring, 0) != 0) {
    return nullptr;
  }
  // Before Linux 5.12, which brought this feature, io_uring's workers were not threads of the
  // process.
  const bool is_recent = (ring.features & IORING_FEAT_NATIVE_WORKERS) != 0;
  // A seccomp filter may allow a ring's setup, but not its use.
  if (!is_recent || syscall(SYS_io_uring_enter, ring.ring_fd, 0, 0, 0, nullptr, size_t{0}) < 0) {
    io_uring_queue_exit(&ring);
    return nullptr;
  }
  return std::make_shared<UringEngine>(context, std::move(finished), ring);
}

}  // namespace epocharray
