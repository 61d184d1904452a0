#include "platform/disk/other_writers.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// With FAN_REPORT_FID it needs no privilege, from Linux 5.13 on. The kernel merges one process's
/// events on a file, so our own writes don't fill the queue.
Descriptor watch_writes(const std::vector<fs::path>& files) {
  Descriptor group(fanotify_init(FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY));
  const auto watch = [&](const fs::path& file) {
    return fanotify_mark(group.get(), FAN_MARK_ADD, FAN_MODIFY | FAN_CLOSE_WRITE, AT_FDCWD,
                         file.c_str()) == 0;
  };
  return std::ranges::all_of(files, watch) ? std::move(group) : Descriptor();
}

Descriptor watch_closes(const std::vector<fs::path>& files) {
  Descriptor group(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const auto watch = [&](const fs::path& file) {
    return inotify_add_watch(group.get(), file.c_str(), IN_CLOSE_WRITE) >= 0;
  };
  return std::ranges::all_of(files, watch) ? std::move(group) : Descriptor();
}

bool are_own_writes(std::string_view events) {
  for (fanotify_event_metadata event{}; !events.empty(); events.remove_prefix(event.event_len)) {
    std::memcpy(&event, events.data(), sizeof event);
    if (event.mask != FAN_MODIFY || event.pid != getpid()) return false;
  }
  return true;
}

}  // namespace

OtherWriters::OtherWriters(const std::vector<fs::path>& files)
    : fanotify_(watch_writes(files)), inotify_(fanotify_ ? Descriptor() : watch_closes(files)) {}

std::optional<uint64_t> OtherWriters::count() {
  const Descriptor& group = fanotify_ ? fanotify_ : inotify_;
  if (!group) return std::nullopt;
  const std::lock_guard lock(mutex_);
  std::array<char, 4096> events{};
  // Our own writes may go on meanwhile, so this stops once a read has emptied the queue.
  for (ssize_t bytes = events.size(); bytes > std::ssize(events) / 2;) {
    bytes = read(group.get(), events.data(), events.size());
    if (bytes > 0 && (inotify_ || !are_own_writes({events.data(), size_t(bytes)}))) ++count_;
  }
  return count_;
}

}  // namespace epocharray
