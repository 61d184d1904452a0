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
// Time passes in *epochs*. A *sync* ends one: it commits what all workers wrote, and lets all see
// it. If a machine fails first, the epoch is rolled back. A *phase* is the work of one epoch, which
// is then run again. A *collective* call is one that every worker makes, in the same order, from
// one thread.
#pragma once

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
  /// The rank on which an item starts, usually some array's `home_of`. Items without one (no
  /// function, or -1) are dealt out in consecutive runs.
  std::function<int(std::uint64_t item)> home = nullptr;
  /// Called just before an item runs, with the one that this worker expects to start when that
  /// has ended, so that it can prefetch. With n threads that is n items on. It may yet be stolen.
  std::function<void(std::uint64_t item)> ahead = nullptr;
  /// For items that read the same blocks as their neighbours do. Those without a home are dealt
  /// out in a run to each machine, whose workers take turns, and so are at work side by side.
  bool by_machine = false;
  /// For Job::for_each, if the items mostly compute. Where a machine has far more threads than
  /// cores, it then begins its last items a few at a time, and faster machines can take the others.
  bool is_cpu_bound = false;
};

/// This worker's part of a parallel loop, for a caller that asks for items instead of being called
/// with them. Thread-safe. Valid until the phase's next loop, or its end.
class Share {
 public:
  /// Nothing, once there is no more to do. Keep asking until then: an item that is left may never
  /// be run. Throws UsageError if the phase has begun another loop since: loops don't nest.
  std::optional<std::uint64_t> next() const;

 private:
  friend class Phase;
  Share(detail::Client* client, std::uint64_t loop, std::function<void(std::uint64_t)> ahead)
      : client_(client), loop_(loop), ahead_(std::move(ahead)) {}

  detail::Client* client_;
  std::uint64_t loop_;
  std::function<void(std::uint64_t)> ahead_;
};

/// One attempt at a phase. Valid inside the phase's body only.
class Phase : public Accumulating {
 public:
  /// Collective. Runs each item once, on some thread of some worker. A worker takes its own items
  /// in ascending order, and then steals from others, first on its own machine. It returns when it
  /// finds nothing more to do: this is not a barrier. If `body` throws, this worker takes no more
  /// items, and the exception comes out here. If that leaves items unrun, the phase fails even if
  /// it catches the exception. To go on after one, catch it inside `body`.
  void for_each(const Items& items, const std::function<void(std::uint64_t item)>& body);
  void for_each(std::uint64_t count, const std::function<void(std::uint64_t item)>& body) {
    for_each(Items{count}, body);
  }
  /// The same over an array's chunks, each starting at its owner.
  void for_each(const Chunks& chunks, const std::function<void(Range range)>& body);

  /// Collective. The same loops, without a callback and without threads. The items of the second
  /// are indices into `chunks`.
  Share share(const Items& items);
  Share share(const Chunks& chunks);
  /// The array in chunks as large as still leaves several for every worker, up to an extent.
  Chunks large_chunks(const RawArray& array) const;

  /// Inside a for_each body: which of this worker's `Job::threads()` threads is running it.
  static int thread_index();

