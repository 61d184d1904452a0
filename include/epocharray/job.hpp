// A worker's view of its job: arrays, phases and the sync. Every worker runs the same program:
//
//     Job job = Job::join();
//     const Array<double> heat = job.array<double>("heat", 1'000'000'000);
//     job.phase("warm up", [&](Phase& phase) {
//       phase.for_each(heat.chunks(), [&](Range range) {
//         for (double& cell : heat.write(range)) cell += 1;
//       });
//     });
//
// A run is a series of *epochs*. A *sync* ends an epoch: it commits what all workers wrote, and
// makes it visible to all. If a machine fails before the sync, the epoch is *aborted*, and its
// writes are rolled back. A *phase* is a function that does the work of one epoch, and is run again
// after an abort. Each such try is an *attempt*. A phase whose sync has committed is *saved*.
//
// A *collective* call is one that every worker makes, in the same order, from one thread.
#pragma once

#include <charconv>
#include <exception>
#include <functional>
#include <map>
#include <optional>

#include "epocharray/accumulator.hpp"
#include "epocharray/array.hpp"
#include "epocharray/reductions.hpp"

namespace epocharray {

/// The items 0 to count - 1 of a parallel loop. Every worker must describe them alike.
struct Items {
  std::uint64_t count = 0;
  /// Returns the rank of the worker to which an item is first assigned, usually some array's
  /// `home_of`. Items that have no home (there is no function, or it returns -1) are divided among
  /// the workers in consecutive runs.
  std::function<int(std::uint64_t item)> home = nullptr;
  /// A hook for prefetching. Just before a thread runs an item, this is called with the item that
  /// the worker expects to start when that one has ended. With n threads, that is n items further
  /// on in the worker's queue. Another worker may still steal the announced item. If this hook or
  /// `home` throws, items are left unrun, and the phase fails even if it catches the exception.
  std::function<void(std::uint64_t item)> ahead = nullptr;
  /// Set it if neighbouring items read the same blocks. Each machine then gets a consecutive run of
  /// the items that have no home, and assigns them to its workers round-robin. So the workers of a
  /// machine run neighbouring items at the same time.
  /// Together with patient stealing, that sent 9% less between machines, and showed no gain in
  /// time. It is off since only you know what your items read (journal/machine-sharing.md).
  bool by_machine = false;
  /// Set it if the items mostly compute. It matters only to Job::for_each. A machine with far more
  /// threads than cores then starts its last items only a few at a time, so that faster machines
  /// can steal the rest.
  /// That gained about 3% of a step, which is not well measured. It is off since fewer items at
  /// once hide fewer waits for blocks (journal/small-workers.md).
  bool is_cpu_bound = false;
  /// For a Job::for_each whose items discard their input, which frees disk space only at a save.
  /// Returns how many items may have begun while `saved` of them are finished and saved. The loop
  /// saves early to stay within that, but each worker may always have one item under way. It is
  /// called after each save, on the thread that calls `describe`.
  std::function<std::uint64_t(std::uint64_t saved)> most_begun = nullptr;
  /// Lets a slow machine give up its items of a Job::for_each if they would end late. Their
  /// next Phase::safepoint then throws EpochAborted, and they start again on other
  /// machines. That shortens a tail of long items (journal/pace.md). It is off since the epoch
  /// is not rolled back: set it if an item that ends at a safepoint leaves nothing behind but
  /// `repeatable` writes.
  bool may_hand_back = false;

  /// A Job::for_each of more items runs as a single phase, whatever `most_begun` says.
  static constexpr std::uint64_t kMostForSaves = 1 << 20;
};

/// This worker's part of a parallel loop, for a body that asks for each item instead of passing a
/// callback. It feeds one loop, on the body's own thread; for several threads use Phase::for_each.
/// Valid until the phase begins its next loop, or ends.
///
///     const Share share = phase.share(Items{100});
///     while (const auto item = share.next()) work_on(*item);
class Share {
  /// A call of `next`, and what became of its Item.
  struct Request {
    std::string_view file;
    int line = 0;
    bool is_first = false;
    std::atomic<bool> was_tested = false, was_unwound = false;
  };

