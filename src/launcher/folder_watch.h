// Tells what a run writes to the folders that its arguments name from what changes there while the
// run is stopped.
//
// An entry that a process of this host makes, changes or removes while the job runs is the run's
// *own*. The launcher keeps a *note* of the own entries, with a digest of all others. It writes the
// note at once, so that it outlasts a crash: into its folder, and beside the checkpoints.
#pragma once

#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "base/files.h"
#include "launcher/folder_listing.h"
#include "launcher/link/job_options.h"

namespace epocharray {

class FolderWatch {
 public:
  /// Lists the folders, and compares them with the notes of recent runs. `home` is the launcher's.
  FolderWatch(const JobOptions& options, const std::filesystem::path& home);
  FolderWatch(const FolderWatch&) = delete;
  FolderWatch& operator=(const FolderWatch&) = delete;
  ~FolderWatch();

  /// The outcome of that comparison, for a worker's settings.
  std::vector<FolderCheck> checks() const;
  /// For a job that has been let into `run`. From now on the note of that run is kept current.
  void keep_note_of(uint64_t run);

  struct Note {
    uint64_t digest = 0;
    FolderListing::Keys own;
  };
  using Notes = std::map<std::string, Note>;  ///< By the folder's name.

 private:
  struct Folder {
    std::string name;
    std::filesystem::path path;
    uint64_t place = 0;
    FolderListing at_start;
    FolderListing::Keys own;
    bool has_news = false;   ///< Since it was last listed.
    bool is_watched = true;  ///< False if the kernel has refused that. It is then polled.
  };

  bool is_left_out(const std::filesystem::path& path) const;
  FolderListing list(const std::filesystem::path& path) const;
  void add_folder(const std::string& path, const JobOptions& options);
  void run();
  bool read_events();
  bool list_again();
  void save(uint64_t run);

  std::vector<std::filesystem::path> places_of_notes_;  // Those to which it writes.
  std::filesystem::path store_;
  std::set<std::filesystem::path> left_out_;      // The store, the checkpoints and the log.
  std::multimap<uint64_t, Notes> earlier_notes_;  // By run.
  std::deque<Folder> folders_;
  Descriptor events_;
  /// By inotify's number: a folder, and a path within it.
  std::multimap<int, std::pair<Folder*, std::filesystem::path>> watched_;
  std::deque<std::future<void>> syncs_;

  mutable std::mutex mutex_;  // For these three. Otherwise only the thread changes anything.
  std::vector<FolderCheck> checks_;
  uint64_t run_ = 0;
  bool is_ending_ = false;
  Descriptor bell_;
  std::jthread thread_;
};

}  // namespace epocharray
