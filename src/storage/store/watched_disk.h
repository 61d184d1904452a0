#pragma once

#include <list>
#include <optional>
#include <string>

#include "base/counters.h"
#include "io/disk_meter.h"
#include "io/task.h"
#include "storage/store/files.h"

namespace epocharray::store {

/// Wraps a Disk for coroutines, and detects hangs. Once the disk has failed or hung, every wait
/// here throws DiskFailure, and nothing more is sent to it: after a failed fsync, a later fsync
/// that succeeds proves nothing.
class WatchedDisk {
 public:
  /// A `hang_timeout` of zero waits for ever. `counters` may be null.
  WatchedDisk(Loop& loop, Disk& disk, std::string worker_name, Duration hang_timeout,
              Counters* counters);

  /// Returns the files' sizes.
  Task<std::vector<uint64_t>> open();
  /// As in Disk. `on_moved` is told the old files' path, even if the disk then fails.
  Task<> set_aside(uint64_t epoch, const std::function<void(const std::string&)>& on_moved);
  /// Starts at once. `ended` runs when the disk is done with the request, even if the task was
  /// cancelled.
  Task<std::error_code> attempt(DiskRequest request, std::function<void()> ended = nullptr);
  /// False if the file system is full. Any other error fails the disk.
  Task<bool> take_space(DiskRequest request, std::function<void()> ended = nullptr);
  /// Any error fails the disk.
  Task<> require(DiskRequest request, std::function<void()> ended = nullptr);
  /// For a read that a decision depends on. It is tried a few times.
  Task<std::error_code> read_patiently(DiskRequest request);
  /// Likewise, but an error that lasts fails the disk.
  Task<> read_or_fail(DiskRequest request);
  Task<> sync(FileId file) { return require({DiskRequest::Kind::sync, file}); }
  Task<> truncate(FileId file, uint64_t bytes) {
    return require({DiskRequest::Kind::truncate, file, bytes});
  }

  /// Fails the disk if a file was removed or replaced, or is shorter than our requests have made
  /// it.
  Task<Disk::Examined> examine();
  Task<std::vector<Disk::Hole>> find_holes(FileId file);
  /// How many requests that may change the blocks file's allocated size have ended.
  uint64_t changes_of_blocks_file() const { return changes_of_blocks_file_; }
  DiskMeter& meter() { return meter_; }
  /// Fails the disk, and throws.
  void fail_for_damage(FileId file, std::string_view what);

  void fail(std::string_view what);
  void throw_if_failed() const;
  /// `action` is called once if the disk fails. It can wake tasks that depend on the disk without
  /// waiting here.
  void on_failure(std::function<void(const std::string& why)> action) {
    on_failure_ = std::move(action);
  }

 private:
  struct Operation {
    explicit Operation(Loop& loop) : finished(loop) {}
    Signal finished;
    std::optional<std::error_code> result;
    std::optional<DiskMeter::Work> work;
  };
  using Callback = std::function<void(std::error_code)>;

  /// Returns a new operation, and the callback that ends it. The callback may outlive this object.
  std::pair<std::shared_ptr<Operation>, Callback> begin(std::function<void()> ended,
                                                        bool changes_blocks_file = false);
  /// Wraps a request's callback, so that `lengths_` follows what the request does to its file.
  Callback track_length(const DiskRequest& request, Callback done);
  Task<std::error_code> result_of(std::shared_ptr<Operation> operation);
  void watch();
  void check_progress(Time too_late);

  Loop& loop_;
  Disk& disk_;
  std::string worker_name_;
  Duration hang_timeout_;
  Counters* counters_;
  DiskMeter meter_{loop_};
  std::list<std::shared_ptr<Operation>, RecyclingAllocator<std::shared_ptr<Operation>>> under_way_;
  std::shared_ptr<void> alive_ = std::make_shared<char>();
  /// A lower bound on each file's length. `examine` compares `truncations_` before and after, to
  /// learn whether one of this store's own truncations overlapped it.
  std::array<uint64_t, kAllFileNames.size()> lengths_{};
  uint64_t truncations_ = 0;
  uint64_t changes_of_blocks_file_ = 0;
  std::unique_ptr<Pending> watchdog_;
  int idle_checks_ = 0;
  std::string failure_;
  std::function<void(const std::string&)> on_failure_;
};

}  // namespace epocharray::store
