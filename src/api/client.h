// The implementation of Job: it runs the program's phases, syncs and recoveries.
#pragma once

#include <set>

#include "api/accumulators.h"
#include "api/array_handles.h"
#include "api/contribution.h"
#include "api/kept_reads.h"
#include "api/outputs.h"
#include "api/parameters.h"
#include "api/recipes.h"
#include "api/rules.h"
#include "api/runtime.h"
#include "api/told_ranks.h"
#include "api/unsaved_phases.h"
#include "epocharray/job.hpp"
#include "worker/setup.h"

namespace epocharray::detail {

/// The Client runs on the program's threads, and reaches the Worker through its Runtime. Calls that
/// are collective in the public API must come from one thread. Any thread may make the others.
class Client {
 public:
  /// Returns once the job runs.
  Client(Settings settings, std::function<bool()> interrupted);

  Runtime& runtime() { return runtime_; }
  Rules& rules() { return rules_; }
  KeptReads& kept_reads() { return kept_reads_; }
  /// For collective calls. Other threads use `ask`.
  const Worker::RankInfo& rank_info();
  /// As Job::rank and Job::size.
  int tell_rank();
  int tell_size();
  auto ask(const auto& question) {
    runtime_.save_gate().before_looking_at_job();
    const std::lock_guard lock(rank_info_mutex_);
    return std::invoke(question, rank_info_);
  }
  uint32_t block_bytes() const { return block_bytes_; }
  Cache& cache() { return cache_; }
  uint64_t pinnable_bytes() const { return cache_.frames() * block_bytes_; }
  /// See Job::limit_threads.
  std::multiset<int>& thread_limits() { return thread_limits_; }
  int loop_threads() const { return *thread_limits_.begin(); }
  Accumulators& accumulators() { return accumulators_; }
  /// Call it before any use of an array's contents, except a cache hit. Throws UsageError if the
  /// program may not do that now.
  void begin_access();
  /// Call it before a write too.
  void begin_change();
  bool is_beside_run() const { return is_beside_run_; }
  /// Throws UsageError in a job that may only read.
  void check_may_commit() const;
  /// The same, and also if the array is older than a job that spares a run.
  void check_may_change(ArrayId id) const;
  /// Collective, before and after a search. Meanwhile a job that spares a run may make and change
  /// arrays and attributes, which last only as long as the job. Returns whether it is such a job.
  bool allow_scratch(bool is_allowed);
  void before_telling_size(ArrayId id);
  /// As Attempts::for_handle. Throws UsageError between phases.
  AttemptId attempt_for_handle(std::string_view call);
  /// Calls `give` unless the contribution's attempt has ended. `handle` is as for
  /// Attempts::of_change. Throws UsageError between phases.
  void contribute(AttemptId handle, const std::function<void(Contribution&)>& give);
  /// Sends the calling thread's contributions to `held` instead, until this is called with null.
  static void hold_contributions_in(Contribution* held);

  /// Whether any prefetch of this epoch has asked for only a part of a block. If none has, `cached`
  /// needs no lock.
  bool has_prefetched_parts() const {
    return has_prefetched_parts_.load(std::memory_order_relaxed);
  }
  void note_prefetched_part() { has_prefetched_parts_.store(true, std::memory_order_relaxed); }

  /// Whether a read may use the cache without entering the loop. If not, the slow path finds out
  /// why.
  bool allows_hits() const { return rules_.allows_hits() && runtime_.gate().is_open(); }

  /// These five are as in Job.
  wire::Outcome phase(std::string_view name, const std::function<void(Phase&)>& body);
  void loop(std::string_view name, const PhaseLoop& loop);
  Results sync();
  void recover();
  void leave();
  /// Runs `steps`, which may sync, and leaves in the same generation. So after an abort every
  /// worker runs them again from the start, and one that has only just joined is in step.
  void leave_after(const std::function<void()>& steps);
  /// For use inside a phase's body. Commits the phase, so that the rest of the body is the next
  /// phase, which has the same name. An abort after this runs the whole body again, as that next
  /// phase.
  wire::Outcome save_phase(std::string_view name, Reads reads);
  /// What the run has saved in the place of the program's next phase, if anything.
  std::optional<wire::Outcome> peek_at_saved_phase();
  bool is_failure_due(const wire::Step& saved) const { return replay_.is_failure_due(saved); }
  /// As Job::parameter.
  void declare_parameter(std::string_view name, std::string_view value);
  /// As in Job.
  void check_after_replay(std::string name, std::function<void(int, int)> check);
  bool publish_output(const Output& output, const std::function<bool()>& give_name);
  void note_replayed_output(const Output& output);
  const Outputs& outputs() const { return outputs_; }
  /// Ends the job for everyone. `message` is used if no phase has failed.
  void fail_job(const std::string& message);