 public:
  /// An item, or nothing. Its lifetime tells the share whether the loop that took it has ended.
  class Item : public std::optional<std::uint64_t> {
   public:
    Item(const Item&) = default;
    Item& operator=(const Item&) = default;
    ~Item() {
      if (has_value() && std::uncaught_exceptions() > exceptions_) request_->was_unwound = true;
    }

    explicit operator bool() const {
      request_->was_tested = true;
      return has_value();
    }

   private:
    friend class Share;
    Item(std::optional<std::uint64_t> item, std::shared_ptr<Request> request)
        : optional(item), request_(std::move(request)) {}

    std::shared_ptr<Request> request_;
    int exceptions_ = std::uncaught_exceptions();
  };

  /// Says that the previous item is done, and returns the next, or nothing once there is no more
  /// to do. Keep asking until then: a phase that leaves items undone fails with UsageError.
  ///
  /// This call throws UsageError on any thread but the body's, after an exception has unwound an
  /// Item, and in a second loop. The phase then fails too. To go on after an exception, catch it
  /// inside the loop. A loop that asks from several lines must keep its Item in one variable.
  /// It also throws if the phase has begun another loop since this one: loops don't nest.
  Item next(const char* file = __builtin_FILE(), int line = __builtin_LINE()) const;
  /// Gives up the items that are waiting for this worker, as a search may once it has its answer.
  /// The other workers go on with theirs.
  void skip_remaining_items() const;

 private:
  friend class Phase;
  Share(detail::Client* client, detail::AttemptId attempt, std::uint64_t loop,
        std::function<void(std::uint64_t)> ahead)
      : client_(client), attempt_(attempt), loop_(loop), ahead_(std::move(ahead)) {}

  detail::Client* client_;
  detail::AttemptId attempt_;
  std::uint64_t loop_;
  std::function<void(std::uint64_t)> ahead_;
  /// Copies of the share have this in common. Only the body's thread uses it.
  std::shared_ptr<std::shared_ptr<Request>> latest_ = std::make_shared<std::shared_ptr<Request>>();
};

/// One attempt at a phase. Valid inside the phase's body only.
class Phase : public Accumulating {
 public:
  /// Collective. Runs each item once, on some thread of some worker. A worker takes its own items
  /// in ascending order, and then steals from other workers, first on its own machine. The call
  /// returns when this worker finds nothing more to do, so it is not a barrier.
  ///
  /// If `body` throws, this worker takes no more items, and the call rethrows the exception. The
  /// phase then fails even if it catches the exception. To go on after an exception, catch it
  /// inside `body`.
  void for_each(const Items& items, const std::function<void(std::uint64_t item)>& body);
  void for_each(std::uint64_t count, const std::function<void(std::uint64_t item)>& body) {
    for_each(Items{count}, body);
  }
  /// The same over an array's chunks. Each chunk is first assigned to the worker that owns it.
  void for_each(const Chunks& chunks, const std::function<void(Range range)>& body);

  /// Collective. The same two loops, but the body asks for the items, on its own thread. The
  /// items of the second loop are indices into `chunks`.
  Share share(const Items& items);
  Share share(const Chunks& chunks);
  /// Cuts the array into the largest chunks that still give every worker several. A chunk has at
  /// most the size of an extent.
  Chunks large_chunks(const RawArray& array) const;

  /// Inside a for_each body: which of this worker's `Job::threads()` threads is running it.
  static int thread_index();

  // ---- Saves in the middle of an item
  //
  // These calls are for the items of Job::for_each. That loop saves its work now and then, and a
  // save normally waits until every running item has ended. With these calls a long item lets the
  // save happen earlier. An item that was unfinished at the last save may run again from its start
  // after a failure. That is why an item's reductions count only when it ends.

