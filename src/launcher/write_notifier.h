// Tells a launcher which files its workers, and all their descendants, are about to make, replace
// or remove. It is a seccomp filter with a listener, which needs Linux 5.7 and no privilege.
#pragma once

#include <sys/types.h>
#include <boost/asio/thread_pool.hpp>

#include <functional>
#include <string>
#include <thread>

#include "base/files.h"

namespace epocharray {

/// The processes that it watches gain no privilege from a setuid program. Once it is destroyed,
/// they can't open a file for writing.
class WriteNotifier {
 public:
  /// It means the same in every mount namespace.
  using Inode = std::pair<dev_t, ino_t>;
  /// Gets a folder and a name in it, or an existing file and no name. The call waits meanwhile.
  using OnWrite = std::function<void(Inode, const std::string& name)>;

  /// Throws std::system_error if the kernel has no such filters.
  explicit WriteNotifier(OnWrite on_write);
  WriteNotifier(const WriteNotifier&) = delete;
  WriteNotifier& operator=(const WriteNotifier&) = delete;
  ~WriteNotifier();

  /// Runs `spawn`, and watches the process that it starts.
  pid_t watch(const std::function<pid_t()>& spawn);

 private:
  void listen() const;

  OnWrite on_write_;
  boost::asio::thread_pool spawner_{1};  // The launcher's only thread with the filter.
  Descriptor calls_, bell_;
  std::jthread listener_;
};

}  // namespace epocharray
