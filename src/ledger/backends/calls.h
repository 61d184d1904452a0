// Turns a task into a call with a callback, as the `Ledger` interface has them. Both backends use
// it.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <list>

#include "platform/loop/real_loop.h"

namespace epocharray {

/// Calls `callback(value)` on the loop, later. From any thread.
template <class T>
void hand_to_loop(RealLoop& loop, std::function<void(T)> callback, T value) {
  boost::asio::post(loop.context(),
                    [&loop, callback = std::move(callback), value = std::move(value)]() mutable {
                      loop.enter([&] { callback(std::move(value)); });
                    });
}

/// Owns the calls that are under way. Destroying it cancels them, and is allowed in a callback.
class Calls {
 public:
  explicit Calls(RealLoop& loop) : loop_(loop) {}

  /// `done` gets the task's result, never from inside this function.
  template <class T>
  void start(Task<T> task, std::function<void(T)> done) {
    scope_.spawn(finish(std::move(task), std::move(done)));
  }

 private:
  template <class T>
  Task<> finish(Task<T> task, std::function<void(T)> done) {
    T result = co_await task;
    // The callback runs outside any task of ours, and is destroyed on the loop either way.
    const auto slot = answers_.emplace(answers_.end());
    *slot = loop_.after(Duration::zero(),
                        [this, slot, done = std::move(done), result = std::move(result)]() mutable {
                          answers_.erase(slot);
                          done(std::move(result));
                        });
  }

  RealLoop& loop_;
  std::list<std::unique_ptr<Pending>> answers_;
  Scope scope_;
};

}  // namespace epocharray
