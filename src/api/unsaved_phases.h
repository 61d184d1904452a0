// The phases of a job that only reads the store, such as an export. Such a job must not commit,
// since a commit would replace the store's last run. So its phases end in a barrier, and their
// results stay in the workers' memory, from where a restarted worker gets them to replay.
//
// A program acts on a phase's results, say by renaming a file. So a phase returns only after a
// second barrier, when every worker has those results. They are then lost only with all workers,
// and the program starts again from its first line.
#pragma once

#include "api/runtime.h"

namespace epocharray::detail {

/// For the thread that makes the collective calls. Those here throw if there is an abort.
class UnsavedPhases {
 public:
  /// `store` is the last commit. `run` is an id that no commit has.
  UnsavedPhases(Runtime& runtime, const Metadata& store, uint64_t run);

  /// What `Replay` reads in place of the last commit.
  const Metadata& metadata() const { return metadata_; }
  /// How many phases have ended.
  uint64_t count() const { return generations_.size(); }
  /// In which the last phase ended, or 0.
  uint64_t last_generation() const { return generations_.empty() ? 0 : generations_.back(); }

  /// Collective, once in each generation, before anything else. Gives every worker the latest
  /// phases that any has. Starts the program again if it has acted on a phase that is not among
  /// them.
  void agree(Generation generation, int rank);
  /// Collective. Ends a phase, and returns the results of all workers.
  wire::Outcome end_phase(wire::Outcome contribution);
  /// For a guest's first commit. It leaves out the catalogue, which is the store's and may be
  /// large.
  wire::UnsavedPhases to_save() const;
  /// Starts the program again if it has acted on a phase that is not among those of `generations`.
  void check_is_part_of(std::span<const uint64_t> generations) const;

 private:
  wire::UnsavedPhases encode() const;
  wire::Outcome meet(wire::Outcome mine);
  /// The least of the workers' values.
  int64_t least(int64_t value);
  void adopt(const wire::UnsavedPhases& latest);
  void confirm();

  Runtime& runtime_;
  uint64_t run_;
  Metadata metadata_;
  /// In which generation each phase ended. As with the terms of Raft's log, two lists of one length
  /// that end in the same generation are the same.
  std::vector<uint64_t> generations_;
  size_t confirmed_ = 0;  // So many of them may have reached the program.
  Generation agreed_in_{};
};

}  // namespace epocharray::detail
