// Tells a launcher which files its workers, and all their descendants, are about to make, empty,
// replace or remove. It is a seccomp filter with a listener, which needs Linux 5.7 and no
// privilege.
#pragma once

#include <linux/seccomp.h>
#include <sys/types.h>
#include <boost/asio/thread_pool.hpp>

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/files.h"

namespace epocharray {

/// The processes that it watches gain no privilege from a setuid program. Once it is destroyed,
/// they can't open a file for writing.
class WriteNotifier {
 public:
  /// It means the same in every mount namespace.
  using Inode = std::pair<dev_t, ino_t>;
  /// Gets a folder and a name in it, or a file that is to be emptied and no name. The call waits
  /// meanwhile. It runs on several threads at once.
  using OnWrite = std::function<void(Inode, const std::string& name)>;
  /// The same, for an existing file that is opened to append.
  using OnAppend = std::function<void(Inode)>;

  /// Throws std::system_error if the kernel has no such filters.
  WriteNotifier(OnWrite on_write, OnAppend on_append);
  WriteNotifier(const WriteNotifier&) = delete;
  WriteNotifier& operator=(const WriteNotifier&) = delete;
  ~WriteNotifier();

  /// Runs `spawn`, and watches the process that it starts.
  pid_t watch(const std::function<pid_t()>& spawn);

 private:
  void add_listener();
  /// False once the bell has rung.
  bool receive(seccomp_notif& request);
  void listen();

  OnWrite on_write_;
  OnAppend on_append_;
  boost::asio::thread_pool spawner_{1};  // The launcher's only thread with the filter.
  Descriptor calls_, bell_;
  std::mutex receiving_;  // Also for `listeners_`.
  std::atomic<int> idle_listeners_ = 0;
  std::vector<std::jthread> listeners_;  // Several, since a call may name a mount that hangs.
};

}  // namespace epocharray
