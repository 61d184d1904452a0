// How much of the points may be written anew before their old copy has to go.
#pragma once

#include "dataflow/passes/layout.h"
#include "dataflow/passes/schedule.h"
#include "epocharray/job.hpp"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// How a pass whose items discard their own input keeps to its DiskBudget. Thread-safe.
struct Pace {
  Schedule schedule;
  std::function<std::uint64_t(std::uint64_t saved)> most_begun;  ///< For the Pass.
  /// Whether an item that ends now must discard its input. Once the rest of the output is sure to
  /// fit, the input is left to be dropped with its array, which costs less.
  std::function<bool(std::uint64_t item)> must_discard;
};

/// Keeps a pass that rewrites the points within three times their size on disk, both copies
/// counted. What blocks take there depends on how they compress, so it is measured. The output is
/// expected to take about what the input does.
class DiskBudget {
 public:
  /// What a pass finds on the disks, and what it adds.
  struct Rewrite {
    std::vector<RawArray> consumed;     ///< Rewritten, and discarded as the pass goes.
    std::vector<RawArray> kept = {};    ///< Rewritten, but kept until the pass ends.
    std::vector<RawArray> beside = {};  ///< Not rewritten. They only take up space.
    double added_bytes = 0;             ///< What the output gains for each point.
    /// What the `consumed` arrays may take for each point afterwards, however little they take now.
    std::int64_t grown_bytes = 0;
    /// Whether the pass may add far more than `added_bytes`. It is then given at least two phases,
    /// so that after the first it can give up writing the additions (the migrants).
    bool is_guess = false;
    /// Whether `may_derive_output` or `may_derive_from_input` will be asked.
    bool wants_to_derive = false;
    /// Whether `with_log` or `beside_logs` will be asked.
    bool wants_to_log = false;
  };

  /// Whether the points take so little disk beside each worker's own files, that saving some of it
  /// is not worth any extra sync.
  static bool are_negligible(const Layout& layout);

  /// Whether one copy of a load's runs fits beside two of their tree, if a copy takes `disk_share`
  /// of the points' size. The sort can discard little of such runs: only whole extents.
  static bool may_derive_runs(const Layout& layout, double disk_share);

  /// Collective: a small phase, unless the points are very few.
  DiskBudget(Job& job, const Layout& layout, const Rewrite& rewrite);

  /// Whether the input may stay until all of the output is written.
  bool has_room_for_both() const;
  /// Whether the output may refer to the input, which then stays for good. That takes less room if
  /// it needs only the positions, the float32 velocities and what the step fills.
  bool may_keep_input(bool changes_only_motion) const;
  /// Whether the input may stay beside one copy of the output. If a step is to follow, this allows
  /// for its output too, which gains `step_bytes` for each point.
  bool may_derive_output(std::optional<double> step_bytes) const;
  /// The same if the input need not stay. That step can discard only whole extents of the states,
  /// which is the share `discardable` of them.
  bool may_derive_from_input(std::optional<double> step_bytes, double discardable) const;
  /// The budget of the same step if its output gets one copy, beside a log of `log_bytes` for each
  /// point. Its input then stays, unless that is derived. Nothing if the disks have no room for
  /// this step and the log of the next.
  std::optional<DiskBudget> with_log(double log_bytes) const;
  /// The budget of the same step within what the user allows for logs. Nothing if that would leave
  /// less than `spare_bytes` for each point.
  std::optional<DiskBudget> beside_logs(double spare_bytes = 0) const;
  /// Whether a moderate number of phases keeps the pass within the budget.
  bool is_possible() const;
  /// For a pass that discards its input as it goes: the fewest phases that keep it within the
  /// budget, all of about the same size.
  Schedule schedule(std::uint64_t items) const;
  /// Threads idle at the end of each phase of a schedule. So this prefers a single one, whose saves
  /// free the space while the threads go on.
  Pace pace(std::uint64_t items, bool prefers_backwards = false) const;

 private:
  /// The share of the output that there is room for, beyond the share `done` that has been saved.
  double room_after(double done) const;
  /// The share of the pass that is done after each phase. The pass has `waves` items for each
  /// worker, and no phase gets more than `most` of them.
  std::vector<double> cut(double waves, double most) const;

  double least_phases_;
  double budget_;
  double narrow_budget_;
  double budget_with_logs_ = 0;
  std::uint64_t shards_;
  std::uint64_t workers_;
  bool is_negligible_;
  bool wants_to_derive_ = false;
  bool has_derived_input_ = false;
  bool frees_at_saves_ = false;
  // The disk space of one copy, as a share of the points' uncompressed size.
  double input_ = 0;
  double kept_ = 0;
  double output_ = 0;
  double most_changes_ = 1;  // What an output that refers to the input can take at worst.
  double added_ = 0;         // A part of the output.
};

}  // namespace epocharray::trees
