#include "launcher/process.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "epocharray/errors.hpp"
#include "platform/loop/awaitable.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Stream = boost::asio::posix::stream_descriptor;

/// A longer line is passed on in pieces.
constexpr size_t kMaxLineBytes = 1 << 20;
constexpr size_t kPipeBytes = 64 << 10;
/// Above the descriptors that a child is given, and those that shell scripts pick.
constexpr int kLifelineDescriptor = 19;
constexpr Duration kLongestWaitForServers = 10s;

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("make", "a pipe");
    // The descriptor moves to a high number, because the child's dup2 calls overwrite the low ones.
    const Descriptor low_read(ends[0]), low_write(ends[1]);
    read = Descriptor(fcntl(ends[0], F_DUPFD_CLOEXEC, kLifelineDescriptor + 1));
    write = Descriptor(fcntl(ends[1], F_DUPFD_CLOEXEC, kLifelineDescriptor + 1));
    if (!read || !write) throw_errno("make", "a pipe");
  }
  Descriptor read, write;
};

std::vector<std::string> environment_for(const Process::Plan& plan) {
  std::vector<std::string> variables = plan.environment;
  const size_t given = variables.size();
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, strcspn(*entry, "=") + 1);
    if (!plan.withheld_prefix.empty() && name.starts_with(plan.withheld_prefix)) continue;
    const auto sets_it = [&](const std::string& variable) { return variable.starts_with(name); };
    if (std::none_of(variables.begin(), variables.begin() + std::ptrdiff_t(given), sets_it)) {
      variables.emplace_back(*entry);
    }
  }
  return variables;
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

pid_t spawn(Process::Plan& plan, const std::vector<Pipe>& outputs, const Pipe& lifeline) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const Finally clean_up([&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  });
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  int number = STDOUT_FILENO;
  for (const Pipe& pipe : outputs) {
    posix_spawn_file_actions_adddup2(&actions, pipe.write.get(), number++);
  }
  posix_spawn_file_actions_adddup2(&actions, lifeline.read.get(), kLifelineDescriptor);
  if (!plan.folder.empty()) posix_spawn_file_actions_addchdir_np(&actions, plan.folder.c_str());

  sigset_t blocked, all;
  sigemptyset(&blocked);
  if (plan.blocks_usr1) sigaddset(&blocked, SIGUSR1);
  sigfillset(&all);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<std::string> environment = environment_for(plan);
  pid_t pid = 0;
  if (const int error =
          posix_spawnp(&pid, plan.command.front().c_str(), &actions, &attributes,
                       pointers_to(plan.command).data(), pointers_to(environment).data())) {
    throw UsageError(fmt::format("can't run {}: {}", plan.command.front(), strerror(error)));
  }
  return pid;
}

/// Makes the child's group die with the launcher, which holds the only write end of `lifeline`. The
/// kernel signals a pipe's owner when the last writer closes it. Here the owner is the child's
/// process group and the signal is SIGKILL, so grandchildren are killed too, which PR_SET_PDEATHSIG
/// would not do.
void arm(const Pipe& lifeline, pid_t group) {
  const int end = lifeline.read.get();
  EA_CHECK(fcntl(end, F_SETOWN, -group) == 0 && fcntl(end, F_SETSIG, SIGKILL) == 0 &&
           fcntl(end, F_SETFL, O_ASYNC) == 0);
}

/// The letter that `ps` shows for the process with this folder in /proc. 'Z' too if it is gone.
char state_of(const std::filesystem::path& process) {
  std::string status;
  std::getline(std::ifstream(process / "stat"), status);
  const size_t name_end = status.rfind(") ");
  return name_end == std::string::npos ? 'Z' : status[name_end + 2];
}

/// A process that a debugger holds has the state 't', and is left alone.
bool continue_tree(pid_t root) {
  const std::filesystem::path folder = fmt::format("/proc/{}", root);
  bool was_stopped = state_of(folder) == 'T' && kill(root, SIGCONT) == 0;
  std::error_code error;
  for (std::filesystem::directory_iterator each(folder / "task", error), end; !error && each != end;
       each.increment(error)) {
    std::ifstream children(each->path() / "children");
    for (pid_t child = 0; children >> child;) was_stopped |= continue_tree(child);
  }
  return was_stopped;
}

/// The command lines of the live processes in the group of `leader`, which has ended. That of a
/// process which is just starting or ending is empty.
std::vector<std::string> survivors_of(pid_t leader) {
  std::vector<std::string> commands;
  std::error_code error;
  for (std::filesystem::directory_iterator each("/proc", error), end; !error && each != end;
       each.increment(error)) {
    const auto pid = pid_t(strtol(each->path().filename().c_str(), nullptr, 10));
    if (pid <= 0 || pid == leader || getpgid(pid) != leader) continue;
    std::string command;
    std::getline(std::ifstream(each->path() / "cmdline"), command);
    if (state_of(each->path()) != 'Z') commands.push_back(command);
  }
  return commands;
}

/// Python's multiprocessing has servers that end only after the script has.
bool is_about_to_end(const std::string& command) {
  return command.empty() || absl::StrContains(command, "resource_tracker import main") ||
         absl::StrContains(command, "forkserver import main");
}

double seconds(const timeval& time) { return double(time.tv_sec) + double(time.tv_usec) / 1e6; }

}  // namespace

class Process::LineReader {
 public:
  LineReader(RealLoop& loop, Descriptor pipe, OnLine on_line)
      : stream_(loop.context(), pipe.release()), on_line_(std::move(on_line)) {
    stream_.non_blocking(true);
    scope_.spawn(follow(loop));
  }

