// Waiting for descriptors, in a way that lets a thread of the program take its own replies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/files.h"
#include "platform/loop/latch.h"

namespace epocharray {

class Desk;
class Watch;

/// The descriptors that one I/O thread waits for. Asio can't hand a wait to another thread without
/// waking its own, so they are in an epoll set of ours, and Asio waits for that. Thread-safe.
class Poller {
 public:
  /// Throws std::system_error.
  Poller();

  /// It is readable when `run_ready` has something to do.
  int descriptor() const { return set_.get(); }
  void run_ready();

 private:
  friend Watch;

  const Descriptor set_;
  std::mutex mutex_;
  uint64_t last_id_ = 0;
  absl::flat_hash_map<uint64_t, std::weak_ptr<Watch>> watches_;
};

/// Calls a handler when a descriptor is ready, without the loop's lock. That happens on the
/// Poller's thread, unless the watch is lent to a Desk. Thread-safe.
class Watch : public std::enable_shared_from_this<Watch> {
 public:
  enum class Event : uint8_t { readable, writable };
  using Handler = std::function<void(Event)>;

  /// Borrows the descriptor until `stop`. Throws std::system_error.
  static std::shared_ptr<Watch> make(std::shared_ptr<Poller> poller, int descriptor);
  Watch(std::shared_ptr<Poller> poller, int descriptor)
      : poller_(std::move(poller)), descriptor_(descriptor) {}
  ~Watch() { stop(); }

  /// Only before the first `arm`.
  void set_handler(Handler handler) { handler_ = std::move(handler); }
  bool has_handler() const { return handler_ != nullptr; }
  /// Has the handler called once, when the event happens or if it has happened already.
  void arm(Event event);
  /// Leaves `readable` to the calling thread, until it leaves its desk. It does nothing if that
  /// thread has no desk, or another has borrowed the watch.
  void borrow();
  /// A last call of the handler may be under way, or begin after this.
  void stop();

 private:
  friend Desk;
  friend Poller;

  bool is_awaited_at(const Desk& desk);
  void give_back(const Desk& desk);
  void fire(uint32_t events, bool is_from_poller);
  void update_poller();

  const std::shared_ptr<Poller> poller_;
  const int descriptor_;
  Handler handler_;
  uint64_t id_ = 0;

  std::mutex mutex_;
  uint32_t armed_events_ = 0;
  uint32_t polled_events_ = 0;  ///< Those that the Poller waits for.
  Desk* borrower_ = nullptr;
  bool is_stopped_ = false;
};

/// Where a thread of the program waits for a checkout. It sleeps on the very sockets and disk queue
/// that will bring the answer, and runs their handlers. That saves waking an I/O thread, which
/// costs as much as the message (journal/waiting-for-ones-own-reply.md).
class Desk {
 public:
  /// How many a loop has. Further threads wait for the I/O threads.
  static constexpr size_t kCount = 16;

  /// The one at which the calling thread sits, if any.
  static Desk* own() { return t_own; }
  /// For a thread that has none. False if it is taken, or can't get a descriptor.
  bool try_sit();

  // The rest is for the thread that sits here.

  bool has_borrowed() const { return !borrowed_.empty(); }
  /// Gives back what it has borrowed.
  void leave();
  /// Sleeps until the latch opens, a borrowed descriptor is ready or `limit` has passed, and runs
  /// the handlers that are due. Returns false at once if there is no descriptor to wait for.
  bool poll(Latch& latch, Duration limit);

 private:
  friend Watch;

  static inline constinit thread_local Desk* t_own = nullptr;
  alignas(64) std::atomic<bool> is_taken_ = false;
  Descriptor bell_;  ///< An eventfd, by which other threads wake this one.
  std::vector<std::shared_ptr<Watch>> borrowed_;
};

}  // namespace epocharray
