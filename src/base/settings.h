// What the launcher tells each worker, through its environment.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace epocharray {

/// Which run a job asks for. The ledger stores these numbers.
enum class Start : uint32_t {
  plain,           ///< A new one, unless this may be a host of an unfinished run that comes back.
  over,            ///< A new one, unless only some hosts of a job that began so are back.
  resume,          ///< The last one, if it is of the same command.
  resume_changed,  ///< The last one, whatever its command.
  visit,           ///< None: the job looks after the store, and leaves its last run as it is.
  named,  ///< That of its name, which is begun, taken up, or left alone if it has finished.
};

constexpr bool asks_to_resume(Start start) {
  return start == Start::resume || start == Start::resume_changed || start == Start::named;
}

/// What the workers run. It is the same on all hosts of a job.
struct Command {
  /// Of the words after `--`. A named run leaves wrappers out, and only the process that joins the
  /// job knows which words are its own. So for a user's program both digests are 0 until then.
  uint64_t digest = 0;
  /// That of --run, or empty.
  std::string name;
  /// Of the words that must be the same for --resume.
  uint64_t resume_digest = 0;
  /// For messages, and perhaps cut short.
  std::string words;
  /// It is one of epocharray's commands, such as `knn`.
  bool is_own = false;
};

/// Whether a folder that the command names is as a recent run has left it.
struct FolderCheck {
  uint64_t run = 0;
  std::string name;
  uint64_t place = 0;  ///< The same on the hosts that share the folder.
  bool is_same = false;
};

/// What the program may read besides its arguments, as digests by name. A host that joins a job,
/// and a job that resumes a run, must have the same. Without any variable, only files count.
struct Inputs {
  using Digests = std::map<std::string, uint32_t>;
  using Values = std::vector<std::pair<std::string, uint32_t>>;
  /// Real digests are odd.
  static constexpr uint32_t kMayDiffer = 0;
  static constexpr uint32_t kAbsent = UINT32_MAX - 1;
  /// Among `files`, for a folder that is not empty. It is compared by `folder_checks`.
  static constexpr uint32_t kFolder = 2;
  /// In a module's name among `files`, this follows what is compared, and precedes what is shown.
  static constexpr char kBeforePath = '\t';
  Digests variables;
  Digests files;
  /// Of those `files` whose digest there is only of their size and time: one of all their bytes,
  /// unless it is too large to read from a network. On a network, one of its inode and times too.
  Digests contents;
  Digests stamps;
  /// A named run's variables. A host that joins a job compares them only with its own earlier
  /// launches'. A resume must have those on which the run's first hosts agreed.
  Digests own_variables;
  std::vector<FolderCheck> folder_checks;
  /// The words of --may-differ.
  std::vector<std::string> may_differ;
  /// Of what is in the folders that the command names. Jobs write their logs and results there, so
  /// this counts only for late hosts, before a run's first commit.
  uint64_t folders = 0;
  /// What the command's earlier launches on this host had, and this one has not, as in a study's
  /// loop. The latest comes last.
  Values left_behind;
  /// If the launch before this one succeeded, the last generation of its job. Otherwise 0.
  uint64_t previous_job = 0;
};

/// What has become of a launch, as far as its own host knows. Files and messages hold these
/// numbers.
enum class Fate : uint32_t {
  unknown,
  cut_short,   ///< It did not exit with 0.
  succeeded,   ///< It did.
  superseded,  ///< Its command has since been started there in order to begin a new run.
  failed,      ///< Only up to release 0.3.0: it failed after the last barrier, perhaps alone.
};

struct EarlierLaunch {
  uint64_t launch = 0;
  Fate fate = Fate::unknown;
  /// As a value for --may-differ: the `own_variables` in which it differs from this launch.
  std::string other_variables;
};

/// The generation that has passed a job's last barrier, and how many members it had.
struct LastBarrier {
  uint64_t generation = 0;
  uint32_t ranks = 0;
};