  /// Passes on what the pipe still holds, without waiting for a writer that has escaped the group.
  void finish() {
    scope_.clear();
    read_some();
    if (!partial_.empty()) on_line_(std::exchange(partial_, {}));
  }

  bool has_read_nothing() const { return has_read_nothing_; }

  bool has_writer() {
    pollfd closed{.fd = stream_.native_handle()};
    return poll(&closed, 1, 0) == 0;
  }

 private:
  Task<> follow(RealLoop& loop) {
    do co_await ready(loop, stream_, Stream::wait_read);
    while (read_some());
  }

  /// False at the end of the stream.
  bool read_some() {
    std::array<char, kPipeBytes> bytes;
    const ssize_t count = read(stream_.native_handle(), bytes.data(), bytes.size());
    if (count <= 0) return count < 0 && (errno == EAGAIN || errno == EINTR);
    has_read_nothing_ = false;
    partial_.append(bytes.data(), count);
    size_t start = 0;
    for (size_t end; (end = partial_.find('\n', start)) != std::string::npos; start = end + 1) {
      on_line_(std::string_view(partial_).substr(start, end - start));
    }
    partial_.erase(0, start);
    if (partial_.size() >= kMaxLineBytes) on_line_(std::exchange(partial_, {}));
    return true;
  }

  Stream stream_;
  OnLine on_line_;
  std::string partial_;
  bool has_read_nothing_ = true;
  Scope scope_;
};

std::string Exit::describe() const {
  return signal != 0 ? fmt::format("was killed by signal {} ({})", signal, strsignal(signal))
                     : fmt::format("exited with code {}", code);
}

Process::Process(RealLoop& loop, Plan plan) : loop_(loop) {
  std::vector<Pipe> outputs(plan.outputs.size());
  Pipe lifeline;
  const auto start = [&] { return spawn(plan, outputs, lifeline); };
  pid_ = plan.spawner ? plan.spawner(start) : start();
  arm(lifeline, pid_);
  lifeline_ = std::move(lifeline.write);
  for (size_t i = 0; i < outputs.size(); ++i) {
    readers_.push_back(
        std::make_unique<LineReader>(loop, std::move(outputs[i].read), std::move(plan.outputs[i])));
  }
}

Process::~Process() {
  if (!reaped_) reap();
}

void Process::signal(int number) const {
  if (!reaped_) kill(-pid_, number);
}

bool Process::continue_if_stopped() const { return !reaped_ && continue_tree(pid_); }

Task<Exit> Process::wait() {
  if (const int handle = int(syscall(SYS_pidfd_open, pid_, 0)); handle >= 0) {
    Stream ended(loop_.context(), handle);
    co_await ready(loop_, ended, Stream::wait_read);
  }
  while (!has_ended()) co_await sleep(loop_, 100ms);  // Kernels before 5.3 have no pidfd.
  // Python's subprocess passes on only the standard outputs, and perhaps not even those.
  const bool is_silent = !readers_.empty() && readers_.back()->has_read_nothing();
  for (const auto deadline = loop_.now() + kLongestWaitForServers;
       is_silent && loop_.now() < deadline &&
       std::ranges::any_of(survivors_of(pid_), is_about_to_end);) {
    co_await sleep(loop_, 20ms);
  }
  const bool left_children = std::ranges::any_of(readers_, &LineReader::has_writer) ||
                             (is_silent && !survivors_of(pid_).empty());
  Exit exit = reap();
  exit.left_children = left_children;
  for (const auto& reader : readers_) reader->finish();
  co_return exit;
}

bool Process::has_ended() const {
  siginfo_t info{};
  return waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0;
}

Exit Process::reap() {
  signal(SIGKILL);  // Until the child is reaped, no other group can have its number.
  int status = 0;
  rusage usage{};
  while (wait4(pid_, &status, 0, &usage) < 0) EA_CHECK(errno == EINTR);
  reaped_ = true;
  return {.code = WIFEXITED(status) ? WEXITSTATUS(status) : 0,
          .signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0,
          .peak_rss_bytes = uint64_t(usage.ru_maxrss) << 10,
          .cpu_seconds = seconds(usage.ru_utime) + seconds(usage.ru_stime)};
}

std::string output_of(Process::Plan plan) {
  std::vector<Pipe> outputs(1);
  const Pipe lifeline;
  const pid_t pid = spawn(plan, outputs, lifeline);
  outputs[0].write = Descriptor();
  std::string text;
  std::array<char, 512> bytes;
  for (ssize_t count; (count = read(outputs[0].read.get(), bytes.data(), bytes.size())) > 0;) {
    text.append(bytes.data(), count);
  }
  waitpid(pid, nullptr, 0);
  return text;
}

void raise_descriptor_limit(uint64_t needed) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max >= needed) return;
  throw UsageError(fmt::format(
      "too few file descriptors: this job needs {} open files, and the limit (ulimit -Hn) is {}",
      needed, limit.rlim_max));
}

StopSignals::StopSignals(RealLoop& loop, std::function<void(int)> on_signal)
    : signals_(loop.context(), SIGTERM, SIGINT) {
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) signals_.add(SIGHUP);  // Under nohup it must stay ignored.
  scope_.spawn(listen_for(signals_, loop, std::move(on_signal)));
}

Task<> listen_for(boost::asio::signal_set& signals, RealLoop& loop,
                  std::function<void(int)> on_signal) {
  while (true) {
    Future<int> caught(loop);
    signals.async_wait([&loop, done = caught.callback()](const auto& cancelled, int number) {
      if (!cancelled) loop.enter([&] { done(number); });
    });
    on_signal(co_await caught.get());
  }
}

}  // namespace epocharray
