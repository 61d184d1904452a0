#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "platform/disk/disk_call.h"

namespace epocharray {
namespace {

/// A thousand workers may share a host, so an idle one should hold no threads.
constexpr auto kIdleLife = std::chrono::seconds(2);

/// The threads are detached and share the engine, because one on a hung disk can't be joined.
class ThreadEngine final : public DiskEngine, public std::enable_shared_from_this<ThreadEngine> {
 public:
  ThreadEngine(boost::asio::io_context& context, Finished finished, size_t max_threads)
      : context_(context), finished_(std::move(finished)), max_threads_(max_threads) {}

  void start(std::span<DiskCall* const> calls) override {
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    for (DiskCall* call : calls) {
      waiting_.push_back(call);
      if (busy_threads_ + waiting_.size() > threads_ && threads_ < max_threads_)
        try_to_add_thread();
      has_work_.notify_one();
    }
    if (threads_ > 0) return;
    // The system refuses threads, which is no fault of the disk. So this one stands in.
    ++threads_;
    work(lock, {});
  }

  bool stop(std::chrono::milliseconds limit) override {
    std::unique_lock lock(mutex_);
    stopped_ = true;
    has_work_.notify_all();
    return thread_left_.wait_for(lock, limit, [this] { return threads_ == 0; });
  }

 private:
  void try_to_add_thread() {
    try {
      std::thread([self = shared_from_this()] {
        pthread_setname_np(pthread_self(), "ea-disk");
        std::unique_lock lock(self->mutex_);
        self->work(lock, kIdleLife);
      }).detach();
      ++threads_;
    } catch (const std::system_error&) {
      // The threads that there are do the work.
    }
  }

  /// For a thread that is counted in `threads_`, until it has been idle for `patience`.
  void work(std::unique_lock<std::mutex>& lock, std::chrono::seconds patience) {
    const auto has_news = [this] { return stopped_ || !waiting_.empty(); };
    while (has_work_.wait_for(lock, patience, has_news) && !stopped_) {
      DiskCall* call = waiting_.front();
      waiting_.pop_front();
      ++busy_threads_;
      lock.unlock();
      perform_blocking(*call);
      lock.lock();
      --busy_threads_;
      if (!stopped_) report(call);
    }
    --threads_;
    thread_left_.notify_all();
  }

  /// Needs the lock. Calls that end close together share one wake-up of the loop.
  void report(DiskCall* call) {
    done_.push_back(call);
    if (done_.size() > 1) return;
    boost::asio::post(context_, [self = shared_from_this()] {
      std::unique_lock lock(self->mutex_);
      const std::vector<DiskCall*> done = std::exchange(self->done_, {});
      lock.unlock();
      self->finished_(done);
    });
  }

  boost::asio::io_context& context_;
  const Finished finished_;
  const size_t max_threads_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable thread_left_;
  std::deque<DiskCall*> waiting_;
  std::vector<DiskCall*> done_;
  size_t threads_ = 0;
  size_t busy_threads_ = 0;
  bool stopped_ = false;
};

}  // namespace

std::shared_ptr<DiskEngine> make_thread_engine(boost::asio::io_context& context,
                                               DiskEngine::Finished finished, size_t max_threads) {
  return std::make_shared<ThreadEngine>(context, std::move(finished), max_threads);
}

}  // namespace epocharray
