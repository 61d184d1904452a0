// Connects a worker's checkpoints to the real folders, and to its launcher.
#pragma once

#include <thread>

#include "checkpoint/schedule.h"
#include "platform/loop/real_loop.h"
#include "platform/loop/thread_pool.h"

namespace epocharray {

/// It starts no thread unless the job or its store has checkpoints. Destroy it off the loop, after
/// the Worker.
class CheckpointLink {
 public:
  CheckpointLink(RealLoop& loop, const Settings& settings);

  checkpoint::Seams seams();
  /// From now until `stop_requests`, looks for requests in the host's folder.
  void pass_requests_to(checkpoint::Schedule& schedule);
  void stop_requests() { ticker_ = {}; }

 private:
  std::unique_ptr<SharedFolder> folder_at(const std::string& path);
  Task<GivenUp> look_at_given_up(uint64_t run);
  Task<> free_given_up(uint64_t run);
  Task<> run_blocking(std::function<void()> call);

  RealLoop& loop_;
  const Settings& settings_;
  std::unique_ptr<SharedFolder> folder_;
  std::unique_ptr<SharedFolder> source_;
  std::optional<ThreadPool> threads_;
  std::optional<ThreadPool> reporter_;  // A folder that hangs must not keep the news of that back.
  std::jthread ticker_;
};

}  // namespace epocharray
