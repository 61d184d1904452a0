// Runs one host's workers to the end of their job, and decides whether the job succeeded.
#pragma once

#include <deque>

#include "launcher/checkpoint_watch.h"
#include "launcher/code_watch.h"
#include "launcher/end_verdict.h"
#include "launcher/folder_watch.h"
#include "launcher/link/job_options.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/lease_holder.h"
#include "launcher/process.h"
#include "launcher/way_back.h"
#include "monitoring/display/monitor.h"

namespace epocharray {

struct WorkerStatus {
  Settings settings;
  pid_t pid = 0;  ///< 0 unless it is running.
  /// One for each process that has ended under this name, oldest first.
  std::vector<Exit> exits;
};

struct Outcome {
  /// 0 only if the job succeeded. Otherwise the first failed worker's code, or 128 plus a signal.
  int exit_code = 0;
  std::string cause;
  /// The last text that a worker gave to `report_result`.
  std::string result;
  std::vector<WorkerStatus> workers;
};

/// It goes by what the workers report, since a script around a program may lose its exit code.
///
/// - A worker that is killed, exits with kExitRestartMe, or vanishes from the job, is restarted.
///   If that happens a few times with no progress in between, the job goes on without it.
///   So it does if the program's code or inputs have changed since the launcher started.
/// - A worker that fails by itself fails the job. The rest get a moment to notice, and are stopped.
/// - Once a worker has left the job, those that don't follow soon are stragglers, and are stopped.
///   One that has left may take any time, and is only continued if it is paused.
/// - If a member of the last barrier is lost before it exits, all workers start again, and replay
///   the program (end_verdict.h). `verdict` has the other conditions of success.
///
/// Use it on the loop.
class Supervisor {
 public:
  /// Called before each start of a process, for settings that change while a job runs.
  using Refresh = std::function<void(Settings&)>;

  /// Gives the verdict on the tally of all hosts.
  using Judge = std::function<EndVerdict(const EndTally&)>;

  /// For a job on several hosts. A string that a call returns is a cause of failure.
  class RestOfJob {
   public:
    virtual ~RestOfJob() = default;
    /// Waits until the program has ended on all hosts. Only one of them calls `judge`.
    virtual Task<EndVerdict> agree_on_end(JobEnd end, EndTally own, Judge judge) = 0;
    /// Called again and again while a worker has lacked the ledger or its disk for too long.
    virtual Task<std::optional<std::string>> why_give_up(std::string trouble) = 0;
    /// Whether the other hosts say that the job is over, in this generation or a later one.
    virtual Task<bool> has_ended_since(uint64_t generation) = 0;
    /// Passes SIGUSR1 on through the ledger. False if that is out of reach.
    virtual Task<bool> ask_to_stop() = 0;
    /// Whether a host has done so since the last call. The first that is answered only looks.
    virtual Task<std::optional<bool>> is_asked_to_stop() = 0;
    /// Passes on what this host has written to named folders. False if the ledger is out of reach.
    virtual Task<bool> tell_own_entries(std::string entries) = 0;
    /// What all hosts have told so, or nothing.
    virtual Task<std::string> hear_own_entries() = 0;
  };

  /// `folder` is this host's. Throws UsageError if the host can't support so many workers.
  Supervisor(RealLoop& loop, const JobOptions& options, const std::filesystem::path& folder,
             std::vector<Settings> workers, Refresh refresh = nullptr);

  /// From now on, runs `check` several times a second, and before each start of a process. What it
  /// throws fails the job.
  void watch_folder(std::function<void()> check) { check_folder_ = std::move(check); }

  /// `caught_up` is called whenever a worker has got into a generation that works.
  void on_running(std::function<void()> caught_up) { caught_up_ = std::move(caught_up); }
  /// Returns when no worker is left and the verdict is known, and has printed the result by then.
  /// Await it once.
  Task<Outcome> run(RestOfJob* rest = nullptr);

  /// For a launcher that ends without `run`, so that its status tells why.
  void note_no_start(const Outcome& outcome);

