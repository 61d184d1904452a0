// The changes of the catalogue with which a program begins.
#pragma once

#include <deque>

#include "worker/replay.h"

namespace epocharray {

/// A program's *setup* is the arrays that it creates, resizes and drops before its first write,
/// contribution, phase, `sync` or `recover`. These edits are deferred (Replay::defer), because it
/// is not yet known what will commit them. A first phase makes each a small phase of its own. This
/// class deals with the other case, a program that calls `sync` itself:
///
/// - The setup commits with the first epoch. It lies before the program's loop, so the program will
///   not repeat it after a fault. It is therefore made again in each attempt.
/// - The run saves it. A replacement worker or a resumed job passes over those edits, and must
///   otherwise see the last commit. While it only repeats them, it sees the catalogue that the run
///   saw at that point. It *catches up* with the last commit after the last of them, or as soon as
///   it asks for anything that has changed since.
///
/// A program's first step may itself begin with edits, which then look like its setup. Where that
/// could give a wrong answer, the calls throw UsageError, or the sync is refused (`doubt`). Not
/// thread-safe.
class Setup {
 public:
  Setup(Replay& replay, const Metadata& metadata, uint64_t run, Epoch epoch);

  /// Whether the run had saved a setup, if only an empty one, when this worker joined.
  bool is_saved() const { return is_saved_; }
  /// The catalogue as the saved setup left it.
  const Catalogue& outcome() const { return outcome_; }
  /// Whether the program sees an earlier point of its setup, and not the last commit.
  bool is_behind() const { return !has_caught_up_ && !saved_.empty(); }
  void catch_up(const Metadata& metadata, Epoch epoch);
  /// The program has read an attribute or contents of the last commit, and so may know its step.
  void note_progress_seen() { knows_progress_ = true; }
  /// Catches up if the array's size is out of date.
  void before_telling_size(ArrayId id, const Metadata& metadata, Epoch epoch);

  /// Returns true if the edit must not be made. Either the run has saved it, or the run's setup had
  /// no such edit, and it could destroy what the steps have saved since.
  bool pass_over(const wire::Edit& edit, const Metadata& metadata, Epoch epoch);
  /// If the saved setup creates this array, and the program has caught up, passes over that
  /// creation and returns it. The array may have been resized or dropped since.
  std::optional<wire::Array> pass_over_creation(const wire::Array& wanted);

  /// The program's first step begins, without a `recover` before it.
  void end(const Metadata& metadata, Epoch epoch);
  /// The program's first call is `recover`, so no step has begun before it.
  /// Its edits of arrays that steps have changed since are then not made: those lines had nothing
  /// to do when the run began.
  void end_at_recover(const Metadata& metadata);
  /// Call it when the program has recovered from an abort. `will_be_retried` is false if the epoch
  /// was refused.
  void roll_back(const Metadata& metadata, Epoch epoch, bool will_be_retried);
  /// For an edit after the setup. Throws if it may be a repetition of one that the setup has kept.
  void check_is_not_repeated(const wire::Edit& edit) const;
  /// Why this worker can't vouch for the edits of the epoch, or an empty string. Only a worker that
  /// has seen the program go from one step to the next can tell a step's edits from the setup's.
  std::string doubt(const Metadata& metadata, Epoch epoch) const;

 private:
  void show_last_commit(const Metadata& metadata, Epoch epoch);
  bool was_resized_by_a_step(ArrayId id, const Metadata& metadata) const;
  bool was_changed_by_a_step(const wire::Edit& edit, const Metadata& metadata) const;
  void note_passed_over(const wire::Edit& edit, const Metadata& metadata);

  Replay& replay_;
  const Epoch joined_in_;
  const bool is_saved_;
  std::deque<wire::Edit> saved_;  // Those that the program has not come to yet.
  Catalogue outcome_;
  std::optional<wire::Edit> in_doubt_;  // It was passed over, but may have been meant for a step.
  std::optional<wire::Edit> may_follow_setup_;  // The same, unless a saved creation comes after it.
  // It was passed over. Only a worker that has seen a step begin knows whether steps repeat it.
  std::optional<wire::Edit> untested_;
  bool has_ended_at_step_ = false;
  bool has_caught_up_ = false;
  bool knows_progress_ = false;
  bool is_delimited_ = false;
  bool was_retried_ = false;
};

}  // namespace epocharray
