// Where a program is in its run, and whether its next phase is run or skipped.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/metadata/metadata.h"

namespace epocharray {

/// A worker that is restarted, joins late or resumes a job runs the program from its first line.
/// Each phase that the run has saved is skipped, and the program gets the saved results. So during
/// a replay the program sees an older catalogue than the store's, and this class keeps that too.
///
/// A phase is known by its *ordinal*, which is the number of saved phases before it. A phase that
/// throws is not saved and takes no ordinal, so failed phases are counted separately. Otherwise a
/// worker that missed a failure could take the program's next phase for the one that failed. Such
/// a worker gets JobFailed in its place, as those did whose bodies had not thrown.
///
/// It does no I/O and never waits, so the public API and the simulator both drive it:
///
///   for (;;) {
///     recover;
///     if (skip_if_saved(name, metadata)) return;  // Also if an aborted sync did commit.
///     try { make the deferred() edits; run the body; committed(sync(step(name))); return; }
///     catch (abort) { roll_back(); }
///   }
///
/// Not thread-safe.
class Replay {
 public:
  using OnChange = std::function<void(const Catalogue&)>;

  /// Begins at the program's first line. `on_change` is called whenever `catalogue` has changed.
  Replay(uint64_t run, const Metadata& metadata, OnChange on_change);

  // ---- Phases

  /// If the run has saved the program's next phase, advances past that phase and returns what its
  /// sync returned. Throws UsageError if a different phase was saved at this position. Throws
  /// Overtaken if an enclosing loop has saved a later state in the phase's place: the program must
  /// then unwind to that loop. Throws JobFailed if the phase has failed in the run.
  std::optional<wire::Outcome> skip_if_saved(std::string_view name, const Metadata& metadata);
  /// What the run has saved at the program's position, if anything.
  std::optional<wire::Outcome> next_saved(const Metadata& metadata) const;
  /// Whether the run has had more failed phases before `saved` than the program so far.
  bool is_failure_due(const wire::Step& saved) const;
  bool is_past_saved_phases(const Metadata& metadata) const;
  /// Shows what has changed in the catalogue between the skipped phases and the next one. All
  /// workers so see such a change at the same point of the program. `skip_if_saved` calls it.
  void heed_changes_between_phases(const Metadata& metadata);
  /// Describes the program's next phase, in the form that a sync compares among the workers and
  /// saves.
  wire::Step step(std::string_view name) const;
  /// Advances past a committed sync, which need not be that of a phase.
  void committed(const wire::Outcome& outcome);
  /// Runs `action`. If it throws, this counts a failed phase and rethrows.
  void count_failure_of(const std::function<void()>& action);

  // ---- The catalogue, as the program has reached it

  const Catalogue& catalogue() const { return catalogue_; }
  /// An edit of the running epoch.
  void edit(const wire::Edit& edit);
  /// The program sees the change at once, and each attempt begins by making it, until one commits.
  void defer(const wire::Edit& change);
  const std::vector<wire::Edit>& deferred() const { return deferred_; }
  /// Takes the deferred edits out of the catalogue again.
  std::vector<wire::Edit> take_deferred();
  /// While the catalogue is frozen, it shows no change. Other threads then need not see the edits
  /// that were deferred vanish, and come back one by one.
  void freeze() { is_frozen_ = true; }
  void thaw();
  /// Forgets the edits of an aborted attempt.
  void roll_back();
  /// Replaces the catalogue by that of some commit.
  void jump_to(const Catalogue& catalogue);

  // ---- Loops of phases (Job::loop)

  /// A loop saves its state in a phase of its own, on entry and after each iteration. That phase
  /// takes the place of all of the loop's earlier ones.
  struct Loop {
    std::string phase_name;
    uint64_t first_ordinal;
    uint32_t failed_before;

    /// Marks a worker's contribution to the sync as that of the phase which saves this loop's
    /// state.
    void mark(wire::Outcome& contribution) const;
  };

  /// Loops nest: `exit_loop` ends the latest.
  Loop enter_loop(std::string_view name);
  void exit_loop() { open_loops_.pop_back(); }
  bool is_overtaken() const { return overtaken_by_.has_value(); }
  /// Call it whenever an exception leaves an iteration, since the program may have turned Overtaken
  /// into a different exception. If `loop` is the loop that was overtaken, this advances past all
  /// phases up to the saved state, and returns the outcome of the phase that saved that state.
  std::optional<wire::Outcome> skip_to_saved_state(const Loop& loop);

 private:
  void throw_if_overtaken(const wire::Outcome& saved);
  void check_is_next(std::string_view name, const wire::Step& saved) const;
  void pass_phases_through(uint64_t ordinal);

  uint64_t run_;
  OnChange on_change_;
  uint64_t ordinal_ = 0;
  uint32_t failures_ = 0;  // Since the last saved phase.
  Catalogue at_last_sync_;
  Catalogue catalogue_;
  bool is_frozen_ = false;
  std::vector<wire::Edit> deferred_;
  std::vector<Loop> open_loops_;
  // The saved state of an open loop, from when `skip_if_saved` finds it until that loop takes it.
  std::optional<wire::Outcome> overtaken_by_;
};

/// A change of the catalogue outside a phase is a small phase of this name.
std::string name_of(const wire::Edit& edit);
/// That name says nothing of sizes and types, so this compares the whole edit with the saved one.
/// Throws UsageError if they differ.
void check_same_edit(const wire::Edit& edit, const wire::Step& saved);

}  // namespace epocharray