  /// Call it at a place where the thread holds no checkout. If a save is due, the item is suspended
  /// here until the save is over. It does nothing once the item has written to an array, because a
  /// save would commit those writes, and the item might then repeat them (but see `repeatable`).
  ///
  /// If the item has started threads of its own, they must be idle during the call. Once such a
  /// thread has written to an array or contributed to a reduction, no item of this worker is
  /// suspended any more.
  static void safepoint();
  /// The same at a place where the thread does hold checkouts. If the item is about to be
  /// suspended, this first calls `release`, which must end those checkouts. Returns whether it
  /// called `release`.
  static bool safepoint(const std::function<void()>& release);
  /// The same as `safepoint()`. An item may use this name to show where its writes begin.
  static void last_safepoint() { safepoint(); }
  /// Runs `work`, which should mostly read and compute, concurrently with any saves. A save neither
  /// waits for `work` nor suspends it, and `work` may hold read checkouts meanwhile. So the loop's
  /// `before_sync` may run at the same time as `work`. If that writes or contributes on other
  /// threads, one save may be rolled back, and the loop's later saves wait for `work`.
  ///
  /// Two kinds of call inside `work` do wait for a save that is under way: writes, and queries
  /// about ranks, homes or the catalogue, among which `on` and `reductions` count. After such a
  /// call the next save waits for the item's next safepoint, or for the item's end if its
  /// safepoints no longer have any effect. Threads that the item has started itself must not make
  /// such queries during `work`.
  ///
  /// If a machine fails, `work` waits for the recovery and then goes on where it was. But it may
  /// get the abort's exception instead, so that the item runs again from its start, if:
  /// - the item has made one of those queries, or has written since the last save;
  /// - an exception has left this or an earlier `work` of the item;
  /// - the recovery has assigned the item to another worker;
  /// - the job has saved without this worker;
  /// - a thread that some item has started itself has used an array, other than by cache hits;
  /// - another item of this worker was slow to stop after the failure, or `describe` was slow.
  static void overlap_saves(const std::function<void()>& work);
  /// Runs `writes` without turning off the item's safepoints. It must do no harm if these writes
  /// are saved and the item then runs again from its start. That is so, for example, if they
  /// overwrite the item's output.
  static void repeatable(const std::function<void()>& writes);

 private:
  friend class detail::Client;
  using Accumulating::Accumulating;
};

/// Memory taken out of the cache's budget for the program's own use: page-aligned and zeroed.
using Scratch = std::shared_ptr<std::byte[]>;

/// The parts of a `Job::loop`, for a state that can't be copied as bytes.
struct PhaseLoop {
  std::function<std::string()> save;  ///< Encodes the state, in less than 4 MiB.
  std::function<void(const std::string& state)> restore;
  std::function<bool()> goes_on;
  std::function<void()> step;
};

/// How to make derived arrays, one *part* at a time. See Job::derive.
struct Recipe {
  std::vector<RawArray> arrays;   ///< What it makes. They have one size, and are dropped together.
  std::vector<RawArray> sources;  ///< All arrays that `make` reads. None may be derived.
  std::uint64_t parts = 0;
  /// The records that a part makes in each array. The parts must cover the arrays in order. It is
  /// called inside a phase, so it may read the sources. Several threads may call it at once.
  std::function<Range(std::uint64_t part)> records_of;
  /// Fills those records, which start as zeros. It runs as an item of a loop. In a remake its
  /// reductions are dropped.
  std::function<void(Phase&, std::uint64_t part)> make;
};

class Job;

namespace detail {
/// What a Recipe has in addition if it reads an input outside the store. Such a recipe must itself
/// notice whether that input has changed.
struct InputRecipe {
  /// Optional. Runs on every worker in an epoch before the remake of those parts, and may write
  /// what they need into the last source.
  std::function<void(Phase&, std::span<const std::uint64_t> parts)> prepare;
  /// Runs on every worker at the end of the remake's epoch, and may empty that source again.
  std::function<void(Phase&)> finish;
  /// Whether each extent belongs to one part, and `make` writes only those that have no home.
  bool fills_lost_extents = false;
};

/// For the tree codes; no part of the API. As Job::derive, but the phases of `make_all` first fill
/// the arrays, and may fill the last source too. After a loss they find the recipe's values there.
/// So they must write each record once, with that value, and must not read it before.
void derive_in_phases(Job& job, const Recipe& recipe, const std::function<void()>& make_all,
                      const std::optional<InputRecipe>& input = std::nullopt);
bool has_several_hosts(const Job& job);
/// What `--save-interval` has given, or 0.
std::uint64_t save_interval_ms(const Job& job);
}  // namespace detail

/// One worker's membership of a job. A process has one, which a child that it forks can't use.
///
/// A program deals with failures in one of two ways, and can't mix them. Either it uses `phase`,
/// which retries by itself, or it calls `sync`, catches aborts and calls `recover`.
///
/// A worker that replaces a dead one, or resumes a job, *replays* the program: it runs the program
/// from its first line, and skips the phases that were saved. So what a program does between phases
/// may depend on Results, on the catalogue and on attributes, because a replay sees the same
/// values. It must not depend on `rank` or `size`, except after the last phase: ask for them there.
/// If a worker is lost after that phase, those last lines may run again on all workers. If fewer
/// ranks are left, the job fails.
class Job : public Accumulating {
 public:
  // ---- Joining and leaving

