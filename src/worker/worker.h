// One worker, as coroutines on a loop: all of epocharray but the threads and the real I/O.
#pragma once

#include <optional>

#include "cluster/membership/admission.h"
#include "ledger/record/end_ranks.h"
#include "rpc/cause.h"
#include "worker/generation_state.h"
#include "worker/router.h"

namespace epocharray {

/// One call that the program has made. It runs as a task of the Attempt, so an abort cancels it.
/// Its caller waits outside the Attempt, and so survives the abort. The task and the caller share
/// this object.
template <class T>
struct Operation {
  explicit Operation(Loop& loop) : ended(loop) {}

  /// An Error that the program should handle goes to the caller. Other exceptions escape, and end
  /// the attempt.
  static Task<> run(std::function<Task<T>(Attempt&)> body, GenerationState& generation_state,
                    std::shared_ptr<Operation> operation) {
    const Finally end([&] {
      operation->has_ended = true;
      operation->ended.notify_all();
    });
    try {
      if constexpr (std::is_void_v<T>) {
        co_await body(*generation_state.attempt());
      } else {
        operation->result.return_value(co_await body(*generation_state.attempt()));
      }
    } catch (const EpochAborted&) {
      throw;
    } catch (const OutOfDisk&) {
      throw;  // A table could not spill to this worker's disk.
    } catch (const Error&) {
      operation->error = std::current_exception();
    }
    if (operation->error) co_await generation_state.wait_if_curable(operation->error);
    operation->has_finished = true;
  }

  Signal ended;
  bool has_ended = false;     ///< In any way.
  bool has_finished = false;  ///< With a result or an error, and not by an abort.
  task_detail::Result<T> result;
  std::exception_ptr error;
};

/// The errors that a worker's program must get before it may go on. An *abort cause* says why the
/// program's generation has ended, and stands until the program has recovered. A *stop* is
/// permanent.
class AbortState {
 public:
  bool has_abort_cause() const { return abort_cause_.has_value(); }
  bool has_failure() const { return abort_cause_ && !abort_cause_->worth_retrying(); }
  std::optional<Cause> failure() const { return has_failure() ? abort_cause_ : std::nullopt; }
  bool is_stopped() const { return stopped_by_ != nullptr; }
  std::string why_stopped() const { return cause_of(stopped_by_).message; }

  FailureLog& failures() { return failures_; }

  /// Replaces the previous cause with the next failure that is due, or else with `retryable`. But a
  /// failure stands until the program has seen it and begins to recover, since the phase that it
  /// ends may still be running.
  void pass(Cause retryable) {
    if (has_failure() && !is_recovering_) return;
    set(failures_.has_due() ? failures_.take_due() : std::move(retryable));
  }
  void stop(std::exception_ptr error) { stopped_by_ = std::move(error); }

  void throw_if_any() {
    if (stopped_by_) std::rethrow_exception(stopped_by_);
    if (!abort_cause_) return;
    was_thrown_ = true;
    throw_error(abort_cause_->kind, abort_cause_->message);
  }
  /// Throws only what a recovery must not pass over.
  void throw_unless_recoverable() {
    if (!has_unseen_failure() && failures_.has_due()) set(failures_.take_due());
    if (stopped_by_ || has_unseen_failure()) throw_if_any();
    is_recovering_ = true;
  }
  void recovered() { abort_cause_.reset(); }

 private:
  void set(Cause abort_cause) {
    abort_cause_ = std::move(abort_cause);
    was_thrown_ = false;
    is_recovering_ = false;
  }
  bool has_unseen_failure() const { return has_failure() && !was_thrown_; }

  std::optional<Cause> abort_cause_ = Cause{ErrorKind::fenced, "this worker has not joined yet"};
  bool was_thrown_ = true;
  bool is_recovering_ = false;  // From `abort_cause_`.
  FailureLog failures_;
  std::exception_ptr stopped_by_;
};

/// The Worker joins the job's generations one after another, for as long as the job lasts, whatever
/// the program is doing. The program must acknowledge each change with `recover`. Until it has, its
/// calls throw the cause that ended the generation that it was in.
///
///   Worker              the process: ledger, disk, cache
///     GenerationState   one generation: peers, lease, layout, repair, syncs
///       Attempt         one epoch: claims, dirty blocks, merges, fetches
///
/// Use it on the loop only.
class Worker {
 public:
  struct Seams {
    Network& network;
    Disk& disk;
    Ledger& ledger;
    SharedMemory& shared_memory;
    checkpoint::Seams checkpoints = {};
    bool keeps_debts = true;  ///< As in health::SlowMachines.
  };
  struct Hooks {
    /// Sets the time, by the loop's clock, until which cache hits may be used without asking the
    /// worker.
    std::function<void(Time)> allow_hits_until;
    /// The process should exit now. If it doesn't, the worker stays silent.
    std::function<void(const DiskFailure&)> disk_failed;
    /// The same, so that the program runs again from its first line.
    std::function<void(const Outdated&)> is_outdated;
    /// The ledger has been out of reach for too long, but perhaps only from this host. Returns true
    /// if the worker should keep trying, since somebody who can ask other hosts will stop it.
    std::function<bool(const std::string&)> defer_to_launcher = [](auto&) { return false; };
    /// This process has first got into a generation that works. See `Settings::job_began_at`.
    std::function<void(Epoch job_began_at)> is_running = [](Epoch) {};
    DurableState::Reached has_reached = nullptr;
    /// A sync is about to return that takes the job forward. If all workers have started together,
    /// only a phase is known to: the program's own syncs may be those that it made before a crash.
    std::function<void(bool is_of_phase)> has_committed = [](bool) {};
    /// How much of the data folder's file system blocks may still take.
    std::function<uint64_t()> free_disk_bytes = [] { return UINT64_MAX; };
    std::shared_ptr<SyncObserver> sync_observer = std::make_shared<SyncObserver>();
  };

