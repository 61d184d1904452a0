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
/// That folder is locked until this call, or the end of the process.
void release_standalone_folder();

/// Tells the launcher why this worker is about to exit, so that it can name the first cause. Prints
/// it if there is no launcher.
void report_failure(const std::string& cause);

/// Without a launcher, only the process itself can turn an exit code of 0 into 1 after a failure.
/// Joining another job takes that back.
void deny_success();
bool is_success_denied();

/// The cause that a worker gives when it fails the job during the unwinding of an exception, whose
/// message can't be read at that time. Other workers may report this cause to their launcher before
/// the failed worker has caught the exception and reported the real one.
inline constexpr char kUnreadException[] = "its program threw an exception";

inline constexpr char kJoinedTwice[] =
    "a worker can join its job only once, and what came after the first program has not run. Use "
    "one `epocharray run` for each program";

/// Follows the cause of a job that fails between its last phase and its workers' exits.
inline constexpr char kEndIsUnfinished[] =
    "So the program's last output may be missing, and the first try's files may remain. Once you "
    "have removed those, --resume runs that part again";

/// A job that has passed its last barrier.
struct JobEnd {
  LastBarrier barrier;
  std::vector<std::string> hosts;  ///< Those of its members, by rank.
};

/// Hands the launcher a text that it prints last of all on its standard output, with no prefix: a
/// benchmark's JSON, say. A later one replaces it. Prints it if there is no launcher.
void report_result(const std::string& text);

/// Tells the launcher of a file that this process's code comes from (launcher/code_watch.h). If
/// the process has yet to join, a named module also becomes an input of its run.
void report_code(const std::string& file, const std::string& module_name = "");
/// Tells the launcher that a file which the command names is no input of the job.
void report_output(const std::string& file);
/// Tells the launcher the id of the run that this worker's job has begun or taken up.
void report_run(uint64_t run);
/// Asks the launcher to compare a named folder with that of the other hosts of `run`, before it
/// starts this worker again.
void ask_about_folder(uint64_t run, const std::string& name);
/// Tells the launcher that this process is about to join the job. From then on the process ends
/// when the launcher no longer listens to it, even if a script has put it in another process group.
/// Throws UsageError if the process has left the launcher's job already.
void report_joining();
/// Tells the launcher by which id the ledger knows this process (launcher/link/lease_holder.h).
void report_lease_holder(uint64_t process);
/// Tells the launcher that this worker has caught up with the job, and `Settings::job_began_at`.
void report_running(uint64_t job_began_at);
/// Tells the launcher that a sync has returned, as far as that is news to it.
void report_commit(bool is_of_phase);
/// Tells the launcher that this worker is about to enter the job's last barrier. A command that has
/// saved all of its work may give its `result` here, so that no later loss takes that.
void report_leaving(const std::string& result = "");
/// Tells the launcher that the job has passed that barrier. It comes before `report_left` or
/// `retire`.
void report_job_end(const JobEnd& end);
/// Tells the launcher that this worker has passed the job's last barrier, as a member. From then
/// on no worker is restarted alone. A worker that does not pass the barrier soon is a straggler: it
/// is stopped, and its exit does not fail the job.
void report_left();
/// Tells the launcher that the ledger has been out of reach for --unavailable-timeout. The launcher
/// then decides whether to give up. False if there is none.
bool report_no_ledger(const std::string& trouble);
/// Tells the launcher how a checkpoint has ended (launcher/link/checkpoint_requests.h).
void report_checkpoint(const std::string& news);
/// Tells the launcher the code that exit() was given, which a wrapper script may lose.
void report_exit(int code);

// These end the process with kExitRestartMe, so that a script around it does not go on as if
// the program had run.

/// The worker's disk has failed. Another process may fare better.
[[noreturn]] void exit_for_broken_disk(const std::string& cause);
/// The program must run again from its first line. The launcher starts it again, and does not count
/// that against --max-restarts. After `report_left`, all other workers start again too.
[[noreturn]] void exit_to_start_again(const std::string& why);
/// The worker was cut off, or came late, and the others have finished the program.
[[noreturn]] void retire();
/// The worker's host has been drained, and the others go on with the program.
[[noreturn]] void exit_as_drained();
/// The worker's named run has finished in an earlier job.
[[noreturn]] void exit_with_nothing_to_do();

/// This host can't do the job's work. Its launcher fails with `cause`, while the other hosts only
/// see it go.
[[noreturn]] void exit_as_unfit(const std::string& cause);

/// Hands the launcher a monitoring::Update, if there is one to hear it.
void report_update(const std::string& line);
/// Whether there is a launcher, and it has read every report. A launcher that is paused gets no
/// more updates, so that they never fill the pipe.
bool launcher_has_caught_up();

/// Exit codes that the launcher understands. Any other but 0 is the program's own failure, and ends
/// the job. A worker that dies of a signal is restarted.
constexpr int kExitRestartMe = 75;

// The launcher's side.

/// The variables, as NAME=VALUE, that give a worker its settings.
std::vector<std::string> worker_environment(const Settings& settings);
/// Sets them in this process, for a worker that changes its settings before it joins.
void replace_own_settings(const Settings& settings);

/// A worker writes its reports to this descriptor, each as a line of JSON.
constexpr int kReportDescriptor = 3;

struct Report {
  enum class Kind {
    code,
    output,
    run,
    joining,
    lease_holder,
    running,
    saved_phase,
    keeps_syncing,
    failure,
    result,
    no_ledger,
    leaving,
    job_end,
    left,
    retired,
    drained,
    nothing_to_do,
    rerun,
    exit,
    checkpoint,
    folder,
    update
  };
  Kind kind{};
  std::string text;
};
std::optional<Report> parse_report(std::string_view line);
std::optional<JobEnd> parse_job_end(std::string_view text);

}  // namespace epocharray