  /// Joins the job that the launcher started, and waits until that job runs. Without a launcher,
  /// this starts a job of one worker. With one, a worker can join only once.
  ///
  /// `interrupted` is for a language that handles signals itself, such as Python. Each thread that
  /// uses the library calls it about ten times a second, also while the thread waits. Once it
  /// returns true or throws, the job has failed, and every call throws JobFailed.
  static Job join(std::function<bool()> interrupted = nullptr);

  Job(Job&&) noexcept;
  Job& operator=(Job&&) = delete;
  /// Calls `leave`. But if an exception is unwinding the stack, it fails the job on every worker.
  /// If the program calls exit() while the Job lives, a code of 0 leaves the job, and any other
  /// code fails the job with that code.
  ~Job();
  /// Collective. Goes on serving the other workers' requests until all have called it. Throws
  /// UsageError, and does not leave, if this worker has written or set an attribute since the last
  /// sync.
  ///
  /// A program that has done nothing but change the catalogue, with no sync or phase, saves those
  /// changes here. A caller that can't tell whether the program has succeeded passes false: they
  /// are then saved only if they drop and resize nothing.
  void leave(bool saves_drops = true);
  /// As `leave(false)`, but it drops what was written since the last sync.
  void leave_without_saving();
  /// Ends the job as failed: the other workers get JobFailed, and the launcher names `cause`.
  /// Without a launcher, an exit code of 0 becomes 1, unless `denies_success` is false or the
  /// process joins another job.
  void fail(const std::string& cause, bool denies_success = true);

  /// For an interactive prompt or a notebook. Call it straight after `join`. It lifts the rules
  /// that exist for replays: arrays may then be used between phases, and phases may be mixed with
  /// `sync`. A write, an attribute or a change of the catalogue between phases is committed by the
  /// next sync, or before the next phase begins, and so outlasts a phase that fails. Throws
  /// UsageError if the job has a launcher, because such a job may have to replay.
  void make_interactive();

  /// Declares something that the program has read from outside the store, such as a setting or a
  /// list of files, and that must be the same for the whole run. Call it outside phases, before the
  /// value is used. It costs no sync: the next one compares the workers' values, and saves them.
  ///
  /// If they differ, that sync fails. A resume with another value gets UsageError here. A worker
  /// that comes with another value to a job under way ends its process, and its host's launcher
  /// fails. The message has both values, and nothing is committed.
  void parameter(std::string_view name, std::string_view value);
  template <class Number>
    requires std::is_arithmetic_v<Number>
  void parameter(std::string_view name, Number value) {
    char text[64];
    parameter(name, std::string_view(text, std::to_chars(text, std::end(text), +value).ptr));
  }

