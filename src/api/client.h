// What stands behind a Job: it runs the program's phases, syncs and recoveries.
#pragma once

#include "api/accumulators.h"
#include "api/array_handles.h"
#include "api/contribution.h"
#include "api/rules.h"
#include "api/runtime.h"
#include "epocharray/job.hpp"
#include "worker/replay.h"

namespace epocharray::detail {

/// It lives in the program's threads, and reaches the Worker through its Runtime. The calls that
/// are collective in the public API come from one thread; any may make the rest.
class Client {
 public:
  /// Returns once the job runs.
  Client(Settings settings, std::function<bool()> interrupted);

  Runtime& runtime() { return runtime_; }
  Rules& rules() { return rules_; }
  /// As the program has reached it. In a replay that is behind the store's.
  const Catalogue& catalogue();
  ArrayHandles& handles() { return handles_; }
  const Worker::RankInfo& rank_info();
  uint32_t block_bytes() const { return block_bytes_; }
  Cache& cache() { return cache_; }
  uint64_t pinnable_bytes() const { return cache_.frames() * block_bytes_; }
  Accumulators& accumulators() { return accumulators_; }
  /// Throws UsageError between phases.
  Contribution& contribution();
  /// Until this is called with null, what the calling thread contributes goes there instead.
  static void hold_contributions_in(Contribution* held);

  /// Whether any prefetch of this epoch has asked for only a part of a block. If none has, `cached`
  /// needs no lock.
  bool has_prefetched_parts() const {
    return has_prefetched_parts_.load(std::memory_order_relaxed);
  }
  void note_prefetched_part() { has_prefetched_parts_.store(true, std::memory_order_relaxed); }

  /// For the hit path. If false, the slow path finds out why.
  bool allows_hits() const { return !rules_.is_between_phases() && runtime_.gate().is_open(); }

  /// These five are as in Job.
  Results phase(std::string_view name, const std::function<void(Phase&)>& body);
  void loop(std::string_view name, const PhaseLoop& loop);
  Results sync();
  void recover();
  void leave();
  /// Within a phase's body: commits the phase, and makes the rest of the body the next one, which
  /// has the same name. An abort after this runs the whole body again, as that next phase.
  Results save_phase(std::string_view name, Reads reads);
  /// Ends the job for everyone. `message` is used if no phase has failed.
  void fail_job(const std::string& message);

  /// Makes the edit in the running epoch, or as a small phase of its own.
  void edit(const wire::Edit& edit);
  /// The same; but between phases, it leaves the edit to the next one.
  void defer(const wire::Edit& creation);
  /// Runs `action`, and again after an abort, if the program has nothing to lose by that.
  void retry_between_phases(const std::function<void()>& action);

 private:
  using Style = Rules::Style;
  /// Does a phase's work once, and returns what it contributes to the sync.
  using Body = std::function<wire::Outcome()>;

  void choose(Style style, std::string_view call);
  void note_attempt(std::string_view phase);
  wire::Outcome run_phase(std::string_view name, const Body& body);
  std::optional<wire::Outcome> skip_if_saved(std::string_view name);
  std::string iterate(const Replay::Loop& open, const PhaseLoop& loop, bool is_entry);
  std::optional<wire::Outcome> try_phase(std::string_view name, const Body& body);
  bool abort_for_current_exception(std::string_view phase);
  wire::Outcome commit_phase(std::string_view name, wire::Outcome contribution,
                             Reads reads = Reads::stop);
  wire::Outcome commit(wire::Outcome contribution, Reads reads = Reads::stop);
  void catch_up_if_replayed();
  void edit_now(const wire::Edit& edit);

  Runtime runtime_;
  Worker::RankInfo rank_info_;
  const uint32_t block_bytes_;
  Cache& cache_;
  ArrayHandles handles_;
  Replay replay_;
  Contribution contribution_;
  Accumulators accumulators_;
  Rules rules_;
  std::atomic<bool> has_prefetched_parts_ = false;
  std::optional<Cause> failure_;  // Why the latest phase failed, if it did.
};

/// Throws UsageError if this thread is running an item of a for_each. `call` is collective.
void check_not_in_loop(std::string_view call);

}  // namespace epocharray::detail
