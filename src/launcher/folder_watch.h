// Tells what a run writes to the folders that its arguments name from what anybody else changes.
//
// An entry is the run's *own* only if a launcher has seen a process of the run make, empty, replace
// or remove it. All others must stay as the run's *listing* has them. The launcher keeps that
// listing, and a log of its host's own entries, in its folder and beside the checkpoints. It logs
// an entry before the process may go on, so that a crash loses none. A host without the listing is
// held to the digests of it that the others pass on among their own entries.
#pragma once

#include <deque>
#include <future>
#include <mutex>
#include <set>

#include "launcher/folder_listing.h"
#include "launcher/link/job_options.h"
#include "launcher/write_notifier.h"

namespace epocharray {

/// Thread-safe.
class FolderWatch {
 public:
  /// Lists the folders. `home` is the launcher's.
  FolderWatch(const JobOptions& options, const std::filesystem::path& home);
  FolderWatch(const FolderWatch&) = delete;
  FolderWatch& operator=(const FolderWatch&) = delete;
  ~FolderWatch();

  bool is_idle() const { return folders_.empty(); }
  /// Runs `spawn`. What the process that it starts, or a descendant, writes is the run's own.
  pid_t watch(const std::function<pid_t()>& spawn);
  /// The outcome of the last comparison, for a worker's settings.
  std::vector<FolderCheck> checks() const;
  /// For a job that has been let into `run`.
  void keep_note_of(uint64_t run);
  /// For a folder that turns out to be no input of the run.
  void ignore(const std::string& name);

  /// A text from which the job's other hosts learn this one's own entries, and the way to learn.
  std::string own_entries();
  void learn(const std::string& entries);
  /// Returns a change that no host is known to have made, among those that one look has found. A
  /// new look would never catch up with hosts that keep writing.
  using Unexplained = std::function<std::optional<std::filesystem::path>()>;
  /// For before any worker starts. Its result renews `checks`, and tells of the latest run. All of
  /// these calls may take long.
  Unexplained compare_with_runs();
  /// For a worker's restart.
  Unexplained compare_with_start();
  /// For a folder of `run` of which `checks` tells nothing. Its result adds that once it finds the
  /// folder as another host of the run has it.
  Unexplained compare_with_hosts(uint64_t run, const std::string& name);

 private:
  struct Earlier {
    uint64_t run = 0;
    NamedFolder::Listing listing;
    std::vector<NamedFolder::Change> changes;
    bool is_same = false;
  };
  struct Folder : NamedFolder {
    uint64_t place = 0;
    bool may_differ = false;
    std::vector<Earlier> earlier;  ///< The latest first.
    std::optional<Listing> at_start;
    uint64_t only_for_run = 0;  ///< If `at_start` had no room for that run's own entries.

    const Listing* listing_for(uint64_t run) const;
  };

  bool is_left_out(const std::filesystem::path& path) const;
  void add_folder(const std::string& path, const JobOptions& options);
  void list(Folder& folder);
  void read_logs(bool keeps_own);
  NamedFolder::IsOwn own_of(uint64_t run) const;
  std::optional<std::filesystem::path> first_foreign(
      const std::vector<NamedFolder::Change>& changes, uint64_t run) const;
  void note_write(WriteNotifier::Inode inode, const std::string& name);
  void note_append(WriteNotifier::Inode inode);
  // These four need the mutex.
  bool is_own(uint64_t key, uint64_t run) const;
  std::set<uint64_t> digests_of(const Folder& folder, uint64_t run) const;
  void log(const std::set<uint64_t>& keys);
  void save(const std::string& name, std::function<void(const std::filesystem::path&)> write);

  const bool takes_changes_;
  const std::string name_of_log_;
  std::vector<std::filesystem::path> places_of_notes_;  // The launcher's own is the first.
  size_t written_places_ = 0;                           // That of --from is only read.
  std::filesystem::path store_;
  std::set<std::filesystem::path> left_out_;  // The store, the checkpoints, the report and the log.
  std::deque<Folder> folders_;
  /// The entries of each `at_start`, with their paths within the folder.
  std::multimap<WriteNotifier::Inode, std::pair<const Folder*, std::filesystem::path>> by_inode_;
  std::deque<std::future<void>> syncs_;  // Only `saver_` uses them.

  mutable std::mutex mutex_;  // For the next eleven.
  std::vector<FolderCheck> checks_;
  std::set<std::string> ignored_;
  uint64_t run_ = 0;
  std::set<uint64_t> written_;  // The keys that this launcher has found to be own.
  std::set<uint64_t> own_;      // From the logs and from other hosts. Each is a key XOR its run.
  std::string logged_here_;
  std::string digests_;       // Of the listings, as entries.
  size_t digested_keys_ = 0;  // How many own keys were known when those were taken.
  bool has_seen_append_ = false;
  std::shared_future<void> last_save_, overdue_save_;

  std::optional<boost::asio::thread_pool> saver_;
  std::optional<WriteNotifier> notifier_;
};

}  // namespace epocharray