struct CheckpointSettings {
  /// The shared folder in which the job keeps checkpoints. If empty, it keeps none.
  std::string folder;
  /// `--checkpoint none`: the store forgets the folder that it has recorded.
  bool leaves_folder = false;
  /// --abandon-store: the head whose job the operator knows to be dead, or 0.
  uint64_t abandoned_head = 0;
  /// --may-go-back: a job that has lost both copies of something goes on from its last checkpoint.
  bool may_go_back = false;
  /// Once it has: the run that this launcher's workers were in, and how many workers the job had.
  uint64_t run_going_back = 0;
  uint32_t surviving_workers = 0;
  /// From the end of one checkpoint to the start of the next.
  std::chrono::milliseconds interval = std::chrono::minutes(30);
  uint32_t keep = 2;
  /// Whether commits wait while a checkpoint is written.
  bool blocks_commits = false;
  /// CKPT or CKPT@EPOCH, as which a new store starts.
  std::string from;
  /// This host's folder, in which requests for a checkpoint appear.
  std::string request_folder;
};

struct Settings {
  /// Unique in the job, and the same for a replacement: "host/3".
  std::string name;
  /// Workers with the same machine name are expected to fail together.
  std::string machine;
  /// So are machines with the same rack. Empty for a machine that is a rack by itself.
  std::string rack;
  /// The rack is from the scheduler's topology, and the user has not asked for it (rpc/racks.h).
  bool is_rack_a_hint = false;
  /// Shared by all processes that one launcher starts, replacements included. See `launcher_id_of`.
  uint64_t launch = 0;
  Command command;
  Inputs inputs;
  /// A digest of the set of hosts in --hosts.
  uint64_t listed_hosts = 0;
  /// How many workers the whole job starts with, and this worker's index among them.
  uint32_t expected_workers = 1;
  uint32_t start_order = 0;
  /// How many workers this one's launcher starts.
  uint32_t workers_on_host = 1;
  /// How many machines the job was asked for. With more than one, it never commits on one alone.
  uint32_t expected_machines = 1;
  /// Tells builds of the program apart. The worker fills it in itself.
  uint32_t build = 0;
  /// The handle by which the machine's other workers find this worker's directory in shared memory.
  /// The worker fills it in itself.
  uint64_t shared_memory = 0;
  Start start = Start::plain;
  /// The user has not given --start-over, so the job may not replace another's unfinished run.
  bool spares_saved_run = false;
  /// The job gives up records on which the saved run may rest, so that the run can't go on.
  bool spoils_saved_run = false;
  /// The job commits nothing, whatever the store holds (api/unsaved_phases.h).
  bool only_reads = false;
  /// The job is a visit that drops arrays. Any other visit only rebuilds copies.
  bool drops_arrays = false;
  /// The job changes nothing but its own scratch, so it may be a guest of an unfinished run.
  bool is_search = false;
  /// No run begins if one of this command has made the last commit, and that is a later one.
  uint64_t ask_after_epoch = UINT64_MAX;
  /// The recent ones in this folder. Those of this command begin with the last that succeeded.
  std::vector<EarlierLaunch> earlier_launches;
  /// Whether the job's end waits until lost copies have been rebuilt, and fails if they can't be.
  /// If not, an epoch that changes no block also commits when there is no room for those copies.
  bool leaves_two_copies = true;
  /// For --rebuild-ledger: the epoch to go on from, although a damaged disk tells of a later one.
  /// Only the launcher uses it.
  std::optional<uint64_t> back_to_epoch;
  /// Likewise: go on although some extents have no copy on the listed hosts.
  bool allows_missing_data = false;
  CheckpointSettings checkpoint;

  /// This host's disk is known not to have been put back (ledger/record/quorum.h).
  bool is_marked = false;
  /// Tells its mark from the host's earlier ones (launcher/link/rollback_mark.h). 0 if unknown.
  uint32_t mark_series = 0;
  /// This host was a witness of the ledger's opening, or has caught up with it since.
  bool has_opening = false;
  /// Once a worker of this launch has run in the job: an epoch after which that job has made every
  /// commit. The launcher remembers it, since all workers start again if the ledger is lost.
  uint64_t job_began_at = UINT64_MAX;
  /// This worker's latest processes, by their ids in the ledger, that the launcher knows to have
  /// ended. No commit needs to wait for their leases.
  std::vector<uint64_t> ended_processes;
  /// Zeros, unless the job has passed this barrier, and all workers start again to replay its end.
  LastBarrier replayed_barrier;