  /// As in Job. These six are in derived.cc.
  void derive(const Recipe& recipe, const std::function<void(const Recipe&)>& make_all,
              const std::optional<InputRecipe>& input = std::nullopt);
  void derive_in_phases(const Recipe& recipe, const std::function<void()>& make_all,
                        const std::optional<InputRecipe>& input);
  /// Collective. Makes one attempt to remake the lost extents of derived arrays.
  void remake_if_due();
  /// Throws UsageError if a derivation forbids the write.
  void check_may_write(const ArrayState& array) const;
  /// For a derived array. Throws DataUnavailable, or UsageError if its making has failed.
  void check_is_whole(const ArrayState& array);
  static ArrayId id_of(const RawArray& array);
  bool is_remaking() const { return remake_edges_ % 2 != 0; }
  /// Counts the beginnings and the ends of remakes.
  uint32_t remake_edges() const { return remake_edges_; }
  /// Whether a cache hit must ask `recipes_allow_hit`.
  bool may_recipes_refuse_hits() const {
    return is_remaking() || recipe_at_work_ != ArrayId{} || recipes_.has_any_ever_failed();
  }
  bool recipes_allow_hit(const ArrayState& array) const;

  /// Returns `question(catalogue)`, asked on the loop, for the catalogue at the program's present
  /// position. During a replay that is older than the store's.
  template <class Question>
  auto look(const Question& question);
  /// The same for a question of the program's own, whose answer must not be out of date for a
  /// program that calls `sync` itself (see Setup).
  enum class Topic { arrays, attributes };
  template <class Question>
  auto look_up(Topic topic, const Question& question);
  /// Use it within `look`.
  ArrayHandles& handles() { return handles_; }
  /// The array may have been resized or dropped since.
  RawArray handle(const wire::Array& array);
  RawArray open_or_create(const ArrayInfo& info);
  /// Makes the edit in the running epoch, in the setup, or as a small phase of its own.
  void edit(const wire::Edit& wanted, AttemptId handle = {});
  /// After a drop: the array's attributes that this epoch has set so far go with it too.
  void forget_attributes_of(const std::string& array);
  /// Like `edit`, but between phases it leaves the creation to the next phase.
  void defer(const wire::Edit& creation);
  /// See Job::leave.
  void require_sync_for_drops() { needs_sync_for_drops_ = true; }
  /// See Job::leave_without_saving.
  void allow_dropping_writes() { may_drop_writes_ = true; }
  /// Runs `action`. After an abort it recovers and runs `action` again, provided that the rollback
  /// has taken nothing from the program (Rules::has_nothing_to_lose).
  void retry_between_phases(const std::function<void()>& action);

 private:
  using Style = Rules::Style;
  /// Does a phase's work once, and returns what it contributes to the sync.
  using Body = std::function<wire::Outcome()>;

  Epoch epoch() const;
  void set_rank_info(Worker::RankInfo rank_info);
  /// Other workers may have saved a parameter while this one was away, so each recovery calls it.
  void check_parameters();
  void check_outputs_after_replay();
  void run_checks_after_replay();
  void choose_whether_to_commit();
  void commit_nothing(std::string why);
  void agree_on_unsaved_phases();
  void become_guest_to_sync();
  bool is_of_stopped_run(ArrayId id) const { return is_beside_run_ && id < first_own_array_; }
  wire::Edit sparing_stopped_run(wire::Edit edit) const;
  wire::Outcome end_epoch_beside_run(wire::Outcome contribution, Reads reads);
  bool become_guest_if_saved();
  uint64_t leave_out_epochs_of_guests();
  /// Where the run's phases so far are, and the catalogue that they have left.
  const Metadata& phases_of(Worker& worker) const;
  void begin_phases(std::string_view call);
  void end_phase();
  void save_interactive_epoch();
  void note_attempt(std::string_view phase);
  /// Whether a phase may use the contents of arrays, and so needs the derived ones whole.
  enum class Uses { catalogue, contents };
  wire::Outcome run_phase(std::string_view name, const Body& body, Uses uses = Uses::catalogue);
  /// Runs `epoch`, which must commit, as an attempt. Returns nothing if that should be retried.
  std::optional<wire::Outcome> try_epoch(std::string_view name, const Body& epoch);
  void count_commit(const std::function<void()>& apply);
  std::optional<wire::Outcome> skip_if_saved(std::string_view name);
  void throw_missed_failure();
  std::string iterate(const Replay::Loop& open, const PhaseLoop& loop, bool is_entry);
  std::optional<wire::Outcome> try_phase(std::string_view name, const Body& body);
  bool abort_for_current_exception(std::string_view phase);
  wire::Outcome commit_phase(std::string_view name, wire::Outcome contribution,
                             Reads reads = Reads::stop);
  wire::Outcome sync_worker(wire::Outcome contribution, Reads reads);
  wire::Outcome commit(wire::Outcome contribution, Reads reads = Reads::stop);
  Results commit_own_epoch(Reads reads);
  wire::Outcome commit_last_of_attempt(wire::Outcome contribution, Reads reads);
  void forget_epoch();
  void roll_back(Worker::RankInfo (*wait)(Runtime&));
  void roll_back_or_retire();
  void abort_if_it_seemed_so();
  void abort_if_half_done();
  void check_all_is_saved();

