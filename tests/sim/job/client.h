#pragma once

#include "sim/job/oracle.h"
#include "sim/world.h"
#include "worker/replay.h"
#include "worker/worker.h"

namespace epocharray::sim {

/// A program's calls to its worker, made as the public API makes them, and each held against the
/// oracle. Several tasks may use it at once, as threads would, if their bytes don't conflict.
class Client {
 public:
  Client(Context& context, Worker& worker, const Time& hits_until, Oracle& oracle, Report& report);

  const std::string& name() const { return context_.settings.name; }
  Loop& loop() { return context_.loop; }
  Random& random() { return random_; }
  Worker& worker() { return worker_; }
  const Worker::RankInfo& rank_info() const { return rank_info_; }
  /// With this attempt's edits.
  const Arrays& arrays() const { return uncommitted_->arrays; }

  /// As the program has reached it, which in a replay is behind `arrays`.
  const Catalogue& catalogue() const { return replay_->catalogue(); }
  /// How many phases the program has passed, whether it has run them or skipped them.
  uint64_t phases_passed() const { return position_.phases; }
  void count(const char* what) { ++report_.counts[what]; }

  using Body = std::function<Task<>()>;
  using OnError = std::function<void(const Error&)>;
  /// Joins the job and runs the program, which makes the calls below. After any error they tell
  /// `on_error`, recover, and try again.
  Task<> run(Body program, OnError on_error);
  /// The public API recovers before each phase, and so never hears of an abort between two. After
  /// this call, the program is told of those as well.
  void hear_of_every_abort() { hears_of_every_abort_ = true; }
  /// After this call, other tasks go on reading during some of the syncs.
  void read_during_syncs() { reads_during_syncs_ = true; }
  /// Runs `body` and a sync, unless the phase has been saved.
  Task<wire::Outcome> phase(std::string name, Body body);
  /// Within a body: commits the phase, and makes the rest of the body the next one.
  Task<wire::Outcome> save_phase(std::string name);
  /// Job::loop. `step` consists of phases.
  Task<> loop_of_phases(std::string name, uint64_t iterations, Body step);
  /// Runs `body`, with the final barrier in place of a sync.
  Task<> leave(Body body);
  /// Between phases.
  void create_with_next_phase(wire::Array array);

  /// Each of these two at most once in a phase.
  void gather(std::string_view name, std::string_view bytes);
  void set_attribute(std::string value);
  Task<> edit(wire::Edit::Kind kind, wire::Array array);

  /// These keep their checkouts for `hold`. Those that claim return false if they were refused.
  Task<> read(ArrayId array, std::vector<Range> ranges, Duration hold = {});
  Task<> read(ArrayId array, Range range) { return read(array, std::vector<Range>(1, range)); }
  Task<> get_scattered(ArrayId array, std::vector<Range> ranges);
  struct WriteStyle {
    Intent intent = Intent::write;
    Duration hold{};
    bool reads_beside = false;  ///< Reads the same records while the write is unreleased.
    int cancel_percent = 0;     ///< For each checkout of the batch.
  };
  Task<bool> write(ArrayId array, std::vector<Range> ranges, WriteStyle style);
  Task<bool> put(ArrayId array, Range range);
  Task<bool> scatter(ArrayId array, std::vector<uint64_t> indices);
  Task<bool> discard(ArrayId array, Range range);
  Task<> prefetch(ArrayId array, Range range, Intent intent);
  Task<> place(ArrayId array, Home home, Copy copy = Copy::owner);

  /// Collective. Makes this phase a remake of the lost extents of derived arrays.
  enum class Remade { alike, otherwise };
  Task<> remake(Remade how);

  /// Collective. Returns false if it was refused. The elements are bytes.
  Task<bool> accumulate(ArrayId array, Reduce how);
  Task<> add(ArrayId array, Reduce how, std::vector<uint64_t> indices);

  Task<> open_loop(uint64_t count, std::function<int(uint64_t)> home);
  Task<std::optional<uint64_t>> take_item();
  Task<bool> wait_for_core();
  Task<bool> wait_for_thieves();
  /// One phase of a loop that takes several. An item of it counts only once it is finished.
  Task<> open_long_loop(uint64_t count, const Assignment& assignment);
  void finish_item(uint64_t item) { uncommitted_->items_run.push_back(item); }
  Task<std::deque<Range>> withdraw_items();
  void check_no_items_left();

  /// Lets go of the checkouts that an abort overtook. A sync does that too.
  void release_leftovers();

 private:
  /// A checkout that an abort overtook. Its memory must stay its own until it is released.
  struct Leftover {
    Segment read;
    OpenWrite write;
    std::string bytes;

    std::span<std::byte> span() const { return write.copy ? write.span() : read.span(); }
  };

  /// All that the program remembers of the phases that it has passed.
  struct Position {
    uint64_t phases = 0;
    uint64_t digest = 0;  ///< Of their results, as in Commit.
  };
  struct LoopState {
    Position position;
    uint64_t iterations = 0;
  };

  template <class T, class Operation>
  Task<T> in_attempt(const Operation& operation) {
    return worker_.in_attempt<T>(std::cref(operation));
  }
  Task<> recover();
  void begin_attempt(const Worker::RankInfo& rank_info);
  Task<bool> try_attempt(const Body& body);
  Task<LoopState> iterate(const Replay::Loop& loop, uint64_t first_phase, uint64_t iteration,
                          const Body& step);
  void pass(const wire::Outcome& outcome);
  void check_position();
  void check_is_at_open_epoch();
  void check_metadata();

  Task<wire::Outcome> sync_beside_reads(wire::Outcome contribution);
  Task<> read_while(const bool& goes_on);
  Task<> read_during_sync(ArrayId array, Range range);
  void check_is_of_either_epoch(const Segment& segment);

  bool is_stale();
  Task<std::vector<Segment>> check_out(ArrayId array, const std::vector<Range>& ranges);
  std::vector<Segment> try_hit(ArrayId array, const std::vector<Range>& ranges);
  Task<bool> claim(ArrayId array, std::vector<Range> ranges, Task<> call);
  Task<> open_writes(ArrayId array, const std::vector<Range>& ranges, Intent intent,
                     std::vector<OpenWrite>& writes);
  Task<> fill_and_end(ArrayId array, const std::vector<Range>& ranges,
                      std::vector<OpenWrite> writes, WriteStyle style);
  void end_writes(std::vector<OpenWrite> writes, int cancel_percent);
  Task<> put_in_block(ArrayId array, Range range);
  Task<> remake_block(BlockId block, Remade how);
  std::string_view draw_bytes(size_t count);
  void scribble(std::span<std::byte> bytes);
  void check_bytes(BlockId block, Interval bytes, std::string_view seen, std::string_view expected,
                   const char* when);
  void check_present(BlockId block, Interval bytes, std::span<std::byte> seen, const char* when);
  void check_bytes(const std::vector<Segment>& segments, const char* when);

  Context& context_;
  Worker& worker_;
  const Time& hits_until_;
  Oracle& oracle_;
  Report& report_;
  Random random_;
  Worker::RankInfo rank_info_;
  OnError on_error_;
  bool hears_of_every_abort_ = false;
  bool reads_during_syncs_ = false;
  const Uncommitted* accumulating_in_ = nullptr;
  std::optional<Replay> replay_;
  Position position_;
  wire::Outcome contribution_;
  Uncommitted* uncommitted_ = nullptr;
  std::vector<Leftover> leftovers_;
};

/// The parts of the gathering of that name, end to end.
std::string gathered(const wire::Outcome& outcome, std::string_view name);

}  // namespace epocharray::sim