  // ---- The catalogue: the store's arrays and attributes

  /// Collective. Opens the array, or creates it full of zeros. An existing array must have the same
  /// size, record size and type.
  ///
  /// A change of the catalogue (create, resize, drop) commits and rolls back with the epoch. Only
  /// outside the phases of a program that uses phases is it a small phase of its own, and so costs
  /// a sync.
  ///
  /// The changes before a program's first write, contribution, phase, `sync` or `recover` are its
  /// *setup*. They are saved when the first phase begins, or with the first sync. Until then they
  /// are kept through the loss of a machine, and afterwards a replay passes over them. So a program
  /// that calls `sync` itself, and whose steps begin with a change, must call `recover` before the
  /// first step.
  RawArray array(const ArrayInfo& info);
  template <class T>
  Array<T> array(std::string name, std::uint64_t size) {
    return Array<T>(array(ArrayInfo{std::move(name), size, sizeof(T), record_type<T>()}));
  }
  /// Collective. Creates an array, which must not exist yet, without the cost of a sync. The handle
  /// is valid at once, and the creation is saved with the next phase that commits.
  RawArray create_with_next_phase(const ArrayInfo& info);
  /// Opens an array that exists. `type` is checked unless it is empty.
  RawArray open(std::string_view name, std::string_view type = {});
  template <class T>
  Array<T> open(std::string_view name) {
    return Array<T>(open(name, record_type<T>()));
  }
  bool exists(std::string_view name) const;
  std::vector<ArrayInfo> arrays() const;
  /// What `set_attribute` has set, as of the last sync that this program has passed.
  std::optional<std::string> attribute(std::string_view name) const;
  std::vector<std::string> attribute_names() const;

  // ---- Derived arrays

  /// Collective, between phases. Fills an array by calling `make` for each of its chunks, and keeps
  /// only one copy of it. That halves its disk space and writes, and sends none of it to another
  /// machine. If a machine is lost or a block is corrupt, the library calls `make` for the missing
  /// chunks before the next attempt at a phase:
  ///
  ///     const Array<float> speed = job.array<float>("speed", stars.size());
  ///     job.derive(speed.chunks(speed.records_per_extent()), {stars}, [=](Range range) { ... });
  ///
  /// So `make` must stay valid until the array is dropped. Its range starts as zeros. It must
  /// depend only on `sources` and on values that a replay sees again: not on files, the time or the
  /// rank. If it gives other bytes than it did at first, as another processor's rounding may, that
  /// phase throws DataUnavailable, and nothing changes. Padding within a record counts too.
  ///
  /// Until the array is dropped, its sources can't be written, resized or dropped. Nor can the
  /// array be written or resized, except that whole extents may be discarded. It belongs to this
  /// run: no other run sees it, and it is dropped when the program ends well. To keep its contents,
  /// copy them into an ordinary array. An array that holds saved data is refused with UsageError.
  ///
  /// Another call makes the array anew. But if an earlier step of a `loop` has derived it, the call
  /// only gives the recipe again. Each step must do so before its first phase, since a worker may
  /// skip steps.
  void derive(const Chunks& chunks, std::vector<RawArray> sources, std::function<void(Range)> make);
  /// The same for several arrays that are made together, or for uneven parts. A recipe has one
  /// pass. Make any earlier passes in an ordinary array, and name that as a source.
  void derive(const Recipe& recipe);

  // ---- Phases, or explicit syncs

  /// Collective. Runs `body` and then syncs. After an abort it recovers, and runs `body` again. So
  /// `body` must carry nothing from one attempt to the next, and must pass on its results only
  /// through arrays and reductions. Work that it gives to other threads must have ended when it
  /// returns. Those threads write through handles from `phase.on`, so work that an abort leaves
  /// with them changes nothing.
  ///
  /// If `body` throws on one worker, the epoch is rolled back. That worker gets its own exception,
  /// and the others get JobFailed with the exception's message. An abort that is not due to a
  /// crash, a pause or a network partition is retried only eleven times, and then all workers get
  /// JobFailed.
  ///
  /// A program may catch the error and go on. A replay then gets JobFailed at that place, whatever
  /// the error was, so the program must go on in the same way after both.
  Results phase(std::string_view name, const std::function<void(Phase&)>& body);

