// A SharedFolder on a mounted file system. It uses no locks, leases or extended attributes.
#pragma once

#include <filesystem>
#include <functional>

#include "io/shared_folder.h"

namespace epocharray {

/// Has some thread make a call that blocks, and ends when that has returned. The call does not
/// throw, and owns all that it uses, so it may outlive the task. It may hold a Buffer, so destroy
/// it on the loop.
using RunBlocking = std::function<Task<>(std::function<void()> call)>;

/// Without `run`, the tasks block the caller's thread and never wait. They then need no loop (see
/// `run_now`), and any number of threads may use the folder and its files at once.
std::unique_ptr<SharedFolder> posix_folder(std::filesystem::path path, RunBlocking run = nullptr);

/// The result of a task that never waits.
template <class T>
T run_now(Task<T> task) {
  const bool has_ended = task.await_ready();
  EA_CHECK(has_ended);
  return task.await_resume();
}

/// For such a task, which has ended before the bytes can go away.
inline Buffer unowned(std::span<std::byte> bytes) {
  return {{std::shared_ptr<void>(), bytes.data()}, bytes.size()};
}

}  // namespace epocharray
