// Threads for calls that block.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <vector>

#include "base/threads.h"

namespace epocharray {

/// Asio's own pool hangs in its constructor if only some of its threads can be started.
class ThreadPool {
 public:
  using Executor = boost::asio::io_context::executor_type;

  /// Makes do with fewer threads if the system refuses some. Throws if it refuses all.
  explicit ThreadPool(size_t wanted) {
    threads_.reserve(wanted);
    const NoSignals no_signals;
    try {
      while (threads_.size() < wanted) {
        threads_.push_back(start_thread([this] {
          pthread_setname_np(pthread_self(), "ea-pool");
          context_.run();
        }));
      }
    } catch (const std::exception&) {
      if (threads_.empty()) throw;
    }
  }
  ~ThreadPool() { stop(); }

  Executor executor() { return context_.get_executor(); }
  /// Waits for the work that has begun. No other work is run.
  void stop() {
    context_.stop();
    threads_.clear();
  }

 private:
  boost::asio::io_context context_;
  boost::asio::executor_work_guard<Executor> keep_running_{context_.get_executor()};
  std::vector<std::jthread> threads_;
};

}  // namespace epocharray
