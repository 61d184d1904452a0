#include "launcher/write_notifier.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#include <boost/asio/post.hpp>

#include <algorithm>
#include <climits>
#include <cstdio>
#include <future>

#include "base/threads.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

enum class Effect { opens, rewrites, truncates, makes, removes, renames };
constexpr int kNone = -1;
constexpr size_t kMaxListeners = 256;
/// What a system call does, and which of its arguments say to what.
struct Call {
  int number;
  Effect effect;
  int descriptor, path;
  int flags = kNone;  ///< Of a call that opens.
};

constexpr Call kCalls[] = {
    {SYS_openat, Effect::opens, 0, 1, 2},         {SYS_truncate, Effect::truncates, kNone, 0},
    {SYS_ftruncate, Effect::truncates, 0, kNone}, {SYS_mkdirat, Effect::makes, 0, 1},
    {SYS_mknodat, Effect::makes, 0, 1},           {SYS_linkat, Effect::makes, 2, 3},
    {SYS_symlinkat, Effect::makes, 1, 2},         {SYS_unlinkat, Effect::removes, 0, 1},
    {SYS_renameat, Effect::renames, 0, 1},        {SYS_renameat, Effect::renames, 2, 3},
    {SYS_renameat2, Effect::renames, 0, 1},       {SYS_renameat2, Effect::renames, 2, 3},
#ifdef SYS_open
    {SYS_open, Effect::opens, kNone, 0, 1},       {SYS_creat, Effect::rewrites, kNone, 0},
    {SYS_mkdir, Effect::makes, kNone, 0},         {SYS_mknod, Effect::makes, kNone, 0},
    {SYS_link, Effect::makes, kNone, 1},          {SYS_symlink, Effect::makes, kNone, 1},
    {SYS_unlink, Effect::removes, kNone, 0},      {SYS_rmdir, Effect::removes, kNone, 0},
    {SYS_rename, Effect::renames, kNone, 0},      {SYS_rename, Effect::renames, kNone, 1},
#endif
};

/// For the calling thread, and the processes that it starts.
Descriptor install_filter() {
  const auto load = [](size_t offset) {
    return sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, uint32_t(offset));
  };
  constexpr sock_filter kNotify = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF);
  constexpr sock_filter kAllow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  std::vector<sock_filter> steps{load(offsetof(seccomp_data, nr))};
  for (const Call& call : kCalls) {
    std::vector<sock_filter> own{kNotify};
    if (call.flags != kNone) {
      own = {load(offsetof(seccomp_data, args) + call.flags * sizeof(uint64_t)),
             BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, O_TRUNC | O_CREAT, 0, 1), kNotify, kAllow};
    }
    steps.push_back(
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, uint32_t(call.number), 0, uint8_t(own.size())));
    steps.insert(steps.end(), own.begin(), own.end());
  }
  steps.push_back(kAllow);
  const sock_fprog program{uint16_t(steps.size()), steps.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  // Before Linux 5.5 a listener can't let a call go on. A flag of 5.7 is the first to show that.
  constexpr unsigned kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW |
                              SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
  constexpr unsigned kWaitKillable = 1U << 5;  // From Linux 5.19. Fewer calls then get EINTR.
  for (const unsigned flags : {kFlags | kWaitKillable, kFlags}) {
    if (Descriptor calls(int(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program)));
        calls)
      return calls;
  }
  throw_errno("install", "a seccomp filter");
}

/// A path by which the launcher finds the file that the caller means.
fs::path path_of(const Call& call, const seccomp_notif& request) {
  const int descriptor =
      call.descriptor == kNone ? AT_FDCWD : int(request.data.args[call.descriptor]);
  const std::string start = descriptor == AT_FDCWD ? "cwd" : fmt::format("fd/{}", descriptor);
  if (call.path == kNone) return fmt::format("/proc/{}/{}", request.pid, start);
  std::array<char, PATH_MAX + 1> bytes{};
  const iovec here{bytes.data(), PATH_MAX};
  // NOLINTNEXTLINE(*-no-int-to-ptr): the kernel gives the caller's addresses as integers.
  const iovec there{reinterpret_cast<void*>(request.data.args[call.path]), PATH_MAX};
  if (process_vm_readv(pid_t(request.pid), &here, 1, &there, 1, 0) <= 0) return {};
  std::string path = bytes.data();
  while (path.ends_with('/')) path.pop_back();
  if (path.empty()) return {};
  return fmt::format("/proc/{}/{}/{}", request.pid, path[0] == '/' ? "root" : start, path);
}

fs::file_status entry_at(const fs::path& path) {
  std::error_code ignored;
  return fs::symlink_status(path, ignored);
}

