// Records how one worker spends its time, and makes the updates for its launcher. The API tells the
// recorder what the program does, and the protocol tells it, through SyncObserver, how each sync
// goes.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>

#include "io/context.h"
#include "io/loop.h"
#include "monitoring/status/checkout_times.h"
#include "monitoring/status/status.h"
#include "worker/worker.h"

namespace epocharray {

/// Counts checkouts and their waits. Use it on the loop, except where noted.
class CheckoutMeter {
 public:
  /// For each checkout that is not a lock-free hit, and was served without a wait.
  void add_prompt() { ++prompt_; }
  /// Any thread may call it.
  void add_wait(Duration time);
  /// For a checkout that ended in an abort.
  void add_interrupted(Duration time);

  /// Records the checkouts that have ended since the last call under the present time of day.
  /// `hits` is the running total of lock-free hits.
  void sample(uint64_t hits);
  const monitoring::CheckoutTimes& times() const { return times_; }
  void clear() { times_ = {}; }

 private:
  std::array<std::atomic<uint32_t>, monitoring::CheckoutSlice::kBins> waits_{};
  uint64_t prompt_ = 0;
  uint64_t hits_ = 0;
  monitoring::CheckoutSlice latest_;
  monitoring::CheckoutTimes times_;
};

/// Estimates the rest of a run from what its program says it has done. Recent work counts most,
/// since the steps of a simulation get slower or faster as it goes on.
class RunPace {
 public:
  /// A commit begins a sample, and all work that is noted before the next one belongs to it. Work
  /// before the first sample was only replayed, took no time, and says nothing about the rest.
  void note(Time now, double done, double total, bool follows_commit) {
    if (noted_at_ && done > done_ && (follows_commit || recent_work_ > 0)) {
      const double kept = follows_commit ? kMemory : 1;
      recent_s_ = kept * recent_s_ + (now - *noted_at_) / std::chrono::duration<double>(1);
      recent_work_ = kept * recent_work_ + (done - done_);
    }
    noted_at_ = now;
    done_ = done;
    total_ = total;
  }

  double fraction_done() const { return total_ > 0 ? std::clamp(done_ / total_, 0.0, 1.0) : 0; }
  std::optional<double> seconds_left(Time now) const {
    if (recent_work_ == 0) return std::nullopt;
    const double since_s = (now - *noted_at_) / std::chrono::duration<double>(1);
    return std::max(0.0, (total_ - done_) * recent_s_ / recent_work_ - since_s);
  }

 private:
  static constexpr double kMemory = 0.98;

  std::optional<Time> noted_at_;
  double done_ = 0;
  double total_ = 0;
  double recent_s_ = 0;
  double recent_work_ = 0;
};

/// Only observes: no decision of a worker depends on it. Use it on the loop, except where noted.
class Recorder final : public SyncObserver {
 public:
  explicit Recorder(Context& context);
  /// Call this first. The constructor can't take the worker, because the worker is constructed with
  /// this recorder as its SyncObserver.
  void watch(Worker& worker) { worker_ = &worker; }

  /// Any thread may call it. Waits for claims are passed as `writes`, and `own_account` separates
  /// them.
  void add_wait(monitoring::Use use, Duration time) {
    waited_ns_[static_cast<size_t>(use)].fetch_add(time.count(), std::memory_order_relaxed);
  }

  /// Any thread may call it.
  void add_small_call(monitoring::SmallCalls::Kind kind, Duration time) {
    small_calls_[kind].fetch_add(1, std::memory_order_relaxed);
    small_call_ns_[kind].fetch_add(time.count(), std::memory_order_relaxed);
  }

  CheckoutMeter& checkouts() { return checkouts_; }

  /// The program begins an attempt, or goes on after a recovery.
  void begin(std::string_view phase);
  /// The next attempt goes on with the work of the last phase, if it has the same name.
  void continue_phase() { is_continued_ = true; }
  /// A long loop has no more items for this worker, which now only waits for the others.
  void ran_out() { ran_out_at_ = ran_out_at_.value_or(context_.loop.now()); }
  /// The next sync is a long loop's save. The program's threads keep working through it, and record
  /// their own waits.
  void works_through_sync() { works_through_sync_ = true; }
  /// The program's sync has returned, and begun `epoch`.
  void committed(Epoch epoch);
  /// As in Job.
  void set_progress(std::string_view words, double done, double total);
  void left() { has_left_ = true; }

  /// The worker's present state, and what has happened since the last call.
  monitoring::Update take_update();
  /// Those of the Context, the cache's and the disk's, the threads' waits, and the kernel's.
  std::map<std::string, uint64_t> counters();

  void sync_called() override;
  void drained() override;
  void all_drained() override;
  wire::Account own_account() override;
  void add(wire::Account& into, const wire::Account& other) override;
  void all_prepared(const wire::Account& all) override;
  void aborted(Generation ended, const std::string& cause) override;

 private:
  /// Running totals. An epoch's figures are the difference of two of these.
  struct Reading {
    Time at;
    std::array<uint64_t, monitoring::kUses> waited_ns{};
    monitoring::Traffic traffic;
    std::array<uint64_t, 2> small_calls{};
    std::array<uint64_t, 2> small_call_ns{};
  };
  /// The sync under way.
  struct Sync {
    Time called_at;
    Time drained_at;
    Time all_drained_at;
    monitoring::Stage stage = monitoring::Stage::computing;
    /// What the sync adds to `news_` if it commits. Only the worker that reports for its host sets
    /// these two.
    std::optional<wire::Account> job_account;
    monitoring::History stragglers_and_hot_blocks;
    /// The running totals at the time when this worker made its account.
    monitoring::Traffic traffic;
    monitoring::HostUsage usage;
  };
  /// A recovery lasts from an abort until the program goes on, through any further aborts.
  struct Recovery {
    Time began_at;
    monitoring::Abort latest_abort;
  };

  Reading read() const;
  monitoring::Traffic traffic() const;
  void sample_checkouts();
  void sample_usage();
  monitoring::Stage stage() const;
  void note_phase(std::string name);
  void end_recovery();
  void note_rank_info(const GenerationState& generation_state);
  bool reports_for_host(const GenerationState& generation_state) const;

  Context& context_;
  Worker* worker_ = nullptr;
  std::array<std::atomic<uint64_t>, monitoring::kUses> waited_ns_{};
  std::array<std::atomic<uint64_t>, 2> small_calls_{};
  std::array<std::atomic<uint64_t>, 2> small_call_ns_{};
  CheckoutMeter checkouts_;  // Since the last commit.

  /// The host's usage, counted only while this worker reported for its host.
  monitoring::HostUsage host_usage_;
  std::optional<monitoring::HostUsage> last_host_reading_;
  monitoring::HostUsage usage_;            // With this process's.
  monitoring::HostUsage committed_usage_;  // As of the last commit.
  Time usage_sampled_at_;

  monitoring::WorkerState state_;
  std::pair<uint64_t, bool> margin_found_at_;  ///< The generation, and whether it had committed.
  monitoring::History news_;                   // What the launcher has not been told yet.
  bool has_begun_ = false;
  bool is_continued_ = false;
  std::optional<Time> ran_out_at_;
  bool works_through_sync_ = false;
  bool has_left_ = false;
  RunPace pace_;
  bool has_committed_since_progress_ = false;
  Time phase_began_;
  Reading epoch_began_;
  std::vector<Duration> machine_waits_;  // A bookmark in those of the present generation.
  Sync sync_;
  std::optional<Recovery> recovery_;
  double lost_s_ = 0;  // To aborts, since the last commit.
};

}  // namespace epocharray