  /// Collective. Does `while (goes_on()) step();` for a long run, where `step` runs phases. After
  /// each step, one more sync saves `state`, and the results of the loop's earlier phases are
  /// forgotten. So the memory kept for replays does not grow with the number of steps, and a
  /// replacement worker starts at the last saved state.
  ///
  /// A worker may therefore skip steps, and may leave a step in the middle (see Overtaken). So a
  /// step must pass things on only through `state`, arrays and attributes, and must open by name
  /// any array that an earlier step has created. If no phase follows the loop, a finished run can
  /// be resumed with a `goes_on` that ends later. Loops may nest.
  ///
  ///     struct { int step = 0; double time = 0; } now;
  ///     job.loop("evolve", now, [&] { return now.time < end; }, [&] { ... });
  template <class State>
    requires std::is_trivially_copyable_v<State>
  void loop(std::string_view name, State& state, std::function<bool()> goes_on,
            std::function<void()> step) {
    const auto restore = [&](const std::string& saved) {
      if (saved.size() != sizeof state) throw UsageError("a loop was saved with another state");
      std::memcpy(&state, saved.data(), sizeof state);
    };
    loop(name, {[&] { return std::string(reinterpret_cast<const char*>(&state), sizeof state); },
                restore, std::move(goes_on), std::move(step)});
  }
  void loop(std::string_view name, const PhaseLoop& loop);

  /// Reports the progress of the whole run, for the launcher's displays. `words` is free text, such
  /// as "step 12 of 500". `done` and `total` may be in any unit of work, and the launcher estimates
  /// from them when the run will end. Call it on every worker.
  void set_progress(std::string_view words, double done, double total);

  /// Collective. A parallel loop, like Phase::for_each, that *saves* its work with a sync every few
  /// seconds (`--save-interval`), so that a failure costs little. Each save ends a phase called
  /// `name`, and the call returns the Results of all those phases. Each item counts in exactly one
  /// of them, but timing decides in which. So an item must not read what another item writes or
  /// discards. A loop of more than 2^20 items runs as a single phase.
  ///
  /// `describe` is called inside a phase, and again after an abort. So it may use `size()`, but the
  /// number of items must not depend on that. `before_sync` is called on every worker at the end of
  /// each phase. Both are called on a thread that the library starts.
  ///
  /// A replay throws UsageError if the loop now has another number of items. For that it calls
  /// `describe` once on the caller's thread, outside a phase, and shows it the records that it read
  /// at first. Reading others throws. It keeps 16 KiB of them. Up to 1024 further reads, of a
  /// block each, it can show only while the arrays still hold those bytes. If `describe` has read
  /// more, gathered more than 16 KiB or changed anything, only a loop that has not ended is
  /// checked. If such a loop also depends on inputs outside the store, put their number into
  /// `name`.
  ///
  /// By default, saves come as often as they can while costing 2% of the time, and every 30 to 180
  /// s if waiting for the items' ends then costs at most 10%. Items that call Phase::safepoint, and
  /// above all Phase::overlap_saves, make saves cheaper and so more frequent. A failure then loses
  /// less work.
  std::vector<Results> for_each(std::string_view name, const std::function<Items()>& describe,
                                const std::function<void(Phase&, std::uint64_t item)>& body,
                                const std::function<void(Phase&)>& before_sync = nullptr);

  /// Collective. Ends the epoch. On return its writes are on the disks of two machines.
  Results sync();
  /// Call it after EpochAborted or Fenced. It waits until the job runs again, from the job's last
  /// commit. That commit may be later than the last one that this worker saw. Returns at once if
  /// nothing is wrong.
  ///
  /// Handles from `on` end with the epoch, so take new ones afterwards. The program may have caught
  /// the EpochAborted of an old handle. So if one has thrown in this epoch, this rolls it back too.
  /// The same holds after a sync that has thrown UsageError.
  /// It throws each error since the last commit that retrying would not cure and that the program
  /// has not seen yet, even if this worker was restarted after it.
  ///
  /// Also call it once after setting up the arrays, before the first step. Without that, a resume
  /// can't tell the setup's drops and resizes from a step's, and throws UsageError if it meets one.
  void recover();

