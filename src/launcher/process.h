// A child process that can't outlive its launcher.
#pragma once

#include <sys/types.h>
#include <boost/asio/signal_set.hpp>

#include <string>
#include <vector>

#include "base/files.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

struct Exit {
  int code = 0;
  int signal = 0;  ///< Not 0 if that is what ended it.
  /// Whether a process that it had started was still running, with one of its outputs open. If it
  /// wrote nothing to its last output, any process of its group counts.
  bool left_children = false;
  /// As the kernel counted them.
  uint64_t peak_rss_bytes = 0;
  double cpu_seconds = 0;

  bool ok() const { return code == 0 && signal == 0; }
  /// "exited with code 3"
  std::string describe() const;
};

/// The child leads a process group of its own. The whole group is killed when the child ends, when
/// this object is destroyed, and when the launcher dies, even of SIGKILL. Use it on the loop, from
/// a thread that outlives it.
class Process {
 public:
  using OnLine = std::function<void(std::string_view)>;
  struct Plan {
    std::vector<std::string> command;
    /// NAME=VALUE, on top of the launcher's own.
    std::vector<std::string> environment;
    /// One for each of the child's descriptors from 1 upward. Its standard input is empty.
    std::vector<OnLine> outputs;
    /// Its working folder. If empty, the launcher's.
    std::string folder;
    /// The launcher's variables whose names begin with this, if it is not empty, are not passed on.
    std::string withheld_prefix;
    /// SIGUSR1 is meant for the launcher, but Slurm sends it to every process of a step.
    bool blocks_usr1 = false;
    /// If set, it is given the call that starts the child, and may make that on another thread.
    std::function<pid_t(const std::function<pid_t()>&)> spawner;
  };
  /// How many of the launcher's file descriptors a worker takes.
  static constexpr int kDescriptorsEach = 5;

  /// Throws UsageError if the program can't be run.
  Process(RealLoop& loop, Plan plan);
  ~Process();

  pid_t pid() const { return pid_; }
  /// To the whole group.
  void signal(int number) const;
  /// Continues the child and its descendants, if a signal has stopped them. Returns whether one
  /// had.
  bool continue_if_stopped() const;
  /// Returns after the last of its output has been passed on. Await it once.
  Task<Exit> wait();

 private:
  class LineReader;
  bool has_ended() const;
  Exit reap();

  RealLoop& loop_;
  pid_t pid_ = 0;
  bool reaped_ = false;
  Descriptor lifeline_;
  std::vector<std::unique_ptr<LineReader>> readers_;
};

/// Runs a short command to its end, and returns its standard output. It blocks.
std::string output_of(Process::Plan plan);

/// Lifts the limit on open files as far as it goes, for children too. Throws UsageError if that is
/// still less than `needed`.
void raise_descriptor_limit(uint64_t needed);

/// Calls `on_signal` on the loop, whenever one of the signals comes.
Task<> listen_for(boost::asio::signal_set& signals, RealLoop& loop,
                  std::function<void(int)> on_signal);

/// While it lives, SIGTERM, SIGINT and SIGHUP call `on_signal` on the loop instead of ending the
/// process. Make and destroy it on the loop.
class StopSignals {
 public:
  StopSignals(RealLoop& loop, std::function<void(int)> on_signal);

 private:
  boost::asio::signal_set signals_;
  Scope scope_;
};

}  // namespace epocharray
