// What a job is doing now. Workers tell their launcher, and launchers tell whoever asks.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string_view>

#include "base/margin.h"
#include "base/set_aside.h"
#include "monitoring/status/history.h"

namespace epocharray::monitoring {

/// From `computing` on, in the order in which a worker passes them in an epoch.
enum class Stage {
  starting,
  recovering,
  computing,
  draining,   ///< It has called the sync, and is sending its last writes.
  drained,    ///< It waits for the others.
  preparing,  ///< It is making the epoch durable on its disk.
  prepared,   ///< It waits for the commit.
  left,
  stopped,  ///< Its process has ended without leaving the job.
};
std::string name_of(Stage stage);

/// How far the whole run is, if its program says so (Job::set_progress).
struct RunProgress {
  std::string words;
  double fraction_done = 0;
  double seconds_left = -1;  ///< Negative until there is an estimate.
};

/// A machine that has been much slower than the others (cluster/health/slow_machines.h).
struct SickMachine {
  enum class State { relieved, out, recovered };

  std::string machine;
  std::string part;  ///< "link", "disk" or "processor".
  double slowdown = 0;
  State state = State::relieved;
  double seconds = 0;  ///< For how long it has been relieved in all.
};
/// What the job does about it, in words.
const char* treatment_of(const SickMachine& sick);
/// Those that have not recovered.
size_t count_slow(std::span<const SickMachine> machines);

/// A machine that workers wait for.
struct AwaitedMachine {
  std::string machine;
  std::string part;    ///< As in cluster/health/awaited.h.
  double seconds = 0;  ///< Of the longest wait.
  int workers = 0;     ///< How many have waited for it longer than for any other.
};

/// How long the job's average worker has waited for that part of that machine, in all.
struct TotalWait {
  std::string machine;
  std::string part;
  double seconds = 0;
};

struct WorkerState {
  std::string name;
  Stage stage = Stage::starting;
  double silent_s = 0;  ///< Since its launcher last heard from it.

  // The job, as this worker last saw it.
  int rank = -1;
  int members = 0;
  int machines = 0;
  int copies = 0;
  int derived_arrays = 0;             ///< Those have one copy, and don't count in `copies`.
  bool is_count_stale = false;        ///< The generation that counted `copies` is over.
  Margin survives = Margin::nothing;  ///< Once every block has its copies.
  uint64_t generation = 0;
  uint64_t epoch = 0;
  std::string phase;
  double phase_s = 0;   ///< Since its first part began, less what aborts have cost.
  std::string trouble;  ///< What it is recovering from, or what keeps the job from going on.
  bool repairing = false;
  bool awaits_repairs = false;  ///< Of any worker, on whatever host.
  /// What has left its oldest call unanswered for over a second. Its `workers` is 1, or else 0.
  AwaitedMachine awaited;
  /// What the whole job waits for. Empty also in a job that is too small to compare its machines,
  /// and while a silent machine holds up the news.
  std::vector<AwaitedMachine> awaited_by_job;
  std::vector<TotalWait> total_waits;  ///< The longest few, in order.
  double weight = 1;                   ///< Of its machine (rpc/weights.h).
  RunProgress run;
  std::vector<SickMachine> sick_machines;  ///< Those that are slow now come first.
  std::set<std::string> drained_machines;  ///< For good.

  /// For the present parallel loop: the items that this worker has finished, and its finished and
  /// remaining items together.
  uint64_t items_done = 0;
  uint64_t items = 0;

  uint64_t disk_quota_bytes = 0;
  /// Since its process started.
  Traffic traffic;
  std::map<std::string, uint64_t> counters;

  uint64_t disk_bytes() const;
};

/// What a worker sends its launcher.
struct Update {
  WorkerState state;
  History news;
};

/// How often a worker sends one: more rarely in a large job, all of whose workers may be on one
/// host.
std::chrono::milliseconds update_period(size_t workers_in_job);

struct CheckpointStatus {
  /// Empty if the job keeps no checkpoints.
  std::string folder;
  /// Of the last checkpoint. The time is 0 if there is none.
  uint64_t epoch = 0;
  double saved_unix_s = 0;
  uint64_t failures = 0;
  /// Empty unless the last attempt has failed.
  std::string error;
  bool has_stopped_job = false;
};

/// One launcher's view, or several put together.
struct Status {
  std::string program;
  double started_unix_s = 0;
  double seconds = 0;
  /// Once the launcher has ended.
  std::optional<int> exit_code;
  /// This host has left the job, so it does not know how that ends.
  bool is_drained = false;
  std::string outcome;
  /// The hosts keep both copies of each block on one disk or file server.
  bool shared_disk = false;
  CheckpointStatus checkpoint;

  std::vector<WorkerState> workers;
  std::vector<std::string> silent_hosts;  ///< Those that did not answer.
  /// Whoever is asked for the status looks these up, since they may be discarded at any time.
  std::vector<SetAsideFolder> set_aside;
  /// The hit rate and the rates of the last few seconds come from these.
  Traffic recent_traffic;
  double recent_s = 0;
  /// Of the whole job. Every launcher has it all, from when its own workers joined.
  History history;

  /// Merges in the view of another launcher of the same job.
  void add_host(Status other);
};

/// The state of the job as a whole, worked out from those of its workers.
struct Summary {
  explicit Summary(const Status& status);

  /// starting, running, syncing, recovering, finishing, succeeded, stopped or failed.
  std::string state;
  /// The worker with the latest generation and epoch. Facts about the whole job are taken from it.
  WorkerState foremost;
  int workers_seen = 0;  ///< How many members the totals below cover.
  bool repairing = false;
  /// If not, `foremost.copies` is 0: no copy is known to be within reach.
  bool are_copies_known = true;
  /// Of the phase with all its parts, if it has a parallel loop.
  std::optional<double> fraction_done;
  std::optional<double> seconds_left;
  uint64_t disk_bytes = 0;
  uint64_t disk_quota_bytes = 0;
  /// The workers that hold up a sync, or are silent and so will hold up the next, as indices into
  /// `workers`.
  std::vector<size_t> waiting_for;
  /// What those workers, or others, wait for in turn. The one with the most workers comes first.
  std::vector<AwaitedMachine> awaited;
};

/// Nothing if there was no read.
std::optional<double> hit_rate(const Traffic& traffic);
/// Whether it has missed several updates in a row.
bool is_silent(const WorkerState& worker);

/// Each is one line of JSON. That of a Status includes its Summary.
std::string to_line(const Update& update);
std::string to_line(const Status& status);
std::optional<Update> parse_update(std::string_view line);
std::optional<Status> parse_status(std::string_view line);

/// Where in its folder a launcher keeps its Status.
inline constexpr const char* kStatusFile = "status.json";
/// Whether something else than a launcher has written a file of that name.
bool has_foreign_status_file(const std::filesystem::path& folder);

}  // namespace epocharray::monitoring