bool can_remove(const fs::path& path, const seccomp_notif& request) {
  bool removes_folder =
      request.data.nr == SYS_unlinkat && (request.data.args[2] & AT_REMOVEDIR) != 0;
#ifdef SYS_rmdir
  removes_folder |= request.data.nr == SYS_rmdir;
#endif
  std::error_code ignored;
  const fs::file_status entry = entry_at(path);
  if (removes_folder) return is_directory(entry) && fs::is_empty(path, ignored);
  return fs::exists(entry) && !is_directory(entry);
}

bool can_rename(const seccomp_notif& request) {
  // Its source and its target are neighbours in kCalls.
  const Call* const ends = std::ranges::find(kCalls, request.data.nr, &Call::number);
  const fs::path source = path_of(ends[0], request), target = path_of(ends[1], request);
  const uint64_t flags = request.data.nr == SYS_renameat2 ? request.data.args[4] : 0;
  const fs::file_status old = entry_at(target);
  if (!fs::exists(entry_at(source))) return false;
  if ((flags & RENAME_EXCHANGE) != 0) return fs::exists(old);
  std::error_code ignored;
  if (!fs::exists(old)) return is_directory(target.parent_path(), ignored);
  return (flags & RENAME_NOREPLACE) == 0 && is_directory(old) == is_directory(entry_at(source)) &&
         (!is_directory(old) || fs::is_empty(target, ignored));
}

/// The call has not run yet. So leave out those that must fail, such as `mkdir` of an input.
void tell_of(const Call& call, const seccomp_notif& request, const WriteNotifier::OnWrite& tell,
             const WriteNotifier::OnAppend& on_append) {
  const fs::path path = path_of(call, request);
  struct stat file {
  }, folder{};
  const bool exists = stat(path.c_str(), &file) == 0;
  const uint64_t flags = call.flags == kNone ? O_CREAT | O_TRUNC : request.data.args[call.flags];
  bool changes_folder = true;
  const bool is_file = exists && S_ISREG(file.st_mode);
  switch (call.effect) {
    case Effect::opens:
    case Effect::rewrites:
      if (is_file && (flags & O_EXCL) == 0) {
        if ((flags & O_TRUNC) != 0) {
          tell({file.st_dev, file.st_ino}, "");
        } else if ((flags & O_APPEND) != 0) {
          on_append({file.st_dev, file.st_ino});
        }
      }
      changes_folder = !exists && (flags & O_CREAT) != 0;
      break;
    case Effect::truncates:
      if (is_file && request.data.args[1] == 0) tell({file.st_dev, file.st_ino}, "");
      changes_folder = false;
      break;
    case Effect::makes:
      changes_folder = !exists;
      break;
    case Effect::removes:
      changes_folder = can_remove(path, request);
      break;
    case Effect::renames:
      changes_folder = can_rename(request);
      break;
  }
  if (changes_folder && stat(path.parent_path().c_str(), &folder) == 0)
    tell({folder.st_dev, folder.st_ino}, path.filename());
}

template <class Result>
Result run_on(boost::asio::thread_pool& thread, const std::function<Result()>& work) {
  std::packaged_task<Result()> task(work);
  std::future<Result> result = task.get_future();
  boost::asio::post(thread, std::move(task));
  return result.get();
}

}  // namespace

WriteNotifier::WriteNotifier(OnWrite on_write, OnAppend on_append)
    : on_write_(std::move(on_write)),
      on_append_(std::move(on_append)),
      calls_(run_on<Descriptor>(spawner_, install_filter)),
      bell_(eventfd(0, EFD_CLOEXEC)) {
  if (!bell_) throw_errno("make", "an eventfd");
  const std::lock_guard lock(receiving_);
  add_listener();
}

WriteNotifier::~WriteNotifier() {
  eventfd_write(bell_.get(), 1);
  const std::lock_guard lock(receiving_);  // Nobody adds a listener after this.
}

pid_t WriteNotifier::watch(const std::function<pid_t()>& spawn) { return run_on(spawner_, spawn); }

void WriteNotifier::add_listener() {
  listeners_.push_back(start_thread([this] { listen(); }));
  ++idle_listeners_;
}

bool WriteNotifier::receive(seccomp_notif& request) {
  const std::lock_guard lock(receiving_);
  for (;;) {
    std::array<pollfd, 2> waits{{{bell_.get(), POLLIN}, {calls_.get(), POLLIN}}};
    poll(waits.data(), waits.size(), -1);
    if (waits[0].revents != 0) return false;
    request = {};
    // That fails if the caller has been killed.
    if (waits[1].revents != 0 && ioctl(calls_.get(), SECCOMP_IOCTL_NOTIF_RECV, &request) == 0)
      break;
  }
  if (--idle_listeners_ == 0 && listeners_.size() < kMaxListeners) add_listener();
  return true;
}

void WriteNotifier::listen() {
  for (seccomp_notif request{}; receive(request);) {
    for (const Call& call : kCalls) {
      if (call.number == request.data.nr) tell_of(call, request, on_write_, on_append_);
    }
    ++idle_listeners_;
    seccomp_notif_resp answer{.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    ioctl(calls_.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
  }
}

}  // namespace epocharray
