// The heads of a folder of checkpoints, which name its one live store and its one run.
//
// They are numbered from 1, made only if their number is free, and never changed or pruned. The
// last one counts. A job adds an open head before it changes any data, and a closed one once a
// checkpoint has its last commit. So while the last head is closed, the last checkpoint has all
// that the run has saved. tests/model/heads.py has the argument.
//
// All tasks may throw the folder's std::system_error.
#pragma once

#include "checkpoint/format/series.h"

namespace epocharray::checkpoint {

struct Head {
  /// 0 if no job has used the folder.
  uint64_t number = 0;
  bool is_open = false;
  /// 0 if the folder does not tell.
  uint64_t store = 0;
  /// Where that store was when the head was made.
  uint64_t epoch = 0;
  /// The checkpoint at which a closed head's job has stopped.
  uint64_t sequence = 0;
  /// The run's name, words and `resume_digest`.
  wire::Command run;
  /// The run began again, after the checkpoints under earlier heads. See `has_begun_anew`.
  bool began_anew = false;
  /// Who made it: a launch, its host and --dir in words, and Slurm's allocation if there is one.
  uint64_t launch = 0;
  std::string holder;
  std::string allocation;
  /// The latest stores that --may-go-back has given up. Each head takes these from the one before.
  std::vector<uint64_t> given_up;
  /// Only in the closed head that gives the last of those up.
  struct Loss {
    uint64_t last_epoch = 0;             ///< As users count epochs.
    std::vector<std::string> survivors;  ///< The machines of the generation that has decided,
    uint32_t workers = 0;                ///< and how many workers they had.
  } loss;
  /// It has no file yet, and stands for what an older release has left in the folder.
  bool is_implied = false;

  bool has_given_up(uint64_t id) const { return std::ranges::count(given_up, id) != 0; }
  bool is_going_back() const { return !is_open && loss.workers != 0; }
};

/// A head that is damaged, or whose checkpoint is gone, counts as open.
Task<Head> read_last_head(SharedFolder& folder);
/// The same, for a folder that may be missing.
Task<Head> read_last_head_if_any(SharedFolder& folder);

/// Whether the run has begun again since `last`, which is the folder's last checkpoint, if any. A
/// resume must not take that checkpoint's run for it, nor that of --from.
bool has_begun_anew(const Head& head, const std::optional<Manifest>& last);

/// The head that follows `open` once its store has no commit beyond the checkpoint `last`.
Head closed_at(Head open, const Manifest& last);

/// The head that gives up the store of `open`, and with it all that is not in the checkpoint
/// `last`. It names a `random` store, which no disk has.
Head giving_up(const Head& open, const Manifest& last, uint64_t random);

/// Writes and syncs the head that is to follow `last`, under a name that means nothing. It first
/// gives `last` its file if that has none, and makes older releases refuse the folder.
Task<std::string> draft_head(SharedFolder& folder, Head last, Head next, uint64_t random);
/// Makes that draft the head after `last`, durably. False if another has taken the number.
Task<bool> add_head(SharedFolder& folder, const Head& last, std::string draft);

/// Whether a store whose last commit is `store` has all that the folder's run has saved.
bool is_live(const Head& head, const std::optional<Manifest>& last, const Manifest& store);
/// For the folder that a store has recorded, and its last head. Throws UsageError, which names the
/// way out, unless there is a head and the store is live.
Task<> check_is_live(SharedFolder& recorded, const Head& head, const Manifest& store);
/// The same for a folder that only an older release's status has named. That may be gone.
Task<> check_older_store_is_live(SharedFolder& named, const Manifest& store);

/// For the operator: why nothing is restored over this open head, and the option that allows it.
std::string why_head_is_open(const std::string& folder, const Head& head);
/// Likewise for a store that is not live, and for one whose folder has no head any more.
std::string why_outdated(const std::string& folder, const Head& head);
std::string why_folder_is_gone(const std::string& folder);

}  // namespace epocharray::checkpoint
