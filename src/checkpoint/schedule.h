// What a worker knows of checkpoints from one generation to the next.
#pragma once

#include <deque>
#include <set>

#include "base/set_aside.h"
#include "checkpoint/changed_extents.h"
#include "checkpoint/news.h"
#include "checkpoint/own_files.h"
#include "checkpoint/staging.h"
#include "io/context.h"
#include "io/shared_folder.h"

namespace epocharray::checkpoint {

struct Seams {
  SharedFolder* folder = nullptr;  ///< That of --checkpoint, if any,
  SharedFolder* source = nullptr;  ///< and that of --from.
  std::function<void(const News&)> tell = [](const News&) {};
  std::function<int64_t()> unix_seconds = [] { return 0; };
  /// Gives the folder that a store has recorded.
  std::function<std::unique_ptr<SharedFolder>(const std::string& path)> folder_at;
  /// As in Head.
  std::string allocation;
  /// As in base/set_aside.h, for this worker's part of the stores that `run` has given up.
  std::function<Task<GivenUp>(uint64_t run)> look_at_given_up = [](uint64_t) -> Task<GivenUp> {
    co_return GivenUp::none;
  };
  std::function<Task<>(uint64_t run)> free_given_up;
};

/// Says when this worker wants a checkpoint. The job takes one when any worker does.
class Schedule {
 public:
  Schedule(Context& context, Seams seams);

  const Seams& seams() const { return seams_; }

  /// Asks for a checkpoint. A request may be repeated, also for a while after its answer.
  void ask(uint64_t request, bool stops);
  Part wishes() const;
  /// From here to `hear`, a checkpoint is under way.
  void note_begun(const Part& plan);
  /// At the start of a generation. Aborts could otherwise keep checkpoints from ending, unnoticed.
  void tell_if_interrupted();
  void hear(const News& news);
  /// Another worker has heard of the stop.
  void note_stop() { has_stopped_ = true; }
  bool has_stopped() const { return has_stopped_; }

  /// How often aborts have interrupted the tries at the next checkpoint.
  uint32_t interruptions() const { return interruptions_; }

  OwnFiles own_files;
  Staging staging;

  // The rest is used only by the root.

  /// The checkpoint that is being written, with only the files that it shares with earlier ones.
  Manifest manifest;
  /// If a later try may finish it: its first plan, whose `to_write` has all other extents.
  std::optional<Part> unfinished;

  /// Nothing unless this worker has been the root of every commit since it was made.
  std::optional<ChangedExtents> changed;
  /// Files of the folder's last checkpoint that have failed their check.
  std::set<std::string> damaged_files;
  /// Whether the job is known to run on the right commit (checkpoint/choice.h).
  bool has_chosen = false;
  /// The epoch of the checkpoint that it has tried to restore.
  std::optional<Epoch> restoring;
  /// Since when the job has lacked data, with no generation in between that could work.
  std::optional<Time> blocked_since;

 private:
  Context& context_;
  const Seams seams_;
  Time due_;
  std::map<uint64_t, bool> requests_;  // Whether each stops the job.
  std::deque<uint64_t> answered_;
  std::optional<News> if_interrupted_;
  uint32_t interruptions_ = 0;
  bool has_stopped_ = false;
};

}  // namespace epocharray::checkpoint
