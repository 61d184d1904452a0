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
/// A phase is known by its *ordinal*, which counts the saved phases before it. One that throws is
/// not saved and takes no ordinal, so those are counted too. Otherwise a worker that missed a
/// failure could take the program's next phase for the one that failed.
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
/// Only a program's collective calls change it, and those come from one thread.
class Replay {
 public:
  using OnChange = std::function<void(const Catalogue&)>;

  /// Begins at the program's first line. `on_change` is called whenever `catalogue` has changed.
  Replay(uint64_t run, const Metadata& metadata, OnChange on_change);

  // ---- Phases

  /// Passes the program's next phase if the run has saved it, and returns what its sync returned.
  /// Throws UsageError if another phase was saved there. Throws Overtaken if an open loop has saved
  /// a later state in its place: the program must then unwind to that loop.
  std::optional<wire::Outcome> skip_if_saved(std::string_view name, const Metadata& metadata);
  bool is_past_saved_phases(const Metadata& metadata) const;
  /// The program's next phase, as a sync compares it among the workers and saves it.
  wire::Step step(std::string_view name) const;
  /// Passes a sync, which need not be a phase's.
  void committed(const wire::Outcome& outcome);
  /// If `action` throws, the phase has failed.
  void count_failure_of(const std::function<void()>& action);

  // ---- The catalogue, as the program has reached it

  const Catalogue& catalogue() const { return catalogue_; }
  /// An edit of the running epoch.
  void edit(const wire::Edit& edit);
  /// The program sees this array at once, and each attempt at the next phase begins by making it.
  void defer(const wire::Edit& creation);
  const std::vector<wire::Edit>& deferred() const { return deferred_; }
  /// Forgets the edits of an aborted attempt.
  void roll_back();
  /// Goes straight to some commit's catalogue.
  void jump_to(const Catalogue& catalogue);

  // ---- Loops of phases (Job::loop)

  /// A loop saves its state in a phase of its own, on entry and after each iteration. That phase
  /// takes the place of all of the loop's earlier ones.
  struct Loop {
    std::string phase_name;
    uint64_t first_ordinal;

    /// Marks a worker's contribution to that phase.
    void mark(wire::Outcome& contribution) const;
  };

  /// Loops nest: `exit_loop` ends the latest.
  Loop enter_loop(std::string_view name);
  void exit_loop() { open_loops_.pop_back(); }
  /// Call it when any exception has left an iteration, since a program may have turned Overtaken
  /// into another. If this is the loop that was overtaken, it passes all phases up to the saved
  /// state, and returns the outcome of the phase that saved it.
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
  std::vector<wire::Edit> deferred_;
  std::vector<Loop> open_loops_;
  // The saved state of one of them, from when `skip_if_saved` finds it until that loop takes it.
  std::optional<wire::Outcome> overtaken_by_;
};

/// A change of the catalogue outside a phase is a small phase of this name.
std::string name_of(const wire::Edit& edit);
/// That name says nothing of sizes and types. Throws UsageError unless those were saved too.
void check_same_edit(const wire::Edit& edit, const wire::Step& saved);

}  // namespace epocharray