  // ---- This worker

  /// Ranks run from 0 to `size() - 1`. The ranks and the size change only in `recover`, and between
  /// attempts at a phase.
  int rank() const;
  int size() const;
  int machines() const;
  /// The number of this worker's machine, from 0 to `machines() - 1`. The workers of a machine have
  /// consecutive ranks.
  int machine() const;
  /// The machine of any worker. Machines may differ in their number of workers. Throws UsageError
  /// if there is no such rank.
  int machine_of(int rank) const;
  /// The ranks of that machine's workers.
  Range ranks_on(int machine) const;
  /// How many syncs the store has committed.
  std::uint64_t epoch() const;
  /// Rises with each rollback and each change of the job's workers.
  std::uint64_t generation() const;
  /// A random number that all jobs of one run share: the first, and those that resume it.
  std::uint64_t run_id() const;
  /// Whether this job, and not just one that it resumes, had committed when this worker joined it
  /// or last recovered. A replay then only catches up with others, who have passed the same checks.
  /// It differs between workers, so the program's phases must not depend on it.
  bool was_under_way() const;
  /// Whether this job leaves the store's saved run in place, as `export` does, or a search beside
  /// an unfinished run. Such a job must also leave alone what that run has begun outside the store.
  bool spares_saved_run() const;
  /// Whether the job has --checkpoint, so that its run may go on where all files are new copies.
  bool takes_checkpoints() const;
  /// A digest of the command, the files that it names, and its folder of checkpoints. With it, a
  /// job that would resume from that folder can recognize the work of one that lost its store
  /// before the first checkpoint. It is 0 in any other job.
  std::uint64_t start_digest() const;
  /// The name of the phase that a replay would skip next, if any. Call it between phases.
  std::optional<std::string> next_saved_phase() const;

  /// For something outside the store that skipped phases have made, such as a file. In a job that
  /// has committed nothing yet, `check` runs once the replay is over: before each attempt at the
  /// next phase, or at the end. All workers then have ranks of one generation, and so can share the
  /// work by them. If it throws, the job fails. It replaces an earlier check of that `name`.
  void check_after_replay(std::string name, std::function<void(int rank, int size)> check);

  /// How many threads Phase::for_each uses.
  int threads() const;
  /// Until the result is destroyed, this worker's loops run on only the first `most` of those
  /// threads, and on at least one. It is for work that needs much memory for each thread. Make and
  /// destroy the result outside any for_each. It must not outlive the Job.
  [[nodiscard]] std::shared_ptr<void> limit_threads(int most);
  std::uint64_t block_bytes() const;
  std::uint64_t cache_bytes() const;
  /// The part of the cache that checkouts and Scratch can use; the rest serves transfers.
  std::uint64_t pinnable_bytes() const;
  /// Gives the program `bytes` of memory, and shrinks the cache by as much for as long as the
  /// result lives. The result must not outlive the Job. Throws CacheExhausted if the cache can't
  /// spare that much.
  Scratch scratch(std::uint64_t bytes);

  /// This worker's counters since it started, by name. docs/reference.md lists them.
  std::map<std::string, std::uint64_t> counters() const;

 private:
  friend void detail::derive_in_phases(Job&, const Recipe&, const std::function<void()>&,
                                       const std::optional<detail::InputRecipe>&);
  friend bool detail::has_several_hosts(const Job&);
  friend std::uint64_t detail::save_interval_ms(const Job&);
  explicit Job(std::unique_ptr<detail::Client> client);
  std::unique_ptr<detail::Client> owned_;
  int exceptions_at_join_;
};

}  // namespace epocharray
