#pragma once

#include "sim/job/oracle.h"
#include "sim/world.h"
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
  const Worker::Standing& standing() const { return standing_; }
  /// With this attempt's edits.
  const Arrays& arrays() const { return draft_->arrays; }

  /// Runs `body` and a sync in each of that many epochs; and then once more, with the final barrier
  /// in place of the sync. After any error it tells `on_error`, recovers, and tries again.
  using OnError = std::function<void(const Error&)>;
  Task<> run_phases(uint64_t phases, std::function<Task<>(uint64_t epoch)> body, OnError on_error);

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
  Task<> place(ArrayId array, Home home);

  /// Collective. Returns false if it was refused. The elements are bytes.
  Task<bool> accumulate(ArrayId array, Reduce how);
  Task<> add(ArrayId array, Reduce how, std::vector<uint64_t> indices);

  Task<> open_loop(uint64_t count, std::function<int(uint64_t)> home);
  Task<std::optional<uint64_t>> take_item();

  /// Lets go of the checkouts that an abort overtook. A sync does that too.
  void release_leftovers();

 private:
  /// A checkout that an abort overtook. Its memory must stay its own until it is released.
  struct Leftover {
    Piece read;
    OpenWrite write;
    std::string bytes;

    std::span<std::byte> span() const { return write.copy ? write.span() : read.span(); }
  };

  template <class T, class Operation>
  Task<T> in_attempt(const Operation& operation) {
    return worker_.in_attempt<T>(std::cref(operation));
  }
  Task<> recover();
  Task<> sync();
  bool is_stale();
  Task<std::vector<Piece>> check_out(ArrayId array, const std::vector<Range>& ranges);
  std::vector<Piece> try_hit(ArrayId array, const std::vector<Range>& ranges);
  Task<bool> claim(ArrayId array, std::vector<Range> ranges, Task<> call);
  Task<> open_writes(ArrayId array, const std::vector<Range>& ranges, Intent intent,
                     std::vector<OpenWrite>& writes);
  Task<> fill_and_end(ArrayId array, const std::vector<Range>& ranges,
                      std::vector<OpenWrite> writes, WriteStyle style);
  void end_writes(std::vector<OpenWrite> writes, int cancel_percent);
  Task<> put_in_block(ArrayId array, Range range);
  std::string_view draw_bytes(size_t count);
  void scribble(std::span<std::byte> bytes);
  void check_bytes(BlockId block, Interval bytes, std::string_view seen, std::string_view expected,
                   const char* when);
  void check_present(BlockId block, Interval bytes, std::span<std::byte> seen, const char* when);
  void check_bytes(const std::vector<Piece>& pieces, const char* when);
  void check_outcome(const wire::Outcome& outcome, Epoch epoch);
  void check_metadata();

  Context& context_;
  Worker& worker_;
  const Time& hits_until_;
  Oracle& oracle_;
  Report& report_;
  Random random_;
  Worker::Standing standing_;
  Draft* draft_ = nullptr;
  std::vector<Leftover> leftovers_;
};

}  // namespace epocharray::sim