  /// Ends the job because the launcher got this signal. A second call ends it at once.
  void stop(int signal);
  /// Kills the workers, which does not count as their loss, and returns once none is left. They
  /// start again with `resume`, unless the launcher has to `give_up`.
  Task<> suspend();
  void resume();
  /// As in WayBack.
  std::optional<checkpoint::Head> look_at_head();
  /// Leaves a store that is given up, while no worker runs. They then restore the checkpoint.
  void go_back();
  void give_up(std::string cause) { fail({loop_.now(), 1, std::move(cause)}); }
  /// Kills a machine's workers, and never restarts them.
  void abandon(const std::string& machine);
  /// The job goes on without this host. Its workers get a moment to end, and none is restarted.
  void note_drained();
  bool is_drained() const { return is_drained_; }
  std::vector<WorkerStatus> status() const;
  const monitoring::Monitor& monitor() const { return monitor_; }
  /// Whether the whole job is known to have ended, on other hosts too, in success or failure.
  bool job_is_over() const { return job_left_ || failure_; }
  /// Whether the job is under way here, and no worker here finds the ledger out of reach.
  bool is_at_work() const;
  bool lacks_ledger() const;
  bool is_in_working_generation() const;
  /// Whether a worker here has run in the job, or is entitled to and has asked to join.
  bool is_welcome() const;
  /// When the last worker of this host reached the last barrier. No host can have finished the job
  /// much earlier.
  std::optional<Time> last_seen_running() const { return last_seen_running_; }

 private:
  /// What a worker has told since it was last started.
  struct Heard {
    std::string last_error_line;
    std::string failure;
    Time failed_at;
    /// The process that has joined the job, if one has.
    pid_t program = 0;
    /// Its pidfd, if it is not the launcher's child.
    Descriptor detached_program{-1};
    std::optional<int> exit_code;
    bool saved_phase = false;
    bool keeps_syncing = false;
    bool left = false;
    bool has_finished = false;  ///< It has left the job, and then exited with 0.
    bool retired = false;
    bool wants_rerun = false;
    std::vector<std::pair<uint64_t, std::string>> asked_folders;  ///< Each with its run.
  };
  struct Worker : WorkerStatus {
    size_t index = 0;
    std::unique_ptr<Process> process;
    Heard heard;
    std::deque<LeaseHolder> lease_holders;  ///< Its latest processes.
    bool has_run = false;                   ///< Some process of this worker has ended.
    /// Both count from its last progress.
    int losses = 0;
    int restarts = 0;
    /// Since when its disk has been failing, and the latest epoch that it had seen by then.
    std::optional<Time> disk_failing_since;
    uint64_t disk_failed_in_epoch = 0;
    /// The launcher has stopped this worker, so its exit says nothing about the job.
    bool dismissed = false;
    /// The job goes on without this worker, and so does a replay of its end.
    bool is_given_up = false;
  };
  struct Failure {
    Time at;
    int exit_code = 0;
    std::string cause;
    std::string reported;  ///< What the worker gave as its cause, if it then exited by itself.
    std::string reporter;  ///< Its name, if it gave a cause.
  };