  std::string lost_extents();
  bool is_remake_due();
  wire::Outcome commit_remake();
  bool must_prepare_remake(const std::string& lost) const;
  void for_each_recipe(const std::string& lost, const Recipes::Visit& visit);
  void prepare_remake(const std::string& lost);
  void run_recipes(const std::string& lost);
  void filling_last_source(const Recipe& recipe, const std::function<void()>& work);
  wire::Outcome commit_between_phases(wire::Outcome mine);
  bool try_to_drop_derived();

  void edit_now(const wire::Edit& edit, AttemptId handle = {});
  void edit_in_small_phase(std::string_view name, const std::vector<wire::Edit>& edits);
  bool add_to_setup(const wire::Edit& edit);
  void make_setup();
  void save_edits_at_end();
  void fail_if_end_had_other_ranks();
  /// Whether this process is replaying what the job's other hosts have got past. An error is then
  /// this host's own, as for a missing file: its launcher fails, and the others only see it go.
  bool is_catching_up_with_other_hosts();
  /// Calls a method of `told_ranks_`.
  auto with_told_ranks(const auto& method) {
    const std::lock_guard lock(rank_info_mutex_);
    return std::invoke(method, told_ranks_);
  }

  Runtime runtime_;
  mutable std::mutex rank_info_mutex_;  // For changing `rank_info_`, and for other threads.
  Worker::RankInfo rank_info_;
  ToldRanks told_ranks_;   // Under that mutex too.
  uint64_t epoch_offset_;  // The program's epoch less the store's, modulo 2^64.
  // For a job that only reads, or that spares a run: its phases until it is a guest, and why it may
  // not change the store.
  std::optional<UnsavedPhases> unsaved_;
  std::string why_only_reads_;
  std::atomic<bool> is_beside_run_ = false;
  std::atomic<bool> allows_scratch_ = false;
  const uint32_t block_bytes_;
  Cache& cache_;
  // Any thread may look at the catalogue, so these three are changed only on the loop.
  ArrayHandles handles_;
  Replay replay_;
  Setup setup_;
  const ArrayId first_own_array_;
  Parameters parameters_;
  Outputs outputs_{runtime_.settings().checkpoint, rank_info_.run};
  Contribution contribution_;
  Accumulators accumulators_;
  Rules rules_;
  KeptReads kept_reads_;
  Recipes recipes_;
  std::atomic<ArrayId> recipe_at_work_{};  // It is making its arrays for the first time.
  std::atomic<ArrayId> source_to_fill_{};  // That making may still write it.
  std::atomic<uint32_t> remake_edges_ = 0;
  std::optional<Stamp> remake_is_prepared_at_;
  const Generation first_generation_ = rank_info_.stamp.generation;
  std::multiset<int> thread_limits_{runtime_.settings().threads};
  std::atomic<bool> has_prefetched_parts_ = false;
  std::atomic<bool> has_caught_up_ = false;  // For the program's first access.
  std::atomic<bool> is_setup_made_ = true;   // In the running attempt.
  // Outside phases: whether the epoch holds edits, and the name of one that is no creation.
  bool has_unsaved_edits_ = false;
  std::string unsaved_drop_;
  bool needs_sync_for_drops_ = false;
  bool may_drop_writes_ = false;
  bool has_committed_ = false;
  std::map<std::string, std::function<void(int, int)>> checks_after_replay_;
  const Epoch stored_epoch_ = rank_info_.stamp.epoch;  // When this worker joined.
  std::optional<Cause> failure_;                       // Why the latest phase failed, if it did.
};

/// Throws UsageError if this thread is running an item of a for_each. `call` is the name of a
/// collective call, for the message.
void check_not_in_loop(std::string_view call);

/// As Job::scratch.
Scratch take_scratch(Client& client, uint64_t bytes);

}  // namespace epocharray::detail
