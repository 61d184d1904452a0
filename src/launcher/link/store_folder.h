// The layout of --dir on one host:
//
//     shape.json             which pretend machine each worker is on
//     launcher.growth        how many workers there were, while the further ones are on trial
//     status.json            what the latest job is doing, or how it ended
//     launcher.reserve       space for the ledger, should other programs fill the disk
//     launcher.inodes/       the same for inodes
//     ledger/                outside every machine, so that losing one never loses it
//     machine-2/worker-5/    one worker's data
#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "base/files.h"
#include "launcher/link/job_options.h"
#include "launcher/link/reserve.h"
#include "platform/disk/closed_on_fork.h"

namespace epocharray {

/// A folder that this launcher has to itself for as long as the object lives.
class StoreFolder {
 public:
  /// Makes it if need be. An empty path gives a temporary folder, which is removed in the end.
  /// Throws UsageError if other users could change it, if it has files of the user's that are named
  /// like a store's, if it is in use, and still is five seconds later, or if it links to another
  /// store's data. With a `host`, it is that host's folder in `dir`.
  explicit StoreFolder(const std::filesystem::path& dir, const std::string& host = "");
  StoreFolder(const StoreFolder&) = delete;
  StoreFolder& operator=(const StoreFolder&) = delete;
  ~StoreFolder();

  /// Absolute.
  const std::filesystem::path& path() const { return path_; }

  /// A digest of the path, and of where its file system is mounted. A disk that has been replaced
  /// is in the same place. A mistyped --dir is not, nor one whose disk is not mounted.
  uint32_t place() const;

  /// A value for Settings::launch.
  uint64_t new_launch() const;

  /// Returns each worker's machine. That is the shape stored in shape.json, grown to the numbers
  /// that the options ask for, and then stored again. If that file is missing or damaged, the
  /// workers' folders tell the shape. Throws UsageError if the options ask for
  /// fewer workers or machines than the store has, since some data would be missing.
  ///
  /// Further workers are on trial: the next job forgets them, unless one has blocks by then.
  std::vector<int> choose_shape(const JobOptions& options) const;
  /// Ends that trial, for a job that has succeeded.
  void keep_shape() const;

  /// Makes the folder, its lock and its shape again if someone has removed them, and adjusts the
  /// reserve. Throws UsageError if another job has taken the folder meanwhile.
  void restore_own_files() const;
  /// Whether the ledger is short of room, even after a draw on the reserve.
  bool is_disk_full() const { return reserve_->is_disk_full(); }

 private:
  void lock(std::chrono::seconds timeout) const;
  /// Nothing unless some workers are still on trial.
  std::optional<size_t> workers_before_trial() const;
  /// Those that exist, relative to `dir_`.
  std::vector<std::filesystem::path> workers_folders() const;

  bool temporary_;
  std::filesystem::path path_;
  std::filesystem::path dir_;  ///< Canonical, as `path_` is.
  std::string host_;
  std::filesystem::file_time_type opened_at_ = std::filesystem::file_time_type::clock::now();
  /// Both the folder and a file in it are locked. Cleaning scripts remove old files, and not every
  /// file system can lock a folder.
  mutable LockDescriptor folder_lock_;
  mutable LockDescriptor lock_;
  mutable std::string shape_text_;
  mutable std::optional<Reserve> reserve_;  ///< Once the folder is locked.
};

/// Detects that the ledger of a store on one host has been removed or replaced while a job runs.
/// The job must then end, since restarted workers would begin a new store, or go on from an old
/// copy of the ledger.
class LedgerWatch {
 public:
  explicit LedgerWatch(const std::filesystem::path& ledger_folder);
  /// Throws std::runtime_error if the ledger is not the one that an earlier call saw.
  void check();

 private:
  std::filesystem::path folder_;
  std::optional<std::string> identity_;
  std::optional<std::string> records_identity_;  ///< The first worker makes that folder.
};

/// Whether a launcher has the folder. It takes no lock, and so can't keep a job from starting.
bool is_in_use(const std::filesystem::path& folder);
bool has_had_a_launcher(const std::filesystem::path& folder);
/// Whether a store may make an entry of this name in its folder.
bool is_a_stores_name(const std::string& name);
bool holds_store(const std::filesystem::path& folder);
/// Throws UsageError if the folder is, or directly holds, one host's part of a store on several. A
/// job on one host would make a second store there, and so keep the first one's jobs out.
void check_is_for_one_host(const std::filesystem::path& folder);

/// Whether a worker has written anything in its folder, be it readable or not.
bool has_written_files(const std::filesystem::path& data_folder);
/// The same for any worker's folder directly in that of a host or a machine.
bool has_workers_data(const std::filesystem::path& folder);
/// 0 if there is none.
uintmax_t blocks_file_bytes(const std::filesystem::path& data_folder);

/// For a store that has neither a ledger nor a manifest, and so looks new. Throws UsageError if the
/// worker has blocks all the same. `store` is the store's folder, as the message should spell it.
void check_has_no_blocks(const Settings& worker, std::string_view store);

std::string machine_name(int machine);
std::filesystem::path ledger_folder_of(const std::filesystem::path& store);
std::filesystem::path data_folder_of(const std::filesystem::path& store,
                                     const std::string& worker_name);

/// For reading a store's files: no job can start there while the result lives. It writes nothing.
/// Throws UsageError if one is running.
Descriptor keep_jobs_out_of(const std::filesystem::path& store);

/// The settings of each worker of a job on one host.
std::vector<Settings> lay_out_workers(const StoreFolder& folder, const JobOptions& options);

}  // namespace epocharray