  /// What is known to the program, and stays the same until its next sync or `recover`.
  struct RankInfo {
    int rank = 0;
    int size = 0;
    int machines = 0;
    Stamp stamp;
    uint64_t run = 0;
    int machine = 0;
    std::vector<int> machine_starts;  ///< As in Roster.
    bool has_less_cache = false;      ///< Than any of the workers that began the job.
    bool was_under_way = false;       ///< As in Job.
    EndRanks end;
  };

  struct Ending {
    LastBarrier barrier;
    std::vector<std::string> machines;  ///< Those of its members, by rank.
  };

  Worker(Context& context, Seams seams, Hooks hooks);
  ~Worker();

  /// The id by which the ledger knows this process.
  uint64_t process() const { return admission_.process(); }

  /// Waits until the job runs; the first call joins it. Throws what makes that impossible, or an
  /// abort cause that must not be retried and has not been thrown yet.
  Task<RankInfo> recover();
  /// Call it when the program has caught up with the last commit; `sync` does. If this worker has
  /// missed failures since then, it aborts the epoch and throws the first. `recover` throws the
  /// rest.
  void throw_missed_failure();
  /// In place of that, just after `recover`, if the program learns of failures in another way.
  void skip_missed_failures();

  /// Runs `operation(attempt)` under a valid lease, and returns its result. If the generation ends
  /// meanwhile, the operation is cancelled and the abort cause thrown.
  template <class T>
  Task<T> in_attempt(std::function<Task<T>(Attempt&)> operation);
  /// The same for an operation that only reads, and so may run during a sync that lets reads go on.
  /// If the commit cancels it, it runs again in the next epoch.
  template <class T>
  Task<T> read_through_syncs(std::function<Task<T>(Attempt&)> operation);
  /// As `attempt`, but also during such a sync.
  Attempt* attempt_for_reads();
  /// The attempt and its layout, for what needs no wait. Null after an abort or during a sync.
  Attempt* attempt();
  const Layout& layout() const { return generation_state_->layout(); }
  /// -1 if the extent has no owner, or there is no attempt.
  int owner_rank(ExtentId extent);
  /// What the extents of this array that this worker owns take on its disk. 0 without an attempt.
  uint64_t owned_disk_bytes(ArrayId array);

  /// Ends the epoch, and returns once the commit is confirmed (commit/commit_confirmation.h). The
  /// attempt's edits of the catalogue are added to the contribution's step.
  ///
  /// Throws UsageError if checkouts are still held after `patience`, except that Reads::go_on
  /// allows read checkouts. If the commit was made but can't be confirmed, it throws Fenced, which
  /// tells the program that the outcome is unknown.
  Task<wire::Outcome> sync(wire::Outcome contribution, Reads reads = Reads::stop,
                           Duration patience = {});
  /// Collective. Adds up all workers' answers to a poll of the long loop called `loop`.
  Task<wire::SavePoll> poll(std::string loop, wire::SavePoll mine);
  /// As in GenerationState. There must be an attempt.
  void give_up_unavailable() { generation_state_->give_up_unavailable(); }
  /// Collective. The barrier that ends the job.
  Task<> leave(wire::Outcome farewell = {});
  /// Aborts the epoch everywhere, and returns the abort cause: `cause`, unless another came first.
  Task<Cause> abort(Cause cause);
  /// Ends the job as failed, if this worker is still one of its members.
  Task<> fail_job(Cause cause);
  /// Like `fail_job`, and then stops this worker. Every call throws `cause`, including those that
  /// are waiting.
  Task<> give_up(Cause cause);
  /// Whether the program has yet to recover from an abort that is not worth a retry.
  bool has_failure() const { return abort_state_.has_failure(); }
  std::optional<Cause> failure() const { return abort_state_.failure(); }
  /// Whether the job has passed its last barrier, with or without this worker.
  bool job_succeeded() const { return ending_.has_value(); }
  const Ending& ending() const { return ending_.value(); }