  /// Returns when no worker is left.
  Task<> run_workers();
  /// Fails the job unless the program has ended everywhere, or is to be replayed. True if it is.
  Task<bool> must_replay_end();
  Task<> ask_for_verdict(std::optional<EndVerdict>& verdict);
  void prepare_replay();
  Task<> keep_running(Worker& worker);
  void start(Worker& worker);
  Task<> keep_checking_folder();
  void on_report(Worker& worker, std::string_view line);
  /// Decides what an exit means. True if the worker should be started again.
  bool handle_exit(Worker& worker, const Exit& exit);
  static bool has_made_progress(const Heard& heard, const Exit& exit);
  bool may_restart(Worker& worker, const Exit& exit);
  void keep_out_if_code_changed(Worker& worker);
  void keep_out(Worker& worker, const std::filesystem::path& changed);
  /// Fails this launcher if a folder about which the worker has asked may not be the job's.
  Task<> compare_asked_folders(Worker& worker);
  using Comparison = std::function<FolderWatch::Unexplained(FolderWatch*)>;
  /// A change that no host of the job has made.
  Task<std::optional<std::filesystem::path>> find_foreign_change(Comparison compare);
  Task<> keep_telling_own_entries();
  void hear_of_checkpoint(const Worker& worker, const std::string& report);
  void act_on_checkpoints();
  void note_job_left();
  void consider_giving_up(std::string trouble, Time not_before);
  Task<> give_up_unless_job_goes_on(std::string trouble, Time not_before);
  /// How the program ended, given how the worker's process did, which may be a script around it.
  static Exit exit_of_program(const Heard& heard, Exit exit);
  /// Why the job has failed, or nothing if it has succeeded. For when no worker is left.
  std::optional<Failure> verdict() const;
  /// Leaves word of the outcome for later launches, here and elsewhere.
  void record(const Outcome& outcome) const;
  Failure failure_of(const Worker& worker, const Exit& exit) const;
  void fail(Failure failure);
  void dismiss(Worker& worker, int signal);
  Task<> fail_if_it_stays(Worker& worker);
  Task<> stop_all_after(Duration delay);
  /// For when a worker has left the job.
  Task<> see_workers_out();
  /// For when all workers here are paused, so that none will tell of the job's end.
  Task<> watch_for_end_elsewhere();
  Task<> pass_stops_between_hosts();
  void stop_stragglers();
  void continue_paused_workers();

  RealLoop& loop_;
  const JobOptions options_;
  const std::filesystem::path folder_;
  const Refresh refresh_;
  std::function<void()> check_folder_ = [] {};
  std::function<void()> caught_up_ = [] {};
  bool is_suspended_ = false;
  /// Of `is_suspended_`, of the job's state, or because a process has ended.
  Signal changed_{loop_};
  monitoring::Monitor monitor_;
  CheckpointWatch checkpoints_{loop_, options_.worker.checkpoint, folder_};
  WayBack way_back_;
  CodeWatch code_{options_};
  FolderWatch folders_{options_, folder_};
  std::deque<Worker> workers_;

  bool any_joined_ = false;
  uint64_t run_ = 0;  ///< Into which a worker has been let.
  bool job_left_ = false;
  bool is_drained_ = false;
  std::optional<Time> last_seen_running_;
  bool any_succeeded_ = false;
  RestOfJob* rest_ = nullptr;
  bool is_considering_ = false;
  std::optional<JobEnd> job_end_;
  int replays_ = 0;
  bool has_nothing_to_do_ = false;
  bool signalled_ = false;
  std::optional<Failure> failure_;
  /// The first worker that was lost. It becomes the job's cause of failure if no worker finishes.
  std::optional<Failure> first_loss_;
  /// The first that was lost after the last barrier.
  std::optional<Failure> loss_at_end_;
  std::string why_kept_out_;  ///< Of the last worker that would have run other code.
  std::string told_entries_;
  std::string result_;
  Scope timers_;
};

Outcome stopped_by(int signal, const JobOptions& options);
/// For a named run that has finished in an earlier job.
void announce_nothing_to_do(const JobOptions& options);
/// What the command makes of an exception.
Outcome outcome_of(const std::exception_ptr& error);

/// Calls `prepare`, for a launcher that has locked `folder` and has no Supervisor yet. If that
/// throws, the folder's status tells of it, and no longer of the job before.
void noting_refusal(const JobOptions& options, const std::filesystem::path& folder,
                    const std::function<void()>& prepare);
/// The same for the exception that is being handled, in a launcher that does not hold the lock. It
/// only replaces what a job has left there before `began`, and never throws.
void note_early_refusal(const JobOptions& options, const std::filesystem::path& folder,
                        std::chrono::system_clock::time_point began);

/// Prints the cause, if any, and returns the exit code.
int conclude(const Outcome& outcome);

}  // namespace epocharray
