// Collects the workers' updates in their launcher, and shows them: as progress on the terminal, in
// the status file, as metrics, and in the report at the end.
#pragma once

#include <deque>
#include <filesystem>
#include <mutex>
#include <thread>

#include "monitoring/status/monitor_options.h"
#include "monitoring/status/status.h"
#include "platform/https/http_server.h"

namespace epocharray::monitoring {

/// It only listens: nothing that it does or is asked reaches a worker. The terminal and the files
/// are written by a thread of its own, so that a slow disk never holds up the launcher. Use it on
/// the loop.
class Monitor {
 public:
  struct Job {
    std::string program;
    std::vector<std::string> workers;  ///< This host's.
    size_t workers_in_job = 0;
    std::filesystem::path folder;  ///< Where the status file goes.
    bool shared_disk = false;
    bool is_listed_first = false;
  };
  /// Throws UsageError if the metrics can't be served or the report can't be written.
  Monitor(RealLoop& loop, MonitorOptions options, Job job);
  ~Monitor();

  /// Takes an Update, as the line of JSON that a worker sent. `worker` is an index into
  /// Job::workers.
  void hear(size_t worker, std::string_view line);
  void note_exit(size_t worker);
  void note_checkpoints(const CheckpointStatus& checkpoint);
  /// Removes the bar, and writes the status file for the last time, and the report. Throws
  /// UsageError if the report can't be written, and the status then shows a failure.
  void finish(int exit_code, std::string outcome);
  void note_drained();

  Status status() const;
  /// As far as this host's first worker knows.
  bool is_sick(const std::string& machine) const;
  /// Going by the worker that has been in the latest generation.
  bool is_drained(const std::string& machine) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Contact {
    Clock::time_point heard_at;
    Traffic counted;  // How much of its present process's traffic is in `traffic_`.
  };

  void show();
  void stop_showing();
  void measure_rates();
  void show_progress(const Status& now);
  void save(const Status& now);
  bool owes_report(const Status& last) const;

  const MonitorOptions options_;
  const Job job_;
  const Clock::time_point started_ = Clock::now();
  std::filesystem::file_time_type old_report_at_;

  mutable std::mutex mutex_;  // Guards the next three.
  Status status_;
  std::vector<Contact> contacts_;  // For each of `status_.workers`.
  Traffic traffic_;                // Of all processes so far, so that it never falls.

  // Used only by `thread_`.
  std::deque<std::pair<Clock::time_point, Traffic>> samples_;
  double logged_at_s_ = 0;
  Clock::time_point saved_at_;
  bool has_warned_of_file_ = false;

  std::optional<HttpServer> metrics_;
  std::jthread thread_;
};

/// Writes the status of a launcher that ends before it has a Monitor, if it can.
void save_refusal(const Monitor::Job& job, int exit_code, std::string outcome);

/// What the launcher of `folder` last wrote there. Nothing if none has.
std::optional<Status> read_status_file(const std::filesystem::path& folder);

/// Throws UsageError.
void write_report(const std::filesystem::path& path, const Status& status,
                  std::string_view picture_png = {});

}  // namespace epocharray::monitoring
