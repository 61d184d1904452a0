#include "platform/disk/other_writers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/fanotify.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "platform/disk/closed_on_fork.h"

#include "base/switches.h"

namespace epocharray {
namespace {

using File = OtherWriters::File;

// ---- Events

static_assert(FAN_OPEN == IN_OPEN && FAN_MODIFY == IN_MODIFY && FAN_CLOSE_WRITE == IN_CLOSE_WRITE);

struct Event {
  uint64_t mask;
  size_t bytes;
  bool may_be_own;
};

/// With FAN_REPORT_FID it needs no privilege, from Linux 5.13 on. The kernel merges one process's
/// events on a file, so our own writes don't fill the queue.
Descriptor watch_with_fanotify(const std::vector<File>& files) {
  Descriptor group(fanotify_init(FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY));
  const auto watch = [&](const File& file) {
    return fanotify_mark(group.get(), FAN_MARK_ADD, FAN_OPEN | FAN_MODIFY | FAN_CLOSE_WRITE,
                         AT_FDCWD, file.path.c_str()) == 0;
  };
  return std::ranges::all_of(files, watch) ? std::move(group) : Descriptor();
}

Descriptor watch_with_inotify(const std::vector<File>& files) {
  Descriptor group(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const auto watch = [&](const File& file) {
    return inotify_add_watch(group.get(), file.path.c_str(), IN_OPEN | IN_CLOSE_WRITE) >= 0;
  };
  return std::ranges::all_of(files, watch) ? std::move(group) : Descriptor();
}

Event fanotify_event_at(const char* bytes) {
  fanotify_event_metadata event{};
  std::memcpy(&event, bytes, sizeof event);
  return {event.mask, event.event_len, event.pid == getpid()};
}

Event inotify_event_at(const char* bytes) {
  inotify_event event{};
  std::memcpy(&event, bytes, sizeof event);
  return {event.mask, sizeof event + event.len, true};
}

// ---- Leases

/// The kernel grants a read lease only if the file is not open, or mapped, for writing. Where it
/// grants none at all, as NFS mostly does, a writer has to be assumed. io_uring, or a child that is
/// about to call exec, may hold on to our own closed descriptor for a moment.
bool gets_lease(int read_only) {
  constexpr int kTries = 5;
  // A writer that comes during the lease sends a signal. Unlike SIGIO, this one ends no process.
  if (fcntl(read_only, F_SETSIG, SIGURG) != 0) return false;
  for (int tries = 1; fcntl(read_only, F_SETLEASE, F_RDLCK) != 0; ++tries) {
    if (errno != EAGAIN || tries == kTries) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(tries));
  }
  fcntl(read_only, F_SETLEASE, F_UNLCK);
  return true;
}

/// Puts a new opening of the same file in the descriptor's place.
bool reopen(int descriptor, int flags) {
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  const Descriptor opened(open(path.c_str(), flags | O_CLOEXEC));
  return opened && dup3(opened.get(), descriptor, O_CLOEXEC) >= 0;
}

/// Our own descriptor counts as a writer too, so it is read-only during the question.
std::error_code find_writer(const File& file, bool& may_have_writer) {
  const int descriptor = file.descriptor;
  const int direct = fcntl(descriptor, F_GETFL) & O_DIRECT;
  // A new descriptor may not hear that one of this descriptor's writes has failed.
  if (direct == 0 && fdatasync(descriptor) != 0) return {errno, std::generic_category()};
  const std::lock_guard no_forks(ClosedOnFork::get().mutex);
  // Nothing is in flight, so for now the folder's lock is enough to keep a successor out.
  flock(descriptor, LOCK_UN);
  may_have_writer = true;
  if (access(file.path.c_str(), W_OK) == 0 && reopen(descriptor, O_RDONLY)) {
    may_have_writer = !gets_lease(descriptor);
    if (!reopen(descriptor, O_RDWR | direct)) return {errno, std::generic_category()};
    if (direct == 0) posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  }
  flock(descriptor, LOCK_EX | LOCK_NB);
  return {};
}

// ---- Mappings

/// A worker watches the files that it makes before it writes to them.
bool is_older_than_the_worker(const File& file) {
  struct stat status {};
  return fstat(file.descriptor, &status) != 0 || status.st_size != 0;
}

/// Off by default, since a store through a mapping then goes unnoticed. It saves reading the whole
/// disk in each sync where there are no leases. Set it there if nothing else writes to the store.
/// It also lets a store on several hosts lie on overlayfs.
/// See journal/bugs/mapping-without-leases-leaves-one-copy.md.
bool rules_out_mappings() { return is_switched_on("EPOCHARRAY_NO_MAPPED_WRITERS"); }

}  // namespace

bool hides_mappings(const std::filesystem::path& path) {
  struct statfs system {};
  return !rules_out_mappings() && statfs(path.c_str(), &system) == 0 &&
         system.f_type == OVERLAYFS_SUPER_MAGIC;
}

OtherWriters::OtherWriters(std::vector<File> files)
    : files_(std::move(files)),
      fanotify_(watch_with_fanotify(files_)),
      inotify_(fanotify_ ? Descriptor() : watch_with_inotify(files_)),
      can_look_((fanotify_ || inotify_) && !rules_out_mappings()),
      hides_mappings_(!files_.empty() && hides_mappings(files_.front().path)),
      // The files are watched by now, so the events will tell of any later mapping.
      may_have_hidden_mapping_(hides_mappings_ &&
                               std::ranges::any_of(files_, is_older_than_the_worker)) {
  ClosedOnFork& forks = ClosedOnFork::get();
  const std::lock_guard lock(forks.mutex);
  for (const File& file : files_) forks.descriptors.push_back(file.descriptor);
}

OtherWriters::~OtherWriters() {
  ClosedOnFork& forks = ClosedOnFork::get();
  const std::lock_guard lock(forks.mutex);
  for (const File& file : files_) std::erase(forks.descriptors, file.descriptor);
}

std::optional<uint64_t> OtherWriters::count() {
  if (!fanotify_ && !inotify_) return std::nullopt;
  const std::lock_guard lock(mutex_);
  read_events(false);
  return count_;
}

bool OtherWriters::may_have_open_writer() {
  const std::lock_guard lock(mutex_);
  return can_look_ && was_opened_;
}

std::error_code OtherWriters::look_for_open_writer() {
  const std::lock_guard lock(mutex_);
  was_opened_ = false;
  for (const File& file : files_) {
    read_events(false);
    bool may_have_writer = true;
    if (const std::error_code error = find_writer(file, may_have_writer)) return error;
    read_events(true);
    if (!may_have_writer && !may_have_hidden_mapping_) continue;
    ++count_;
    was_opened_ = true;
  }
  return {};
}

void OtherWriters::read_events(bool has_reopened) {
  const uint64_t own_events = FAN_MODIFY | (has_reopened ? FAN_OPEN | FAN_CLOSE_WRITE : 0);
  std::array<char, 4096> events{};
  // Our own writes may go on meanwhile, so this stops once a read has emptied the queue.
  for (ssize_t bytes = events.size(); bytes > std::ssize(events) / 2;) {
    bytes = read((fanotify_ ? fanotify_ : inotify_).get(), events.data(), events.size());
    for (ssize_t at = 0; at < bytes;) {
      const Event event = (fanotify_ ? fanotify_event_at : inotify_event_at)(events.data() + at);
      at += static_cast<ssize_t>(event.bytes);
      const uint64_t others = event.may_be_own ? event.mask & ~own_events : event.mask;
      // An overflow of the queue counts as both.
      was_opened_ = was_opened_ || others != 0;
      // The kernel may report our own close under another id, but does so before it grants a lease.
      const bool has_writer_closed = !has_reopened && (others & FAN_CLOSE_WRITE) != 0;
      may_have_hidden_mapping_ = may_have_hidden_mapping_ || (hides_mappings_ && has_writer_closed);
      count_ += (others & ~uint64_t{FAN_OPEN}) != 0 ? 1 : 0;
    }
  }
}

}  // namespace epocharray