  /// What keeps the job from running, if that is more than a recovery under way.
  std::optional<Cause> obstacle() const;

  /// Whether `memory`, `durable_state` and `metadata` exist. They do after the first `recover`.
  bool is_open() const { return durable_state_.has_value(); }
  Memory& memory() { return *memory_; }
  DurableState& durable_state() { return *durable_state_; }
  const Metadata& metadata() const { return durable_state_->metadata(); }
  /// As last read. Only the root's tells of the running generation's commits.
  const wire::LedgerRecord& ledger_record() const { return ledger_.record(); }
  checkpoint::Schedule& checkpoints() { return checkpoints_; }
  const health::SlowMachines& slow_machines() const { return slow_machines_; }
  /// Null between generations.
  const GenerationState* generation_state() const { return generation_state_.get(); }

 private:
  enum class Connections { keep_idle, break_all };

  Task<> live();
  Task<> open();
  Task<bool> join();
  Task<> serve_generation();
  Task<> flush_replies();
  Task<> roll_back(Cause cause);
  Task<bool> wait_for_suspect();
  Task<> start_view_change(Cause cause, WorkerId self);
  Task<bool> check_disk(const wire::LedgerRecord& record);
  Task<bool> is_outdone(bool has_commit);
  void drop_connections_to_former_members();
  void end_generation(Connections connections = Connections::break_all);
  void set_abort_cause(bool has_commit);
  void interrupt(Cause abort_cause);
  [[noreturn]] void throw_end_of_job();
  void stop_for(const std::exception_ptr& error);

  bool is_running() const;
  bool has_confirmed_epoch() const;
  bool has_read_end_of_run();
  void announce_run();
  void on_change();
  Task<> wait_for_lease(bool only_to_read = false);
  Task<> wait_for_abort_cause();
  bool holds_checkouts(Reads reads) const;
  bool try_begin_sync(wire::Outcome& contribution, Reads reads);
  Task<> wait_for_confirmation();

  Context& context_;
  Seams seams_;
  Hooks hooks_;
  Signal changed_;
  LedgerClient ledger_;
  Admission admission_;
  Router router_;
  DownReplicas down_replicas_;
  Patience patience_{context_};
  checkpoint::Schedule checkpoints_{context_, seams_.checkpoints};
  health::SlowMachines slow_machines_{context_, ledger_, seams_.keeps_debts};
  std::optional<DurableState> durable_state_;
  std::optional<Memory> memory_;
  std::optional<Scrubber> scrubber_;
  std::unique_ptr<GenerationState> generation_state_;
  Generation served_{};                // The latest generation that this worker has joined.
  Generation last_running_checked_{};  // The latest running generation that `check_disk` has seen.
  std::set<uint64_t> peer_processes_;  // The members of generation `served_`.
  int operations_ = 0;
  int reads_through_syncs_ = 0;  // Those among the operations.
  AbortState abort_state_;
  MachineNames lacking_voter_;  // As in CommitPoint.
  std::optional<Ending> ending_;
  bool ends_saved_run_ = false;  // The job has run the last commit's program to its end.
  bool has_synced_ = false;
  bool joined_older_workers_ = false;  // Its first sync was not the first of all others.
  bool has_run_ = false;
  Scope scope_;
};

template <class T>
Task<T> Worker::in_attempt(std::function<Task<T>(Attempt&)> operation) {
  co_await wait_for_lease();
  ++operations_;
  const Finally count([this] { --operations_; });
  const Generation generation = served_;
  const auto state = make_recycled<Operation<T>>(context_.loop);
  attempt()->spawn(Operation<T>::run(std::move(operation), *generation_state_, state));
  while (!state->has_ended) co_await state->ended.wait();
  if (!state->has_finished || !generation_state_ || served_ != generation)
    co_await wait_for_abort_cause();
  if (state->error) std::rethrow_exception(state->error);
  co_return state->result.take();
}

template <class T>
Task<T> Worker::read_through_syncs(std::function<Task<T>(Attempt&)> operation) {
  for (;;) {
    co_await wait_for_lease(/*only_to_read=*/true);
    ++operations_;
    ++reads_through_syncs_;
    const Finally count([this] { --operations_, --reads_through_syncs_; });
    if (generation_state_->is_syncing()) context_.counters.add(Counter::reads_during_syncs);
    const Generation generation = served_;
    const auto state = make_recycled<Operation<T>>(context_.loop);
    attempt_for_reads()->spawn(Operation<T>::run(operation, *generation_state_, state));
    while (!state->has_ended) co_await state->ended.wait();
    if (!generation_state_ || served_ != generation) co_await wait_for_abort_cause();
    if (!state->has_finished) continue;
    if (state->error) std::rethrow_exception(state->error);
    co_return state->result.take();
  }
}

}  // namespace epocharray
