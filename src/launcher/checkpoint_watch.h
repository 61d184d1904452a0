// A launcher's part in checkpoints: it prepares the folders, passes SIGUSR1 on to its workers, and
// tells the operator what they report.
#pragma once

#include <boost/asio/signal_set.hpp>
#include <deque>
#include <filesystem>
#include <future>

#include "base/settings.h"
#include "checkpoint/news.h"
#include "monitoring/status/status.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

/// Keeps SIGUSR1 pending until this thread makes a CheckpointWatch, since opening a store takes a
/// while.
void hold_back_usr1();

/// A launcher's exit code once a checkpoint has stopped the job, and at no other time.
constexpr int kExitCheckpointed = 75;

/// Whether the job's named run has been taken further, or begun again, than this host may know.
bool has_run_to_finish_in_checkpoint(const Settings& worker);

/// Make, use and destroy it on the loop.
class CheckpointWatch {
 public:
  /// Throws if the folders of the settings can't be used.
  CheckpointWatch(RealLoop& loop, CheckpointSettings settings,
                  const std::filesystem::path& host_folder);
  ~CheckpointWatch();

  /// Fills in what a worker needs to know.
  void complete(Settings& worker) const;
  /// For a job that would repeat a finished run: says so in a head before its program starts, so
  /// that no resume on other disks takes that run for this one. Throws if the folder fails.
  void note_start(const Settings& worker);
  /// Takes that back, for a job that was refused before it had added a head of its own.
  void take_start_back() const;
  /// Takes a worker's report. All workers send the same.
  void hear(const std::string& report);
  /// Nothing unless a durable checkpoint has stopped the job.
  const std::optional<std::string>& why_stopped() const { return why_stopped_; }
  /// Nothing unless the checkpoint at the job's end has failed.
  std::optional<std::string> why_end_is_unsaved() const;
  /// Records in the folder that the program has succeeded on all workers.
  void mark_success() const;
  /// A job's ledger ends with it, so a host that is away at a stop learns of that from the folder.
  /// `worker` names the job by its ledger. A look never waits, and a later one takes its result.
  void mark_stop(const Settings& worker) const;
  void look_for_stop(const Settings& worker);
  const monitoring::CheckpointStatus& status() const { return status_; }

  /// As SIGUSR1 does. `who_got` begins the line in the log.
  void ask_to_stop(std::string_view who_got) const;
  /// The id of such a request that has had no answer, or 0.
  uint64_t open_request_to_stop() const;

 private:
  void prepare_folder(const std::filesystem::path& host_folder);
  void prepare_source(const std::filesystem::path& host_folder);

  CheckpointSettings settings_;
  uint32_t block_bytes_ = 0;  // Of the checkpoint that the job may restore.
  uint64_t head_of_start_ = 0;
  monitoring::CheckpointStatus status_;
  std::deque<uint64_t> attempts_heard_;
  std::optional<std::string> why_stopped_;
  checkpoint::News at_end_;
  std::future<bool> has_stop_mark_;
  boost::asio::signal_set signal_;
  Scope scope_;
};

}  // namespace epocharray
