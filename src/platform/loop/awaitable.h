// Lets tasks wait for Asio's sockets and descriptors, and give up after a time.
#pragma once

#include <boost/system/error_code.hpp>
#include <stdexcept>

#include "platform/loop/real_loop.h"

namespace epocharray {

/// Only the wait is left to Asio. The task does its own non-blocking I/O, under the loop's lock.
template <class Socket>
Task<> ready(RealLoop& loop, Socket& socket, typename Socket::wait_type direction) {
  Future<bool> woken(loop);
  socket.async_wait(direction, [&loop, wake = woken.callback()](boost::system::error_code) {
    loop.enter([&] { wake(true); });
  });
  co_await woken.get();
}

namespace awaitable_detail {
template <class T>
Task<> keep_result(Task<T> task, std::optional<T>& result, Signal& ended) {
  result.emplace(co_await task);
  ended.notify_all();
}
}  // namespace awaitable_detail

/// Cancels the task, and throws std::runtime_error, if it has not finished within `limit`.
template <class T>
Task<T> within(Loop& loop, Duration limit, Task<T> task) {
  Signal ended(loop);
  std::optional<T> result;
  std::exception_ptr error;
  Scope scope([&](std::exception_ptr thrown) {
    error = std::move(thrown);
    ended.notify_all();
  });
  scope.spawn(awaitable_detail::keep_result(std::move(task), result, ended));
  if (!result && !error) co_await ended.wait_for(limit);
  if (error) std::rethrow_exception(error);
  if (!result) throw std::runtime_error("no answer in time");
  co_return std::move(*result);
}

}  // namespace epocharray
