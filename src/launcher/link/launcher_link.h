// How a launcher and its workers talk: settings go down in the environment, and reports come up
// through a pipe. The worker's side comes first.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/settings.h"

namespace epocharray {

/// The settings that the launcher passed, or nothing if there is no launcher.
std::optional<Settings> settings_from_launcher();

/// For a program that was started without a launcher: a job of one worker, in the folder that
/// EPOCHARRAY_DIR names or else ./epocharray-store, laid out as `epocharray run` would.
Settings standalone_settings();

/// Tells the launcher why this worker is about to exit, so that it can name the first cause. Prints
/// it if there is no launcher.
void report_failure(const std::string& cause);

/// The cause that a worker gives when it fails the job during the unwinding of an exception, whose
/// message can't be read at that time. Other workers may report this cause to their launcher before
/// the failed worker has caught the exception and reported the real one.
inline constexpr char kUnreadException[] = "its program threw an exception";

/// Hands the launcher a text that it prints last of all on its standard output, with no prefix: a
/// benchmark's JSON, say. A later one replaces it. Prints it if there is no launcher.
void report_result(const std::string& text);

/// Tells the launcher that this worker is about to enter the job's last barrier.
void report_leaving();
/// Tells the launcher that this worker has passed the job's last barrier. From then on no worker is
/// restarted. A worker that does not pass the barrier soon is a straggler: it is stopped, and its
/// exit does not fail the job.
void report_left();

/// Hands the launcher a monitoring::Update, if there is one to hear it.
void report_update(const std::string& line);
/// Whether there is a launcher, and it has read every report. A launcher that is paused gets no
/// more updates, so that they never fill the pipe.
bool launcher_has_caught_up();

/// Exit codes that the launcher understands. Any other but 0 is the program's own failure, and ends
/// the job. A worker that dies of a signal is restarted.
constexpr int kExitRestartMe = 75;  ///< Its disk failed: another process may fare better.

// The launcher's side.

/// The variables, as NAME=VALUE, that give a worker its settings.
std::vector<std::string> worker_environment(const Settings& settings);

/// A worker writes its reports to this descriptor, each as a line of JSON.
constexpr int kReportDescriptor = 3;

struct Report {
  enum class Kind { failure, result, leaving, left, update };
  Kind kind{};
  std::string text;
};
std::optional<Report> parse_report(std::string_view line);

}  // namespace epocharray