  /// Inside an item of Job::for_each, at a place where the thread holds no checkout. If a save is
  /// due, the item is suspended here until that is over, so that nobody waits for the item's end.
  /// After a failure a suspended item runs again from its start. Therefore this does nothing once
  /// the item has written to an array, and an item's reductions count only when it ends. If an item
  /// has threads of its own, they must be idle here. Once such a thread has written or contributed,
  /// no item of this worker is suspended any more.
  static void safepoint();
  /// The same where the thread does hold checkouts. Only if the item is about to be suspended, this
  /// calls `release`, which must end them. Returns whether it did.
  static bool safepoint(const std::function<void()>& release);
  /// The same as the first. An item may use it to show where its writes begin.
  static void last_safepoint() { safepoint(); }
  /// Inside such an item: runs `work`, which mostly reads and computes. Saves neither wait for it
  /// nor stop it, and it may hold read checkouts meanwhile. So `before_sync` may run beside it. If
  /// a machine fails, `work` waits for the recovery and then goes on where it was, unless the item
  /// is given to another worker, or the job has saved without this one. Then it gets the abort's
  /// exception, as any item does.
  ///
  /// A write, or a question about ranks, homes or the catalogue, waits for a save that is under
  /// way. The next save then waits for the next safepoint, or for the item's end if that does
  /// nothing. An item that has asked such a question, or has written since the last save, starts
  /// again after a failure. Threads of the item's own must not ask them here.
  static void overlap_saves(const std::function<void()>& work);
  /// Runs `writes`, which must do no harm if they are saved and the item then runs again, as when
  /// they overwrite its output. They leave the item's safepoints in force.
  static void repeatable(const std::function<void()>& writes);

 private:
  friend class detail::Client;
  using Accumulating::Accumulating;
};

/// Memory taken out of the cache's budget for the program's own use: page-aligned and zeroed.
using Scratch = std::shared_ptr<std::byte[]>;

/// A loop of phases, whose state may be of any type. See `Job::loop`.
struct PhaseLoop {
  std::function<std::string()> save;  ///< Encodes the state, in less than 4 MiB.
  std::function<void(const std::string& state)> restore;
  std::function<bool()> goes_on;
  std::function<void()> step;
};

/// One worker's membership of a job. A process has one.
///
/// A program either uses `phase`, which deals with failures, or keeps its own loop around `sync`
/// and `recover`; it can't mix them. A replacement worker runs the program from its first line and
/// skips the phases that were saved. So what a program does between phases may depend on Results,
/// on the catalogue and on attributes, which are replayed, but not on `rank` or `size`.
class Job : public Accumulating {
 public:
  // ---- Joining and leaving

  /// Joins the job that the launcher started, and waits until it runs. Without a launcher this is
  /// a job of one worker.
  ///
  /// `interrupted` is for hosts with signals of their own, such as Python. Each thread that uses
  /// the library calls it about ten times a second, also while it waits. Once it returns true the
  /// job has failed, and every call throws JobFailed.
  static Job join(std::function<bool()> interrupted = nullptr);

  Job(Job&&) noexcept;
  Job& operator=(Job&&) = delete;
  /// Leaves; or, if an exception is unwinding the stack, fails the job on every worker. While
  /// the Job lives, exit(0) leaves too, and exit with another code fails the job with that code.
  ~Job();
  /// Collective. Serves the others until all have left. Writes since the last sync are dropped.
  void leave();
  /// Ends the job as failed: the other workers get JobFailed, and the launcher names `cause`.
  void fail(const std::string& cause);

  /// For a prompt or a notebook, straight after `join`. Lifts the rules that serve replays: arrays
  /// may be used between phases, and phases mixed with `sync`. A write there commits with the next
  /// of either. Throws UsageError in a job that has a launcher, and so replays.
  void make_interactive();

  // ---- The catalogue: the store's arrays and attributes

  /// Collective. Opens the array, or creates it full of zeros. An existing one must match.
  ///
  /// Inside a phase, or once the program has called `sync` or `recover`, a change of the catalogue
  /// (create, resize, drop) commits and rolls back with the epoch. Otherwise it is a small phase of
  /// its own.
  RawArray array(const ArrayInfo& info);
  template <class T>
  Array<T> array(std::string name, std::uint64_t size) {
    return Array<T>(array(ArrayInfo{std::move(name), size, sizeof(T), record_type<T>()}));
  }
  /// Collective. Creates an array that does not exist, without a sync of its own: the handle is
  /// valid at once, and the creation is saved with the next phase that commits.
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

  // ---- Phases, or a loop of one's own

