// One system call's worth of disk work, and the two ways of getting it done.
#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <chrono>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "io/disk.h"

namespace boost::asio {
class io_context;
}

namespace epocharray {

class RealLoop;

/// Plain data that is safe to hand between threads. The caller keeps the memory of the buffers
/// alive.
struct DiskCall {
  static constexpr size_t kUsualPieces = 8;

  DiskRequest::Kind kind{};
  int descriptor = -1;
  bool is_direct = true;  ///< If not, its pages are dropped from the page cache afterwards.
  bool is_for_blocks = false;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  absl::InlinedVector<iovec, kUsualPieces>
      pieces;  ///< Of a read or write: what the disk is handed.
  /// Bytes that are copied to or from a bounce buffer, which takes their place among the pieces.
  /// ContiguousArea says why.
  struct Bounce {
    std::span<std::byte> bytes;
    std::byte* buffer;
  };
  absl::InlinedVector<Bounce, kUsualPieces> bounces;
  /// If set, the engine runs this function in place of a system call, and the fields above are not
  /// used. It serves, for example, to open the files.
  std::function<std::error_code()> other_work;

  std::error_code error;

  /// An engine calls these before and after a read or write. The first returns what to hand to the
  /// disk, and between them they do the copying through the bounce buffer.
  std::span<const iovec> begin_transfer() const;
  void end_transfer() const;
};

using DiskCalls = absl::InlinedVector<DiskCall*, 16>;

/// Performs the call on this thread, and returns when it is complete.
void perform_blocking(DiskCall& call);

/// Runs calls without making its caller wait. Its methods may be called from any thread.
class DiskEngine {
 public:
  /// Called on the context's thread or at a desk, without the loop's lock. A last call may come
  /// after `stop`.
  using Finished = std::function<void(std::span<DiskCall* const>)>;

  virtual ~DiskEngine() = default;
  virtual void start(std::span<DiskCall* const> calls) = 0;
  /// Starts nothing from now on, and waits for what is under way. False if `limit` passed first:
  /// the calls' memory and descriptors are then still in use.
  virtual bool stop(std::chrono::milliseconds limit) = 0;
};

/// Starts threads as they are needed. If it can have none, `start` makes the calls itself.
std::shared_ptr<DiskEngine> make_thread_engine(boost::asio::io_context& context,
                                               DiskEngine::Finished finished, size_t max_threads);

/// Null where io_uring is missing or forbidden. It takes reads, writes and syncs of direct files,
/// at most `depth` at a time. The kernel ties a request to the thread that made it, so only that
/// I/O thread may start calls. With `is_for_desk` a thread at a Desk starts them, and takes their
/// ends while it sits there. It reports a short transfer as `std::errc::interrupted`.
std::shared_ptr<DiskEngine> make_uring_engine(RealLoop& loop, size_t io_thread,
                                              DiskEngine::Finished finished, size_t depth,
                                              bool is_for_desk = false);

}  // namespace epocharray