  std::string data_folder;
  /// Only for the first worker of a host among several: see `StoreFolder::place`.
  uint32_t folder_place = 0;
  /// The operator has said that the hosts' data folders may all be on one disk or file server.
  bool shared_disk = false;
  /// The embedded ledger's folder, or else etcd's client URLs.
  std::string ledger_folder;
  std::vector<std::string> etcd_endpoints;
  /// This store's keys in etcd begin with it.
  std::string etcd_prefix;
  /// Its cluster id, or 0 for any.
  uint64_t etcd_cluster_id = 0;
  /// The URL at which this host's launcher lists that etcd's members.
  std::string launcher_url;

  /// The name under which peers reach this worker, and its port (0 picks a free one).
  std::string host = "127.0.0.1";
  uint16_t port = 0;
  /// The port of every host's launcher. It is 0 in a job on one host.
  uint16_t launcher_port = 0;
  std::string secret;
  bool tls = false;

  uint64_t cache_bytes = uint64_t{256} << 20;
  uint64_t disk_bytes = uint64_t{64} << 30;
  /// 0 means the store's own, or kDefaultBlockBytes for a new store.
  uint32_t block_bytes = 0;
  /// How long the manifest's log may grow before a checkpoint replaces it.
  uint64_t manifest_log_bytes = 256 << 10;
  /// Memory for claims, in addition to the share of a large cache that they get.
  uint64_t claim_bytes = 4 << 20;
  int threads = 1;
  /// How many cores this process may run on. The worker fills it in itself.
  int cores = 1;
  /// Whether hot blocks spread through other workers' caches. Off only for measuring that.
  bool hot_relief = true;
  /// Whether a machine's workers read each other's caches and files directly.
  bool machine_sharing = true;
  /// How fast a machine's workers together check their copies in the background. 0 turns that off.
  uint64_t scrub_bytes_per_s = 8 << 20;

  std::chrono::milliseconds failure_timeout{5'000};
  /// The user has given no --failure-timeout. It is then only an upper bound, and a job that
  /// answers promptly waits less (cluster/membership/machine_watch.h and lease_length.h).
  bool adapts_timeouts = false;
  /// How often a long loop saves its work. With 0, the cost of the saves decides.
  std::chrono::milliseconds save_interval{0};
  /// How long a starting job waits for all expected workers before it goes on without some.
  std::chrono::milliseconds start_timeout{60'000};
  /// How long to wait for lost data or a lost ledger before giving up with an error.
  std::chrono::milliseconds unavailable_timeout{120'000};
};

/// Whether the user has given --start-over. On one host, a start without it is Start::over too.
inline bool has_start_over(const Settings& settings) {
  return settings.start == Start::over && !settings.spares_saved_run;
}

/// The lower half of `Settings::launch` is random. The upper half is the *launcher id*, which
/// stands for the folder that the launcher has locked. So of all launches with one launcher id,
/// only the latest can still have workers.
constexpr uint32_t launcher_id_of(uint64_t launch) { return static_cast<uint32_t>(launch >> 32); }

/// How many threads serve a worker's sockets and disk. There is one for each of the program's
/// threads, as if those were separate workers. A small cache gets fewer, because it has too few
/// buffers to keep many busy.
constexpr size_t io_threads_for(const Settings& settings) {
  const size_t most = std::clamp<size_t>(settings.cache_bytes / (16 << 20), 1, 16);
  return std::clamp<size_t>(settings.threads, 1, most);
}

/// How many bounce buffers, of two huge pages each, carry blocks to and from the disk.
constexpr size_t bounce_areas_for(const Settings& settings) {
  return std::clamp<size_t>(settings.cache_bytes / (128 << 20), 1, io_threads_for(settings));
}

constexpr uint32_t kDefaultBlockBytes = 64 << 10;
constexpr uint32_t kMinBlockBytes = 4 << 10;
constexpr uint32_t kMaxBlockBytes = 4 << 20;
/// A cache must hold at least this many blocks.
constexpr uint32_t kMinCacheBlocks = 32;

}  // namespace epocharray