  /// Collective. Runs `body` and syncs; after an abort, recovers and runs it again. So `body` must
  /// carry nothing from one attempt to the next, and pass its findings on only through arrays and
  /// reductions. If it throws on one worker, the epoch is rolled back, that worker gets its
  /// exception, and the others get JobFailed with its message. Aborts that are not due to a crash,
  /// a pause or a cut are retried only eleven times: all then get JobFailed.
  ///
  /// Only saved phases are replayed. So a program that catches such an error and goes on, even
  /// with the same phase, can't take in a replacement or be resumed: both end in a UsageError.
  Results phase(std::string_view name, const std::function<void(Phase&)>& body);

  /// Collective. `while (goes_on()) step();` for a long run, where `step` runs phases. After each
  /// step one more sync saves `state`, and the results of the loop's earlier phases are forgotten.
  /// So nothing grows with the steps, and a replacement worker starts at the last saved state.
  ///
  /// A worker may therefore skip steps, and may leave one in the middle (see Overtaken). So a step
  /// passes things on only through `state`, arrays and attributes, and opens by name the arrays
  /// that an earlier step has made. If no phase follows the loop, a finished run can be resumed
  /// with a `goes_on` that ends later. Loops may nest.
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

  /// Tells those who watch how far the whole run is: in the user's words, such as "step 12 of 500",
  /// and in any unit of work. The launcher works out when it will end. Call it on every worker.
  void set_progress(std::string_view words, double done, double total);

  /// Collective. A parallel loop, as in Phase::for_each, that saves its work every few seconds
  /// (`--save-interval`), so that a failure costs little. It runs as one phase of that name or as
  /// several, and returns their results. Each item counts in exactly one of them, but in which
  /// depends on timing. So an item must not read what another writes or discards. A loop of more
  /// than 2^20 items is one phase.
  ///
  /// `describe` runs inside a phase, and again after an abort. So it may use `size`, but not for
  /// the count. `before_sync` runs on every worker at the end of each phase. Both run on a thread
  /// of the library's. Saves come as often as they can while costing 2% of the time, so items with
  /// safepoints, and above all with `overlap_saves`, have less at stake.
  std::vector<Results> for_each(std::string_view name, const std::function<Items()>& describe,
                                const std::function<void(Phase&, std::uint64_t item)>& body,
                                const std::function<void(Phase&)>& before_sync = nullptr);

  /// Collective. Ends the epoch. On return its writes are on the disks of two machines.
  Results sync();
  /// After EpochAborted or Fenced: waits until the job runs again, at its last commit. That may be
  /// later than the last one that this worker saw. Returns at once if nothing is wrong.
  void recover();

  // ---- This worker

  /// Ranks run from 0 to `size() - 1`. They and the size change only in `recover` and between
  /// attempts at a phase.
  int rank() const;
  int size() const;
  int machines() const;
  /// This worker's, from 0 to `machines() - 1`. The workers of a machine have consecutive ranks.
  int machine() const;
  /// Machines may differ in their number of workers. Throws UsageError if there is no such rank.
  int machine_of(int rank) const;
  /// The ranks of that machine's workers.
  Range ranks_on(int machine) const;
  /// How many syncs the store has committed.
  std::uint64_t epoch() const;
  /// Rises with each rollback and each change of the job's workers.
  std::uint64_t generation() const;

  /// How many threads Phase::for_each uses.
  int threads() const;
  std::uint64_t block_bytes() const;
  std::uint64_t cache_bytes() const;
  /// The part of the cache that checkouts and Scratch can use; the rest serves transfers.
  std::uint64_t pinnable_bytes() const;
  /// Shrinks the cache by `bytes` for as long as the result lives, which must not be longer than
  /// the Job. Throws CacheExhausted.
  Scratch scratch(std::uint64_t bytes);

  /// This worker's counters since it started, by name. docs/reference.md lists them.
  std::map<std::string, std::uint64_t> counters() const;

 private:
  explicit Job(std::unique_ptr<detail::Client> client);
  std::unique_ptr<detail::Client> owned_;
  int exceptions_at_join_;
};

}  // namespace epocharray
